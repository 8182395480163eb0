"""The keys of `evaluation.group_column`.

It is read apart from the job's columns, so it is in no listing checksum and in no training batch.
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.table_source import InputSource
from shardembed.data.decoding.decode import RawRows
from shardembed.data.decoding.group_decoder import NO_GROUP, GroupDecoder
from shardembed.data.listing import Listing, get_patterns
from shardembed.data.reading.extents import InputReader, build_extents
from shardembed.errors import InvalidInputError


class GroupReader:
    def __init__(
        self,
        job: Job,
        listing: Listing,
        patterns: Sequence[InputSource] = (),
        on_progress: Callable[[], None] = lambda: None,
    ) -> None:
        """Only `evaluate` passes `patterns`. It skips no rows, unlike the loader of a job."""
        self.extents, self._files = build_extents(listing), listing.files
        self._skips_invalid_rows = job.data.max_invalid_rows > 0 and not patterns
        self._decoder = GroupDecoder(job)
        patterns = patterns or get_patterns(job, listing.source_key)
        self._reader = InputReader(job, patterns, extra_columns=[self._decoder.column_name])
        self._reader.on_progress = on_progress

    def iterate_keys(self, extent: int) -> Iterator[NDArray[np.int64]]:
        file_index, start, row_count = (int(column[extent]) for column in self.extents)
        file = self._files[file_index]
        try:
            rows = self._reader.read_raw_rows(
                file, start, start + row_count, needs_job_columns=False
            )
            yield from map(self._decode_keys, rows)
        except InvalidInputError as error:
            raise InvalidInputError(f"evaluation.group_column: {error}") from error

    def _decode_keys(self, rows: RawRows) -> NDArray[np.int64]:
        """The loader skips and counts each row with an invalid group."""
        try:
            return self._decoder.decode_keys(rows)
        except InvalidInputError:
            if not self._skips_invalid_rows:
                raise
        if (row_count := rows.batch.num_rows) == 1:
            self._decoder.decode_keys(rows.slice_rows(0, 0))  # Raises an error of the whole schema.
            return np.full(1, NO_GROUP)
        halves = rows.slice_rows(0, row_count // 2), rows.slice_rows(row_count // 2, row_count)
        return np.concatenate([self._decode_keys(half) for half in halves])


def check_group_column(
    job: Job, listing: Listing, on_progress: Callable[[], None] = lambda: None
) -> None:
    """Decode the first rows, so that a wrong name is reported before training."""
    if job.evaluation.group_column and listing.sample_count:
        next(GroupReader(job, listing, on_progress=on_progress).iterate_keys(0))
