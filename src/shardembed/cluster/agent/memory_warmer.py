"""Touches the memory of a host's first shards while the coordinator plans.

A hypervisor backs a page at its first access, which made 1.6 GB take 6.3 s instead of 0.2. The
pages are freed just before the restore, which then gets them back. See journal/control-plane.md.
"""

import numpy as np

from shardembed.cluster.common.host import Host, PreparedJob
from shardembed.system.arena import Scope

# A command waits for at most one chunk.
CHUNK_BYTES = 2**24
# The processes and the measurements need the rest, also if the tables do not fit.
MAX_MEMORY_FRACTION = 0.6


class MemoryWarmer:
    def __init__(self, scope: Scope, byte_count: int) -> None:
        self._scope, self._missing_count = scope, byte_count // CHUNK_BYTES
        self._has_chunks = False

    def touch_chunk(self) -> bool:
        """Return False if there is nothing left to do."""
        if self._missing_count <= 0:
            return False
        self._scope.create_array(np.uint8, CHUNK_BYTES)
        self._missing_count, self._has_chunks = self._missing_count - 1, True
        return True

    def release_chunks(self) -> None:
        if self._has_chunks:
            self._scope.free()
            self._scope.arena.release_free_memory()
        self._missing_count, self._has_chunks = 0, False


def create_memory_warmer(
    host: Host, prepared: PreparedJob, host_count: int, is_coordinator: bool
) -> MemoryWarmer:
    """It does nothing on a host that has shards, or whose cores the planner may need."""
    model_bytes = sum(each.row_count * each.get_row_bytes(each.width) for each in prepared.layouts)
    byte_count = min(
        model_bytes / host_count * (1 + host.job.commit.buffer_fraction),
        MAX_MEMORY_FRACTION * prepared.description.memory_bytes,
    )
    is_needed = not (prepared.store.shards or is_coordinator or host.settings.local_agent_count)
    return MemoryWarmer(Scope(prepared.store.arena), int(byte_count) * is_needed)
