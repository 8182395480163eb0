"""One job: train under faults, finish on another host count, check the record."""

import collections
import json
import random
import signal
import time
import traceback
from pathlib import Path
from typing import NamedTuple

from shardembed.errors import ShardembedError
from shardembed.export.inspection import describe_export, verify_export
from tests.fault_injection.disks import enter_private_mount_namespace
from tests.fault_injection.handler import FEATURES_VARIABLE
from tests.fault_injection.injected_bugs import INJECTED_BUG_VARIABLE
from tests.fault_injection.injector import REDUNDANT_HOST_COUNT
from tests.fault_injection.member_scenarios import MemberScenarios
from tests.fault_injection.record import Violation, check_record
from tests.fault_injection.scenarios import SCENARIO_WEIGHTS
from tests.fault_injection.testbed import ViolationError, create_testbed
from tests.fault_injection.workload import (
    FEATURES,
    compute_reference,
    draw_job_options,
    write_fault_job,
)
from tests.support import task_delays

PROGRESS_TIMEOUT_SECONDS = 20
FINAL_STEP_COUNT = 40
EXPORT_POINTS = ("cluster.command:Evaluate", "export.write", "export.fsync")


class RunSettings(NamedTuple):
    seed: int
    directory: Path
    host_count: int = 6
    worker_count: int = 2
    fault_count: int = 40
    # Runs these scenarios in order instead of drawing `fault_count` faults.
    scenario_names: tuple[str, ...] = ()
    fault_free_seconds: float = 0
    injected_bug: str = ""
    exchange_bits: int | None = None
    feature_names: tuple[str, ...] = ()
    # More arguments of `shardembed agent`.
    agent_arguments: tuple[str, ...] = ()
    ends_with_export: bool = True


def run_scenarios(scenarios, settings):
    # A separate generator keeps the order of scenarios independent of the job's reactions.
    rng = random.Random(f"scenarios-{settings.seed}")
    names, weights = zip(*SCENARIO_WEIGHTS.items(), strict=True)

    def draw_names():
        while len(scenarios.faults) < settings.fault_count:
            yield rng.choices(names, weights)[0]

    for index, name in enumerate(settings.scenario_names or draw_names()):
        scenarios.rng = random.Random(f"{settings.seed}-{index}")
        scenarios.testbed.sleep(scenarios.rng.uniform(0, 1))
        getattr(scenarios, name)()


def finish_job(scenarios, output_directory):
    """Kill all hosts, resume on fewer with a last step, and lose one more while exporting."""
    testbed, rng = scenarios.testbed, scenarios.rng
    scenarios.kill_hosts("kill_all", testbed.hosts)
    testbed.record.read_new_events()
    # A commit that was durable but not yet reported may be restored.
    progress_steps = [event["step"] for event in testbed.record.list_events("progress")]
    last_step = max([testbed.record.get_committed_step(), *progress_steps]) + FINAL_STEP_COUNT
    testbed.agent_arguments += ["--set", f"training.max_steps={last_step}"]
    hosts = rng.sample(testbed.hosts, max(len(testbed.hosts) - 1, REDUNDANT_HOST_COUNT))
    start_time = time.time()
    testbed.start_agents(hosts)
    # An agent reaches the export points at its start too, when it checks the output directory.
    testbed.wait_until(lambda: testbed.record.list_generations(start_time), "the last generation")
    if len(hosts) > REDUNDANT_HOST_COUNT:
        target, point = hosts[0], rng.choice(EXPORT_POINTS)
        target.arm_trigger(point, "pause")
    for host in hosts:
        host.may_exit = True

    def have_exited():
        if len(hosts) > REDUNDANT_HOST_COUNT and target.process and target.has_trigger_fired():
            scenarios.kill_hosts("kill_during_export", [target], point=point)
        return all(host.process.poll() is not None for host in hosts if host.process)

    testbed.wait_until(have_exited, f"the end of the job at step {last_step}")
    testbed.record.read_new_events()
    for host in filter(lambda host: host.process, hosts):
        summaries = [
            e["summary"] for e in testbed.record.list_events("job_finished", host=host.name)
        ]
        if host.process.returncode or [s["committed_step"] for s in summaries] != [last_step]:
            message = f"{host.name} exited with status {host.process.returncode} and {summaries}"
            raise ViolationError(Violation("P5", message))
    try:
        verify_export(str(output_directory))
    except ShardembedError as error:
        raise ViolationError(Violation("export", str(error))) from error
    return describe_export(str(output_directory))["model_digest"]


def find_tracebacks(testbed):
    return [
        Violation("clear errors", f"{host.name} printed a traceback")
        for host in testbed.hosts
        if "Traceback (most recent" in (host.directory / "output.log").read_text()
    ]


def run_job(settings):
    """Return the result of one job, and store it beside the logs in `settings.directory`."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    enter_private_mount_namespace()
    directory, start_time = settings.directory, time.time()
    options = draw_job_options(settings.seed, random.Random(settings.seed))
    job_path = write_fault_job(directory / "job", options, settings.exchange_bits)
    overrides = [override for name in settings.feature_names for override in FEATURES[name]]
    arguments = [
        *(job_path, "--workers", settings.worker_count, "--output", directory / "model"),
        *("--min-hosts", REDUNDANT_HOST_COUNT, "--progress-timeout", PROGRESS_TIMEOUT_SECONDS),
        *(f"--set={override}" for override in overrides),
        *(argument.format(directory=directory) for argument in settings.agent_arguments),
    ]
    environment = {
        INJECTED_BUG_VARIABLE: settings.injected_bug,
        FEATURES_VARIABLE: ",".join(settings.feature_names),
        task_delays.SEED_VARIABLE: str(settings.seed),
    }
    violations, export_digest = [], None
    with create_testbed(directory, settings.host_count, arguments, environment) as testbed:
        scenarios = MemberScenarios(testbed, random.Random(settings.seed))
        try:
            testbed.start_agents(testbed.hosts)
            testbed.wait_for_members(testbed.hosts)
            scenarios.run_without_faults(settings.fault_free_seconds)
            run_scenarios(scenarios, settings)
            if settings.ends_with_export:
                export_digest = finish_job(scenarios, directory / "model")
        except ViolationError as error:
            violations.append(error.args[0])
        except Exception:
            violations.append(Violation("harness error", traceback.format_exc()))
    record = testbed.record
    record.read_new_events()
    steps = {event["step"] for event in record.list_events("step_committed")}
    evaluated_steps = {event["step"] for event in record.list_events("evaluated")}
    reference = compute_reference(job_path, steps, overrides, evaluated_steps)
    violations += check_record(record, reference) + find_tracebacks(testbed)
    if export_digest not in (None, reference.summary["model_digest"]):
        violations.append(Violation("P4", f"the export has the digest {export_digest}"))
    if not violations:
        for path in directory.glob("*/*.img"):
            path.unlink()
    result = {
        "seed": settings.seed,
        "options": options,
        "features": settings.feature_names,
        "seconds": round(time.time() - start_time),
        "fault_counts": collections.Counter(fault["kind"] for fault in scenarios.faults),
        "commit_count": len(steps),
        "evaluation_count": len(reference.evaluations),
        "generation_count": len(record.list_generations()),
        "violations": violations,
    }
    (directory / "result.json").write_text(json.dumps(result, indent=1))
    return result
