"""The inputs and the result of listing one host's requests."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

# Rounds are sent in four bits. This value means that a request has no reply, or no gradient.
NO_ROUND = 15
ROUND_BITS = 4
ENTRY_BITS = 32
NO_KEY = -1

REQUEST = np.dtype(
    [
        ("shard", np.int32),
        ("row_count", np.int32),
        ("use_count", np.int32),
        ("reply_round", np.int8),
        ("gradient_round", np.int8),
        ("has_run_sum", np.int16),  # Whether the gradient of a use is that of several vectors.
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
    has_runs: NDArray[np.bool_]  # These two are the results of `mark_repeated_bags`.
    is_repeat: NDArray[np.bool_]


class LocalGradients(NamedTuple):
    """One entry for each use of a row that this host holds and trains."""

    entries: NDArray[np.int64]  # `row << ENTRY_BITS | source_index << ROUND_BITS | round`
    shards: NDArray[np.int32]  # The local index of each entry's shard.
    sources: NDArray[np.int64]  # As in a `SumList`.
    # Of entries, of sources, and of the requests that these rows would need on another host.
    counts: NDArray[np.int64]
    run_count: int  # The sums of runs are the first references of the received gradients.


NO_LOCAL_GRADIENTS = LocalGradients(
    np.empty(0, np.int64), np.empty(0, np.int32), np.empty(0, np.int64), np.zeros(3, np.int64), 0
)
