"""The shared memory of one host."""

import contextlib
import math
import mmap
import os
import threading
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

# Virtual size. A page uses memory only after its first access.
ARENA_BYTES = 2**42
HUGE_PAGE_BYTES = 2**21
MIN_BLOCK_BYTES = 256
# Vector kernels may access this many bytes past the end of a block's contents.
PADDING_BYTES = 64
MADV_POPULATE_WRITE = 23
MADV_COLLAPSE = 25


def round_up(value: int, multiple: int) -> int:
    return -(-value // multiple) * multiple


def get_block_size(byte_count: int) -> int:
    """Round up to one of four size classes per power of two, so that blocks are reusable."""
    padded_count = byte_count + PADDING_BYTES
    return round_up(padded_count, max(MIN_BLOCK_BYTES, 1 << padded_count.bit_length() >> 3))


class Arena:
    """One sparse memfd that the agent and all of its workers map. Blocks are byte offsets.

    Only the process that created the arena allocates. Its methods are thread-safe.
    """

    def __init__(self, descriptor: int | None = None) -> None:
        if descriptor is None:
            descriptor = os.memfd_create("shardembed")
            os.ftruncate(descriptor, ARENA_BYTES)
        self.descriptor = descriptor
        self._mapping = mmap.mmap(descriptor, ARENA_BYTES)
        self._mapping.madvise(mmap.MADV_DONTDUMP)
        self.memory = memoryview(self._mapping)
        self.address = np.frombuffer(self._mapping, np.uint8, 1).ctypes.data
        self._lock = threading.Lock()
        self._next_offset = HUGE_PAGE_BYTES
        self._block_sizes: dict[int, int] = {}
        self._free_blocks: defaultdict[int, list[int]] = defaultdict(list)

    def allocate(self, byte_count: int) -> int:
        """Return the offset of a 256-byte-aligned block with undefined contents."""
        block_size = get_block_size(byte_count)
        with self._lock:
            if free_blocks := self._free_blocks[block_size]:
                return free_blocks.pop()
            alignment = HUGE_PAGE_BYTES if block_size >= HUGE_PAGE_BYTES else MIN_BLOCK_BYTES
            offset = round_up(self._next_offset, alignment)
            self._next_offset = offset + block_size
            self._block_sizes[offset] = block_size
            return offset

    def free(self, offset: int) -> None:
        """Make a block available for reuse. Its pages stay mapped."""
        with self._lock:
            self._free_blocks[self._block_sizes[offset]].append(offset)

    def release_free_memory(self) -> None:
        """Return the pages of all free blocks to the operating system."""
        with self._lock:
            for block_size, offsets in self._free_blocks.items():
                for offset in offsets:
                    self._advise(mmap.MADV_REMOVE, offset, block_size, mmap.PAGESIZE)

    def populate(self, offset: int, byte_count: int) -> None:
        """Back a range with huge pages where the kernel supports it. The contents are unchanged."""
        for page in range(round_up(offset, HUGE_PAGE_BYTES), offset + byte_count, HUGE_PAGE_BYTES):
            self.memory[page]  # MADV_COLLAPSE skips a huge page without any resident small page.
        with contextlib.suppress(OSError):  # Linux before 6.1, or no huge page is available.
            self._advise(MADV_COLLAPSE, offset, byte_count, HUGE_PAGE_BYTES)

    def get_array(self, offset: int, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        return np.frombuffer(self._mapping, dtype, math.prod(shape), offset).reshape(shape)

    def get_offset(self, array: NDArray[Any]) -> int:
        return int(array.ctypes.data - self.address)

    def get_resident_bytes(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    def _advise(self, advice: int, offset: int, byte_count: int, page_bytes: int) -> None:
        """Apply `advice` to the pages that lie entirely inside the range."""
        start = round_up(offset, page_bytes)
        stop = (offset + byte_count) // page_bytes * page_bytes
        if start < stop:
            self._mapping.madvise(advice, start, stop - start)
