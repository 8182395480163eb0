"""Prefetches the next operand of a matrix product, a few cache lines at a time."""

from typing import NamedTuple

from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import CACHE_LINE_BYTES
from shardembed.models.kernels.network import MASK_BITS, PANEL_WIDTH
from shardembed.models.kernels.tiles import prefetch_to_l2
from shardembed.system.addresses import Address


class PendingRows(NamedTuple):
    """Rows of PANEL_WIDTH floats that have not been prefetched yet."""

    address: Address
    stride: int
    row_count: int
    rows_per_call: int


@inline_kernel
def plan_prefetch(address: Address, stride: int, row_count: int, call_count: int) -> PendingRows:
    row_count = min(row_count, MASK_BITS)
    return PendingRows(address, stride, row_count, -(-row_count // max(call_count, 1)))


@inline_kernel
def prefetch_rows(rows: PendingRows) -> PendingRows:
    address, count = rows.address, min(rows.row_count, rows.rows_per_call)
    for _ in range(count):
        for offset in range(0, 4 * PANEL_WIDTH + 1, CACHE_LINE_BYTES):  # It may be unaligned.
            prefetch_to_l2(address + offset)
        address += rows.stride
    return PendingRows(address, rows.stride, rows.row_count - count, rows.rows_per_call)
