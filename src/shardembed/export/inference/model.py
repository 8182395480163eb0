"""A trained model, loaded from an export for lookups and predictions."""

import contextlib
import os
import shutil
import tempfile
import threading
from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import BUCKET_ROW_COUNT
from shardembed.config.suggestions import suggest_name
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.data.decoding.ids import log_unseen_ids
from shardembed.data.loading.interleaving import predict_interleaved
from shardembed.errors import InvalidInputError
from shardembed.export.inference.fork_barrier import delay_forks
from shardembed.export.inference.requests import (
    CHUNK_ROW_COUNT,
    RequestDecoder,
    compute_predictions,
)
from shardembed.export.inference.row_ids import decode_row_ids
from shardembed.export.keys.mapped_keys import MappedKeys
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportIndex, InvalidExportError
from shardembed.export_format.inspection import verify_weights
from shardembed.export_format.mapped_tables import MappedTables
from shardembed.export_format.reader import create_table_readers
from shardembed.filesystems.file_operations import download_file
from shardembed.models.user_modules.sources import verify_sources
from shardembed.models.vectors import index_engine_vectors
from shardembed.numerics.gradients import build_feature_arrays
from shardembed.numerics.key_directory.buckets import list_keys
from shardembed.system.threads import map_lazily

if TYPE_CHECKING:
    import torch

    from shardembed.export.inference.dense_models import DenseModel
    from shardembed.models.execution.runner import DenseRunner
    from shardembed.models.loss import LossFunction
    from shardembed.models.user_modules.user_code import ModelImports


class ExportedModel:
    """Embedding tables are memory-mapped. Methods are thread-safe, and run one call at a time.

    PyTorch, and the code of an eager model, are imported when the dense model is first used.
    """

    def __init__(
        self,
        directory: ExportDirectory,
        index: ExportIndex,
        uses_readahead: bool = True,
        uses_code: bool = False,
    ) -> None:
        """`directory` is local. It is not accessed after this call."""
        self.job = index.job
        self.export_id = index.export_id
        self.summary = index.summary
        self.label_names = index.job.data.label_names
        *table_readers, dense_reader = create_table_readers(directory, index.tables, index.parts)
        self.mapped_tables = MappedTables(directory, table_readers, uses_readahead)
        self.mapped_keys = MappedKeys(self.job, self.mapped_tables)
        self._table_indices = {table.name: number for number, table in enumerate(self.job.tables)}
        self._features = build_feature_arrays(self.job)
        self._dense_layout, self._uses_code = index.dense_layout, uses_code
        if file := index.graph_file:
            content = directory.read_verified(file.name, 0, file.byte_count, file.prefix_checksum)
            self._dense_layout = index.dense_layout.replace_graph_content(bytes(content))
        self._dense_values = dense_reader.read_table()
        self._lock = threading.Lock()
        # An eager model may draw a constant in its first call, so that call is seeded in any case.
        self._needs_first_seed = not self._dense_layout.graph_content
        self._draws_random_numbers = False
        self._decoder = RequestDecoder(self.job)
        self._out_of_range_count = 0
        self.missing_key_count = 0  # The keys without a row that all calls have scored as null.

    @property
    def unseen_id_count(self) -> int:
        """The IDs without a row that all calls of `predict` have scored as null."""
        return self._out_of_range_count + self.missing_key_count

    @property
    @delay_forks
    def dense_module(self) -> "torch.nn.Module":
        """The dense model with its trained tensors, in evaluation mode.

        For a traced model, it has the factory's classes only if `code_directory` was given.
        """
        if not (self._uses_code and self._dense_layout.graph_content):
            return self.dense_runner.module
        with self._lock:
            runner = self._eager_model.runner
            runner.state.restore_shared_layers()
            return runner.module

    @property
    @delay_forks
    def dense_runner(self) -> "DenseRunner":
        """The runner of `dense_module`. It must not be used during another call."""
        with self._lock:
            runner = self._dense_model.runner
            with self._activate_modules():
                runner.state.restore_shared_layers()
            return runner

    @property
    @delay_forks
    def raw_labels(self) -> tuple[str, ...]:
        """The labels for which `predict` returns the model's output instead of its sigmoid."""
        with self._lock:
            return self._dense_model.raw_labels

    @property
    @delay_forks
    def mixes_samples(self) -> bool:
        """Whether a prediction depends on the other samples of its micro-batch."""
        with self._lock:
            return self._dense_model.interleaves_predictions

    @delay_forks
    def read_rows(self, table_name: str, ids: Any, *, hash_ids: bool = True) -> NDArray[np.float32]:
        """Return the vectors of a sequence of IDs, with the shape [len(ids), embedding_dim].

        `ids` are decoded and hashed as in training. One that means no lookup, or has no row in a
        dynamic table, gives zeros. With `hash_ids=False` they are row indices instead.
        """
        table = self.job.tables[table_index := self._find_table(table_name)]
        row_ids, output_indices, id_count = decode_row_ids(self.job, table, ids, hash_ids)
        if table.dynamic and hash_ids:
            row_ids = self.mapped_keys.find_rows(table_index, row_ids)
            row_ids, output_indices = row_ids[row_ids >= 0], output_indices[row_ids >= 0]
        output = np.zeros((id_count, table.embedding_dim), np.float32)
        for start in range(0, len(row_ids), CHUNK_ROW_COUNT):
            chunk = slice(start, start + CHUNK_ROW_COUNT)
            output[output_indices[chunk]] = self.mapped_tables.copy_rows(
                table_index, row_ids[chunk]
            )
        return output

    @delay_forks
    def list_keys(self, table_name: str) -> NDArray[np.int64]:
        """Return the keys that have a row in a dynamic table, in the order of their rows.

        `read_rows` accepts them as IDs.
        """
        table = self.job.tables[table_index := self._find_table(table_name)]
        if not table.dynamic:
            raise InvalidInputError(f"Table {table_name!r} is not dynamic, so it stores no keys.")
        bucket_count = table.row_count // BUCKET_ROW_COUNT
        blocks = (
            self.mapped_keys.read_buckets(
                table_index, start, min(start + CHUNK_ROW_COUNT, bucket_count)
            )
            for start in range(0, bucket_count, CHUNK_ROW_COUNT)
        )
        return np.concatenate([list_keys(buckets)[1] for buckets in blocks])

    @delay_forks
    def predict(self, table: Any) -> NDArray[np.float32]:
        """Return probabilities, with the shape [rows] for one label or [rows, labels] for several.

        For `raw_labels`, such as those of a regression, the values are the model's outputs.

        `table` is an Arrow table, a data frame, or a mapping from names to lists or arrays, with
        the job's feature columns. Hashing, truncation and transforms are applied as in training.
        """
        logits = np.concatenate(list(map(self.predict_logits, self._decode_request(table))))
        predictions = compute_predictions(logits, self.label_names, self.raw_labels)
        return predictions[:, 0] if len(self.label_names) == 1 else predictions

    @delay_forks
    def predict_logits(
        self, batch: SampleBatch, functions: Sequence["LossFunction"] = ()
    ) -> NDArray[np.float32]:
        """Return [sample_count, label_count], in micro-batches of the size used in training.

        Each of `functions`, from `import_metric_functions`, adds a column.
        """
        predict = partial(self._predict_micro_batches, functions=functions)
        id_count, batch = len(batch.ids), self.mapped_keys.resolve_batch(batch)
        with self._lock:
            self.missing_key_count += id_count - len(batch.ids)
            is_interleaved = self._dense_model.interleaves_predictions
        return predict_interleaved(self.job, batch, predict) if is_interleaved else predict(batch)

    def _find_table(self, table_name: str) -> int:
        if (table_index := self._table_indices.get(table_name)) is None:
            hint = suggest_name(table_name, self._table_indices)
            raise InvalidInputError(f"The export has no table {table_name!r}. {hint}")
        return table_index

    def _decode_request(self, request: Any) -> Iterator[SampleBatch]:
        batches = self._decoder.decode_request(request)
        while True:
            with self._lock:
                if (batch := next(batches, None)) is None:
                    return
                if not self._out_of_range_count:  # A server logs one warning, not one per request.
                    log_unseen_ids(self._decoder.unseen_id_count)
                self._out_of_range_count = self._decoder.unseen_id_count
            yield batch

    def _predict_micro_batches(
        self, batch: SampleBatch, functions: Sequence["LossFunction"]
    ) -> NDArray[np.float32]:
        from shardembed.models.execution.random_draws import call_unless_random

        predict = partial(self._run_micro_batches, batch, functions)
        with self._lock, self._activate_modules():
            if not (functions or self._dense_model.runner.uses_user_code):
                return predict(is_seeded=False)
            if not (functions or self._needs_first_seed or self._draws_random_numbers):
                if (logits := call_unless_random(partial(predict, is_seeded=False))) is not None:
                    return logits
                self._draws_random_numbers = True
            logits = predict(is_seeded=True)
            self._needs_first_seed &= batch.sample_count == 0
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
                    vectors = self.mapped_tables.pool_bags(self._features, part.offsets, part.ids)
                    value_count = index_engine_vectors(runner.spec, part).value_starts[-1]
                    logits[start : start + size] = predict(part, vectors[:value_count])
            finally:
                runner.seeds_predictions = runner.uses_user_code  # For users of `dense_runner`.
        return logits

    def _activate_modules(self) -> contextlib.AbstractContextManager[None]:
        imports = None if self._dense_layout.graph_content else self._imports
        return imports.activate_modules() if imports else contextlib.nullcontext()

    @cached_property
    def _imports(self) -> "ModelImports | None":
        from shardembed.models.user_modules.user_code import ModelImports

        if (code := self._dense_layout.code) is None or self.job.model.factory is None:
            return None
        return ModelImports(verify_sources(self.job, code.sources), self.job.base_directory)

    @cached_property
    def _dense_model(self) -> "DenseModel":
        return self.create_dense_model()

    @cached_property
    def _eager_model(self) -> "DenseModel":
        return self._create_eager_model()

    def create_dense_model(self) -> "DenseModel":
        from shardembed.export.inference.dense_models import build_graph_model

        if not self._dense_layout.graph_content:
            return self._create_eager_model()
        with isolate_torch_state(restores_generator=False):
            return build_graph_model(self.job, self._dense_layout, self._dense_values)

    def _create_eager_model(self) -> "DenseModel":
        from shardembed.export.inference.dense_models import (
            build_eager_model,
            explain_redacted_arguments,
        )
        from shardembed.models.user_modules.input_recording import record_inputs

        imports = self._imports
        with (
            explain_redacted_arguments(self.job),
            record_inputs(self.job, imports_again=False),
            imports.activate_modules() if imports else contextlib.nullcontext(),
            isolate_torch_state(),
        ):
            return build_eager_model(self.job, self._dense_layout, self._dense_values, imports)


@contextlib.contextmanager
def isolate_torch_state(restores_generator: bool = True) -> Iterator[None]:
    """Use the threads, autocast and defaults of training, then restore these and the random state.

    Restoring the generator also undoes the draws of other threads.
    """
    import torch

    from shardembed.export.inference.torch_defaults import use_training_defaults

    thread_count, uses_autocast = torch.get_num_threads(), torch.is_autocast_enabled("cpu")
    torch.set_num_threads(1)
    # Inside any `torch.autocast` block, that of a model would keep its casts of earlier weights.
    torch.set_autocast_enabled("cpu", False)
    try:
        with use_training_defaults(), torch.random.fork_rng(devices=[], enabled=restores_generator):
            yield
    finally:
        torch.set_num_threads(thread_count)
        torch.set_autocast_enabled("cpu", uses_autocast)


def download_weights(source: ExportDirectory, index: ExportIndex, path: str) -> None:
    def download_part(name: str) -> None:
        download_file(source.filesystem, source.get_path(name), f"{path}/{name}")

    list(map_lazily(download_part, [file.name for file in index.get_scoring_files()]))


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
            directory.check_file_sizes(index.get_scoring_files())
            if not directory.is_local:
                # The exit of a forked child would delete a `TemporaryDirectory`.
                path = tempfile.mkdtemp(prefix="shardembed-")
                stack.callback(shutil.rmtree, path, ignore_errors=True)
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
    A traced model scores without it, and uses it only for `dense_module`.
    `verify_checksums=False` skips one sequential read of all weights.
    """
    with open_export(url, code_directory, verify_checksums) as (directory, index):
        return ExportedModel(directory, index, uses_code=code_directory is not None)
