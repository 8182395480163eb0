"""Separates the replies that the previous step cannot change from those that it can."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK
from shardembed.exchange.sums.lists import HEADER_BITS, SumList
from shardembed.jit.compilation import inline_kernel, kernel


@inline_kernel
def hash_offset(offset: int, byte_count: int) -> tuple[int, int]:
    """Return the byte and the bit of an arena offset in a filter whose size is a power of two."""
    bits = offset * 0x1E3779B97F4A7C15 >> 29
    return (bits >> 3) & (byte_count - 1), 1 << (bits & 7)


@kernel
def split_replies(
    shards: NDArray[Any],
    updated_keys: NDArray[np.int64],
    row_filter: NDArray[np.uint8],
    replies: SumList,
    reply_count: int,
    early: SumList,
) -> None:
    """Move the sources of each reply without a row in `updated_keys` from `replies` to `early`.

    Both lists keep every reply, and one without sources is not sent. `row_filter` is a zeroed Bloom
    filter with one hash function. A false positive only makes a reply late.
    """
    for key in updated_keys:
        shard = shards[key >> ROW_KEY_BITS]
        offset = shard.weights + (key & ROW_MASK) * shard.weight_bytes
        byte, bit = hash_offset(offset, len(row_filter))
        row_filter[byte] |= bit
    starts, sources, early_starts, early_sources = replies[:2] + early[:2]
    targets, early_targets = replies.targets, early.targets
    late_count = early_count = late_words = early_words = 0
    for index in range(reply_count):
        start, stop, updated_bits = starts[index], starts[index + 1], 0
        word_count = targets[index + 1] - targets[index]
        starts[index], early_starts[index] = late_count, early_count
        targets[index], early_targets[index] = late_words, early_words
        for position in range(start, stop):  # Writing to both lists avoids unpredictable branches.
            source = sources[position]
            byte, bit = hash_offset(source >> HEADER_BITS, len(row_filter))
            updated_bits |= row_filter[byte] & bit
            sources[late_count + position - start] = source
            early_sources[early_count + position - start] = source
        late_count += (stop - start) * (updated_bits != 0)
        early_count += (stop - start) * (updated_bits == 0)
        late_words += word_count * (updated_bits != 0)
        early_words += word_count * (updated_bits == 0)
    targets[reply_count], early_targets[reply_count] = late_words, early_words
    starts[reply_count], early_starts[reply_count] = late_count, early_count
