"""The tables of a serving export in a server's memory."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import safetensors.numpy
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.data.batch import SampleBatch, remove_missing_rows
from shardembed.export.serving.index import (
    ServingIndex,
    ServingTable,
    TableFile,
    read_verified_file,
)
from shardembed.export.serving.loaded_keys import find_loaded_rows
from shardembed.jit.addresses import allocate_aligned, view_memory
from shardembed.jit.compilation import kernel
from shardembed.models.vectors import ReusableBuffer
from shardembed.numerics.gradients import build_feature_arrays
from shardembed.numerics.key_directory.buckets import WAY_COUNT
from shardembed.numerics.pooling import pool_rows

# By bit pattern, since Numba has no float16 on a CPU.
FLOAT16_VALUES = np.arange(2**16, dtype=np.uint16).view(np.float16).astype(np.float32)
LOAD_THREAD_COUNT = 4

Tensors = dict[str, Tensor]


@kernel
def locate_rows(
    features: NDArray[np.int64],
    id_offsets: NDArray[np.int64],
    ids: NDArray[np.int64],
    float16_values: NDArray[np.float32],
    rows: NDArray[np.float32],
) -> NDArray[np.int64]:
    """Return the address of each ID's float32 row. Rows of other types are converted into `rows`.

    Each of `features` has a table's width, its bytes per value, and the addresses of its tensors.
    """
    addresses = np.empty(len(ids), np.int64)
    cursor = 0
    for feature in range(len(features)):
        width, value_bytes, weights, scales = features[feature]
        for index in range(id_offsets[feature], id_offsets[feature + 1]):
            addresses[index] = address = weights + ids[index] * width * value_bytes
            if value_bytes == 4:
                continue
            row = rows[cursor : cursor + width]
            addresses[index] = rows.ctypes.data + 4 * cursor
            cursor += width
            if value_bytes == 2:
                patterns = view_memory(address, width, np.uint16)
                for column in range(width):
                    row[column] = float16_values[patterns[column]]
            else:
                scale = view_memory(scales + 4 * ids[index], 1, np.float32)[0]
                integers = view_memory(address, width, np.int8)
                for column in range(width):
                    row[column] = np.float32(integers[column]) * scale
    return addresses


def allocate_weights(shape: tuple[int, int], dtype: np.dtype) -> Tensor:
    """NumPy asks for huge pages, which are faster to fill and to look up. PyTorch does not."""
    memory = allocate_aligned(shape[0] * shape[1] * dtype.itemsize)
    return torch.from_numpy(memory.view(dtype).reshape(shape))


def create_tensors(
    directory: Path, index: ServingIndex, table: ServingTable, base: "LoadedTables | None"
) -> Tensors:
    """Return those of `base`, or new ones that begin with its rows."""
    shape = (table.num_embeddings, table.embedding_dim)
    tensors = previous = base.tensors.get(table.name, {}) if base and table.base_row_count else {}
    base_shape = (table.base_row_count, table.embedding_dim)
    has_base = previous and previous["weights"].shape == base_shape
    if table.base_row_count and not (has_base and ("keys" in previous) == table.dynamic):
        raise ValueError(
            f"{directory} updates a table {table.name!r} of the shape {base_shape}, which the "
            "loaded model does not have"
        )
    if table.base_row_count != table.num_embeddings:
        tensors = {"weights": allocate_weights(shape, np.dtype(index.dtype))}
        if index.dtype == "int8":
            tensors["scales"] = allocate_weights((shape[0], 1), np.dtype(np.float32))
        if table.dynamic:
            tensors["keys"] = allocate_weights((shape[0], 1), np.dtype(np.int64))
            tensors["tags"] = allocate_weights((shape[0], 1), np.dtype(np.uint8))
        for name, values in previous.items():
            tensors[name][: table.base_row_count] = values
    return tensors


class LoadedTables:
    """A table that keeps its shape shares the memory of `base`, until `write_changed_rows`."""

    def __init__(self, directory: Path, index: ServingIndex, base: "LoadedTables | None") -> None:
        self._changed_rows: list[tuple[NDArray, NDArray | slice, NDArray]] = []
        self.tensors = {
            table.name: create_tensors(directory, index, table, base) for table in index.tables
        }

        def load_file(table: ServingTable, file: TableFile) -> None:
            stored = safetensors.numpy.load(read_verified_file(directory, file.name, index))
            rows = stored.pop("row_ids", slice(file.row_start, file.row_stop))
            for name, values in stored.items():
                array = self.tensors[table.name][name].numpy()
                if table.base_row_count == table.num_embeddings:
                    self._changed_rows.append((array, rows, values))
                else:
                    array[rows] = values

        files = [(table, file) for table in index.tables for file in table.files]
        # An update leaves the other cores to the requests.
        with ThreadPoolExecutor(1 if base else LOAD_THREAD_COUNT) as executor:
            list(executor.map(lambda item: load_file(*item), files))
        self._features = build_feature_arrays(index.job)
        self._is_float32 = index.dtype == "float32"
        descriptions = [
            (weights.shape[1], weights.element_size(), weights.data_ptr(), scales.data_ptr())
            for tensors in self.tensors.values()
            for weights, scales in [(tensors["weights"], tensors.get("scales", torch.empty(0)))]
        ]
        self._descriptions = np.array(descriptions, np.int64)[self._features.table_indices]
        directories = [
            (len(each["tags"]) // WAY_COUNT, each["tags"].data_ptr(), each["keys"].data_ptr())
            if "keys" in each
            else (0, 0, 0)
            for each in self.tensors.values()
        ]
        self._directories = np.array(directories, np.int64)[self._features.table_indices]
        self._job = index.job

    def resolve_keys(self, batch: SampleBatch) -> SampleBatch:
        """Return `batch` with rows for keys. This overwrites its arrays."""
        if not (self._job.dynamic_table_indices and batch.sample_count):
            return batch
        id_offsets = batch.offsets[:: batch.sample_count].astype(np.int64)
        find_loaded_rows(self._directories, id_offsets, batch.ids)
        return remove_missing_rows(self._job, batch)

    def write_changed_rows(self) -> None:
        """Apply the update. This invalidates `base`."""
        while self._changed_rows:
            array, rows, values = self._changed_rows.pop()
            array[rows] = values

    def pool_bags(
        self, batch: SampleBatch, vectors: NDArray[np.float32], buffer: ReusableBuffer
    ) -> None:
        id_offsets = batch.offsets[:: batch.sample_count].astype(np.int64)
        value_count = 0 if self._is_float32 else int(np.diff(id_offsets) @ self._features.widths)
        rows = buffer.get_array(value_count)
        addresses = locate_rows(self._descriptions, id_offsets, batch.ids, FLOAT16_VALUES, rows)
        unused = np.empty_like(addresses)
        pool_rows(addresses, batch.offsets, batch.sample_count, self._features, vectors, unused)
