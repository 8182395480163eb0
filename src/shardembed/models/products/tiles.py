"""The register tiles of a product, generated as LLVM IR.

A *word* has one float32 value, or two bfloat16 values that are consecutive in depth. A `word`
argument is a scalar whose type selects between them: float32 or uint32.
"""

import itertools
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
# The 16 registers of AVX2 hold the totals of one vector per row.
PANEL_WIDTH = LANE_COUNT * (TILE_VECTOR_COUNT if HAS_AVX512 else 1)
ROWS_PER_POINTER = 3  # An address of x86 can add an index once or twice.
# The words in one iteration of a tile's loop, which prefetches one line. With AVX2, a single word
# would leave too few arithmetic instructions for those of the loop.
UNROLLED_WORD_COUNT = 1 if HAS_AVX512 else 4


Totals = dict[tuple[int, int], Any]  # By row and vector.


class BfloatType(ir.Type):
    """llvmlite lacks this type of LLVM."""

    def _to_string(self) -> str:
        return "bfloat"


BFLOAT_VECTOR = ir.VectorType(BfloatType(), 2 * LANE_COUNT)


class PanelProduct(NamedTuple):
    """`output = initial + left @ right`, for at most PANEL_WIDTH columns. Strides are in bytes."""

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


def emit_opaque(builder: Any, value: Any) -> Any:
    """Hide how `value` was computed. LLVM would keep an address for each use, and spill them."""
    return builder.asm(ir.FunctionType(INT64, [INT64]), "", "=r,0", [value], True)


def emit_prefetch(builder: Any, pointer: Any) -> None:
    operands = (builder.bitcast(pointer, POINTER), INT32(0), INT32(3), INT32(1))
    emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), *operands)


def emit_sum_store(builder: Any, total: Any, row: tuple[Any, Any], offset: Any) -> None:
    source, target = (emit_pointer(builder, each, offset, total.type) for each in row)
    builder.store(builder.fadd(total, builder.load(source, align=1)), target, align=1)


def emit_prefix_stores(builder: Any, totals: list[Any], rows: list[Any], count: Any) -> None:
    """Write `count` lanes without a mask, which takes as long as 24 multiply-adds on AMD's AVX2.

    Each of `rows` has the addresses of the initial values and of the output.
    """
    is_full = builder.icmp_signed("==", count, INT64(LANE_COUNT))
    with builder.if_else(is_full, likely=True) as (full, partial):
        with full:
            for total, row in zip(totals, rows, strict=True):
                emit_sum_store(builder, total, row, INT64(0))
        with partial:
            copies = [cgutils.alloca_once(builder, FLOAT_VECTOR) for _ in totals]
            for total, copy in zip(totals, copies, strict=True):
                builder.store(total, copy)
            for size in (8, 4, 2, 1):
                offset = builder.shl(builder.and_(count, INT64(-2 * size)), INT64(2))
                part_type = ir.VectorType(ir.FloatType(), size)
                with builder.if_then(
                    cgutils.is_not_null(builder, builder.and_(count, INT64(size)))
                ):
                    for copy, row in zip(copies, rows, strict=True):
                        part = emit_pointer(
                            builder, builder.ptrtoint(copy, INT64), offset, part_type
                        )
                        emit_sum_store(builder, builder.load(part, align=1), row, offset)


class TileEmitter:
    def __init__(
        self, context: Any, builder: Any, word: Any, product: PanelProduct, is_scratch: bool = False
    ) -> None:
        """A scratch output is in the L1 cache, has whole vectors, and no initial values."""
        self._is_scratch = is_scratch
        self._context, self._builder, self._word, self._product = context, builder, word, product
        self._row = cgutils.alloca_once_value(builder, INT64(0))
        self._line_position = cgutils.alloca_once_value(builder, INT64(0))

    def emit_columns(self, vectors: range) -> None:
        """Compute these vectors of all rows. The last one may be partial."""
        builder, product = self._builder, self._product
        max_row_count = 8 if HAS_AVX512 and len(vectors) < TILE_VECTOR_COUNT else 6
        remainder = builder.urem(product.row_count, INT64(max_row_count))
        tile_count = builder.udiv(product.row_count, INT64(max_row_count))
        step_count = builder.udiv(product.word_count, INT64(UNROLLED_WORD_COUNT))
        step_count = emit_call(builder, "llvm.smax.i64", INT64, step_count, INT64(1))
        step_count = builder.mul(
            builder.add(tile_count, builder.zext(cgutils.is_not_null(builder, remainder), INT64)),
            step_count,
        )
        rate = builder.udiv(builder.shl(product.line_count, INT64(RATE_BITS)), step_count)
        self._rate = emit_call(builder, "llvm.smin.i64", INT64, rate, INT64(1 << RATE_BITS))
        builder.store(INT64(0), self._row)
        builder.store(INT64(0), self._line_position)
        with cgutils.for_range(builder, tile_count):
            self._emit_tile(max_row_count, vectors)
        for row_count in (4, 3, 2, 1):  # A tile of one row would wait for its multiply-adds.
            rest = builder.sub(
                product.row_count, builder.add(builder.load(self._row), INT64(row_count))
            )
            fits = builder.icmp_signed(">=", rest, INT64(0))
            with builder.if_then(builder.and_(fits, builder.icmp_signed("!=", rest, INT64(1)))):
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
        outputs = self._locate_rows(product.output, product.output_stride, first_row, row_count)
        if self._is_scratch:
            for (row, vector), total in self._emit_chains(lefts, vectors).items():
                builder.store(total, emit_pointer(builder, outputs[row], vector * VECTOR_BYTES))
            return
        for output, vector in itertools.product(outputs, vectors):
            emit_prefetch(builder, emit_pointer(builder, output, vector * VECTOR_BYTES))
        totals = self._emit_chains(lefts, vectors)
        first_row = emit_opaque(builder, first_row)
        initials = self._locate_rows(product.initial, product.initial_stride, first_row, row_count)
        outputs = self._locate_rows(product.output, product.output_stride, first_row, row_count)
        last_count = builder.sub(product.width, INT64(vectors[-1] * LANE_COUNT))
        rows = list(zip(initials, outputs, strict=True))
        for (row, vector), total in totals.items():
            if vector < vectors[-1]:
                emit_sum_store(builder, total, rows[row], INT64(vector * VECTOR_BYTES))
        last_totals = [totals[row, vectors[-1]] for row in range(row_count)]
        if not HAS_AVX512:
            return emit_prefix_stores(builder, last_totals, rows, last_count)
        mask = emit_prefix_mask(self._context, builder, last_count, LANE_COUNT)
        for total, addresses in zip(last_totals, rows, strict=True):
            source, target = (
                emit_pointer(builder, x, vectors[-1] * VECTOR_BYTES) for x in addresses
            )
            operands = (source, INT32(1), mask, FLOAT_VECTOR(None))
            initial = emit_call(builder, "llvm.masked.load.v16f32.p0", FLOAT_VECTOR, *operands)
            operands = (builder.fadd(total, initial), target, INT32(1), mask)
            emit_call(builder, "llvm.masked.store.v16f32.p0", ir.VoidType(), *operands)

    def _emit_chains(self, lefts: list[Any], vectors: range) -> Totals:
        builder, product, step = self._builder, self._product, INT64(UNROLLED_WORD_COUNT)
        totals = {
            (row, vector): cgutils.alloca_once_value(builder, FLOAT_VECTOR(None))
            for row in range(len(lefts))
            for vector in vectors
        }
        starts = [product.right, *lefts[::ROWS_PER_POINTER]]
        strides = [product.right_stride, *[product.word_stride] * (len(starts) - 1)]
        with cgutils.for_range_slice(builder, product.runs, product.runs_end, INT64(16)) as run:
            start, stop = (builder.load(emit_pointer(builder, run[0], x, INT64)) for x in (0, 8))
            pointers = [
                cgutils.alloca_once_value(builder, builder.add(first, builder.mul(start, stride)))
                for first, stride in zip(starts, strides, strict=True)
            ]
            count = builder.sub(stop, start)
            with cgutils.for_range(builder, builder.udiv(count, step)):
                self._emit_line_prefetch()
                for _ in range(UNROLLED_WORD_COUNT):
                    self._emit_word(totals, pointers, strides)
            with cgutils.for_range(builder, builder.urem(count, step)):
                self._emit_word(totals, pointers, strides)
        return {key: builder.load(total) for key, total in totals.items()}

    def _emit_line_prefetch(self) -> None:
        builder, position = self._builder, self._builder.load(self._line_position)
        builder.store(builder.add(position, self._rate), self._line_position)
        offset = builder.shl(
            emit_opaque(builder, builder.lshr(position, INT64(RATE_BITS))), INT64(3)
        )
        line = builder.load(emit_pointer(builder, self._product.lines, offset, POINTER))
        emit_prefetch(builder, line)

    def _emit_word(self, totals: Totals, pointers: list[Any], strides: list[Any]) -> None:
        """`pointers` has the address of the right word, and then those of the left ones."""
        builder, vector_type = self._builder, VectorType(types.float32)
        right, *lefts = addresses = [builder.load(pointer) for pointer in pointers]
        last_row, last_vector = max(totals)
        columns = [
            builder.load(emit_pointer(builder, right, vector * VECTOR_BYTES), align=1)
            for vector in range(last_vector + 1)
        ]
        for row in range(last_row + 1):
            offset = builder.mul(self._product.row_stride, INT64(row % ROWS_PER_POINTER))
            left = emit_pointer(builder, lefts[row // ROWS_PER_POINTER], offset, ir.FloatType())
            scalar = builder.load(left, align=1)
            factor = emit_broadcast(self._context, builder, scalar, types.float32, vector_type)
            for vector, column in enumerate(columns):
                total = totals[row, vector]
                operands = (factor, column, builder.load(total))
                builder.store(emit_multiply_add(builder, self._word, *operands), total)
        for pointer, address, stride in zip(pointers, addresses, strides, strict=True):
            builder.store(emit_opaque(builder, builder.add(address, stride)), pointer)


@intrinsic
def multiply_tiles(typing_context: Any, word: Any, product: Any) -> Lowering:
    """Compute a `PanelProduct`. Each output is `initial` plus one chain in depth order."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        fields = PanelProduct(*cgutils.unpack_tuple(builder, arguments[1]))
        emitter = TileEmitter(context, builder, word, fields)
        if not HAS_AVX512:
            return emitter.emit_columns(range(1))
        last_vector = builder.udiv(builder.sub(fields.width, INT64(1)), INT64(LANE_COUNT))
        for index in range(TILE_VECTOR_COUNT):
            with builder.if_then(builder.icmp_signed("==", last_vector, INT64(index))):
                emitter.emit_columns(range(index + 1))

    return types.void(word, product), generate


@intrinsic
def write_tiles(typing_context: Any, word: Any, product: Any) -> Lowering:
    """Do as `multiply_tiles` without `initial`, for PANEL_WIDTH columns of an aligned output."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        fields = PanelProduct(*cgutils.unpack_tuple(builder, arguments[1]))
        emitter = TileEmitter(context, builder, word, fields, is_scratch=True)
        emitter.emit_columns(range(PANEL_WIDTH // LANE_COUNT))

    return types.void(word, product), generate
