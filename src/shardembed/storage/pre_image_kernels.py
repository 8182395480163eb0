"""Saves each row before a step updates it, so that a worker may be killed at any instruction.

An update task adds one block to the log. The block counts a row only after it has been copied, and
the row is written only after that. All offsets are relative to the arena.

A task also notes the copy of the row that it is writing, so that it can be resumed. Without the
log, it keeps that one copy itself.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.atomics import add_atomically, store_in_order
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import (
    Record,
    define_record,
    locate_field,
    locate_record,
    view_element,
    view_record,
)
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.numerics.codec import load_words
from shardembed.system.addresses import Address, ArenaOffset

SKIPPED_KEY = -1

PRE_IMAGE_LOG = define_record(
    "step",  # The latest step whose updates may have begun.
    "is_enabled",  # Whether that step saves its rows.
    "shards",
    "blocks",
    "block_capacity",
    "block_count",
    "free_offset",
    "stop_offset",
)
# `filled_flags` has one byte per row, or is 0 if the shard is not relocated.
LOGGED_SHARD = define_record("weights", "weight_width", "state", "state_width", "filled_flags")
# `keys` has one row key or SKIPPED_KEY per row of the task, and `states` one word, for a state of
# that size. `values` has the weights and the wider states of the rows that are not skipped, each
# padded to whole cache lines, up to `value_stop`. A block fills a cache line too.
BLOCK = define_record(
    "keys", "states", "values", "value_stop", "row_count", *(f"padding_{i}" for i in range(3))
)
ENTRY_BYTES = 8 + 4
# `position` is twice the number of finished rows, plus 1 if the previous value of the row after
# them is at the other two addresses. The next cache lines have space for that value.
PROGRESS = define_record("position", "weights", "state")


@inline_kernel
def get_padded_bytes(byte_count: int) -> int:
    return (byte_count + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES


@inline_kernel
def get_state_bytes(state_width: int) -> int:
    """Return the size of a state in `values`."""
    return get_padded_bytes(4 * state_width) * (state_width != 1)


@inline_kernel
def get_shard(base: Address, log: Record, key: int) -> Record:
    return view_element(base + log.shards, key >> ROW_KEY_BITS, LOGGED_SHARD)


@inline_kernel
def open_block(
    base: Address, log_offset: ArenaOffset, keys: NDArray[np.int64], start: int, stop: int
) -> int:
    """Return the address of a new block for `keys[start:stop]`, or 0 if no row is to be saved.

    A row that has moved in this step is skipped, since its previous slot still has it.
    """
    log = view_record(base + log_offset, PRE_IMAGE_LOG)
    if start == stop or not log.is_enabled:
        return 0
    block_index = add_atomically(locate_field(log, "block_count"), 1)
    if block_index >= log.block_capacity:
        log.is_enabled = 0
        return 0
    block = view_element(base + log.blocks, block_index, BLOCK)
    free_offset = locate_field(log, "free_offset")
    block.keys = add_atomically(free_offset, get_padded_bytes(ENTRY_BYTES * (stop - start)))
    block.states = block.keys + 8 * (stop - start)
    if block.states + 4 * (stop - start) > log.stop_offset:  # A resumed task has a second block.
        log.is_enabled = 0
        return 0
    address, byte_count = base + block.keys - 8 * start, 0
    for index in range(start, stop):
        shard, is_filled = get_shard(base, log, keys[index]), np.int64(0)
        if shard.filled_flags:
            flag = base + shard.filled_flags + (keys[index] & ROW_MASK)
            is_filled = np.int64(simd.load_scalar(flag, np.uint8))
        simd.store(address + 8 * index, keys[index] | is_filled * SKIPPED_KEY)
        weight_bytes = get_padded_bytes(4 * shard.weight_width)
        byte_count += (1 - is_filled) * (weight_bytes + get_state_bytes(shard.state_width))
    block.values = block.value_stop = add_atomically(free_offset, byte_count)
    if block.values + byte_count > log.stop_offset:
        log.is_enabled = 0
        return 0
    return locate_record(block)


@inline_kernel
def save_words(target: int, source: int, count: int) -> int:
    for index in range(0, count, LANE_COUNT):
        simd.store_uncached(target + 4 * index, load_words(source + 4 * index, count - index))
    return get_padded_bytes(4 * count)


@inline_kernel
def restore_words(target: int, source: int, count: int) -> int:
    for index in range(0, count, LANE_COUNT):
        words = load_words(source + 4 * index, count - index)
        simd.store_prefix(target + 4 * index, words, count - index)
    return get_padded_bytes(4 * count)


@kernel
def restore_block(base: Address, log_offset: ArenaOffset, block_index: int) -> None:
    log = view_record(base + log_offset, PRE_IMAGE_LOG)
    block = view_element(base + log.blocks, block_index, BLOCK)
    source = base + block.values
    for index in range(block.row_count):
        key = load_word(base + block.keys + 8 * index)
        if key != SKIPPED_KEY:
            shard, row = get_shard(base, log, key), key & ROW_MASK
            width, state_width = shard.weight_width, shard.state_width
            source += restore_words(base + shard.weights + 4 * row * width, source, width)
            state = base + block.states + 4 * index if state_width == 1 else source
            restore_words(base + shard.state + 4 * row * state_width, state, state_width)
            source += get_state_bytes(state_width)


@inline_kernel
def keep_words(target: int, source: int, count: int) -> int:
    for index in range(0, count, LANE_COUNT):
        simd.store(target + 4 * index, load_words(source + 4 * index, count - index))
    return get_padded_bytes(4 * count)


@inline_kernel
def begin_row(
    base: Address,
    progress_address: Address,
    block_address: Address,
    index: int,
    rule: Any,
    row: int,
    word_count: int,
) -> None:
    """Save the task's row `index`, whose weights have `word_count` words, before it is written.

    It is the next row of the block, unless that address is 0.
    """
    progress, block = view_record(progress_address, PROGRESS), view_record(block_address, BLOCK)
    weights, state_width = base + rule.weights + 4 * row * word_count, rule.state_width
    state = base + rule.state + 4 * row * state_width
    store_in_order(progress_address, 2 * index)
    position = block.row_count if block_address else 0
    if block_address and load_word(base + block.keys + 8 * position) != SKIPPED_KEY:
        copy = progress.weights = base + block.value_stop
        copy += save_words(copy, weights, word_count)
        if state_width == 1:
            progress.state = base + block.states + 4 * position
            simd.store(progress.state, simd.load_scalar(state, np.uint32))
        else:
            progress.state = copy
            copy += save_words(copy, state, state_width)
        block.value_stop = copy - base
    else:
        copy = progress.weights = progress_address + CACHE_LINE_BYTES
        copy = progress.state = copy + keep_words(copy, weights, word_count)
        keep_words(copy, state, state_width)
    if block_address:
        store_in_order(locate_field(block, "row_count"), position + 1)
    store_in_order(progress_address, 2 * index + 1)


@inline_kernel
def resume_rows(
    base: Address,
    progress_address: Address,
    keys: NDArray[np.int64],
    start: int,
    rules: NDArray[Any],
) -> int:
    """Undo a row that a killed worker was writing. Return the index of the first one to update."""
    progress = view_record(progress_address, PROGRESS)
    index, is_writing = divmod(progress.position, 2)
    if is_writing:
        rule, row = rules[keys[start + index] >> ROW_KEY_BITS], keys[start + index] & ROW_MASK
        weights, state_width = base + rule.weights + row * rule.weight_bytes, rule.state_width
        restore_words(weights, progress.weights, rule.weight_bytes >> 2)
        restore_words(base + rule.state + 4 * row * state_width, progress.state, state_width)
        store_in_order(progress_address, 2 * index)
    return start + index
