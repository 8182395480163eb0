"""What Parquet and ORC files have in common: a footer, leaf columns and groups of rows."""

import abc
import bisect
import copy
import functools
import itertools
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import xxhash
from numpy.typing import NDArray

from shardembed.config.job import DataConfig
from shardembed.data.decoding import nested
from shardembed.data.decoding.columns import replace_nans
from shardembed.data.decoding.decode import RawRows
from shardembed.data.decoding.partitions import select_path_constants
from shardembed.data.input_files.files import InputFile, create_changed_file_error
from shardembed.data.input_files.handles import ByteRange, InputHandle

# Smaller row groups are merged into one extent, because each extent has a fixed cost per column.
MIN_EXTENT_ROW_COUNT = 4096
MAX_BATCH_ROW_COUNT = 8192
# The extents of a shuffle window may be in different files.
CACHED_FOOTER_COUNT = 8
HASH_READ_BYTES = 8 << 20


class ColumnarSource(abc.ABC):
    """The footer of a file. The file is open only during a read."""

    size: int
    checksum: int  # Of the footer.
    group_starts: list[int]  # The first row of each row group or stripe, and then the row count.
    widens_decimals = True  # To the scale of the file's table. Release 0.5.0 did not.
    used_names: Collection[str] = ()  # Other leaves are read only for the nulls of their structs.

    def __init__(self, handle: InputHandle) -> None:
        self.url, self.handle = handle.url, handle
        self.filesystem, self.path = handle.filesystem, handle.path
        # Set if the file's table deletes rows or its filter excludes some.
        self.selected_rows: NDArray[np.bool_] | None = None
        self._is_all_nan_by_name: dict[str, bool] = {}  # The copies of this object share it.

    @abc.abstractmethod
    def get_schema(self) -> pa.Schema: ...

    @abc.abstractmethod
    def get_column_paths(self) -> list[list[str]]:
        """Return the names above and of each leaf column."""

    @abc.abstractmethod
    def find_byte_ranges(self, leaves: list[int]) -> list[ByteRange]:
        """Return ranges of the file that include all values of `leaves`."""

    @abc.abstractmethod
    def read_rows(
        self, leaves: list[int], start: int, stop: int, uses_threads: bool
    ) -> Iterator[RawRows]: ...

    def get_extent_row_counts(self) -> list[int]:
        row_counts = []
        start = 0
        for stop in self.group_starts:
            if stop - start >= MIN_EXTENT_ROW_COUNT or start < stop == self.group_starts[-1]:
                row_counts.append(stop - start)
                start = stop
        return row_counts

    def hash_content(self, selector: "LeafSelector") -> int:
        """Return a checksum of the selected columns' bytes. The footer does not determine them."""
        checksum = xxhash.xxh3_64()
        with self.handle.open_file() as file:
            for start, stop in self.find_byte_ranges(selector.select_leaves(self)):
                for offset in range(start, stop, HASH_READ_BYTES):
                    checksum.update(file.read_at(min(HASH_READ_BYTES, stop - offset), offset))
                    self.handle.on_progress()
        return checksum.intdigest()

    def select_missing_names(self, names: Collection[str]) -> list[str]:
        if not (names := [name for name in names if name not in self._stored_names]):
            return []
        return [name for name in names if nested.get_vector_name(name) not in self._stored_names]

    @functools.cached_property
    def _stored_names(self) -> set[str]:
        return set(
            itertools.chain.from_iterable(map(nested.list_prefixes, self.get_column_paths()))
        )

    def find_constants(self, names: Collection[str], defaults: Mapping[str, Any]) -> dict[str, Any]:
        """Return the value of each of `names` that the file lacks, if it has a known one."""
        values = select_path_constants(self.path, names, defaults)
        return {name: values[name] for name in self.select_missing_names(values)}

    def list_null_fields(self, names: Collection[str], defaults: Mapping[str, Any]) -> list[str]:
        """Return the results of `find_constants` whose struct is null in all rows of the file.

        pandas gives a column without any struct a floating-point type.
        """
        parents = {x: nested.find_parent_name(x, self._stored_names) for x in names if "." in x}
        return [
            name for name in self.select_missing_names(parents) if self._is_all_nan(parents[name])
        ]

    def _is_all_nan(self, name: str | None) -> bool:
        if name is not None and name not in self._is_all_nan_by_name:
            batch = nested.create_empty_record_batch(self.get_schema())
            data_type = nested.append_struct_fields(batch)[name].type
            leaves = nested.select_leaves([name], self.get_column_paths())
            self._is_all_nan_by_name[name] = pa.types.is_floating(data_type) and all(
                replace_nans(nested.append_struct_fields(batch)[name]).null_count == len(batch)
                for batch, *_ in self.read_rows(leaves, 0, self.group_starts[-1], False)
            )
        return name is not None and self._is_all_nan_by_name[name]

    def find_typed_constants(
        self, names: Collection[str], data: DataConfig
    ) -> dict[str, pa.Scalar]:
        """Return those results of `find_constants` whose type a table's schema states."""
        return {}

    def find_groups(self, start: int, stop: int) -> range:
        first = bisect.bisect_right(self.group_starts, start) - 1
        return range(first, bisect.bisect_left(self.group_starts, stop))


class LeafSelector:
    """Finds the leaf indices of columns, once for consecutive files of the same paths."""

    def __init__(self, column_names: list[str], includes_parents: bool = False) -> None:
        """`includes_parents` adds the structs that give a missing field its nulls and lengths."""
        self.column_names, self.includes_parents = set(column_names), includes_parents
        self.cached: tuple[object, list[int]] | None = None

    def select_leaves(self, source: ColumnarSource) -> list[int]:
        cached = self.cached  # Other threads may replace it.
        paths = source.get_column_paths()
        if cached is None or cached[0] != paths:
            leaves = nested.select_leaves(self.column_names, paths)
            if self.includes_parents and (names := nested.select_nested_names(self.column_names)):
                leaves = sorted(nested.select_parent_leaves(names, paths, leaves).union(leaves))
            self.cached = cached = (paths, leaves)
        return cached[1]


class FooterCache:
    """The footers of recently read files, with the leaf indices of the job's columns."""

    def __init__(self, column_names: list[str], includes_parents: bool) -> None:
        self.leaf_selector = LeafSelector(column_names, includes_parents)
        self.footers: dict[tuple[str, int, int], tuple[ColumnarSource, list[int]]] = {}

    def open_file(
        self,
        handle: InputHandle,
        file: InputFile,
        open_source: Callable[[InputHandle, int], ColumnarSource],
    ) -> tuple[ColumnarSource, list[int]]:
        """Raise InvalidInputError if the footer of `handle` is not that of the listed `file`."""
        key = (handle.url, handle.change_time, file.pattern_index)
        if (cached := self.footers.pop(key, None)) is None:
            source = open_source(handle, file.row_count)
            cached = (source, self.leaf_selector.select_leaves(source))
        if (cached[0].size, cached[0].checksum) != (file.size, file.checksum):
            raise create_changed_file_error(handle.url)
        self.footers[key] = cached
        if len(self.footers) > CACHED_FOOTER_COUNT:
            del self.footers[next(iter(self.footers))]
        # Other extents of this file may be open, each with its own handle.
        source = copy.copy(cached[0])
        source.handle, source.used_names = handle, self.leaf_selector.column_names
        return source, cached[1]
