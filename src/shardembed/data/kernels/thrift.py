"""A bounds-checked reader of the Thrift compact protocol, for Parquet footers and page headers.

https://github.com/apache/thrift/blob/master/doc/specs/thrift-compact-protocol.md
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import load_scalar
from shardembed.system.addresses import Address

STOP, TRUE, FALSE, BYTE, INT16, INT32, INT64, DOUBLE, BINARY, LIST, SET, MAP, STRUCT = range(13)
MAX_DEPTH = 16
FIELD_COUNT = 16
# The length of the `fields` array: the field values, then the stack of open containers.
SCRATCH_LENGTH = FIELD_COUNT + MAX_DEPTH
ABSENT = -1
# Stands for any negative integer, such as half of all checksums. It exceeds every valid size.
NEGATIVE = 2**62


@inline_kernel
def load_byte(address: Address) -> np.int64:
    return np.int64(load_scalar(address, np.uint8))


@inline_kernel
def read_varint(address: Address, end: int) -> tuple[int, int]:
    """Return a value below 2**63 and the address after it, which exceeds `end` on an error."""
    value = shift = 0
    while address < end and shift < 63:
        byte = load_byte(address)
        address += 1
        value |= (byte & 127) << shift
        if byte < 128:
            return value, address
        shift += 7
    return 0, end + 1


@inline_kernel
def read_list_header(address: Address, end: int) -> tuple[int, int, int]:
    """Return the length, the element type and the address of the first element."""
    if not 0 < address < end:
        return 0, STOP, end + 1
    header = load_byte(address)
    length, first = read_varint(address + 1, end) if header >= 0xF0 else (header >> 4, address + 1)
    return (length, header & 15, first) if length <= end - first else (0, STOP, end + 1)


@kernel
def read_struct(address: Address, end: int, fields: NDArray[np.int64]) -> int:
    """Return the address after the struct at `address`, or one beyond `end` if it is malformed.

    `fields[id]` receives the value of an integer or boolean field, and for other types the negated
    address, so a field of an unexpected type is never taken for an address or a size.
    """
    fields[:FIELD_COUNT] = ABSENT
    # A list's entry is 16 * remaining length + element type. A struct's is -1.
    stack = fields[FIELD_COUNT:]
    stack[0] = -1
    depth = field_id = 0
    while 0 < address < end:
        is_stored = False
        if stack[depth] < 0:
            header = load_byte(address)
            address += 1
            value_type = header & 15
            if value_type == STOP:
                if depth == 0:
                    return address
                depth -= 1
                continue
            next_id = field_id + (header >> 4)
            if header < 16:
                next_id, address = read_varint(address, end)
                next_id >>= 1
            if depth == 0:
                field_id, is_stored = next_id, next_id < FIELD_COUNT
        elif stack[depth] < 16:
            depth -= 1
            continue
        else:
            stack[depth] -= 16
            value_type = max(stack[depth] & 15, BYTE)  # A boolean element takes one byte.
        value = -address
        if INT16 <= value_type <= INT64:
            value, address = read_varint(address, end)
            value = NEGATIVE if value & 1 else value >> 1
        elif value_type == BINARY:
            length, address = read_varint(address, end)
            address += min(length, end)
        elif value_type in (BYTE, DOUBLE):
            address += 1 if value_type == BYTE else 8
        elif value_type in (LIST, SET, STRUCT) and depth + 1 < MAX_DEPTH:
            depth += 1
            stack[depth] = -1
            if value_type != STRUCT:
                length, element_type, address = read_list_header(address, end)
                stack[depth] = 16 * length + element_type
        elif value_type in (TRUE, FALSE):
            value = FALSE - value_type
        else:
            break
        if is_stored:
            fields[field_id] = value
    return end + 1


@inline_kernel
def get_container(fields: NDArray[np.int64], field_id: int) -> int:
    """Return the address of a list or struct field, or 0, which the readers above refuse."""
    return -fields[field_id] if fields[field_id] < ABSENT else 0
