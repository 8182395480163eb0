"""Measure the training time that each fault of a schedule costs, and check every commit's digest.

Example, as root:
    python -m benchmarks.multihost.recovery_time /data/run clicks/job.toml quiet agent destroy join

The agents and etcd run in network namespaces, and divide the cores of this process.
See docs/fault-testing.md.
"""

import contextlib
import json
import math
import os
import random
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from benchmarks.multihost.fault_costs import Window, format_costs
from shardembed.planner.cluster import parse_bandwidth
from tests.fault_injection.disks import PlainDisk
from tests.fault_injection.record import check_generations, check_restored_steps
from tests.fault_injection.testbed import REPOSITORY_DIRECTORY, create_testbed, send_signal

FAULT_KINDS = {
    "quiet": "no fault, for the rate that the others are compared with",
    "worker": "SIGKILL to a worker",
    "agent": "SIGKILL to all processes of a member, which restarts at once",
    "coordinator": "the same for the coordinator",
    "sigterm": "SIGTERM to a member, which restarts after its exit",
    "suspend": "SIGSTOP to all processes of a member, for --suspension-seconds",
    "destroy": "a member drops all packets and loses its disk. A spare is replaced later",
    "join": "an agent with an empty disk starts",
}
# A commit with this many samples has all rows of trained_workload.py.
WARM_UP_SAMPLE_COUNT = 2**16
# The commits after that one are not yet periodic.
WARM_UP_SECONDS = 20
# From the loss of a host until an empty machine replaces the spare.
REPLACEMENT_SECONDS = 30


class Cluster:
    def __init__(self, testbed, environment, has_spare, suspension_seconds, rng):
        self.testbed, self.record = testbed, testbed.record
        self._environment, self._has_spare = environment, has_spare
        self._suspension_seconds, self._rng = suspension_seconds, rng

    def start_agent(self, host):
        host.drop_packets_from([])
        host.start(self.testbed.agent_arguments, self._environment)

    def wait_for_progress(self, after_step=0):
        """Return the next `progress` event of a generation that has passed `after_step`."""
        now = time.time()

        def find_progress():
            events = self.record.list_events("progress", now)
            pauses = self.record.list_events("training_paused")
            first_steps = self.record.list_events("first_step_finished")
            is_training = not pauses or pauses[-1]["time"] < first_steps[-1]["time"]
            return events and is_training and events[-1]["step"] > after_step and events[-1]

        return self.testbed.wait_until(find_progress, f"a step after {after_step}")

    def inject_fault(self, kind):
        testbed = self.testbed
        host = testbed.get_coordinator()
        if kind != "coordinator":
            host = self._rng.choice([each for each in testbed.get_members() if each is not host])
        if kind == "worker":
            send_signal(testbed.list_workers(host)[:1], signal.SIGKILL)
        elif kind in ("agent", "coordinator"):
            testbed.kill_nodes([host])
            self.start_agent(host)
        elif kind == "sigterm":
            host.process.terminate()
            host.process.wait()
            self.start_agent(host)
        elif kind == "suspend":
            host.send_signal(signal.SIGSTOP)
            time.sleep(self._suspension_seconds)
            host.send_signal(signal.SIGCONT)
        elif kind == "destroy":
            host.drop_all_packets()
            testbed.kill_nodes([host])
            host.disk.unmount()
            if self._has_spare:
                testbed.sleep(REPLACEMENT_SECONDS)
                self.start_agent(host)
        elif kind == "join":
            self.start_agent(next(host for host in testbed.hosts if not host.process))

    def run_schedule(self, kinds, interval_seconds, quiet_seconds, deadline, report_commits):
        """Yield one window per fault. A job that is still replaying delays the next fault."""
        self.testbed.wait_until(lambda: self.record.list_events("progress"), "the first step")

        def has_all_rows():
            commits = self.record.list_events("step_committed")
            return any(event["sample_count"] >= WARM_UP_SAMPLE_COUNT for event in commits)

        self.testbed.wait_until(has_all_rows, "a commit of all rows")
        self.testbed.sleep(WARM_UP_SECONDS)
        start = self.wait_for_progress()
        for kind in kinds:
            if time.time() + interval_seconds > deadline:
                return
            seconds = quiet_seconds if kind == "quiet" else interval_seconds
            self.inject_fault(kind)
            while time.time() < start["time"] + seconds:
                self.testbed.sleep(0.5)
                report_commits()
            window = Window(kind, start, self.wait_for_progress(start["step"]))
            start = window.stop
            yield window


class ReferenceProcess:
    """Trains beside the cluster, up to the latest step that the cluster has reported."""

    def __init__(self, process, record):
        self._process, self._record, self._step = process, record, 0

    def request_digests(self):
        steps = {event["step"] for event in self._record.list_events("step_committed")}
        for self._step in sorted(step for step in steps if step > self._step):
            print(self._step, file=self._process.stdin, flush=True)

    def check_digests(self):
        self.request_digests()
        digests = dict(map(str.split, self._process.communicate()[0].splitlines()))
        for event in self._record.list_events("step_committed"):
            expected = digests.get(str(event["step"]))
            if event["step"] and event["model_digest"] != expected:
                sys.exit(f"WRONG: the reference's digest is {expected}, but {event}")
        return len(digests)


def measure_fault_costs(
    directory: Annotated[Path, typer.Argument(help="A new directory for state and logs.")],
    job_path: Path,
    faults: Annotated[
        list[str], typer.Argument(help="; ".join(map(": ".join, FAULT_KINDS.items())))
    ],
    host_count: int = 4,
    spare: bool = False,
    worker_count: int = 2,
    link_bandwidth: str = "5gbit",
    interval_seconds: float = 75,
    quiet_seconds: float = 60,
    suspension_seconds: float = 20,
    max_seconds: Annotated[float, typer.Option(help="No interval ends later.")] = math.inf,
    checkout: Annotated[Path, typer.Option(help="The agents run its src/.")] = REPOSITORY_DIRECTORY,
    reference: Annotated[bool, typer.Option(help="It needs the model's memory.")] = True,
    reference_cores: Annotated[str | None, typer.Option(help="As for taskset -c.")] = None,
    overrides: Annotated[list[str] | None, typer.Option("--set")] = None,
    seed: int = 0,
):
    if "quiet" not in faults or not FAULT_KINDS.keys() >= set(faults):
        raise typer.BadParameter(f"faults needs quiet, and any of {', '.join(FAULT_KINDS)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    job_path, overrides, deadline = job_path.resolve(), overrides or [], time.time() + max_seconds
    arguments = [job_path, "--workers", worker_count, "--min-hosts", host_count]
    arguments += ["--max-hosts", host_count, *(f"--set={each}" for each in overrides)]
    environment = {
        "PYTHONPATH": f"{checkout.resolve()}/src:{REPOSITORY_DIRECTORY}",
        "SHARDEMBED_TOKEN": secrets.token_hex(16),
    }
    with contextlib.ExitStack() as stack:
        settings = (host_count + spare, arguments, {}, 8 * parse_bandwidth(link_bandwidth))
        testbed = stack.enter_context(create_testbed(directory.resolve(), *settings, PlainDisk))
        record, checker = testbed.record, None
        if reference:
            command = ["taskset", "-c", reference_cores] if reference_cores else []
            command += [sys.executable, "-m", "benchmarks.multihost.reference_digests", "--stdin"]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            process = subprocess.Popen(
                [*command, job_path, *overrides], env=os.environ | environment, **pipes
            )
            stack.callback(process.kill)
            checker = ReferenceProcess(process, record)
        cluster = Cluster(testbed, environment, spare, suspension_seconds, random.Random(seed))
        cores = np.array_split(sorted(os.sched_getaffinity(0)), len(testbed.hosts))
        for host, host_cores in zip(testbed.hosts, cores, strict=True):
            if len(cores[-1]):
                host.command_prefix = ["taskset", "-c", ",".join(map(str, host_cores))]
        testbed.get_etcd_leader()
        for host in testbed.hosts:
            cluster.start_agent(host)
        report_commits = checker.request_digests if checker else lambda: None
        windows = []
        schedule = (faults, interval_seconds, quiet_seconds, deadline)
        for window in cluster.run_schedule(*schedule, report_commits):
            windows.append(window)
            (directory / "windows.json").write_text(json.dumps(windows))
        testbed.kill_nodes(testbed.nodes)
        record.read_new_events()
        print(*format_costs(record, windows), sep="\n", flush=True)
        if violations := [*check_restored_steps(record), *check_generations(record)]:
            sys.exit(f"WRONG: {violations}")
        if checker:
            print(f"{checker.check_digests()} commits have the reference's digest")


if __name__ == "__main__":
    typer.run(measure_fault_costs)
