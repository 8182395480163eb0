"""The data stripes and the parity stripe of a commit file."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.jit.simd import CACHE_LINE_BYTES


@kernel
def write_stripes(
    groups: NDArray[np.uint8], unit_bytes: int, stripes: NDArray[np.uint8], offset: int
) -> None:
    """Write unit i of each group to `stripes[i, offset:]`, and their XOR to the last stripe."""
    data_stripe_count, stripe_bytes = len(stripes) - 1, stripes.shape[1]
    vector_stop = unit_bytes - unit_bytes % CACHE_LINE_BYTES
    for start in range(0, len(groups), data_stripe_count * unit_bytes):
        source, target = simd.get_address(groups) + start, simd.get_address(stripes) + offset
        for index in range(0, vector_stop, CACHE_LINE_BYTES):
            parity = simd.broadcast(0, np.uint32)
            for stripe in range(data_stripe_count):
                words = simd.load(source + stripe * unit_bytes + index, np.uint32)
                simd.store(target + stripe * stripe_bytes + index, words)
                parity ^= words
            simd.store(target + data_stripe_count * stripe_bytes + index, parity)
        for index in range(vector_stop, unit_bytes):
            stripes[-1, offset + index] = 0
            for stripe in range(data_stripe_count):
                stripes[stripe, offset + index] = groups[start + stripe * unit_bytes + index]
                stripes[-1, offset + index] ^= stripes[stripe, offset + index]
        offset += unit_bytes
