"""Copies blocks of an operand to the order in which the tiles read their words."""

import itertools
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba.core import cgutils, types

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import CACHE_LINE_BYTES, INT32, LANE_COUNT, Lowering, VectorType, intrinsic
from shardembed.models.kernels.tiles import (
    FLOAT_VECTOR,
    HAS_AVX512,
    INT64,
    emit_pointer,
    emit_transposition,
)
from shardembed.models.products.tiles import BFLOAT_VECTOR

HALF_VECTOR = ir.VectorType(ir.IntType(16), 2 * LANE_COUNT)
LANES = np.arange(LANE_COUNT)


class Block(NamedTuple):
    """Rows of a left operand or columns of a right one. One stride is 4 bytes."""

    address: int
    stride: int
    depth_stride: int
    size: int
    depth: int


@intrinsic
def count_word_values(typing_context: Any, word: Any) -> Lowering:
    return types.int64(word), lambda *_: INT64(1 if word == types.float32 else 2)


@inline_kernel
def count_words(word: Any, depth: int) -> int:
    return (depth + count_word_values(word) - 1) // count_word_values(word)


def emit_masked_load(context: Any, builder: Any, address: Any, offset: Any, count: Any) -> Any:
    mask = simd.emit_prefix_mask(context, builder, count, LANE_COUNT)
    operands = (emit_pointer(builder, address, offset), INT32(1), mask, FLOAT_VECTOR(None))
    return simd.emit_call(builder, "llvm.masked.load.v16f32.p0", FLOAT_VECTOR, *operands)


def emit_rounding(builder: Any, low: Any, high: Any) -> Any:
    """Return both vectors as bfloat16, in one."""
    name = "llvm.x86.avx512bf16.cvtne2ps2bf16.512"
    return builder.bitcast(simd.emit_call(builder, name, BFLOAT_VECTOR, high, low), FLOAT_VECTOR)


def emit_words(context: Any, builder: Any, word: Any, address: Any, count: Any) -> Any:
    low = emit_masked_load(context, builder, address, 0, count)
    if word == types.float32:
        return low
    high_count = builder.sub(count, INT64(LANE_COUNT))
    high = emit_masked_load(context, builder, address, 4 * LANE_COUNT, high_count)
    return emit_rounding(builder, low, high)


@intrinsic
def load_words(typing_context: Any, word: Any, address: Any, count: Any) -> Lowering:
    """Return 16 words from at most `count` values that are consecutive in depth, and then zeros."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if not HAS_AVX512:
            operands = (arguments[1], None, arguments[2])
            return simd.emit_prefix_load(context, builder, signature, operands)
        return emit_words(context, builder, word, *arguments[1:])

    return VectorType(types.float32)(word, types.int64, types.int64), generate


@intrinsic
def combine_depths(typing_context: Any, word: Any, first: Any, second: Any) -> Lowering:
    """Return the words of 16 values at one depth, and of those at the next if words have two."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if word == types.float32:
            return arguments[1]
        halves = builder.bitcast(emit_rounding(builder, *arguments[1:]), HALF_VECTOR)
        indices = [lane // 2 + lane % 2 * LANE_COUNT for lane in range(2 * LANE_COUNT)]
        return builder.bitcast(simd.emit_shuffle(builder, halves, indices), FLOAT_VECTOR)

    return first(word, first, second), generate


def emit_avx2_transposition(builder: Any, sources: list[Any], targets: list[Any]) -> None:
    """Transpose 8 by 4 values at a time, with shuffles that stay within 128 bits."""
    quarter_type = ir.VectorType(ir.FloatType(), 4)
    for row, column in itertools.product((0, 8), range(0, LANE_COUNT, 4)):
        quarters = [
            builder.load(emit_pointer(builder, source, 4 * column, quarter_type), align=1)
            for source in sources[row : row + 8]
        ]
        vectors = [simd.emit_join(builder, quarters[index::4]) for index in range(4)]
        for _ in range(2):
            vectors = [
                simd.emit_shuffle(builder, vectors[index], lanes, vectors[index + 2])
                for index in (0, 1)
                for lanes in ([0, 8, 1, 9, 4, 12, 5, 13], [2, 10, 3, 11, 6, 14, 7, 15])
            ]
        for vector, target in zip(vectors, targets[column:], strict=False):
            builder.store(vector, emit_pointer(builder, target, 4 * row, vector.type), align=1)


@intrinsic
def transpose_words(
    typing_context: Any,
    word: Any,
    source: Any,
    source_stride: Any,
    last_row: Any,
    count: Any,
    target: Any,
    target_stride: Any,
) -> Lowering:
    """Transpose `load_words` of 16 rows. Row `last_row` is read in place of all later rows."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        _, source, source_stride, last_row, count, target, target_stride = arguments
        sources, targets = [], []
        for row in map(INT64, range(LANE_COUNT)):
            clamped = simd.emit_call(builder, "llvm.smin.i64", INT64, row, last_row)
            sources.append(builder.add(source, builder.mul(source_stride, clamped)))
            targets.append(builder.add(target, builder.mul(target_stride, row)))
        is_full = builder.icmp_signed(">=", count, INT64(LANE_COUNT))
        with builder.if_else(cgutils.false_bit if HAS_AVX512 else is_full) as (full, partial):
            with full:
                emit_avx2_transposition(builder, sources, targets)
            with partial:
                rows = [emit_words(context, builder, word, each, count) for each in sources]
                for vector, address in zip(emit_transposition(builder, rows), targets, strict=True):
                    builder.store(vector, emit_pointer(builder, address, 0), align=1)

    return types.void(word, *[types.int64] * 6), generate


@kernel
def pack_panels(
    word: Any, block: Block, target: int, width: int, row_bytes: int, panel_bytes: int
) -> None:
    """Write each `width` rows or columns as a panel, which has `row_bytes` for each word in depth.

    Panels are padded to whole vectors, and in depth to 16 words.
    """
    value_count = count_word_values(word)
    if block.depth_stride == 4 and block.stride != 4:
        for start in range(0, block.size, LANE_COUNT):
            source = block.address + start * block.stride
            panel = target + start // width * panel_bytes + 4 * (start % width)
            for index in range(0, count_words(word, block.depth), LANE_COUNT):
                depth = index * value_count
                rows = (source + 4 * depth, block.stride, block.size - 1 - start)
                transpose_words(
                    word, *rows, block.depth - depth, panel + index * row_bytes, row_bytes
                )
        return
    for index in range(count_words(word, block.depth)):
        source = block.address + index * value_count * block.depth_stride
        has_second = value_count == 2 and 2 * index + 1 < block.depth
        row, offset = target + index * row_bytes, 0
        for start in range(0, block.size, LANE_COUNT):
            address, count = source + 4 * start, block.size - start
            first = load_words(np.float32(0), address, count)
            second = load_words(np.float32(0), address + block.depth_stride, count * has_second)
            simd.store(row + offset, combine_depths(word, first, second))
            offset += 4 * LANE_COUNT
            if offset == 4 * width:
                row, offset = row + panel_bytes, 0


@inline_kernel
def pack_rows(word: Any, block: Block, target: int, row_bytes: int) -> None:
    """Copy the words of a `block` whose `depth_stride` is 4."""
    for row in range(block.size):
        for index in range(0, count_words(word, block.depth), LANE_COUNT):
            depth = index * count_word_values(word)
            words = load_words(
                word, block.address + row * block.stride + 4 * depth, block.depth - depth
            )
            simd.store(target + row * row_bytes + 4 * index, words)


@inline_kernel
def list_lines(lines: int, block: Block, part: int, part_count: int) -> int:
    """Write the addresses of a part of the cache lines of `block`. Return the end of `lines`."""
    stride, run_count, run_bytes = block.stride, block.size, 4 * block.depth
    if block.stride == 4:
        stride, run_count, run_bytes = block.depth_stride, block.depth, 4 * block.size
    start, stop = run_count * part // part_count, run_count * (part + 1) // part_count
    first = block.address + start * stride
    if stride == run_bytes:
        run_bytes, stop = run_bytes * (stop - start), start + 1
    run_bytes += CACHE_LINE_BYTES - 4 if stride % CACHE_LINE_BYTES else first % CACHE_LINE_BYTES
    line_count, lanes = (
        (run_bytes + CACHE_LINE_BYTES - 1) >> 6,
        simd.load(simd.get_address(LANES), np.int64),
    )
    if line_count >= LANE_COUNT // 2:
        for run in range(stop - start):
            for line in range(0, line_count, LANE_COUNT):
                simd.store(lines + 8 * line, (lanes + line << 6) + (first + run * stride))
            lines += 8 * line_count
        return lines
    offsets = simd.convert(simd.convert(lanes, np.float64) * stride, np.int64)
    for run in range(0, stop - start, LANE_COUNT):
        for line in range(line_count):
            simd.store(lines, offsets + (first + run * stride + line * CACHE_LINE_BYTES))
            lines += 8 * min(stop - start - run, LANE_COUNT)
    return lines
