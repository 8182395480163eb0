"""Run seeded faults against real agents and etcd, and check what they report.

Example, as root: python -m tests.fault_injection /tmp/faults --job-count 14
See docs/fault-testing.md.
"""

import collections
import json
import multiprocessing
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Annotated

import typer

from tests.fault_injection.job_run import RunSettings, run_job
from tests.fault_injection.workload import draw_feature_names

MAX_PRINTED_VIOLATION_COUNT = 3


def run_fault_injection(
    directory: Annotated[Path, typer.Argument(help="A new directory for the logs.")],
    first_seed: int = 0,
    job_count: Annotated[int, typer.Option(help="Each job has its own seed and plan.")] = 14,
    fault_count: Annotated[int, typer.Option(help="Faults per job.")] = 40,
    parallel_job_count: Annotated[int, typer.Option(help="A job uses about 3 cores.")] = 4,
    host_count: int = 6,
    worker_count: int = 2,
    export: Annotated[bool, typer.Option(help="End each job with a restart and export.")] = True,
    start: Annotated[bool, typer.Option(help="Train before the first scenario.")] = True,
    s3: Annotated[bool, typer.Option(help="Input, warm start, commits and output on S3.")] = False,
    scenario: Annotated[list[str] | None, typer.Option(help="Run these in order.")] = None,
    fault_free_seconds: Annotated[float, typer.Option(help="Before the first fault.")] = 0,
    agent_argument: Annotated[
        list[str] | None, typer.Option(help="For each agent. {directory} is the job's directory.")
    ] = None,
    injected_bug: Annotated[str, typer.Option(help="A name from injected_bugs.py.")] = "",
    exchange_bits: Annotated[int | None, typer.Option(help="training.exchange_bits")] = None,
    features: Annotated[bool, typer.Option(help="Draw optional features for each job.")] = False,
    feature: Annotated[list[str] | None, typer.Option(help="Enable it in every job.")] = None,
):
    fault_counts, totals = collections.Counter(), collections.Counter()
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(parallel_job_count, context, max_tasks_per_child=1) as executor:
        jobs = [
            RunSettings(
                seed,
                directory.resolve() / f"seed-{seed}",
                host_count,
                worker_count,
                ends_with_export=export,
                starts_agents=start,
                uses_s3=s3,
                fault_count=fault_count,
                scenario_names=tuple(scenario or ()),
                fault_free_seconds=fault_free_seconds,
                agent_arguments=tuple(agent_argument or ()),
                injected_bug=injected_bug,
                exchange_bits=exchange_bits,
                feature_names=(*(draw_feature_names(seed) if features else ()), *(feature or ())),
            )
            for seed in range(first_seed, first_seed + job_count)
        ]
        for future in as_completed([executor.submit(run_job, job) for job in jobs]):
            result = future.result()
            fault_counts += result["fault_counts"]
            counts = {
                "fault_count": result["fault_counts"].total(),
                "commit_count": result["commit_count"],
                "generation_count": result["generation_count"],
                "violation_count": len(result["violations"]),
            }
            totals.update(counts)
            print(f"seed {result['seed']}, {result['seconds']} s: {counts}", flush=True)
            for promise, message in result["violations"][:MAX_PRINTED_VIOLATION_COUNT]:
                print(f"  {promise}: {message}", flush=True)
    print(json.dumps({**totals, "fault_counts": fault_counts}))
    raise typer.Exit(1 if totals["violation_count"] else 0)


if __name__ == "__main__":
    typer.run(run_fault_injection)
