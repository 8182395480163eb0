"""The 64-bit keys of IDs that are given as strings. docs/data.md specifies them."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.null_markers import NULL_TEXTS
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.system.addresses import Address

FNV_OFFSET_BASIS = np.uint64(0xCBF29CE484222325)
FNV_PRIME = np.uint64(0x100000001B3)
MAX_UINT64_TENTH = np.uint64((2**64 - 1) // 10)
MAX_UINT64_LAST_DIGIT = (2**64 - 1) % 10
MAX_NEGATIVE_MAGNITUDE = np.uint64(2**63)
EXACT_FLOAT64_LIMIT = 2**53
MAX_EXPONENT_DIGIT_COUNT = 3
ZERO, NINE, MINUS, PLUS, POINT, EXPONENT_MARKER = b"09-+.e"
LOWERCASE_BIT = 0x20
SPACE, ASCII_LIMIT = 0x20, 0x80
MAX_NULL_TEXT_LENGTH = max(map(len, NULL_TEXTS))
NULL_TEXT_INITIALS = tuple(sorted({ord(text[0]) for text in NULL_TEXTS}))
CLOSING_BRACKETS = tuple(b")]}")
DECIMAL_ZERO_PREFIX = tuple(b"0E")
TRUE_LETTERS, FALSE_LETTERS = tuple(b"true"), tuple(b"false")

# The kinds of strings. BRACKETED is TEXT that ends with a closing bracket, and so may be a list.
INTEGER, TEXT, BRACKETED, INEXACT_FLOAT = range(4)


@inline_kernel
def hash_text(text: NDArray[np.uint8]) -> np.int64:
    """Return the 64-bit FNV-1a hash."""
    key = FNV_OFFSET_BASIS
    for byte in text:
        key = (key ^ np.uint64(byte)) * FNV_PRIME
    return np.int64(key)


@inline_kernel
def parse_integer(
    text: NDArray[np.uint8], stop: int, allows_leading_zeros: bool
) -> tuple[bool, np.int64]:
    """Parse `text[:stop]` as a decimal int64 or uint64, modulo 2**64."""
    start = 1 if stop > 0 and text[0] == MINUS else 0
    if start == stop or (not allows_leading_zeros and text[start] == ZERO and stop > 1):
        return False, np.int64(0)
    value = np.uint64(0)
    for index in range(start, stop):
        digit = np.int64(text[index]) - ZERO
        if digit < 0 or digit > 9 or value > MAX_UINT64_TENTH:
            return False, np.int64(0)
        if value == MAX_UINT64_TENTH and digit > MAX_UINT64_LAST_DIGIT:
            return False, np.int64(0)
        value = value * np.uint64(10) + np.uint64(digit)
    if start:
        return bool(value <= MAX_NEGATIVE_MAGNITUDE), -np.int64(value)
    return True, np.int64(value)


@inline_kernel
def find_zero_fraction(text: NDArray[np.uint8]) -> int:
    """Return the index of the point in a suffix such as `.000`, or the length of `text`."""
    index = len(text) - 1
    while index > 0 and text[index] == ZERO:
        index -= 1
    return index if 0 < index < len(text) - 1 and text[index] == POINT else len(text)


@inline_kernel
def skip_digits(text: NDArray[np.uint8], start: int) -> int:
    index = start
    while index < len(text) and ZERO <= text[index] <= NINE:
        index += 1
    return index


@kernel
def parse_scientific(text: NDArray[np.uint8]) -> tuple[int, np.int64]:
    """Return the kind and value of `1.5e3` or `1e+3`. `1e3` is TEXT: it may be hexadecimal."""
    start = 1 if text[0] == MINUS else 0
    point = skip_digits(text, start)
    if point != start + 1 or point == len(text):
        return TEXT, np.int64(0)
    marker = skip_digits(text, point + 1) if text[point] == POINT else point
    if marker + 1 >= len(text) or text[marker] | LOWERCASE_BIT != EXPONENT_MARKER:
        return TEXT, np.int64(0)
    exponent_start = marker + (2 if text[marker + 1] == PLUS else 1)
    if (
        exponent_start == point + 1
        or not 0 < len(text) - exponent_start <= MAX_EXPONENT_DIGIT_COUNT
        or skip_digits(text, exponent_start) < len(text)
    ):
        return TEXT, np.int64(0)
    exponent = 0
    for index in range(exponent_start, len(text)):
        exponent = 10 * exponent + text[index] - ZERO
    if point + exponent >= marker and exponent > 0:  # The last digits of the integer are omitted.
        return INEXACT_FLOAT, np.int64(0)
    value = np.int64(text[start]) - ZERO
    for index in range(point + 1, marker):
        if index <= point + exponent:
            value = 10 * value + text[index] - ZERO
            if value >= EXACT_FLOAT64_LIMIT:
                return INEXACT_FLOAT, np.int64(0)
        elif text[index] != ZERO:
            return TEXT, np.int64(0)
    return INTEGER, -value if start else value


@inline_kernel
def matches_letters(text: NDArray[np.uint8], letters: tuple[int, ...]) -> bool:
    """Whether `text` equals the lowercase `letters`, ignoring case."""
    index = 0
    if len(text) == len(letters):
        while index < len(letters) and text[index] | LOWERCASE_BIT == letters[index]:
            index += 1
    return index == len(letters)


@inline_kernel
def parse_id(
    text: NDArray[np.uint8], allows_leading_zeros: bool, is_verbatim: bool
) -> tuple[int, np.int64]:
    """Return the kind and the key of `text`. `is_verbatim` parses only the forms `7` and `7.0`."""
    stop = find_zero_fraction(text)
    if is_verbatim and stop < len(text) - 2:
        stop = len(text)
    is_integer, key = parse_integer(text, stop, allows_leading_zeros)
    kind = INTEGER if is_integer else TEXT
    if len(text) > 1 and not is_verbatim:
        if is_integer:
            magnitude = -key if text[0] == MINUS else key
            if stop < len(text) and not 0 <= magnitude < EXACT_FLOAT64_LIMIT:
                kind = INEXACT_FLOAT
        elif text[-1] in CLOSING_BRACKETS:
            kind = BRACKETED
        elif matches_letters(text, TRUE_LETTERS):
            kind, key = INTEGER, np.int64(1)
        elif matches_letters(text, FALSE_LETTERS):
            kind, key = INTEGER, np.int64(0)
        elif len(text) > 3 and (text[0] == MINUS or text[1] == POINT or text[2] == PLUS):
            kind, key = parse_scientific(text)
    return kind, key if kind == INTEGER else hash_text(text)


@inline_kernel
def is_normalized(text: NDArray[np.uint8]) -> bool:
    """Return False if `text` may be a null marker, `-0.0` or `0E-10`, or need Unicode trimming."""
    if len(text) == 0 or (len(text) <= MAX_NULL_TEXT_LENGTH and text[0] in NULL_TEXT_INITIALS):
        return False
    if text[0] == MINUS and len(text) > 1 and text[1] == ZERO:
        return False
    if len(text) > 3 and text[2] == MINUS and (text[0], text[1]) == DECIMAL_ZERO_PREFIX:
        return False
    return bool(SPACE < text[0] < ASCII_LIMIT and SPACE < text[-1] < ASCII_LIMIT)


@kernel
def parse_id_strings(
    offset_address: Address,
    character_address: Address,
    allows_leading_zeros: bool,
    is_verbatim: bool,
    keys: NDArray[np.int64],
    kinds: NDArray[np.uint8],
) -> None:
    """Write the key and the kind of each string of an Arrow array with 64-bit offsets."""
    offsets = view_memory(offset_address, len(keys) + 1, np.int64)
    for index in range(len(keys)):
        length = offsets[index + 1] - offsets[index]
        text = view_memory(character_address + offsets[index], length, np.uint8)
        kinds[index], keys[index] = parse_id(text, allows_leading_zeros, is_verbatim)
