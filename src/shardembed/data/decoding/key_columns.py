"""Decodes a column that identifies groups or requests like a feature with a hashed table."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import DataConfig, Job, TableConfig
from shardembed.data.batch import NO_KEY, SampleBatch

KEY_COUNT = 2**62


def build_key_job(job: Job, column: str) -> Job:
    # A value that is an ID of a feature is also a key.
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
    return Job(data=data, tables=(table,))


def extract_keys(batch: SampleBatch) -> NDArray[np.int64]:
    """`batch` is of a `build_key_job`. Null is NO_KEY, and a list has its last ID's key."""
    keys = np.full(batch.sample_count, NO_KEY)
    keys[np.diff(batch.offsets) > 0] = batch.ids
    return keys
