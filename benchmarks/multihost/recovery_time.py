"""Measure how long training pauses for each kind of fault, and how many steps it replays.

Example, as root: python -m benchmarks.multihost.recovery_time /tmp/recovery clicks/job.toml
One run makes a commit. Each fault then hits a new run that has resumed from that commit.
The hosts divide the cores of this process among themselves. See docs/fault-testing.md.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Annotated

import typer

from shardembed.cluster.agent.state_directory import IDENTITY_FILE_NAME
from shardembed.planner.cluster import parse_bandwidth
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME
from tests.fault_injection.disks import PlainDisk
from tests.fault_injection.record import check_generations, check_restored_steps
from tests.fault_injection.scenarios import Scenarios
from tests.fault_injection.testbed import create_testbed, send_signal

FAULT_KINDS = (
    "worker_crash",
    "host_death",
    "host_hang",
    "host_partition",
    "coordinator_death",
    "coordinator_hang",
    "coordinator_partition",
)


def inject_fault(scenarios, kind, host):
    if kind == "worker_crash":
        send_signal(scenarios.testbed.list_workers(host)[:1], signal.SIGKILL)
    elif kind.endswith("hang"):
        send_signal([host.process], signal.SIGSTOP)
    else:  # A dead machine is unresponsive too: it does not close its connections.
        host.drop_all_packets()
    fault_time = scenarios.record_fault(kind, host)
    if kind.endswith("hang"):
        host.send_signal(signal.SIGSTOP)
    elif kind.endswith("death"):
        host.kill()
    return fault_time


def read_received_bytes(host):
    rows = map(str.split, Path(f"/proc/{host.process.pid}/net/dev").read_text().splitlines())
    return sum(int(row[1]) for row in rows if row[0].endswith(":") and row[0] != "lo:")


def wait_for_event(testbed, name, after):
    return testbed.wait_until(lambda: testbed.record.list_events(name, after), name)[0]


def start_training(testbed, has_commit=True):
    """Return the seconds from the launch of the agents to the end of the first step."""
    testbed.get_etcd_leader()
    launch_time = time.time()
    testbed.start_agents(testbed.hosts)
    if has_commit:  # Each run has a new etcd.
        testbed.resume_from_latest_commit(len(testbed.hosts))
    return round(wait_for_event(testbed, "first_step_finished", 0)["time"] - launch_time, 2)


def link_state(source_directory, target_directory):
    """Commit files are immutable, so hard links serve as copies."""
    shutil.copytree(
        source_directory / COMMIT_DIRECTORY_NAME,
        target_directory / COMMIT_DIRECTORY_NAME,
        copy_function=os.link,
    )
    shutil.copy(source_directory / IDENTITY_FILE_NAME, target_directory)


def create_commit(testbed, training_seconds, saved_directory):
    launch_seconds = start_training(testbed, has_commit=False)
    testbed.sleep(training_seconds)
    for host in testbed.hosts:
        host.may_exit = True
        host.process.terminate()
    for host in testbed.hosts:
        host.process.wait()
        link_state(host.disk.state_directory, saved_directory / host.name)
    testbed.record.read_new_events()
    copy_bytes = sum(path.stat().st_size for path in saved_directory.glob("*/*/*.full"))
    return {
        "launch_seconds": launch_seconds,
        "committed_step": testbed.record.get_committed_step(),
        "commit_megabytes_per_host": copy_bytes // len(testbed.hosts) // 10**6,
    }


def measure_recovery(scenarios, kind):
    testbed = scenarios.testbed
    failed_host = testbed.get_coordinator()
    if not kind.startswith("coordinator"):
        failed_host = scenarios.rng.choice(
            [host for host in testbed.hosts if host is not failed_host]
        )
    survivors = [host for host in testbed.hosts if host is not failed_host]
    fault_time = inject_fault(scenarios, kind, failed_host)
    received_bytes = {host: read_received_bytes(host) for host in survivors}
    start = wait_for_event(testbed, "training_started", fault_time)
    max_bytes = max(read_received_bytes(host) - received_bytes[host] for host in survivors)
    first_step = wait_for_event(testbed, "first_step_finished", start["time"])
    pauses = testbed.record.list_events("training_paused", fault_time - 1)
    planning = testbed.record.list_events("phase_started", fault_time - 1, phase="planning")
    return {
        "fault": kind,
        "planning_started_seconds": round(planning[0]["time"] - fault_time, 2),
        "training_started_seconds": round(start["time"] - fault_time, 2),
        "first_step_seconds": round(first_step["time"] - fault_time, 2),
        "replayed_step_count": max(pause["step"] for pause in pauses) - start["step"],
        "max_received_megabytes": max_bytes // 10**6,
        "load_average": round(os.getloadavg()[0]),
    }


def measure_recovery_times(
    directory: Annotated[Path, typer.Argument(help="A new directory for state and logs.")],
    job_path: Path,
    host_count: int = 4,
    worker_count: int = 4,
    link_bandwidth: str = "5gbit",
    commit_seconds: Annotated[float, typer.Option(help="Training before the commit.")] = 30,
    training_seconds: Annotated[float, typer.Option(help="Training before each fault.")] = 10,
    repeat_count: int = 1,
    fault: Annotated[list[str] | None, typer.Option(help=", ".join(FAULT_KINDS))] = None,
    slow_host_seconds: Annotated[float, typer.Option(help="With one host 10x slower.")] = 60,
    seed: int = 0,
):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory, rng = directory.resolve(), random.Random(seed)
    saved_directory = directory / "saved-state"
    arguments = [
        *(job_path.resolve(), "--workers", worker_count, "--min-hosts", host_count),
        *("--set", "commit.interval_seconds=60", "--set", "training.epochs=10000"),
    ]
    bandwidth = 8 * parse_bandwidth(link_bandwidth)
    cores = sorted(os.sched_getaffinity(0))
    core_count = max(1, len(cores) // host_count)

    @contextlib.contextmanager
    def create_run(name):
        with create_testbed(
            directory / name, host_count, arguments, {}, bandwidth, PlainDisk
        ) as testbed:
            for index, host in enumerate(testbed.hosts):
                host_cores = cores[index * core_count % len(cores) :][:core_count]
                host.command_prefix = ["taskset", "-c", ",".join(map(str, host_cores))]
                if (saved_directory / host.name).exists():
                    link_state(saved_directory / host.name, host.disk.state_directory)
            yield Scenarios(testbed, rng)
        violations = [*check_restored_steps(testbed.record), *check_generations(testbed.record)]
        assert not violations, violations

    try:
        with create_run("commit") as scenarios:
            result = create_commit(scenarios.testbed, commit_seconds, saved_directory)
            print(json.dumps(result), flush=True)
        for index, kind in enumerate(list(fault or FAULT_KINDS) * repeat_count):
            with create_run(f"{index}-{kind}") as scenarios:
                resume_seconds = start_training(scenarios.testbed)
                scenarios.testbed.sleep(training_seconds)
                result = measure_recovery(scenarios, kind) | {"resume_seconds": resume_seconds}
                print(json.dumps(result), flush=True)
        if slow_host_seconds:
            with create_run("slow_host") as scenarios:
                start_training(scenarios.testbed)
                scenarios.run_slow_host(scenarios.testbed.hosts[0], slow_host_seconds)
            print(f"No recovery in {slow_host_seconds} s with one host 10 times slower.")
    finally:
        shutil.rmtree(saved_directory, ignore_errors=True)


if __name__ == "__main__":
    typer.run(measure_recovery_times)
