"""Frames: their memory, and the checksums of their header and payload."""

import numpy as np

from shardembed.engine.kernels.heap import allocate_block, count_usable_bytes, free_block
from shardembed.engine.kernels.state import ENGINE, FRAME
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, locate_field, locate_record, view_record
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.rows import mix_bits
from shardembed.system.addresses import Address

FRAME_BYTES = FRAME.itemsize
HEADER_BYTES = 40
MAX_PAYLOAD_BYTES = 2**31
BLOCK_BYTES = 8 * LANE_COUNT
# The frames whose blocks a worker reuses. Larger ones do not stay in its L2 cache.
MIN_REUSED_BYTES, MAX_REUSED_BYTES = 2**14, 2**20
KEY_INCREMENT = 0x1E3779B97F4A7C15
LANE_KEYS = np.array([pow(KEY_INCREMENT, lane + 2, 2**64) for lane in range(LANE_COUNT)], np.uint64)


@inline_kernel
def pad_length(byte_count: int) -> int:
    return (byte_count + 7) & -8


@inline_kernel
def count_unsent_bytes(frame: Record) -> int:
    return HEADER_BYTES + pad_length(frame.byte_count) - frame.sent_bytes


@inline_kernel
def locate_header(frame: Record) -> int:
    return locate_field(frame, "iteration")


@inline_kernel
def locate_payload(frame: Record) -> int:
    return locate_record(frame) + FRAME_BYTES


@inline_kernel
def allocate_frame(worker: Record, capacity: int) -> int:
    """Return the address of a frame for `capacity` bytes of payload, or 0 if the heap is full."""
    return allocate_block(worker.engine, FRAME_BYTES + capacity, Address(0))


@inline_kernel
def allocate_outgoing_frame(worker: Record, capacity: int) -> int:
    """Like `allocate_frame`, but prefer the block that `release_sent_frame` has kept."""
    address = worker.sent_frame
    if address and capacity >= MIN_REUSED_BYTES:
        worker.sent_frame, required_bytes = 0, FRAME_BYTES + capacity
        if required_bytes <= count_usable_bytes(address) <= 2 * required_bytes:
            return address
        free_block(view_record(worker.engine, ENGINE), address)
    return allocate_frame(worker, capacity)


@inline_kernel
def release_sent_frame(worker: Record, address: Address) -> None:
    """The heap's next block of this size is usually in no cache, or in that of another core."""
    if MIN_REUSED_BYTES <= count_usable_bytes(address) <= MAX_REUSED_BYTES:
        address, worker.sent_frame = worker.sent_frame, address
    if address:
        free_block(view_record(worker.engine, ENGINE), address)


@inline_kernel
def get_lane_keys(offset: int) -> simd.Vector:
    keys = simd.load(simd.get_address(LANE_KEYS), np.uint64)
    return keys + np.uint64(offset // BLOCK_BYTES) * np.uint64(KEY_INCREMENT)


@inline_kernel
def mix_words(words: simd.Vector, key: simd.Vector) -> simd.Vector:
    keyed = words ^ key
    return (keyed & 0xFFFFFFFF) * (keyed >> 32) + words


@inline_kernel
def hash_blocks(total: simd.Vector, address: Address, start: int, stop: int) -> simd.Vector:
    """Add the words at the offsets `[start, stop)` to `total`. `start` is that of a whole block.

    Each of 16 lanes adds the product of the two halves of every keyed word, and the word itself.
    The key depends on the word's position.
    """
    key, last_start = get_lane_keys(start), stop & -BLOCK_BYTES
    for offset in range(start, last_start, BLOCK_BYTES):
        total += mix_words(simd.load(address + offset, np.uint64), key)
        key += KEY_INCREMENT
    if last_start < stop:  # Inside the loop, its masks would take the registers of AVX2.
        words = simd.load_prefix(address + last_start, np.uint64, (stop - last_start) >> 3)
        total += mix_words(words, key)
    return total


@inline_kernel
def finish_hash(total: simd.Vector, byte_count: int) -> np.uint64:
    key = get_lane_keys(byte_count + BLOCK_BYTES - 1)
    return simd.reduce_integer_sum((total ^ total >> 29) * (key | 1))


@kernel
def hash_words(address: Address, byte_count: int) -> np.uint64:
    """Return a checksum that detects corruption, not forgery. `byte_count` is a multiple of 8."""
    total = hash_blocks(simd.broadcast(0, np.uint64), address, np.int64(0), byte_count)
    return finish_hash(total, byte_count)


@inline_kernel
def hash_payload(frame: Record) -> np.uint64:
    return hash_words(locate_payload(frame), pad_length(frame.byte_count))


@inline_kernel
def hash_header(engine: Record, frame: Record) -> np.uint32:
    """The stream ID is not sent, but a frame of another job or generation has a wrong checksum."""
    checksum = mix_bits(np.uint64(engine.stream_id ^ frame.byte_count))
    for address in range(locate_header(frame), locate_field(frame, "byte_count"), 8):
        checksum = mix_bits(checksum ^ np.uint64(load_word(address)))
    return np.uint32(checksum)
