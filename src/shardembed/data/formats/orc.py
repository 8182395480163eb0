"""Listing and reading ORC files."""

import itertools
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.orc
import xxhash

from shardembed.data.decoding.columns import get_element_type
from shardembed.data.decoding.decode import RawRows
from shardembed.data.decoding.nested import list_leaf_paths, list_prefixes, select_leaves
from shardembed.data.formats.columnar import ColumnarSource
from shardembed.data.formats.orc_tail import ExtendedFile, OrcTail
from shardembed.data.formats.parquet import count_batch_rows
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
    def __init__(self, handle: InputHandle) -> None:
        super().__init__(handle)
        with handle.open_file() as file:
            reader = pyarrow.orc.ORCFile(file)
            self.size, self._schema = file.size(), reader.schema
            tail = reader.reader.serialized_file_tail()
        self.checksum, self._tail = xxhash.xxh3_64_intdigest(tail), OrcTail(tail)
        if TRANSACTION_COLUMN_NAMES.issubset(self._schema.names):
            raise InvalidInputError(
                f"{self.url} belongs to a transactional Hive table, whose deletes are not read. "
                "Write a snapshot of the table as plain ORC or Parquet."
            )
        self._paths = list_leaf_paths(self._schema)
        self.group_starts = list(itertools.accumulate(self._tail.stripe_row_counts, initial=0))

    def get_schema(self) -> pa.Schema:
        return self._schema

    def get_column_paths(self) -> list[list[str]]:
        return self._paths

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
        sizes = zip(self._schema.names, self._tail.column_row_bytes, strict=True)
        batch_size = count_batch_rows(sum(size for name, size in sizes if name in prefixes))
        with self.handle.open_file() as file:
            reader = pyarrow.orc.ORCFile(self._hide_unused_timestamps(file, set(names)))
            stripes = self.find_groups(start, stop)
            row = self.group_starts[stripes.start]
            for batch in reader.iter_batches(batch_size, stripes, names):
                self.handle.on_progress()
                first_row, row = row, row + batch.num_rows
                if row > start:
                    batch = batch[max(0, start - first_row) : stop - first_row]
                    yield RawRows(batch, self.url, max(first_row, start))
                if row >= stop:
                    return

    def _hide_unused_timestamps(self, file: pa.NativeFile, names: set[str]) -> pa.NativeFile:
        """A column of `names` that gives only its struct's nulls must not fail on its values."""
        unused_leaves = {
            leaf
            for leaf in self._tail.timestamp_leaves
            if not names.isdisjoint(list_prefixes(self._paths[leaf]))
        }
        if unused_leaves:
            unused_leaves.difference_update(select_leaves(self.used_names, self._paths))
        if not unused_leaves:
            return file
        tail = self._tail.encode_with_integer_leaves(unused_leaves)
        return pa.PythonFile(ExtendedFile(file, tail), "r")
