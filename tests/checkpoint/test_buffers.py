import numpy as np
import pytest

from shardembed.checkpoint.buffers import ALIGNMENT_BYTES, allocate_aligned


@pytest.mark.parametrize("byte_count", [1, 2**17, 2**21 + 1, 3 * 2**21, 2**23])
def test_buffer_is_aligned(byte_count):
    buffer = allocate_aligned(byte_count)
    assert (len(buffer), buffer.ctypes.data % ALIGNMENT_BYTES) == (byte_count, 0)


def test_buffer_is_reused_only_after_its_last_view_is_gone():
    view = np.frombuffer(allocate_aligned(2**20)[4096:].data[1:], np.uint8)
    address = view.ctypes.data - 4097
    assert not np.shares_memory(allocate_aligned(2**20), view)
    del view
    assert allocate_aligned(2**20).ctypes.data == address
