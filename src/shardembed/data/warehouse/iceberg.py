"""Iceberg tables, through pyiceberg."""

import contextlib
import datetime
import errno
import functools
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace
from numpy.typing import NDArray
from pyiceberg import expressions
from pyiceberg.catalog import load_catalog
from pyiceberg.expressions import BooleanExpression
from pyiceberg.expressions.visitors import residual_evaluator_of
from pyiceberg.io import PY_IO_IMPL
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFile, FileFormat, ManifestEntry
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.schema import Schema
from pyiceberg.table import FileScanTask, ManifestGroupPlanner, StaticTable
from pyiceberg.table.deletion_vector import deletion_vectors_from_puffin_file
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.table.snapshots import Snapshot, ancestors_of
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import ListType, NestedField, StructType

from shardembed.config.table_source import SnapshotPin, TableSource
from shardembed.data.input_files.files import InputUnavailableError
from shardembed.data.warehouse.filters import (
    Predicate,
    RowFilter,
    compile_filter,
    convert_for_pruning,
)
from shardembed.data.warehouse.iceberg_names import find_stored_names
from shardembed.data.warehouse.iceberg_storage import StorageFileIO, convert_location
from shardembed.data.warehouse.library_outages import is_catalog_outage
from shardembed.data.warehouse.snapshot import TableColumn, TableFile, TableSchema, TableSnapshot
from shardembed.errors import InvalidInputError, ShardembedError

IO_PROPERTIES = {PY_IO_IMPL: f"{StorageFileIO.__module__}.{StorageFileIO.__name__}"}
EXPRESSION_TYPES: dict[str, Callable[..., BooleanExpression]] = {
    "=": expressions.EqualTo,
    "!=": expressions.NotEqualTo,
    "<": expressions.LessThan,
    "<=": expressions.LessThanOrEqual,
    ">": expressions.GreaterThan,
    ">=": expressions.GreaterThanOrEqual,
    "IN": expressions.In,
    "NOT IN": expressions.NotIn,
    "IS NULL": expressions.IsNull,
    "IS NOT NULL": expressions.NotNull,
    "AND": expressions.And,
    "OR": expressions.Or,
}


class FilePlanner(ManifestGroupPlanner):
    def _build_residual_evaluator(self, spec_id: int) -> Callable[[DataFile], Any]:
        """No residual is used, and pyiceberg's raises TypeError for `<` on a null partition."""
        schema = self.table_metadata.schema()
        return lambda _: residual_evaluator_of(
            UNPARTITIONED_PARTITION_SPEC, self.row_filter, True, schema
        )


@contextlib.contextmanager
def translate_library_errors(source: TableSource) -> Iterator[None]:
    try:
        yield
    except ShardembedError:
        raise
    except Exception as error:  # The errors of pyiceberg and its catalogs have no common base.
        if is_catalog_outage(error):
            message = f"Cannot reach the catalog of the {source}: {error}"
            raise InputUnavailableError(message) from OSError(errno.EIO, str(error))
        reason = f"{type(error).__name__}: {error}".rstrip(".")
        raise InvalidInputError(f"Cannot read the {source}: {reason}.") from None


def load_metadata(source: TableSource) -> TableMetadata:
    if source.url:
        return StaticTable.from_metadata(source.url, IO_PROPERTIES).metadata
    return load_catalog(source.catalog, **IO_PROPERTIES).load_table(str(source.table)).metadata


def pin_source(source: TableSource) -> TableSource:
    with translate_library_errors(source):
        metadata = load_metadata(source)
    source = replace(source, table_id=str(metadata.table_uuid))
    if source.is_pinned:
        return source
    if metadata.current_snapshot_id is None:
        raise InvalidInputError(f"The {source} has no snapshot yet, and so no rows.")
    return replace(
        source, snapshot_id=metadata.current_snapshot_id, schema_id=metadata.current_schema_id
    )


def describe_column(field: NestedField, stored_names: Mapping[int, list[str]]) -> TableColumn:
    """`stored_names` has the names in files that were imported without field IDs."""
    data_type = field.field_type
    if isinstance(data_type, ListType):
        data_type = data_type.element_type
    fields = data_type.fields if isinstance(data_type, StructType) else ()
    return TableColumn(
        field.name,
        field.field_id,
        tuple(stored_names.get(field.field_id, ())),
        tuple(describe_column(child, stored_names) for child in fields),
        field.initial_default,
    )


def read_deleted_rows(data_path: str, delete_files: Collection[DataFile]) -> NDArray[np.int64]:
    positions = [np.empty(0, np.int64)]
    for file in delete_files:
        stream = StorageFileIO().new_input(file.file_path).open()
        if file.file_format == FileFormat.PUFFIN:
            vectors = deletion_vectors_from_puffin_file(PuffinFile(stream.read()))
            arrays = [
                each.to_vector() for each in vectors if each.referenced_data_file == data_path
            ]
        else:
            condition = [("file_path", "=", data_path)]
            arrays = pq.read_table(stream, columns=["pos"], filters=condition).columns
        positions += [array.to_numpy().astype(np.int64) for array in arrays]
    return np.concatenate(positions)


def convert_partition_value(value: Any, schema: Schema, field_id: int) -> Any:
    """A manifest has dates and times as integers."""
    return pa.scalar(value, schema_to_pyarrow(schema.find_type(field_id))).as_py()


def describe_file(
    task: FileScanTask, metadata: TableMetadata, schema: TableSchema, sequence_number: int
) -> TableFile:
    data_file = task.file
    for file in (data_file, *task.delete_files):
        if file.file_format not in (FileFormat.PARQUET, FileFormat.PUFFIN):
            raise ValueError(f"{file.file_path} is {file.file_format.name}, and not Parquet")
    partition, constants, table_schema = {}, {}, metadata.schema()
    for index, field in enumerate(metadata.specs()[data_file.spec_id].fields):
        partition[field.name] = value = data_file.partition[index]
        name = table_schema.find_column_name(field.source_id)
        if name and isinstance(field.transform, IdentityTransform):
            constants[name] = convert_partition_value(value, table_schema, field.source_id)
    read_deleted = functools.partial(read_deleted_rows, data_file.file_path, task.delete_files)
    url = convert_location(data_file.file_path)
    return TableFile(
        url,
        schema,
        partition,
        constants,
        sequence_number,
        read_deleted if task.delete_files else None,
        data_file.spec_id,
    )


def convert_filter(row_filter: RowFilter | None) -> BooleanExpression:
    def convert_predicate(predicate: Predicate) -> BooleanExpression | None:
        name, operator = predicate.column_name, predicate.effective_operator
        # pyiceberg assumes that a required field has no nulls, even in an optional struct.
        is_nested_null_test = "." in name and operator == "IS NULL"
        if not predicate.has_ordered_type or is_nested_null_test:
            return None
        values = predicate.values.to_pylist()
        # The projection onto a partition adds or subtracts a day, which overflows in these years.
        if any(
            isinstance(x, datetime.date) and x.year in (datetime.MINYEAR, datetime.MAXYEAR)
            for x in values
        ):
            return None
        return EXPRESSION_TYPES[operator](name, *([values] if operator.endswith("IN") else values))

    def join_terms(operator: str, *terms: BooleanExpression) -> BooleanExpression:
        return EXPRESSION_TYPES[operator](*terms)

    result = row_filter and convert_for_pruning(row_filter.condition, convert_predicate, join_terms)
    return expressions.AlwaysTrue() if result is None else result


def select_snapshot(source: TableSource) -> tuple[TableMetadata, Snapshot, tuple[TableColumn, ...]]:
    """The current schema of the returned metadata is that of `source`."""
    metadata = load_metadata(source)
    if (snapshot := metadata.snapshot_by_id(source.snapshot_id or 0)) is None:
        raise InvalidInputError(
            f"The {source} has no snapshot {source.snapshot_id}. If it has expired, start a "
            "new run, and raise the table's history.expire.max-snapshot-age-ms."
        )
    schema_ids = (source.schema_id, snapshot.schema_id, metadata.current_schema_id)
    schema_id = next(each for each in schema_ids if each is not None)
    if metadata.schema_by_id(schema_id) is None:
        raise InvalidInputError(f"The {source} has no schema {schema_id}.")
    stored_names = find_stored_names(metadata, schema_id)
    metadata = metadata.model_copy(update={"current_schema_id": schema_id})
    columns = tuple(describe_column(field, stored_names) for field in metadata.schema().fields)
    return metadata, snapshot, columns


def read_columns(source: TableSource) -> tuple[TableColumn, ...]:
    with translate_library_errors(source):
        return select_snapshot(source)[2]


def list_later_pins(source: TableSource, pin: SnapshotPin) -> list[SnapshotPin]:
    """Return the snapshots after `pin` and before that of `source`, the oldest first."""
    with translate_library_errors(source):
        metadata, snapshot, _ = select_snapshot(source)
        snapshot_ids = [each.snapshot_id for each in ancestors_of(snapshot, metadata)][:0:-1]
    if pin.snapshot_id in snapshot_ids:
        del snapshot_ids[: snapshot_ids.index(pin.snapshot_id) + 1]
    elif metadata.snapshot_by_id(pin.snapshot_id or 0):  # It is later, or on another branch.
        return []
    return [SnapshotPin(snapshot_id=each) for each in snapshot_ids]


def load_snapshot(source: TableSource) -> TableSnapshot:
    with translate_library_errors(source):
        metadata, snapshot, columns = select_snapshot(source)
        arrow_schema = schema_to_pyarrow(metadata.schema())
        schema = TableSchema(columns, arrow_schema, compile_filter(source.filter, arrow_schema))
        sequence_numbers = {}

        def record_entry(entry: ManifestEntry) -> bool:
            sequence_numbers[entry.data_file.file_path] = entry.sequence_number or 0
            return True

        storage = StorageFileIO()
        planner = FilePlanner(metadata, storage, convert_filter(schema.row_filter))
        files = [
            describe_file(task, metadata, schema, sequence_numbers[task.file.file_path])
            for task in planner.plan_files(snapshot.manifests(storage), record_entry)
        ]
    return TableSnapshot(convert_location(metadata.location).rstrip("/"), files)
