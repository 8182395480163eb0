"""The traffic, work and memory that a shard causes in one step."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, count_block16_words
from shardembed.numerics.rows import permute_rows
from shardembed.planner.cost.access_profile import (
    LOOKUPS,
    REPEATED_REQUESTS,
    REQUESTS,
    UPDATES,
    AccessProfile,
    BoolArray,
    FloatArray,
    IntArray,
)
from shardembed.storage.commit_sizes import RESIDENT_BUFFER_FRACTION, RESTORED_SLOT_BYTES
from shardembed.storage.plan import TablePlan
from shardembed.storage.slots import SLOT_REUSE_STEP_COUNT

VECTOR_HEADER_BYTES = 2
ID_BYTES = 4
REQUEST_BYTES = 1
BLOCK_SUM_BYTES = 4
REPLICA_HEADER_BYTES = 8
# Of relocation: on a link per request and per moved row, and in memory per row.
LOCATION_BYTES = 8
MOVED_STATE_BYTES = 6
DIRECTORY_ENTRY_BYTES = 40
# Dirty marks and digest terms, per row of each shard.
BOOKKEEPING_BYTES = 24
COPY_LIST_BYTES = 32
# A random fraction of skewed lookups has that fraction to this power of their share of repeats.
THINNING_EXPONENT = 0.25
REPEATS_PER_SHARED_ROW = 3


class ValueBits(NamedTuple):
    """The mean size of one value on a link."""

    weight: float
    pooled: float
    gradient: float
    gradient_sum: float
    moved_weight: float  # `training.exchange_bits` does not round a row that changes its holder.
    dense_gradient: float
    replica: float


PACKED_BITS = ValueBits(26, 28, 24, 28, 26, 39, 24)
BLOCK16_SUM_BITS = 20  # Of a pooled bag of such rows.
# Beyond this many dense rows, gradients were measured to pack into fewer bits.
SMALL_DENSE_ROW_COUNT = 2**10
LARGE_DENSE_GRADIENT_BITS = 33
# An unpacked sum of gradients takes 64 bits per value unless it is exact in float32.
UNPACKED_BITS = ValueBits(32, 32, 32, 52, 32, 64, 32)


class ShardShapes(NamedTuple):
    """Actual or candidate shards, one per array entry."""

    table_indices: IntArray
    is_pooled: BoolArray
    row_counts: FloatArray
    column_counts: FloatArray
    column_block_counts: IntArray  # Of the table.
    # [shard, access count column], for the rows without and with replicas.
    sharded_counts: FloatArray
    replicated_counts: FloatArray
    # The share of the rows that can move to other hosts, given the size of the relocation pools.
    relocated_fractions: FloatArray


class ShardLoads(NamedTuple):
    """Totals over all requesters, including the owner itself, with one entry per shard."""

    reply_bytes: FloatArray
    gradient_bytes: FloatArray
    id_bytes: FloatArray
    replica_update_bytes: FloatArray  # Sent to each other host.
    copy_list_bytes: FloatArray  # The memory of the owner's list of a replicated table's rows.
    block_sum_bytes: FloatArray  # Sent to the owners of the other column blocks together.
    # All traffic between hosts for rows that move. It is spread like the samples.
    relocated_bytes: FloatArray
    # Its parts that cannot precede the step: replies and gradients of rows that several hosts need,
    # and moves of rows that the previous step updates.
    shared_row_bytes: FloatArray
    late_move_bytes: FloatArray
    # The CPU time of the owner.
    owner_index_seconds: FloatArray
    reply_seconds: FloatArray
    update_seconds: FloatArray
    # The CPU time of the requesters.
    requester_index_seconds: FloatArray
    pooling_seconds: FloatArray
    gradient_seconds: FloatArray
    relocated_row_update_seconds: FloatArray
    lookup_counts: FloatArray
    local_request_counts: FloatArray  # If the owner trained on all samples.
    request_counts: FloatArray
    served_row_counts: FloatArray
    updated_row_counts: FloatArray
    value_bytes: FloatArray  # Weights and optimizer state.
    stored_bytes: FloatArray  # The same, with bookkeeping.
    pre_image_bytes: FloatArray  # Of the rows that one step updates without moving them.

    @property
    def owner_seconds(self) -> FloatArray:
        return self.owner_index_seconds + self.reply_seconds + self.update_seconds

    @property
    def requester_seconds(self) -> FloatArray:
        worker_seconds = (
            self.pooling_seconds + self.gradient_seconds + self.relocated_row_update_seconds
        )
        return self.requester_index_seconds + worker_seconds


def get_value_bits(profile: AccessProfile, is_packed: bool) -> ValueBits:
    if not is_packed:
        return UNPACKED_BITS
    gradient = profile.gradient_bit_count
    sum_growth = PACKED_BITS.gradient_sum - PACKED_BITS.gradient
    large_fraction = max(1 - SMALL_DENSE_ROW_COUNT / max(profile.layouts[-1].row_count, 1), 0)
    saved_bits = large_fraction * (PACKED_BITS.dense_gradient - LARGE_DENSE_GRADIENT_BITS)
    exchange_bits = profile.job.training.exchange_bits
    row_bits = exchange_bits and exchange_bits + 8 / COLUMN_BLOCK_WIDTH  # With block exponents.
    return PACKED_BITS._replace(
        weight=row_bits or PACKED_BITS.weight,
        pooled=row_bits or PACKED_BITS.pooled,
        gradient=gradient,
        gradient_sum=gradient + sum_growth,
        dense_gradient=PACKED_BITS.dense_gradient - saved_bits,
    )


def count_single_row_parts(
    profile: AccessProfile, shapes: ShardShapes, lookup_shares: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the pooled bags with one row in each shard, and their distinct rows per relay."""
    counts, shares = np.zeros(len(lookup_shares)), np.minimum(lookup_shares[shapes.is_pooled], 1)
    tables = shapes.table_indices[shapes.is_pooled]
    lengths, shares = np.maximum(profile.bag_lengths[tables], 1), shares[:, None]
    probabilities = lengths * shares * (1 - shares) ** (lengths - 1)
    counts[shapes.is_pooled] = (profile.bag_counts[tables] * probabilities).sum(axis=1)
    lookups = np.maximum(shapes.sharded_counts[:, LOOKUPS], 1e-30)
    repeated_fractions = np.maximum(1 - shapes.sharded_counts[:, REQUESTS] / lookups, 0)
    return counts, counts * (1 - repeated_fractions * (counts / lookups) ** THINNING_EXPONENT)


def count_bag_requests(
    profile: AccessProfile, tables: IntArray, lookup_shares: FloatArray
) -> FloatArray:
    """A pooled bag needs a request unless all of its IDs miss the shard."""
    miss_probabilities = np.maximum(1 - lookup_shares, 0)[:, None] ** profile.bag_lengths[tables]
    return (profile.bag_counts[tables] * (1 - miss_probabilities)).sum(1)


def compute_slot_bytes(profile: AccessProfile, row_bytes: FloatArray | int) -> FloatArray:
    """Return the memory that relocation adds to a row.

    A restore first takes the part of the snapshot buffer that is not resident.
    """
    spare_bytes = profile.job.commit.buffer_fraction * (1 - RESIDENT_BUFFER_FRACTION) * row_bytes
    return DIRECTORY_ENTRY_BYTES + np.maximum(RESTORED_SLOT_BYTES - spare_bytes, 0)


def compute_shard_loads(profile: AccessProfile, shapes: ShardShapes, is_packed: bool) -> ShardLoads:
    tables, columns = shapes.table_indices, shapes.column_counts
    sharded, replicated = shapes.sharded_counts, shapes.replicated_counts
    is_trained = ~profile.is_frozen[tables]

    lookup_shares = sharded[:, LOOKUPS] / np.maximum(profile.access_counts[tables, LOOKUPS], 1e-30)
    bag_requests = count_bag_requests(profile, tables, lookup_shares) * shapes.is_pooled
    bag_lookups = sharded[:, LOOKUPS] * (1 - profile.per_id_fractions[tables]) * shapes.is_pooled
    row_lookups = sharded[:, LOOKUPS] - bag_lookups
    row_requests = np.minimum(sharded[:, REQUESTS], row_lookups)
    repeated_requests = np.minimum(sharded[:, REPEATED_REQUESTS], row_requests)
    if profile.counts_relays:
        single_counts, distinct_counts = count_single_row_parts(profile, shapes, lookup_shares)
        bag_requests, bag_lookups = bag_requests - single_counts, bag_lookups - single_counts
        row_requests = row_requests + distinct_counts
        repeated_requests += (single_counts - distinct_counts) / REPEATS_PER_SHARED_ROW
    reply_count = bag_requests + row_requests
    served_rows = bag_lookups + row_requests

    gradient_count = (reply_count + replicated[:, REQUESTS]) * is_trained
    gradient_sum_count = (repeated_requests + replicated[:, REPEATED_REQUESTS]) * is_trained
    gradient_rows = (served_rows + replicated[:, REQUESTS]) * is_trained
    request_counts = np.maximum(reply_count, gradient_count)
    requested_rows = np.maximum(served_rows, gradient_rows)
    replica_updates = replicated[:, UPDATES] * is_trained
    updates = sharded[:, UPDATES] * is_trained + replica_updates

    bits = get_value_bits(profile, is_packed)
    weight, pooled, gradient, gradient_sum, moved_weight = (
        VECTOR_HEADER_BYTES + value_bits * columns / 8 for value_bits in bits[:5]
    )
    weight_words = columns
    if (is_block16 := profile.is_block16[tables]).any():
        words = np.minimum(count_block16_words(columns), columns)
        weight_words = np.where(is_block16, words, columns)
        weight = np.minimum(weight, VECTOR_HEADER_BYTES + 4 * weight_words)
        moved_weight = np.minimum(moved_weight, VECTOR_HEADER_BYTES + 4 * weight_words)
        sum_bytes = VECTOR_HEADER_BYTES + BLOCK16_SUM_BITS * columns / 8
        pooled = np.where(is_block16 & is_packed, np.minimum(pooled, sum_bytes), pooled)
    row_state_widths, column_state_widths = profile.state_widths[:, tables]
    peer_counts = (shapes.column_block_counts - 1) * (row_state_widths > 0)
    # As `exchange.block_sums`: the rows whose only gradient is that of one bag share their sums.
    single_rows = np.minimum(updates * profile.single_update_fractions[tables], bag_lookups)
    bag_sizes = np.maximum(bag_lookups / np.maximum(bag_requests, 1e-30), 1)
    missed_fractions = (1 - single_rows / np.maximum(bag_lookups, 1e-30)) ** bag_sizes
    grouped_share = np.maximum(1 - shapes.column_block_counts / profile.host_count, 0)
    saved_rows = np.maximum(single_rows - bag_requests * (1 - missed_fractions), 0)
    group_counts = updates - saved_rows * grouped_share * (not profile.counts_relays)
    block_sum_bytes = (
        group_counts * peer_counts * BLOCK_SUM_BYTES * np.ceil(columns / COLUMN_BLOCK_WIDTH)
    )

    constants, operation_seconds = profile.cluster.constants, profile.kernel_times.operation_seconds
    read, copy, encode, decode, update = profile.get_row_times(columns)
    encode = encode if is_packed else copy
    # A host reads its own rows directly, without requests or deduplication.
    remote_share = profile.remote_share
    lookups = sharded[:, LOOKUPS] + replicated[:, LOOKUPS]
    local_lookups = lookups * (1 - remote_share)
    # A row that a step uses several times is mostly read from a cache.
    first_counts = np.minimum((sharded + replicated)[:, UPDATES], lookups)
    first_fractions = first_counts / np.maximum(lookups, 1e-30)
    read *= first_fractions + (1 - first_fractions) * constants.cached_read_factor
    indexed_rows = remote_share * requested_rows + local_lookups * is_trained
    remote_addends = remote_share * (bag_requests + row_lookups + replicated[:, LOOKUPS])
    reply_seconds = remote_share * ((served_rows - reply_count) * read + reply_count * encode)
    pooling_seconds = local_lookups * read + remote_addends * decode
    gradient_seconds = remote_share * gradient_count * (encode - decode)
    gradient_seconds += remote_addends * is_trained * decode
    # Block sums need another pass over the gradients.
    added_counts = indexed_rows * is_trained * np.where(peer_counts > 0, 2, 1) - updates
    update_seconds = (
        updates * update + constants.addend_factor * np.maximum(added_counts, 0) * decode
    )
    update_seconds += replica_updates * read
    request_operations = constants.request_operations * (profile.host_count > 1)
    requester_index_seconds = operation_seconds * (
        constants.lookup_operations * lookups + request_operations * request_counts
    )
    requester_index_seconds += replica_updates * profile.host_count * read
    owner_index_seconds = constants.owner_index_operations * operation_seconds * indexed_rows

    # A row that k hosts need moves to one of them unless it is there, and serves the other k - 1.
    moving = shapes.relocated_fractions
    shared_count = np.maximum(row_requests - updates, 0)
    move_count = np.maximum(updates - row_requests / profile.host_count, 0)
    shared_sum_count = np.minimum(remote_share**2 * repeated_requests, shared_count)
    shared_row_bytes = moving * (
        shared_count * (weight + gradient) + shared_sum_count * (gradient_sum - gradient)
    )
    move_bytes = moving * move_count * (moved_weight + MOVED_STATE_BYTES + ID_BYTES)
    location_bytes = moving * row_requests * remote_share * LOCATION_BYTES
    # The work for a row that moves is spread like the samples, apart from the directory.
    moved_seconds = (shared_count * 2 + move_count) * encode + move_count * (decode + read)
    gradient_seconds += moving * (constants.move_factor * moved_seconds - gradient_seconds)
    requester_index_seconds += moving * owner_index_seconds
    owner_index_seconds *= 1 - moving
    directory_seconds = constants.relocation_operations * operation_seconds * row_requests
    owner_index_seconds += (moving > 0) * directory_seconds

    # A host lists its own rows without deduplication, and by bag if it has the whole table.
    is_whole = shapes.row_counts == profile.row_counts[tables]
    local_shares = lookups / np.maximum(profile.access_counts[tables, LOOKUPS], 1e-30)
    local_bags = count_bag_requests(profile, tables, local_shares)
    local_bags += lookups * profile.per_id_fractions[tables]
    local_requests = np.where(is_whole | shapes.is_pooled, local_bags, lookups)
    gradient_bytes = gradient_count * gradient + gradient_sum_count * (gradient_sum - gradient)
    state_widths = row_state_widths + column_state_widths * columns
    row_bytes = 4 * (weight_words + state_widths)
    value_bytes = shapes.row_counts * row_bytes
    bookkeeping_bytes = BOOKKEEPING_BYTES + compute_slot_bytes(profile, row_bytes) * (moving > 0)
    is_replicated = (replicated[:, LOOKUPS] > 0) & (sharded[:, LOOKUPS] == 0)
    return ShardLoads(
        reply_bytes=(bag_requests * pooled + row_requests * weight) * (1 - moving),
        gradient_bytes=gradient_bytes * (1 - moving),
        id_bytes=ID_BYTES * requested_rows + REQUEST_BYTES * request_counts,
        replica_update_bytes=replica_updates * (REPLICA_HEADER_BYTES + bits.replica * columns / 8),
        copy_list_bytes=COPY_LIST_BYTES * shapes.row_counts * is_replicated,
        block_sum_bytes=block_sum_bytes,
        relocated_bytes=shared_row_bytes + move_bytes + location_bytes,
        shared_row_bytes=shared_row_bytes,
        late_move_bytes=move_bytes * profile.repeated_update_fractions[tables],
        owner_index_seconds=owner_index_seconds,
        reply_seconds=constants.encode_factor * reply_seconds * (1 - moving),
        update_seconds=constants.update_factor * update_seconds * (1 - moving),
        requester_index_seconds=requester_index_seconds,
        pooling_seconds=constants.pooling_factor * pooling_seconds,
        gradient_seconds=constants.encode_factor * gradient_seconds,
        relocated_row_update_seconds=constants.update_factor * update_seconds * moving,
        lookup_counts=lookups,
        local_request_counts=local_requests * is_trained,
        request_counts=request_counts,
        served_row_counts=requested_rows,
        updated_row_counts=updates,
        value_bytes=value_bytes,
        stored_bytes=value_bytes + shapes.row_counts * bookkeeping_bytes,
        pre_image_bytes=(updates - moving * move_count) * 4 * (weight_words + state_widths),
    )


def split_access_counts(
    profile: AccessProfile,
    tables: Sequence[TablePlan],
    block_tables: IntArray,
    row_counts: IntArray,
) -> FloatArray:
    """Return [sharded or replicated, row block, access count column] for all tables in order.

    Each hot row counts for the block that contains it. The rest is spread evenly over the rows.
    """
    hot_tables = np.repeat(np.arange(len(tables)), np.diff(profile.hot_row_starts))
    is_replicated = np.array([table.is_replicated for table in tables], np.int64)
    positions, has_replica = profile.hot_rows.copy(), is_replicated[hot_tables]
    for index, table in enumerate(tables):
        if len(table.position_boundaries) > 2 or table.hot_rows:
            rows = slice(*profile.hot_row_starts[index : index + 2])
            if table.hot_rows:
                has_replica[rows] |= np.isin(positions[rows], table.hot_rows)
            row_count = table.position_boundaries[-1]
            positions[rows] = permute_rows(positions[rows], table.row_multiplier, row_count)
    positions += (profile.row_counts.cumsum() - profile.row_counts)[hot_tables]
    hot_blocks = np.searchsorted(row_counts.cumsum(), positions, side="right")
    counts = np.zeros((2, len(row_counts), UPDATES + 1))
    fractions = row_counts / profile.row_counts[block_tables]
    cold_counts = fractions[:, None] * profile.cold_access_counts[block_tables]
    counts[is_replicated[block_tables], np.arange(len(row_counts))] = cold_counts
    np.add.at(counts, (has_replica, hot_blocks), profile.hot_access_counts)
    return counts


def build_shard_shapes(
    profile: AccessProfile, tables: Sequence[TablePlan], relocation_pool_row_count: int = 0
) -> ShardShapes:
    """Describe the shards of the embedding tables, in the order of `Plan.iterate_shards`."""
    block_row_counts: list[int] = []
    column_counts: list[int] = []
    for table in tables:
        rows, columns = table.position_boundaries, table.column_boundaries
        block_row_counts += map(int.__sub__, rows[1:], rows)
        column_counts += [*map(int.__sub__, columns[1:], columns)] * (len(rows) - 1)
    block_counts = [len(table.position_boundaries) - 1 for table in tables]
    block_tables = np.repeat(np.arange(len(tables)), block_counts)
    widths = np.array([table.column_block_count for table in tables])[block_tables]
    table_indices, row_counts = block_tables.repeat(widths), np.repeat(block_row_counts, widths)
    counts = split_access_counts(profile, tables, block_tables, np.array(block_row_counts))
    sharded_counts, replicated_counts = counts.repeat(widths, axis=1)
    is_relocated = np.array([table.is_relocated for table in tables])
    pool_fraction = relocation_pool_row_count and relocation_pool_row_count / max(
        SLOT_REUSE_STEP_COUNT * profile.count_moved_rows(tables), 1
    )
    return ShardShapes(
        table_indices=table_indices,
        is_pooled=np.array([table.scheme == "pooled" for table in tables])[table_indices],
        row_counts=np.array(row_counts, np.float64),
        column_counts=np.array(column_counts, np.float64),
        column_block_counts=widths.repeat(widths),
        sharded_counts=sharded_counts,
        replicated_counts=replicated_counts,
        relocated_fractions=is_relocated[table_indices] * min(pool_fraction, 1.0),
    )


def get_shard_hosts(tables: Sequence[TablePlan]) -> IntArray:
    return np.array([host_index for table in tables for host_index in table.hosts], np.int64)
