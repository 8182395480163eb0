"""Packs a wide block of integers of 24 to 28 bits without moving a value to another lane.

The integers are *left-aligned* in int32, so their low `32 - bit_count` bits are zero. Each of the
first six groups is stored as whole words, whose low bytes hold the three high bytes of group 6 or
7. The `bit_count - 24` remaining bits of a lane's eight values form one word, group 7 first. Each
of its used bytes, from the highest, follows as a plane of 16 bytes.

Reading may access all four planes. See journal/design/packing.md.
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils, types

from shardembed.jit.simd import (
    INT32,
    LANE_COUNT,
    WIDE_LANE_COUNT,
    Lowering,
    VectorType,
    emit_broadcast,
    emit_join,
    emit_split,
    intrinsic,
)

MIN_BIT_COUNT, MAX_BIT_COUNT = 24, 28
GROUP_COUNT, WORD_COUNT = WIDE_LANE_COUNT // LANE_COUNT, 6
GROUP, PLANE = ir.VectorType(INT32, LANE_COUNT), ir.VectorType(ir.IntType(8), LANE_COUNT)
GROUP_BYTES = 4 * LANE_COUNT
INT64 = ir.IntType(64)


def create_group(value: int) -> Any:
    return ir.Constant(GROUP, [value] * LANE_COUNT)


def emit_group(context: Any, builder: Any, value: Any) -> Any:
    return emit_broadcast(context, builder, value, types.int64, VectorType(types.int32))


def emit_word_pointer(builder: Any, address: Any, index: Any) -> Any:
    offset = builder.mul(index, INT64(GROUP_BYTES))
    return builder.inttoptr(builder.add(address, offset), GROUP.as_pointer())


def emit_plane_pointer(builder: Any, address: Any, index: Any) -> Any:
    offset = builder.add(builder.mul(index, INT64(LANE_COUNT)), INT64(WORD_COUNT * GROUP_BYTES))
    return builder.inttoptr(builder.add(address, offset), PLANE.as_pointer())


def emit_high_bits(builder: Any, address: Any, group: Any) -> Any:
    """Return the 24 high bits of a group. LLVM removes the other case if `group` is a constant."""

    def load_word(index: Any) -> Any:
        return builder.load(emit_word_pointer(builder, address, index), align=1)

    is_whole = builder.icmp_signed("<", group, INT64(WORD_COUNT))
    whole = builder.and_(load_word(builder.select(is_whole, group, INT64(0))), create_group(-256))
    first = builder.select(builder.icmp_signed("==", group, INT64(WORD_COUNT)), INT64(0), INT64(3))
    total = create_group(0)
    for index in range(3):
        word = builder.shl(load_word(builder.add(first, INT64(index))), create_group(24))
        total = builder.or_(total, builder.lshr(word, create_group(8 * index)))
    return builder.select(is_whole, whole, total)


@intrinsic
def load_interleaved(
    typing_context: Any, lanes: Any, address: Any, bit_count: Any, column: Any
) -> Lowering:
    """Return the left-aligned integers from `column`, which is 0 for wide `lanes`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        _, address, bit_count, column = arguments
        count = lanes.lane_count // LANE_COUNT
        first = INT64(0) if count == GROUP_COUNT else builder.sdiv(column, INT64(LANE_COUNT))
        groups = [builder.add(first, INT64(index)) for index in range(count)]
        values = [emit_high_bits(builder, address, group) for group in groups]
        result = cgutils.alloca_once_value(builder, emit_join(builder, values))
        extra_count = builder.sub(bit_count, INT64(MIN_BIT_COUNT))
        with builder.if_then(builder.icmp_signed(">", extra_count, INT64(0))):
            extra_bits = create_group(0)
            for index in range(4):
                plane = builder.load(emit_plane_pointer(builder, address, INT64(index)), align=1)
                shifted = builder.shl(builder.zext(plane, GROUP), create_group(24 - 8 * index))
                extra_bits = builder.or_(extra_bits, shifted)
            mask = builder.and_(builder.lshr(INT64(0xFF00), extra_count), INT64(0xFF))
            for index, group in enumerate(groups):
                shift = builder.mul(builder.sub(INT64(GROUP_COUNT - 1), group), extra_count)
                low = builder.shl(extra_bits, emit_group(context, builder, shift))
                low = builder.lshr(low, create_group(24))
                low = builder.and_(low, emit_group(context, builder, mask))
                values[index] = builder.or_(values[index], low)
            builder.store(emit_join(builder, values), result)
        return builder.load(result)

    vector = VectorType(types.int32, lanes.lane_count)
    return vector(lanes, types.int64, types.int64, types.int64), generate


@intrinsic
def store_interleaved(typing_context: Any, address: Any, integers: Any, bit_count: Any) -> Lowering:
    """Write `16 * bit_count` bytes for a wide block of left-aligned `integers`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address, groups = arguments[0], emit_split(builder, arguments[1])
        for index in range(WORD_COUNT):
            byte = builder.lshr(groups[WORD_COUNT + index // 3], create_group(24 - 8 * (index % 3)))
            byte = builder.and_(byte, create_group(255))
            word = builder.or_(builder.and_(groups[index], create_group(-256)), byte)
            builder.store(word, emit_word_pointer(builder, address, INT64(index)), align=1)
        extra_count = builder.sub(arguments[2], INT64(MIN_BIT_COUNT))
        with builder.if_then(builder.icmp_signed(">", extra_count, INT64(0))):
            extra_bits, shift = create_group(0), emit_group(context, builder, extra_count)
            for group in groups:
                low = builder.shl(group, create_group(24))
                extra_bits = builder.or_(builder.lshr(extra_bits, shift), low)
            # Without a branch on the plane count: a later store overwrites each unused plane.
            last_index = builder.sub(extra_count, INT64(1))
            for index in reversed(range(4)):
                plane = builder.trunc(builder.lshr(extra_bits, create_group(24 - 8 * index)), PLANE)
                is_used = builder.icmp_signed("<", INT64(index), extra_count)
                target = builder.select(is_used, INT64(index), last_index)
                builder.store(plane, emit_plane_pointer(builder, address, target), align=1)

    assert integers == VectorType(types.int32, WIDE_LANE_COUNT)
    return types.void(types.int64, integers, types.int64), generate
