"""The register tiles of a product, generated as LLVM IR.

A *word* has one float32 value, or two bfloat16 values that are consecutive in depth. A `word`
argument is a scalar whose type selects between them: float32 or uint32.
"""

import contextlib
from collections.abc import Iterator
from typing import Any, NamedTuple

from llvmlite import ir
from numba.core import cgutils, types

from shardembed.jit.simd import (
    INT32,
    LANE_COUNT,
    POINTER,
    Lowering,
    VectorType,
    emit_broadcast,
    emit_call,
    emit_prefix_mask,
    intrinsic,
)
from shardembed.models.kernels.tiles import (
    FLOAT_VECTOR,
    HAS_AVX512,
    INT64,
    TILE_VECTOR_COUNT,
    VECTOR_BYTES,
    emit_pointer,
)

# Rows of the left operand are packed in groups, which every tile's row count divides.
GROUP_ROW_COUNT = 48
RATE_BITS = 16


class BfloatType(ir.Type):
    """llvmlite lacks this type of LLVM."""

    def _to_string(self) -> str:
        return "bfloat"


BFLOAT_VECTOR = ir.VectorType(BfloatType(), 2 * LANE_COUNT)


class PanelProduct(NamedTuple):
    """`output = initial + left @ right`, for at most TILE_WIDTH columns. Strides are in bytes."""

    left: Any
    row_stride: Any
    word_stride: Any
    group_stride: Any
    right: Any  # Its rows are readable up to a whole vector.
    right_stride: Any
    initial: Any
    initial_stride: Any
    output: Any
    output_stride: Any
    row_count: Any
    width: Any
    # The address and the end of the runs of words in depth, and their total length.
    runs: Any
    runs_end: Any
    word_count: Any
    # The addresses of cache lines, which are prefetched at an even rate during the product.
    lines: Any
    line_count: Any


def emit_multiply_add(builder: Any, word: Any, factor: Any, vector: Any, total: Any) -> Any:
    if word == types.float32:
        return emit_call(builder, "llvm.fma.v16f32", FLOAT_VECTOR, factor, vector, total)
    pairs = (builder.bitcast(each, BFLOAT_VECTOR) for each in (factor, vector))
    return emit_call(builder, "llvm.x86.avx512bf16.dpbf16ps.512", FLOAT_VECTOR, total, *pairs)


def emit_prefetch(builder: Any, pointer: Any) -> None:
    operands = (builder.bitcast(pointer, POINTER), INT32(0), INT32(3), INT32(1))
    emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), *operands)


class TileEmitter:
    def __init__(self, context: Any, builder: Any, word: Any, product: PanelProduct) -> None:
        self._context, self._builder, self._word, self._product = context, builder, word, product
        self._row = cgutils.alloca_once_value(builder, INT64(0))
        self._line_position = cgutils.alloca_once_value(builder, INT64(0))

    def emit_columns(self, vectors: range) -> None:
        """Compute these vectors of all rows. The last one may be partial."""
        builder, product = self._builder, self._product
        max_row_count = 8 if HAS_AVX512 and len(vectors) < TILE_VECTOR_COUNT else 6
        remainder = builder.urem(product.row_count, INT64(max_row_count))
        tile_count = builder.udiv(product.row_count, INT64(max_row_count))
        word_count = emit_call(builder, "llvm.smax.i64", INT64, product.word_count, INT64(1))
        step_count = builder.mul(builder.add(tile_count, builder.ctpop(remainder)), word_count)
        rate = builder.udiv(builder.shl(product.line_count, INT64(RATE_BITS)), step_count)
        self._rate = emit_call(builder, "llvm.smin.i64", INT64, rate, INT64(1 << RATE_BITS))
        builder.store(INT64(0), self._row)
        builder.store(INT64(0), self._line_position)
        with cgutils.for_range(builder, tile_count):
            self._emit_tile(max_row_count, vectors)
        for row_count in (4, 2, 1):
            has_bit = cgutils.is_not_null(builder, builder.and_(remainder, INT64(row_count)))
            with builder.if_then(has_bit):
                self._emit_tile(row_count, vectors)

    def _locate_rows(self, address: Any, stride: Any, first_row: Any, count: int) -> list[Any]:
        builder = self._builder
        first = builder.add(address, builder.mul(first_row, stride))
        return [builder.add(first, builder.mul(stride, INT64(row))) for row in range(count)]

    def _emit_tile(self, row_count: int, vectors: range) -> None:
        builder, product = self._builder, self._product
        first_row, group_size = builder.load(self._row), INT64(GROUP_ROW_COUNT)
        builder.store(builder.add(first_row, INT64(row_count)), self._row)
        group = builder.mul(builder.udiv(first_row, group_size), product.group_stride)
        left = (builder.add(product.left, group), product.row_stride)
        lefts = self._locate_rows(*left, builder.urem(first_row, group_size), row_count)
        for output in self._locate_rows(
            product.output, product.output_stride, first_row, row_count
        ):
            for vector in vectors:
                emit_prefetch(builder, emit_pointer(builder, output, vector * VECTOR_BYTES))
        totals = self._emit_chains(lefts, vectors)
        # An opaque row index keeps these addresses out of the registers during the loop.
        identity = ir.FunctionType(INT64, [INT64])
        first_row = builder.asm(identity, "", "=r,0", [first_row], True)
        initials = self._locate_rows(product.initial, product.initial_stride, first_row, row_count)
        outputs = self._locate_rows(product.output, product.output_stride, first_row, row_count)
        last_count = builder.sub(product.width, INT64(vectors[-1] * LANE_COUNT))
        mask = emit_prefix_mask(self._context, builder, last_count, LANE_COUNT)
        for (row, vector), total in totals.items():
            source, target = (
                emit_pointer(builder, rows[row], vector * VECTOR_BYTES)
                for rows in (initials, outputs)
            )
            if vector < vectors[-1]:
                builder.store(builder.fadd(total, builder.load(source, align=1)), target, align=1)
                continue
            operands = (source, INT32(1), mask, FLOAT_VECTOR(None))
            initial = emit_call(builder, "llvm.masked.load.v16f32.p0", FLOAT_VECTOR, *operands)
            operands = (builder.fadd(total, initial), target, INT32(1), mask)
            emit_call(builder, "llvm.masked.store.v16f32.p0", ir.VoidType(), *operands)

    @contextlib.contextmanager
    def _iterate_words(self) -> Iterator[Any]:
        builder, product = self._builder, self._product
        with cgutils.for_range_slice(builder, product.runs, product.runs_end, INT64(16)) as (
            run,
            _,
        ):
            start, stop = (builder.load(emit_pointer(builder, run, x, INT64)) for x in (0, 8))
            with cgutils.for_range_slice(builder, start, stop, INT64(1)) as (index, _):
                yield index

    def _emit_chains(self, lefts: list[Any], vectors: range) -> dict[tuple[int, int], Any]:
        builder, product, vector_type = self._builder, self._product, VectorType(types.float32)
        totals = {
            (row, vector): cgutils.alloca_once_value(builder, FLOAT_VECTOR(None))
            for row in range(len(lefts))
            for vector in vectors
        }
        with self._iterate_words() as index:
            position = builder.load(self._line_position)
            builder.store(builder.add(position, self._rate), self._line_position)
            offset = builder.shl(builder.lshr(position, INT64(RATE_BITS)), INT64(3))
            emit_prefetch(
                builder, builder.load(emit_pointer(builder, product.lines, offset, POINTER))
            )
            right = builder.add(product.right, builder.mul(index, product.right_stride))
            columns = {
                vector: builder.load(emit_pointer(builder, right, vector * VECTOR_BYTES), align=1)
                for vector in vectors
            }
            offset = builder.mul(index, product.word_stride)
            for row, left in enumerate(lefts):
                scalar = builder.load(emit_pointer(builder, left, offset, ir.FloatType()), align=1)
                factor = emit_broadcast(self._context, builder, scalar, types.float32, vector_type)
                for vector, column in columns.items():
                    operands = (factor, column, builder.load(totals[row, vector]))
                    builder.store(
                        emit_multiply_add(builder, self._word, *operands), totals[row, vector]
                    )
        return {key: builder.load(total) for key, total in totals.items()}


@intrinsic
def multiply_tiles(typing_context: Any, word: Any, product: Any) -> Lowering:
    """Compute a `PanelProduct`. Each output is `initial` plus one chain in depth order."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        fields = PanelProduct(*cgutils.unpack_tuple(builder, arguments[1]))
        emitter = TileEmitter(context, builder, word, fields)
        if not HAS_AVX512:  # 16 registers hold the totals of one vector per row.
            return emitter.emit_columns(range(1))
        last_vector = builder.udiv(builder.sub(fields.width, INT64(1)), INT64(LANE_COUNT))
        for index in range(TILE_VECTOR_COUNT):
            with builder.if_then(builder.icmp_signed("==", last_vector, INT64(index))):
                emitter.emit_columns(range(index + 1))

    return types.void(word, product), generate
