"""Bounds-checked Snappy decompression, tuned for the short elements of integer columns.

https://github.com/google/snappy/blob/main/format_description.txt
"""

import numpy as np

from shardembed.data.kernels.thrift import load_byte, read_varint
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import kernel
from shardembed.jit.simd import store

# Both buffers must have this many accessible bytes after their end.
SLACK_BYTES = 64
MAX_SHORT_LITERAL_LENGTH = 60

# By tag byte: the element's length, and for a copy the high bits of its offset.
LENGTHS = np.array([4 + (tag >> 2 & 7) if tag & 3 == 1 else 1 + (tag >> 2) for tag in range(256)])
OFFSET_BASES = np.array([tag >> 5 << 8 if tag & 3 == 1 else 0 for tag in range(256)])
# By the element type in the low bits of the tag.
OFFSET_MASKS = np.array([0, 0xFF, 0xFFFF, 0xFFFFFFFF])


@kernel
def decompress_snappy(source: int, source_end: int, output: int, output_end: int) -> bool:
    """Return whether the bytes at `source` are valid and fill the output exactly."""
    size, source = read_varint(source, source_end)
    if size != output_end - output:
        return False
    cursor = output
    while source < source_end and cursor < output_end:
        word = load_word(source)
        tag, element_type = word & 255, word & 3
        length = LENGTHS[tag]
        offset = OFFSET_BASES[tag] + ((word >> 8) & OFFSET_MASKS[element_type])
        # Literals and copies alternate unpredictably, so both take one path without a branch.
        literal_mask = (element_type - 1) >> 63
        origin = cursor - offset + ((source + 1 - cursor) & literal_mask)
        reach = offset | (literal_mask & 16)
        if (min(reach, 16) >= length) & (offset <= cursor - output) & (element_type != 3):
            low, high = load_word(origin), load_word(origin + 8)
            store(cursor, low)
            store(cursor + 8, high)
            source += 1 + element_type + (((tag >> 2) + 1) & literal_mask)
        elif element_type == 0:
            source += 1
            if length > MAX_SHORT_LITERAL_LENGTH:
                byte_count = length - MAX_SHORT_LITERAL_LENGTH
                length = 1 + ((word >> 8) & ((1 << 8 * byte_count) - 1))
                source += byte_count
            if length > min(source_end - source, output_end - cursor):
                return False
            for index in range(0, length, 8):
                store(cursor + index, load_word(source + index))
            source += length
        else:
            if not 0 < offset <= cursor - output:
                return False
            if offset >= 8:
                for index in range(0, length, 8):
                    store(cursor + index, load_word(origin + index))
            else:
                for index in range(length):
                    store(cursor + index, np.uint8(load_byte(origin + index)))
            source += 5 if element_type == 3 else 1 + element_type
        cursor += length
    return source == source_end and cursor == output_end
