"""`shardembed plan`."""

import contextlib
import os
import sys
from typing import Annotated

import typer

from shardembed.cli.console import output_console, print_json
from shardembed.cli.options import (
    HostsOption,
    JobArgument,
    JsonOption,
    OverridesOption,
    WorkersPerHostOption,
)
from shardembed.cluster.common.settings import AGENT_ENVIRONMENT
from shardembed.system.linux import get_core_count


def run_plan(
    job_path: JobArgument,
    hosts: HostsOption = 1,
    workers_per_host: WorkersPerHostOption = 1,
    host_memory: Annotated[
        str, typer.Option(metavar="SIZE", help="The memory of each host.")
    ] = "64GiB",
    host_disk: Annotated[
        str | None, typer.Option(metavar="SIZE", help="The disk space of each host for commits.")
    ] = None,
    link_bandwidth: Annotated[
        str, typer.Option(metavar="RATE", help="The link of each host, in each direction.")
    ] = "10gbit",
    calibrates: Annotated[
        bool,
        typer.Option(
            "--calibrate", help="Time the kernels and the dense model on this machine's cores."
        ),
    ] = False,
    lists_all: Annotated[
        bool, typer.Option("--all", help="List every table and host instead of groups.")
    ] = False,
    prints_json: JsonOption = False,
    overrides: OverridesOption = None,
) -> None:
    """Print the plan for a cluster, its predicted cost and the reasons, without training.

    Example: shardembed plan job.toml --hosts 64 --workers-per-host 8 --host-memory 96GiB
    """
    os.environ.update(AGENT_ENVIRONMENT)

    import msgspec

    from shardembed.cli.plan_rendering import render_plan
    from shardembed.config.job import Job
    from shardembed.config.tables import build_table_layouts
    from shardembed.data.dense_vectors import load_expanded_job
    from shardembed.data.listing import list_dataset
    from shardembed.errors import InvalidJobError
    from shardembed.export.initialization.warm_start import read_warm_start_index
    from shardembed.export.keys.transfer import compute_rebuild_bytes
    from shardembed.planner import cluster as descriptions
    from shardembed.planner.cost.access_profile import AccessProfile
    from shardembed.planner.explanation import explain_tables, list_alternatives
    from shardembed.planner.search import InfeasiblePlanError, PlanResult, search_best_plan
    from shardembed.planner.snapshot_buffer import limit_buffer, search_buffer_limits
    from shardembed.planner.statistics import collect_statistics, list_vector_rates

    if hosts > descriptions.MAX_HOST_COUNT:
        raise typer.BadParameter(f"at most {descriptions.MAX_HOST_COUNT}", param_hint="--hosts")
    host = descriptions.HostDescription(
        workers_per_host,
        descriptions.parse_byte_count(host_memory),
        None if host_disk is None else descriptions.parse_byte_count(host_disk),
    )
    link = descriptions.LinkDescription(descriptions.parse_bandwidth(link_bandwidth))
    job = load_expanded_job(job_path, overrides or ())
    listing = list_dataset(job, "train")
    grouped_count = (
        list_dataset(job, "eval", listing).sample_count if job.evaluation.group_column else 0
    )
    statistics = collect_statistics(job, listing, evaluation_sample_count=grouped_count)

    from shardembed.models.execution.runner import DenseRunner

    with contextlib.redirect_stdout(sys.stderr):  # The model may print.
        layouts = build_table_layouts(job, DenseRunner(job).layout.row_count)
    if calibrates:
        from shardembed.calibration.kernels import measure_new_workers

        worker_count = min(hosts * workers_per_host, get_core_count())
        times = measure_new_workers(job, worker_count, list_vector_rates(job, statistics))
        host = msgspec.structs.replace(host, kernel_times=times)
    reserved_bytes = 0
    if job.warm_start and job.dynamic_table_indices:
        try:
            reserved_bytes = compute_rebuild_bytes(job, read_warm_start_index(job))
        except InvalidJobError as error:  # The job that writes the export may not have run yet.
            print(f"The memory for loading the keys is not counted: {error}", file=sys.stderr)
    host = msgspec.structs.replace(host, memory_bytes=host.memory_bytes - reserved_bytes)
    cluster = descriptions.ClusterDescription((host,) * hosts, link)
    evaluation = job.evaluation  # The search may omit the memory of intermediate evaluations.

    def search_plan(limited_job: Job) -> PlanResult:
        nonlocal evaluation
        evaluation = limited_job.evaluation
        return search_best_plan(AccessProfile(limited_job, layouts, statistics, cluster))

    try:
        result = search_buffer_limits(AccessProfile(job, layouts, statistics, cluster), search_plan)
    except InfeasiblePlanError as error:
        error.add_reservation(reserved_bytes)
        raise
    job = msgspec.structs.replace(job, evaluation=evaluation)
    job = limit_buffer(job, result.plan.max_buffer_fraction)
    profile = AccessProfile(job, layouts, statistics, cluster)
    tables, alternatives = explain_tables(profile, result), list_alternatives(profile, result)
    if not prints_json:
        output_console.print(render_plan(result, tables, alternatives, lists_all, reserved_bytes))
        return
    print_json(
        {
            **msgspec.structs.asdict(result.estimate),
            "samples_per_second": result.estimate.batch_size / result.estimate.step_seconds,
            "warm_start_memory_bytes": reserved_bytes,
            "round_count": result.plan.round_count,
            "max_buffer_fraction": result.plan.max_buffer_fraction,
            "is_packed": result.plan.is_packed,
            "control_route": result.plan.control_route,
            "guest_row_count": result.plan.relocation_pool_row_count,
            "tables": tables,
            "alternatives": alternatives,
        }
    )
