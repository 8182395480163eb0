"""The allocator of the workers. Blocks are aligned to 64 bytes and have four sizes per doubling."""

import mmap

import numpy as np

from shardembed.engine.kernels.state import ENGINE
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.atomics import acquire_lock, release_lock
from shardembed.jit.compilation import inline_kernel, short_kernel
from shardembed.jit.records import Record, define_record, view_record
from shardembed.jit.system_calls import call_madvise
from shardembed.system.arena import MADV_COLLAPSE, MADV_POPULATE_WRITE, PADDING_BYTES
from shardembed.system.buffers import HUGE_PAGE_BYTES

# It precedes each block.
BLOCK_HEADER = define_record("next", "size_class")
BLOCK_HEADER_BYTES = 64
SIZE_CLASS_COUNT = 256
MIN_BLOCK_BYTES = 257
PAGE_BYTES = mmap.PAGESIZE


@inline_kernel
def get_block_header(address: int) -> Record:
    return view_record(address - BLOCK_HEADER_BYTES, BLOCK_HEADER)


@inline_kernel
def push_block(block_list: int, address: int) -> None:
    get_block_header(address).next = load_word(block_list)
    simd.store(block_list, address)


@short_kernel
def allocate_block(engine_address: int, byte_count: int, block_list: int) -> int:
    """Return a block's address, or 0 if the heap is full. Add it to `block_list` unless 0."""
    engine = view_record(engine_address, ENGINE)
    last_byte = max(byte_count + BLOCK_HEADER_BYTES + PADDING_BYTES, MIN_BLOCK_BYTES) - 1
    shift = (simd.reinterpret(np.float64(last_byte), np.int64) >> 52) - 1023 - 2
    size_class = 4 * shift + (last_byte >> shift)
    free_list, start, stop = engine.free_blocks + 8 * size_class, 0, 0
    acquire_lock(engine.heap_lock)
    address = load_word(free_list)
    if address:
        simd.store(free_list, get_block_header(address).next)
    elif engine.heap_cursor + 2 * last_byte < engine.heap_stop:
        start, stop = engine.heap_cursor, engine.heap_cursor + ((last_byte >> shift) + 1 << shift)
        address, engine.heap_cursor = start + BLOCK_HEADER_BYTES, stop
        get_block_header(address).size_class = size_class
    if address and block_list:
        push_block(block_list, address)
    release_lock(engine.heap_lock)
    for page in range(start + -start % HUGE_PAGE_BYTES, stop, HUGE_PAGE_BYTES):
        call_madvise(page, PAGE_BYTES, MADV_POPULATE_WRITE)  # See `Arena.populate`.
        call_madvise(page, HUGE_PAGE_BYTES, MADV_COLLAPSE)
    return address


@inline_kernel
def adopt_block(engine: Record, block_list: int, address: int) -> None:
    acquire_lock(engine.heap_lock)
    push_block(block_list, address)
    release_lock(engine.heap_lock)


@inline_kernel
def free_block(engine: Record, address: int) -> None:
    adopt_block(engine, engine.free_blocks + 8 * get_block_header(address).size_class, address)


@short_kernel
def free_blocks(engine_address: int, block_list: int) -> None:
    """Free the blocks of a list that no other worker uses."""
    while load_word(block_list):
        address = load_word(block_list)
        simd.store(block_list, get_block_header(address).next)
        free_block(view_record(engine_address, ENGINE), address)
