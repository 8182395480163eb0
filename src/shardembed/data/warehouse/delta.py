"""Delta Lake tables, through deltalake."""

import contextlib
import functools
import itertools
import os
import threading
from collections.abc import Iterator
from typing import NamedTuple
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError
from msgspec.structs import replace
from numpy.typing import NDArray
from sqlglot import exp

from shardembed.config.table_source import SnapshotPin, TableSource
from shardembed.data.decoding.columns import is_binary
from shardembed.data.input_files.files import InputUnavailableError, translate_read_errors
from shardembed.data.input_files.input_storage import create_directory_reader
from shardembed.data.input_files.patterns import join_url
from shardembed.data.warehouse.filters import (
    Predicate,
    RowFilter,
    compile_filter,
    convert_for_pruning,
)
from shardembed.data.warehouse.library_outages import find_delta_error_number, format_delta_error
from shardembed.data.warehouse.snapshot import TableColumn, TableFile, TableSchema, TableSnapshot
from shardembed.errors import InvalidInputError
from shardembed.filesystems.filesystem import resolve_filesystem
from shardembed.outages import is_outage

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
CA_FILE_VARIABLE = "SSL_CERT_FILE"

environment_lock = threading.Lock()


@contextlib.contextmanager
def trust_ca_file(path: str | None) -> Iterator[None]:
    """deltalake has no option for a CA. It reads this variable while it creates its client."""
    with environment_lock, contextlib.ExitStack() as stack:
        if path and path != (previous_path := os.environ.get(CA_FILE_VARIABLE)):
            os.putenv(CA_FILE_VARIABLE, path)  # Python code keeps its value in `os.environ`.
            if previous_path is None:
                stack.callback(os.unsetenv, CA_FILE_VARIABLE)
            else:
                stack.callback(os.putenv, CA_FILE_VARIABLE, previous_path)
        yield


def load_table(url: str, version: int | None) -> DeltaTable:
    """deltalake has its own S3 client, which gets the settings that boto3 has resolved."""
    if not url.startswith("s3://"):
        return DeltaTable(url, version)
    from shardembed.filesystems.s3.client import describe_connection

    with translate_read_errors(url):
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
    with trust_ca_file(connection.ca_file):
        return DeltaTable(url, version, {name: value for name, value in options.items() if value})


def list_log(url: str) -> list[str]:
    with translate_read_errors(url):
        filesystem, path = resolve_filesystem(f"{url}/_delta_log")
        return [entry.name for entry in create_directory_reader(filesystem).list_children(path)]


@contextlib.contextmanager
def open_table(source: TableSource) -> Iterator[DeltaTable]:
    url = str(source.url).rstrip("/")
    try:
        yield load_table(url, source.version)
    except (DeltaError, OSError, ValueError, pa.ArrowException) as error:
        reason = format_delta_error(error)
        if is_outage(cause := OSError(find_delta_error_number(error), reason)):
            raise InputUnavailableError(f"Cannot reach the {source}: {reason}") from cause
        if not list_log(url):
            raise InvalidInputError(f"{url} is not a Delta table: it has no _delta_log.") from None
        subject = "the" if source.version is None else f"version {source.version} of the"
        raise InvalidInputError(
            f"Cannot read {subject} {source}: {reason}. If its log has "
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
    root = table.table_uri.rstrip("/") + "/"
    if url.startswith(root):  # In `file_uris`, a root on S3 remains encoded.
        return url.removeprefix(root)
    return url.removeprefix(unquote(root).removeprefix("file://"))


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
    return str(value) if isinstance(value, int) else exp.Literal.string(value).sql()


def format_pruning_predicate(predicate: Predicate) -> str | None:
    """Return None unless the statistics in the log are bounds of the column's values.

    Writers round those of a decimal through float64. Binary columns have no portable notation.
    """
    data_type = predicate.values.type
    if not predicate.has_ordered_type or pa.types.is_decimal(data_type) or is_binary(data_type):
        return None
    literals = ", ".join(map(format_literal, predicate.values.to_pylist()))
    term = f"{exp.to_identifier(predicate.column_name, quoted=True).sql()} "
    return term + predicate.effective_operator + (f" ({literals})" if literals else "")


class SqlTerm(NamedTuple):
    text: str
    operator: str | None = None  # The outermost AND or OR.

    def format_operand(self, operator: str) -> str:
        """The parser limits the depth of parentheses, so a chain of one operator has none."""
        return self.text if self.operator in (None, operator) else f"({self.text})"


# deltalake reads the log for each SQL text, so texts are joined before they become sets of paths.
PruningTerm = set[str] | SqlTerm


def list_add_actions(table: DeltaTable, row_filter: RowFilter | None) -> dict[str, dict]:
    """Return the files that may match `row_filter`, by their path relative to the table."""
    actions = pa.table(table.get_add_actions())
    paths = list(map(unquote, actions["path"].to_pylist()))
    column_names = {field.name for field in table.schema().fields}

    def list_paths(predicate: str | None) -> set[str]:
        urls = table.file_uris(file_pruning_predicate=predicate)
        return {get_relative_path(url, table) for url in urls}

    def convert_predicate(predicate: Predicate) -> PruningTerm | None:
        name = predicate.column_name
        if paths and name in table.metadata().partition_columns:  # As for the file's rows.
            is_match = predicate.evaluate_rows(
                {name: pc.struct_field(actions["partition"], [name])}
            )
            return set(itertools.compress(paths, is_match.to_pylist()))
        text = format_pruning_predicate(predicate)
        return SqlTerm(text) if text and name in column_names else None

    def select_paths(term: PruningTerm) -> set[str]:
        return list_paths(term.text) if isinstance(term, SqlTerm) else term

    def join_terms(operator: str, left: PruningTerm, right: PruningTerm) -> PruningTerm:
        if isinstance(left, SqlTerm) and isinstance(right, SqlTerm):
            texts = (each.format_operand(operator) for each in (left, right))
            return SqlTerm(f" {operator} ".join(texts), operator)
        left, right = select_paths(left), select_paths(right)
        return left & right if operator == "AND" else left | right

    term = row_filter and convert_for_pruning(row_filter.condition, convert_predicate, join_terms)
    selected = None if term is None else select_paths(term)
    if other_paths := list_paths(None).difference(paths):
        raise ValueError(f"its file {min(other_paths)} is outside its directory, as in a clone")
    is_selected = [selected is None or path in selected for path in paths]
    names = {"path", "modification_time", "partition", "deletion_vector"}
    actions = actions.select(names.intersection(actions.column_names))
    rows = actions.filter(pa.array(is_selected, pa.bool_())).to_pylist()
    return dict(zip(itertools.compress(paths, is_selected), rows, strict=True))


def describe_columns(table: DeltaTable) -> tuple[TableColumn, ...]:
    mapping_mode = table.metadata().configuration.get("delta.columnMapping.mode", "none")
    return tuple(describe_column(x, mapping_mode) for x in pa.schema(table.schema().to_arrow()))


def read_columns(source: TableSource) -> tuple[TableColumn, ...]:
    with open_table(source) as table:
        return describe_columns(table)


def list_later_pins(source: TableSource, pin: SnapshotPin) -> list[SnapshotPin]:
    """Return the snapshots after `pin` and before that of `source`, the oldest first."""
    return [SnapshotPin(each) for each in range((pin.version or 0) + 1, source.version or 0)]


def load_snapshot(source: TableSource) -> TableSnapshot:
    root = str(source.url).rstrip("/")
    with open_table(source) as table:
        if features := set(table.protocol().reader_features or ()) - SUPPORTED_READER_FEATURES:
            raise InvalidInputError(
                f"The {source} uses the table feature {min(features)}, which is not supported."
            )
        arrow_schema = pa.schema(table.schema().to_arrow())
        schema = TableSchema(
            describe_columns(table),
            arrow_schema,
            compile_filter(source.filter, arrow_schema),
        )
        partition_names = table.metadata().partition_columns
        actions = list_add_actions(table, schema.row_filter)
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
