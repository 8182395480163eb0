"""Register-level building blocks of the float32 matrix products, generated as LLVM IR.

Each output is one chain of fused multiply-adds in ascending depth order. The tile shape therefore
affects only speed, and the bits are the same on every CPU and at every address.
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils, types
from numba.core.registry import cpu_target

from shardembed.jit.simd import (
    INT32,
    LANE_COUNT,
    POINTER,
    Lowering,
    VectorType,
    define_lanes,
    emit_broadcast,
    emit_call,
    intrinsic,
)

TILE_ROW_COUNT = 6
TILE_VECTOR_COUNT = 4
TILE_WIDTH = TILE_VECTOR_COUNT * LANE_COUNT
TILE_ROW_BYTES = 4 * TILE_WIDTH
VECTOR_BYTES = 4 * LANE_COUNT

# Those of the generated code, which are in the key of each cached kernel. The host may have others.
CPU_FEATURES = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
# Without the 32 registers of AVX-512, the accumulators of a tile or a row take several passes.
HAS_AVX512, HAS_BFLOAT16 = (f"+{name}" in CPU_FEATURES for name in ("avx512f", "avx512bf16"))
PASS_VECTOR_COUNT = 4 if HAS_AVX512 else 1
get_tile_lanes = define_lanes(TILE_WIDTH)
get_accumulator_lanes = define_lanes(128 if HAS_AVX512 else 64)

FLOAT_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
INT64 = ir.IntType(64)


def emit_pointer(builder: Any, address: Any, offset: Any, value_type: Any = FLOAT_VECTOR) -> Any:
    offset = INT64(offset) if isinstance(offset, int) else offset
    pointer = builder.gep(builder.inttoptr(address, POINTER), [offset])
    return builder.bitcast(pointer, value_type.as_pointer())


def emit_tile_pass(
    context: Any, builder: Any, arguments: Any, targets: list[Any], columns: range
) -> None:
    left, row_stride, depth_stride, panel, panel_stride, depth = arguments[:6]
    rows = range(len(targets))
    row_addresses = [builder.add(left, builder.mul(INT64(row), row_stride)) for row in rows]
    accumulators = {
        (row, column): cgutils.alloca_once_value(builder, FLOAT_VECTOR(None))
        for row in rows
        for column in columns
    }
    with cgutils.for_range(builder, depth) as loop:
        panel_row = builder.add(panel, builder.mul(loop.index, panel_stride))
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
        pointer = emit_pointer(builder, targets[row], column * VECTOR_BYTES)
        total = builder.fadd(builder.load(accumulator), builder.load(pointer, align=1))
        builder.store(total, pointer, align=1)


@intrinsic
def add_tile_product(
    typing_context: Any,
    lanes: Any,
    left: Any,
    row_stride: Any,
    depth_stride: Any,
    panel: Any,
    panel_stride: Any,
    depth: Any,
    outputs: Any,
    output_stride: Any,
    row_mask: Any,
) -> Lowering:
    """Add the rows of `left[:, :depth] @ panel` to the rows of `outputs` that `row_mask` selects.

    Use at least one and at most TILE_ROW_COUNT of its lowest set bits, and return the others.
    Strides are in bytes. `panel` and `outputs` have as many columns as `lanes`.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        outputs, output_stride, mask = arguments[7:]
        vector_count = lanes.lane_count // LANE_COUNT
        result, end_block = cgutils.alloca_once(builder, INT64), builder.append_basic_block()
        targets = []
        for row_count in range(1, TILE_ROW_COUNT + 1):
            row = builder.cttz(mask, cgutils.false_bit)
            targets.append(builder.add(outputs, builder.mul(row, output_stride)))
            mask = builder.and_(mask, builder.sub(mask, INT64(1)))
            is_last = cgutils.is_null(builder, mask)
            with builder.if_then(is_last if row_count < TILE_ROW_COUNT else cgutils.true_bit):
                for start in range(0, vector_count, PASS_VECTOR_COUNT):
                    columns = range(start, min(start + PASS_VECTOR_COUNT, vector_count))
                    emit_tile_pass(context, builder, arguments[1:], targets, columns)
                builder.store(mask, result)
                builder.branch(end_block)
        builder.unreachable()
        builder.position_at_end(end_block)
        return builder.load(result)

    return types.int64(lanes, *[types.int64] * 9), generate


def emit_transposition(builder: Any, rows: list[Any]) -> list[Any]:
    half = LANE_COUNT // 2
    interleavings = [
        ir.VectorType(INT32, LANE_COUNT)(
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
    return rows


@intrinsic
def transpose_block(
    typing_context: Any, source: Any, source_stride: Any, last_row: Any, panel: Any
) -> Lowering:
    """Write the transpose of 16 by 16 values to rows of `panel`, TILE_ROW_BYTES apart.

    Row `last_row`, which may be negative, is read in place of all later rows.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        source, source_stride, last_row, panel = arguments
        rows = []
        for row in range(LANE_COUNT):
            clamped = emit_call(builder, "llvm.smin.i64", INT64, INT64(row), last_row)
            pointer = emit_pointer(builder, source, builder.mul(source_stride, clamped))
            rows.append(builder.load(pointer, align=1))
        for row, vector in enumerate(emit_transposition(builder, rows)):
            builder.store(vector, emit_pointer(builder, panel, row * TILE_ROW_BYTES), align=1)

    return types.void(*[types.int64] * 4), generate


@intrinsic
def multiply_add(typing_context: Any, vector: Any, factor: Any, total: Any) -> Lowering:
    """Return `vector * factor + total`, rounded once. `factor` is a scalar."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        factors = emit_broadcast(context, builder, arguments[1], factor, vector)
        operands = (arguments[0], factors, arguments[2])
        return emit_call(builder, f"llvm.fma.{vector.suffix}", factors.type, *operands)

    return vector(vector, factor, vector), generate


@intrinsic
def find_nonzero_values(typing_context: Any, address: Any) -> Lowering:
    """Return a mask of the 64 float32 values at `address` that are not zero, including NaN."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value_type = ir.VectorType(ir.FloatType(), INT64.width)
        values = builder.load(emit_pointer(builder, arguments[0], 0, value_type), align=1)
        return builder.bitcast(builder.fcmp_unordered("!=", values, value_type(None)), INT64)

    return types.int64(types.int64), generate


@intrinsic
def prefetch_to_l2(typing_context: Any, address: Any) -> Lowering:
    """Do as `simd.prefetch`, without evicting a line of the L1 cache."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], POINTER)
        emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, INT32(0), INT32(2), INT32(1))

    return types.void(types.int64), generate


@intrinsic
def count_set_bits(typing_context: Any, mask: Any) -> Lowering:
    return types.int64(types.int64), lambda context, builder, _, values: builder.ctpop(*values)


@intrinsic
def store_non_temporal(typing_context: Any, address: Any, vector: Any) -> Lowering:
    """Write whole cache lines without reading them first. The next atomic operation orders it."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = emit_pointer(builder, arguments[0], 0, arguments[1].type)
        instruction = builder.store(arguments[1], pointer, align=VECTOR_BYTES)
        instruction.set_metadata("nontemporal", builder.module.add_metadata([INT32(1)]))

    return types.void(types.int64, vector), generate
