"""Memory that is faulted in before a host's first plan."""

import os
import threading

from shardembed.system.arena import Arena
from shardembed.system.prefaulted_block import CHUNK_BYTES, PrefaultedBlock
from shardembed.system.threads import start_thread


def get_resident_bytes(arena):
    return os.fstat(arena.descriptor).st_blocks * 512


def test_large_blocks_keep_their_pages_and_the_rest_is_returned():
    arena = Arena()
    block = PrefaultedBlock(arena)
    block.reserve_addresses(8 * CHUNK_BYTES)
    block.populate_pages(4 * CHUNK_BYTES + 1, lambda: True)
    block.populate_pages(4 * CHUNK_BYTES + 1, lambda: True)
    populated_bytes = get_resident_bytes(arena)
    assert 0 < populated_bytes <= 4 * CHUNK_BYTES
    first, small, second = map(block.reserve_block, (CHUNK_BYTES - 64, 100, CHUNK_BYTES - 64))
    assert second == first + CHUNK_BYTES and not first <= small < first + 8 * CHUNK_BYTES
    block.close()
    assert get_resident_bytes(arena) == populated_bytes // 2
    for offset in (first, second):
        arena.free(offset)
    arena.release_free_memory()
    assert get_resident_bytes(arena) == 0


def test_nothing_is_populated_after_close_or_when_it_is_not_needed():
    arena = Arena()
    closed, unneeded = PrefaultedBlock(arena), PrefaultedBlock(arena)
    for block in (closed, unneeded):
        block.reserve_addresses(2 * CHUNK_BYTES)
    closed.close()
    closed.populate_pages(CHUNK_BYTES, lambda: True)
    unneeded.populate_pages(CHUNK_BYTES, lambda: False)
    assert get_resident_bytes(arena) == 0


def test_block_that_exceeds_the_reserved_range_does_not_overlap_later_ones():
    block = PrefaultedBlock(Arena())
    block.reserve_addresses(2 * CHUNK_BYTES)
    block.populate_pages(CHUNK_BYTES, lambda: True)
    large, later = block.reserve_block(3 * CHUNK_BYTES), block.reserve_block(CHUNK_BYTES)
    assert later + CHUNK_BYTES <= large


def test_stalled_thread_blocks_no_caller_and_returns_its_pages_after_close(monkeypatch):
    arena, has_begun, may_continue = Arena(), threading.Event(), threading.Event()
    block, populate_pages = PrefaultedBlock(arena), arena.populate_pages
    block.reserve_addresses(8 * CHUNK_BYTES)
    block.populate_pages(CHUNK_BYTES, lambda: True)
    chunk_bytes = get_resident_bytes(arena)

    def populate_late(offset, byte_count):
        has_begun.set()
        may_continue.wait()
        populate_pages(offset, byte_count)

    monkeypatch.setattr(arena, "populate_pages", populate_late)
    thread = start_thread("prefault", block.populate_pages, 4 * CHUNK_BYTES, lambda: True)
    has_begun.wait()
    with block.pause_population():
        offset = block.reserve_block(CHUNK_BYTES - 64)
    shard = arena.get_array(offset, "u1", CHUNK_BYTES - 64)
    shard[:] = 7
    block.close()
    may_continue.set()
    thread.result()
    assert (shard == 7).all()
    assert chunk_bytes <= get_resident_bytes(arena) <= CHUNK_BYTES
