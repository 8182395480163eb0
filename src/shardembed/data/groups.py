"""The keys of `evaluation.group_column`.

It is read apart from the job's columns, so it is in no listing checksum and in no training batch.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import DataConfig, Job, TableConfig
from shardembed.data.decode import SampleDecoder
from shardembed.data.extents import InputReader, build_extents
from shardembed.data.listing import Listing, get_patterns
from shardembed.errors import InvalidInputError

KEY_COUNT = 2**62
NO_GROUP = -1


class GroupReader:
    def __init__(self, job: Job, listing: Listing, patterns: Sequence[str] = ()) -> None:
        column = job.evaluation.group_column
        assert column
        self.extents, self._files = build_extents(listing), listing.files
        patterns = patterns or get_patterns(job, listing.source_key)
        self._reader = InputReader(job, patterns, extra_columns=[column])
        # A value that is an ID of a feature is also a group.
        tables = [job.tables[each.table_index] for each in job.features if each.name == column]
        table = TableConfig(
            name=column,
            num_embeddings=KEY_COUNT,
            embedding_dim=1,
            hash=True,
            max_length=1,
            verbatim_ids=any(each.hash and each.verbatim_ids for each in tables),
        )
        na_is_null = job.data.na_is_null or any(not each.hash for each in tables)
        data = DataConfig(train=(), na_is_null=na_is_null)
        self._decoder = SampleDecoder(Job(data=data, tables=(table,)), False)

    def iterate_keys(self, extent: int) -> Iterator[NDArray[np.int64]]:
        """Values are decoded as hashed IDs. Null is NO_GROUP, and a list has its last ID's key."""
        file_index, start, row_count = (int(column[extent]) for column in self.extents)
        try:
            for rows in self._reader.read_raw_rows(
                self._files[file_index], start, start + row_count
            ):
                keys = np.full(rows.batch.num_rows, NO_GROUP)
                if not rows.parse_error:
                    batch = self._decoder.decode(rows)
                    keys[np.diff(batch.offsets) > 0] = batch.ids
                yield keys
        except InvalidInputError as error:
            raise InvalidInputError(f"evaluation.group_column: {error}") from error


def check_group_column(job: Job, listing: Listing) -> None:
    """Decode the first rows, so that a wrong name is reported before training."""
    if job.evaluation.group_column and listing.sample_count:
        next(GroupReader(job, listing).iterate_keys(0))
