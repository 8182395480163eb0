"""Memory that is faulted in before a host's first plan."""

import os

from shardembed.system.arena import Arena
from shardembed.system.prefaulted_block import CHUNK_BYTES, PrefaultedBlock


def get_resident_bytes(arena):
    return os.fstat(arena.descriptor).st_blocks * 512


def test_large_blocks_keep_their_pages_and_the_rest_is_returned():
    arena = Arena()
    block = PrefaultedBlock(arena)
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
    closed.close()
    closed.populate_pages(CHUNK_BYTES, lambda: True)
    unneeded.populate_pages(CHUNK_BYTES, lambda: False)
    assert get_resident_bytes(arena) == 0


def test_block_that_exceeds_the_reserved_range_does_not_overlap_later_ones():
    block = PrefaultedBlock(Arena())
    block.populate_pages(CHUNK_BYTES, lambda: True)
    large, later = block.reserve_block(3 * CHUNK_BYTES), block.reserve_block(CHUNK_BYTES)
    assert later + CHUNK_BYTES <= large
