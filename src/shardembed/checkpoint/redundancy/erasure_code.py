"""Decodes the Reed-Solomon code of the parity stripes, ISA-L's Cauchy matrix, with PyECLib.

The code is bytewise, so any range of the stripes is encoded and decoded by itself. The library's
fragment headers are not stored. See docs/commit-format.md.
"""

import functools
from collections.abc import Mapping

import numpy as np
from pyeclib.ec_iface import ECDriver

from shardembed.checkpoint.files import ByteArray

# Of each stripe, per call. The library holds the GIL, and copies its input and output, which is
# four times as slow once they exceed the cache.
SLICE_BYTES = 2**15


@functools.cache
def get_driver(data_stripe_count: int, parity_stripe_count: int) -> ECDriver:
    """Unlike `isa_l_rs_vand`, this matrix is invertible for every choice of stripes."""
    return ECDriver(k=data_stripe_count, m=parity_stripe_count, ec_type="isa_l_rs_cauchy")


@functools.lru_cache(256)
def build_fragment_headers(driver: ECDriver, slice_bytes: int) -> list[bytes]:
    """A header depends only on the stripe's index and on the size."""
    return [fragment[:-slice_bytes] for fragment in driver.encode(bytes(driver.k * slice_bytes))]


def decode_stripes(
    stripes: Mapping[int, ByteArray], parity_stripe_count: int, data_stripes: ByteArray
) -> None:
    """Fill the rows of `data_stripes` from as many `stripes`, by their index from 0."""
    driver = get_driver(len(data_stripes), parity_stripe_count)
    for start in range(0, data_stripes.shape[1], SLICE_BYTES):
        output = data_stripes[:, start : start + SLICE_BYTES]
        headers = build_fragment_headers(driver, output.shape[1])
        fragments = [
            headers[index] + stripe[start : start + SLICE_BYTES].data
            for index, stripe in stripes.items()
        ]
        output[:] = np.frombuffer(driver.decode(fragments), np.uint8).reshape(output.shape)


def decode_xor_stripes(stripes: Mapping[int, ByteArray], data_stripes: ByteArray) -> None:
    """Like `decode_stripes`, for the single parity stripe of the commit formats 1 and 2."""
    missing_stripe = functools.reduce(np.bitwise_xor, stripes.values())
    for index, output in enumerate(data_stripes):
        output[:] = stripes.get(index, missing_stripe)
