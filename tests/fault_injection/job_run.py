"""One job: train under faults, finish on another host count, check the record."""

import collections
import contextlib
import functools
import json
import random
import shutil
import signal
import time
import traceback
from pathlib import Path
from typing import NamedTuple

from tests.fault_injection import storage
from tests.fault_injection.client import record_statuses, repeat_in_thread
from tests.fault_injection.command_scenarios import CommandScenarios
from tests.fault_injection.disks import enter_private_mount_namespace
from tests.fault_injection.handler import FEATURES_VARIABLE
from tests.fault_injection.injected_bugs import INJECTED_BUG_VARIABLE
from tests.fault_injection.injector import REDUNDANT_HOST_COUNT
from tests.fault_injection.record import Violation, check_progress_timeouts, check_record
from tests.fault_injection.scenarios import SCENARIO_WEIGHTS
from tests.fault_injection.testbed import ViolationError, create_testbed
from tests.fault_injection.workload import (
    compute_reference,
    draw_job_options,
    list_overrides,
    repeat_bags,
    rewrite_delta_table,
    write_delta_table,
    write_fault_job,
)
from tests.support import task_delays
from tests.support.jobs import format_toml_value
from tests.support.s3 import start_s3

PROGRESS_TIMEOUT_SECONDS = 20
REWRITE_INTERVAL_SECONDS = 15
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
    # If false, the first scenario starts the agents.
    starts_agents: bool = True
    # The input, a warm start, `commit.url` and the output are on S3.
    uses_s3: bool = False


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


def finish_job(scenarios):
    """Kill all hosts, resume on fewer with a last step, and lose one more while exporting."""
    testbed, rng = scenarios.testbed, scenarios.rng
    scenarios.kill_hosts("kill_all", testbed.hosts)
    last_step = scenarios.set_last_step()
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
    scenarios.require_finished_job([host for host in hosts if host.process], last_step)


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
    with contextlib.ExitStack() as stack:
        if settings.uses_s3:
            stack.callback(shutil.rmtree, settings.directory / "s3")
            stack.enter_context(start_s3(settings.directory / "s3"))
        return run_and_check_job(settings)


def run_and_check_job(settings):
    directory, start_time = settings.directory, time.time()
    options = draw_job_options(settings.seed, random.Random(settings.seed))
    job_path = write_fault_job(directory / "job", options, settings.exchange_bits)
    overrides, input_arguments, delta_writer = list_overrides(settings.feature_names), [], None
    if "repeated_bags" in settings.feature_names:
        repeat_bags(job_path.parent, settings.seed)
    if "delta_input" in settings.feature_names:
        delta_writer = write_delta_table(job_path.parent)
        input_arguments = [f"--set=data.train={format_toml_value(delta_writer.source)}"]
    output = storage.get_storage_url(storage.OUTPUT) if settings.uses_s3 else directory / "model"
    if settings.uses_s3:
        overrides += storage.upload_job(job_path.parent, options, settings.exchange_bits)
    arguments = [
        *(job_path, "--workers", settings.worker_count, "--output", output),
        *("--min-hosts", REDUNDANT_HOST_COUNT, "--progress-timeout", PROGRESS_TIMEOUT_SECONDS),
        *(f"--set={override}" for override in overrides),
        *input_arguments,
        *(argument.format(directory=directory) for argument in settings.agent_arguments),
    ]
    environment = {
        INJECTED_BUG_VARIABLE: settings.injected_bug,
        FEATURES_VARIABLE: ",".join(settings.feature_names),
        task_delays.SEED_VARIABLE: str(settings.seed),
        **(storage.PROXY_ENVIRONMENT if settings.uses_s3 else {}),
    }
    violations, has_client = [], "status_client" in settings.feature_names
    with (
        create_testbed(directory, settings.host_count, arguments, environment) as testbed,
        storage.start_proxies(testbed.hosts if settings.uses_s3 else []) as proxies,
        record_statuses(testbed) if has_client else contextlib.nullcontext(),
        contextlib.ExitStack() as stack,
    ):
        scenarios = CommandScenarios(testbed, random.Random(settings.seed), proxies)
        try:
            if settings.starts_agents:
                testbed.start_agents(testbed.hosts)
                testbed.wait_for_members(testbed.hosts)
                if delta_writer:  # Every recovery must keep the snapshot of the job's start.
                    rewrite_table = functools.partial(rewrite_delta_table, delta_writer)
                    rewrite_table()
                    stack.enter_context(repeat_in_thread(rewrite_table, REWRITE_INTERVAL_SECONDS))
                scenarios.run_without_faults(settings.fault_free_seconds)
            run_scenarios(scenarios, settings)
            if settings.ends_with_export:
                finish_job(scenarios)
                if has_client:
                    scenarios.require_reference_scores(output, testbed.record.get_committed_step())
        except ViolationError as error:
            violations.append(error.args[0])
        except Exception:
            violations.append(Violation("harness error", traceback.format_exc()))
    record = testbed.record
    record.read_new_events()
    steps = {event["step"] for event in record.list_events("step_committed")}
    steps |= {event["step"] for event in record.list_status_commits()}
    evaluated_steps = {event["step"] for event in record.list_events("evaluated")}
    reference = compute_reference(job_path, steps, overrides, evaluated_steps)
    violations += check_record(record, reference) + find_tracebacks(testbed)
    violations += check_progress_timeouts(
        record, PROGRESS_TIMEOUT_SECONDS, scenarios.hang_intervals
    )
    if has_client and not any(e["status"]["coordinator"] for e in record.list_status_commits()):
        violations.append(Violation("status", "no reply of `status` came from a coordinator"))
    if (export_digest := scenarios.export_digest) not in (None, reference.summary["model_digest"]):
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
