"""Page faults of private arrays, taken ahead of their use."""

import mmap
from collections.abc import Sequence

from numpy.typing import NDArray

from shardembed.system.arena import MADV_POPULATE_WRITE
from shardembed.system.buffers import HUGE_PAGE_BYTES
from shardembed.system.linux import get_core_count, libc
from shardembed.system.threads import map_in_threads


def populate_arrays(arrays: Sequence[NDArray]) -> None:
    """Fault in the contiguous `arrays` on all cores, without changing their contents.

    A call blocks the process's `mmap` and `munmap`, so it covers only one huge page.
    """
    ranges = []
    for array in arrays:
        start, stop = array.ctypes.data, array.ctypes.data + array.nbytes
        for address in range(start - start % HUGE_PAGE_BYTES, stop, HUGE_PAGE_BYTES):
            page = max(address, start - start % mmap.PAGESIZE)
            ranges.append((page, min(address + HUGE_PAGE_BYTES, stop) - page))
    remaining_ranges, thread_count = iter(ranges), get_core_count()

    def populate_ranges(_: int) -> None:
        for page, byte_count in remaining_ranges:
            libc.madvise(page, byte_count, MADV_POPULATE_WRITE)

    map_in_threads(populate_ranges, range(thread_count), thread_count)
