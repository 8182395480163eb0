"""Ranges of rows in the order of their IDs and in the serving type, from either kind of export."""

import contextlib
import zlib
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from shardembed.errors import InvalidInputError
from shardembed.export.inference.model import ExportedModel
from shardembed.export.serving.index import INDEX_FILE_NAME, TableType, decode_index
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import InvalidExportError
from shardembed.numerics.key_directory.buckets import WAY_COUNT, compute_tags, list_keys

INT8_LIMIT = 127

Tensors = dict[str, NDArray]


class TableShape(NamedTuple):
    row_count: int
    width: int
    is_dynamic: bool


class TrainedTables:
    def __init__(self, model: ExportedModel, dtype: TableType) -> None:
        self._model, self._dtype = model, dtype
        self.model_id = f"{model.summary.get('model_digest') or model.export_id}-{dtype}"
        self.shapes = {
            t.name: TableShape(t.row_count, t.embedding_dim, t.dynamic) for t in model.job.tables
        }
        self._indices = {name: index for index, name in enumerate(self.shapes)}

    def read_tensors(self, name: str, start: int, stop: int) -> Tensors:
        tensors = self._read_weights(name, start, stop)
        return (
            tensors | self._read_keys(name, start, stop)
            if self.shapes[name].is_dynamic
            else tensors
        )

    def _read_keys(self, name: str, start: int, stop: int) -> Tensors:
        first_bucket, first_way = divmod(start, WAY_COUNT)
        bounds = (self._indices[name], first_bucket, -(-stop // WAY_COUNT))
        rows, stored_keys, _ = list_keys(buckets := self._model.mapped_keys.read_buckets(*bounds))
        keys, tags = (
            np.zeros((len(buckets) * WAY_COUNT, 1), each) for each in (np.int64, np.uint8)
        )
        keys[rows, 0], tags[rows, 0] = stored_keys, compute_tags(stored_keys)
        selection = slice(first_way, first_way + stop - start)
        return {"keys": keys[selection], "tags": tags[selection]}

    def _read_weights(self, name: str, start: int, stop: int) -> Tensors:
        rows = self._model.mapped_tables.copy_rows(self._indices[name], np.arange(start, stop))
        if self._dtype == "float32":
            return {"weights": rows}
        magnitudes = np.abs(rows).max(axis=1, keepdims=True)
        if self._dtype == "float16":
            if (largest := magnitudes.max()) > np.finfo(np.float16).max:
                raise InvalidInputError(f"table {name!r} has a weight of {largest}, beyond float16")
            return {"weights": rows.astype(np.float16)}
        scales = magnitudes / np.float32(INT8_LIMIT)
        rows /= np.where(scales, scales, np.float32(1))
        return {"weights": np.rint(rows, out=rows).astype(np.int8), "scales": scales}


@contextlib.contextmanager
def report_base_errors(url: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInputError(f"cannot read --base {url}: {error}") from error


class ServedTables:
    """A full serving export. `read_tensors` accepts only the ranges of its files."""

    def __init__(self, directory: ExportDirectory, dtype: TableType) -> None:
        self._directory = directory
        try:
            index = decode_index(directory.read_file(INDEX_FILE_NAME), directory.url)
        except ValueError as error:
            raise InvalidExportError(str(error)) from error
        if index.base_model_id or index.dtype != dtype:
            raise InvalidInputError(
                f"--base {directory.url} is not a full serving export with --dtype {dtype}. Name "
                "the model that it was made from instead."
            )
        self.model_id, self._checksums = index.model_id, index.checksums
        self.shapes = {
            t.name: TableShape(t.num_embeddings, t.embedding_dim, t.dynamic) for t in index.tables
        }
        self._file_names = {
            (table.name, file.row_start, file.row_stop): file.name
            for table in index.tables
            for file in table.files
        }

    def read_tensors(self, name: str, start: int, stop: int) -> Tensors:
        file_name = self._file_names[name, start, stop]
        with report_base_errors(self._directory.url):
            content = self._directory.read_file(file_name)
        if zlib.crc32(content) != self._checksums[file_name]:
            url = self._directory.get_url(file_name)
            raise InvalidExportError(f"{url} is corrupt: its checksum does not match")
        return safetensors.numpy.load(content)


def select_changed_rows(tensors: Tensors, base: Tensors, start: int) -> Tensors:
    """Both ranges begin at row `start`. Rows after the end of `base` count as changed."""
    is_equal = np.arange(len(tensors["weights"])) < len(base["weights"])
    for name, values in base.items():
        is_equal[: len(values)] &= (tensors[name][: len(values)] == values).all(axis=1)
    indices = np.flatnonzero(~is_equal)
    return {"row_ids": start + indices} | {name: each[indices] for name, each in tensors.items()}
