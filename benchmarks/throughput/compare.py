"""Run shardembed and tuned TorchRec alternately on rate-limited hosts, and compare them.

As root, with one core for each worker:
    python -m benchmarks.throughput.compare marketplace --torchrec-python torchrec-venv/bin/python

The exit status is 1 if a model digest differs from that of `shardembed reference`.
"""

import argparse
import functools
import json
import os
import secrets
import statistics
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import rich.console
import rich.table

from benchmarks.throughput.training_runs import (
    SHARDEMBED_COMMAND,
    Conditions,
    Measurements,
    run_baseline,
    run_external_peer,
    run_json_command,
    run_product,
)
from shardembed.data.synthetic import generate_workload
from shardembed.errors import ShardembedError
from shardembed.planner.cluster import parse_bandwidth

PRODUCT_NAME = "shardembed"
SLOW_LINK_BYTES_PER_SECOND = 250e6


def choose_baseline_options(conditions: Conditions) -> list[str]:
    """Return the TorchRec configurations that can be the fastest under `conditions`."""
    if conditions.host_count * conditions.worker_count == 1:
        return ["", "--sequence-threshold 0"]
    if (conditions.link_bytes_per_second or float("inf")) <= SLOW_LINK_BYTES_PER_SECOND:
        return ["", "--replication-ratio 0.2 --sequence-threshold 1"]
    return [""]


def list_systems(
    arguments: argparse.Namespace, conditions: Conditions
) -> dict[str, Callable[[], Measurements]]:
    systems = {PRODUCT_NAME: functools.partial(run_product, conditions, not arguments.no_export)}
    python = arguments.torchrec_python
    for options in arguments.baseline or choose_baseline_options(conditions):
        if "torchrec" in arguments.systems:
            run = functools.partial(run_baseline, conditions, python, options)
            systems[f"torchrec {options}".strip()] = run
        if "peer" in arguments.systems and (launcher := arguments.peer_launcher):
            run = functools.partial(run_external_peer, conditions, python, launcher, options)
            systems[f"peer {options}".strip()] = run
    if PRODUCT_NAME not in arguments.systems:
        del systems[PRODUCT_NAME]
    return systems


def get_median(runs: list[Measurements], key: str) -> float | None:
    values = [value for run in runs if isinstance(value := run.get(key), int | float)]
    return statistics.median(values) if values else None


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_runs(runs: list[Measurements], key: str) -> str:
    if (median := get_median(runs, key)) is None:
        return ""
    texts = [format_number(run[key]) for run in runs]
    return format_number(median) + (f" ({'; '.join(texts)})" if len(set(texts)) > 1 else "")


def compute_ratios(results: dict[str, list[Measurements]]) -> dict[str, float]:
    rates = {name: get_median(runs, "samples_per_second") for name, runs in results.items()}
    if (product_rate := rates.pop(PRODUCT_NAME, None)) is None:
        return {}
    ratios = {f"ratio to {name}": product_rate / rate for name, rate in rates.items()}
    if rates:
        ratios["ratio to the best baseline"] = product_rate / max(rates.values())
    for key in ("link_roofline", "compute_roofline"):
        if roofline := get_median(results[PRODUCT_NAME], key):
            ratios[f"fraction of {key}"] = product_rate / roofline
    return ratios


def print_results(results: dict[str, list[Measurements]], ratios: dict[str, float]) -> None:
    table = rich.table.Table("median (each run)", *results)
    for key in dict.fromkeys(key for runs in results.values() for key in runs[0]):
        if any(cells := [format_runs(runs, key) for runs in results.values()]):
            table.add_row(key, *cells)
    rich.console.Console(width=160).print(table)
    for name, ratio in ratios.items():
        print(f"{name}: {ratio:.2f}")


def compare_systems(arguments: argparse.Namespace, job_path: Path) -> bool:
    """Return whether all digests equal the reference's."""
    overrides = [f"training.max_steps={arguments.steps}", f"training.epochs={arguments.steps}"]
    overrides += [f"commit.interval_seconds={arguments.commit_seconds}", *arguments.set]
    bandwidth = arguments.link_bandwidth
    conditions = Conditions(
        job_path=job_path,
        overrides=overrides,
        host_count=arguments.hosts,
        worker_count=arguments.workers_per_host,
        link_bytes_per_second=None if bandwidth == "none" else parse_bandwidth(bandwidth),
        work_directory=arguments.work_directory,
    )
    systems = list_systems(arguments, conditions)
    results: dict[str, list[Measurements]] = {name: [] for name in systems}
    for run_index in range(arguments.repeats):
        for name, run_system in systems.items():
            results[name].append(run_system())
            print(
                f"run {run_index + 1} of {name}: {json.dumps(results[name][-1])}", file=sys.stderr
            )
    ratios = compute_ratios(results)
    print_results(results, ratios)
    digests = {run["model_digest"] for run in results.get(PRODUCT_NAME, ())}
    expected_digest = arguments.reference_digest
    if digests and not expected_digest:
        print("Running the single-process reference.", file=sys.stderr)
        command = [*SHARDEMBED_COMMAND, "reference", *conditions.get_job_arguments()]
        expected_digest = run_json_command(command)["model_digest"]
    is_exact = digests <= {expected_digest}
    if digests:
        verdict = "equal to" if is_exact else "DIFFERENT from"
        print(f"digest: {', '.join(sorted(digests))}, {verdict} the reference's {expected_digest}")
    if arguments.json:
        record = {"arguments": vars(arguments), "runs": results, "ratios": ratios}
        record["reference_digest"] = expected_digest
        arguments.json.write_text(json.dumps(record, indent=1, default=str))
    return is_exact


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("workload", help="a job file, or a workload name of `shardembed generate`")
    add_option("--seed", type=int, help="of a generated workload; default: a new one")
    add_option("--hosts", type=int, default=4)
    add_option("--workers-per-host", type=int, default=4)
    add_option("--link-bandwidth", default="5gbit", help="a rate, or none; default: 5gbit")
    add_option("--steps", type=int, default=1500, help="steps of shardembed; default: 1500")
    add_option("--commit-seconds", type=float, default=60, help="default: 60")
    add_option("--set", action="append", default=[], help="a job override for shardembed")
    add_option("--no-export", action="store_true", help="do not write the model directory")
    add_option("--repeats", type=int, default=3)
    names = [PRODUCT_NAME, "torchrec", "peer"]
    add_option("--systems", nargs="+", choices=names, default=names)
    add_option("--torchrec-python", help="a Python with torchrec_baseline/requirements.txt")
    add_option("--baseline", action="append", help="options of one TorchRec configuration")
    add_option("--peer-launcher", help="a program that runs another baseline on the same hosts")
    add_option("--reference-digest", help="the known digest of this job and step count")
    add_option("--work-directory", type=Path, help="for data, commits and the export")
    add_option("--json", type=Path, help="write all measurements to this file")
    arguments = parser.parse_args()
    if arguments.systems != [PRODUCT_NAME] and not arguments.torchrec_python:
        parser.error("--torchrec-python is required, unless --systems is shardembed")
    worker_count = arguments.hosts * arguments.workers_per_host
    if worker_count > (core_count := len(os.sched_getaffinity(0))):
        parser.error(f"{worker_count} workers need {worker_count} cores, not {core_count}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="workload-", dir=arguments.work_directory) as directory:
        job_path = Path(arguments.workload)
        if job_path.suffix != ".toml":
            arguments.seed = secrets.randbelow(2**31) if arguments.seed is None else arguments.seed
            print(f"Generating {arguments.workload} with seed {arguments.seed}.", file=sys.stderr)
            job_path = generate_workload(arguments.workload, directory, seed=arguments.seed)
        sys.exit(0 if compare_systems(arguments, job_path.absolute()) else 1)


if __name__ == "__main__":
    try:
        main()
    except ShardembedError as error:
        sys.exit(f"error: {error}")
