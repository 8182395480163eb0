"""The boundaries of CSV records, found with the quoting rules of Arrow's parser."""

import numpy as np
from numpy.typing import NDArray

from shardembed.kernels.compilation import kernel

LINE_FEED, CARRIAGE_RETURN, QUOTE, SPACE, TAB = b'\n\r" \t'


@kernel
def scan_records(
    text: NDArray[np.uint8],
    delimiter: int,
    is_quoting: bool,
    max_record_count: int,
    is_erasing: bool,
) -> tuple[NDArray[np.int32], int, int]:
    """Return the line index of each complete record, and the bytes and lines that they span.

    A record without any value, as spreadsheets write for an empty row, is not counted. With
    `is_erasing` it is overwritten with line feeds, which Arrow skips.
    """
    record_lines = np.empty(min(max_record_count, len(text) // 2 + 1), np.int32)
    record_count = record_start = record_line = line = 0
    quote_stop = -1
    is_quoted = False
    for index in range(len(text)):
        byte = text[index]
        if byte > QUOTE:
            continue
        if byte == QUOTE and is_quoting:
            if is_quoted:
                is_quoted, quote_stop = False, index + 1
            else:
                is_quoted = index in (record_start, quote_stop) or text[index - 1] == delimiter
        elif byte == LINE_FEED or (
            byte == CARRIAGE_RETURN and index + 1 < len(text) and text[index + 1] != LINE_FEED
        ):
            line += 1
            if is_quoted:
                continue
            first = record_start
            while first < index and (
                text[first] == delimiter or text[first] in (SPACE, TAB, QUOTE, CARRIAGE_RETURN)
            ):
                first += 1
            if first < index:
                record_lines[record_count] = record_line
                record_count += 1
            elif is_erasing:
                text[record_start:index] = LINE_FEED
            record_start, record_line = index + 1, line
            if record_count == max_record_count:
                break
    return record_lines[:record_count], record_start, record_line
