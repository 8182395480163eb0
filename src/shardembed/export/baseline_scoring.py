"""Scores a job's evaluation data with its warm start, under that export's own settings and code.

The samples, their micro-batches and the loss are those of the job. A child process does it,
because the job's model code may have the same module names.
"""

import contextlib
import errno
import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence

import msgspec
import numpy as np
import psutil
from msgspec import Struct
from msgspec.structs import replace

from shardembed.config.job import FORMAT_KEYS, DataConfig, Job
from shardembed.data.files import InputUnavailableError
from shardembed.data.invalid_rows import SkippedSampleQueue
from shardembed.data.listing import Listing
from shardembed.data.reader import iterate_batches
from shardembed.errors import (
    InvalidInputError,
    InvalidJobError,
    RecoverableError,
    ShardembedError,
    WorkerError,
)
from shardembed.export.baseline import list_input_formats
from shardembed.export.directory import ExportDirectory
from shardembed.export.index import ExportIndex, InvalidExportError
from shardembed.export.loss_statistics import get_loss_value, get_objective
from shardembed.export.model import ExportedModel, download_weights
from shardembed.faults import reach_fault_point
from shardembed.models.environment import get_worker_environment
from shardembed.models.metrics import EvaluationResult, MetricAccumulator
from shardembed.models.sources import verify_sources
from shardembed.outages import RESOURCE_ERROR_NUMBERS, is_outage, iterate_causes
from shardembed.system.linux import exit_with_parent

# The keys of [data] that select and weight the samples. The others are part of the model.
SAMPLE_KEYS = ("train", "eval", "eval_fraction", "sample_weight", "max_invalid_rows", *FORMAT_KEYS)
# An export at a URL is copied to one host. At 100 MB/s this takes 6 minutes.
MAX_DOWNLOAD_BYTES = 32 << 30
# The child process has 210 to 270 MiB of private memory, while the buffers of training are empty.
SCORING_PROCESS_BYTES = 256 << 20
POLL_SECONDS = 0.25
MAX_ERROR_LENGTH = 300
MAX_ATTEMPT_COUNT = 3
# These describe the state of the host, not the export.
HOST_ERROR_NUMBERS = (*RESOURCE_ERROR_NUMBERS, errno.ENOMEM, errno.EMFILE)

logger = logging.getLogger(__name__)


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


def select_code_directory(job: Job, index: ExportIndex) -> str:
    """Return the directory of the export's job, or that of `job`, if it has the export's code."""
    if (code := index.dense_layout.code) is None:
        if index.job.model.factory:
            raise InvalidJobError("it has no hashes of its model code")
        return index.job.base_directory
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


def load_with_objective(directory: ExportDirectory, index: ExportIndex, job: Job) -> ExportedModel:
    """Return the export with the loss of `job`, whose value may depend on the micro-batch."""
    from shardembed.models.user_code import import_function

    # This import comes first, because the modules of the export replace those of equal names.
    loss = job.model.loss
    loss_function = import_function("model.loss", loss, job.base_directory) if loss else None
    # The shards may leave little memory for the page cache, and readahead would thrash it.
    model = ExportedModel(directory, index, uses_readahead=False)
    model.dense_runner.loss_function = loss_function
    training = job.training if loss else index.job.training
    model.job = replace(index.job, model=replace(index.job.model, loss=loss), training=training)
    return model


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
    host_count = share.host_count if source.is_local else 1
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
    model = load_with_objective(directory, index, job)
    result, *alternatives = (
        score_listing(model, build_reading_job(job, index, data), listing, position)
        for data in list_input_formats(job, index)
    )
    return replace(result, alternatives=tuple(alternatives))


def build_reading_job(job: Job, index: ExportIndex, data: DataConfig) -> Job:
    """Return a job that reads the samples of `data` with the features of the export."""
    return replace(
        index.job,
        data=replace(index.job.data, **{key: getattr(data, key) for key in SAMPLE_KEYS}),
        training=job.training,
        evaluation=job.evaluation,
        base_directory=job.base_directory,
    )


def score_listing(model: ExportedModel, job: Job, listing: Listing, position: int) -> ShareResult:
    """`position` is that of the first sample of `listing` in the evaluation data."""
    metrics, skipped = (
        MetricAccumulator(model.label_names, model.raw_labels),
        SkippedSampleQueue(job),
    )
    try:
        for batch in iterate_batches(job, listing, "eval", skipped_samples=skipped):
            positions = position + metrics.sample_count + np.arange(batch.sample_count)
            metrics.add_outputs(model.predict_logits(batch, includes_loss=True), batch, positions)
    except InvalidInputError as error:  # Another input format may fit the data.
        if (result := describe_failure(error)).is_transient:
            raise
        return result
    metrics.sample_count -= skipped.row_count
    return ShareResult(metrics.encode())


def describe_failure(error: ShardembedError | OSError) -> ShareResult:
    """Raise `error` if it describes the state of the host."""
    if any(getattr(cause, "errno", None) in HOST_ERROR_NUMBERS for cause in iterate_causes(error)):
        raise error
    is_transient = isinstance(error, RecoverableError) or is_outage(error)
    return ShareResult(error=str(error)[:MAX_ERROR_LENGTH].rstrip("."), is_transient=is_transient)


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
        with os.fdopen(os.memfd_create("scoring request"), "w+b") as request:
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
            return tempfile.TemporaryDirectory(prefix="shardembed-")
    return contextlib.nullcontext()


def read_output(process: subprocess.Popen[bytes], on_poll: Callable[[bool], None]) -> bytes:
    monitored, cpu_seconds = psutil.Process(process.pid), 0.0
    while True:
        try:
            return process.communicate(timeout=POLL_SECONDS)[0]
        except subprocess.TimeoutExpired:
            previous_seconds, cpu_seconds = cpu_seconds, sum(monitored.cpu_times()[:2])
            on_poll(cpu_seconds > previous_seconds)


def merge_shares(index: ExportIndex, results: Sequence[ShareResult]) -> EvaluationResult | str:
    """Return the export's metrics, or why it cannot be scored.

    Of the entries of `list_input_formats`, the export is best with the one that the data has.
    """
    count = max(len(result.alternatives) for result in results)
    # A host without samples, or one that cannot load the export, has a single result.
    rows = [(result, *(result.alternatives or [result] * count)) for result in results]
    candidates = [merge_results(index, shares) for shares in zip(*rows, strict=True)]
    scored = [each for each in candidates if not isinstance(each, str)]
    return min(scored, key=get_result_rank) if scored else candidates[0]


def get_result_rank(result: EvaluationResult) -> tuple[int, float]:
    """Prefer the result with the fewest invalid rows, and then that with the lowest loss."""
    objective = get_objective(result, has_custom_loss=True)
    losses = (get_loss_value(metrics) or 0 for metrics in result.labels.values())
    return -result.sample_count, objective.value if objective else sum(losses)


def merge_results(index: ExportIndex, results: Sequence[ShareResult]) -> EvaluationResult | str:
    metrics = MetricAccumulator(index.job.data.label_names, index.dense_layout.raw_labels)
    for result in results:
        if result.error:
            return result.error
        if result.encoded_metrics:
            metrics.merge(result.encoded_metrics)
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
