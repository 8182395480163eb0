"""Measure the step time of many one-worker hosts on one machine while one of them is late.

As root, with links that are slow enough to leave the cores idle:
    python -m benchmarks.multihost.late_hosts job.toml --hosts 16 --set plan.route=grid \\
        --checkouts . ../release

One job runs each of the conditions in turn, for `--seconds`:
    none: no host is late.
    pause: one random host at a time is suspended for `--pause-seconds`, half of the time.
    delay: one random host at a time sends at an eighth of its rate, for as long.
    slow: one fixed host sends at half of its rate.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.throughput.training_runs import SHARDEMBED_COMMAND
from shardembed.launcher.namespaces import (
    INTERFACE,
    NAMESPACE_DIRECTORY,
    TOKEN_BUCKET_OPTIONS,
    run_batch,
    run_command,
)
from shardembed.telemetry.events import EVENT_FILE_NAME

CONDITIONS = ("none", "pause", "delay", "slow")
WARMUP_STEP_COUNT = 4


def read_progress(state_directory: Path) -> list[tuple[float, int]]:
    """Return the time and the step of each progress event."""
    paths = state_directory.glob(f"host-*/{EVENT_FILE_NAME}")
    events = (json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1])
    return sorted((each["time"], each["step"]) for each in events if each["event"] == "progress")


@contextlib.contextmanager
def make_host_late(condition: str, namespace: str, bits_per_second: float) -> Iterator[None]:
    def set_rate(rate: float) -> None:
        discipline = f"root tbf rate {rate:.0f}bit {TOKEN_BUCKET_OPTIONS}"
        run_batch("tc", namespace, [f"qdisc change dev {INTERFACE} {discipline}"])

    with contextlib.ExitStack() as stack:
        if condition == "pause":
            for process_id in map(int, run_command(["ip", "netns", "pids", namespace]).split()):
                os.kill(process_id, signal.SIGSTOP)
                stack.callback(os.kill, process_id, signal.SIGCONT)
        elif condition != "none":
            set_rate(bits_per_second / (8 if condition == "delay" else 2))
            stack.callback(set_rate, bits_per_second)
        yield


def apply_condition(condition: str, namespaces: list[str], options: argparse.Namespace) -> None:
    stop_time, generator = time.time() + options.seconds, random.Random(0)
    while time.time() < stop_time:
        is_fixed = condition == "slow"
        namespace = namespaces[1] if is_fixed else generator.choice(namespaces)
        with make_host_late(condition, namespace, 1e6 * options.megabits):
            time.sleep(options.seconds if is_fixed else options.pause_seconds)
        time.sleep(generator.uniform(0, 2 * options.pause_seconds))


def measure_checkout(checkout: Path, options: argparse.Namespace, directory: Path) -> dict:
    """Return the mean step of each condition in milliseconds, and the job's traffic."""
    command = [*SHARDEMBED_COMMAND, "train", options.job, f"--hosts={options.hosts}"]
    command += [f"--state-dir={directory}", f"--link-bandwidth={options.megabits}mbit"]
    command += ["--workers-per-host=1", *(f"--set={each}" for each in options.set)]
    environment = os.environ | {"PYTHONPATH": f"{checkout.absolute()}/src"}
    result: dict[str, object] = {"checkout": str(checkout)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        try:
            while all(step < WARMUP_STEP_COUNT for _, step in read_progress(directory)):
                assert process.poll() is None, "the job has ended before its first steps"
                time.sleep(1)
            paths = NAMESPACE_DIRECTORY.glob(f"shardembed-{process.pid}-*[0-9]")
            namespaces = sorted(path.name for path in paths)
            for condition in options.conditions:
                start_time = time.time()
                apply_condition(condition, namespaces, options)
                events = [each for each in read_progress(directory) if each[0] > start_time]
                times, steps = np.transpose(events)
                result[condition] = round(1000 * np.polyfit(steps, times, 1)[0])
        finally:
            process.terminate()
        summary = json.loads(process.communicate()[0].splitlines()[-1])
    keys = ("messages_per_step", "exchange_bytes_per_sample", "recovery_count")
    return result | {key: summary[key] for key in (*keys, "committed_step", "model_digest")}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job")
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--megabits", type=int, default=150, help="the rate of each link")
    parser.add_argument("--set", action="append", default=[], help="a job override")
    parser.add_argument("--checkouts", type=Path, nargs="+", default=[Path()])
    parser.add_argument("--conditions", choices=CONDITIONS, nargs="+", default=CONDITIONS)
    parser.add_argument("--seconds", type=float, default=25)
    parser.add_argument("--pause-seconds", type=float, default=0.2)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for checkout in options.checkouts * options.repeats:
        with tempfile.TemporaryDirectory(prefix="late-hosts-") as directory:
            print(json.dumps(measure_checkout(checkout, options, Path(directory))), flush=True)


if __name__ == "__main__":
    main()
