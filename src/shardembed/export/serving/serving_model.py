"""Loads a serving export and scores samples.

Every serving export contains this module and all that it imports, so a server decodes and pools
with the code of training. Its imports are therefore the requirements of a server.
"""

import io
import os
import threading
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.errors import ALLOCATION_ERROR_TEXTS, InvalidInputError
from shardembed.export.inference.requests import RequestDecoder, compute_predictions
from shardembed.export.inference.thread_exits import track_thread_exit
from shardembed.export.inference.torch_defaults import use_training_defaults
from shardembed.export.serving.forks import ModelLocks
from shardembed.export.serving.index import (
    INDEX_FILE_NAME,
    PROGRAM_FILE_NAME,
    ServingIndex,
    decode_index,
    read_verified_file,
)
from shardembed.export.serving.kernel_loading import load_serving_kernels
from shardembed.export.serving.loaded_tables import LoadedTables, Tensors
from shardembed.export.serving.program_inputs import PROGRAM_ERRORS, run_program
from shardembed.export.serving.table_checksums import hash_table
from shardembed.models.specification import ModelSpec
from shardembed.models.vectors import ReusableBuffer, index_engine_vectors

# `torch.export.load` keeps its state in a global variable. The lock is stored beside it, because a
# process can have several copies of this module, from the exports of several releases.
LOAD_LOCK = vars(torch.export).setdefault("serving_load_lock", threading.Lock())


class ThreadState(threading.local):
    def __init__(self, index: ServingIndex) -> None:
        track_thread_exit()
        self.decoder = RequestDecoder(index.job)
        self.row_buffer, self.vector_buffer = ReusableBuffer(), ReusableBuffer()
        self.pooling_buffer = ReusableBuffer()


class ModelVersion:
    """All that `predict` reads. An update replaces it as a whole."""

    def __init__(self, directory: Path, index: ServingIndex, base: "ModelVersion | None") -> None:
        self.index, self.spec = index, ModelSpec(index.job)
        program = read_verified_file(directory, PROGRAM_FILE_NAME, index)
        with LOAD_LOCK, use_training_defaults():
            self.dense_module = torch.export.load(io.BytesIO(program)).module()
        self.tables: LoadedTables = LoadedTables(directory, index, base.tables if base else None)
        self.thread_state = ThreadState(index)

    def compute_table_checksum(self, name: str) -> str | None:
        """Return None without such a table. An index of release 0.5.0 has no checksums."""
        if (table := next((x for x in self.index.tables if x.name == name), None)) is None:
            return None
        tensors = self.tables.tensors[name]
        return table.checksum or hash_table({key: x.numpy() for key, x in tensors.items()})

    def compute_logits(self, batch: SampleBatch) -> NDArray[np.float32]:
        index, state, size = self.index, self.thread_state, self.index.batch_size
        batch = self.tables.resolve_keys(batch)
        logits = np.empty((batch.sample_count, len(index.labels)), np.float32)
        for start in range(0, batch.sample_count, size):
            part = slice_batch(batch, start, start + size)
            value_count = index_engine_vectors(self.spec, part).value_starts[-1]
            vectors = state.vector_buffer.get_array(value_count)
            self.tables.pool_bags(part, vectors, state.row_buffer)
            padded_count = size if index.is_batch_size_fixed else part.sample_count
            try:
                with use_training_defaults():
                    logits[start : start + size] = run_program(
                        self.dense_module,
                        self.spec,
                        part,
                        vectors,
                        padded_count,
                        state.pooling_buffer,
                    )
            except PROGRAM_ERRORS as error:
                if any(text in str(error) for text in ALLOCATION_ERROR_TEXTS):
                    raise
                raise ValueError(f"The model rejects the request: {error}") from error
        return logits


class ServingModel:
    """Holds the tables in memory. All methods are thread-safe."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._locks = ModelLocks()
        with self._locks.update_lock:
            self._version = load_version(Path(directory), None)
            with use_training_defaults():
                load_serving_kernels()

    @property
    def index(self) -> dict[str, Any]:
        return msgspec.to_builtins(self._version.index)

    @property
    def dense_module(self) -> torch.nn.Module:
        return self._version.dense_module

    @property
    def tables(self) -> dict[str, Tensors]:
        """Per table, by row: `weights`, for int8 `scales`, and if dynamic `keys` and `tags`."""
        return self._version.tables.tensors

    def apply_update(self, directory: str | os.PathLike[str]) -> None:
        """Load a full export, or one whose `--base` is the current model.

        Requests wait only while the changed rows are copied. Invalid files change nothing.
        """
        with self._locks.update_lock:
            version = load_version(Path(directory), self._version)
            with self._locks.request_lock.acquire_exclusive():
                version.tables.write_changed_rows()
                self._version = version

    def read_rows(self, table_name: str, row_ids: Tensor) -> Tensor:
        """Return float32 rows by row index, which for a hashed or dynamic table is not the ID."""
        with self._locks.request_lock.acquire_shared():
            tensors = self.tables[table_name]
            rows = tensors["weights"].index_select(0, row_ids).float()
            return rows * tensors["scales"][row_ids] if "scales" in tensors else rows

    def predict(self, columns: Any) -> Tensor:
        """Return [rows] scores for one label, or [rows, labels]. Invalid input raises ValueError.

        `columns` is an Arrow table, a data frame, or a mapping from names to lists or arrays.
        """
        with self._locks.request_lock.acquire_shared():
            version = self._version
            try:
                batches = version.thread_state.decoder.decode_request(columns)
                logits = np.concatenate(list(map(version.compute_logits, batches)))
            except InvalidInputError as error:
                raise ValueError(str(error)) from None
        scores = compute_predictions(logits, version.index.labels, version.index.raw_labels)
        return torch.from_numpy(scores).squeeze(1)


def load_version(directory: Path, current: ModelVersion | None) -> ModelVersion:
    index = decode_index((directory / INDEX_FILE_NAME).read_bytes(), str(directory))
    current_id = current.index.model_id if current else None
    if index.base_model_id not in (None, current_id):
        raise ValueError(
            f"{directory} has only the changes since model {index.base_model_id}, but the "
            f"loaded model is {current_id}"
        )
    # Rows with their initial values are not part of the digest in `model_id`.
    for table in index.tables:
        checksum = current and table.base_checksum and current.compute_table_checksum(table.name)
        if checksum not in (None, table.base_checksum):
            raise ValueError(
                f"{directory} has only the changes since its --base, whose table {table.name!r} "
                "has other rows than that of the loaded model. Apply a full export instead"
            )
    return ModelVersion(directory, index, current)
