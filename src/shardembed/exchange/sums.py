"""Exact sums of encoded vectors: all the arithmetic of the exchange.

A reference is `arena_offset << HEADER_BITS | header`. It can point to a table row, a replica row,
a gradient or a vector inside a received message, so nothing is copied before it is summed.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, ROW_KEY_BITS
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.jit.system_calls import call_mempcpy
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.codec import (
    ABSENT_HEADER,
    BIT_COUNT_MASK,
    EXPANSION_BIT_COUNT,
    EXPONENT_SHIFT,
    FLOAT32_HEADER,
    FLOAT64_HEADER,
    MAX_MAGNITUDE_BITS,
    MAX_TERM_COUNT,
    MIN_BIT_COUNT,
    decode_float32,
    encode_float32,
    encode_vector,
    get_encoded_size,
    has_block_exponents,
    is_expansion,
    load_scratch,
    prefetch_range,
    read_block,
    write_float32,
)
from shardembed.numerics.expansions import (
    add_to_expansion,
    allocate_terms,
    is_exact_sum,
    round_expansion,
)
from shardembed.numerics.optimizers import (
    ROW_PREFETCH_DISTANCE,
    prefetch_row,
    scale_gradient,
    sum_block_squares,
    update_row,
)
from shardembed.numerics.row_rounding import encode_rounded, load_rounded, round_floats
from shardembed.storage.pre_image_kernels import begin_row, open_block, resume_rows, save_row
from shardembed.system.addresses import Address, ArenaOffset

HEADER_BITS = 16
HEADER_MASK = 2**HEADER_BITS - 1
ROW_MASK = 2**ROW_KEY_BITS - 1
# A prefetch that misses the TLB blocks later instructions until its page walk ends. Walks overlap
# only if they start together, so this many rows get their first prefetch in one short loop.
PAGE_WALK_COUNT = 32
SOURCE_PREFETCH_DISTANCE = 12
TARGET_PREFETCH_BYTES = 2048
# Writing a sum costs about as much as reading this many sources.
OUTPUT_COST = 2
# Returned instead of a header or a byte count.
INEXACT_SUM, CAPACITY_EXCEEDED = -1, -2


class SumList(NamedTuple):
    """Sum `i` adds `sources[starts[i] : starts[i + 1]]`.

    A source `s >= 0` is a reference. Otherwise it is `references[~s]`, which is filled in when its
    message arrives.
    """

    starts: NDArray[np.int32]
    sources: NDArray[np.int64]
    # Negative if the sum is finished: no other host adds to it, so it is rounded to float32.
    widths: NDArray[np.int16]
    # For model inputs, the index of the first output float. For messages, the most 4-byte words
    # that the earlier sums can take without expansions, with one more element. For updates, the
    # row key.
    targets: NDArray[np.int64]


@inline_kernel
def view_sum_list(sums: SumList) -> tuple[Any, Any, Any, Any]:
    starts, sources = view_unsigned(sums.starts), view_unsigned(sums.sources)
    return starts, sources, view_unsigned(sums.widths), view_unsigned(sums.targets)


class Encoding(NamedTuple):
    """How `encode_sums` writes its vectors."""

    is_packed: bool
    min_bit_count: int = MIN_BIT_COUNT
    row_bit_count: int = 0  # As in `Sources`.
    is_gradient: bool = False  # As in `add_sources`.


@inline_kernel
def get_task_start(starts: NDArray[np.int32], start: int, stop: int, task: int, count: int) -> int:
    """Return the first sum of part `task` when `[start, stop)` is cut into `count` equal costs."""
    low_cost = starts[start] + OUTPUT_COST * start
    cost = low_cost + (starts[stop] + OUTPUT_COST * stop - low_cost) * task // count
    while start < stop:
        middle = (start + stop) >> 1
        if starts[middle] + OUTPUT_COST * middle < cost:
            start = middle + 1
        else:
            stop = middle
    return start


@short_kernel
def get_task_range(
    starts: NDArray[np.int32], start: int, stop: int, task: int, count: int
) -> tuple[int, int]:
    task_start = get_task_start(starts, start, stop, task, count)
    return task_start, get_task_start(starts, start, stop, task + 1, count)


class Sources(NamedTuple):
    """Addresses for reading the sources of one task, which end before the index `end`."""

    base: Address
    sources: int
    references: int
    end: int
    # If not 0, each source outside a message is a row. Rows and finished sums are rounded to it.
    row_bit_count: int


@inline_kernel
def open_sources(
    base: Address, sums: SumList, references: NDArray[np.int64], stop: int, row_bit_count: int = 0
) -> Sources:
    addresses = simd.get_address(sums.sources), simd.get_address(references)
    return Sources(base, addresses[0], addresses[1], int(sums.starts[stop] + 0), row_bit_count + 0)


@inline_kernel
def get_source(sources: Sources, index: int) -> tuple[int, int]:
    """Return the address and header of a source."""
    reference = simd.load_scalar(sources.sources + 8 * index, np.int64)
    if reference < 0:
        reference = simd.load_scalar(sources.references + 8 * ~reference, np.int64)
    return sources.base + (reference >> HEADER_BITS), reference & HEADER_MASK


@inline_kernel
def read_source(sources: Sources, index: int, width: int) -> tuple[int, int]:
    """Call `get_source`, and prefetch a later source, which usually has the same width."""
    if index % PAGE_WALK_COUNT == 0:
        for ahead in range(index + PAGE_WALK_COUNT, min(index + 2 * PAGE_WALK_COUNT, sources.end)):
            simd.prefetch(get_source(sources, ahead)[0])
    address, _ = get_source(sources, min(index + SOURCE_PREFETCH_DISTANCE, sources.end - 1))
    prefetch_range(address, 4 * width)
    # The last byte of the last load, which may be unaligned, and waits for its masked lanes too.
    simd.prefetch(address + (4 * width - 1 | simd.CACHE_LINE_BYTES - 1))
    return get_source(sources, index)


@inline_kernel
def read_addend(
    lanes: simd.Vector, address: Address, header: int, column: int, width: int, row_bit_count: int
) -> simd.Vector:
    if row_bit_count:
        return simd.convert(load_rounded(lanes, address, column, width, row_bit_count), np.float64)
    return read_block(lanes, address, header, column, width)


@inline_kernel
def add_sources(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    is_gradient: bool,
) -> bool:
    """Write the sum of the sources in `[start, stop)` to `scratch`, or return False if inexact.

    Only gradients are checked: the quantization of weights makes their sums exact.
    """
    total = simd.convert(lanes, np.float64)
    is_in_registers = width <= (LANE_COUNT if is_gradient else simd.count_lanes(lanes))
    for index in range(start, stop):
        address, header = read_source(sources, index, width)
        if is_gradient and is_expansion(header):
            return False
        is_local = simd.load_scalar(sources.sources + 8 * index, np.int64) >= 0
        row_bit_count = sources.row_bit_count * is_local
        if is_in_registers:
            values = read_addend(lanes, address, header, np.int64(0), width, row_bit_count)
            previous, total = total, total + values
            if is_gradient and not is_exact_sum(previous, values, total):
                return False
            continue
        for column in range(0, width, simd.count_lanes(lanes)):
            values = read_addend(lanes, address, header, column, width, row_bit_count)
            if index == start:
                simd.store(scratch + 8 * column, values)
                continue
            previous = load_scratch(lanes, scratch, column)
            block_total = previous + values
            simd.store(scratch + 8 * column, block_total)
            if is_gradient and not is_exact_sum(previous, values, block_total):
                return False
    if is_in_registers:
        simd.store(scratch, total)
    return True


@kernel
def build_expansion(
    sources: Sources, start: int, stop: int, width: int
) -> tuple[NDArray[np.float64], int]:
    """Return the terms and the term count of the exact sum of the sources in `[start, stop)`."""
    terms, term_count = allocate_terms(width), int(np.int64(0))
    for index in range(start, stop):
        (address, header), vector_count = read_source(sources, index, width), 1
        if is_expansion(header):
            vector_count, header = header >> EXPONENT_SHIFT, FLOAT64_HEADER
        for vector in range(vector_count):
            vector_address = address + 8 * width * vector
            term_count = add_to_expansion(terms, term_count, vector_address, header, width)
    return terms, term_count


@kernel
def round_inexact_sum(sources: Sources, start: int, stop: int, width: int, scratch: int) -> None:
    terms, term_count = build_expansion(sources, start, stop, width)
    round_expansion(terms, term_count, scratch, terms.shape[1])


@inline_kernel
def finish_gradient_sum(
    lanes: simd.Vector, sources: Sources, start: int, stop: int, width: int, scratch: int
) -> None:
    """Write the exact sum of all gradients of a row, rounded once to float64, to `scratch`."""
    if not add_sources(lanes, sources, start, stop, width, scratch, np.bool_(True)):
        round_inexact_sum(sources, start, stop, int(np.int64(width)), scratch)


@kernel
def encode_inexact_sum(
    sources: Sources, start: int, stop: int, width: int, target: int, capacity: int
) -> int:
    """Write an expansion of at most `capacity` bytes. Return its header or CAPACITY_EXCEEDED."""
    terms, term_count = build_expansion(sources, start, stop, width)
    if 8 * width * term_count > capacity:
        return CAPACITY_EXCEEDED
    for term in range(term_count):
        for column in range(width):
            simd.store(target + 8 * (width * term + column), terms[term, column])
    return EXPANSION_BIT_COUNT | term_count << EXPONENT_SHIFT if term_count > 1 else FLOAT64_HEADER


@inline_kernel
def write_sum(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    target: int,
    next_target: int,
) -> None:
    prefetch_range(next_target, 4 * width)
    is_written = False
    if stop - start == 1:
        address, header = read_source(sources, start, width)
        is_written = decode_float32(lanes, address, header, target, width)
        if has_block_exponents(header):  # Its sender has rounded it.
            return
    if not is_written:
        add_sources(lanes, sources, start, stop, width, scratch, np.bool_(False))
        write_float32(lanes, scratch, target, width)
    if sources.row_bit_count:
        round_floats(lanes, target, target, width, sources.row_bit_count)


@inline_kernel
def encode_sum(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    target: int,
    is_finished: bool,
    encoding: Encoding,
) -> int:
    """Return the header of the vector that was written to `target`, or INEXACT_SUM."""
    is_packed, min_bit_count, row_bit_count, is_gradient = encoding
    prefetch_range(target + TARGET_PREFETCH_BYTES, 4 * width)
    source, header = scratch, get_source(sources, start)[1]
    if stop - start == 1 and simd.load_scalar(sources.sources + 8 * start, np.int64) < 0:
        # A relay copies a received vector, unless that is a partial sum that it must round.
        size = get_encoded_size(header, width)
        if size <= 8 * width and (has_block_exponents(header) or not is_finished):
            call_mempcpy(target, read_source(sources, start, width)[0], size)
            return header
    if stop - start == 1 and header == FLOAT32_HEADER:
        source = read_source(sources, start, width)[0]
    else:
        # A constant argument gives each case a loop of its own.
        if not is_gradient:
            add_sources(lanes, sources, start, stop, width, scratch, np.bool_(False))
        elif not add_sources(lanes, sources, start, stop, width, scratch, np.bool_(True)):
            return INEXACT_SUM
        if not is_finished:
            return encode_vector(lanes, scratch, target, width, is_packed, min_bit_count)
        write_float32(lanes, scratch, scratch, width)
    if row_bit_count:
        return encode_rounded(lanes, source, target, width, row_bit_count, is_packed)
    return encode_float32(lanes, source, target, width, is_packed, min_bit_count)


@inline_kernel
def update_sum(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    rule: Any,
    row: int,
    scale: float,
    square_sum: np.float32,
    next_rule: Any,
    next_row: int,
) -> bool:
    prefetch_row(sources.base, next_rule, next_row, width)
    finish_gradient_sum(lanes, sources, start, stop, width, scratch)
    return update_row(lanes, sources.base, rule, row, width, scratch, scale, square_sum)


@kernel
def write_sums(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    output: int,
    row_bit_count: int,
) -> None:
    """Write the sums in `[start, stop)` as float32 to their targets from the address `output`."""
    starts, _, widths, targets = sums
    sources = open_sources(base, sums, references, stop, row_bit_count)
    for index in range(start, stop):
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        target = output + 4 * targets[index]
        next_target = output + 4 * targets[min(index + ROW_PREFETCH_DISTANCE, stop - 1)]
        if widths[index] == WIDE_LANE_COUNT:
            write_sum(
                simd.get_wide_lanes(),
                sources,
                first,
                last,
                WIDE_LANE_COUNT,
                scratch,
                target,
                next_target,
            )
        else:
            write_sum(
                simd.get_narrow_lanes(),
                sources,
                first,
                last,
                np.int64(widths[index]),
                scratch,
                target,
                next_target,
            )


@kernel
def encode_sums(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    message: int,
    capacity: int,
    encoding: Encoding,
) -> int:
    """Write the header of each sum, and then the vectors, to an address. Return the byte count.

    `capacity` must suffice for sums of one term. Expansions can make the result CAPACITY_EXCEEDED.
    """
    starts, _, widths, targets = sums
    sources = open_sources(base, sums, references, stop, encoding.row_bit_count)
    target = message + 2 * (stop - start)
    for index in range(start, stop):
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        width, rest = np.int64(abs(widths[index])), (scratch, target, widths[index] < 0, encoding)
        if first == last:
            header = ABSENT_HEADER
        elif width == WIDE_LANE_COUNT:
            header = encode_sum(simd.get_wide_lanes(), sources, first, last, WIDE_LANE_COUNT, *rest)
        else:
            header = encode_sum(simd.get_narrow_lanes(), sources, first, last, width, *rest)
        if header == INEXACT_SUM:
            free_bytes = message + capacity - target - 4 * (targets[stop] - targets[index + 1])
            header = encode_inexact_sum(
                sources, int(first), int(last), int(width), target, free_bytes
            )
            if header == CAPACITY_EXCEEDED:
                return CAPACITY_EXCEEDED
        simd.store(message + 2 * (index - start), np.uint16(header))
        target += get_encoded_size(header, width)
    return target - message


@kernel
def locate_vectors(
    base: Address,
    offset: ArenaOffset,
    length: int,
    widths: NDArray[np.int16],
    references: NDArray[np.int64],
    is_gradient: bool,
) -> bool:
    """Fill in the references to a result of `encode_sums`, and return whether it is valid.

    A negative width allows a vector to be absent once, and becomes positive when it is.
    """
    position = offset + 2 * len(widths)
    if length < 2 * len(widths):
        return False
    for index in range(len(widths)):
        header = np.int64(simd.load_scalar(base + offset + 2 * index, np.uint16))
        width, bit_count = np.int64(widths[index]), header & BIT_COUNT_MASK
        is_vector = (header <= FLOAT64_HEADER) | (
            ABSENT_HEADER < bit_count <= MAX_MAGNITUDE_BITS + 1
        )
        if is_vector or (
            is_gradient and is_expansion(header) and 2 <= header >> EXPONENT_SHIFT <= MAX_TERM_COUNT
        ):
            references[index] = position << HEADER_BITS | header
            position += get_encoded_size(header, abs(width))
        elif header == ABSENT_HEADER and width < 0:
            widths[index] = -width
        else:
            return False
    return position == offset + length


@kernel
def update_rows(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    rules: NDArray[Any],
    scales: NDArray[np.float64],
    square_sums: NDArray[np.float32],
    pre_images: int,
    progress: int,
) -> int:
    """Apply the summed gradients. Return a shard whose result is out of range, or -1.

    `scales` are the reciprocals of the sample count and, for buffers, of the micro-batch count.
    `square_sums` is empty, or has one whole-row value for each sum from `start`.
    `pre_images` is the offset of the host's `PreImageLog`. A call with the same `progress`, the
    address of a task's progress, continues one that was interrupted or has ended.
    """
    starts, keys = sums.starts, sums.targets
    sources = open_sources(base, sums, references, stop)
    resumed = resume_rows(base, progress, keys, start, rules)
    block, saved_bytes = open_block(base, pre_images, keys, resumed, stop), np.int64(0)
    for index in range(resumed, stop):
        if index % PAGE_WALK_COUNT == 0:
            for ahead in range(index + PAGE_WALK_COUNT, min(index + 2 * PAGE_WALK_COUNT, stop)):
                prefetch_row(base, rules[keys[ahead] >> ROW_KEY_BITS], keys[ahead] & ROW_MASK, 1)
        next_key = keys[min(index + ROW_PREFETCH_DISTANCE, stop - 1)]
        rule, row = rules[keys[index] >> ROW_KEY_BITS], keys[index] & ROW_MASK
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        scale = scales[1] if row >= rule.buffer_row_start else scales[0]
        square_sum = square_sums[index - start] if len(square_sums) else np.float32(-1)
        next_rule = rules[next_key >> ROW_KEY_BITS]
        rest = (scratch, rule, row, scale, square_sum, next_rule, next_key & ROW_MASK)
        if block:
            saved_bytes = save_row(base, pre_images, block, index - resumed, saved_bytes)
        if rule.column_count == WIDE_LANE_COUNT:
            begin_row(base, progress, index - start, rule, row, WIDE_LANE_COUNT)
            is_in_range = update_sum(
                simd.get_wide_lanes(), sources, first, last, WIDE_LANE_COUNT, *rest
            )
        else:
            begin_row(base, progress, index - start, rule, row, rule.column_count)
            is_in_range = update_sum(
                simd.get_narrow_lanes(), sources, first, last, rule.column_count, *rest
            )
        if not is_in_range:
            return keys[index] >> ROW_KEY_BITS
    return -1


@kernel
def write_block_squares(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    scale: float,
    output: NDArray[np.float32],
    output_starts: NDArray[np.int64],
) -> None:
    """Write each column block's sum of squared gradients, from `output_starts[sum - start]`."""
    starts = sums.starts
    sources = open_sources(base, sums, references, stop)
    for index in range(start, stop):
        width, position = np.int64(sums.widths[index]), output_starts[index - start]
        finish_gradient_sum(
            simd.get_narrow_lanes(),
            sources,
            np.int64(starts[index]),
            np.int64(starts[index + 1]),
            width,
            scratch,
        )
        scale_gradient(simd.get_narrow_lanes(), scratch, width, scale)
        for column in range(0, width, COLUMN_BLOCK_WIDTH):
            output[position] = sum_block_squares(scratch, column, width)
            position += 1
