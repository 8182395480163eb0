"""Buffers for direct I/O."""

import contextlib
import mmap
import weakref
from collections import deque

import numpy as np

from shardembed.checkpoint.files import ByteArray
from shardembed.storage.arena import HUGE_PAGE_BYTES

# Direct I/O needs addresses, offsets and sizes that are multiples of this.
ALIGNMENT_BYTES = 4096
MIN_POOLED_BYTES = 2**17
# A page of a block uses memory only after its first access, and most buffers need one.
BLOCK_PAGE_COUNT = 3
MAX_IDLE_BLOCK_COUNT = 16

idle_blocks: deque[mmap.mmap] = deque(maxlen=MAX_IDLE_BLOCK_COUNT)


def align_buffer(buffer: ByteArray, byte_count: int, alignment: int) -> ByteArray:
    start = -buffer.ctypes.data % alignment
    return buffer[start : start + byte_count]


def allocate_aligned(byte_count: int) -> ByteArray:
    """Return a buffer with undefined contents. It is reused when no view of it remains.

    A disk transfers to one huge page twice as fast as to 512 scattered small pages. See
    journal/commit-restore.md.
    """
    if not MIN_POOLED_BYTES <= byte_count <= BLOCK_PAGE_COUNT * HUGE_PAGE_BYTES:
        buffer = np.empty(byte_count + ALIGNMENT_BYTES, np.uint8)
        return align_buffer(buffer, byte_count, ALIGNMENT_BYTES)
    try:
        block = idle_blocks.pop()
    except IndexError:
        block = mmap.mmap(-1, (BLOCK_PAGE_COUNT + 1) * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
            block.madvise(mmap.MADV_HUGEPAGE)
    buffer = np.frombuffer(block, np.uint8)
    weakref.finalize(buffer, idle_blocks.append, block)
    return align_buffer(buffer, byte_count, HUGE_PAGE_BYTES)
