"""Measure how long training pauses for each kind of fault, and how many steps it replays.

Example, as root: python -m benchmarks.recovery_time /tmp/recovery clicks/job.toml
The hosts divide the cores of this process among themselves. See docs/fault-testing.md.
"""

import json
import os
import random
import signal
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.campaign.disks import PlainDisk
from benchmarks.campaign.injector import REDUNDANT_HOST_COUNT
from benchmarks.campaign.record import check_generations, check_restored_steps
from benchmarks.campaign.scenarios import Scenarios
from benchmarks.campaign.testbed import create_testbed, send_signal
from shardembed.planner.cluster import parse_bandwidth

FAULT_KINDS = ("worker_crash", "host_death", "host_hang", "host_partition", "coordinator_death")


def inject_fault(scenarios, kind, host):
    if kind == "worker_crash":
        send_signal(scenarios.testbed.list_workers(host)[:1], signal.SIGKILL)
    elif kind == "host_hang":
        host.send_signal(signal.SIGSTOP)
    else:  # A dead machine is silent too: it does not close its connections.
        scenarios.split_network([host], scenarios.list_other_nodes(host))
    fault_time = scenarios.record_fault(kind, host)
    if kind.endswith("death"):
        host.kill()
    return fault_time


def wait_for_all_hosts(testbed, after):
    def has_all_hosts():
        generations = testbed.record.list_generations(after)
        return generations and len(generations[-1]) == len(testbed.hosts)

    testbed.wait_until(has_all_hosts, "a generation with all hosts")


def measure_recovery(scenarios, kind):
    testbed = scenarios.testbed
    coordinator = testbed.get_coordinator()
    others = [host for host in testbed.hosts if host is not coordinator]
    scenarios.rng.shuffle(others)
    victim, observer = coordinator if kind == "coordinator_death" else others[0], others[1]
    fault_time = inject_fault(scenarios, kind, victim)
    events = testbed.wait_until(lambda: testbed.record.list_generations(fault_time), "a recovery")
    observer.arm_trigger("cluster.step", "continue")
    testbed.wait_until(observer.has_trigger_fired, "the first step")
    first_step_time = time.time()
    observer.disarm_trigger()
    start, pauses = events[0][0], testbed.record.list_events("training_paused", fault_time - 1)
    result = {
        "fault": kind,
        "detection_seconds": round(max(0, pauses[0]["time"] - fault_time), 2),
        "training_started_seconds": round(start["time"] - fault_time, 2),
        "first_step_seconds": round(first_step_time - fault_time, 2),
        "replayed_step_count": max(pause["step"] for pause in pauses) - start["step"],
        "load_average": round(os.getloadavg()[0]),
    }
    testbed.sleep(2)
    scenarios.set_partition([])
    victim.send_signal(signal.SIGCONT)
    if not victim.process:
        testbed.start_agents([victim])
    wait_for_all_hosts(testbed, fault_time)
    return result


def measure_recovery_times(
    directory: Annotated[Path, typer.Argument(help="A new directory for state and logs.")],
    job_path: Path,
    host_count: int = 4,
    worker_count: int = 4,
    link_bandwidth: str = "5gbit",
    interval_seconds: float = 60,
    training_seconds: Annotated[float, typer.Option(help="Before each fault.")] = 10,
    repeat_count: int = 1,
    fault: Annotated[list[str] | None, typer.Option(help=", ".join(FAULT_KINDS))] = None,
    slow_host_seconds: Annotated[float, typer.Option(help="With one host 10x slower.")] = 60,
    seed: int = 0,
):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = [
        *(job_path.resolve(), "--workers", worker_count, "--min-hosts", REDUNDANT_HOST_COUNT),
        *("--set", f"commit.interval_seconds={interval_seconds}"),
        *("--set", "training.epochs=10000"),
    ]
    bandwidth = 8 * parse_bandwidth(link_bandwidth)
    cores = sorted(os.sched_getaffinity(0))
    core_count = max(1, len(cores) // host_count)
    with create_testbed(
        directory.resolve(), host_count, arguments, {}, bandwidth, PlainDisk
    ) as testbed:
        for index, host in enumerate(testbed.hosts):
            host_cores = cores[index * core_count % len(cores) :][:core_count]
            host.command_prefix = ["taskset", "-c", ",".join(map(str, host_cores))]
        scenarios = Scenarios(testbed, random.Random(seed))
        # The last host joins late, which commits trained rows without waiting for the interval.
        testbed.start_agents(testbed.hosts[:-1])
        testbed.wait_until(testbed.record.list_generations, "the first generation")
        testbed.sleep(training_seconds)
        testbed.start_agents(testbed.hosts[-1:])
        wait_for_all_hosts(testbed, 0)
        for kind in list(fault or FAULT_KINDS) * repeat_count:
            testbed.sleep(training_seconds)
            print(json.dumps(measure_recovery(scenarios, kind)), flush=True)
        if slow_host_seconds:
            scenarios.run_slow_host(testbed.hosts[0], slow_host_seconds)
            print(f"No recovery in {slow_host_seconds} s with one host 10 times slower.")
    violations = [*check_restored_steps(testbed.record), *check_generations(testbed.record)]
    assert not violations, violations


if __name__ == "__main__":
    typer.run(measure_recovery_times)
