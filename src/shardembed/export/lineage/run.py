"""The start, the resume and the last step of a run, for both `reference` and a cluster."""

import contextlib
import itertools
from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.compatibility.migration import is_later_export, migrate_provenance
from shardembed.config.job import Job
from shardembed.config.redaction import redact_text
from shardembed.config.run_record import RunIdentity
from shardembed.data.statistics.counts import EncodedCounts, add_host_counts, create_statistics
from shardembed.data.statistics.sample_sketches import compress_sample_sketch
from shardembed.data.table_overlap import add_missing_pins
from shardembed.errors import InvalidJobError, RecoverableError, ShardembedError
from shardembed.export.gate.input_baselines import (
    add_export_baselines,
    remove_default_coverages,
    remove_prefix_baselines,
)
from shardembed.export.lineage.changed_columns import sketch_stored_columns
from shardembed.export.lineage.renamed_run import check_renamed_run
from shardembed.export.lineage.repeated_files import find_repeated_file, identify_files
from shardembed.export.lineage.repeated_samples import describe_repetition
from shardembed.export.lineage.run_key import (
    RunInputs,
    build_provenance,
    build_released_provenance,
    get_released_source_hashes,
    hash_initial_values,
)
from shardembed.export.lineage.run_outcome import find_run_outcome, is_unnamed_run_withdrawn
from shardembed.export.lineage.start_decision import (
    SAME_RUN,
    StartFacts,
    decide_start,
    describe_refusal,
    find_own_ancestors,
    find_result,
)
from shardembed.export.publishing.ancestry import get_result_key, list_lineage
from shardembed.export.publishing.history import OutputState, read_output_state
from shardembed.export.publishing.trained_files import (
    inherit_files,
    list_stored_indexes,
    load_inherited_files,
    read_trained_files,
)
from shardembed.export.publishing.writer import translate_write_errors
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import INDEX_FILE_NAME, ExportIndex, InvalidExportError
from shardembed.export_format.inspection import has_model
from shardembed.export_format.location import (
    check_output_location,
    create_location_id,
    measure_mount_depth,
)
from shardembed.export_format.provenance import (
    Ancestor,
    EndReason,
    OutputRecord,
    Provenance,
    TrainedFiles,
    hash_document,
)
from shardembed.system.threads import start_thread
from shardembed.telemetry.summary import Summary

MAX_ANCESTOR_COUNT = 400
OPTIONAL_READ_TIMEOUT_SECONDS = 3

Result = TypeVar("Result")


class EarlierResult(NamedTuple):
    """The run has nothing left to do. `summary` is that of the export that has its result."""

    message: str
    summary: Summary
    identity: RunIdentity


class NewRun(NamedTuple):
    provenance: Provenance
    published: ExportIndex | None  # The export at the run's output.


class ResumedCommit(NamedTuple):
    provenance: Provenance | None  # None before release 0.4.0.
    warm_start_id: str | None
    commit_time: float
    end_reason: EndReason | None  # Set if the job, as it is now, has no step left to train.
    is_copy: bool  # Whether a new job continues the commit of another.
    unpinned_job: Job | None = None  # As it was loaded, without the commit's table snapshots.
    job: Job | None = None  # As it is stored. Up to 0.5.0, `model.kwargs` has its credentials.


def read_published_index(url: str) -> ExportIndex | None:
    """Return None if `url` has no index. One that cannot be read raises InvalidExportError."""
    found = ExportDirectory(url).find_index(INDEX_FILE_NAME)
    return found[1] if found else None


def read_optional(read: Callable[[], Result]) -> Result | None:
    """Return None if the storage fails or is slow, for a read that a run can do without."""
    with contextlib.suppress(OSError, ShardembedError):  # Includes TimeoutError.
        return start_thread("optional read", read).result(OPTIONAL_READ_TIMEOUT_SECONDS)
    return None


def check_warm_start_unchanged(job: Job, index: ExportIndex | None) -> None:
    """Raise RecoverableError if a publication has replaced `index` since the run read it."""
    if job.warm_start and read_published_index(job.warm_start.path) != index:
        raise RecoverableError("warm_start.path was replaced while the job read it.")


def build_earlier_result(index: ExportIndex, result: Ancestor, message: str) -> EarlierResult:
    """`result`, in the lineage of `index`, is the run's own export, and shows how it ended."""
    stop_reason = result.stop_reason or index.summary["stop_reason"]
    summary = msgspec.convert(index.summary | {"stop_reason": stop_reason}, Summary)
    run_keys = tuple(filter(None, [result.run_key]))
    identity = RunIdentity((result.result_key,), run_keys, run_name=result.run_name)
    return EarlierResult(message, summary, identity)


def hash_url(url: str) -> str:
    return hash_document(redact_text(url).rstrip("/"))


def record_output(url: str, published: ExportIndex | None) -> OutputRecord:
    with translate_write_errors(url):
        location_id = create_location_id(directory := ExportDirectory(url))
    record = OutputRecord(hash_url(url), location_id, None, (), measure_mount_depth(directory))
    return record_published_export(record, published)


def record_published_export(record: OutputRecord, published: ExportIndex | None) -> OutputRecord:
    if published is None:
        return record
    exports = published.publication.exports if published.publication else ()
    export_ids = (export.export_id for export in reversed(exports))
    earlier_ids = tuple(itertools.takewhile(lambda each: each != published.export_id, export_ids))
    return replace(record, published_key=get_result_key(published), earlier_export_ids=earlier_ids)


def record_warm_start(job: Job, provenance: Provenance, index: ExportIndex) -> Provenance:
    assert job.warm_start
    url = job.warm_start.path
    try:
        runs = read_trained_files(url, index)
    except InvalidExportError as error:
        check_warm_start_unchanged(job, index)
        raise InvalidJobError(f"warm_start.path: {error}") from error
    runs = tuple(
        replace(each, table_selections=add_missing_pins(each.table_selections, index.job))
        for each in runs
    )
    is_oldest = False  # A rollback withdraws only the exports after the one that it publishes.
    with contextlib.suppress(InvalidExportError):
        publication = index.publication or read_output_state(ExportDirectory(url)).publication
        is_oldest = [each.export_id for each in publication.exports[-1:]] == [index.export_id]
    return replace(
        provenance,
        ancestors=list_lineage(index)[:MAX_ANCESTOR_COUNT],
        has_oldest_warm_start=is_oldest,
        inherited_files=runs,
    )


def check_start(
    inputs: RunInputs,
    provenance: Provenance,
    state: OutputState | None,
    warm_start: ExportIndex | None,
    checks_files: bool,
    on_progress: Callable[[], None],
    is_resumed: bool = False,
) -> EarlierResult | None:
    """Raise InvalidJobError if the run is refused, and return None if it must train."""
    job, url = inputs.job, inputs.output_url
    published = state.published if state else warm_start  # The result of a run without an output.
    is_complete = published and (not url or has_model(url, published.summary.get("model_digest")))
    lineage = state.list_accepted_lineage() if state else list_lineage(published)
    facts = StartFacts(
        provenance,
        has_steps=inputs.step_count > 0,
        published=lineage if is_complete else (),
        publication=state.publication if state else None,
        stops_at_deadline=job.training.stop_at_deadline,
        is_resumed=is_resumed,
        has_new_evaluation=bool(
            inputs.eval_listing.sample_count
            and published
            and published.provenance
            and published.provenance.evaluation_hash != provenance.evaluation_hash
        ),
    )
    own_files, runs = provenance.own_files, provenance.inherited_files
    if checks_files and own_files and runs and not job.data.allow_repeated_files:
        facts = facts._replace(
            repeated_url=find_repeated_file(job, inputs.listing, own_files, runs, on_progress),
            has_unknown_files=not runs[0].content_hashes,
        )
    if (decision := decide_start(facts)) == "train":
        return None
    if decision == "finished" and published and (result := find_result(facts)):
        location = url or "warm_start.path"
        message = f"Nothing was trained or published: {location} has the result of {SAME_RUN}."
        return build_earlier_result(published, result, message)
    message = describe_refusal(decision, facts, url)
    if published and not is_complete:
        message += f" The export in {url} is incomplete. Restore its files."
    raise InvalidJobError(message)


def check_changed_columns(
    inputs: RunInputs,
    provenance: Provenance,
    warm_start: ExportIndex,
    on_progress: Callable[[], None],
) -> None:
    """Refuse rewritten files that the sketch of the run's own columns would not recognize."""
    job, runs = inputs.job, provenance.inherited_files
    if job.data.allow_repeated_files or not (inputs.step_count and runs and runs[0].sample_sketch):
        return
    if provenance.run_name and runs[0].run_name:  # The name would have shown a retry.
        return
    sketch = sketch_stored_columns(job, warm_start.job, inputs.listing, on_progress)
    own = sketch and TrainedFiles(sample_sketch=compress_sample_sketch(sketch))
    if own and (repetition := describe_repetition(own, runs)):
        raise InvalidJobError(f"The job would train twice on the same samples: {repetition}.")


def has_recorded_keys(
    provenance: Provenance, warm_start: ExportIndex | None, state: OutputState | None
) -> bool:
    """Return whether the warm start or the output knows the run by a key, not just by its name."""
    provenance = replace(provenance, ancestors=list_lineage(warm_start))
    identity = replace(provenance.get_identity(), run_name=None)
    if find_own_ancestors(provenance):
        return True
    return state is not None and (
        find_run_outcome(identity, state.list_accepted_lineage(), state.publication) is not None
        or is_unnamed_run_withdrawn(provenance, state.publication)
    )


def check_new_run(
    inputs: RunInputs,
    warm_start: ExportIndex | None,
    initial_values: NDArray[np.float32],
    on_progress: Callable[[], None] = lambda: None,
) -> NewRun | EarlierResult:
    """Decide the start without a write. `initial_values` is the dense table of a new module."""
    job, url = inputs.job, inputs.output_url
    values_hash = hash_initial_values(inputs, initial_values)
    provenance = build_provenance(inputs, values_hash, get_released_source_hashes(warm_start))
    released = build_released_provenance(inputs, provenance, job.model.kwargs)
    own_files = identify_files(job, inputs.listing) if inputs.step_count else None
    state = read_output_state(ExportDirectory(url)) if url else None
    if released.run_key != provenance.run_key and has_recorded_keys(released, warm_start, state):
        provenance = released
    provenance = replace(provenance, own_files=own_files)
    statistics = create_statistics(job, inputs.listing.sample_count)
    if warm_start:
        provenance = record_warm_start(job, provenance, warm_start)
        statistics = add_export_baselines(job, statistics, warm_start)
    provenance = replace(provenance, input_statistics=statistics)
    if state and state.published not in (None, warm_start):
        check_warm_start_unchanged(job, warm_start)  # The run must not replace its successor.
    result = check_start(inputs, provenance, state, warm_start, True, on_progress)
    if warm_start and not result:
        check_changed_columns(inputs, provenance, warm_start, on_progress)
    return result or NewRun(provenance, state.published if state else None)


def start_run(
    inputs: RunInputs,
    warm_start: ExportIndex | None,
    initial_values: NDArray[np.float32],
    on_progress: Callable[[], None] = lambda: None,
) -> Provenance | EarlierResult:
    """Return the provenance of a run that `check_new_run` accepts, and record its output."""
    run = check_new_run(inputs, warm_start, initial_values, on_progress)
    if isinstance(run, EarlierResult):
        return run
    provenance = run.provenance
    if url := inputs.output_url:
        provenance = replace(provenance, output=record_output(url, run.published))
    return inherit_files(provenance, provenance.inherited_files)


def migrate_commit(inputs: RunInputs, commit: ResumedCommit, current: Provenance) -> Provenance:
    """Return the provenance that a run before release 0.5.0 would have recorded."""
    job, url = inputs.job, inputs.output_url
    stored = commit.provenance or Provenance(current.training_hash, None, commit.commit_time)
    stored = replace(migrate_provenance(job, stored), end_reason=commit.end_reason)
    if warm_start := job.warm_start:
        for index in read_optional(lambda: list_stored_indexes(warm_start.path)) or ():
            if index.export_id == commit.warm_start_id:
                stored = replace(stored, ancestors=list_lineage(index)[:MAX_ANCESTOR_COUNT])
    if url:
        published = read_published_index(url)
        is_later = published and is_later_export(published, stored)
        stored = replace(stored, output=record_output(url, None if is_later else published))
    is_unchanged = stored.training_hash == current.training_hash
    return replace(stored, run_key=current.run_key) if is_unchanged else stored


def is_warm_start_current(job: Job, provenance: Provenance) -> bool:
    """Return whether `warm_start.path` is known to have no other run's export than the loaded one.

    The read is optional, unless the job has to read that location before it publishes.
    """
    if (warm_start := job.warm_start) is None:
        return True

    def compare_index() -> bool:
        if (index := read_published_index(warm_start.path)) is None:
            return False  # The run has loaded an export there, so the location is absent.
        if index.provenance and index.provenance.start_time == provenance.start_time:
            return True
        return index.model_digest in [each.model_digest for each in provenance.ancestors[:1]]

    is_required = warm_start.check_rollback and not provenance.has_oldest_warm_start
    return compare_index() if is_required else bool(read_optional(compare_index))


def update_output(inputs: RunInputs, provenance: Provenance, is_new_result: bool) -> Provenance:
    """Record an output that the run did not have so far.

    A result that was finished earlier may be older than that output's export, so it replaces none.
    The same holds for a run whose warm start has been replaced, from which no new run could start.
    """
    url, stored = inputs.output_url, provenance.output
    if url is None or (stored and stored.url_hash == hash_url(url)):
        return provenance
    published = read_published_index(url) if is_new_result else None
    output = record_output(url, None)
    if stored and stored.location_id == output.location_id:  # Only its mount path has changed.
        output = replace(stored, url_hash=output.url_hash, mount_depth=output.mount_depth)
    elif published and is_warm_start_current(inputs.job, provenance):
        output = record_published_export(output, published)
    return replace(provenance, output=output)


def restore_deleted_output(stored: Provenance, url: str) -> None:
    """Let a finished job be exported again, if its export was the first and so had no rollback."""
    output = stored.output
    if (
        stored.end_reason
        and output
        and output.url_hash == hash_url(url)
        and not output.published_key
        and measure_mount_depth(ExportDirectory(url)) >= output.mount_depth
    ):
        with translate_write_errors(url):
            create_location_id(ExportDirectory(url), output.location_id)


def select_resumed_keys(
    inputs: RunInputs, commit: ResumedCommit, current: Provenance
) -> Provenance:
    """A run of release 0.5.0 keeps its keys, whichever credentials `model.kwargs` has by now."""
    if (stored := commit.provenance) is None:
        return current
    if stored.redacted_run_key == current.run_key:
        return replace(stored, evaluation_hash=current.evaluation_hash)
    for job in filter(None, (inputs.job, commit.job)):
        released = build_released_provenance(inputs, current, job.model.kwargs)
        if released.run_key == stored.run_key or released.training_hash == stored.training_hash:
            return released
    return current


def resume_run(
    inputs: RunInputs, commit: ResumedCommit, on_progress: Callable[[], None] = lambda: None
) -> Provenance | EarlierResult:
    """A run whose key has changed since `commit`, as by more steps, is checked like a new one."""
    job, url, stored = inputs.job, inputs.output_url, commit.provenance
    is_keyed = stored and stored.run_key
    values_hash = stored.initial_values_hash if stored and is_keyed else None
    source_hashes = stored.released_source_hashes if stored else {}
    current = build_provenance(inputs, values_hash, source_hashes)
    current = select_resumed_keys(inputs, commit, current)
    if stored and stored.run_name and not stored.unnamed_run_key:  # It was accepted without it.
        current = replace(current, unnamed_run_key=None)
    if not (stored and is_keyed):
        stored = migrate_commit(inputs, commit, current)
    check_renamed_run(job, commit.unpinned_job or job, stored)
    has_new_key = current.run_key != stored.run_key
    if (statistics := stored.input_statistics) and not statistics.has_raw_null_counts:
        statistics = remove_default_coverages(job, statistics)
        if not (stored.end_reason and commit.end_reason):  # A withheld model must stay withheld.
            statistics = remove_prefix_baselines(statistics)
    own_files = stored.own_files if is_keyed and not has_new_key else None
    # A finished result is no newer for its new key, unless a new name declares a new run.
    is_renamed = current.run_name not in (None, stored.run_name)
    earlier_keys = stored.earlier_run_keys
    if has_new_key and stored.run_name and stored.run_key not in earlier_keys:
        earlier_keys += (str(stored.run_key),)
    provenance = replace(
        current,
        earlier_run_keys=earlier_keys,
        start_time=stored.start_time,
        ancestors=stored.ancestors,
        end_reason=None if is_renamed or not commit.end_reason else stored.end_reason,
        output=None if commit.is_copy else stored.output,
        has_oldest_warm_start=stored.has_oldest_warm_start,
        own_files=own_files or identify_files(job, inputs.listing) if inputs.step_count else None,
        inherited_files=stored.inherited_files,
        has_all_inherited_files=stored.has_all_inherited_files,
        input_statistics=statistics,
    )
    provenance = update_output(inputs, provenance, provenance.end_reason is None)
    if commit.end_reason:
        return end_run(job, provenance, url, commit.end_reason)
    if not has_new_key:
        return provenance
    if url and provenance.output:
        check_output_location(url, provenance.output.location_id)
    state = read_output_state(ExportDirectory(url)) if url else None
    checks_files = stored.own_files is None  # The run had no steps so far.
    checked = load_inherited_files(job, provenance, waits=True) if checks_files else provenance
    result = check_start(inputs, checked, state, None, checks_files, on_progress, is_resumed=True)
    return result or provenance


def add_input_counts(
    job: Job, provenance: Provenance, step: int, parts: Iterable[EncodedCounts]
) -> Provenance:
    """Return the provenance of the next commit. `provenance` is that of the commit of `step`."""
    if (statistics := provenance.input_statistics) is None:
        return provenance
    return replace(provenance, input_statistics=add_host_counts(job, statistics, step, parts))


def end_run(job: Job, provenance: Provenance, url: str | None, reason: EndReason) -> Provenance:
    """Call it before the last step is committed.

    A cold start loses no other run's steps, so it may replace what was published while it trained.
    """
    output = provenance.output
    if url and output and not (job.warm_start or provenance.end_reason):
        output = record_published_export(output, read_optional(lambda: read_published_index(url)))
    return replace(provenance, end_reason=reason, output=output)
