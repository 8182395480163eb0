"""Sends replicated rows as the differences of their bits from those that the replicas have.

This is a lossless encoding of the owner's values: a replica adds integers, and computes no update.
A message holds the count and the copies of `exchange.replica_kernels`, one byte per group of 16
values with its bit count, and the groups of `numerics.bit_groups`. A row's last group has its int32
differences if it is so short that packing saves nothing. See journal/design/dense-traffic.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.replica_kernels import WIDTH_BITS, WIDTH_MASK, compute_checksum_terms
from shardembed.exchange.sums.lists import HEADER_BITS, HEADER_MASK
from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.bit_groups import MAX_BIT_COUNT, OVERRUN_BYTES, read_group, write_group
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES
from shardembed.numerics.row_format import load_row_values
from shardembed.system.addresses import Address

UNPACKED = MAX_BIT_COUNT + 1  # Instead of a bit count.
COPY_PREFETCH_DISTANCE = 6


@inline_kernel
def count_groups(copy: int) -> int:
    return ((copy & WIDTH_MASK) + LANE_COUNT - 1) // LANE_COUNT


@inline_kernel
def get_group_size(bit_count: int, value_count: int) -> int:
    return 4 * min(value_count, LANE_COUNT) if bit_count == UNPACKED else 2 * bit_count


@inline_kernel
def locate_replica(replicas: NDArray[np.float32], copy: int) -> int:
    return simd.get_address(replicas) + 4 * (copy >> WIDTH_BITS)


@inline_kernel
def write_copies(message: int, copies: NDArray[np.int64]) -> int:
    """Begin a message with `copies`, and return the number of their groups."""
    simd.store(message, len(copies))
    group_count = 0
    for index in range(len(copies)):
        simd.store(message + 8 + 8 * index, copies[index])
        group_count += count_groups(copies[index])
    return group_count


@kernel
def get_difference_capacity(copies: NDArray[np.int64]) -> int:
    byte_count = 8 + OVERRUN_BYTES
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
    header = message + 8 + 8 * len(copies)
    address = header + write_copies(message, copies)
    for index in range(len(copies)):
        later = min(index + COPY_PREFETCH_DISTANCE, len(copies) - 1)
        source, later_source = sources[index] >> HEADER_BITS, sources[later] >> HEADER_BITS
        replica, width = locate_replica(replicas, copies[index]), copies[index] & WIDTH_MASK
        later_replica, row_header = (
            locate_replica(replicas, copies[later]),
            sources[index] & HEADER_MASK,
        )
        for column in range(0, width, LANE_COUNT):
            count = width - column
            simd.prefetch(base + later_source + 4 * column)
            simd.prefetch(later_replica + 4 * column)
            simd.prefetch(address + STREAM_PREFETCH_BYTES)
            floats = load_row_values(
                simd.get_narrow_lanes(), base + source, row_header, column, width
            )
            values = simd.reinterpret(floats, np.int32)
            differences = values - simd.load_prefix(replica + 4 * column, np.int32, count)
            bit_count = write_group(address, differences)
            if count < LANE_COUNT and 2 * count <= bit_count:
                bit_count = UNPACKED
                simd.store(address, differences)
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
            if bit_count > UNPACKED:
                return -1
            header += 1
            encoded_size += 1 + get_group_size(bit_count, width - column)
        decoded_size += 4 * width
    # No row is sent twice, which bounds the memory for a message of unchanged groups.
    is_valid = encoded_size == length and decoded_size <= 8 + 8 * count + 4 * replica_count
    return decoded_size if is_valid else -1


@kernel
def read_differences(message: int, replicas: NDArray[np.float32], output: int) -> int:
    """Convert a valid message to one of `exchange.replica_kernels` at the address `output`.

    Return the amount by which its install changes the checksum of the replicas.
    """
    copies = view_memory(message + 8, simd.load_scalar(message, np.int64), np.int64)
    header, target = message + 8 + 8 * len(copies), output + 8 + 8 * len(copies)
    address, change = header + write_copies(output, copies), simd.broadcast(0, np.uint64)
    for index in range(len(copies)):
        copy, later = copies[index], min(index + COPY_PREFETCH_DISTANCE, len(copies) - 1)
        replica, width = locate_replica(replicas, copy), copy & WIDTH_MASK
        later_replica = locate_replica(replicas, copies[later])
        for column in range(0, width, LANE_COUNT):
            simd.prefetch(later_replica + 4 * column)
            simd.prefetch(address + STREAM_PREFETCH_BYTES)
            bit_count, count = np.int64(simd.load_scalar(header, np.uint8)), width - column
            previous = simd.load_prefix(replica + 4 * column, np.int32, count)
            if bit_count == UNPACKED:
                values = previous + simd.load_prefix(address, np.int32, count)
            else:
                values = previous + read_group(address, bit_count)
            simd.store_prefix(target + 4 * column, values, count)
            if count < LANE_COUNT:  # A message may have anything in the other lanes.
                values = simd.load_prefix(target + 4 * column, np.int32, count)
            float_index = (copy >> WIDTH_BITS) + column
            change += compute_checksum_terms(values, float_index)
            change -= compute_checksum_terms(previous, float_index)
            header, address = header + 1, address + get_group_size(bit_count, count)
        target += 4 * width
    return int(np.int64(simd.reduce_integer_sum(change)))
