"""Run `shardembed train` on one machine under a schedule of faults, and print what each one cost.

As root, with one core for each worker:
    python -m benchmarks.multihost.run_local_faults /tmp/faults --faults worker suspend agent \\
        -- job.toml --hosts 5 --workers-per-host 3 --pin-cores --link-bandwidth 1gbit

The arguments after `--` go to `shardembed train`. The job must outlast the schedule.
"""

import argparse
import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from benchmarks.multihost.fault_report import print_report, select_events
from benchmarks.multihost.run_faults import send_signal
from shardembed.telemetry.events import EVENT_FILE_NAME

POLL_SECONDS = 0.5
LOG_FILE_NAME = "output.log"


def read_events(state_directory: Path) -> list[dict]:
    events = [
        json.loads(line) | {"host": path.parent.name}
        for path in state_directory.glob(f"host-*/{EVENT_FILE_NAME}")
        for line in path.read_text().split("\n")[:-1]
    ]
    return sorted(events, key=lambda event: event["time"])


def inject_fault(kind: str, arguments: argparse.Namespace) -> dict:
    """Apply a fault to a host that is not the coordinator, and return its event."""
    events = read_events(arguments.state_directory)
    coordinator = select_events(events, "coordinator_elected")[-1]["host"]
    start = [e for e in select_events(events, "agent_started") if e["host"] != coordinator][-1]
    agent, worker_pids = (
        psutil.Process(start["pid"]),
        {event["pid"] for event in select_events(events, "worker_started")},
    )
    processes, fault_time = [agent, *agent.children(recursive=True)], time.time()
    if kind == "worker":
        send_signal([process for process in processes if process.pid in worker_pids][:1])
    elif kind == "agent":  # The launcher restarts it.
        send_signal(processes)
    else:
        send_signal(processes, signal.SIGSTOP)
        time.sleep(arguments.suspension_seconds)
        send_signal(processes, signal.SIGCONT)
    fields = {"kind": kind, "address": start["host"], "is_coordinator": False}
    return {"event": "fault_injected", "time": fault_time} | fields


def run_schedule(arguments: argparse.Namespace, launcher: subprocess.Popen) -> list[dict]:
    while not select_events(read_events(arguments.state_directory), "first_step_finished"):
        if launcher.poll() is not None:
            sys.exit((arguments.state_directory / LOG_FILE_NAME).read_text())
        time.sleep(POLL_SECONDS)
    time.sleep(arguments.quiet_seconds)
    faults = []
    for kind in arguments.faults:
        faults.append(inject_fault(kind, arguments))
        time.sleep(max(0.0, faults[-1]["time"] + arguments.interval_seconds - time.time()))
    faults.append({"event": "schedule_finished", "time": time.time()})
    return sorted(read_events(arguments.state_directory) + faults, key=lambda event: event["time"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("state_directory", type=Path, help="a new directory")
    add_option("--faults", nargs="*", choices=("worker", "suspend", "agent"), default=["worker"])
    add_option("--quiet-seconds", type=float, default=200, help="from the first step to a fault")
    add_option("--interval-seconds", type=float, default=150)
    add_option("--suspension-seconds", type=float, default=10)
    add_option("train_arguments", nargs="+")
    arguments = parser.parse_intermixed_args()
    arguments.state_directory.mkdir(parents=True)
    command = [sys.executable, "-m", "shardembed", "train", *arguments.train_arguments]
    command.append(f"--state-dir={arguments.state_directory}")
    with (
        (arguments.state_directory / LOG_FILE_NAME).open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as launcher,
    ):
        try:
            print_report(run_schedule(arguments, launcher))
        finally:
            launcher.terminate()


if __name__ == "__main__":
    main()
