"""The allocator of the workers. Blocks are aligned to 64 bytes and have four sizes per doubling.

A freed block is cached for its size class. Before the heap grows, adjacent cached blocks are merged
into spans, which serve any size. See journal/design/heap-fragmentation.md.
"""

import mmap

import numpy as np

from shardembed.engine.kernels.state import ENGINE
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.atomics import acquire_lock, release_lock
from shardembed.jit.compilation import inline_kernel, short_kernel
from shardembed.jit.records import Record, define_record, view_record
from shardembed.jit.system_calls import call_madvise
from shardembed.system import buffer_budget
from shardembed.system.addresses import Address
from shardembed.system.arena import MADV_COLLAPSE, MADV_POPULATE_WRITE, PADDING_BYTES
from shardembed.system.buffers import HUGE_PAGE_BYTES

# It precedes each block. `byte_count` includes it.
BLOCK_HEADER = define_record("next", "size_class", "byte_count", "is_span")
BLOCK_HEADER_BYTES = 64
# It is at `engine.free_blocks`, followed by the lists of cached blocks and of spans, by size class.
HEAP_STATE = define_record("block_count", "allocations_until_merge")
CLASS_COUNT = 160
CACHE_LISTS_OFFSET = 64
SPAN_LISTS_OFFSET = CACHE_LISTS_OFFSET + 8 * CLASS_COUNT
SIZE_CLASS_COUNT = SPAN_LISTS_OFFSET // 8 + CLASS_COUNT  # The words of all three.
MIN_BLOCK_BYTES = 257
PAGE_BYTES = mmap.PAGESIZE


@inline_kernel
def get_block_header(address: Address) -> Record:
    return view_record(address - BLOCK_HEADER_BYTES, BLOCK_HEADER)


@inline_kernel
def count_usable_bytes(address: Address) -> int:
    return get_block_header(address).byte_count - BLOCK_HEADER_BYTES - PADDING_BYTES


@inline_kernel
def push_block(block_list: Address, address: Address) -> None:
    get_block_header(address).next = load_word(block_list)
    simd.store(block_list, address)


@inline_kernel
def get_size_class(last_byte: int) -> tuple[int, int]:
    """Return the smallest class with more than `last_byte` bytes, and its size."""
    shift = (simd.reinterpret(np.float64(last_byte), np.int64) >> 52) - 1023 - 2
    return 4 * shift + (last_byte >> shift), (last_byte >> shift) + 1 << shift


@inline_kernel
def pop_block(block_list: Address) -> int:
    address = load_word(block_list)
    if address:
        simd.store(block_list, get_block_header(address).next)
    return address


@inline_kernel
def add_span(engine: Record, address: Address, byte_count: int) -> None:
    """List it under the largest class that it can hold."""
    header = get_block_header(address)
    header.byte_count, header.is_span = byte_count, 1
    size_class = get_size_class(byte_count)[0] - 1
    push_block(engine.free_blocks + SPAN_LISTS_OFFSET + 8 * size_class, address)


@inline_kernel
def split_span(engine: Record, size_class: int, byte_count: int) -> int:
    """Return the first `byte_count` bytes of the smallest span that has them, or 0."""
    for index in range(size_class, CLASS_COUNT):
        address = pop_block(engine.free_blocks + SPAN_LISTS_OFFSET + 8 * index)
        if address:
            remainder = get_block_header(address).byte_count - byte_count
            if remainder:
                add_span(engine, address + byte_count, remainder)
            return address
    return 0


@inline_kernel
def merge_free_blocks(engine: Record, state: Record) -> None:
    """Turn each run of cached blocks and spans into one span, or into the end of the heap."""
    for index in range(CLASS_COUNT):
        simd.store(engine.free_blocks + SPAN_LISTS_OFFSET + 8 * index, np.int64(0))
        while load_word(engine.free_blocks + CACHE_LISTS_OFFSET + 8 * index):
            address = pop_block(engine.free_blocks + CACHE_LISTS_OFFSET + 8 * index)
            get_block_header(address).is_span = 1
            state.block_count -= 1
    run_start = start = engine.heap_start
    while start < engine.heap_cursor:
        header = get_block_header(start + BLOCK_HEADER_BYTES)
        if not header.is_span:
            if run_start < start:
                add_span(engine, run_start + BLOCK_HEADER_BYTES, start - run_start)
            run_start = start + header.byte_count
        start += header.byte_count
    engine.heap_cursor = run_start
    # A merge takes time for each block, so this bounds its cost per allocation.
    state.allocations_until_merge = state.block_count


@inline_kernel
def locate_budget_word(engine: Record, index: int) -> int:
    return engine.base + buffer_budget.BUDGET_OFFSET + 8 * index


@inline_kernel
def increase_heap_size(engine: Record, block_bytes: int) -> bool:
    """Do as `BufferBudget.increase_size` for a block at the cursor."""
    own_index = (engine.heap_start - engine.base) // buffer_budget.MAX_BUFFER_BYTES
    own_size = locate_budget_word(engine, buffer_budget.FIRST_SIZE_INDEX + own_index)
    heap_bytes = engine.heap_cursor + block_bytes - engine.heap_start
    total_bytes = heap_bytes - load_word(own_size)
    if total_bytes <= 0:
        return True
    for index in range(buffer_budget.FIRST_SIZE_INDEX, buffer_budget.WORD_COUNT):
        total_bytes += load_word(locate_budget_word(engine, index))
    max_bytes = load_word(locate_budget_word(engine, buffer_budget.MAX_BYTES_INDEX))
    is_allowed = not 0 < max_bytes < total_bytes and heap_bytes <= buffer_budget.MAX_BUFFER_BYTES
    if is_allowed:
        simd.store(own_size, heap_bytes)
    return is_allowed


@inline_kernel
def record_shortage(engine: Record) -> None:
    simd.store(locate_budget_word(engine, buffer_budget.IS_EXCEEDED_INDEX), np.int64(1))


@short_kernel
def allocate_block(engine_address: Address, byte_count: int, block_list: Address) -> int:
    """Return a block's address, or 0 if the heap is full. Add it to `block_list` unless 0."""
    engine = view_record(engine_address, ENGINE)
    state = view_record(engine.free_blocks, HEAP_STATE)
    last_byte = max(byte_count + BLOCK_HEADER_BYTES + PADDING_BYTES, MIN_BLOCK_BYTES) - 1
    (size_class, block_bytes), start, stop = get_size_class(last_byte), 0, 0
    if size_class >= CLASS_COUNT:
        record_shortage(engine)
        return 0
    acquire_lock(engine.heap_lock)
    state.allocations_until_merge -= 1
    address = pop_block(engine.free_blocks + CACHE_LISTS_OFFSET + 8 * size_class)
    if not address:
        address = split_span(engine, size_class, block_bytes)
        is_merge_due = state.allocations_until_merge < 0
        if not address and (is_merge_due or not increase_heap_size(engine, block_bytes)):
            merge_free_blocks(engine, state)
            address = split_span(engine, size_class, block_bytes)
        if not address and increase_heap_size(engine, block_bytes):
            start, stop = engine.heap_cursor, engine.heap_cursor + block_bytes
            address, engine.heap_cursor = start + BLOCK_HEADER_BYTES, stop
        if address:
            header = get_block_header(address)
            header.size_class, header.byte_count, header.is_span = size_class, block_bytes, 0
            state.block_count += 1
        else:
            record_shortage(engine)
    if address and block_list:
        push_block(block_list, address)
    release_lock(engine.heap_lock)
    for page in range(start + -start % HUGE_PAGE_BYTES, stop, HUGE_PAGE_BYTES):
        call_madvise(page, PAGE_BYTES, MADV_POPULATE_WRITE)  # See `Arena.populate`.
        call_madvise(page, HUGE_PAGE_BYTES, MADV_COLLAPSE)
    return address


@inline_kernel
def adopt_block(engine: Record, block_list: Address, address: Address) -> None:
    acquire_lock(engine.heap_lock)
    push_block(block_list, address)
    release_lock(engine.heap_lock)


@inline_kernel
def free_block(engine: Record, address: Address) -> None:
    offset = CACHE_LISTS_OFFSET + 8 * get_block_header(address).size_class
    adopt_block(engine, engine.free_blocks + offset, address)


@short_kernel
def free_blocks(engine_address: Address, block_list: Address) -> None:
    """Free the blocks of a list that no other worker uses."""
    while load_word(block_list):
        free_block(view_record(engine_address, ENGINE), pop_block(block_list))
