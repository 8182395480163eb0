"""The segments of a listing, and the decoding of their rows."""

import functools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.data.decode import RawRows, SampleDecoder
from shardembed.data.files import (
    InputFile,
    create_changed_file_error,
    get_file_format,
    translate_read_errors,
)
from shardembed.data.listing import Listing, get_file_url, get_patterns
from shardembed.data.parquet import ParquetSource
from shardembed.data.text import TextSource

CACHED_FOOTER_COUNT = 8


class Segments(NamedTuple):
    """The non-empty segments of a listing in file order, clipped to its range of rows."""

    file_indices: NDArray[np.int64]
    row_starts: NDArray[np.int64]  # Within the file
    row_counts: NDArray[np.int64]


def build_segments(listing: Listing) -> Segments:
    runs = [(index, *run) for index, file in enumerate(listing.files) for run in file.segment_runs]
    columns = np.array(runs, np.int64).reshape(-1, 3).T
    file_indices, row_counts = np.repeat(columns[:2], columns[2], axis=1)
    starts = np.cumsum(row_counts) - row_counts
    file_starts = starts[np.searchsorted(file_indices, file_indices)]
    stops = np.minimum(starts + row_counts, listing.row_stop)
    starts = np.maximum(starts, listing.row_start)
    is_used = starts < stops
    return Segments(
        file_indices[is_used], (starts - file_starts)[is_used], (stops - starts)[is_used]
    )


class FileReader:
    """Decodes ranges of rows of listed files. One thread at a time may use it."""

    def __init__(self, job: Job, patterns: Sequence[str], has_labels: bool = True) -> None:
        self.job = job
        self.patterns = patterns
        self.decoder = SampleDecoder(job, has_labels)
        self.column_names = job.get_column_names(has_labels)
        self.open_parquet = functools.lru_cache(CACHED_FOOTER_COUNT)(self.read_footer)

    @classmethod
    def create_for_listing(cls, job: Job, listing: Listing) -> "FileReader":
        return cls(job, get_patterns(job, listing.source_key))

    def read_footer(self, url: str, size: int, checksum: int) -> tuple[ParquetSource, list[int]]:
        source = ParquetSource(url)
        if (source.size, source.checksum) != (size, checksum):
            raise create_changed_file_error(url)
        return source, source.find_leaf_columns(self.column_names)

    def read_raw_rows(self, file: InputFile, start: int, stop: int) -> Iterator[RawRows]:
        url = get_file_url(self.job, self.patterns[file.pattern_index], file.name)
        with translate_read_errors(url):
            if get_file_format(self.job.data, url) == "parquet":
                source, leaf_columns = self.open_parquet(url, file.size, file.checksum)
                yield from source.read_rows(leaf_columns, start, stop)
            else:
                text = TextSource(url, self.job.data)
                yield from text.read_rows(file.text_blocks, self.column_names, start, stop)

    def read_batches(self, file: InputFile, start: int, stop: int) -> Iterator[SampleBatch]:
        """Yield rows `start` to `stop` of `file` in non-empty batches of bounded size."""
        return map(self.decoder.decode, self.read_raw_rows(file, start, stop))
