"""Scores a job's evaluation data with its warm start, under that export's own settings and code.

The samples, their micro-batches and the gate metrics are those of the job. A child process does it,
because the job's model code may have the same module names.
"""

import contextlib
import errno
import functools
import logging
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import psutil
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import FORMAT_KEYS, DataConfig, Job
from shardembed.data.batch import SampleBatch, concatenate_batches, permute_batch, slice_batch
from shardembed.data.input_files.files import InputUnavailableError
from shardembed.data.listing import Listing
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.groups import GroupReader
from shardembed.data.reading.invalid_rows import (
    SkippedSampleQueue,
    create_limit_error,
    create_placeholder,
)
from shardembed.errors import (
    InvalidInputError,
    InvalidJobError,
    RecoverableError,
    ShardembedError,
    WorkerError,
)
from shardembed.export.gate.baseline import has_grouped_metric, list_input_formats
from shardembed.export.gate.baseline_samples import SampleReader, has_same_targets
from shardembed.export.gate.loss_statistics import MeanLoss, get_metric_loss, sum_label_losses
from shardembed.export.inference.model import ExportedModel, download_weights
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportIndex, InvalidExportError
from shardembed.faults import reach_fault_point
from shardembed.models.evaluation.grouped_auc import GroupedScores
from shardembed.models.evaluation.metrics import EvaluationResult, MetricAccumulator
from shardembed.models.execution.skipped_samples import find_placeholders
from shardembed.models.user_modules.environment import get_worker_environment
from shardembed.models.user_modules.sources import verify_sources
from shardembed.outages import (
    DESCRIPTOR_ERROR_NUMBERS,
    RESOURCE_ERROR_NUMBERS,
    is_outage,
    iterate_causes,
)
from shardembed.system.linux import create_memfd, exit_with_parent
from shardembed.system.temporary_directories import create_locked_directory

# The keys of [data] that select and weight the samples. The others are part of the model.
SAMPLE_KEYS = (
    "train",
    "eval",
    "eval_fraction",
    "column_defaults",
    "sample_weight",
    "negative_sampling_rate",
    "eval_negative_sampling_rate",
    "max_invalid_rows",
    *FORMAT_KEYS,
)
# An export at a URL is copied to one host. At 100 MB/s this takes 6 minutes.
MAX_DOWNLOAD_BYTES = 32 << 30
# The child process has 210 to 270 MiB of private memory, while the buffers of training are empty.
SCORING_PROCESS_BYTES = 256 << 20
# Of the evaluation rows. This many invalid rows do not show that an input format is wrong.
INVALID_ROW_TOLERANCE = 0.01
# A format with more invalid rows must lower the loss by this many standard errors.
FORMAT_CRITICAL_VALUE = 3
POLL_SECONDS = 0.25
MAX_ERROR_LENGTH = 300
MAX_ATTEMPT_COUNT = 3
# These describe the state of the host, not the export.
HOST_ERROR_NUMBERS = (*RESOURCE_ERROR_NUMBERS, *DESCRIPTOR_ERROR_NUMBERS, errno.ENOMEM)

RowIndices = NDArray[np.int64]  # In ascending order.

logger = logging.getLogger(__name__)


class Predictor(NamedTuple):
    predict: Callable[[SampleBatch], NDArray[np.float32]]
    label_names: tuple[str, ...]
    raw_labels: tuple[str, ...]


class ScoringShare(Struct, frozen=True):
    job: Job
    listing: Listing
    export_id: str
    host_index: int = 0
    host_count: int = 1
    # Set by `run_process`, unless the export is local or no temporary directory is writable.
    download_directory: str | None = None


class ShareResult(Struct, frozen=True):
    encoded_metrics: bytes = b""  # Empty for a host without samples.
    error: str = ""
    is_transient: bool = False
    # The results with the other entries of `list_input_formats`.
    alternatives: tuple["ShareResult", ...] = ()
    # By index of another format, the metrics without its invalid rows, if it has additional ones.
    common_row_metrics: dict[int, bytes] = {}
    invalid_row_count: int = 0
    max_invalid_rows: int = 0  # For all shares together.
    first_row_error: str = ""


def select_code_directory(job: Job, index: ExportIndex) -> str:
    """Return the directory of the export's job, or that of `job`, if it has the export's code."""
    if index.graph_file or not index.job.model.factory:
        return index.job.base_directory
    if (code := index.dense_layout.code) is None:
        raise InvalidJobError("it has no hashes of its model code")
    for directory in (index.job.base_directory, job.base_directory):
        with contextlib.suppress(InvalidJobError):
            verify_sources(replace(index.job, base_directory=directory), code.sources)
            return directory
    raise InvalidJobError(f"its model code is no longer in {index.job.base_directory}")


def download_export(
    source: ExportDirectory, index: ExportIndex, path: str | None
) -> ExportDirectory:
    if path is None:
        raise InvalidJobError("no temporary directory is writable for its download. Set TMPDIR")
    byte_count = sum(part.weight_file.byte_count for part in index.parts)
    limit = min(MAX_DOWNLOAD_BYTES, shutil.disk_usage(path).free // 2)
    if byte_count > limit:
        raise InvalidJobError(f"its {byte_count:,} bytes exceed the download limit of {limit:,}")
    download_weights(source, index, path)
    return ExportDirectory(path)


def read_same_index(source: ExportDirectory, export_id: str) -> ExportIndex:
    if (index := source.read_index()).export_id != export_id:
        raise RecoverableError(f"{source.url} was replaced while the job started")
    return index


def load_predictor(directory: ExportDirectory, index: ExportIndex, job: Job) -> Predictor:
    """Apply the metric functions of `job`, whose values may depend on its micro-batches."""
    import torch

    from shardembed.models.evaluation.metric_functions import import_metric_functions

    failed_functions = set()

    def call_function(function: Callable, outputs: dict, labels: dict) -> torch.Tensor:
        """The export may lack an output or a label. The function is then undefined for it."""
        if function not in failed_functions:
            try:
                return function(outputs, labels)
            except InvalidJobError as error:
                logger.warning("On the outputs of the warm start, %s", error)
                failed_functions.add(function)
        return torch.full_like(next(iter(labels.values())), torch.nan)[:, None]

    # This import comes first, because the modules of the export replace those of equal names.
    functions = [functools.partial(call_function, each) for each in import_metric_functions(job)]
    # The shards may leave little memory for the page cache, and readahead would thrash it.
    model = ExportedModel(directory, index, uses_readahead=False)
    raw_labels = model.raw_labels  # Builds the dense model under the export's own settings.
    if functions:
        model.job = replace(index.job, training=job.training)
    predict = functools.partial(model.predict_logits, functions=functions)
    return Predictor(predict, model.label_names, raw_labels)


def score_share(share: ScoringShare) -> ShareResult:
    assert share.job.warm_start
    source = ExportDirectory(share.job.warm_start.path)
    try:
        return score_export(share, source, read_same_index(source, share.export_id))
    except (InvalidJobError, InvalidExportError, OSError):
        read_same_index(source, share.export_id)  # A publication may have deleted its files.
        raise


def score_export(share: ScoringShare, source: ExportDirectory, index: ExportIndex) -> ShareResult:
    job, listing = share.job, share.listing
    # The processes exchange no scores, and a group may have samples anywhere in the listing.
    host_count = share.host_count if source.is_local and not has_grouped_metric(job) else 1
    batch_size = job.training.batch_size
    share_size = -(-listing.sample_count // (batch_size * host_count)) * batch_size
    if (position := share.host_index * share_size) >= listing.sample_count:
        return ShareResult()
    os.environ.update(get_worker_environment(index.job))  # PyTorch reads these variables on import.
    listing = replace(
        listing,
        # The content checksums cover the columns of `job`.
        files=tuple(replace(file, content_checksum=None) for file in listing.files),
        row_start=listing.row_start + position,
        row_stop=min(listing.row_start + position + share_size, listing.row_stop),
    )
    index = replace(index, job=replace(index.job, base_directory=select_code_directory(job, index)))
    # The warm start has verified the checksums of the tables that it loaded.
    source.check_file_sizes([part.weight_file for part in index.parts])
    directory = (
        source if source.is_local else download_export(source, index, share.download_directory)
    )
    model = load_predictor(directory, index, job)
    formats = list_input_formats(job, index)
    max_invalid_rows = job.data.max_invalid_rows
    if len(formats) > 1:
        max_invalid_rows += math.ceil(INVALID_ROW_TOLERANCE * share.listing.sample_count)
    target_job = None if has_same_targets(job, index.job) else permit_skipped_rows(job, listing)
    readers = [
        SampleReader(
            build_reading_job(job, index, replace(data, max_invalid_rows=max_invalid_rows)),
            target_job,
        )
        for data in formats
    ]
    return score_formats(model, readers, listing, position, find_skipped_rows(job, listing))


def build_reading_job(job: Job, index: ExportIndex, data: DataConfig) -> Job:
    """Return a job that reads the samples of `data` with the features of the export."""
    if not has_same_targets(job, index.job):
        data = replace(
            data, sample_weight=None, negative_sampling_rate=1.0, eval_negative_sampling_rate=1.0
        )
    return replace(
        index.job,
        data=replace(index.job.data, **{key: getattr(data, key) for key in SAMPLE_KEYS}),
        training=job.training,
        evaluation=job.evaluation,
        export=job.export,
        base_directory=job.base_directory,
    )


def permit_skipped_rows(job: Job, listing: Listing) -> Job:
    """Step 0 has checked the number of invalid rows."""
    return replace(job, data=replace(job.data, max_invalid_rows=listing.sample_count))


def find_skipped_rows(job: Job, listing: Listing) -> RowIndices:
    """Return the rows that the evaluations of `job` skip."""
    if not job.data.max_invalid_rows:
        return np.empty(0, np.int64)
    job = permit_skipped_rows(job, listing)
    return np.concatenate(
        [
            step * job.training.batch_size + np.flatnonzero(find_placeholders(batch))
            for step, batch in enumerate(iterate_batches(job, listing, "eval"))
        ]
    )


def score_formats(
    model: Predictor,
    readers: Sequence[SampleReader],
    listing: Listing,
    position: int,
    excluded_rows: RowIndices,
) -> ShareResult:
    """Score each format on its valid rows, and on those that it shares with each other format."""
    scores = [score_listing(model, each, listing, position, excluded_rows) for each in readers]
    results = []
    for reader, (result, skipped_rows) in zip(readers, scores, strict=True):
        common_row_metrics = {
            other_index: score_listing(model, reader, listing, position, rows)[0].encoded_metrics
            for other_index, (_, rows) in enumerate(scores)
            if not result.error and not np.isin(rows, skipped_rows).all()
        }
        results.append(replace(result, common_row_metrics=common_row_metrics))
    return replace(results[0], alternatives=tuple(results[1:]))


def replace_with_placeholders(job: Job, batch: SampleBatch, indices: RowIndices) -> SampleBatch:
    if not len(indices):
        return batch
    extended = concatenate_batches([batch, *[create_placeholder(job)] * len(indices)])
    order = np.append(np.arange(batch.sample_count), indices)
    order[indices] = np.arange(batch.sample_count, extended.sample_count)
    return slice_batch(permute_batch(extended, order), 0, batch.sample_count)


def score_listing(
    model: Predictor,
    reader: SampleReader,
    listing: Listing,
    position: int,
    excluded_rows: RowIndices,
) -> tuple[ShareResult, RowIndices]:
    """Return the result and the rows that it omits: `excluded_rows` and the invalid ones.

    `position` is that of the first sample of `listing` in the evaluation data.
    """
    job = reader.job
    metrics = MetricAccumulator(model.label_names, model.raw_labels, job.export.gate_metrics)
    groups = None
    if has_grouped_metric(job):
        groups = GroupedScores(GroupReader(job, listing), len(model.label_names))
    skipped, skipped_rows, first_row_error = SkippedSampleQueue(job), [], ""
    try:
        for decoded in reader.iterate_batches(listing, skipped):
            rows = metrics.sample_count + np.arange(decoded.sample_count)
            start, stop = np.searchsorted(excluded_rows, (rows[0], rows[-1] + 1))
            batch = replace_with_placeholders(job, decoded, excluded_rows[start:stop] - rows[0])
            outputs = model.predict(batch)
            metrics.add_outputs(outputs, batch, position + rows)
            if groups:
                logits = outputs[:, : len(model.label_names)]
                groups.add_scores(rows, logits, batch.labels, batch.sample_weights)
            skipped_rows.append(rows[find_placeholders(batch)])
            if (samples := skipped.take_samples()) and not first_row_error:
                first_row_error = str(samples[0].message)
        if groups:
            groups.flush_scores(metrics)
    except InvalidInputError as error:  # Another input format may fit the data.
        if describe_failure(error).is_transient:
            raise
        # The suffix names the `max_invalid_rows` of `job`, which may exceed that of the job file.
        message = str(error).removesuffix(str(create_limit_error(job, "")))
        return ShareResult(error=shorten_error(message)), np.empty(0, np.int64)
    metrics.sample_count -= sum(map(len, skipped_rows))
    result = ShareResult(
        metrics.encode(),
        invalid_row_count=skipped.row_count,
        max_invalid_rows=job.data.max_invalid_rows,
        first_row_error=shorten_error(first_row_error),
    )
    return result, np.concatenate(skipped_rows)


def shorten_error(message: str) -> str:
    return message[:MAX_ERROR_LENGTH].rstrip(".")


def describe_failure(error: ShardembedError | OSError) -> ShareResult:
    """Raise `error` if it describes the state of the host."""
    if any(getattr(cause, "errno", None) in HOST_ERROR_NUMBERS for cause in iterate_causes(error)):
        raise error
    is_transient = isinstance(error, RecoverableError) or is_outage(error)
    return ShareResult(error=shorten_error(str(error)), is_transient=is_transient)


def run_share(share: ScoringShare, on_poll: Callable[[bool], None] = lambda _: None) -> ShareResult:
    """`on_poll` receives whether the child process has been active. It may raise to cancel.

    A process that ends without a result says nothing about the export, so it is never recorded.
    """
    for _ in range(MAX_ATTEMPT_COUNT):
        exit_status, output = run_process(share, on_poll)
        if exit_status in (-signal.SIGINT, -signal.SIGTERM):
            raise RecoverableError("a signal ended the scoring of the warm start")
        if exit_status == 0 and output:
            result = msgspec.msgpack.decode(output, type=ShareResult)
            if result.is_transient:
                raise InputUnavailableError(result.error)
            return result
        logger.warning("The process that scores the warm start exited with status %d.", exit_status)
    raise (WorkerError if exit_status < 0 else ShardembedError)(
        f"The process that scores warm_start.path for the quality gate failed {MAX_ATTEMPT_COUNT} "
        f"times, last with status {exit_status}. Check this host's memory and log, or set "
        'export.max_log_loss_increase = "off".'
    )


def run_process(share: ScoringShare, on_poll: Callable[[bool], None]) -> tuple[int, bytes]:
    command = [sys.executable, "-P", "-m", __name__, str(os.getpid())]
    with create_download_directory(share) as download_directory:
        with os.fdopen(create_memfd("scoring request"), "w+b") as request:
            request.write(
                msgspec.msgpack.encode(replace(share, download_directory=download_directory))
            )
            request.seek(0)
            process = subprocess.Popen(
                command, stdin=request, stdout=subprocess.PIPE, process_group=0
            )
        with process:
            try:
                output = read_output(process, on_poll)
            finally:
                process.kill()
    return process.returncode, output


def create_download_directory(share: ScoringShare) -> contextlib.AbstractContextManager[str | None]:
    """The parent owns it, because a killed child process cannot delete its files."""
    assert share.job.warm_start
    if "://" in share.job.warm_start.path:
        with contextlib.suppress(FileNotFoundError):  # The child reports it if it needs one.
            return create_locked_directory(tempfile.gettempdir())
    return contextlib.nullcontext()


def read_output(process: subprocess.Popen[bytes], on_poll: Callable[[bool], None]) -> bytes:
    monitored, cpu_seconds = psutil.Process(process.pid), 0.0
    while True:
        try:
            return process.communicate(timeout=POLL_SECONDS)[0]
        except subprocess.TimeoutExpired:
            previous_seconds, cpu_seconds = cpu_seconds, sum(monitored.cpu_times()[:2])
            on_poll(cpu_seconds > previous_seconds)


def merge_shares(
    job: Job, index: ExportIndex, results: Sequence[ShareResult]
) -> EvaluationResult | str:
    """Return the export's metrics, or why it cannot be scored.

    Of the entries of `list_input_formats`, the export is best with the one that the data has.
    """
    count = max(len(result.alternatives) for result in results)
    # A host without samples, or one that cannot load the export, has a single result.
    rows = [(result, *(result.alternatives or [result] * count)) for result in results]
    formats = list(zip(*rows, strict=True))
    errors = list(map(find_scoring_error, formats))
    candidates = {
        format_index: merge_metrics(job, index, shares)
        for format_index, shares in enumerate(formats)
        if not errors[format_index]
    }
    if not candidates:
        return errors[0]
    best_index, *other_indices = sorted(candidates, key=lambda key: -candidates[key].sample_count)
    max_row_count = candidates[best_index].sample_count
    for other_index in other_indices:
        result = merge_metrics(job, index, formats[other_index], best_index)
        best_result = merge_metrics(job, index, formats[best_index], other_index)
        if has_lower_loss(job, result, best_result, max_row_count):
            best_index = other_index
    return candidates[best_index]


def has_lower_loss(
    job: Job, result: EvaluationResult, other: EvaluationResult, max_row_count: int
) -> bool:
    """Compare the results of two formats on their common rows, out of `max_row_count`.

    A baseline that omits many rows is biased, so sampling error alone must not select it.
    """
    loss, other_loss = get_main_loss(job, result), get_main_loss(job, other)
    if not (loss and other_loss) or 2 * result.sample_count <= max_row_count:
        return False
    margin = 0.0
    if max_row_count - result.sample_count > math.ceil(INVALID_ROW_TOLERANCE * max_row_count):
        margin = FORMAT_CRITICAL_VALUE * loss.compute_standard_error(other_loss)
    return loss.value + margin < other_loss.value


def get_main_loss(job: Job, result: EvaluationResult) -> MeanLoss | None:
    """Return the first gate metric that applies to the export, or else the sum of its losses."""
    for metric in job.export.gate_metrics:
        if metric.function or metric.label in result.labels:
            return get_metric_loss(result, metric)
    return sum_label_losses(result)


def find_scoring_error(results: Sequence[ShareResult]) -> str:
    """Return why the shares of one format give no result, or an empty string."""
    if error := next((result.error for result in results if result.error), ""):
        return error
    invalid_row_count = sum(result.invalid_row_count for result in results)
    if invalid_row_count <= max(result.max_invalid_rows for result in results):
        return ""
    return next(result.first_row_error for result in results if result.invalid_row_count)


def merge_metrics(
    job: Job, index: ExportIndex, results: Sequence[ShareResult], other_format_index: int = -1
) -> EvaluationResult:
    """With `other_format_index`, omit the rows that are invalid in that format too."""
    metrics = MetricAccumulator(
        index.job.data.label_names, index.dense_layout.raw_labels, job.export.gate_metrics
    )
    for result in results:
        if encoded := result.common_row_metrics.get(other_format_index, result.encoded_metrics):
            metrics.merge(encoded)
    return metrics.get_result()


def main() -> None:
    exit_with_parent(int(sys.argv[1]))
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # Model code may print.
        share = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ScoringShare)
        try:
            reach_fault_point("baseline.scoring", host_index=share.host_index)
            result = score_share(share)
        except (ShardembedError, OSError) as error:
            result = describe_failure(error)
        output.write(msgspec.msgpack.encode(result))


if __name__ == "__main__":
    main()
