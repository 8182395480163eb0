"""Takes the page faults of private arrays early. See journal/design/time-to-first-step.md."""

import contextlib
import math
import mmap
import time
from collections import deque
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.atomics import add_atomically
from shardembed.jit.compilation import kernel
from shardembed.system.cancellation import Cancellation
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads, start_thread

PAGE_BYTES = mmap.PAGESIZE
PART_BYTES = 2**23
# Pages that a hypervisor still backs take less. No other host should wait for the rest.
PARALLEL_SECONDS = 1.0


@kernel
def touch_pages(content: NDArray[np.uint8], zero: int) -> None:
    """Write to each page, beside other writers. MADV_POPULATE_WRITE would block every `mmap`.

    LLVM would turn the addition of a constant 0 into a read.
    """
    start = simd.get_address(content)
    for address in range(start + -start % 8, start + len(content) - 7, PAGE_BYTES):
        add_atomically(address, zero)


def split_arrays(arrays: Iterable[NDArray]) -> deque[NDArray[np.uint8]]:
    contents = (array.reshape(-1).view(np.uint8) for array in arrays)
    return deque(
        content[start : start + PART_BYTES]
        for content in contents
        for start in range(0, len(content), PART_BYTES)
    )


def populate_parts(parts: deque[NDArray[np.uint8]], cancellation: Cancellation) -> None:
    """Remove and fault in `parts` on all cores, and after PARALLEL_SECONDS in the background."""

    def touch_parts(deadline: float) -> None:
        with contextlib.suppress(IndexError):  # No part is left.
            while time.monotonic() < deadline:
                with cancellation.access_rows():
                    touch_pages(parts.popleft(), 0)

    thread_count = get_core_count()
    map_in_threads(touch_parts, [time.monotonic() + PARALLEL_SECONDS] * thread_count, thread_count)
    if parts:
        start_thread("commit-prepare", touch_parts, math.inf)
