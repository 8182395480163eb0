"""Measure a job's rate after the link of one local host slows down. Needs root.

Usage: python -m benchmarks.planner.link_drop JOB STATE_DIRECTORY OPTIONS

It prints the rate of each interval relative to the rate before the drop, and the job's decisions.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

from shardembed.launcher import namespaces
from shardembed.planner.cluster import parse_bandwidth

INTERVAL_SECONDS = 10
WARMUP_SECONDS = 15
PRINTED_EVENTS = ("plan_reviewed", "stop_requested", "straggler_found", "commit_cost")
HOST_EVENTS = ("training_started", "training_paused", "step_committed")


def read_events(state_directory: Path) -> list[dict[str, Any]]:
    paths = state_directory.glob("host-*/events.jsonl")
    events = (
        json.loads(line) | {"host": path.parent.name}
        for path in paths
        for line in path.read_text().split("\n")[:-1]
    )
    return sorted(events, key=lambda event: event["time"])


def limit_link(launcher_pid: int, host_index: int, bits_per_second: int) -> None:
    (bridge,) = namespaces.NAMESPACE_DIRECTORY.glob(f"shardembed-{launcher_pid}-*-bridge")
    discipline = f"root tbf rate {bits_per_second}bit {namespaces.TOKEN_BUCKET_OPTIONS}"
    for namespace, interface in (
        (bridge.name.replace("bridge", str(host_index)), namespaces.INTERFACE),
        (bridge.name, f"port{host_index}"),
    ):
        namespaces.run_batch("tc", namespace, [f"qdisc change dev {interface} {discipline}"])


def print_report(events: list[dict[str, Any]], start_time: float, drop_time: float) -> None:
    times, counts = np.transpose(
        [(event["time"], event["sample_count"]) for event in events if event["event"] == "progress"]
    )
    counts = np.maximum.accumulate(counts)

    def compute_rate(start: float, stop: float) -> float:
        return float(np.diff(np.interp([start, stop], times, counts))[0] / (stop - start))

    quiet_rate = compute_rate(start_time + WARMUP_SECONDS, drop_time)
    first_time = drop_time - (drop_time - start_time) // INTERVAL_SECONDS * INTERVAL_SECONDS
    starts = np.arange(first_time, times[-1] - INTERVAL_SECONDS, INTERVAL_SECONDS)
    fractions = [compute_rate(start, start + INTERVAL_SECONDS) / quiet_rate for start in starts]
    for event in events:
        is_first_host = event["event"] in HOST_EVENTS and event["host"] == "host-0"
        if is_first_host or event["event"] in PRINTED_EVENTS:
            fields = {k: v for k, v in event.items() if k not in ("time", "host", "job_id")}
            print(f"{event['time'] - drop_time:6.1f} s {event['host']} {json.dumps(fields)}")
    print(f"Before the drop: {quiet_rate:.0f} samples/s")
    for name, is_selected in (
        ("before", starts < drop_time - 1),
        ("after", starts > drop_time - 1),
    ):
        percentages = 100 * np.compress(is_selected, fractions)
        print(f"Percent in each {INTERVAL_SECONDS} s {name} it:", *percentages.round().astype(int))
    final_rate = compute_rate(drop_time + 120, times[-1])
    print(f"Percent after two minutes: {100 * final_rate / quiet_rate:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job")
    parser.add_argument("state_directory", type=Path, help="must not exist, and is deleted")
    parser.add_argument("--hosts", type=int, default=5)
    parser.add_argument("--workers-per-host", type=int, default=1)
    parser.add_argument("--link-bandwidth", default="1gbit")
    parser.add_argument("--fraction", type=float, default=0.6, help="of the link that remains")
    parser.add_argument("--quiet-seconds", type=float, default=120)
    parser.add_argument("--degraded-seconds", type=float, default=210)
    parser.add_argument("--set", action="append", default=["training.epochs=1000"])
    arguments = parser.parse_args()
    state_directory = arguments.state_directory
    state_directory.mkdir(parents=True)
    command = [sys.executable, "-m", "shardembed", "train", arguments.job]
    command += [f"--hosts={arguments.hosts}", f"--workers-per-host={arguments.workers_per_host}"]
    command += [f"--link-bandwidth={arguments.link_bandwidth}", f"--state-dir={state_directory}"]
    command += [f"--set={setting}" for setting in arguments.set]
    log_path = state_directory / "train.log"
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            while not any(event["event"] == "progress" for event in read_events(state_directory)):
                if process.poll() is not None:
                    sys.exit(f"the job exited with status {process.returncode}: see {log_path}")
                time.sleep(0.5)
            start_time = time.time()
            time.sleep(arguments.quiet_seconds)
            bits_per_second = 8 * parse_bandwidth(arguments.link_bandwidth) * arguments.fraction
            limit_link(process.pid, arguments.hosts - 1, round(bits_per_second))
            drop_time = time.time()
            time.sleep(arguments.degraded_seconds)
            events = read_events(state_directory)
        finally:
            process.terminate()
    print_report(events, start_time, drop_time)
    shutil.rmtree(state_directory)


if __name__ == "__main__":
    main()
