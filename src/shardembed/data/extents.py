"""The extents of a listing, and the decoding of their rows."""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.data.decode import RawRows, SampleDecoder
from shardembed.data.files import (
    InputFile,
    get_file_format,
    translate_read_errors,
)
from shardembed.data.listing import Listing, get_file_url, get_patterns
from shardembed.data.page_decoder import PageDecoder
from shardembed.data.parquet import ParquetFileCache, ParquetSource
from shardembed.data.partitions import append_partition_columns, find_partition_values
from shardembed.data.text import BlockIndex, TextSource


class Extents(NamedTuple):
    """The non-empty extents of a listing in file order, clipped to its range of rows."""

    file_indices: NDArray[np.int64]
    row_starts: NDArray[np.int64]  # Within the file
    row_counts: NDArray[np.int64]


def build_extents(listing: Listing) -> Extents:
    runs = [(index, *run) for index, file in enumerate(listing.files) for run in file.extent_runs]
    columns = np.array(runs, np.int64).reshape(-1, 3).T
    file_indices, row_counts = np.repeat(columns[:2], columns[2], axis=1)
    starts = np.cumsum(row_counts) - row_counts
    file_starts = starts[np.searchsorted(file_indices, file_indices)]
    stops = np.minimum(starts + row_counts, listing.row_stop)
    starts = np.maximum(starts, listing.row_start)
    is_used = starts < stops
    return Extents(
        file_indices[is_used], (starts - file_starts)[is_used], (stops - starts)[is_used]
    )


class InputReader:
    """Decodes ranges of rows of listed files. One thread at a time may use it."""

    def __init__(
        self,
        job: Job,
        patterns: Sequence[str],
        has_labels: bool = True,
        extra_columns: Sequence[str] = (),
        skips_unseen_ids: bool = False,
    ) -> None:
        self.job = job
        self.patterns = patterns
        self.extra_columns = extra_columns
        self.decoder = SampleDecoder(job, has_labels, skips_unseen_ids)
        self.column_names = list(dict.fromkeys([*job.get_column_names(has_labels), *extra_columns]))
        self.parquet_files = ParquetFileCache(self.column_names, job.get_column_names(has_labels))
        self.page_decoder = PageDecoder(self.decoder)
        self.uses_threads = False
        self.block_indices: dict[str, BlockIndex] = {}

    @classmethod
    def create_for_listing(cls, job: Job, listing: Listing) -> "InputReader":
        # With data.eval_fraction, the evaluation rows are the end of the training files.
        is_evaluation = listing.source_key == "eval" or listing.row_start > 0
        return cls(job, get_patterns(job, listing.source_key), skips_unseen_ids=is_evaluation)

    def read_batches(
        self,
        file: InputFile,
        start: int,
        stop: int,
        decode: Callable[[RawRows], SampleBatch] | None = None,
    ) -> Iterator[SampleBatch]:
        """Yield rows `start` to `stop` of `file` in non-empty batches of bounded size.

        `decode` replaces `decoder.decode` for the rows that the page decoder declines.
        """
        decode = decode or self.decoder.decode
        url = get_file_url(self.job, self.patterns[file.pattern_index], file.name)
        if get_file_format(self.job.data, url) == "parquet":
            with translate_read_errors(url):
                source = self.parquet_files.open_file(url, file)[0]
                while start < stop:
                    end = min(stop, source.group_starts[source.find_groups(start, stop).start + 1])
                    # The suspended generator must not keep the batch alive.
                    batches = [*filter(None, [self.page_decoder.decode_rows(source, start, end)])]
                    if not batches:
                        break
                    yield batches.pop()
                    start = end
        if start < stop:
            yield from map(decode, self.read_raw_rows(file, start, stop))

    def get_partition_values(
        self, file: InputFile, source: ParquetSource | TextSource
    ) -> dict[str, str | None]:
        return dict(file.partition_values + find_partition_values(source, self.extra_columns))

    def read_raw_rows(self, file: InputFile, start: int, stop: int) -> Iterator[RawRows]:
        """Like `read_batches`, but not decoded, and with `extra_columns`."""
        url = get_file_url(self.job, self.patterns[file.pattern_index], file.name)
        with translate_read_errors(url):
            if get_file_format(self.job.data, url) == "parquet":
                source, leaves = self.parquet_files.open_file(url, file)
                partition_values = self.get_partition_values(file, source)
                rows = source.read_rows(leaves, start, stop, self.uses_threads)
            else:
                if url not in self.block_indices:
                    self.block_indices[url] = BlockIndex(file.text_blocks)
                text = TextSource(url, self.job.data)
                partition_values = self.get_partition_values(file, text)
                names = [name for name in self.column_names if name not in partition_values]
                rows = text.read_rows(self.block_indices[url], names, start, stop)
            for raw_rows in rows:
                yield append_partition_columns(raw_rows, partition_values)
