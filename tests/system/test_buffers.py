from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from shardembed.system.buffers import acquire_buffer, release_free_buffers


@pytest.mark.parametrize("byte_count", [1, 2**17, 2**21 + 1, 3 * 2**21, 2**23])
def test_buffer_is_aligned(byte_count):
    buffer = acquire_buffer(byte_count)
    assert (len(buffer), buffer.ctypes.data % 4096) == (byte_count, 0)


def test_buffer_is_reused_only_after_its_last_view_is_gone():
    view = np.frombuffer(acquire_buffer(2**20)[4096:].data[1:], np.uint8)
    address = view.ctypes.data - 4097
    assert not np.shares_memory(acquire_buffer(2**20), view)
    del view
    assert acquire_buffer(2**20).ctypes.data == address


def test_smallest_sufficient_free_buffer_is_reused():
    release_free_buffers()
    arrays = [acquire_buffer(size * 2**21) for size in (4, 3, 1)]
    address = arrays[1].ctypes.data
    del arrays
    assert acquire_buffer(2 * 2**21).ctypes.data == address


def test_concurrent_threads_never_get_the_same_buffer():
    def check_buffers(value):
        for _ in range(300):
            buffer = acquire_buffer(2**17)
            buffer.fill(value)
            assert (buffer == value).all()

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(check_buffers, range(8)))
