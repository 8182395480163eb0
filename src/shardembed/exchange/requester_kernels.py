"""Turns one host's lookups into requests.

A request asks one shard for the sum of some of its rows, and returns one gradient for all of them.
`pooled` makes a request per bag and shard; `dedup` makes one per distinct row, which all bags of
the host share. A request for local or replicated rows needs no reply, and only carries a gradient.
A bag of more than MAX_POOLED_BAG_LENGTH IDs always uses `dedup`, which keeps the order of its rows.
An input slice is the part of a model input vector that lies in one column block.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import MAX_POOLED_BAG_LENGTH, ROW_KEY_BITS
from shardembed.exchange.sums import HEADER_BITS, ROW_MASK, SumList
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import find_hash_slot, find_interval, get_hash_mask
from shardembed.numerics.codec import FLOAT32_HEADER, FLOAT64_HEADER
from shardembed.numerics.gradients import FeatureArrays
from shardembed.numerics.rows import multiply_modulo

# Rounds are sent in four bits. This value means that a request has no reply, or no gradient.
NO_ROUND = 15
POSITION_BITS = 40

TABLE_DESCRIPTOR = np.dtype(
    [
        (name, np.int64)
        for name in (
            "row_count",
            "width",
            "row_multiplier",
            "feature_start",
            "feature_stop",
            "boundary_start",  # Ranges of Routes.positions.
            "hot_start",
            "hot_stop",
            "row_block_count",
            "column_block_count",
            "shard_start",
            "replica",  # The arena offset of the replica, or -1.
            "is_replicated",
            "is_pooled",
            "is_per_worker",  # The direct route deduplicates within each worker's samples.
            "is_frozen",
            "is_relocated",
        )
    ]
)

SHARD_DESCRIPTOR = np.dtype(
    [
        (name, np.int64)
        for name in (
            "channel",  # The index of the route times the host count, plus the owning host.
            "local_index",  # Among the shards of the owning host.
            "column_start",
            "column_count",
            "weights",  # The arena offset if this host is the owner, or -1.
            "entry_start",  # Of a relocated shard, in the directory of its owner.
        )
    ]
)

REQUEST = np.dtype(
    [
        ("shard", np.int32),
        ("row_count", np.int32),
        ("use_count", np.int32),
        ("reply_round", np.int16),
        ("gradient_round", np.int16),
    ]
)


class Routes(NamedTuple):
    """The plan as arrays, for one host."""

    tables: NDArray[Any]  # TABLE_DESCRIPTOR
    shards: NDArray[
        Any
    ]  # SHARD_DESCRIPTOR, as in `Plan.iterate_shards`, then any relocation pools.
    positions: NDArray[np.int64]  # Each table's row block boundaries and sorted hot positions.


class RequestList(NamedTuple):
    """Requests in order of creation. Rows and uses name their request."""

    requests: NDArray[Any]  # REQUEST
    rows: NDArray[np.int32]  # Pairs of request and local row.
    use_requests: NDArray[np.int32]
    use_gradients: NDArray[np.int64]  # References.
    counts: NDArray[np.int64]  # Of requests, rows and uses.


@kernel
def count_input_slices(
    routes: Routes,
    features: FeatureArrays,
    offsets: NDArray[np.int32],
    sample_count: int,
    micro_batch_size: int,
    float_counts: NDArray[np.int64],
    input_slice_counts: NDArray[np.int64],
    source_counts: NDArray[np.int64],
) -> int:
    """Count the input floats per micro-batch and feature, and the input slices and their lookups
    per micro-batch. Return the most lookups that any table deduplicates."""
    largest_lookup_count = 0
    for table_index in range(len(routes.tables)):
        table = routes.tables[table_index]
        first_bag, last_bag = table.feature_start * sample_count, table.feature_stop * sample_count
        is_per_id = features.is_per_id[table.feature_start : table.feature_stop]
        is_deduplicated = not table.is_pooled or table.replica >= 0 or is_per_id.any()
        for feature in range(table.feature_start, table.feature_stop):
            for micro_batch in range(len(input_slice_counts)):
                start = feature * sample_count + micro_batch * micro_batch_size
                stop = min(start + micro_batch_size, (feature + 1) * sample_count)
                bag_offsets = offsets[start : stop + 1]
                lookup_count, bag_count = np.int64(offsets[stop] - offsets[start]), 0
                for index in range(stop - start):
                    bag_count += bag_offsets[index + 1] != bag_offsets[index]
                for index in range(stop - start if lookup_count > MAX_POOLED_BAG_LENGTH else 0):
                    bag_length = bag_offsets[index + 1] - bag_offsets[index]
                    is_deduplicated |= bag_length > MAX_POOLED_BAG_LENGTH
                vector_count = lookup_count if features.is_per_id[feature] else bag_count
                float_counts[micro_batch, feature] = vector_count * table.width
                input_slice_counts[micro_batch] += vector_count * table.column_block_count
                source_counts[micro_batch] += lookup_count * table.column_block_count
        if is_deduplicated:
            largest_lookup_count = max(largest_lookup_count, offsets[last_bag] - offsets[first_bag])
    return largest_lookup_count


@inline_kernel
def locate_row(table: Any, positions: NDArray[np.int64], row_id: int) -> tuple[int, int, int]:
    """Return a row's position, the shard that has its first columns, and its local row there."""
    position = multiply_modulo(row_id, table.row_multiplier, table.row_count)
    start = table.boundary_start
    boundary = find_interval(positions, start, start + table.row_block_count, position)
    shard = table.shard_start + (boundary - start) * table.column_block_count
    return position, shard, position - positions[boundary]


@inline_kernel
def find_replica_row(table: Any, positions: NDArray[np.int64], position: int) -> int:
    """Return the arena offset of the replica of the row at `position`, or -1."""
    if table.is_replicated:
        return table.replica + 4 * position * table.width
    index = find_interval(positions, table.hot_start, table.hot_stop, position)
    if positions[index] != position:
        return -1
    return table.replica + 4 * (index - table.hot_start) * table.width


@inline_kernel
def start_request(request: Any, shard: int, reply_round: int, gradient_round: int) -> None:
    request.shard = shard
    request.row_count = request.use_count = 0
    request.reply_round = reply_round
    request.gradient_round = gradient_round


@kernel
def list_embedding_requests(
    routes: Routes,
    features: FeatureArrays,
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    sample_count: int,
    micro_batch_size: int,
    rounds: NDArray[np.int64],
    workers: NDArray[np.int64],
    vector_buffer: int,
    is_training: bool,
    lookup_queries: NDArray[np.int32],
    relocated_keys: NDArray[np.int64],
    float_starts: NDArray[np.int64],
    input_slice_cursors: NDArray[np.int64],
    source_cursors: NDArray[np.int64],
    hash_slots: NDArray[np.int64],
    input_slices: SumList,
    output: RequestList,
) -> None:
    """Fill in `output`, and `input_slices` with the source `~request` for each reply.

    `rounds`, `workers` and the cursors have one element per micro-batch. The gradient of each
    vector replaces the vector in `vector_buffer`. In training, a lookup in a relocated table goes
    to the shard and row in `relocated_keys[lookup_queries[lookup]]`.
    """
    tables, shards, positions = routes
    requests, rows, use_requests, use_gradients, counts = output
    starts, sources, widths, targets = input_slices
    request_count = row_count = use_count = 0
    bag_requests = np.full(len(shards), -1)  # Per shard, the request of the latest pooled bag.
    for table_index in range(len(tables) - 1):
        table = tables[table_index]
        has_gradient = is_training and not table.is_frozen
        is_relocated = is_training and table.is_relocated
        first_bag, last_bag = table.feature_start * sample_count, table.feature_stop * sample_count
        hash_mask = get_hash_mask(np.int64(offsets[last_bag] - offsets[first_bag]))
        for column_block in range(table.column_block_count):
            first_request, first_shard = request_count, table.shard_start + column_block
            column_start, width = shards[first_shard].column_start, shards[first_shard].column_count
            for feature in range(table.feature_start, table.feature_stop):
                is_per_id = features.is_per_id[feature]
                is_pooled = can_pool = table.is_pooled and not is_per_id
                for micro_batch in range(len(rounds)):
                    round_index = rounds[micro_batch]
                    gradient_round = round_index if has_gradient else NO_ROUND
                    scope = workers[micro_batch] << POSITION_BITS if table.is_per_worker else 0
                    input_slice, source = (
                        input_slice_cursors[micro_batch],
                        source_cursors[micro_batch],
                    )
                    target = float_starts[micro_batch, feature] + column_start - table.width
                    bag = feature * sample_count + micro_batch * micro_batch_size
                    bag_stop = min(bag + micro_batch_size, (feature + 1) * sample_count)
                    bag_end, first_bag_request = offsets[bag], request_count
                    for lookup in range(offsets[bag], offsets[bag_stop]):
                        if is_per_id or lookup == bag_end:
                            while offsets[bag] <= lookup:
                                bag += 1
                            bag_end, first_bag_request = offsets[bag], request_count
                            is_pooled = can_pool and bag_end - lookup <= MAX_POOLED_BAG_LENGTH
                            target += table.width
                            starts[input_slice], widths[input_slice], targets[input_slice] = (
                                source,
                                width,
                                target,
                            )
                            input_slice += 1
                        position, shard, row = locate_row(table, positions, ids[lookup])
                        shard += column_block
                        if is_relocated:
                            key = relocated_keys[lookup_queries[lookup]]
                            shard, row = key >> ROW_KEY_BITS, key & ROW_MASK
                        weights = shards[shard].weights
                        replica = -1
                        if table.replica >= 0:
                            replica = find_replica_row(table, positions, position)
                        has_reply = weights < 0 and replica < 0
                        if not has_reply:
                            address = replica + 4 * column_start
                            address = weights + 4 * row * width if weights >= 0 else address
                            sources[source] = address << HEADER_BITS | FLOAT32_HEADER
                            source += 1
                            if not has_gradient:
                                continue
                        index, is_shared = request_count, False
                        if is_pooled and replica < 0:
                            if bag_requests[shard] >= first_bag_request:
                                index = bag_requests[shard]
                            bag_requests[shard] = index
                        elif weights < 0:
                            key = position | scope
                            slot = find_hash_slot(hash_slots, hash_mask, key, first_request)
                            is_shared = hash_slots[slot + 1] >= first_request
                            index = hash_slots[slot + 1] if is_shared else index
                            hash_slots[slot], hash_slots[slot + 1] = key, index
                        request, is_new = requests[index], index == request_count
                        if is_new:
                            reply_round = round_index if has_reply else NO_ROUND
                            start_request(request, shard, reply_round, gradient_round)
                            request_count += 1
                        if is_shared:  # Another feature of the table may have come first.
                            if has_reply:
                                request.reply_round = min(request.reply_round, round_index)
                            request.gradient_round = max(request.gradient_round, gradient_round)
                        else:
                            rows[2 * row_count], rows[2 * row_count + 1] = index, row
                            request.row_count += 1
                            row_count += 1
                        if is_new or is_shared:
                            if has_reply:
                                sources[source] = ~index
                                source += 1
                            if has_gradient:
                                use_requests[use_count] = index
                                gradient = (vector_buffer + 4 * target) << HEADER_BITS
                                use_gradients[use_count] = gradient | FLOAT32_HEADER
                                request.use_count += 1
                                use_count += 1
                    starts[input_slice] = source
                    input_slice_cursors[micro_batch], source_cursors[micro_batch] = (
                        input_slice,
                        source,
                    )
    counts[0], counts[1], counts[2] = request_count, row_count, use_count


@kernel
def append_dense_requests(
    routes: Routes,
    trained_row_count: int,
    accumulators: NDArray[np.int64],
    gradient_round: int,
    output: RequestList,
) -> None:
    """Append requests that carry each dense row's gradient from the workers' `accumulators`."""
    requests, rows, use_requests, use_gradients, counts = output
    request_count, row_count, use_count = counts[0], counts[1], counts[2]
    table = routes.tables[-1]
    for row_block in range(table.row_block_count):
        shard = table.shard_start + row_block
        start = routes.positions[table.boundary_start + row_block]
        stop = routes.positions[table.boundary_start + row_block + 1]
        for position in range(start, min(stop, trained_row_count)):
            for worker in range(len(accumulators)):
                if worker == 0 or routes.shards[shard].weights >= 0:  # One use per local request.
                    start_request(requests[request_count], shard, NO_ROUND, gradient_round)
                    requests[request_count].row_count = 1
                    rows[2 * row_count], rows[2 * row_count + 1] = request_count, position - start
                    request_count, row_count = request_count + 1, row_count + 1
                requests[request_count - 1].use_count += 1
                address = accumulators[worker] + 8 * position * table.width
                use_requests[use_count] = request_count - 1
                use_gradients[use_count] = address << HEADER_BITS | FLOAT64_HEADER
                use_count += 1
    counts[0], counts[1], counts[2] = request_count, row_count, use_count
