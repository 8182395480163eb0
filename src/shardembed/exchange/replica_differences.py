"""Sends replicated rows as the differences of their bits from those that the replicas have.

This is a lossless encoding of the owner's values: a replica adds integers, and computes no update.
A message holds the count and the copies of `exchange.replica_kernels`, one byte per group of 16
values with its bit count, and the groups. A group is packed as in `numerics.codec`, is empty if it
is unchanged, or has its int32 differences if packing saves nothing. See journal/grid-relays.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.replica_kernels import WIDTH_BITS, WIDTH_MASK
from shardembed.exchange.sums.lists import HEADER_BITS, HEADER_MASK
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.codec import read_int32_block, write_int32_block
from shardembed.numerics.row_format import load_row_values
from shardembed.system.addresses import Address

UNPACKED_BIT_COUNT = 32


@inline_kernel
def count_groups(copy: int) -> int:
    return ((copy & WIDTH_MASK) + LANE_COUNT - 1) // LANE_COUNT


@inline_kernel
def get_group_size(bit_count: int, value_count: int) -> int:
    return 4 * min(value_count, LANE_COUNT) if bit_count == UNPACKED_BIT_COUNT else 2 * bit_count


@inline_kernel
def count_signed_bits(values: simd.Vector) -> int:
    """Return the width of the narrowest signed integers that hold `values`, or 0 for zeros."""
    magnitude = 2 * np.int64(simd.reduce_or(values ^ values >> 31)) + 1
    bit_count = (simd.reinterpret(np.float64(magnitude), np.int64) >> 52) - 1022
    return bit_count if simd.reduce_or(values) else 0


@kernel
def get_difference_capacity(copies: NDArray[np.int64]) -> int:
    byte_count = 8
    for copy in copies:
        byte_count += 8 + count_groups(copy) + 4 * (copy & WIDTH_MASK)
    return byte_count


@kernel
def write_differences(
    base: Address,
    sources: NDArray[np.int64],
    copies: NDArray[np.int64],
    replicas: NDArray[np.float32],
    message: int,
) -> int:
    """Write a message to an address, and return its length."""
    simd.store(message, len(copies))
    header = address = message + 8 + 8 * len(copies)
    for index in range(len(copies)):
        simd.store(message + 8 + 8 * index, copies[index])
        address += count_groups(copies[index])
    for index in range(len(copies)):
        source, width = base + (sources[index] >> HEADER_BITS), copies[index] & WIDTH_MASK
        replica = simd.get_address(replicas) + 4 * (copies[index] >> WIDTH_BITS)
        for column in range(0, width, LANE_COUNT):
            count = width - column
            floats = load_row_values(
                simd.get_narrow_lanes(), source, sources[index] & HEADER_MASK, column, width
            )
            values = simd.reinterpret(floats, np.int32)
            differences = values - simd.load_prefix(replica + 4 * column, np.int32, count)
            bit_count = count_signed_bits(differences)
            if 2 * bit_count >= get_group_size(UNPACKED_BIT_COUNT, count):
                bit_count = UNPACKED_BIT_COUNT
                simd.store_prefix(address, differences, count)
            elif bit_count:
                write_int32_block(address, differences, bit_count)
            simd.store(header, np.uint8(bit_count))
            header, address = header + 1, address + get_group_size(bit_count, count)
    return address - message


@kernel
def get_decoded_size(message: int, length: int, replica_count: int) -> int:
    """Return the length of the result of `read_differences`, or -1 if the message is invalid."""
    count = simd.load_scalar(message, np.int64) if length >= 8 else -1
    if not 0 <= count <= (length - 8) // 8:
        return -1
    header = encoded_size = decoded_size = 8 + 8 * count
    for index in range(count):
        copy = simd.load_scalar(message + 8 + 8 * index, np.int64)
        width = copy & WIDTH_MASK
        if (
            not 0 <= copy >> WIDTH_BITS <= replica_count - width
            or header + count_groups(copy) > length
        ):
            return -1
        for column in range(0, width, LANE_COUNT):
            bit_count = np.int64(simd.load_scalar(message + header, np.uint8))
            if bit_count > UNPACKED_BIT_COUNT:
                return -1
            header += 1
            encoded_size += 1 + get_group_size(bit_count, width - column)
        decoded_size += 4 * width
    # No row is sent twice, which bounds the memory for a message of unchanged groups.
    is_valid = encoded_size == length and decoded_size <= 8 + 8 * count + 4 * replica_count
    return decoded_size if is_valid else -1


@kernel
def read_differences(message: int, replicas: NDArray[np.float32], output: int) -> None:
    """Convert a valid message to one of `exchange.replica_kernels` at the address `output`."""
    count = simd.load_scalar(message, np.int64)
    simd.store(output, count)
    header = address = message + 8 + 8 * count
    for index in range(count):
        copy = simd.load_scalar(message + 8 + 8 * index, np.int64)
        simd.store(output + 8 + 8 * index, copy)
        address += count_groups(copy)
    target = output + 8 + 8 * count
    for index in range(count):
        copy = simd.load_scalar(message + 8 + 8 * index, np.int64)
        replica, width = simd.get_address(replicas) + 4 * (copy >> WIDTH_BITS), copy & WIDTH_MASK
        for column in range(0, width, LANE_COUNT):
            bit_count = np.int64(simd.load_scalar(header, np.uint8))
            values = simd.load_prefix(replica + 4 * column, np.int32, width - column)
            if bit_count == UNPACKED_BIT_COUNT:
                values += simd.load_prefix(address, np.int32, width - column)
            elif bit_count:
                values += read_int32_block(simd.get_narrow_lanes(), address, bit_count)
            simd.store_prefix(target + 4 * column, values, width - column)
            header, address = header + 1, address + get_group_size(bit_count, width - column)
        target += 4 * width
