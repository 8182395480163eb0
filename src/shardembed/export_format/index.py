"""The schema of `model.json`, the index of an export. See docs/export-format.md."""

import itertools
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
import xxhash
from msgspec import Meta, Struct
from msgspec.structs import replace

from shardembed.config.job import Job, NonNegativeInt, PositiveInt
from shardembed.config.progress import TrainingProgress, migrate_progress
from shardembed.config.round_trip import describe_changed_value
from shardembed.config.stored_job import migrate_job
from shardembed.config.tables import KEY_TABLE_NAME, TableLayout
from shardembed.errors import RESUMABLE_EXIT_STATUS, InvalidInputError, ShardembedError
from shardembed.export_format.provenance import Provenance
from shardembed.models.layout import DenseLayout

INDEX_FILE_NAME = "model.json"
FORMAT_NAME = "shardembed-export"
EMPTY_FORMAT_NAME = "shardembed-no-export"
FORMAT_VERSION = 2
VALUE_BYTES = 4


class ExportError(ShardembedError):
    """An export could not be written."""


class OutputFullError(ExportError):
    """The output has no space for the export."""

    exit_status = RESUMABLE_EXIT_STATUS


class InvalidExportError(ExportError, InvalidInputError):
    """An export is missing, incomplete or corrupt."""


class FileInfo(Struct, frozen=True):
    name: Annotated[str, Meta(pattern=r"^[\w.-]+\.safetensors\Z")]
    byte_count: NonNegativeInt
    # `prefix_checksum` covers the header of a table file, and all of the dense file.
    prefix_byte_count: NonNegativeInt
    prefix_checksum: str


class StoredTensor(Struct, frozen=True):
    name: str
    offset: NonNegativeInt  # In bytes, from the beginning of the file.
    checksums: tuple[str, ...]  # One for each `TensorSlice.block_row_count` rows.


class TensorSlice(Struct, frozen=True):
    """A region of a table. Row `i` of its tensors has the position `position_start + i`."""

    table_index: NonNegativeInt
    position_start: NonNegativeInt
    position_stop: NonNegativeInt
    column_start: NonNegativeInt
    column_stop: NonNegativeInt
    row_multiplier: PositiveInt
    block_row_count: PositiveInt
    weights: StoredTensor
    state: StoredTensor | None

    @property
    def row_count(self) -> int:
        return self.position_stop - self.position_start

    @property
    def column_count(self) -> int:
        return self.column_stop - self.column_start


class PartInfo(Struct, frozen=True):
    """A file of weights, and the file of their optimizer state if they have any."""

    weight_file: FileInfo
    state_file: FileInfo | None
    tensor_slices: tuple[TensorSlice, ...] = msgspec.field(name="pieces")


class StoredExport(Struct, frozen=True):
    export_id: str
    model_digest: str
    definition_hash: str
    # The file with a copy of its index. None until the export is first replaced.
    index_name: Annotated[str, Meta(pattern=r"^[\w.-]+\Z")] | None
    run_marker_names: tuple[str, ...] = ()  # See `list_run_marker_names`. Empty before 0.5.0.


class PublishedResult(Struct, frozen=True, array_like=True):
    model_digest: str
    result_key: str | None  # See `get_result_key`.
    retry_key: str | None = None  # Unused. Release 0.4.1 wrote it.
    run_key: str | None = None  # Set only for a finished run, like `run_name`.
    run_name: str | None = None


class Publication(Struct, frozen=True):
    """The state of the output around the published export. All sequences have the latest first."""

    keep_count: PositiveInt
    exports: tuple[StoredExport, ...]  # Those whose files must exist.
    # The withdrawn models, sorted.
    marker_names: tuple[Annotated[str, Meta(pattern=r"^[\w.-]+\.rolled-back\Z")], ...]
    # The models that the output has had.
    publication_log: tuple[PublishedResult, ...] = msgspec.field(name="results")
    change_ids: tuple[Annotated[str, Meta(pattern=r"^\w+\Z")], ...] = ("initial",)
    # The markers that a change has removed, sorted. A file with such a name is outdated.
    revoked_marker_names: tuple[str, ...] = ()
    # Whether a release before 0.5.0 has withdrawn models, and no later one has published since.
    has_unkeyed_markers: bool = False
    has_run_names: bool = False  # In the log and the markers. False before release 0.5.1.


class FormatHeader(Struct, frozen=True):
    format: str
    version: int


class EmptyIndex(FormatHeader, frozen=True):
    """A `model.json` that publishes no export. No storage can delete that file conditionally."""

    publication: Publication


class ExportIndex(FormatHeader, frozen=True):
    export_id: str
    created_at: str
    summary: dict[str, Any]
    progress: TrainingProgress
    job: Job
    tables: tuple[TableLayout, ...]  # Those of `job.tables`, then the key table and the dense one.
    dense_layout: DenseLayout
    dense_file: FileInfo
    parts: tuple[PartInfo, ...]
    provenance: Provenance | None = None  # None for an import, and before release 0.4.0.
    publication: Publication | None = None  # Only in `model.json`, since release 0.4.1.
    lineage_file: FileInfo | None = None  # See `trained_files`. None before release 0.5.0.
    graph_file: FileInfo | None = None  # Of a traced factory.

    @property
    def is_exported_commit(self) -> bool:
        return self.summary.get("stop_reason") == "exported_commit"

    @property
    def model_digest(self) -> str:
        """An import has no digest, and is identified by its `export_id`."""
        return self.summary.get("model_digest") or self.export_id

    def get_files(self) -> list[FileInfo]:
        files = (self.dense_file, self.graph_file, self.lineage_file)
        return [*filter(None, files), *get_part_files(self.parts)]

    def get_scoring_files(self) -> list[FileInfo]:
        return [*filter(None, [self.graph_file]), *(part.weight_file for part in self.parts)]


def get_part_files(parts: Sequence[PartInfo]) -> list[FileInfo]:
    return [file for part in parts for file in (part.weight_file, part.state_file) if file]


def group_tensor_slices(
    parts: Sequence[PartInfo], table_count: int
) -> list[list[tuple[PartInfo, TensorSlice]]]:
    """Return the tensor slices of each table, ordered by first column and then first position."""
    tables: list[list[tuple[PartInfo, TensorSlice]]] = [[] for _ in range(table_count)]
    for part in parts:
        for tensor_slice in part.tensor_slices:
            tables[tensor_slice.table_index].append((part, tensor_slice))
    for tensor_slices in tables:
        tensor_slices.sort(key=lambda item: (item[1].column_start, item[1].position_start))
    return tables


def is_partition(ranges: list[tuple[int, int]], size: int) -> bool:
    """Return whether the sorted `ranges` cover `[0, size)` exactly once."""
    bounds = [0, *itertools.chain.from_iterable(ranges), size]
    return bounds[::2] == bounds[1::2] and all(start < stop for start, stop in ranges)


def find_inconsistency(layouts: Sequence[TableLayout], parts: Sequence[PartInfo]) -> str | None:
    """Return why `parts` do not store each value of each table exactly once, or None."""
    if any(
        tensor_slice.table_index >= len(layouts)
        for part in parts
        for tensor_slice in part.tensor_slices
    ):
        return f"a tensor slice has a table_index of at least the table count, {len(layouts)}"
    for layout, tensor_slices in zip(
        layouts, group_tensor_slices(parts, len(layouts)), strict=True
    ):
        row_ranges = defaultdict(list)
        for part, tensor_slice in tensor_slices:
            if not is_tensor_slice_inside_files(layout, part, tensor_slice):
                return f"tensor {tensor_slice.weights.name!r} does not fit {part.weight_file.name}"
            columns = (tensor_slice.column_start, tensor_slice.column_stop)
            row_ranges[columns].append((tensor_slice.position_start, tensor_slice.position_stop))
        if layout.name == KEY_TABLE_NAME and len(row_ranges) > 1:
            return f"table {layout.name!r} is split by columns"
        if (
            len({tensor_slice.row_multiplier for _, tensor_slice in tensor_slices}) != 1
            or not is_partition(list(row_ranges), layout.width)
            or not all(is_partition(ranges, layout.row_count) for ranges in row_ranges.values())
        ):
            return (
                f"the {len(tensor_slices)} tensor slices of table {layout.name!r} do not cover its "
                f"{layout.row_count} rows and {layout.width} columns exactly once"
            )
    return None


def is_tensor_slice_inside_files(
    layout: TableLayout, part: PartInfo, tensor_slice: TensorSlice
) -> bool:
    block_count = -(-tensor_slice.row_count // tensor_slice.block_row_count)
    return all(
        tensor is not None
        and file is not None
        and len(tensor.checksums) == block_count
        and tensor.offset + tensor_slice.row_count * width * VALUE_BYTES <= file.byte_count
        for file, tensor, width in (
            (part.weight_file, tensor_slice.weights, tensor_slice.column_count),
            (
                part.state_file,
                tensor_slice.state,
                layout.get_state_width(tensor_slice.column_count),
            ),
        )
        if width
    )


def compute_checksum(content: bytes | memoryview) -> str:
    return xxhash.xxh3_64_hexdigest(content)


def compute_document_checksum(document: dict[str, Any]) -> str:
    """The result does not depend on white space or on the order of keys."""
    return compute_checksum(msgspec.json.encode(document, order="sorted"))


def encode_index(index: ExportIndex) -> bytes:
    """Raise InvalidExportError unless a reader gets the model of `index` from the result."""
    document = msgspec.json.decode(msgspec.json.encode(index))
    # These sections do not affect the model, and older readers would refuse a new key in them.
    del document["job"]["plan"], document["job"]["commit"]
    decoded = decode_index(content := encode_document(document), "the new index")
    job = replace(decoded.job, plan=index.job.plan, commit=index.job.commit)
    # In these statistics, null stands for any number that is not finite.
    statistics = {name: getattr(index, name) for name in ("summary", "progress", "provenance")}
    if change := describe_changed_value(index, replace(decoded, job=job, **statistics)):
        raise InvalidExportError(f"in the new index, {change}")
    return content


def encode_document(document: dict[str, Any]) -> bytes:
    return msgspec.json.encode(document | {"checksum": compute_document_checksum(document)}) + b"\n"


def replace_publication(content: bytes, publication: Publication | None) -> bytes:
    """Keep the other keys of the valid index `content` as they are, whichever release wrote it.

    The version is raised, since an earlier release would drop the run keys of `publication`.
    """
    document = msgspec.json.decode(content)
    del document["checksum"]
    if publication:
        document["version"] = FORMAT_VERSION
    return encode_document(document | {"publication": msgspec.to_builtins(publication)})


def encode_empty_index() -> bytes:
    """Return the content to which `replace_publication` adds the record."""
    return encode_document({"format": EMPTY_FORMAT_NAME, "version": FORMAT_VERSION})


def decode_any_index(content: bytes, url: str) -> ExportIndex | EmptyIndex:
    """Parse and validate `content`. Error messages name `url`."""
    try:
        header = msgspec.json.decode(content, type=FormatHeader)
        is_empty = header.format == EMPTY_FORMAT_NAME
        if (
            not (is_empty or header.format == FORMAT_NAME)
            or not 1 <= header.version <= FORMAT_VERSION
        ):
            raise InvalidExportError(
                f"{url} has format {header.format!r} version {header.version}, but this release "
                f"reads format {FORMAT_NAME!r} versions 1 to {FORMAT_VERSION}"
            )
        document = msgspec.json.decode(content)
        is_intact = document.pop("checksum", None) == compute_document_checksum(document)
        if is_empty and is_intact:
            return msgspec.convert(document, EmptyIndex)
        migrate_job(document)
        migrate_progress(document)
        index = msgspec.convert(document, ExportIndex, str_keys=True)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidExportError(f"{url} is not a valid export index: {error}") from error
    if not is_intact:
        raise InvalidExportError(f"{url} is corrupt or was edited: its checksum does not match")
    if reason := find_inconsistency(index.tables, index.parts):
        raise InvalidExportError(f"{url} is inconsistent: {reason}")
    return index


def decode_index(content: bytes, url: str) -> ExportIndex:
    return require_export(decode_any_index(content, url), url)


def require_export(index: ExportIndex | EmptyIndex, url: str) -> ExportIndex:
    if isinstance(index, EmptyIndex):
        raise InvalidExportError(
            f"{url} has no published export: its publication was undone, because its warm start "
            "was rolled back. Run the job again."
        )
    return index
