"""Reusable buffers for bulk transfers and direct I/O.

A disk transfers to one huge page twice as fast as to 512 scattered small pages, and a reused buffer
has no page faults. See journal/design/commit-pipeline.md.
"""

import contextlib
import itertools
import mmap
import weakref
from collections import deque

import numpy as np
from numpy.typing import NDArray

HUGE_PAGE_BYTES = 2**21
MIN_POOLED_BYTES = 2**17
# Larger buffers are unmapped when they are released.
MAX_POOLED_BYTES = 2**25
MAX_FREE_BUFFER_COUNT = 32
# When a buffer is mapped, this is what remains of the free ones, which are all too small.
MAX_UNUSED_BYTES = 2**25


class PooledBuffer:
    """Unlike a memoryview, it is compared by identity, so `deque.remove` takes it atomically."""

    def __init__(self, memory: memoryview) -> None:
        self.memory = memory

    def __len__(self) -> int:
        return len(self.memory)


# The most recently released buffer is on the right. There is no lock: a thread that got one would
# hold it while it waits for the GIL, and all transfers would queue behind it.
free_buffers: deque[PooledBuffer] = deque(maxlen=MAX_FREE_BUFFER_COUNT)


def map_huge_pages(byte_count: int) -> memoryview:
    """Return zeroed private memory that begins at a huge page. No page is resident yet."""
    mapping = mmap.mmap(-1, byte_count + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel may have no transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    start = -np.frombuffer(mapping, np.uint8, 1).ctypes.data % HUGE_PAGE_BYTES
    return memoryview(mapping)[start : start + byte_count]


def remove_free_buffer(buffer: PooledBuffer) -> bool:
    """Return False if another thread has taken it."""
    with contextlib.suppress(ValueError):
        free_buffers.remove(buffer)
        return True
    return False


def take_free_buffer(capacity: int) -> PooledBuffer | None:
    """Return the smallest with at least `capacity` bytes that was most recently released.

    A file's short last block then maps no buffer, which would unmap those of the next file.
    """
    candidates = [each for each in reversed(free_buffers.copy()) if len(each) >= capacity]
    return next(filter(remove_free_buffer, sorted(candidates, key=len)), None)


def release_free_buffers(kept_bytes: int = 0) -> None:
    """Unmap the least recently used free buffers, until they have at most `kept_bytes`."""
    buffers = list(reversed(free_buffers.copy()))
    for buffer, size in zip(buffers, itertools.accumulate(map(len, buffers)), strict=True):
        if size > kept_bytes:
            remove_free_buffer(buffer)


def acquire_buffer(byte_count: int) -> NDArray[np.uint8]:
    """Return page-aligned memory with undefined contents, for reuse after its last view is gone."""
    if byte_count < MIN_POOLED_BYTES:
        storage = np.empty(byte_count + mmap.PAGESIZE, np.uint8)
        return storage[-storage.ctypes.data % mmap.PAGESIZE :][:byte_count]
    capacity = -(-byte_count // HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES
    if (buffer := take_free_buffer(capacity)) is None:
        release_free_buffers(MAX_UNUSED_BYTES)
        buffer = PooledBuffer(map_huge_pages(capacity))
    # NumPy makes this array, not `buffer`, the base of all views of it.
    array = np.frombuffer(buffer.memory, np.uint8, byte_count)
    if capacity <= MAX_POOLED_BYTES:
        weakref.finalize(array, free_buffers.append, buffer)
    return array
