"""Decides whether a job can continue from a commit."""

from msgspec.structs import replace

from shardembed.checkpoint.format.records import Manifest
from shardembed.cluster.common.cluster_state import ClusterState, decode_cluster_state
from shardembed.cluster.common.host import PreparedJob
from shardembed.cluster.common.identity import (
    JobIdentity,
    build_constant_error,
    check_resumable,
    hash_value,
)
from shardembed.compatibility.listing_fingerprints import has_fingerprint, restore_names
from shardembed.config.identity import get_warm_start_paths
from shardembed.config.job import Job
from shardembed.data.listing import Listing
from shardembed.errors import InvalidJobError
from shardembed.export.gate.baseline import Baseline
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import InvalidExportError
from shardembed.models.layout import GRAPH_KEY, DenseLayout, TracedGraphs
from shardembed.models.user_modules.external_inputs import (
    describe_inputs,
    find_changed_inputs,
    format_ignore_remedy,
    select_comparable_inputs,
)
from shardembed.workers.pool import WorkerPool


class WarmStartMismatchError(InvalidJobError):
    """`[warm_start]` differs from the commit's. The job's fingerprint does not cover it."""


def hash_warm_start(job: Job, fingerprint: str) -> tuple[str, ...]:
    """Extend `fingerprint` by `[warm_start]`, once with its absolute and once its relative path.

    Hosts with the same setting share one of the two, even if the job file's mount path differs.
    """
    initializes = job.warm_start is not None and job.warm_start.dense_tensors == "initialize"
    return tuple(hash_value((fingerprint, initializes, path)) for path in get_warm_start_paths(job))


def check_same_warm_start(stored_job: Job, export_id: str | None, job: Job) -> None:
    """Another `warm_start.path` is accepted only if it has the loaded export, `export_id`."""
    if stored_job.warm_start and job.warm_start:
        stored_mode, mode = stored_job.warm_start.dense_tensors, job.warm_start.dense_tensors
        if (stored_mode == "initialize") != (mode == "initialize"):
            raise WarmStartMismatchError(
                f'warm_start.dense_tensors is "{mode}", but the job was started with '
                f'"{stored_mode}". Restore the setting, or use a new state directory.'
            )
    stored_path, stored_relative_path = get_warm_start_paths(stored_job)
    path, relative_path = get_warm_start_paths(job)
    if path == stored_path or relative_path == stored_relative_path:
        return
    refusal = WarmStartMismatchError(
        f"warm_start.path is {path}, but in the last commit it is {stored_path}. A warm start is "
        "read only at step 0. Restore the setting, or use a new state directory."
    )
    if job.warm_start is None or export_id is None:
        raise refusal
    try:
        if ExportDirectory(job.warm_start.path).read_index().export_id != export_id:
            raise refusal
    except InvalidExportError as error:
        raise refusal from error


def check_step_count(manifest: Manifest, job: Job, step_count: int) -> None:
    """Raise InvalidJobError if the commit is past `step_count`, the last step of `job`."""
    if (step := manifest.progress.step) > step_count:
        name = "max_steps" if job.training.max_steps == step_count else "epochs"
        raise InvalidJobError(
            f"training.{name} = {getattr(job.training, name)} ends the job at step {step_count}, "
            f"but step {step} is already committed. Raise it, or use a new state directory."
        )


def get_resumed_arithmetic(stored: JobIdentity, job: Job) -> dict[str, str]:
    """`training.portable_arithmetic` may be enabled, so that other CPU types can take over."""
    enabled = {"training.portable_arithmetic": "true"} if job.training.portable_arithmetic else {}
    return stored.arithmetic | enabled


def check_same_definition(stored: DenseLayout, current: DenseLayout) -> None:
    """Compare what the model fingerprint covers, except for the bits of the model's results."""
    stored_sources = stored.code.sources if stored.code else {}
    sources = current.code.sources if current.code else {}
    if stored.tensors != current.tensors or not all(
        name in sources and fingerprint.is_equivalent(sources[name])
        for name, fingerprint in stored_sources.items()
    ):
        raise InvalidJobError(
            "The model code differs from the code that the job was started with. Restore it, or "
            "use a new state directory."
        )


def check_same_constants(
    stored: DenseLayout, current: DenseLayout, has_same_arithmetic: bool = True
) -> None:
    """Compare with a tolerance, for a commit whose `constant_hashes` are absent or do not apply."""
    if stored.graphs and current.graphs and not stored.graphs.is_equivalent(current.graphs):
        raise build_constant_error(GRAPH_KEY)
    stored_constants, constants = (each.code and each.code.constants for each in (stored, current))
    if not (stored_constants and constants):
        return
    if not has_same_arithmetic:  # It changes the outputs.
        constants = replace(constants, probe_logits=())
    if path := stored_constants.find_difference(constants):
        raise build_constant_error(path)


def check_recorded_constants(manifest: Manifest, job: Job, pool: WorkerPool) -> None:
    """Compare what identifies the model if the commit or `job` has no graph."""
    stored, current = manifest.dense_layout, pool.describe_model().layout
    if stored.code is None:
        return
    if stored.graphs or stored.external_inputs is not None:
        inputs = select_comparable_inputs(
            stored, current.external_inputs or {}, current.input_details
        )
        if names := find_changed_inputs(stored.external_inputs or {}, inputs, job):
            raise InvalidJobError(
                f"The model reads {describe_inputs(names)}, which the last commit does not record "
                "with this content. Restore that, or use a new state directory. "
                f"{format_ignore_remedy(names, job)}."
            )
        return
    hashes = decode_cluster_state(manifest).identity.constant_hashes
    if paths := pool.find_changed_constants(stored.code.constants, hashes):
        error = build_constant_error(paths[0])
        raise InvalidJobError(f"{error} {format_ignore_remedy(paths, job)}.")


def migrate_baseline(baseline: Baseline, stored_job: Job, eval_listing: Listing) -> Baseline:
    """Replace a fingerprint of 0.4.0, which only the job that 0.4.0 stored can reproduce."""
    listings = (eval_listing, restore_names(eval_listing, stored_job))
    if any(has_fingerprint(listing, baseline.listing_fingerprint) for listing in listings):
        return replace(baseline, listing_fingerprint=eval_listing.fingerprint)
    return baseline


def select_comparable_layout(stored: TracedGraphs | None, prepared: PreparedJob) -> DenseLayout:
    """Return the job's layout, with the graphs of release 0.5.0 if only those match `stored`."""
    layout = prepared.dense_layout
    if stored and stored.further_constants is None and layout.graphs:
        previous = prepared.workers.pool.describe_model().previous_graphs
        if previous and stored.is_equivalent(previous) and not stored.is_equivalent(layout.graphs):
            return replace(layout, graphs=previous)
    return layout


def check_commit(
    manifest: Manifest, cluster_state: ClusterState, job: Job, prepared: PreparedJob
) -> None:
    """Raise InvalidJobError unless `job` can continue from the commit of `manifest`."""
    stored = cluster_state.identity
    stored = replace(stored, arithmetic=get_resumed_arithmetic(stored, job))
    enables_portable = job.training.portable_arithmetic > manifest.job.training.portable_arithmetic
    if enables_portable:
        stored = replace(
            stored,
            model_fingerprint=prepared.identity.model_fingerprint,
            constant_hashes={},
            program_fingerprint=None,
        )
    stored_graphs, graphs = manifest.dense_layout.graphs, prepared.dense_layout.graphs
    layout = select_comparable_layout(stored_graphs, prepared)
    has_narrower_hashes = stored_graphs and graphs and stored_graphs.has_narrower_hashes(graphs)
    if has_narrower_hashes or layout is not prepared.dense_layout:
        stored = replace(stored, constant_hashes={})  # `check_same_constants` compares them.
    check_resumable(stored, prepared.identity)
    if enables_portable:
        check_same_definition(manifest.dense_layout, prepared.dense_layout)
    check_same_constants(manifest.dense_layout, layout, not enables_portable)
    check_recorded_constants(manifest, job, prepared.workers.pool)
    check_same_warm_start(manifest.job, cluster_state.warm_start_id, job)
    check_step_count(manifest, job, prepared.step_count)
    if baseline := cluster_state.baseline:
        baseline.check_listing(job, prepared.eval_listing.fingerprint)
        baseline.check_gate_metrics(job)
