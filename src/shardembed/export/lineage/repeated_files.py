"""Finds a training file on which an ancestor has trained, from the checksums of the listing."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.decoding.partitions import format_constants
from shardembed.data.formats.columnar import LeafSelector
from shardembed.data.input_files.files import InputFile, translate_read_errors
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.listing import Listing, get_content_key, get_patterns, locate_listed_file
from shardembed.data.sources import FileLocation
from shardembed.data.table_overlap import find_common_file, list_selections
from shardembed.export_format.provenance import TrainedFiles, hash_document

FILE_HASH_BYTES = 8
# One host reads files whose footer alone is known. Beyond this, such a file counts as repeated.
MAX_COMPARED_BYTES = 4 << 30


def hash_keys(keys: Iterable[tuple]) -> bytes:
    return b"".join(bytes.fromhex(hash_document(key))[:FILE_HASH_BYTES] for key in keys)


def hash_footers(files: Iterable[InputFile]) -> bytes:
    return hash_keys((file.size, file.checksum) for file in files)


def identify_files(job: Job, listing: Listing) -> TrainedFiles:
    files = [file for file in listing.files if file.extent_runs]
    return TrainedFiles(
        column_names=tuple(job.get_column_names()),
        footer_hashes=hash_footers(files),
        content_hashes=hash_keys(map(get_content_key, files)),
        run_name=job.training.run_name,
        table_selections=list_selections(job, listing),
    )


def find_known_hashes(hashes: bytes, known_hashes: Iterable[bytes]) -> NDArray[np.intp]:
    """Return the indices of those of `hashes` that are in one of `known_hashes`."""
    known = np.sort(np.frombuffer(b"".join(known_hashes), np.uint64))
    values = np.frombuffer(hashes, np.uint64)
    return np.flatnonzero(known.searchsorted(values) != known.searchsorted(values, "right"))


def hash_columns(
    job: Job,
    location: FileLocation,
    file: InputFile,
    column_names: list[str],
    on_progress: Callable[[], None],
) -> bytes:
    """Return the content hash that a run with `column_names` has for this Parquet file."""
    with translate_read_errors(location.url):
        source = location.open_columnar(create_handle(location.url, on_progress), file.row_count)
        constants = source.find_constants(column_names, job.data.column_defaults)
        file = replace(
            file,
            content_checksum=source.hash_content(LeafSelector(column_names)),
            partition_values=format_constants(constants),
        )
    return hash_keys([get_content_key(file)])


def find_repeated_file(
    job: Job,
    listing: Listing,
    own: TrainedFiles,
    runs: Sequence[TrainedFiles],
    on_progress: Callable[[], None] = lambda: None,
) -> str | None:
    """Return the URL of a file of `listing`, whose hashes are `own`, that one of `runs` has.

    Content hashes are comparable only for equal columns. For other columns, a file with a known
    footer is hashed again, since uncompressed files with different rows can have equal footers.
    """
    files = [file for file in listing.files if file.extent_runs]
    compared_bytes = 0
    groups = defaultdict[frozenset[str], list[TrainedFiles]](list)
    for run in runs:
        groups[frozenset(run.column_names)].append(run)
    for column_names, group in groups.items():
        content_hashes = [run.content_hashes for run in group]
        if has_same_columns := column_names == set(own.column_names):
            indices = find_known_hashes(own.content_hashes, content_hashes)
        else:
            indices = find_known_hashes(own.footer_hashes, (run.footer_hashes for run in group))
        for file in map(files.__getitem__, indices):
            location = locate_listed_file(job, listing, file)
            if has_same_columns or file.text_blocks or compared_bytes > MAX_COMPARED_BYTES:
                return location.url
            content_hash = hash_columns(job, location, file, sorted(column_names), on_progress)
            if any(content_hash in hashes for hashes in content_hashes):
                return location.url
            compared_bytes += file.size
    selections = (selection for run in runs for selection in run.table_selections)
    return find_common_file(get_patterns(job, listing.source_key), selections, on_progress)
