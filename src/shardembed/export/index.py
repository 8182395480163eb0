"""The schema of `model.json`, the index of an export. See docs/export-format.md."""

import itertools
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
import xxhash
from msgspec import Meta, Struct

from shardembed.config.job import Job, NonNegativeInt, PositiveInt
from shardembed.config.progress import TrainingProgress, migrate_progress
from shardembed.config.stored_job import migrate_job
from shardembed.config.tables import TableLayout
from shardembed.errors import InvalidInputError, ShardembedError
from shardembed.models.layout import DenseLayout

INDEX_FILE_NAME = "model.json"
FORMAT_NAME = "shardembed-export"
FORMAT_VERSION = 1
VALUE_BYTES = 4


class ExportError(ShardembedError):
    """An export could not be written."""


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
    pieces: tuple[TensorSlice, ...]


class FormatHeader(Struct, frozen=True):
    format: str
    version: int


class ExportIndex(FormatHeader, frozen=True):
    export_id: str
    created_at: str
    summary: dict[str, Any]
    progress: TrainingProgress
    job: Job
    tables: tuple[TableLayout, ...]  # Those of `job.tables`, followed by the dense table.
    dense_layout: DenseLayout
    dense_file: FileInfo
    parts: tuple[PartInfo, ...]

    def get_files(self) -> list[FileInfo]:
        return [self.dense_file, *get_part_files(self.parts)]


def get_part_files(parts: Sequence[PartInfo]) -> list[FileInfo]:
    return [file for part in parts for file in (part.weight_file, part.state_file) if file]


def group_pieces(
    parts: Sequence[PartInfo], table_count: int
) -> list[list[tuple[PartInfo, TensorSlice]]]:
    """Return the pieces of each table, ordered by first column and then by first position."""
    tables: list[list[tuple[PartInfo, TensorSlice]]] = [[] for _ in range(table_count)]
    for part in parts:
        for piece in part.pieces:
            tables[piece.table_index].append((part, piece))
    for pieces in tables:
        pieces.sort(key=lambda item: (item[1].column_start, item[1].position_start))
    return tables


def is_partition(ranges: list[tuple[int, int]], size: int) -> bool:
    """Return whether the sorted `ranges` cover `[0, size)` exactly once."""
    bounds = [0, *itertools.chain.from_iterable(ranges), size]
    return bounds[::2] == bounds[1::2] and all(start < stop for start, stop in ranges)


def find_inconsistency(layouts: Sequence[TableLayout], parts: Sequence[PartInfo]) -> str | None:
    """Return why `parts` do not store each value of each table exactly once, or None."""
    if any(piece.table_index >= len(layouts) for part in parts for piece in part.pieces):
        return f"a piece has a table_index of at least the table count, {len(layouts)}"
    for layout, pieces in zip(layouts, group_pieces(parts, len(layouts)), strict=True):
        row_ranges = defaultdict(list)
        for part, piece in pieces:
            if not is_piece_inside_files(layout, part, piece):
                return f"tensor {piece.weights.name!r} does not fit {part.weight_file.name}"
            columns = (piece.column_start, piece.column_stop)
            row_ranges[columns].append((piece.position_start, piece.position_stop))
        if (
            len({piece.row_multiplier for _, piece in pieces}) != 1
            or not is_partition(list(row_ranges), layout.width)
            or not all(is_partition(ranges, layout.row_count) for ranges in row_ranges.values())
        ):
            return (
                f"the {len(pieces)} pieces of table {layout.name!r} do not cover its "
                f"{layout.row_count} rows and {layout.width} columns exactly once"
            )
    return None


def is_piece_inside_files(layout: TableLayout, part: PartInfo, piece: TensorSlice) -> bool:
    block_count = -(-piece.row_count // piece.block_row_count)
    return all(
        tensor is not None
        and file is not None
        and len(tensor.checksums) == block_count
        and tensor.offset + piece.row_count * width * VALUE_BYTES <= file.byte_count
        for file, tensor, width in (
            (part.weight_file, piece.weights, piece.column_count),
            (part.state_file, piece.state, layout.get_state_width(piece.column_count)),
        )
        if width
    )


def compute_checksum(content: bytes | memoryview) -> str:
    return xxhash.xxh3_64_hexdigest(content)


def compute_document_checksum(document: dict[str, Any]) -> str:
    """The result does not depend on white space or on the order of keys."""
    return compute_checksum(msgspec.json.encode(document, order="sorted"))


def encode_index(index: ExportIndex) -> bytes:
    document = msgspec.json.decode(msgspec.json.encode(index))
    # These sections do not affect the model, and older readers would refuse a new key in them.
    del document["job"]["plan"], document["job"]["commit"]
    return msgspec.json.encode(document | {"checksum": compute_document_checksum(document)}) + b"\n"


def decode_index(content: bytes, url: str) -> ExportIndex:
    """Parse and validate `content`. Error messages name `url`."""
    try:
        header = msgspec.json.decode(content, type=FormatHeader)
        if header != FormatHeader(FORMAT_NAME, FORMAT_VERSION):
            raise InvalidExportError(
                f"{url} has format {header.format!r} version {header.version}, but this release "
                f"reads format {FORMAT_NAME!r} version {FORMAT_VERSION}"
            )
        document = msgspec.json.decode(content)
        is_intact = document.pop("checksum", None) == compute_document_checksum(document)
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
