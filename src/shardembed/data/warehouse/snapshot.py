"""What the formats have in common: the files and columns of one snapshot of a table."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.data.warehouse.filters import RowFilter


class TableColumn(NamedTuple):
    """A column or a struct field. The children of a list of structs are its element's fields."""

    name: str
    # A file with field IDs is matched by `field_id`, and any other by `stored_names`.
    field_id: int | None
    stored_names: tuple[str, ...]
    children: tuple["TableColumn", ...] = ()
    default: Any = None  # The value in files that were written before the column was added.


@dataclass(frozen=True, eq=False)
class TableSchema:
    columns: tuple[TableColumn, ...]
    arrow_schema: pa.Schema
    row_filter: RowFilter | None


class TableFile(NamedTuple):
    url: str
    schema: TableSchema
    # By the name of the partition field, such as `dt` or `time_day`.
    partition: Mapping[str, Any]
    # The columns whose value the partition determines.
    constants: Mapping[str, Any]
    # It increases with the commit that added the file.
    commit_order: int
    # Returns the indices of the deleted rows. None for a file without row-level deletes.
    read_deleted_rows: Callable[[], NDArray[np.int64]] | None = None
    spec_id: int = 0  # Of its Iceberg partition spec. A later spec has a higher one.


class TableSnapshot(NamedTuple):
    root: str  # The URL of the table's directory.
    files: list[TableFile]  # Those that may have rows that match the filter.
