"""Vector operations with one value for each column block of 32 lanes.

Such values are kept in one group of 16 lanes, in which each column block has an equal number of
consecutive lanes with the same value. A vector of 16 lanes counts as one column block.
"""

from typing import Any

from llvmlite import ir
from numba.core import types

from shardembed.jit.simd import (
    LANE_COUNT,
    Lowering,
    VectorType,
    emit_call,
    emit_shuffle,
    intrinsic,
)

BLOCK_LANE_COUNT = 32


def count_blocks(vector: VectorType) -> int:
    return max(vector.lane_count // BLOCK_LANE_COUNT, 1)


def emit_resize(builder: Any, value: Any, block_count: int, lane_count: int) -> Any:
    """Return `lane_count` lanes in which each of `block_count` blocks repeats its first lane."""
    stride = value.type.count // block_count
    indices = [lane * block_count // lane_count * stride for lane in range(lane_count)]
    return emit_shuffle(builder, value, indices)


@intrinsic
def reduce_block_maxima(typing_context: Any, vector: Any) -> Lowering:
    """Return the largest signed integer of each column block."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value, distance = arguments[0], vector.lane_count // count_blocks(vector)
        while distance := distance // 2:
            # Halving the vector until it is one group lets all blocks share the later steps.
            mask = distance if value.type.count > LANE_COUNT else 0
            lanes = [lane for lane in range(value.type.count) if not lane & mask]
            low = emit_shuffle(builder, value, lanes)
            high = emit_shuffle(builder, value, [lane ^ distance for lane in lanes])
            suffix = VectorType(vector.dtype, len(lanes)).suffix
            value = emit_call(builder, f"llvm.smax.{suffix}", low.type, low, high)
        return value

    return VectorType(vector.dtype)(vector), generate


@intrinsic
def expand_block_values(typing_context: Any, lanes: Any, group: Any) -> Lowering:
    """Return a vector as long as `lanes` in which each lane has the value of its column block."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_resize(builder, arguments[1], count_blocks(lanes), lanes.lane_count)

    return VectorType(group.dtype, lanes.lane_count)(lanes, group), generate


@intrinsic
def load_block_bytes(typing_context: Any, lanes: Any, address: Any) -> Lowering:
    """Load one uint8 for each column block of `lanes`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer_type = ir.VectorType(ir.IntType(8), count_blocks(lanes)).as_pointer()
        value = builder.load(builder.inttoptr(arguments[1], pointer_type), align=1)
        return emit_resize(builder, value, count_blocks(lanes), LANE_COUNT)

    return VectorType(types.uint8)(lanes, types.int64), generate


@intrinsic
def store_block_bytes(typing_context: Any, lanes: Any, address: Any, group: Any) -> Lowering:
    """Store the low byte of the value of each column block of `lanes`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        value = emit_resize(builder, arguments[2], count_blocks(lanes), count_blocks(lanes))
        value = builder.trunc(value, ir.VectorType(ir.IntType(8), count_blocks(lanes)))
        builder.store(value, builder.inttoptr(arguments[1], value.type.as_pointer()), align=1)

    return types.void(lanes, types.int64, group), generate
