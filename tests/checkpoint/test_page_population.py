import mmap
import time

import numpy as np
import pytest

from shardembed.checkpoint.snapshot import page_population
from shardembed.system.cancellation import Cancellation


def count_private_bytes(array):
    """Count the pages that only this process maps. A page that was only read is the zero page."""
    with open("/proc/self/pagemap", "rb") as file:
        file.seek(8 * (array.ctypes.data // mmap.PAGESIZE))
        entries = np.frombuffer(file.read(8 * (array.nbytes // mmap.PAGESIZE)), np.int64)
    return mmap.PAGESIZE * np.count_nonzero(entries & 1 << 56)


@pytest.mark.parametrize("parallel_seconds", [0.0, 60.0])
def test_pages_become_resident_and_keep_their_contents(monkeypatch, parallel_seconds):
    monkeypatch.setattr(page_population, "PARALLEL_SECONDS", parallel_seconds)
    array = np.frombuffer(mmap.mmap(-1, 2**25, mmap.MAP_PRIVATE), np.uint8)
    array[:5000] = 9
    cancellation, parts = Cancellation(), page_population.split_arrays([array[3:]])
    page_population.populate_parts(parts, cancellation)
    while parts:
        time.sleep(0.01)
    cancellation.fence_accessors()
    assert count_private_bytes(array) == array.nbytes
    assert (array[:5000] == 9).all() and not array[5000:].any()
