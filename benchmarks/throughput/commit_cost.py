"""Measure what commits cost a training run, and whether its memory and disk use stay bounded.

Other arguments are passed to `shardembed train`:
    python -m benchmarks.throughput.commit_cost JOB --hosts 4 --workers-per-host 4 \\
        --pin-cores --link-bandwidth 5gbit

The last line of the output is a JSON object. See docs/commit-format.md.
"""

import argparse
import contextlib
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from benchmarks.throughput.resource_monitor import MemoryMeter
from benchmarks.throughput.training_runs import SHARDEMBED_COMMAND, run_json_command
from shardembed.telemetry.events import EVENT_FILE_NAME

SAMPLE_SECONDS = 0.5
# Peak memory and disk use are reported for this many equal parts of the commits.
PART_COUNT = 4


def measure_disk_bytes(directory: Path) -> int:
    byte_count = 0
    for path in directory.glob("host-*/commits/*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def summarize_costs(costs: list[dict], median_step_seconds: float) -> dict:
    """Compare the steps during commits with the steps between them."""
    totals = {name: sum(cost[name] for cost in costs) for name in costs[0] if name != "event"}
    if not totals["idle_step_count"]:
        return {}
    idle_step_seconds = totals["idle_seconds"] / totals["idle_step_count"]
    excess_seconds = totals["busy_seconds"] - totals["busy_step_count"] * idle_step_seconds
    return {
        "intervals_seconds": [round(cost["busy_seconds"] + cost["idle_seconds"]) for cost in costs],
        "cost_fraction": excess_seconds / (totals["busy_seconds"] + totals["idle_seconds"]),
        **{
            f"longest_{kind}_step_over_median": [
                round(cost[f"longest_{kind}_step_seconds"] / median_step_seconds, 2)
                for cost in costs
            ]
            for kind in ("busy", "idle")
        },
    }


def summarize_usage(samples: list[tuple[float, int, int]], commit_times: list[float]) -> dict:
    times, memory_bytes, disk_bytes = np.array(samples).T
    bounds = np.quantile(commit_times, np.linspace(0, 1, PART_COUNT + 1))
    parts = np.searchsorted(bounds, times) - 1
    return {
        f"peak_{name}_gib": [
            round(values[parts == part].max(initial=0) / 2**30, 3) for part in range(PART_COUNT)
        ]
        for name, values in (("memory", memory_bytes), ("disk", disk_bytes))
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--work-directory", help="The parent of the temporary state directory.")
    arguments, train_arguments = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory,
        ThreadPoolExecutor(1) as executor,
    ):
        command = [*SHARDEMBED_COMMAND, "train", *train_arguments, f"--state-dir={directory}"]
        run = executor.submit(run_json_command, command)
        meter, samples = MemoryMeter(), []
        while not run.done():
            pids = [process.pid for process in psutil.Process().children(recursive=True)]
            samples.append(
                (time.time(), meter.measure_bytes(pids), measure_disk_bytes(Path(directory)))
            )
            time.sleep(SAMPLE_SECONDS)
        summary = run.result()
        events = [
            json.loads(line)
            for path in Path(directory).glob(f"host-*/{EVENT_FILE_NAME}")
            for line in path.read_text().splitlines()
        ]
    commit_times = {
        event["step"]: event["time"] for event in events if event["event"] == "step_committed"
    }
    costs = [event for event in events if event["event"] == "commit_cost"]
    names = ("committed_samples_per_second", "step_seconds_p50", "step_seconds_p99", "model_digest")
    result = {
        "commit_count": len(commit_times) - 1,
        **{name: summary[name] for name in names},
        **(summarize_costs(costs, summary["step_seconds_p50"]) if costs else {}),
        **summarize_usage(samples, list(commit_times.values())),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
