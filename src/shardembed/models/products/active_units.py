"""Removes the terms of units that a ReLU makes zero for all samples. That changes no bit.

They are scattered, so the operands are compacted. An *index list* has int64 values.
"""

import numpy as np

from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.models.products.packing import Block
from shardembed.models.products.skipping import is_finite, load_bits

# A narrower product would not repay the copy of its left operand.
MIN_COMPACTED_WIDTH = 256


@inline_kernel
def is_compaction_useful(active_count: int, count: int) -> bool:
    return 8 * active_count <= 7 * count


@kernel
def list_active_columns(left: Block, indices: int) -> int:
    """Write the index list of the depths at which a row is not zero, and return its length."""
    count = 0
    for start in range(0, left.depth, LANE_COUNT):
        lanes, all_lanes = 0, (1 << min(left.depth - start, LANE_COUNT)) - 1
        for row in range(left.size):
            lanes |= simd.extract_mask(
                load_bits(left.address + row * left.stride, start, left.depth)
            )
            if lanes == all_lanes:
                break
        for lane in range(LANE_COUNT):
            simd.store(indices + 8 * count, start + lane)
            count += lanes >> lane & 1
    return count


@kernel
def compact_columns(left: Block, indices: int, count: int, target: int, row_bytes: int) -> None:
    for row in range(left.size):
        source, output = left.address + row * left.stride, target + row * row_bytes
        for index in range(count):
            value = simd.load_scalar(source + 4 * load_word(indices + 8 * index), np.int32)
            simd.store(output + 4 * index, value)


@kernel
def compact_panel(panel: int, row_bytes: int, depth: int, indices: int, count: int) -> bool:
    """Move the listed rows to the front. Return whether all were finite, as skipping requires."""
    if not is_finite(panel, depth * row_bytes // 4):
        return False
    for index in range(count):
        source, target = (
            panel + load_word(indices + 8 * index) * row_bytes,
            panel + index * row_bytes,
        )
        for offset in range(0, row_bytes, 4 * LANE_COUNT):
            simd.store(target + offset, simd.load(source + offset, np.float32))
    return True
