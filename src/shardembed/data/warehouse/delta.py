"""Delta Lake tables, through deltalake."""

import contextlib
import functools
from collections.abc import Iterator
from decimal import Decimal
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError
from msgspec.structs import replace
from numpy.typing import NDArray
from sqlglot import exp

from shardembed.config.table_source import TableSource
from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.input_storage import create_directory_reader
from shardembed.data.input_files.patterns import join_url
from shardembed.data.warehouse.filters import compile_filter, convert_for_pruning
from shardembed.data.warehouse.snapshot import TableColumn, TableFile, TableSchema, TableSnapshot
from shardembed.errors import InvalidInputError
from shardembed.filesystems.filesystem import resolve_filesystem

# The other features of the protocol change how rows must be read.
SUPPORTED_READER_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
    "variantType-preview",
}


def get_storage_options(url: str) -> dict[str, str] | None:
    """deltalake has its own S3 client, which gets the settings that boto3 has resolved."""
    if not url.startswith("s3://"):
        return None
    from shardembed.filesystems.s3.client import describe_connection

    connection = describe_connection(url.split("/")[2])
    options = {
        "aws_endpoint_url": connection.endpoint_url,
        "aws_region": connection.region,
        "aws_allow_http": "true",
        "aws_access_key_id": connection.keys and connection.keys.access_key,
        "aws_secret_access_key": connection.keys and connection.keys.secret_key,
        "aws_session_token": connection.keys and connection.keys.token,
        "aws_skip_signature": None if connection.keys else "true",
        "max_retries": "2",
    }
    return {name: value for name, value in options.items() if value}


def list_log(url: str) -> list[str]:
    """Raise an error that shows an outage, which those of deltalake do not."""
    with translate_read_errors(url):
        filesystem, path = resolve_filesystem(f"{url}/_delta_log")
        return [entry.name for entry in create_directory_reader(filesystem).list_children(path)]


@contextlib.contextmanager
def open_table(source: TableSource) -> Iterator[DeltaTable]:
    url = str(source.url).rstrip("/")
    try:
        with translate_read_errors(url):
            options = get_storage_options(url)
        yield DeltaTable(url, source.version, options)
    except (DeltaError, OSError, ValueError) as error:
        if not list_log(url):
            raise InvalidInputError(f"{url} is not a Delta table: it has no _delta_log.") from None
        subject = "the" if source.version is None else f"version {source.version} of the"
        raise InvalidInputError(
            f"Cannot read {subject} {source}: {str(error).strip().rstrip('.')}. If its log has "
            "expired, start a new run, and raise the table's delta.logRetentionDuration."
        ) from None


def pin_source(source: TableSource) -> TableSource:
    with open_table(source) as table:
        return replace(source, version=table.version(), table_id=table.metadata().id)


def describe_column(field: pa.Field, mapping_mode: str) -> TableColumn:
    metadata = field.metadata if mapping_mode != "none" else None
    data_type = getattr(field.type, "value_type", field.type)
    children = data_type if pa.types.is_struct(data_type) else ()
    return TableColumn(
        field.name,
        int(metadata[b"delta.columnMapping.id"]) if metadata and mapping_mode == "id" else None,
        (metadata[b"delta.columnMapping.physicalName"].decode() if metadata else field.name,),
        tuple(describe_column(child, mapping_mode) for child in children),
    )


def get_relative_path(url: str, table: DeltaTable) -> str:
    """`url` is percent-decoded, and has no scheme if it is local."""
    return url.removeprefix(unquote(table.table_uri).removeprefix("file://").rstrip("/") + "/")


def read_deletion_vectors(table: DeltaTable, paths: set[str]) -> dict[str, NDArray[np.uint8]]:
    """Return a bitmap of the deleted rows of each of `paths`."""
    bitmaps = {}
    for batch in pa.RecordBatchReader.from_stream(table.deletion_vectors()) if paths else ():
        for url, is_kept in zip(batch["filepath"], batch["selection_vector"], strict=True):
            path = get_relative_path(unquote(url.as_py()).removeprefix("file://"), table)
            if path in paths:
                bitmaps[path] = np.packbits(~is_kept.values.to_numpy(zero_copy_only=False))
    if missing_paths := paths - bitmaps.keys():
        raise ValueError(f"deltalake returned no deletion vector for {min(missing_paths)}")
    return bitmaps


def list_set_bits(bitmap: NDArray[np.uint8]) -> NDArray[np.int64]:
    return np.flatnonzero(np.unpackbits(bitmap))


def format_literal(value: object) -> str:
    return str(value) if isinstance(value, int | Decimal) else exp.Literal.string(value).sql()


def format_pruning_predicate(schema: TableSchema) -> str | None:
    def format_predicate(name: str, operator: str, values: list) -> str | None:
        if name not in schema.arrow_schema.names:  # deltalake fails on struct fields.
            return None
        literals = ", ".join(map(format_literal, values))
        column = exp.to_identifier(name, quoted=True).sql()
        return f"{column} {operator} ({literals})" if values else f"{column} {operator}"

    if schema.row_filter is None:
        return None
    return convert_for_pruning(
        schema.row_filter.condition, format_predicate, "({1} {0} {2})".format
    )


def list_add_actions(table: DeltaTable, predicate: str | None) -> dict[str, dict]:
    """Return the files that may match `predicate`, by their path relative to the table."""
    urls = table.file_uris(file_pruning_predicate=predicate)
    paths = {get_relative_path(url, table) for url in urls}
    actions = pa.table(table.get_add_actions())
    names = {"path", "modification_time", "partition", "deletion_vector"}
    rows = actions.select(names.intersection(actions.column_names)).to_pylist()
    selected = {path: row for row in rows if (path := unquote(row["path"])) in paths}
    if other_paths := paths - selected.keys():
        raise ValueError(f"its file {min(other_paths)} is outside its directory, as in a clone")
    return selected


def load_snapshot(source: TableSource) -> TableSnapshot:
    root = str(source.url).rstrip("/")
    with open_table(source) as table:
        if features := set(table.protocol().reader_features or ()) - SUPPORTED_READER_FEATURES:
            raise InvalidInputError(
                f"The {source} uses the table feature {min(features)}, which is not supported."
            )
        mapping_mode = table.metadata().configuration.get("delta.columnMapping.mode", "none")
        arrow_schema = pa.schema(table.schema().to_arrow())
        schema = TableSchema(
            tuple(describe_column(field, mapping_mode) for field in arrow_schema),
            arrow_schema,
            compile_filter(source.filter, arrow_schema),
        )
        partition_names = table.metadata().partition_columns
        actions = list_add_actions(table, format_pruning_predicate(schema))
        bitmaps = read_deletion_vectors(
            table, {path for path, action in actions.items() if action.get("deletion_vector")}
        )
    files = []
    for path, action in actions.items():
        partition = {name: action["partition"][name] for name in partition_names}
        read_deleted = functools.partial(list_set_bits, bitmaps[path]) if path in bitmaps else None
        url, time = join_url(root, path), action["modification_time"]
        files.append(TableFile(url, schema, partition, partition, time, read_deleted))
    return TableSnapshot(root, files)
