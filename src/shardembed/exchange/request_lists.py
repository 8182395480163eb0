"""The inputs and the result of listing one host's requests."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.system.addresses import ArenaOffset

# Rounds are sent in four bits. This value means that a request has no reply, or no gradient.
NO_ROUND = 15
NO_KEY = -1

REQUEST = np.dtype(
    [
        ("shard", np.int32),
        ("row_count", np.int32),
        ("use_count", np.int32),
        ("reply_round", np.int16),
        ("gradient_round", np.int16),
    ]
)


class ExtraRows(NamedTuple):
    """Distinct rows, by table, that a step writes although no sample uses them."""

    table_starts: NDArray[np.int64]  # Empty if there are none.
    rows: NDArray[np.int64]


NO_EXTRA_ROWS = ExtraRows(np.empty(0, np.int64), np.empty(0, np.int64))


class RowQueries(NamedTuple):
    """One query per distinct relocated row of a host's samples."""

    # For each lookup, and then for each of the `ExtraRows`. Undefined for those of other tables.
    lookup_queries: NDArray[np.int32]
    keys: NDArray[np.int64]  # `shard << ROW_KEY_BITS | row` of the owner slot, until resolved.
    # If the row moves to another host in this step, the key of the slot that it leaves. Or NO_KEY.
    vacated_keys: NDArray[np.int64]
    entries: NDArray[np.int32]  # Grouped by manager: the messages.
    entry_queries: NDArray[np.int32]
    manager_starts: NDArray[np.int64]


class RequestList(NamedTuple):
    """Requests in order of creation. Rows and uses name their request."""

    requests: NDArray[Any]  # REQUEST
    rows: NDArray[np.int32]  # Pairs of request and local row.
    use_requests: NDArray[np.int32]
    use_gradients: NDArray[np.int64]  # References.
    counts: NDArray[np.int64]  # Of requests, rows and uses.


class Lookups(NamedTuple):
    """The bags of one host's samples, by feature and then by sample."""

    offsets: NDArray[np.int32]
    ids: NDArray[np.int64]
    sample_count: int
    is_training: bool


class MicroBatchLayout(NamedTuple):
    """The arrays have one element per micro-batch. Listing requests advances the cursors."""

    size: int
    rounds: NDArray[np.int64]
    workers: NDArray[np.int64]
    vector_buffer: ArenaOffset  # An arena offset. The gradient of each vector replaces the vector.
    float_starts: NDArray[np.int64]  # In that buffer, per micro-batch and feature.
    input_slice_cursors: NDArray[np.int64]
    source_cursors: NDArray[np.int64]
