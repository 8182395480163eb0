"""Converts the values of `evaluation.group_column` to keys."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import NO_KEY
from shardembed.data.decoding.decode import RawRows, SampleDecoder
from shardembed.data.decoding.key_columns import build_key_job, extract_keys

NO_GROUP = NO_KEY


class GroupDecoder:
    def __init__(self, job: Job) -> None:
        assert job.evaluation.group_column
        self.column_name = job.evaluation.group_column
        self._decoder = SampleDecoder(build_key_job(job, self.column_name), False)

    def decode_keys(self, rows: RawRows) -> NDArray[np.int64]:
        if rows.parse_error:
            return np.full(rows.batch.num_rows, NO_GROUP)
        return extract_keys(self._decoder.decode(rows))
