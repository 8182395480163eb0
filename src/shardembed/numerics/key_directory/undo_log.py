"""The previous values of the words that one step writes in a key directory.

A record is counted before its word is written. So a writer may be killed at any instruction, and a
reader may copy buckets while it runs. Concurrent writers use different buckets and chunks.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.atomics import add_atomically, store_in_order
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.key_directory.buckets import Buckets, load_unsigned

# A record is `word index << 32 | previous word`.
MAX_WORD_COUNT = 2**32
CHUNK_RECORD_COUNT = 2**14
MAX_CHUNK_COUNT = 2**13
# The header has one cache line for the number of chunks, and one for each chunk's record count.
HEADER_SHAPE = (1 + MAX_CHUNK_COUNT, 8)
RECORD_BYTES = 8 * CHUNK_RECORD_COUNT * MAX_CHUNK_COUNT
# The write clock of a bucket has the index `byte offset >> CLOCK_INDEX_SHIFT`, which is unique.
CLOCK_INDEX_SHIFT = 10


class Writer(NamedTuple):
    """One task's access to a directory in the step with `clock`. The other fields are addresses."""

    clock: int
    # Without a log, these are 0.
    directory: int = 0
    write_clocks: int = 0  # Of each bucket, the uint32 clock of its latest write.
    header: int = 0
    records: int = 0
    # Two int64 that begin as 0: the addresses of the record count and the records of a chunk.
    chunk: int = 0


@inline_kernel
def reserve_records(writer: Writer, count: int) -> int:
    """Return the address of `count` records, which `confirm_records` adds to the log.

    After MAX_CHUNK_COUNT chunks the log is invalid, which its chunk count shows.
    """
    count_address = load_word(writer.chunk)
    used_count = load_word(count_address) if count_address else CHUNK_RECORD_COUNT
    if used_count + count > CHUNK_RECORD_COUNT:
        index, used_count = min(add_atomically(writer.header, 1), MAX_CHUNK_COUNT - 1), 0
        simd.store(writer.chunk, writer.header + 64 * (1 + index))
        simd.store(writer.chunk + 8, writer.records + 8 * CHUNK_RECORD_COUNT * index)
    return load_word(writer.chunk + 8) + 8 * used_count


@inline_kernel
def write_record(writer: Writer, record: int, bucket: int, address: int) -> None:
    """Save the word at `address` of `bucket` in a reserved record."""
    simd.store(record, address - writer.directory << 30 | load_unsigned(address))
    clock_index = bucket - writer.directory >> CLOCK_INDEX_SHIFT
    simd.store(writer.write_clocks + 4 * clock_index, np.uint32(writer.clock))


@inline_kernel
def confirm_records(writer: Writer, stop_address: int) -> None:
    store_in_order(load_word(writer.chunk), stop_address - load_word(writer.chunk + 8) >> 3)


@inline_kernel
def save_words(writer: Writer, bucket: int, address: int, count: int) -> None:
    """Call this before writing `count` words at `address` of `bucket`."""
    if writer.header:
        records = reserve_records(writer, count)
        for index in range(count):
            write_record(writer, records + 8 * index, bucket, address + 4 * index)
        confirm_records(writer, records + 8 * count)


@kernel
def undo_step(
    header: NDArray[np.int64],
    records: int,
    buckets: Buckets,
    first_bucket: int,
    is_selected: NDArray[np.bool_],
) -> None:
    """Write the previous words to the selected `buckets`, a copy of those from `first_bucket`."""
    for chunk in range(min(header[0, 0], MAX_CHUNK_COUNT) - 1, -1, -1):
        for index in range(min(header[1 + chunk, 0], CHUNK_RECORD_COUNT) - 1, -1, -1):
            record = load_word(records + 8 * (chunk * CHUNK_RECORD_COUNT + index))
            word_index = (record >> 32 & 0xFFFFFFFF) - first_bucket * buckets.shape[1]
            if 0 <= word_index < buckets.size and is_selected[word_index // buckets.shape[1]]:
                simd.store(simd.get_address(buckets) + 4 * word_index, np.uint32(record))
