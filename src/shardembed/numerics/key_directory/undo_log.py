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
from shardembed.numerics.key_directory.buckets import Buckets, locate_word

# A record is `word index << 32 | previous word`.
MAX_WORD_COUNT = 2**32
CHUNK_RECORD_COUNT = 2**14
MAX_CHUNK_COUNT = 2**13
# The header has one cache line for the number of chunks, and one for each chunk's record count.
HEADER_SHAPE = (1 + MAX_CHUNK_COUNT, 8)
RECORD_BYTES = 8 * CHUNK_RECORD_COUNT * MAX_CHUNK_COUNT


class Writer(NamedTuple):
    """One task's access to `buckets` in the step with `clock`."""

    buckets: Buckets
    clock: int
    # Of each bucket, the clock of its latest write. The addresses are 0 without a log.
    write_clocks: int
    header: int
    records: int
    # The addresses of the record count and of the records of this task's chunk, once it has one.
    chunk: NDArray[np.int64]


def create_unlogged_writer(buckets: Buckets, clock: int) -> Writer:
    return Writer(buckets, clock, 0, 0, 0, np.zeros(2, np.int64))


@inline_kernel
def write_word(writer: Writer, bucket: int, word: int, value: int) -> None:
    """After MAX_CHUNK_COUNT chunks the log is invalid, which its chunk count shows."""
    address, chunk = locate_word(writer.buckets, bucket, word), writer.chunk
    if writer.header:
        if not chunk[0] or load_word(chunk[0]) >= CHUNK_RECORD_COUNT:
            index = min(add_atomically(writer.header, 1), MAX_CHUNK_COUNT - 1)
            chunk[0] = writer.header + 64 * (1 + index)
            chunk[1] = writer.records + 8 * CHUNK_RECORD_COUNT * index
        count, word_index = load_word(chunk[0]), bucket * writer.buckets.shape[1] + word
        record = word_index << 32 | np.int64(simd.load_scalar(address, np.uint32))
        simd.store(chunk[1] + 8 * (count % CHUNK_RECORD_COUNT), record)
        simd.store(writer.write_clocks + 4 * bucket, np.uint32(writer.clock))
        store_in_order(chunk[0], count + 1)
    simd.store(address, np.uint32(value))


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
                simd.store(locate_word(buckets, 0, word_index), np.uint32(record))
