"""Finds the rows of a Parquet list column's values from its repetition levels alone."""

import numpy as np
from numpy.typing import NDArray

from shardembed.data.kernels.parquet_pages import (
    PAGE_SIZE,
    PAGE_TYPE,
    PAGE_UNCOMPRESSED_SIZE,
    PAGE_V1_HEADER,
    PAGE_V2_HEADER,
    RLE,
    V1_PAGE,
    V1_REPETITION_ENCODING,
    V2_PAGE,
    VALUE_COUNT,
)
from shardembed.data.kernels.thrift import (
    SCRATCH_LENGTH,
    get_container,
    load_byte,
    read_struct,
    read_varint,
)
from shardembed.jit.compilation import kernel
from shardembed.jit.simd import get_address


@kernel
def read_page_header(content: NDArray[np.uint8]) -> tuple[int, int, int, int, int]:
    """Return the size of the header, its page's type, size, uncompressed size and level count.

    The header's size is 0 if it is incomplete or malformed, or the levels have no RLE encoding.
    """
    fields, start = np.empty(SCRATCH_LENGTH, np.int64), get_address(content)
    end = start + len(content)
    stop = read_struct(start, end, fields)
    page_type, size, full_size = (
        fields[PAGE_TYPE],
        fields[PAGE_SIZE],
        fields[PAGE_UNCOMPRESSED_SIZE],
    )
    is_valid, level_count = stop <= end and size >= 0 and full_size >= 0, 0
    if is_valid and page_type in (V1_PAGE, V2_PAGE):
        header = get_container(fields, PAGE_V1_HEADER if page_type == V1_PAGE else PAGE_V2_HEADER)
        is_valid, level_count = read_struct(header, end, fields) <= end, fields[VALUE_COUNT]
        is_valid = is_valid and (page_type == V2_PAGE or fields[V1_REPETITION_ENCODING] == RLE)
    return stop - start if is_valid else 0, page_type, size, full_size, level_count


@kernel
def count_row_levels(
    levels: NDArray[np.uint8],
    level_count: int,
    width: int,
    row: int,
    shift: int,
    counts: NDArray[np.int64],
) -> int:
    """Add each level to `counts[its row >> shift]`, and return the row of the last one.

    `levels` begins with runs of `width` bits per level, at most 8. `row` precedes the first level
    that is 0. If they are malformed, the result is the first row beyond `counts`.
    """
    address, row_count = get_address(levels), len(counts) << shift
    end, mask = address + len(levels), (1 << width) - 1
    while level_count > 0:
        header, address = read_varint(address, end)
        if address >= end or header < 2 or (header & 1 and header >> 1 > (end - address) // width):
            return row_count
        if header & 1:
            length = min(8 * (header >> 1), level_count)
            for bit in range(0, length * width, width):
                last = (bit + width - 1) >> 3
                bits = load_byte(address + (bit >> 3)) | load_byte(address + last) << 8
                row += (bits >> (bit & 7)) & mask == 0
                if not 0 <= row < row_count:
                    return row_count
                counts[row >> shift] += 1
            address += (header >> 1) * width
        else:
            length, is_continued = min(header >> 1, level_count), load_byte(address) != 0
            if not 0 <= (row if is_continued else row + length) < row_count:
                return row_count
            if is_continued:
                counts[row >> shift] += length
            for _ in range(0 if is_continued else length):
                row += 1
                counts[row >> shift] += 1
            address += 1
        level_count -= length
    return row
