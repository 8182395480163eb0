"""Frames: their memory, and the checksums of their header and payload."""

import numpy as np

from shardembed.engine.kernels.heap import allocate_block
from shardembed.engine.kernels.state import FRAME
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, locate_field, locate_record
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.rows import mix_bits
from shardembed.system.addresses import Address

FRAME_BYTES = FRAME.itemsize
HEADER_BYTES = 40
MAX_PAYLOAD_BYTES = 2**31
BLOCK_BYTES = 8 * LANE_COUNT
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


@kernel
def hash_words(address: Address, byte_count: int) -> np.uint64:
    """Return a checksum that detects corruption, not forgery. `byte_count` is a multiple of 8.

    Each of 16 lanes adds the product of the two halves of every keyed word, and the word itself.
    The key depends on the word's position.
    """
    key, total = simd.load(simd.get_address(LANE_KEYS), np.uint64), simd.broadcast(0, np.uint64)
    for offset in range(0, byte_count, BLOCK_BYTES):
        words = simd.load_prefix(address + offset, np.uint64, (byte_count - offset) >> 3)
        keyed = words ^ key
        total += (keyed & 0xFFFFFFFF) * (keyed >> 32) + words
        key += KEY_INCREMENT
    return simd.reduce_integer_sum((total ^ total >> 29) * (key | 1))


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
