"""The encoding of rows in commit files, and their placement in a shard.

A chunk is positions, optimizer state and weights; see docs/commit-format.md. Each function handles
a whole chunk, because threads that release the GIL many times per chunk spend their time waking.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.differences import decode_differences, get_difference_size
from shardembed.checkpoint.format.positions import EXPONENT_OFFSET, has_header, read_positions
from shardembed.config.tables import BLOCK16_HEADER
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.jit.system_calls import call_mempcpy
from shardembed.numerics import codec
from shardembed.numerics.bit_groups import OVERRUN_BYTES
from shardembed.numerics.row_format import write_columns
from shardembed.numerics.rows import multiply_modulo, write_initial_rows
from shardembed.system.addresses import Address

NEGATIVE_ZERO_BITS = 0x80000000
PREFETCH_DISTANCE = 12
# The first byte of a packed row that is not stored as differences. CODEC_TAG precedes a header.
CODEC_TAG, BLOCK16_TAG = 0xFE, 0xFF


class ChunkRows(NamedTuple):
    positions: NDArray[np.int64]  # Strictly increasing.
    weights: NDArray[np.float32]
    state: NDArray[np.float32]


class SeededValues(NamedTuple):
    """The row at position `p` has the ID `p * inverse_multiplier % table_row_count`."""

    inverse_multiplier: int
    table_row_count: int
    initializer: tuple[int, int, int, float, float]  # The last arguments of `write_initial_rows`.
    scratch: NDArray[np.float32]


@inline_kernel
def copy_words(target: int, source: int, count: int) -> None:
    if count == 1:  # A masked access would wait for the next cache line too.
        simd.store(target, simd.load_scalar(source, np.uint32))
        return
    for index in range(0, count, LANE_COUNT):
        words = simd.load_prefix(source + 4 * index, np.uint32, count - index)
        simd.store_prefix(target + 4 * index, words, count - index)


@inline_kernel
def has_negative_zero(address: Address, width: int) -> bool:
    other_lanes = 0xFFFF
    for column in range(0, width, LANE_COUNT):
        bits = simd.load_prefix(address + 4 * column, np.uint32, width - column)
        other_lanes &= simd.extract_mask(bits ^ NEGATIVE_ZERO_BITS)
    return other_lanes != 0xFFFF


@inline_kernel
def pack_weights(lanes: simd.Vector, source: int, target: int, width: int) -> int:
    is_packable = not has_negative_zero(source, width)  # The codec drops its sign.
    return codec.encode_float32(lanes, source, target, width, is_packable, is_stored=True)


@inline_kernel
def encode_weights(source: int, width: int, target: int) -> int:
    """Write one packed row's float32 weights with their tag and header. Return the size."""
    if width == simd.WIDE_LANE_COUNT:
        header = pack_weights(simd.get_wide_lanes(), source, target + 3, simd.WIDE_LANE_COUNT)
    else:
        header = pack_weights(simd.get_narrow_lanes(), source, target + 3, width)
    simd.store(target, np.uint8(CODEC_TAG))
    simd.store(target + 1, np.uint16(header))
    return 3 + codec.get_encoded_size(header, width)


@inline_kernel
def copy_block16(source: int, width: int, target: int) -> int:
    """Do as `encode_weights` for a block16 row, which is stored as it is."""
    simd.store(target, np.uint8(BLOCK16_TAG))
    size = codec.get_encoded_size(np.int64(BLOCK16_HEADER), width)
    call_mempcpy(target + 1, source, size)
    return 1 + size


@inline_kernel
def unpack_weights(
    lanes: simd.Vector, source: int, header: int, target: int, width: int, scratch: int
) -> None:
    if not codec.decode_float32(lanes, source, header, target, width, is_stored=True):
        codec.add_vector(lanes, scratch, source, header, width, True, is_stored=True)
        codec.write_float32(lanes, scratch, target, width)


@inline_kernel
def decode_difference_rows(
    sources: NDArray[np.int64], exponent: int, seeded: SeededValues, rows: ChunkRows
) -> None:
    """Decode each of `rows` whose address in `sources` is not 0."""
    indices, scratch, width = np.flatnonzero(sources), seeded.scratch, rows.weights.shape[1]
    row_ids, weights = rows.positions[indices], simd.get_address(rows.weights)
    for row in range(len(row_ids)):
        position = row_ids[row]
        row_ids[row] = multiply_modulo(position, seeded.inverse_multiplier, seeded.table_row_count)
    for start in range(0, len(indices), len(scratch)):
        write_initial_rows(scratch, row_ids[start : start + len(scratch)], *seeded.initializer)
        for row in range(min(len(scratch), len(indices) - start)):
            index, values = indices[start + row], simd.get_address(scratch) + 4 * row * width
            decode_differences(sources[index], values, width, exponent, weights + 4 * index * width)


@kernel
def decode_rows(
    encoded: NDArray[np.uint8],
    position_start: int,
    span: int,
    row_count: int,
    is_packed: bool,
    scratch: NDArray[np.float64],
    seeded: SeededValues,
    rows: ChunkRows,
) -> bool:
    """Fill `rows` from a chunk of `row_count` rows. Return whether it is valid and has them all.

    The positions of `rows` are an input, unless the first is negative. Then all rows are decoded.
    """
    positions, weights, state = rows
    width, state_width, is_complete = weights.shape[1], state.shape[1], positions[0] < 0
    address, scratch_address = simd.get_address(encoded), simd.get_address(scratch)
    stored_positions = np.empty(row_count, np.int64)
    state_offset = read_positions(encoded, span, stored_positions)
    # Until commit format 3, the headers of all packed rows precede the rows, which have no tags.
    has_tags = is_packed and has_header(encoded)
    header_offset, stop = state_offset + 4 * row_count * state_width, len(encoded)
    count, offset = 0, header_offset + 2 * row_count * (is_packed and not has_tags)
    stop -= OVERRUN_BYTES * has_tags
    if state_offset < 0 or offset > stop:
        return False
    difference_sources = np.zeros(len(positions), np.int64)
    for row in range(row_count):
        header, tag = np.int64(codec.FLOAT32_HEADER), np.int64(CODEC_TAG)
        if has_tags:
            tag, header = np.int64(encoded[offset]), np.int64(BLOCK16_HEADER)
            if tag == CODEC_TAG:
                header = np.int64(simd.load_scalar(address + offset + 1, np.uint16))
            offset += 3 if tag == CODEC_TAG else int(tag == BLOCK16_TAG)
        elif is_packed:
            header = np.int64(simd.load_scalar(address + header_offset + 2 * row, np.uint16))
        size = codec.get_encoded_size(header, width)
        if tag < CODEC_TAG:
            size = get_difference_size(address + offset, width, stop - offset)
        is_header_invalid = 0 < header & codec.BIT_COUNT_MASK < codec.MIN_BIT_COUNT
        is_header_invalid &= header != BLOCK16_HEADER
        if is_header_invalid or not 0 <= size <= stop - offset:
            return False
        source, offset = address + offset, offset + size
        if count == len(positions):
            continue
        if is_complete:
            positions[count] = position_start + stored_positions[row]
        elif positions[count] != position_start + stored_positions[row]:
            continue
        target = simd.get_address(state) + 4 * count * state_width
        copy_words(target, address + state_offset + 4 * row * state_width, state_width)
        target = simd.get_address(weights) + 4 * count * width
        if tag < CODEC_TAG:
            difference_sources[count] = source
        elif is_packed:
            unpack_weights(simd.get_narrow_lanes(), source, header, target, width, scratch_address)
        else:
            copy_words(target, source, width)
        count += 1
    if has_tags:
        exponent = np.int64(simd.load_scalar(address + EXPONENT_OFFSET, np.int16))
        if abs(exponent) > codec.MAX_FLOAT32_EXPONENT:
            return False
        decode_difference_rows(difference_sources, exponent, seeded, rows)
    return offset == stop and count == len(positions)


class ShardTarget(NamedTuple):
    """A shard, and how a chunk maps to it."""

    weights: NDArray[np.float32]
    state: NDArray[np.float32]
    versions: NDArray[np.int32]
    is_stale: NDArray[np.bool_]
    # A chunk's position p is the local row `p * multiplier % modulus - position_start`.
    multiplier: int
    modulus: int
    position_start: int
    # The shard's first column minus the chunk's.
    column_shift: int
    column_count: int
    weight_header: int
    is_state_row_wise: bool


@kernel
def select_positions(
    encoded: NDArray[np.uint8],
    position_start: int,
    span: int,
    target: ShardTarget,
    only_stale: bool,
    keeps_loaded_rows: bool,
    positions: NDArray[np.int64],
) -> int:
    """List the positions of a chunk whose rows the shard needs. Return their count, or -1.

    `positions` has one element per row of the chunk. A stale row with a version has been loaded.
    """
    if read_positions(encoded, span, positions) < 0:
        return -1
    count = 0
    for index in range(len(positions)):
        position = positions[index]
        row = multiply_modulo(position_start + position, target.multiplier, target.modulus)
        row -= target.position_start
        if 0 <= row < len(target.versions):
            is_loaded = keeps_loaded_rows and target.versions[row] != 0
            positions[count] = position_start + position
            count += not is_loaded if target.is_stale[row] else not only_stale
    return count


@kernel
def place_rows(rows: ChunkRows, target: ShardTarget, version: int) -> None:
    """Copy the columns that the shard has, give the rows `version`, and mark them stale."""
    positions, weights, state = rows
    target_weights, target_state, versions, is_stale = target[:4]
    source_width, target_width = weights.shape[1], target.column_count
    source_column, target_column = max(0, target.column_shift), max(0, -target.column_shift)
    count = min(source_width - source_column, target_width - target_column)
    slot_count = 0 if target.is_state_row_wise else state.shape[1] // source_width
    weight_address, row_bytes = simd.get_address(target_weights), target_weights.strides[0]
    columns = target.weight_header, target_column, target_width
    prefetch_offset = (2 if target.weight_header else 4) * target_column
    for index in range(len(positions)):
        ahead = positions[min(index + PREFETCH_DISTANCE, len(positions) - 1)]
        row = multiply_modulo(ahead, target.multiplier, target.modulus) - target.position_start
        codec.prefetch_range(
            weight_address + row * row_bytes + prefetch_offset, min(4 * count, row_bytes, 1024)
        )
        row = multiply_modulo(positions[index], target.multiplier, target.modulus)
        row -= target.position_start
        source = simd.get_address(weights) + 4 * (index * source_width + source_column)
        address = weight_address + row * row_bytes
        write_columns(simd.get_narrow_lanes(), source, count, address, *columns)
        if target.is_state_row_wise:
            target_state[row, 0] = state[index, 0]
        for slot in range(slot_count):
            source_offset = (index * slot_count + slot) * source_width + source_column
            target_offset = (row * slot_count + slot) * target_width + target_column
            copy_words(
                simd.get_address(target_state) + 4 * target_offset,
                simd.get_address(state) + 4 * source_offset,
                count,
            )
        versions[row], is_stale[row] = version, True
