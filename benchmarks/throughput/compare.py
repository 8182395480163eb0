"""Run this tree, another checkout and tuned TorchRec alternately, and compare them.

As root, with one core for each worker:
    python -m benchmarks.throughput.compare marketplace multihot --checkout ../release \\
        --torchrec-python torchrec-venv/bin/python

The exit status is 1 if a run fails, or if this tree's model digests differ from each other or from
that of `shardembed reference`.
"""

import argparse
import dataclasses
import functools
import itertools
import json
import math
import os
import secrets
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.throughput.cases import (
    CASE_GROUPS,
    CASES,
    DYNAMIC_SUFFIX,
    REQUEST_LOG,
    Case,
    Targets,
)
from benchmarks.throughput.dynamic_workload import write_dynamic_workload
from benchmarks.throughput.report import (
    CHECKOUT_NAME,
    PRODUCT_NAME,
    CaseResult,
    format_summary,
    print_runs,
)
from benchmarks.throughput.request_log import write_request_log
from benchmarks.throughput.training_runs import (
    REPOSITORY_DIRECTORY,
    Conditions,
    Measurements,
    RunError,
    run_baseline,
    run_external_peer,
    run_product,
    run_shardembed,
)
from shardembed.config.loader import load_job
from shardembed.data.generator.synthetic import generate_workload
from shardembed.errors import ShardembedError
from shardembed.planner.cluster import parse_bandwidth

SLOW_LINK_BYTES_PER_SECOND = 250e6
LONG_BAG_WORKLOADS = ("multihot", "long_bags")
MAX_CONCURRENT_REFERENCES = 6  # Each holds up to 10 GB of rows.
CLUSTER_FIELDS = ("host_count", "worker_count", "link_bandwidth")


def choose_baseline_options(case: Case, conditions: Conditions) -> list[str]:
    """Return the TorchRec configurations that can be the fastest under `conditions`."""
    model = load_job(conditions.job_path, conditions.overrides).model
    model_options = [""] if model.resolved_name == "deepfm" else ["", "--compile"]
    if model.precision == "bfloat16":
        model_options = ["--autocast", "--autocast --compile"]
    combinations = itertools.product(choose_sharding_options(case, conditions), model_options)
    return [" ".join(filter(None, options)) for options in combinations]


def choose_sharding_options(case: Case, conditions: Conditions) -> list[str]:
    if conditions.host_count * conditions.worker_count == 1:
        return ["--steps 200", "--steps 200 --sequence-threshold 0"]
    if (conditions.link_bytes_per_second or float("inf")) <= SLOW_LINK_BYTES_PER_SECOND:
        return ["", "--replication-ratio 0.2 --sequence-threshold 1"]
    return ["", "--split-bag-length 50"] if case.workload in LONG_BAG_WORKLOADS else [""]


def list_checkouts(arguments: argparse.Namespace) -> dict[str, Path]:
    checkouts = {PRODUCT_NAME: REPOSITORY_DIRECTORY, CHECKOUT_NAME: arguments.checkout}
    return {name: path for name, path in checkouts.items() if path and name in arguments.systems}


def list_systems(
    arguments: argparse.Namespace, case: Case, conditions: Conditions
) -> dict[str, Callable[[], Measurements]]:
    systems = {
        name: functools.partial(
            run_product, conditions, not arguments.no_export, checkout, arguments.profile
        )
        for name, checkout in list_checkouts(arguments).items()
    }
    python = arguments.torchrec_python
    for options in arguments.baseline or choose_baseline_options(case, conditions):
        if "torchrec" in arguments.systems:
            run = functools.partial(run_baseline, conditions, python, options)
            systems[f"torchrec {options}".strip()] = run
        if "peer" in arguments.systems and (launcher := arguments.peer_launcher):
            run = functools.partial(run_external_peer, conditions, python, launcher, options)
            systems[f"peer {options}".strip()] = run
    return systems


def prepare_workload(workload: str, directory: Path, arguments: argparse.Namespace) -> Path:
    """Return the job file, after generating the workload unless `directory` has it."""
    path = Path(workload) if workload.endswith(".toml") else directory / workload / "job.toml"
    if not workload.endswith(".toml") and not path.exists():
        print(f"Generating {workload} with seed {arguments.seed}.", file=sys.stderr)
        if workload == REQUEST_LOG:
            write_request_log(path.parent, arguments.seed)
        elif workload.endswith(DYNAMIC_SUFFIX):
            static_path = prepare_workload(
                workload.removesuffix(DYNAMIC_SUFFIX), directory, arguments
            )
            write_dynamic_workload(static_path, path)
        else:
            generate_workload(workload, path.parent, rows=arguments.rows, seed=arguments.seed)
    return path.absolute()


def count_steps(arguments: argparse.Namespace, case: Case, job_path: Path) -> int:
    batch_size = load_job(job_path, [*case.overrides, *arguments.set]).training.batch_size
    return arguments.steps or math.ceil(arguments.seconds * case.nominal_rate / batch_size)


def build_conditions(
    arguments: argparse.Namespace, case: Case, job_path: Path, step_count: int
) -> Conditions:
    overrides = [f"training.max_steps={step_count}", f"training.epochs={step_count}"]
    overrides += [f"commit.interval_seconds={arguments.commit_seconds}", *case.overrides]
    bandwidth = case.link_bandwidth
    return Conditions(
        job_path=job_path,
        overrides=[*overrides, *arguments.set],
        host_count=case.host_count,
        worker_count=case.worker_count,
        link_bytes_per_second=None if bandwidth == "none" else parse_bandwidth(bandwidth),
        work_directory=arguments.work_directory,
    )


def warm_caches(arguments: argparse.Namespace, case: Case, job_path: Path) -> None:
    """Train one step, so that no measured run compiles kernels or the model."""
    conditions = build_conditions(arguments, case, job_path, 1)
    for checkout in list_checkouts(arguments).values():
        with conditions.create_directory() as directory:
            options = [f"--hosts={case.host_count}", f"--workers-per-host={case.worker_count}"]
            options += [f"--state-dir={directory}/state"]
            run_shardembed(checkout, ["train", *conditions.get_job_arguments(), *options])


def measure_case(
    arguments: argparse.Namespace, case: Case, conditions: Conditions, result: CaseResult
) -> None:
    for run_index in range(arguments.repeats):
        for name, run_system in list_systems(arguments, case, conditions).items():
            if result.is_slow_baseline(name, arguments.baseline_margin):
                continue
            try:
                measurements = run_system()
            except RunError as error:
                result.failures.append(message := str(error))
            else:
                result.runs.setdefault(name, []).append(measurements)
                message = json.dumps(measurements)
            print(f"run {run_index + 1} of {name}: {message}", file=sys.stderr)


def compute_reference_digests(conditions: dict[str, Conditions]) -> dict[str, str]:
    """Run the reference of each distinct job concurrently, because each uses one core."""
    commands = {name: ("reference", *each.get_job_arguments()) for name, each in conditions.items()}
    with ThreadPoolExecutor(MAX_CONCURRENT_REFERENCES) as executor:
        futures = {
            command: executor.submit(run_shardembed, REPOSITORY_DIRECTORY, list(command))
            for command in set(commands.values())
        }
    return {name: futures[command].result()["model_digest"] for name, command in commands.items()}


def read_results(path: Path) -> dict[str, CaseResult]:
    return msgspec.convert(json.loads(path.read_text())["cases"], dict[str, CaseResult])


def write_results(arguments: argparse.Namespace, results: dict[str, CaseResult]) -> None:
    if arguments.json:
        cases = {key: dataclasses.asdict(result) for key, result in results.items()}
        record = {"arguments": vars(arguments), "cases": cases}
        arguments.json.write_text(json.dumps(record, indent=1, default=str))


def select_cases(arguments: argparse.Namespace) -> dict[str, Case]:
    changes = {key: value for key in CLUSTER_FIELDS if (value := getattr(arguments, key))}
    if changes:
        changes["targets"] = Targets()
    names = [name for group in arguments.cases for name in CASE_GROUPS.get(group, [group])]
    cases = {name: CASES.get(name, Case(name))._replace(**changes) for name in names}
    core_count = len(os.sched_getaffinity(0))
    for name, case in cases.items():
        if name not in CASES and not name.endswith(".toml"):
            sys.exit(f"error: {name} is neither a job file nor one of {', '.join(CASES)}")
        if (worker_count := case.host_count * case.worker_count) > core_count:
            sys.exit(f"error: {name} needs {worker_count} cores, not {core_count}")
    return cases


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("cases", nargs="+", help=f"job files, or of: {', '.join(CASES | CASE_GROUPS)}")
    add_option("--seed", type=int, default=secrets.randbelow(2**31), help="default: a new one")
    add_option("--rows", type=int, help="of a workload of `shardembed generate`")
    add_option("--hosts", dest="host_count", type=int)
    add_option("--workers-per-host", dest="worker_count", type=int)
    add_option("--link-bandwidth", help="a rate, or none")
    add_option("--seconds", type=float, default=190, help="rough length of a run; default: 190")
    add_option("--steps", type=int, help="steps of shardembed, instead of --seconds")
    add_option("--commit-seconds", type=float, default=60, help="default: 60")
    add_option("--set", action="append", default=[], help="a job override")
    add_option("--no-export", action="store_true", help="do not write the model directory")
    add_option("--repeats", type=int, default=3, help="0 only prepares data, caches and digests")
    add_option("--no-warmup", action="store_true", help="the caches of compiled code are warm")
    add_option("--profile", action="store_true", help="add core microseconds per sample by task")
    names = [PRODUCT_NAME, CHECKOUT_NAME, "torchrec", "peer"]
    add_option("--systems", nargs="+", choices=names, default=names)
    add_option("--checkout", type=Path, help="another source tree of shardembed")
    add_option("--torchrec-python", help="a Python with torchrec_baseline/requirements.txt")
    add_option("--baseline", action="append", help="options of one TorchRec configuration")
    add_option("--baseline-margin", type=float, default=0.15, help="slower ones are not repeated")
    add_option("--peer-launcher", help="a program that runs another baseline on the same hosts")
    add_option("--reference-digest", help="the known digest of this job and step count")
    add_option("--no-reference", action="store_true", help="do not run `shardembed reference`")
    add_option("--data-directory", type=Path, help="keeps generated workloads for later commands")
    add_option("--work-directory", type=Path, help="for data, commits and the export")
    add_option("--json", type=Path, help="write all measurements to this file")
    add_option("--append", action="store_true", help="keep the runs and digests of the --json file")
    arguments = parser.parse_args()
    if arguments.append and not (arguments.json and arguments.data_directory):
        parser.error("--append requires the --json and --data-directory of an earlier command")
    if {"torchrec", "peer"} & set(arguments.systems) and not arguments.torchrec_python:
        parser.error("--torchrec-python is required, unless --systems omits torchrec and peer")
    if arguments.checkout and not (arguments.checkout / "src/shardembed").is_dir():
        parser.error(f"--checkout {arguments.checkout} has no directory src/shardembed")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    results = read_results(arguments.json) if arguments.append else {}
    conditions: dict[str, Conditions] = {}
    with tempfile.TemporaryDirectory(prefix="workload-", dir=arguments.work_directory) as path:
        data_directory = arguments.data_directory or Path(path)
        for name, case in select_cases(arguments).items():
            job_path = prepare_workload(case.workload, data_directory, arguments)
            if name not in results:
                results[name] = CaseResult(case.targets, count_steps(arguments, case, job_path))
                results[name].reference_digest = arguments.reference_digest
                if not arguments.no_warmup:
                    warm_caches(arguments, case, job_path)
            conditions[name] = build_conditions(arguments, case, job_path, results[name].step_count)
            measure_case(arguments, case, conditions[name], results[name])
            print_runs(name, results[name])
            write_results(arguments, results)
        if PRODUCT_NAME in arguments.systems and not arguments.no_reference:
            unchecked = {k: v for k, v in conditions.items() if not results[k].reference_digest}
            for name, digest in compute_reference_digests(unchecked).items():
                results[name].reference_digest = digest
            write_results(arguments, results)
    print(format_summary(results))
    sys.exit(any(result.failures or not result.is_exact for result in results.values()))


if __name__ == "__main__":
    try:
        main()
    except (ShardembedError, RunError) as error:
        sys.exit(f"error: {error}")
