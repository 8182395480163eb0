"""The contents and the integrity of an export, for `inspect` and `verify`."""

import os
from typing import Any

from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_export_id
from shardembed.export_format.index import (
    INDEX_FILE_NAME,
    ExportIndex,
    InvalidExportError,
    PartInfo,
)
from shardembed.export_format.reader import TableReader, create_table_readers, verify_part
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.outages import is_transient_error
from shardembed.system.threads import map_lazily


def is_export(url: str | os.PathLike[str]) -> bool:
    """Return whether `url` has an index, or the files of an export that was not published."""
    try:
        names = ExportDirectory(url).list_files()
    except NotADirectoryError:
        return False
    except OSError as error:
        raise InvalidExportError(f"cannot read {url}: {error}") from error
    return INDEX_FILE_NAME in names or any(map(get_export_id, names))


def has_model(url: str | os.PathLike[str], model_digest: str | None) -> bool:
    """Return whether `url` has all files of a published export of the model with this digest."""
    directory = ExportDirectory(url)
    try:
        index = directory.read_index()
        directory.check_file_sizes(index.get_files())
    except (InvalidExportError, OSError) as error:
        if is_transient_error(error):
            raise
        return False
    return index.summary.get("model_digest") == model_digest


def describe_export(url: str | os.PathLike[str]) -> dict[str, Any]:
    """Return a JSON-serializable description. Only the index is read."""
    index = ExportDirectory(url).read_index()
    return {
        "kind": "export",
        "format_version": index.version,
        "export_id": index.export_id,
        "created_at": index.created_at,
        "step": index.progress.step,
        "sample_count": index.progress.sample_count,
        "model_digest": index.summary.get("model_digest"),
        "stop_reason": index.summary.get("stop_reason"),
        "model": index.job.model.resolved_name,
        "labels": index.job.data.label_names,
        "file_count": len(index.get_files()),
        "byte_count": sum(file.byte_count for file in index.get_files()),
        "tables": [
            {
                "name": table.name,
                "num_embeddings": table.num_embeddings,
                "embedding_dim": table.embedding_dim,
                "hash": table.hash,
                "dynamic": table.dynamic,
                "feature_names": table.feature_names or (table.name,),
            }
            for table in index.job.tables
        ],
        "dense_tensors": [
            {"name": tensor.name, "shape": tensor.shape, "dtype": tensor.dtype}
            for tensor in index.dense_layout.tensors
        ],
    }


def verify_weights(directory: ExportDirectory, index: ExportIndex) -> None:
    """Raise InvalidExportError, naming the file and the byte range, if a checksum differs."""

    def verify_weight_file(part: PartInfo) -> int:
        return sum(verify_part(directory, index.tables, part, includes_state=False))

    sum(map_lazily(verify_weight_file, index.parts))


def compute_digest(directory: ExportDirectory, index: ExportIndex) -> str:
    """Return the model digest of the stored values. This verifies the checksum of every block."""

    def hash_block(block: tuple[int, TableReader, int, int]) -> int:
        table_index, reader, start, stop = block
        layout = reader.layout
        weights = reader.read_range(start, stop, 0, layout.width)
        state = reader.read_range(start, stop, 0, layout.width, is_state=True)
        row_ids = reader.get_row_ids(start, stop)
        return int(hash_rows(layout, table_index, row_ids, 0, weights, state).sum())

    readers = create_table_readers(directory, index.tables, index.parts)
    blocks = (
        (table_index, reader, *bounds)
        for table_index, reader in enumerate(readers)
        for bounds in reader.iterate_block_ranges()
    )
    return format_digest(sum(map_lazily(hash_block, blocks)))


def verify_files(directory: ExportDirectory, index: ExportIndex) -> str:
    """Verify every byte, and return the recomputed digest. A mismatch is an InvalidExportError."""
    files = index.get_files()
    directory.check_file_sizes(files)
    for file in files:
        directory.read_verified(file.name, 0, file.prefix_byte_count, file.prefix_checksum)
    digest = compute_digest(directory, index)
    if (expected := index.summary.get("model_digest")) not in (None, digest):
        raise InvalidExportError(
            f"the values in {directory.url} have the model digest {digest}, expected {expected}"
        )
    return digest


def verify_export(url: str | os.PathLike[str]) -> dict[str, Any]:
    """Verify the published export. Raise InvalidExportError on a mismatch."""
    directory = ExportDirectory(url)
    index = directory.read_index()
    files, digest = index.get_files(), verify_files(directory, index)
    return {
        "kind": "export",
        "step": index.progress.step,
        "model_digest": digest,
        "file_count": len(files),
        "byte_count": sum(file.byte_count for file in files),
    }
