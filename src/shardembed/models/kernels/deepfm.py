"""The group sums and the factorization machine term of DeepFM, over the non-empty bags.

Vectors are visited group by group, so that the sums of one group stay in the L1 cache. The backward
pass visits them in reverse, and so begins with those that are still cached.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.models.kernels.network import (
    MASK_BITS,
    MicroBatch,
    count_tiles,
    get_block,
    get_network,
    get_row_offset,
)
from shardembed.numerics.codec import prefetch_range
from shardembed.numerics.factored_gradients import combine_factors
from shardembed.numerics.gradients import round_vector
from shardembed.system.addresses import Address

# One vector, in the order of the visits.
VISIT = np.dtype([("vector", np.uint32), ("sample", np.uint32), ("group", np.uint32)])
VECTOR_PREFETCH_DISTANCE = 16
SQUARE_BYTES = 4 * LANE_COUNT


@inline_kernel
def clear_group_sums(batch: MicroBatch) -> None:
    network, block = get_network(batch), get_block(batch, 0)
    for tile in range(count_tiles(batch.sample_count)):
        offset, float_count = tile * network.tile_bytes, network.group_count * block.width
        sums = batch.activations + offset + block.values
        view_memory(sums, MASK_BITS * float_count, np.float32).fill(0)
        squares = batch.gradients + offset + network.squares
        view_memory(squares, MASK_BITS * LANE_COUNT, np.float32).fill(0)


@kernel
def start_group_sums(
    batch: MicroBatch, vector_starts: NDArray[np.int64], sample_indices: NDArray[np.int32]
) -> NDArray[Any]:
    """Clear the sums, and return one VISIT for each vector."""
    network, visits, count = get_network(batch), np.empty(len(sample_indices), VISIT), 0
    for group in range(network.group_count):
        for feature in range(group, len(vector_starts) - 1, network.group_count):
            for vector in range(vector_starts[feature], vector_starts[feature + 1]):
                visit, sample = visits[np.uint64(count)], sample_indices[np.uint64(vector)]
                visit.vector, visit.sample, visit.group = vector, sample, group
                count += 1
    clear_group_sums(batch)
    return visits


class GroupRows(NamedTuple):
    """The addresses of the first sample's rows, for the activations or for their gradients."""

    groups: Address  # That of the first group.
    totals: Address
    squares: Address
    tile_bytes: int


@inline_kernel
def locate_group_rows(batch: MicroBatch, memory: Address) -> GroupRows:
    network = get_network(batch)
    shared = batch.gradients + network.totals, batch.gradients + network.squares
    return GroupRows(memory + get_block(batch, 0).values, *shared, network.tile_bytes)


@inline_kernel
def locate_sample_rows(
    rows: GroupRows, width: int, sample: int, group: int
) -> tuple[int, int, int]:
    """Return the addresses of a sample's row of `group`, of its total and of its squares."""
    offset = get_row_offset(rows.tile_bytes, 4 * width, sample)
    squares = rows.squares + get_row_offset(rows.tile_bytes, SQUARE_BYTES, sample)
    return rows.groups + group * MASK_BITS * 4 * width + offset, rows.totals + offset, squares


@inline_kernel
def add_group_vector(rows: GroupRows, width: int, source: Address, sample: int, group: int) -> None:
    """Add a vector to the sum of its group, and its squares to its sample's."""
    target, _, square_address = locate_sample_rows(rows, width, sample, group)
    square = simd.load(square_address, np.float32)
    for column in range(0, width, LANE_COUNT):
        vector = simd.load_prefix(source + 4 * column, np.float32, width - column)
        total = simd.load_prefix(target + 4 * column, np.float32, width - column)
        simd.store_prefix(target + 4 * column, total + vector, width - column)
        square += vector * vector
    simd.store(square_address, square)


@kernel
def add_group_vectors(batch: MicroBatch, values: int, visits: NDArray[Any]) -> None:
    rows, width = locate_group_rows(batch, batch.activations), get_block(batch, 0).width
    for index in range(len(visits)):
        visit = visits[index]
        vector = (values + 4 * visit.vector * width, np.int64(visit.sample), np.int64(visit.group))
        if width == WIDE_LANE_COUNT:
            upcoming = visits[min(index + VECTOR_PREFETCH_DISTANCE, len(visits) - 1)]
            prefetch_range(values + 4 * upcoming.vector * width, 4 * WIDE_LANE_COUNT)
            add_group_vector(rows, WIDE_LANE_COUNT, *vector)
        else:
            add_group_vector(rows, width, *vector)


@kernel
def add_interactions(batch: MicroBatch, logits: NDArray[np.float32]) -> None:
    """Write the sum of all groups, and add the factorization machine term to `logits`."""
    network, block = get_network(batch), get_block(batch, 0)
    width, group_bytes = block.width, MASK_BITS * block.row_bytes
    for sample in range(batch.sample_count):
        offset = network.squares + get_row_offset(network.tile_bytes, SQUARE_BYTES, sample)
        square = simd.load(batch.gradients + offset, np.float32)
        difference = simd.convert(square, np.float64) * -1.0
        offset = get_row_offset(network.tile_bytes, block.row_bytes, sample)
        sums = batch.activations + block.values + offset
        for column in range(0, width, LANE_COUNT):
            total = simd.broadcast(0, np.float32)
            for group in range(network.group_count):
                address = sums + group * group_bytes + 4 * column
                total += simd.load_prefix(address, np.float32, width - column)
            target = batch.gradients + network.totals + offset + 4 * column
            simd.store_prefix(target, total, width - column)
            wide = simd.convert(total, np.float64)
            difference += wide * wide
        for label in range(logits.shape[1]):
            logits[sample, label] += np.float32(0.5 * simd.reduce_sum(difference))


@inline_kernel
def write_vector_gradient(
    lanes: simd.Vector,
    width: int,
    addresses: tuple[int, int, int, int, int],
    factor: np.float32,
    bit_count: int,
) -> bool:
    """Return the result of `round_vector`, or False if `bit_count` is 0."""
    source, shared, total, target, upcoming = addresses
    prefetch_range(upcoming, 4 * width)
    combine_factors(lanes, width, source, shared, total, target, factor)
    return bit_count != 0 and round_vector(lanes, target, width, bit_count)


@kernel
def compute_vector_gradients(
    batch: MicroBatch,
    values: int,
    visits: NDArray[Any],
    interaction_gradients: NDArray[np.float32],
    gradients: int,
    bit_count: int,
) -> bool:
    """Write the gradient of each vector to the address `gradients`, which may be `values`.

    Unless `bit_count` is 0, they are rounded here, which saves a pass over memory. Return whether
    they are rounded and finite.
    """
    network, block = get_network(batch), get_block(batch, 0)
    width, row_bytes, tile_bytes = block.width, block.row_bytes, network.tile_bytes
    shared, totals = batch.gradients + block.values, batch.gradients + network.totals
    is_rounded = True
    for index in range(len(visits) - 1, -1, -1):
        visit = visits[np.uint64(index)]
        offset = get_row_offset(tile_bytes, row_bytes, np.int64(visit.sample))
        addresses = (
            values + visit.vector * row_bytes,
            shared + visit.group * MASK_BITS * row_bytes + offset,
            totals + offset,
            gradients + visit.vector * row_bytes,
            values + visits[np.uint64(max(index - VECTOR_PREFETCH_DISTANCE, 0))].vector * row_bytes,
        )
        rest = (addresses, interaction_gradients[visit.sample], bit_count)
        if width == WIDE_LANE_COUNT:
            is_rounded &= write_vector_gradient(simd.get_wide_lanes(), WIDE_LANE_COUNT, *rest)
        elif width == LANE_COUNT:
            is_rounded &= write_vector_gradient(simd.get_narrow_lanes(), LANE_COUNT, *rest)
        else:
            is_rounded &= write_vector_gradient(simd.get_narrow_lanes(), width, *rest)
    return is_rounded
