"""Listing and reading ORC files."""

import itertools
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.orc
import xxhash

from shardembed.data.decoding.columns import get_element_type
from shardembed.data.decoding.decode import RawRows
from shardembed.data.decoding.nested import list_leaf_paths, list_prefixes
from shardembed.data.formats.columnar import MAX_BATCH_ROW_COUNT, ColumnarSource
from shardembed.data.input_files.handles import ByteRange, InputHandle
from shardembed.errors import InvalidInputError

# The columns with which Hive wraps the rows of a transactional table.
TRANSACTION_COLUMN_NAMES = {"operation", "originalTransaction", "rowId", "row"}


def has_timestamps(data_type: pa.DataType) -> bool:
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return pa.types.is_timestamp(data_type) or any(map(has_timestamps, children))


def iterate_parts(name: str, data_type: pa.DataType) -> Iterator[tuple[str, pa.DataType]]:
    """Divide a column by field as far as that separates its timestamps from its other values.

    Arrow reads them in nanoseconds, and fails on a date such as 9999-12-31.
    """
    element_type = get_element_type(data_type)
    if pa.types.is_struct(element_type) and has_timestamps(element_type):
        for field in element_type:
            yield from iterate_parts(f"{name}.{field.name}", field.type)
    else:
        yield name, data_type


class OrcSource(ColumnarSource):
    """Arrow decodes whole stripes."""

    def __init__(self, handle: InputHandle) -> None:
        super().__init__(handle)
        with handle.open_file() as file:
            reader = pyarrow.orc.ORCFile(file)
            self.size, self._schema = file.size(), reader.schema
            self.checksum = xxhash.xxh3_64_intdigest(reader.reader.serialized_file_tail())
        if TRANSACTION_COLUMN_NAMES.issubset(self._schema.names):
            raise InvalidInputError(
                f"{self.url} belongs to a transactional Hive table, whose deletes are not read. "
                "Write a snapshot of the table as plain ORC or Parquet."
            )
        self._paths = list_leaf_paths(self._schema)
        self.group_starts = list(itertools.accumulate(self._count_stripe_rows(), initial=0))

    def _count_stripe_rows(self) -> Iterator[int]:
        """Arrow has no row counts of stripes, so it decodes a narrow column."""
        fields = sorted(self._schema, key=lambda field: not pa.types.is_primitive(field.type))
        parts = [part for field in fields for part in iterate_parts(field.name, field.type)]
        name = min(parts, key=lambda part: has_timestamps(part[1]))[0]
        with self.handle.open_file() as file:
            reader = pyarrow.orc.ORCFile(file)
            for stripe in range(reader.nstripes):
                yield reader.read_stripe(stripe, [name]).num_rows
                self.handle.on_progress()

    def get_schema(self) -> pa.Schema:
        return self._schema

    def get_column_paths(self) -> list[list[str]]:
        return self._paths

    def list_fallible_leaves(self) -> list[int]:
        parts = (part for field in self._schema for part in iterate_parts(field.name, field.type))
        names = {name for name, data_type in parts if has_timestamps(data_type)}
        return [i for i, x in enumerate(self._paths) if not names.isdisjoint(list_prefixes(x))]

    def find_byte_ranges(self, leaves: list[int]) -> list[ByteRange]:
        return [(0, self.size)]

    def read_rows(
        self, leaves: list[int], start: int, stop: int, uses_threads: bool
    ) -> Iterator[RawRows]:
        prefixes = {prefix for leaf in leaves for prefix in list_prefixes(self._paths[leaf])}
        fields = (field for field in self._schema if field.name in prefixes)
        names = [
            name for x in fields for name, _ in iterate_parts(x.name, x.type) if name in prefixes
        ]
        with self.handle.open_file() as file:
            reader = pyarrow.orc.ORCFile(file)
            for stripe in self.find_groups(start, stop):
                batch, first_row = reader.read_stripe(stripe, names), self.group_starts[stripe]
                self.handle.on_progress()
                last_row = min(stop, self.group_starts[stripe + 1])
                for row in range(max(start, first_row), last_row, MAX_BATCH_ROW_COUNT):
                    row_count = min(MAX_BATCH_ROW_COUNT, last_row - row)
                    yield RawRows(batch.slice(row - first_row, row_count), self.url, row)
