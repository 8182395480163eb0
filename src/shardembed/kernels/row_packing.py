"""Matrices of grid-rounded weights in the packed encoding of `codec`.

The encoding is one uint16 header per row, followed by the encoded rows.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.kernels import codec, simd
from shardembed.kernels.compilation import kernel
from shardembed.kernels.simd import LANE_COUNT

NEGATIVE_ZERO_BITS = 0x80000000


@kernel
def pack_rows(weights: NDArray[np.float32], output: NDArray[np.uint8]) -> int:
    """Return the bytes written to `output`, at most `2 + 4 * width` per row."""
    row_count, width = weights.shape
    scratch = np.zeros(width + LANE_COUNT, np.float64)
    scratch_address, output_address = simd.get_address(scratch), simd.get_address(output)
    offset = 2 * row_count
    for row in range(row_count):
        address = simd.get_address(weights) + 4 * row * width
        # The packed encoding loses the sign of -0.0, so a row that has one stays in float32.
        other_lanes = 0xFFFF
        for column in range(0, width, LANE_COUNT):
            bits = simd.load_prefix(address + 4 * column, np.uint32, width - column)
            other_lanes &= simd.extract_mask(bits ^ NEGATIVE_ZERO_BITS)
        codec.add_vector(scratch_address, address, codec.FLOAT32_HEADER, width, True)
        header = codec.encode_vector(
            scratch_address, output_address + offset, width, other_lanes == 0xFFFF
        )
        simd.store(output_address + 2 * row, np.uint16(header))
        offset += codec.get_encoded_size(header, width)
    scratch[0] = 0  # Keeps the array alive while its address is in use.
    return offset


@kernel
def unpack_rows(encoded: NDArray[np.uint8], weights: NDArray[np.float32]) -> bool:
    """Fill `weights`, and return whether `encoded` is a valid encoding of exactly that size."""
    row_count, width = weights.shape
    scratch = np.zeros(width + LANE_COUNT, np.float64)
    scratch_address, address = simd.get_address(scratch), simd.get_address(encoded)
    offset = 2 * row_count
    if offset > len(encoded):
        return False
    for row in range(row_count):
        header = np.int64(simd.load_scalar(address + 2 * row, np.uint16))
        size = codec.get_encoded_size(header, width)
        is_header_valid = not 0 < header & codec.BIT_COUNT_MASK < codec.MIN_BIT_COUNT
        if not is_header_valid or offset + size > len(encoded):
            return False
        codec.add_vector(scratch_address, address + offset, header, width, True)
        codec.write_float32(scratch_address, simd.get_address(weights) + 4 * row * width, width)
        offset += size
    scratch[0] = 0  # Keeps the array alive while its address is in use.
    return offset == len(encoded)
