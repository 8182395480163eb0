"""Converts the values of `evaluation.group_column` to keys."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import DataConfig, Job, TableConfig
from shardembed.data.decode import RawRows, SampleDecoder

KEY_COUNT = 2**62
NO_GROUP = -1


class GroupDecoder:
    def __init__(self, job: Job) -> None:
        assert job.evaluation.group_column
        self.column_name = column = job.evaluation.group_column
        # A value that is an ID of a feature is also a group.
        tables = [job.tables[each.table_index] for each in job.features if each.name == column]
        table = TableConfig(
            name=column,
            num_embeddings=KEY_COUNT,
            embedding_dim=1,
            hash=True,
            max_length=1,
            verbatim_ids=any(each.has_keys and each.verbatim_ids for each in tables),
        )
        na_is_null = job.data.na_is_null or any(not each.has_keys for each in tables)
        data = DataConfig(train=(), na_is_null=na_is_null, id_notations=job.data.id_notations)
        self._decoder = SampleDecoder(Job(data=data, tables=(table,)), False)

    def decode_keys(self, rows: RawRows) -> NDArray[np.int64]:
        """Values are decoded as hashed IDs. Null is NO_GROUP, and a list has its last ID's key."""
        keys = np.full(rows.batch.num_rows, NO_GROUP)
        if not rows.parse_error:
            batch = self._decoder.decode(rows)
            keys[np.diff(batch.offsets) > 0] = batch.ids
        return keys
