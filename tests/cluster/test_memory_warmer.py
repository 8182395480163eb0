"""Memory that is touched during planning."""

import os

from shardembed.cluster.agent.memory_warmer import CHUNK_BYTES, MemoryWarmer
from shardembed.system.arena import Arena, Scope


def test_touched_memory_is_bounded_and_returned():
    arena = Arena()
    warmer = MemoryWarmer(Scope(arena), 3 * CHUNK_BYTES + 1)
    assert [warmer.touch_chunk() for _ in range(4)] == [True, True, True, False]
    assert 0 < os.fstat(arena.descriptor).st_blocks * 512 <= 3 * CHUNK_BYTES
    warmer.release_chunks()
    assert os.fstat(arena.descriptor).st_blocks == 0
    assert not warmer.touch_chunk()
