"""Copies rows from their owning shards to replicas, and computes checksums of both.

A copy is `float_index << WIDTH_BITS | width`, where `float_index` is relative to the host's block
of replicas, which has the same layout on all hosts. A message holds the int64 count of copies, the
copies, and their float32 values.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK
from shardembed.exchange.routing_kernels import Routes, find_replica_row
from shardembed.exchange.sums.lists import HEADER_BITS, HEADER_MASK
from shardembed.jit import simd
from shardembed.jit.atomics import store_in_order
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import define_record, locate_field, view_record
from shardembed.numerics.codec import FLOAT32_HEADER, copy_floats
from shardembed.numerics.row_format import read_row
from shardembed.system.addresses import Address

WIDTH_BITS = 16
WIDTH_MASK = 2**WIDTH_BITS - 1
LANE_INDICES = np.arange(simd.LANE_COUNT, dtype=np.uint32)

# The sum of one worker's changes to the replicas. While `message` is not 0, the worker copies the
# rows at that arena offset, and the sum then becomes `next_checksum`.
RUNNING_CHECKSUM = define_record("checksum", "message", "next_checksum")


@kernel
def list_copies(
    routes: Routes,
    shards: NDArray[Any],
    row_keys: NDArray[np.int64],
    replicas: int,
    sources: NDArray[np.int64],
    copies: NDArray[np.int64],
) -> tuple[int, int]:
    """List the reference and the copy of each replicated row. Return their count and width."""
    tables, _, positions = routes
    count = float_count = 0
    for key in row_keys:
        shard, row = shards[key >> ROW_KEY_BITS], key & ROW_MASK
        table = tables[shard.table_index]
        if table.replica < 0:
            continue
        replica = find_replica_row(table, positions, shard.position_start + row)
        if replica >= 0:
            float_index = (replica - replicas) // 4 + shard.column_start
            offset = shard.weights + row * shard.weight_bytes
            sources[count] = offset << HEADER_BITS | shard.weight_header
            copies[count] = float_index << WIDTH_BITS | shard.column_count
            count, float_count = count + 1, float_count + shard.column_count
    return count, float_count


@inline_kernel
def compute_checksum_terms(bits: simd.Vector, float_index: int) -> simd.Vector:
    """Return each float's bits times an odd number that its replica index determines."""
    indices = simd.load(simd.get_address(LANE_INDICES), np.uint32) + float_index
    factors = simd.convert(indices << 1 | 1, np.uint64)
    return simd.convert(simd.reinterpret(bits, np.uint32), np.uint64) * factors


@inline_kernel
def compute_checksum(address: Address, float_index: int, width: int) -> np.uint64:
    total = simd.broadcast(0, np.uint64)
    for column in range(0, width, simd.LANE_COUNT):
        bits = simd.load_prefix(address + 4 * column, np.int32, width - column)
        total += compute_checksum_terms(bits, float_index + column)
    return simd.reduce_integer_sum(total)


@kernel
def get_replica_message_size(copies: NDArray[np.int64]) -> int:
    byte_count = 8
    for copy in copies:
        byte_count += 8 + 4 * (copy & WIDTH_MASK)
    return byte_count


@kernel
def write_replica_message(
    base: Address, sources: NDArray[np.int64], copies: NDArray[np.int64], message: int
) -> None:
    simd.store(base + message, len(copies))
    address = base + message + 8 + 8 * len(copies)
    for index in range(len(copies)):
        simd.store(base + message + 8 + 8 * index, copies[index])
        source, header = base + (sources[index] >> HEADER_BITS), sources[index] & HEADER_MASK
        read_row(simd.get_narrow_lanes(), source, header, address, copies[index] & WIDTH_MASK)
        address += 4 * (copies[index] & WIDTH_MASK)


@kernel
def finish_install(base: Address, running_address: Address, replicas: NDArray[np.float32]) -> None:
    """Copy the message of a RUNNING_CHECKSUM. After its worker was killed, this may be repeated."""
    running = view_record(running_address, RUNNING_CHECKSUM)
    if not running.message:
        return
    message = base + running.message
    count = simd.load_scalar(message, np.int64)
    address = message + 8 + 8 * count
    for index in range(count):
        copy = simd.load_scalar(message + 8 + 8 * index, np.int64)
        replica = simd.get_address(replicas) + 4 * (copy >> WIDTH_BITS)
        copy_floats(simd.get_narrow_lanes(), address, replica, copy & WIDTH_MASK)
        address += 4 * (copy & WIDTH_MASK)
    running.checksum = running.next_checksum
    store_in_order(locate_field(running, "message"), 0)


@inline_kernel
def install_valid_message(
    base: Address,
    message: int,
    checksum_change: int,
    running_address: Address,
    replicas: NDArray[np.float32],
) -> None:
    running = view_record(running_address, RUNNING_CHECKSUM)
    running.next_checksum = running.checksum + checksum_change
    store_in_order(locate_field(running, "message"), message - base)
    finish_install(base, running_address, replicas)


@kernel
def install_replica_message(
    base: Address,
    message: int,
    length: int,
    running_address: Address,
    replicas: NDArray[np.float32],
) -> bool:
    """Apply the message at an address if it is valid, and return whether it is.

    The running checksum subtracts the checksum of each row that is overwritten, so corruption
    leaves a trace even if the row is replaced before the next commit.
    """
    end, change = message + length, np.uint64(0)
    count = simd.load_scalar(message, np.int64) if length >= 8 else -1
    if not 0 <= count <= (length - 8) // 8:
        return False
    address = message + 8 + 8 * count
    for index in range(count):
        copy = simd.load_scalar(message + 8 + 8 * index, np.int64)
        float_index, width = copy >> WIDTH_BITS, copy & WIDTH_MASK
        if not 0 <= float_index <= len(replicas) - width or address + 4 * width > end:
            return False
        change -= compute_checksum(simd.get_address(replicas) + 4 * float_index, float_index, width)
        change += compute_checksum(address, float_index, width)
        address += 4 * width
    if address != end:
        return False
    install_valid_message(base, message, np.int64(change), running_address, replicas)
    return True


@kernel
def sum_checksums(
    base: Address, sources: NDArray[np.int64], copies: NDArray[np.int64]
) -> np.uint64:
    total, decoded = np.uint64(0), np.empty(WIDTH_MASK, np.float32)
    for index in range(len(copies)):
        float_index, width = copies[index] >> WIDTH_BITS, copies[index] & WIDTH_MASK
        source, header = base + (sources[index] >> HEADER_BITS), sources[index] & HEADER_MASK
        if header != FLOAT32_HEADER:
            read_row(simd.get_narrow_lanes(), source, header, simd.get_address(decoded), width)
            source = simd.get_address(decoded)
        total += compute_checksum(source, float_index, width)
    return total
