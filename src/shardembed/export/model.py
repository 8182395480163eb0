"""A trained model, loaded from an export for lookups and predictions."""

import contextlib
import os
import tempfile
import threading
from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from typing import TYPE_CHECKING, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardembed.config.suggestions import suggest_name
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.data.file_operations import download_file
from shardembed.data.ids import log_unseen_ids
from shardembed.data.interleaving import predict_interleaved
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.directory import ExportDirectory
from shardembed.export.index import ExportIndex, InvalidExportError
from shardembed.export.inspection import verify_weights
from shardembed.export.mapped_tables import MappedTables
from shardembed.export.reader import create_table_readers
from shardembed.export.requests import CHUNK_ROW_COUNT, RequestDecoder, compute_predictions
from shardembed.export.row_ids import decode_row_ids
from shardembed.models.layout import DenseLayout
from shardembed.models.sources import verify_sources
from shardembed.models.vectors import index_engine_vectors
from shardembed.numerics.gradients import FeatureArrays, build_feature_arrays
from shardembed.system.threads import map_lazily

if TYPE_CHECKING:
    import torch

    from shardembed.models.loss import LossFunction
    from shardembed.models.runner import DenseRunner
    from shardembed.models.user_code import ModelImports


class DenseModel(NamedTuple):
    runner: "DenseRunner"
    raw_labels: tuple[str, ...]
    interleaves_predictions: bool


class ExportedModel:
    """Embedding tables are memory-mapped. Methods are thread-safe, and run one call at a time.

    PyTorch and the code of `model.factory` are imported when the dense model is first used.
    """

    def __init__(
        self, directory: ExportDirectory, index: ExportIndex, uses_readahead: bool = True
    ) -> None:
        """`directory` is local. It is not accessed after this call."""
        self.job = index.job
        self.export_id = index.export_id
        self.summary = index.summary
        self.label_names = index.job.data.label_names
        *table_readers, dense_reader = create_table_readers(directory, index.tables, index.parts)
        self._tables = MappedTables(directory, table_readers, uses_readahead)
        self._table_indices = {table.name: number for number, table in enumerate(self.job.tables)}
        self._features = build_feature_arrays(self.job)
        self._dense_layout = index.dense_layout
        self._dense_values = dense_reader.read_table()
        self._lock = threading.Lock()
        # A model may draw a constant in its first call, so that call is seeded in any case.
        self._has_predicted = self._draws_random_numbers = False
        self._decoder = RequestDecoder(self.job)
        # The IDs outside their tables that all calls of `predict` have scored as null.
        self.unseen_id_count = 0

    @property
    def dense_module(self) -> "torch.nn.Module":
        """The dense model with its trained tensors, in evaluation mode."""
        from shardembed.models.pickling import register_reducers

        module = self.dense_runner.module
        if self._imports:
            register_reducers(module, *self._imports.get_modules_and_sources())
        return module

    @property
    def dense_runner(self) -> "DenseRunner":
        """The runner of `dense_module`. It must not be used during another call."""
        with self._lock:
            runner = self._dense_model.runner
            with self._activate_modules():
                runner.state.restore_shared_layers()
            return runner

    @property
    def raw_labels(self) -> tuple[str, ...]:
        """The labels for which `predict` returns the model's output instead of its sigmoid."""
        with self._lock:
            return self._dense_model.raw_labels

    @property
    def mixes_samples(self) -> bool:
        """Whether a prediction depends on the other samples of its micro-batch."""
        with self._lock:
            return self._dense_model.interleaves_predictions

    def read_rows(self, table_name: str, ids: Any, *, hash_ids: bool = True) -> NDArray[np.float32]:
        """Return the vectors of a sequence of IDs, with the shape [len(ids), embedding_dim].

        `ids` are decoded and hashed as in training, and one that means no lookup gives zeros. With
        `hash_ids=False` they are row indices instead.
        """
        if (table_index := self._table_indices.get(table_name)) is None:
            hint = suggest_name(table_name, self._table_indices)
            raise InvalidInputError(f"The export has no table {table_name!r}. {hint}")
        table = self.job.tables[table_index]
        row_ids, output_indices, id_count = decode_row_ids(self.job, table, ids, hash_ids)
        width = table.embedding_dim
        features = FeatureArrays(np.array([table_index]), np.array([width]), np.array([True]))
        output = np.zeros((id_count, width), np.float32)
        with self._lock:
            for start in range(0, len(row_ids), CHUNK_ROW_COUNT):
                chunk = row_ids[start : start + CHUNK_ROW_COUNT]
                values = self._tables.pool_bags(
                    features, np.array([0, len(chunk)], np.int32), chunk
                )
                indices = output_indices[start : start + len(chunk)]
                output[indices] = values[: len(chunk) * width].reshape(-1, width)
        return output

    def predict(self, table: Any) -> NDArray[np.float32]:
        """Return probabilities, with the shape [rows] for one label or [rows, labels] for several.

        For `raw_labels`, such as those of a regression, the values are the model's outputs.

        `table` is an Arrow table, a data frame, or a mapping from names to lists or arrays, with
        the job's feature columns. Hashing, truncation and transforms are applied as in training.
        """
        logits = np.concatenate(list(map(self.predict_logits, self._decode_request(table))))
        predictions = compute_predictions(logits, self.label_names, self.raw_labels)
        return predictions[:, 0] if len(self.label_names) == 1 else predictions

    def predict_logits(
        self, batch: SampleBatch, functions: Sequence["LossFunction"] = ()
    ) -> NDArray[np.float32]:
        """Return [sample_count, label_count], in micro-batches of the size used in training.

        Each of `functions`, from `import_metric_functions`, adds a column.
        """
        predict = partial(self._predict_micro_batches, functions=functions)
        with self._lock:
            is_interleaved = self._dense_model.interleaves_predictions
        return predict_interleaved(self.job, batch, predict) if is_interleaved else predict(batch)

    def _decode_request(self, request: Any) -> Iterator[SampleBatch]:
        batches = self._decoder.decode_request(request)
        while True:
            with self._lock:
                if (batch := next(batches, None)) is None:
                    return
                if not self.unseen_id_count:  # A server logs one warning, not one per request.
                    log_unseen_ids(self._decoder.unseen_id_count)
                self.unseen_id_count = self._decoder.unseen_id_count
            yield batch

    def _predict_micro_batches(
        self, batch: SampleBatch, functions: Sequence["LossFunction"]
    ) -> NDArray[np.float32]:
        from shardembed.models.random_draws import call_unless_random

        predict = partial(self._run_micro_batches, batch, functions)
        with self._lock, self._activate_modules():
            if not (functions or self._dense_model.runner.uses_user_code):
                return predict(is_seeded=False)
            if self._has_predicted and not (functions or self._draws_random_numbers):
                if (logits := call_unless_random(partial(predict, is_seeded=False))) is not None:
                    return logits
                self._draws_random_numbers = True
            logits = predict(is_seeded=True)
            self._has_predicted |= batch.sample_count > 0
            return logits

    def _run_micro_batches(
        self, batch: SampleBatch, functions: Sequence["LossFunction"], is_seeded: bool
    ) -> NDArray[np.float32]:
        from shardembed.models.evaluation.metric_functions import predict_with_metrics

        column_count = len(self.label_names) + len(functions)
        logits = np.empty((batch.sample_count, column_count), np.float32)
        runner, size = self._dense_model.runner, self.job.training.micro_batch_size
        predict = (
            partial(predict_with_metrics, runner, functions=functions)
            if functions
            else runner.predict_logits
        )
        with isolate_torch_state(is_seeded):
            runner.seeds_predictions = is_seeded
            try:
                for start in range(0, batch.sample_count, size):
                    part = slice_batch(batch, start, start + size)
                    vectors = self._tables.pool_bags(self._features, part.offsets, part.ids)
                    value_count = index_engine_vectors(runner.spec, part).value_starts[-1]
                    logits[start : start + size] = predict(part, vectors[:value_count])
            finally:
                runner.seeds_predictions = runner.uses_user_code  # For users of `dense_runner`.
        return logits

    def _activate_modules(self) -> contextlib.AbstractContextManager[None]:
        return self._imports.activate_modules() if self._imports else contextlib.nullcontext()

    @cached_property
    def _imports(self) -> "ModelImports | None":
        from shardembed.models.user_code import ModelImports

        if (code := self._dense_layout.code) is None:
            return None
        return ModelImports(verify_sources(self.job, code.sources), self.job.base_directory)

    @cached_property
    def _dense_model(self) -> DenseModel:
        return self.create_dense_model()

    def create_dense_model(self) -> DenseModel:
        from shardembed.compatibility.raw_labels import find_raw_labels
        from shardembed.models.constants import (
            check_constants,
            record_initial_variables,
            restore_constants,
        )
        from shardembed.models.mixing import should_interleave_predictions
        from shardembed.models.module_state import allocate_dense_values
        from shardembed.models.reused_modules import check_reused_variables
        from shardembed.models.runner import DenseRunner
        from shardembed.models.synthetic_lengths import call_with_accepted_lengths

        code = self._dense_layout.code

        def create_runner(exact_names: tuple[str, ...] = ()) -> DenseRunner:
            runner = DenseRunner(self.job, exact_names)
            check_same_tensors(self._dense_layout, runner.layout)
            if code and code.constants:
                restore_constants(runner, code.constants)
            return runner

        with self._activate_modules(), isolate_torch_state():
            runner = self._imports.call_factory(create_runner) if self._imports else create_runner()
            record_initial_variables(runner)
            if code and code.constants:
                check_constants(runner, code.constants)
            if self._imports and self._imports.reuses_modules:
                call_with_accepted_lengths(runner.spec, partial(check_reused_variables, runner))
            raw_labels = code.raw_labels if code else find_raw_labels(runner)
            interleaves_predictions = call_with_accepted_lengths(
                runner.spec, partial(should_interleave_predictions, runner)
            )
            if self.job.model.factory:  # The module may have cached the weights of these checks.
                tensors = self._dense_layout.tensors
                runner = create_runner(
                    tuple(each.name for each in tensors if each.is_stored_as_words)
                )
        values = allocate_dense_values(runner.layout.row_count)
        stored_tensors = {tensor.name: tensor for tensor in self._dense_layout.tensors}
        for tensor in runner.layout.tensors:
            tensor.write(values, stored_tensors[tensor.name].read(self._dense_values))
        with self._activate_modules(), isolate_torch_state():
            runner.bind_values(values)
            runner.enter_serving_mode()
        return DenseModel(runner, raw_labels, interleaves_predictions)


@contextlib.contextmanager
def isolate_torch_state(restores_generator: bool = True) -> Iterator[None]:
    """Use one thread and no autocast as in training, then restore these and the random state.

    Restoring the generator also undoes the draws of other threads.
    """
    import torch

    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        with (
            torch.random.fork_rng(devices=[], enabled=restores_generator),
            torch.autocast("cpu", enabled=False),
        ):
            yield
    finally:
        torch.set_num_threads(thread_count)


def check_same_tensors(stored: DenseLayout, current: DenseLayout) -> None:
    stored_types, current_types = (
        {tensor.name: f"{tensor.dtype}{list(tensor.shape)}" for tensor in layout.tensors}
        for layout in (stored, current)
    )
    for name in stored_types | current_types:
        if stored_types.get(name) != current_types.get(name):
            raise InvalidJobError(
                f"the model code has changed since the export: tensor {name!r} is "
                f"{current_types.get(name, 'missing')} in the code, but "
                f"{stored_types.get(name, 'missing')} in the export"
            )


def download_weights(source: ExportDirectory, index: ExportIndex, path: str) -> None:
    def download_part(name: str) -> None:
        download_file(source.filesystem, source.get_path(name), f"{path}/{name}")

    list(map_lazily(download_part, [part.weight_file.name for part in index.parts]))


@contextlib.contextmanager
def open_export(
    url: str | os.PathLike[str],
    code_directory: str | os.PathLike[str] | None = None,
    verify_checksums: bool = True,
) -> Iterator[tuple[ExportDirectory, ExportIndex]]:
    """Yield a local directory with the weight files, which for a URL is a temporary copy."""
    directory = ExportDirectory(url)
    index = directory.read_index()
    if code_directory is not None:
        job = msgspec.structs.replace(index.job, base_directory=os.path.abspath(code_directory))
        index = msgspec.structs.replace(index, job=job)
    with contextlib.ExitStack() as stack:
        try:
            directory.check_file_sizes([part.weight_file for part in index.parts])
            if not directory.is_local:
                path = stack.enter_context(tempfile.TemporaryDirectory(prefix="shardembed-"))
                download_weights(directory, index, path)
                directory = ExportDirectory(path)
        except OSError as error:
            raise InvalidExportError(f"cannot load {os.fspath(url)}: {error}") from error
        if verify_checksums:
            verify_weights(directory, index)
        yield directory, index


def load_model(
    url: str | os.PathLike[str],
    *,
    code_directory: str | os.PathLike[str] | None = None,
    verify_checksums: bool = True,
) -> ExportedModel:
    """Load the export in a directory or at a URL. Files of optimizer state are not needed.

    `code_directory` replaces the directory of the job file in the search for `model.factory`.
    `verify_checksums=False` skips one sequential read of all weights.
    """
    with open_export(url, code_directory, verify_checksums) as (directory, index):
        return ExportedModel(directory, index)
