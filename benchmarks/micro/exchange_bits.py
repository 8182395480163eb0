"""Measures model quality with each `training.exchange_bits`, or other setting, against its default.

Usage: python -m benchmarks.micro.exchange_bits JOB_FILE...

Each job is trained by the reference, whose model every cluster reproduces. The output is one
Markdown table. A change is the mean over seeds of the difference from the default with that seed.
"""

import argparse
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference


def measure_quality(job_path: Path, overrides: list[str], seed_count: int) -> NDArray[np.float64]:
    """Return the AUC of each seed, and the log loss of each seed."""
    jobs = (load_job(job_path, [*overrides, f"seed={seed + 1}"]) for seed in range(seed_count))
    summaries = map(run_reference, jobs)
    return np.array([(summary["eval_auc"], summary["eval_log_loss"]) for summary in summaries]).T


def format_metric(values: NDArray[np.float64], default_values: NDArray[np.float64]) -> str:
    change = (values - default_values).mean()
    return f"{values.mean():.5f} | {np.ptp(values):.5f} | {change:+.5f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_paths", type=Path, nargs="+")
    parser.add_argument("--bits", "--values", nargs="+", default=[16, 12, 8])
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], help="Override a job setting.")
    parser.add_argument(
        "--setting", default="training.exchange_bits", help="The setting that is varied."
    )
    arguments = parser.parse_args()
    print("| Data | Value | AUC | Spread | Change | Log loss | Spread | Change |")
    print("|---" * 8 + "|")
    for job_path in arguments.job_paths:
        metrics = default_metrics = measure_quality(job_path, arguments.set, arguments.seed_count)
        for value in ("default", *arguments.bits):
            if value != "default":
                overrides = [*arguments.set, f"{arguments.setting}={value}"]
                metrics = measure_quality(job_path, overrides, arguments.seed_count)
            cells = " | ".join(map(format_metric, metrics, default_metrics))
            print(f"| {job_path.resolve().parent.name} | {value} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
