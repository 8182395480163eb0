"""The boundaries of CSV records, found with the quoting rules of Arrow's parser."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel

LINE_FEED, CARRIAGE_RETURN, QUOTE, SPACE, TAB, BACKSLASH, NULL_LETTER = b'\n\r" \t\\N'
ZERO, NINE, PERIOD, PLUS, MINUS, EXPONENT_LETTER = b"09.+-e"
TRUE_TEXT, FALSE_TEXT = tuple(b"true"), tuple(b"false")
LOWERCASE_BIT = 0x20
NO_LINE = -(2**62)
NO_PROBLEM, TEXT_AFTER_QUOTE, BACKSLASH_BEFORE_QUOTE, RECORDS_IN_QUOTES = range(4)
MAX_CHANCE_LINE_COUNT = 3


class RecordScan(NamedTuple):
    # Of each complete record.
    record_lines: NDArray[np.int32]
    field_counts: NDArray[np.int32]
    # Of all complete records.
    byte_count: int
    line_count: int
    # The first quoted value that is probably misread, and the line index of its opening quote.
    quote_problem: int
    problem_line: int
    # If the last quoted value of the complete records ends with a backslash, the index of its first
    # line, counted from the end of those records. Otherwise NO_LINE.
    backslash_line: int


@inline_kernel
def find_special_byte(
    text: NDArray[np.uint8], start: int, max_byte: int, delimiter: int
) -> tuple[int, int]:
    """Return the next index of a non-delimiter up to `max_byte`, and the delimiters before it."""
    delimiter_count = 0
    for index in range(start, len(text)):
        byte = text[np.uint64(index)]
        if byte <= max_byte and byte != delimiter:
            return index, delimiter_count
        delimiter_count += byte == delimiter
    return len(text), delimiter_count


@inline_kernel
def is_field_end(text: NDArray[np.uint8], index: int, delimiter: int) -> bool:
    while index < len(text) and text[index] != delimiter and text[index] in (SPACE, TAB):
        index += 1
    return index == len(text) or text[index] in (delimiter, LINE_FEED, CARRIAGE_RETURN)


@inline_kernel
def equals_word(field: NDArray[np.uint8], word: tuple[int, ...]) -> bool:
    equal_count = 0
    for index in range(len(word) if len(field) == len(word) else 0):
        equal_count += field[index] | LOWERCASE_BIT == word[index]
    return equal_count == len(word)


@inline_kernel
def is_number(text: NDArray[np.uint8]) -> bool:
    """A date, a phone number or a version has the same characters, but in another order."""
    part_start = digit_count = 0  # Of the mantissa, and then of the exponent.
    has_period = False
    for index, byte in enumerate(text):
        if ZERO <= byte <= NINE:
            digit_count += 1
        elif byte == PERIOD and not has_period and not part_start:
            has_period = True
        elif byte | LOWERCASE_BIT == EXPONENT_LETTER and digit_count and not part_start:
            part_start, digit_count = index + 1, 0
        elif byte not in (PLUS, MINUS) or index != part_start:
            return False
    return digit_count > 0


@kernel
def is_label(field: NDArray[np.uint8]) -> bool:
    """Return whether `field` looks like a number or a boolean."""
    start, stop = 0, len(field)
    while start < stop and field[start] <= SPACE:
        start += 1
    while start < stop and field[stop - 1] <= SPACE:
        stop -= 1
    text = field[start:stop]
    return is_number(text) or equals_word(text, TRUE_TEXT) or equals_word(text, FALSE_TEXT)


@inline_kernel
def contains_records(value: NDArray[np.uint8], delimiter: int, field_count: int) -> bool:
    """Return whether at least half of the lines of a quoted `value` have `field_count` fields.

    The first and the last line count as one: between stray quotes, each is a partial record.
    A few lines of prose can match by chance, so these must also have a field that can be a label.
    """
    first_line_count = -1
    line_count = 1
    delimiter_count = record_count = line_start = 0
    has_label, field_start = False, 0
    for index, byte in enumerate(value):
        delimiter_count += byte == delimiter
        if byte in (delimiter, LINE_FEED, CARRIAGE_RETURN):
            has_label |= is_label(value[field_start:index])
            field_start = index + 1
        if byte in (LINE_FEED, CARRIAGE_RETURN):
            if first_line_count < 0:
                first_line_count = delimiter_count
            elif index > line_start:
                line_count += 1
                record_count += delimiter_count + 1 == field_count
            delimiter_count, line_start = 0, index + 1
    record_count += first_line_count + delimiter_count + 1 == field_count
    return 2 * record_count >= line_count and (has_label or record_count > MAX_CHANCE_LINE_COUNT)


@kernel
def scan_records(
    text: NDArray[np.uint8],
    delimiter: int,
    is_quoting: bool,
    is_escaping: bool,
    field_count: int,
    max_record_count: int,
    is_erasing: bool,
    backslash_line: int,
) -> tuple[NDArray[np.int32], NDArray[np.int32], int, int, int, int, int]:
    """Return the fields of a RecordScan. `field_count` is that of the header, or 0 if unknown.

    A record without any value, as spreadsheets write for an empty row, is not counted. With
    `is_erasing` it is overwritten with line feeds, which Arrow skips, and so is a record with
    another `field_count`. `backslash_line` is that of the scan of the preceding records.
    """
    record_lines = np.empty(min(max_record_count, len(text) // 2 + 1), np.int32)
    field_counts = np.empty_like(record_lines)
    record_count = record_start = record_line = line = delimiter_count = 0
    quote_start = quote_line = problem_line = outer_delimiter_count = 0
    escaped_index = -2
    record_backslash_line = backslash_line
    first_problem = NO_PROBLEM
    is_quoted = False
    max_special_byte = BACKSLASH if is_escaping else QUOTE
    index = -1
    while True:
        index, skipped_count = find_special_byte(text, index + 1, max_special_byte, delimiter)
        if index == len(text):
            break
        byte = text[index]
        delimiter_count += skipped_count
        if index == escaped_index:
            line += byte == LINE_FEED
        elif byte == BACKSLASH and index + 1 < len(text):
            is_field_start = index == record_start or (
                text[index - 1] == delimiter and index - 1 != escaped_index
            )
            escaped_index = index + 1
            delimiter_count -= text[escaped_index] == delimiter
            is_null = is_field_start and not is_quoted and text[escaped_index] == NULL_LETTER
            if is_erasing and is_null and is_field_end(text, index + 2, delimiter):
                text[index : index + 2] = SPACE  # Arrow would read the null marker as "N".
        elif byte == QUOTE and is_quoting:
            problem = NO_PROBLEM
            if is_quoted and index + 1 < len(text) and text[index + 1] == QUOTE:
                escaped_index = index + 1
            elif is_quoted:
                is_quoted, delimiter_count = False, outer_delimiter_count
                backslash_line = quote_line if text[index - 1] == BACKSLASH else NO_LINE
                if not is_field_end(text, index + 1, delimiter):
                    problem = TEXT_AFTER_QUOTE
                elif line > quote_line and contains_records(
                    text[quote_start:index], delimiter, field_count
                ):
                    problem = RECORDS_IN_QUOTES
            elif index == record_start or (
                text[index - 1] == delimiter and index - 1 != escaped_index
            ):
                is_quoted, quote_start, quote_line = True, index, line
                outer_delimiter_count = delimiter_count
            elif not is_escaping and backslash_line != NO_LINE:
                problem, quote_line = BACKSLASH_BEFORE_QUOTE, backslash_line
            if problem and not first_problem:
                first_problem, problem_line = problem, quote_line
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
            # An erased null marker is still a value.
            has_value = first < index or (is_escaping and escaped_index > record_start)
            if has_value:
                record_lines[record_count] = record_line
                field_counts[record_count] = delimiter_count + 1
                record_count += 1
            if is_erasing and not (has_value and field_count in (0, delimiter_count + 1)):
                text[record_start:index] = LINE_FEED
            record_start, record_line, delimiter_count = index + 1, line, 0
            record_backslash_line = backslash_line
            if record_count == max_record_count:
                break
    return (
        record_lines[:record_count],
        field_counts[:record_count],
        record_start,
        record_line,
        first_problem,
        problem_line,
        NO_LINE if record_backslash_line == NO_LINE else record_backslash_line - record_line,
    )
