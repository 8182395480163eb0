"""Measure a job's rate after the CPUs of some local hosts slow down. Needs root and etcd.

Usage: python -m benchmarks.planner.slow_hosts JOB STATE_DIRECTORY OPTIONS

Each host is an agent with one worker, whose cgroup has an equal CPU quota. The coordinator
is dedicated. With `--quiet-seconds 0` the hosts are slow from the launch. The final rate
is that after two minutes, so `--degraded-seconds` must be longer.
It prints the job's decisions and the rate of each interval.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.planner.link_drop import print_report, read_events
from tests.support.etcd import start_etcd

CGROUP_ROOT = Path("/sys/fs/cgroup")
PERIOD_MICROSECONDS = 20_000
# The quotas of all members together, as a part of the cores of this process.
QUOTA_FRACTION = 0.85


def set_cpu_quota(cgroup: Path, core_count: float) -> None:
    quota = round(core_count * PERIOD_MICROSECONDS)
    if (cgroup / "cpu.max").exists():
        (cgroup / "cpu.max").write_text(f"{quota} {PERIOD_MICROSECONDS}")
    else:
        (cgroup / "cpu.cfs_period_us").write_text(str(PERIOD_MICROSECONDS))
        (cgroup / "cpu.cfs_quota_us").write_text(str(quota))


@contextlib.contextmanager
def start_host(command: list[str], directory: Path, core_count: float) -> Iterator[Path]:
    """Yield the cgroup of the agent."""
    root = CGROUP_ROOT if (CGROUP_ROOT / "cgroup.controllers").exists() else CGROUP_ROOT / "cpu"
    (cgroup := root / f"shardembed-{os.getpid()}-{directory.name}").mkdir()
    set_cpu_quota(cgroup, core_count)
    command = [*command, f"--name={directory.name}", f"--state-dir={directory}"]
    with directory.with_suffix(".log").open("w") as log:
        process = subprocess.Popen(
            command,
            stdout=log,
            stderr=subprocess.STDOUT,
            preexec_fn=lambda: (cgroup / "cgroup.procs").write_text("0"),
        )
    try:
        yield cgroup
    finally:
        set_cpu_quota(cgroup, 1.0)
        while pids := (cgroup / "cgroup.procs").read_text().split():
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            time.sleep(0.05)
        process.wait()
        cgroup.rmdir()


def list_members(events: list[dict]) -> list[str]:
    starts = [event for event in events if event["event"] == "training_started"]
    return sorted(e["host"] for e in starts if e["generation"] == starts[-1]["generation"])


def has_started(events: list[dict], host_count: int) -> bool:
    """The spares may be ready later than the first members."""
    starts = [event for event in events if event["event"] == "training_started"]
    is_complete = bool(starts) and starts[-1]["host_count"] == host_count
    return is_complete and any(
        event["event"] == "progress" and event["time"] > starts[-1]["time"] for event in events
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job")
    parser.add_argument("state_directory", type=Path, help="must not exist, and is deleted")
    parser.add_argument("--python", default=sys.executable, help="selects the release")
    parser.add_argument("--hosts", type=int, default=20)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--slowdowns", type=float, nargs="*", default=[3], help="one per slow host")
    parser.add_argument("--quiet-seconds", type=float, default=60)
    parser.add_argument("--degraded-seconds", type=float, default=160)
    parser.add_argument("--set", action="append", default=["training.epochs=1000"])
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    state_directory = arguments.state_directory
    state_directory.mkdir(parents=True)
    core_count = QUOTA_FRACTION * len(os.sched_getaffinity(0)) / arguments.hosts
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(start_etcd(state_directory / "etcd"))
        command = [arguments.python, "-m", "shardembed", "agent", arguments.job, "--job-id=slow"]
        command += [f"--etcd={etcd.urls[0]}", "--address=127.0.0.1:0", "--workers=1"]
        command += [f"--min-hosts={arguments.hosts}", f"--max-hosts={arguments.hosts}"]
        command += ["--host-timeout=15", *(f"--set={setting}" for setting in arguments.set)]
        command += ["--coordinator-hosts=1"]
        initial_slowdowns = [] if arguments.quiet_seconds else arguments.slowdowns
        cgroups = {}
        for index in range(arguments.hosts + arguments.spares + 1):
            slowdown = dict(enumerate(initial_slowdowns, 1)).get(index, 1)
            host = start_host(command, state_directory / f"host-{index}", core_count / slowdown)
            cgroups[f"host-{index}"] = stack.enter_context(host)
        while not has_started(read_events(state_directory), arguments.hosts):
            if not all((cgroup / "cgroup.procs").read_text() for cgroup in cgroups.values()):
                sys.exit(f"an agent has exited: see the logs in {state_directory}")
            time.sleep(2)
        start_time, events = time.time(), read_events(state_directory)
        members = list_members(events)
        print("Spares at the launch:", *sorted(cgroups.keys() - members))
        coordinator = next(e["host"] for e in reversed(events) if e["event"] == "plan_chosen")
        set_cpu_quota(cgroups[coordinator], 1.0)
        time.sleep(arguments.quiet_seconds)
        if arguments.quiet_seconds:
            for name, slowdown in zip(members[1:], arguments.slowdowns, strict=False):
                set_cpu_quota(cgroups[name], core_count / slowdown)
        drop_time = time.time()
        time.sleep(arguments.degraded_seconds)
        events = read_events(state_directory)
    print("Spares at the end:", *sorted(cgroups.keys() - list_members(events)))
    # Without a quiet time, the reference is the first 40 s.
    print_report(events, start_time, drop_time if arguments.quiet_seconds else drop_time + 40)
    shutil.rmtree(state_directory)


if __name__ == "__main__":
    main()
