"""Finds the column whose type Arrow refuses. It then opens no part of the file, and names none."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from shardembed.data.kernels import thrift
from shardembed.system.addresses import Address

# Field IDs of `FileMetaData` and `SchemaElement` in parquet.thrift.
FILE_SCHEMA, ELEMENT_NAME, ELEMENT_CHILD_COUNT = 2, 4, 5
# A `FileMetaData` without rows. The element count, the root and one column's elements go between.
FOOTER_PREFIX, FOOTER_SUFFIX = b"\x15\x02\x19\xfc", b"\x16\x00\x19\x0c\x00"
ROOT_ELEMENT = b"\x48\x01r\x15\x02\x00"
MAX_ELEMENT_COUNT = 127  # Its varint has one byte.


def iterate_columns(footer: bytes) -> Iterator[tuple[str, list[bytes]]]:
    """Yield the name and the schema elements of each top-level column, up to a malformed one."""
    base = Address(np.frombuffer(footer, np.uint8).ctypes.data)
    end, fields = base + len(footer), np.empty(thrift.SCRATCH_LENGTH, np.int64)
    thrift.read_struct(base, end, fields)
    count, _, start = thrift.read_list_header(thrift.get_container(fields, FILE_SCHEMA), end)
    start, pending_count = thrift.read_struct(start, end, fields), 0
    for _ in range(count - 1):
        if (stop := thrift.read_struct(Address(start), end, fields)) > end:
            return
        if not pending_count:
            if not (address := thrift.get_container(fields, ELEMENT_NAME)):
                return
            length, address = thrift.read_varint(address, end)
            name = footer[address - base : address - base + length].decode(errors="replace")
            elements, pending_count = list[bytes](), 1
        elements.append(footer[start - base : stop - base])
        start, pending_count = stop, pending_count - 1 + max(0, int(fields[ELEMENT_CHILD_COUNT]))
        if not pending_count:
            yield name, elements


def find_unsupported_column(footer: bytes) -> str | None:
    for name, elements in iterate_columns(footer):
        if len(elements) < MAX_ELEMENT_COUNT:
            count = bytes([1 + len(elements)])
            content = b"".join([FOOTER_PREFIX, count, ROOT_ELEMENT, *elements, FOOTER_SUFFIX])
            trailer = len(content).to_bytes(4, "little") + b"PAR1"
            try:
                pq.read_metadata(pa.BufferReader(content + trailer))
            except (OSError, UnicodeDecodeError, pa.ArrowException):
                return name
    return None
