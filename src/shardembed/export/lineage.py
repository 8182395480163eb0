"""Decides from provenances whether a job has already run, and whether it may replace an export."""

import contextlib
import datetime
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from shardembed.config.identity import get_warm_start_paths
from shardembed.config.job import Job
from shardembed.config.redaction import redact_exported_job
from shardembed.data.listing import Listing, get_patterns
from shardembed.errors import InvalidJobError, RecoverableError, ShardembedError
from shardembed.export.directory import ExportDirectory
from shardembed.export.history import OutputState, read_index_copies, read_output_state
from shardembed.export.index import INDEX_FILE_NAME, ExportIndex, InvalidExportError
from shardembed.export.model_identity import (
    ModelIdentity,
    get_job_marker_name,
    get_legacy_marker_name,
    get_marker_name,
    get_portable_marker_name,
    has_same_definition,
    identify_export,
    identify_model,
    is_same_model,
    list_retry_keys,
)
from shardembed.export.provenance import (
    Ancestor,
    Provenance,
    build_provenance,
    describe_training,
    hash_document,
)
from shardembed.export.training_window import TrainingWindow
from shardembed.export.volumes import find_unmounted_path, read_directory_inodes
from shardembed.export.warm_start import list_loaded_names
from shardembed.models.layout import DenseLayout
from shardembed.outages import is_outage
from shardembed.system.threads import start_thread
from shardembed.telemetry.summary import Summary

OPTIONAL_READ_TIMEOUT_SECONDS = 3


class EarlierResult(NamedTuple):
    """The job has nothing left to do. `summary` is that of the export that has its result."""

    message: str
    summary: Summary


def read_published_index(url: str) -> ExportIndex | None:
    """Return None if `url` has no index. One that cannot be read raises InvalidExportError."""
    found = ExportDirectory(url).find_index(INDEX_FILE_NAME)
    return found[1] if found else None


def list_lineage(index: ExportIndex) -> tuple[Ancestor, ...]:
    """Return the model of `index`, followed by its ancestors."""
    provenance = index.provenance
    own = Ancestor(
        index.model_digest,
        provenance.training_hash if provenance else None,
        identify_export(index).definition_hash,
        index.progress.step if index.is_exported_commit else None,
    )
    return own, *(provenance.ancestors if provenance else ())


def identify_ancestor(ancestor: Ancestor) -> ModelIdentity:
    return ModelIdentity(ancestor.model_digest, ancestor.definition_hash)


def contains_model(ancestors: tuple[Ancestor, ...], identity: ModelIdentity) -> bool:
    return any(identify_ancestor(ancestor).matches(identity) for ancestor in ancestors)


def build_window(job: Job, provenance: Provenance) -> TrainingWindow:
    return TrainingWindow(
        patterns=get_patterns(redact_exported_job(job), "train"),
        column_names=tuple(job.get_column_names()),
        settings_hash=provenance.settings_hash,
        file_hashes=provenance.file_hashes,
        footer_hashes=provenance.footer_hashes,
        is_sliding_window=provenance.is_sliding_window,
        has_constant_patterns=provenance.has_constant_patterns,
    )


def get_trained_window(index: ExportIndex) -> TrainingWindow:
    """Return the window of the latest job with steps in the lineage of `index`, or an empty one."""
    if index.provenance is None:
        return TrainingWindow()
    if index.job.training.max_steps == 0:
        return index.provenance.inherited_window or TrainingWindow()
    return build_window(index.job, index.provenance)


def is_oldest_export(url: str, export_id: str) -> bool:
    """A rollback withdraws only the exports after the one that it publishes."""
    with contextlib.suppress(OSError, ShardembedError):
        exports = read_output_state(ExportDirectory(url)).publication.exports
        return bool(exports) and exports[-1].export_id == export_id
    return False


def record_warm_start(job: Job, provenance: Provenance, warm_start: ExportIndex) -> Provenance:
    is_oldest = job.warm_start and is_oldest_export(job.warm_start.path, warm_start.export_id)
    inodes = read_directory_inodes(job.warm_start.path) if job.warm_start and not is_oldest else ()
    return msgspec.structs.replace(
        provenance.add_ancestors(list_lineage(warm_start)),
        has_oldest_warm_start=bool(is_oldest),
        warm_start_inodes=inodes,
    )


def record_window(
    job: Job, provenance: Provenance, listing: Listing, warm_start: ExportIndex
) -> Provenance:
    """Record how the training files in `listing` relate to those that `warm_start` trained on."""
    window = build_window(job, provenance)
    previous = find_unlisted_window(listing, warm_start) or get_trained_window(warm_start)
    return msgspec.structs.replace(
        provenance,
        # False if `previous` lists no files: equal patterns can match replaced files.
        is_sliding_window=window.overlaps_files(previous),
        has_constant_patterns=set(window.patterns) == set(previous.patterns),
        inherited_window=previous if job.training.max_steps == 0 else None,
    )


def add_predecessors(
    job: Job, provenance: Provenance, warm_start: ExportIndex | None, output_url: str | None
) -> Provenance:
    """Record the ancestors of a new job, and order it after the jobs whose models it can see."""
    predecessors = [warm_start]
    with contextlib.suppress(OSError, ShardembedError):  # Training needs no output.
        if output_url and INDEX_FILE_NAME in ExportDirectory(output_url).list_files():
            predecessors.append(read_published_index(output_url))
    for index in predecessors:
        if index and index.provenance:
            provenance = provenance.order_after(index.provenance)
    return record_warm_start(job, provenance, warm_start) if warm_start else provenance


def record_inputs(
    job: Job,
    provenance: Provenance,
    listing: Listing,
    dense_layout: DenseLayout,
    initial_values: NDArray[np.float32],
    warm_start: ExportIndex | None,
) -> Provenance:
    """Add what tells a new job from its retry, and a retry from the next job.

    `listing` has the training files, and `initial_values` is the dense table of a new module.
    """
    loaded_names = list_loaded_names(job, dense_layout, warm_start) if warm_start else ()
    # The settings determine those of a built-in model, and a factory may read them from a file.
    checksums = [
        xxhash.xxh3_64_hexdigest(tensor.get_stored_values(initial_values).data)
        for tensor in dense_layout.tensors
        if job.model.factory and tensor.name not in loaded_names
    ]
    provenance = msgspec.structs.replace(provenance, initial_values_hash=hash_document(checksums))
    return record_window(job, provenance, listing, warm_start) if warm_start else provenance


def select_first_files(
    listing: Listing, order: Sequence[int], index: ExportIndex
) -> Listing | None:
    """Return the files of a prefix of `order`, if they have the sample count of `index`."""
    fraction, sample_count = index.job.data.eval_fraction or 0, index.progress.sample_count
    row_counts = itertools.accumulate(listing.files[each].row_count for each in order)
    for file_count, row_count in enumerate(row_counts, 1):
        row_stop = row_count - round(row_count * fraction)
        if row_stop * index.job.training.epochs == sample_count:
            files = tuple(listing.files[each] for each in sorted(order[:file_count]))
            return msgspec.structs.replace(listing, files=files, row_stop=row_stop)
    return None


def find_unlisted_window(listing: Listing, index: ExportIndex) -> TrainingWindow | None:
    """Return the window of an export of release 0.4.0, which has only one hash of all its files.

    They must be the first, the last or the oldest files of `listing`.
    """
    if index.provenance is None or index.provenance.file_hashes:
        return None
    file_indexes = range(len(listing.files))
    time_order = sorted(file_indexes, key=lambda each: listing.files[each].change_time)
    for order in (file_indexes, file_indexes[::-1], time_order):
        if subset := select_first_files(listing, order, index):
            expected = build_provenance(index.job, index.dense_layout, (subset, subset), 0)
            if expected.training_hash == index.provenance.training_hash:
                window = build_window(index.job, expected)
                return msgspec.structs.replace(window, is_sliding_window=None)
    return None


def check_warm_start_unchanged(job: Job, index: ExportIndex | None) -> None:
    """After a failed load of `index`, raise RecoverableError if a publication has replaced it."""
    if job.warm_start and read_published_index(job.warm_start.path) != index:
        raise RecoverableError("warm_start.path was replaced while the job read it.")


def find_warm_start(job: Job, warm_start_id: str | None) -> ExportIndex | None:
    """Look up the warm start of a resumed job, if its location still has it."""
    if job.warm_start:
        with contextlib.suppress(OSError, ShardembedError):  # A resumed job does not need it.
            directory = ExportDirectory(job.warm_start.path)
            copies = read_index_copies(directory, directory.list_files())
            for index in (directory.read_index(), *copies.values()):
                if index.export_id == warm_start_id:
                    return index
    return None


def find_warm_start_with_timeout(job: Job, warm_start_id: str | None) -> ExportIndex | None:
    future = start_thread("warm start", find_warm_start, job, warm_start_id)
    with contextlib.suppress(TimeoutError):
        return future.result(OPTIONAL_READ_TIMEOUT_SECONDS)
    return None


def recover_ancestors(job: Job, warm_start_id: str | None) -> tuple[Ancestor, ...]:
    """Return the ancestors of a commit without a provenance."""
    index = find_warm_start(job, warm_start_id)
    return list_lineage(index) if index else ()


def recover_definition(provenance: Provenance, warm_start: ExportIndex) -> Provenance:
    """Add the `definition_hash` of `warm_start`, which a commit of release 0.4.0 lacks."""
    return provenance.add_ancestors((list_lineage(warm_start)[0], *provenance.ancestors[1:]))


def recover_window(
    job: Job, provenance: Provenance, listing: Listing, warm_start_id: str | None
) -> Provenance:
    """Complete the provenance of a job that began before 0.4.1, if its warm start is found."""
    index = find_warm_start_with_timeout(job, warm_start_id)
    if index is None:
        return provenance
    return record_window(job, recover_definition(provenance, index), listing, index)


def build_earlier_result(index: ExportIndex, message: str) -> EarlierResult:
    return EarlierResult(message, msgspec.convert(index.summary, Summary))


def find_in_output(warm_start: ExportIndex, output_url: str | None) -> ExportIndex | None:
    published = read_published_index(output_url) if output_url else None
    is_same = published and identify_export(published) == identify_export(warm_start)
    return published if is_same else None


def find_descendant_in_output(result: Ancestor, output_url: str | None) -> ExportIndex | None:
    """Return the published export if it is the model of `result`, or descends from it."""
    published = read_published_index(output_url) if output_url else None
    has_result = published and contains_model(list_lineage(published), identify_ancestor(result))
    return published if has_result else None


def has_replaced_own_warm_start(job: Job, warm_start: ExportIndex) -> bool:
    """An export that has not is another stage of a pipeline, unless it is in the job's output."""
    paths = zip(get_warm_start_paths(job), get_warm_start_paths(warm_start.job), strict=True)
    return any(path == stored_path for path, stored_path in paths)


def check_new_files(
    job: Job, provenance: Provenance, warm_start: ExportIndex, output_url: str | None
) -> None:
    """Refuse the retry of a job with added files, which would train the others a second time."""
    window, previous = build_window(job, provenance), get_trained_window(warm_start)
    if not window.repeats_files(previous) or window.has_moved_window(previous):
        return
    if has_replaced_own_warm_start(job, warm_start) or find_in_output(warm_start, output_url):
        raise InvalidJobError(
            "warm_start.path is the result of a job with the same settings, and data.train "
            "includes all files of that job, which would be trained on twice. Set data.train to "
            "the new files only, or start from the export before it, for example after "
            "`shardembed rollback`. If each job is meant to repeat the files of its predecessor, "
            "run this one with a training.max_steps above its step count."
        )


def check_output_files(output_url: str, finding: str) -> None:
    """A retry without its state has no commit from which to repair an incomplete export."""
    try:
        ExportDirectory(output_url).read_complete_index()
    except (InvalidExportError, OSError) as error:
        raise InvalidJobError(
            f"{finding}, but the export in the output is unreadable: {error}. Restore its files."
        ) from error


def find_earlier_result(
    job: Job,
    dense_layout: DenseLayout,
    step_count: int,
    provenance: Provenance,
    warm_start: ExportIndex,
    output_url: str | None,
) -> EarlierResult | None:
    """Recognize the retry of a job whose result has become its own `warm_start`."""
    lineage = list_lineage(warm_start)
    result = next((a for a in lineage if a.training_hash == provenance.training_hash), None)
    is_result = result is lineage[0]
    # A job without steps applies no sample twice. It may return to the code of an earlier one.
    if not step_count and not (is_result and has_same_definition(job, dense_layout, warm_start)):
        return None
    if result is None:
        check_new_files(job, provenance, warm_start, output_url)
        return None
    published = find_in_output(warm_start, output_url)
    is_same_stage = has_replaced_own_warm_start(job, warm_start)
    if is_same_stage and step_count and not published:
        published = find_descendant_in_output(result, output_url)
    if not (published or (is_result and is_same_stage)):
        return None
    subject = "is" if is_result else "continues"
    origin = "a job with the same settings and training files"
    if result.exported_step is not None and result.exported_step < step_count:
        raise InvalidJobError(
            f"warm_start.path {subject} an export of step {result.exported_step:,} of the "
            f"{step_count:,} steps of {origin}. Resume that job from its state directory, or start "
            "from the export before it, for example after `shardembed rollback`."
        )
    finding = f"warm_start.path {subject} the result of {origin}"
    if is_result and dense_layout.raw_labels != warm_start.dense_layout.raw_labels:
        raise InvalidJobError(
            f"{finding}, but with other model.raw_outputs. To publish its weights with this "
            "setting, add training.max_steps = 0."
        )
    if published and output_url:
        check_output_files(output_url, finding)
    if published or output_url is None:
        message = f"Nothing was trained or published, because {finding}."
        return build_earlier_result(published or warm_start, message)
    raise InvalidJobError(
        f"{finding}, which would be trained on twice. Copy that export to the output, or set "
        "warm_start.path to the export before it."
    )


def get_creation_time(index: ExportIndex) -> float:
    created_time = datetime.datetime.fromisoformat(index.created_at).timestamp()  # Whole seconds.
    return max(created_time, index.provenance.start_time if index.provenance else 0.0)


def format_refusal(url: str, is_withdrawn: bool) -> str:
    reason = f"{url} has a model that was published after this job had finished"
    if is_withdrawn:
        reason = f"it was rolled back in {url}"
    return f"The model was not published, because {reason}. `shardembed export` publishes it."


def describe_replacement(url: str, model_digest: str | None, commit_time: float) -> str | None:
    """Return why a job that has ended with status 0 must leave the output as it is, or None.

    `commit_time` is the Unix time of the job's last commit.
    """
    state = read_output_state(ExportDirectory(url))
    if get_marker_name(str(model_digest)) in state.publication.marker_names:
        return format_refusal(url, is_withdrawn=True)
    if state.published is None or state.published.model_digest == model_digest:
        return None
    was_published = any(each.model_digest == model_digest for each in state.publication.results)
    is_replaced = was_published or get_creation_time(state.published) > commit_time
    return format_refusal(url, is_withdrawn=False) if is_replaced else None


def has_same_training_files(job: Job, provenance: Provenance, index: ExportIndex) -> bool:
    """Return whether the hashes in `index` show that it has the training files of `job`."""
    # Equal `data.train` patterns do not suffice, because they can match replaced files.
    if (other := index.provenance) is None:
        return False
    # The content checksum of a Parquet file covers only the columns that its job reads.
    has_other_columns = set(job.get_column_names()) != set(index.job.get_column_names())
    if other.file_hashes:
        has_same_footers = other.footer_hashes == provenance.footer_hashes
        return other.file_hashes == provenance.file_hashes or (
            has_other_columns and has_same_footers
        )
    # Release 0.4.0 recorded the files only as a part of `training_hash`.
    inputs = (*describe_training(index.job, index.dense_layout), provenance.samples_hash)
    return hash_document(inputs) == other.training_hash


def is_result_replaced(
    job: Job,
    published: ExportIndex,
    provenance: Provenance,
    identities: Sequence[ModelIdentity],
    was_published: bool,
    has_known_digest: bool,
) -> bool:
    """Return whether `published` follows the result of the job with `provenance`.

    `identities` has that result, and those of the job's other runs under the same deadline.
    `was_published` refers to a run with this job's state, and `has_known_digest` to any job.
    """
    other = published.provenance
    if other and other.get_order() == provenance.get_order():  # An export of the same job.
        # With another training hash, a copy of the job's state was given more steps.
        return was_published and other.training_hash != provenance.training_hash
    if was_published:
        return True
    if contains_model(provenance.ancestors, identify_export(published)):
        return False
    if other and any(contains_model(other.ancestors, identity) for identity in identities):
        return True
    # A retry without its state. On the files of `published`, it is a return to earlier settings.
    if has_known_digest and not has_same_training_files(job, provenance, published):
        return True
    # The jobs are unrelated, and the output has never had this result. Only clocks remain.
    is_later_job = other is None or other.get_order() > provenance.get_order()
    return is_later_job and get_creation_time(published) > (provenance.finish_time or math.inf)


def corrects_raw_outputs(
    job: Job, identity: ModelIdentity, layout: DenseLayout, state: OutputState
) -> bool:
    """Return whether the output has these weights only as withdrawn exports with other outputs.

    `model.raw_outputs` must differ too, because releases infer other types from an unchanged job.
    """
    exports = [item for item in state.list_exports() if item[0].model_digest == identity.digest]
    return (
        bool(exports)
        and identity.get_marker_names()[1] not in state.publication.marker_names
        and all(
            export_state == "withdrawn"
            and export.raw_labels not in (None, layout.raw_labels)
            and export.raw_outputs != job.model.raw_outputs
            for export, export_state in exports
        )
    )


def describe_outdated_result(
    job: Job,
    dense_layout: DenseLayout,
    provenance: Provenance,
    digest: str,
    url: str,
    state: OutputState,
    is_stopped: bool,
) -> str | None:
    """Return why the job's result was withdrawn or replaced in the output `url`, or None.

    `is_stopped` says that `training.deadline` has ended the job before its last step.
    """
    identity, publication = identify_model(digest, job, dense_layout), state.publication
    if state.published and is_same_model(digest, job, dense_layout, state.published):
        return None
    # A job that its deadline has ended gets a new digest from the steps of each rerun.
    result_key = provenance.get_result_key(job)
    digests = [each.model_digest for each in publication.results if each.result_key == result_key]
    retry_keys = list_retry_keys(job, identity, provenance, is_stopped=True)
    if is_stopped:  # Two complete runs of one job have the same digest, so they need no key.
        retry_keys += list_retry_keys(job, identity, provenance, is_stopped=False)
    retried_results = [each for each in publication.results if each.retry_key in retry_keys]
    marker_names = (
        get_legacy_marker_name(digest, job, dense_layout),
        get_job_marker_name(digest, provenance),
        get_portable_marker_name(digest, job, dense_layout, provenance),
        *map(get_marker_name, digests),
        *(get_marker_name(each.model_digest) for each in retried_results),
    )
    # The weights' earlier publication and rollback were those of another model.
    is_correction = corrects_raw_outputs(job, identity, dense_layout, state)
    is_marked = state.is_withdrawn(identity) or set(marker_names) & set(publication.marker_names)
    if is_marked and not is_correction:
        return format_refusal(url, is_withdrawn=True)
    if state.published is None:
        return None
    run_digests = {digest, *(each.model_digest for each in retried_results)}
    identities = [identity._replace(digest=each) for each in run_digests]
    # A job without steps, or with a corrected `model.raw_outputs`, repeats a digest on purpose.
    has_known_digest = (
        job.training.max_steps != 0
        and state.published.model_digest not in run_digests
        and any(each.model_digest in run_digests for each in publication.results)
    )
    history = (False, False) if is_correction else (bool(digests), has_known_digest)
    if is_result_replaced(job, state.published, provenance, identities, *history):
        return format_refusal(url, is_withdrawn=False)
    return None


def describe_withdrawn_ancestor(url: str, state: OutputState, provenance: Provenance) -> str | None:
    """Name an ancestor that a rollback has removed from the model at `url`."""
    accepted = list_lineage(state.published) if state.published else ()
    for identity in map(identify_ancestor, provenance.ancestors):
        # An ancestor without a `definition_hash` does not revoke the rollback of one definition.
        is_marked = identity.get_marker_names()[1] in state.publication.marker_names
        comparable = tuple(each for each in accepted if each.definition_hash or not is_marked)
        if contains_model(comparable, identity):
            break
        if state.is_withdrawn(identity):
            return f"it descends from the model {identity.digest}, which was rolled back in {url}"
    return None


def describe_lineage_conflict(
    job: Job, provenance: Provenance, step: int, output_url: str, state: OutputState
) -> str | None:
    """Return why the warm start forbids the model of `step` to replace `state`, or None."""
    if job.warm_start is None:
        return None
    if (
        state.published
        and (other := state.published.provenance)
        and other.get_order() > provenance.get_order()
        and other.training_hash != provenance.training_hash
        # A copy of a commit keeps `start_time`, so with fewer steps it is a part of this job.
        and not (other.start_time == provenance.start_time and state.published.progress.step < step)
        and not contains_model(provenance.ancestors, identify_export(state.published))
    ):
        return f"{output_url} has the model of a job that started after this one"
    reason, url = describe_withdrawn_ancestor(output_url, state, provenance), job.warm_start.path
    if reason or url == output_url:
        return reason
    return describe_withdrawn_warm_start(url, provenance)


def describe_withdrawn_warm_start(url: str, provenance: Provenance) -> str | None:
    """Look for a rollback at `url`, the location of the warm start."""
    if provenance.has_oldest_warm_start:
        # Only a later copy of it can be withdrawn, so the job does not depend on this location.
        future = start_thread("warm start", lambda: read_output_state(ExportDirectory(url)))
        with contextlib.suppress(OSError, ShardembedError):  # Includes TimeoutError.
            state = future.result(OPTIONAL_READ_TIMEOUT_SECONDS)
            return describe_withdrawn_ancestor(url, state, provenance)
        return None
    try:
        state = read_output_state(ExportDirectory(url))
    except InvalidExportError as error:
        if is_outage(error):
            raise
        return f"it is unknown whether its warm start was rolled back: {error}"
    is_absent = not state.publication.exports
    if is_absent and (path := find_unmounted_path(provenance.warm_start_inodes)):
        return (
            f"it is unknown whether its warm start was rolled back: {url} has no export, and "
            f"{path} is not mounted or was replaced by an empty directory"
        )
    return describe_withdrawn_ancestor(url, state, provenance)
