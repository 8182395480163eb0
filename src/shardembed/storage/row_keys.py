"""Identifies the rows of one host, between the exchange and the snapshots."""

from typing import NewType

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS

# Each is `shard_index << ROW_KEY_BITS | local_row`, with an index of the host's held shards.
RowKeys = NewType("RowKeys", NDArray[np.int64])


def build_row_keys(shard_index: int, local_rows: NDArray[np.int64]) -> RowKeys:
    return RowKeys(shard_index << ROW_KEY_BITS | local_rows)
