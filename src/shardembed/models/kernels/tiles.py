"""Register-level building blocks of the float32 matrix product, generated as LLVM IR.

Each output is one chain of fused multiply-adds in ascending depth order. The tile shape therefore
affects only speed, and the bits are the same on every CPU and at every address.
"""

from collections.abc import Callable
from typing import Any

import llvmlite.binding
from llvmlite import ir
from numba.core import cgutils, types

from shardembed.jit.simd import (
    LANE_COUNT,
    Lowering,
    VectorType,
    emit_broadcast,
    emit_call,
    intrinsic,
)

TILE_ROW_COUNT = 6
TILE_VECTOR_COUNT = 4
TILE_WIDTH = TILE_VECTOR_COUNT * LANE_COUNT
TILE_ROW_BYTES = 4 * TILE_WIDTH
VECTOR_BYTES = 4 * LANE_COUNT

# A tile's 24 accumulators fit only in AVX-512 registers. Other CPUs compute it in four passes.
PASS_VECTOR_COUNT = 4 if llvmlite.binding.get_host_cpu_features().get("avx512f") else 1

FLOAT_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
INT64 = ir.IntType(64)


def emit_pointer(builder: Any, address: Any, offset: Any, value_type: Any = FLOAT_VECTOR) -> Any:
    offset = INT64(offset) if isinstance(offset, int) else offset
    return builder.inttoptr(builder.add(address, offset), value_type.as_pointer())


def emit_tile_pass(context: Any, builder: Any, arguments: Any, columns: range) -> None:
    left, row_stride, depth_stride, last_row, panel, depth, tile = arguments
    row_addresses = []
    for row in range(TILE_ROW_COUNT):
        clamped = emit_call(builder, "llvm.smin.i64", INT64, INT64(row), last_row)
        row_addresses.append(builder.add(left, builder.mul(clamped, row_stride)))
    accumulators = {
        (row, column): cgutils.alloca_once_value(builder, FLOAT_VECTOR(None))
        for row in range(TILE_ROW_COUNT)
        for column in columns
    }
    with cgutils.for_range(builder, depth) as loop:
        panel_row = builder.add(panel, builder.mul(loop.index, INT64(TILE_ROW_BYTES)))
        vectors = [
            builder.load(emit_pointer(builder, panel_row, column * VECTOR_BYTES), align=1)
            for column in columns
        ]
        offset = builder.mul(loop.index, depth_stride)
        for row, address in enumerate(row_addresses):
            scalar = builder.load(emit_pointer(builder, address, offset, ir.FloatType()), align=1)
            factor = emit_broadcast(
                context, builder, scalar, types.float32, VectorType(types.float32)
            )
            for column, vector in zip(columns, vectors, strict=True):
                accumulator = accumulators[row, column]
                operands = (factor, vector, builder.load(accumulator))
                total = emit_call(builder, "llvm.fma.v16f32", FLOAT_VECTOR, *operands)
                builder.store(total, accumulator)
    for (row, column), accumulator in accumulators.items():
        pointer = emit_pointer(builder, tile, row * TILE_ROW_BYTES + column * VECTOR_BYTES)
        builder.store(builder.load(accumulator), pointer, align=1)


def define_tile_product(vector_count: int) -> Callable[..., None]:
    def multiply(
        typing_context: Any,
        left: Any,
        row_stride: Any,
        depth_stride: Any,
        last_row: Any,
        panel: Any,
        depth: Any,
        tile: Any,
    ) -> Lowering:
        """Write `left[:TILE_ROW_COUNT, :depth] @ panel` to `tile`. Strides are in bytes.

        Rows of `panel` and `tile` are TILE_ROW_BYTES apart. No row after `last_row` is read.
        """

        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
            for start in range(0, vector_count, PASS_VECTOR_COUNT):
                columns = range(start, min(start + PASS_VECTOR_COUNT, vector_count))
                emit_tile_pass(context, builder, arguments, columns)

        return types.void(*[types.int64] * 7), generate

    return intrinsic(multiply)


multiply_wide_tile = define_tile_product(TILE_VECTOR_COUNT)
multiply_narrow_tile = define_tile_product(1)


@intrinsic
def transpose_block(typing_context: Any, source: Any, source_stride: Any, panel: Any) -> Lowering:
    """Write the transpose of 16 by 16 values to rows of `panel`, TILE_ROW_BYTES apart."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        source, source_stride, panel = arguments
        half = LANE_COUNT // 2
        rows = [
            builder.load(
                emit_pointer(builder, source, builder.mul(source_stride, INT64(row))), align=1
            )
            for row in range(LANE_COUNT)
        ]
        interleavings = [
            ir.VectorType(ir.IntType(32), LANE_COUNT)(
                [start + lane // 2 + lane % 2 * LANE_COUNT for lane in range(LANE_COUNT)]
            )
            for start in (0, half)
        ]
        for _ in range(4):  # Each round rotates the 8 bits of (row, lane) by one.
            rows = [
                builder.shuffle_vector(rows[row], rows[row + half], indices)
                for row in range(half)
                for indices in interleavings
            ]
        for row, vector in enumerate(rows):
            builder.store(vector, emit_pointer(builder, panel, row * TILE_ROW_BYTES), align=1)

    return types.void(types.int64, types.int64, types.int64), generate
