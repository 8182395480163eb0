"""The lineage file of an export: hashes of the files that it and its ancestors have trained on."""

import bisect
import itertools
import logging

import msgspec
import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from shardembed.compatibility.migration import list_unfiled_trained_files, migrate_provenance
from shardembed.config.job import Job
from shardembed.data.statistics.records import InputStatistics
from shardembed.data.statistics.sample_sketches import compress_sample_sketch
from shardembed.data.statistics.sample_subsets import compress_subset
from shardembed.export.publishing.ancestry import get_result_key
from shardembed.export.publishing.history import read_index_copies
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import INDEX_FILE_NAME, ExportError, ExportIndex
from shardembed.export_format.provenance import Provenance, TrainedFiles
from shardembed.outages import is_transient_error
from shardembed.system.threads import start_thread

TENSOR_NAME = "trained_files"
# 4 million files. The coordinator holds them while it starts or publishes a run.
MAX_LINEAGE_BYTES = 64 << 20
# Every manifest has this many, so that a smaller lineage needs no second read of the warm start.
MAX_COMMITTED_BYTES = 256 << 10
# The latest runs whose sample subsets, of up to 64 KiB each, the lineage file keeps.
MAX_SUBSET_COUNT = 100
SUBSET_READ_TIMEOUT_SECONDS = 10

logger = logging.getLogger(__name__)


def select_latest_runs(runs: tuple[TrainedFiles, ...], max_bytes: int) -> tuple[TrainedFiles, ...]:
    sizes = (
        2 * len(run.content_hashes) + len(run.sample_sketch) + sum(map(len, run.column_names))
        for run in runs
    )
    return runs[: bisect.bisect_right(list(itertools.accumulate(sizes)), max_bytes)]


def read_trained_files(url: str, index: ExportIndex) -> tuple[TrainedFiles, ...]:
    """Return the files of each run with steps in the lineage of `index`, the latest first."""
    if (file := index.lineage_file) is None:
        return list_unfiled_trained_files(index)
    directory = ExportDirectory(url)
    content = bytes(directory.read_verified(file.name, 0, file.byte_count, file.prefix_checksum))
    tensor = safetensors.numpy.load(content)[TENSOR_NAME]
    del content
    return msgspec.msgpack.decode(tensor.data, type=tuple[TrainedFiles, ...])


def inherit_files(provenance: Provenance, runs: tuple[TrainedFiles, ...]) -> Provenance:
    latest = tuple(
        replace(run, sample_subset=None) for run in select_latest_runs(runs, MAX_COMMITTED_BYTES)
    )
    is_complete = len(latest) == len(runs)
    return replace(provenance, inherited_files=latest, has_all_inherited_files=is_complete)


def list_stored_indexes(url: str) -> list[ExportIndex]:
    directory = ExportDirectory(url)
    found = directory.find_index(INDEX_FILE_NAME)
    copies = read_index_copies(directory, directory.list_files())
    return [*(found[1:] if found else ()), *copies.values()]


def find_trained_files(url: str, result_key: str) -> tuple[TrainedFiles, ...] | None:
    indexes = (index for index in list_stored_indexes(url) if get_result_key(index) == result_key)
    return next((read_trained_files(url, index) for index in indexes), None)


def load_inherited_files(job: Job, provenance: Provenance, waits: bool) -> Provenance:
    """Add the files that no commit has room for. With `waits`, an outage raises its error."""
    provenance = migrate_provenance(job, provenance)
    has_all_files, runs = provenance.has_all_inherited_files, provenance.inherited_files
    lacks_subsets = any(run.subset_threshold and run.sample_subset is None for run in runs)
    if (has_all_files and not lacks_subsets) or not (job.warm_start and provenance.ancestors):
        return provenance
    location = (job.warm_start.path, provenance.ancestors[0].result_key)
    timeout = SUBSET_READ_TIMEOUT_SECONDS if has_all_files and not waits else None
    try:
        found = start_thread("lineage", find_trained_files, *location).result(timeout)
        if found is not None:
            return replace(provenance, inherited_files=found, has_all_inherited_files=True)
    except (OSError, ExportError) as error:
        if waits and is_transient_error(error):
            raise
    if has_all_files:
        logger.warning(
            "warm_start.path no longer has this run's warm start, so rewritten files are "
            "recognized only if neither input has over 25 times the samples of the other."
        )
        return provenance
    logger.warning(
        "warm_start.path no longer has this run's warm start, so the files of its earlier "
        "ancestors are not recorded, and a later run that repeats them is not refused."
    )
    return replace(provenance, inherited_files=provenance.inherited_files or (TrainedFiles(),))


def add_sample_sketches(run: TrainedFiles, statistics: InputStatistics) -> TrainedFiles:
    return replace(
        run,
        sample_sketch=compress_sample_sketch(statistics.sample_sketch),
        subset_threshold=statistics.subset_threshold,
        sample_subset=compress_subset(statistics.sample_subset),
    )


def encode_trained_files(job: Job, provenance: Provenance) -> tuple[Provenance, bytes]:
    """Return the provenance for the index of an export, and the content of its lineage file."""
    provenance = migrate_provenance(job, provenance)
    own_files, statistics = provenance.own_files, provenance.input_statistics
    if statistics:
        own_files = own_files and add_sample_sketches(own_files, statistics)
        provenance = replace(provenance, input_statistics=replace(statistics, sample_subset=b""))
    runs = tuple(
        run
        if run.sample_subset and index < MAX_SUBSET_COUNT
        else replace(run, subset_threshold=0, sample_subset=None)
        for index, run in enumerate((*filter(None, [own_files]), *provenance.inherited_files))
    )
    content = msgspec.msgpack.encode(select_latest_runs(runs, MAX_LINEAGE_BYTES) or runs[:1])
    tensors = {TENSOR_NAME: np.frombuffer(content, np.uint8)}
    return replace(provenance, own_files=None, inherited_files=()), safetensors.numpy.save(tensors)
