"""The checksum of a mesh frame. A kernel computes it, so a socket loop needs no GIL for it.

Each of 16 lanes adds the product of the two halves of every keyed 64-bit word, and the word itself.
The key depends on the word's position. It detects corruption, not forgery.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.rows import mix_bits

BLOCK_BYTES = 8 * LANE_COUNT
KEY_INCREMENT = 0x1E3779B97F4A7C15
PREFETCH_BYTES = 2048


@inline_kernel
def add_block(total: simd.Vector, key: simd.Vector, address: int) -> simd.Vector:
    words = simd.load(address, np.uint64)
    keyed = words ^ key
    return total + (keyed & 0xFFFFFFFF) * (keyed >> 32) + words


@kernel
def hash_segments(segments: NDArray[np.int64]) -> np.uint64:
    """Return the checksum of the concatenation of the (address, length) pairs in `segments`."""
    words = np.empty(LANE_COUNT, np.uint64)
    block, carry = simd.get_address(words), words.view(np.uint8)
    for lane in range(LANE_COUNT):
        words[lane] = mix_bits(np.uint64(lane + 1))
    key, total = simd.load(block, np.uint64), simd.broadcast(0, np.uint64)
    carried_bytes = byte_count = 0
    for index in range(len(segments)):
        address, end = segments[index, 0], segments[index, 0] + segments[index, 1]
        byte_count += end - address
        while address < end:
            if carried_bytes or end - address < BLOCK_BYTES:
                count = min(BLOCK_BYTES - carried_bytes, end - address)
                for position, value in enumerate(view_memory(address, count, np.uint8)):
                    carry[carried_bytes + position] = value
                address, carried_bytes = address + count, (carried_bytes + count) % BLOCK_BYTES
                if not carried_bytes:
                    total, key = add_block(total, key, block), key + KEY_INCREMENT
            while end - address >= BLOCK_BYTES:
                simd.prefetch(address + PREFETCH_BYTES)
                simd.prefetch(address + PREFETCH_BYTES + simd.CACHE_LINE_BYTES)
                total, key = add_block(total, key, address), key + KEY_INCREMENT
                address += BLOCK_BYTES
    carry[carried_bytes:] = 0
    simd.store(block, add_block(total, key, block))
    checksum = np.uint64(byte_count)
    for word in words:
        checksum = mix_bits(checksum ^ word)
    return checksum


@short_kernel
def hash_bytes(content: NDArray[np.uint8]) -> np.uint64:
    return hash_segments(np.array([[simd.get_address(content), len(content)]]))
