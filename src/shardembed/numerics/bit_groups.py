"""Packs 16 int32 values into `2 * bit_count` bytes, without a branch on the bit count.

A group has the zigzag codes of its values: a uint16 mask for each of the lowest `bit_count % 8`
bits, and then 16 bytes for each higher byte. Adjacent groups differ in their bit counts, so
loops over the masks and bytes would be mispredicted. All of them are accessed instead, up to
OVERRUN_BYTES from the start of the group.
"""

import numpy as np

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.system.addresses import Address

MAX_BIT_COUNT = 32
OVERRUN_BYTES = 2 * 7 + 4 * LANE_COUNT


@inline_kernel
def write_group(address: Address, values: simd.Vector) -> int:
    """Return the bit count, which is 0 if all values are."""
    codes = simd.reinterpret(values << 1 ^ values >> 31, np.uint32)
    magnitude = np.float64(2 * np.int64(simd.reduce_or(codes)) + 1)
    bit_count = (simd.reinterpret(magnitude, np.int64) >> 52) - 1023
    for bit in range(7):
        simd.store(address + 2 * bit, simd.extract_mask(codes & (1 << bit)))
    codes, address = codes >> (bit_count & 7), address + 2 * (bit_count & 7)
    for byte in range(4):
        simd.store_groups(address + LANE_COUNT * byte, codes >> 8 * byte, 0, np.uint8)
    return bit_count


@inline_kernel
def read_group(address: Address, bit_count: int) -> simd.Vector:
    low = high = simd.broadcast(0, np.uint32)
    for bit in range(7):
        low = simd.select(address + 2 * bit, 0, low | (1 << bit), low)
    mask_count = bit_count & 7
    for byte in range(4):
        values = simd.load(address + 2 * mask_count + LANE_COUNT * byte, np.uint8)
        high |= simd.convert(values, np.uint32) << 8 * byte
    codes = (high << mask_count | low & (1 << mask_count) - 1) & (1 << bit_count) - 1
    signs = simd.reinterpret(codes << 31, np.int32) >> 31
    return simd.reinterpret(codes >> 1, np.int32) ^ signs
