"""The header of a chunk and the positions of its rows. See docs/commit-format.md."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel

# The first uint16 of a header. A chunk of the commit formats 1 to 3 has no header, and begins with
# the position 0: as an odd byte of a bitmap, or as a uint32.
CHUNK_TAG = 4
# After the tag, an int16 exponent of `format.differences` and the uint32 size of the positions.
EXPONENT_OFFSET, POSITION_SIZE_OFFSET, HEADER_BYTES = 2, 4, 8
MAX_GAP_BITS = 28


@inline_kernel
def has_header(encoded: NDArray[np.uint8]) -> bool:
    return len(encoded) >= HEADER_BYTES and encoded[0] == CHUNK_TAG and encoded[1] == 0


@inline_kernel
def write_positions(positions: NDArray[np.int64], exponent: int, output: NDArray[np.uint8]) -> int:
    """Write the header and increasing `positions`, relative to the first. Return their size."""
    bitmap_stop, offset = HEADER_BYTES + (positions[-1] - positions[0] + 8 >> 3), HEADER_BYTES
    previous = positions[0] - 1
    for position in positions:
        gap, previous = position - previous - 1, position
        while gap > 0x7F:
            output[offset], offset, gap = gap & 0x7F | 0x80, offset + 1, gap >> 7
        output[offset], offset = gap, offset + 1
    if offset >= bitmap_stop:
        output[HEADER_BYTES:bitmap_stop], offset = 0, bitmap_stop
        for position in positions:
            bit = position - positions[0]
            output[HEADER_BYTES + (bit >> 3)] |= 1 << (bit & 7)
    address = simd.get_address(output)
    simd.store(address, np.uint16(CHUNK_TAG))
    simd.store(address + EXPONENT_OFFSET, np.int16(exponent))
    simd.store(address + POSITION_SIZE_OFFSET, np.uint32(offset - HEADER_BYTES))
    return offset


@inline_kernel
def read_bitmap(bitmap: NDArray[np.uint8], positions: NDArray[np.int64]) -> bool:
    count = 0
    for index in range(len(bitmap)):
        bits = np.int64(bitmap[index])
        while bits and count < len(positions):
            positions[count] = 8 * index + simd.count_trailing_zeros(bits)
            bits, count = bits & bits - 1, count + 1
    return count == len(positions)


@inline_kernel
def read_gaps(gaps: NDArray[np.uint8], positions: NDArray[np.int64]) -> bool:
    position, shift, count = 0, 0, 0
    for byte in gaps:
        if count == len(positions) or shift == MAX_GAP_BITS:
            return False
        position, shift = position + ((int(byte) & 0x7F) << shift), shift + 7
        if byte <= 0x7F:
            positions[count], position, shift, count = position, position + 1, 0, count + 1
    return count == len(positions)


@inline_kernel
def read_positions(encoded: NDArray[np.uint8], span: int, positions: NDArray[np.int64]) -> int:
    """Fill `positions`, which increase and are below `span`. Return their end offset, or -1."""
    address, count = simd.get_address(encoded), len(positions)
    if has_header(encoded):
        size = simd.load_scalar(address + POSITION_SIZE_OFFSET, np.uint32) & 0xFFFFFFFF
        start, stop, is_bitmap = HEADER_BYTES, HEADER_BYTES + size, size >= span + 7 >> 3
    else:
        start, stop = 0, 4 * min(span + 31 >> 5, count)
        is_bitmap = stop < 4 * count
    if stop > len(encoded):
        return -1
    if is_bitmap:
        is_valid = read_bitmap(encoded[start:stop], positions)
    elif start:
        is_valid = read_gaps(encoded[start:stop], positions)
    else:
        is_valid = True
        for row in range(count):
            positions[row] = simd.load_scalar(address + 4 * row, np.uint32) & 0xFFFFFFFF
            is_valid &= row == 0 or positions[row] > positions[row - 1]
    return stop if is_valid and positions[-1] < span else -1
