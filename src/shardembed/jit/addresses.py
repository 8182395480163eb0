"""Access to memory by address, for buffers that Arrow or the transport owns."""

from typing import Any

import numpy as np
from numba import carray, types
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import CACHE_LINE_BYTES, intrinsic, load_scalar
from shardembed.system.addresses import Address


def allocate_aligned(byte_count: int, alignment: int = CACHE_LINE_BYTES) -> NDArray[np.uint8]:
    """Return zeros at an address that is a multiple of `alignment`."""
    memory = np.zeros(byte_count + alignment, np.uint8)
    start = -memory.ctypes.data % alignment
    return memory[start : start + byte_count]


@intrinsic
def convert_to_pointer(typing_context: Any, address: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(types.voidptr))

    return types.voidptr(types.int64), generate


@inline_kernel
def load_word(address: Address) -> int:
    """Return the int64 at `address`, which need not be aligned."""
    return load_scalar(address, np.int64)


@inline_kernel
def view_memory(address: Address, length: int | tuple[int, int], dtype: Any) -> NDArray:
    """Return an array at `address`. It does not keep the memory alive."""
    return carray(convert_to_pointer(address), length, dtype)
