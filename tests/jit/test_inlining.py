import numpy as np

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel


@inline_kernel
def load_field(first, second, field_index):
    address = first + second  # Code generation copies this sum into each branch.
    if field_index == 0:
        return np.int64(simd.load_scalar(address, np.int64))
    if field_index == 1:
        return np.int64(simd.load_scalar(address + 8, np.int32))
    if field_index == 2:
        return np.int64(simd.load_scalar(address + 16, np.int16))
    return -1


@kernel
def load_without_offset(address, field_index):
    zero = np.int64(0)  # Numba would compile a separate callee for a literal.
    return load_field(address, zero, field_index), load_field(zero, address, field_index)


def test_inlined_load_survives_an_offset_that_is_constant_zero():
    fields = np.array([11, 22, 33], np.int64)
    results = [load_without_offset(fields.ctypes.data, index) for index in range(3)]
    assert results == [(11, 11), (22, 22), (33, 33)]
