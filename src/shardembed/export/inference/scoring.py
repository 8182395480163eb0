"""Predictions for files, streamed through worker processes that share one mapped export."""

import contextlib
import functools
import itertools
import multiprocessing
import multiprocessing.forkserver
import os
import signal
import sys
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.identity import format_value
from shardembed.config.job import FORMAT_KEYS, EvaluationConfig, Job
from shardembed.config.loader import apply_override, expand_column_names, parse_input_arguments
from shardembed.config.table_source import InputSource, TableSource
from shardembed.config.validation import validate_data
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.data.decoding.decode import RawRows, check_columns
from shardembed.data.decoding.ids import log_unseen_ids
from shardembed.data.decoding.nested import append_struct_fields
from shardembed.data.formats.columnar import MAX_BATCH_ROW_COUNT
from shardembed.data.formats.int96_timestamps import ExactUnitSelector
from shardembed.data.input_files.files import InputFile, translate_read_errors
from shardembed.data.listing import Listing, get_patterns, list_dataset, list_files, sort_listing
from shardembed.data.reading.extents import InputReader, build_extents
from shardembed.data.reading.groups import GroupReader
from shardembed.data.sources import locate_file
from shardembed.data.warehouse.tables import pin_source
from shardembed.errors import InvalidInputError, InvalidJobError, ShardembedError
from shardembed.export.inference.holdout import select_holdout
from shardembed.export.inference.kept_columns import (
    build_kept_schema,
    cast_columns,
    parse_kept_types,
)
from shardembed.export.inference.model import ExportedModel, open_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportIndex, InvalidExportError
from shardembed.models.evaluation.grouped_auc import GroupedScores
from shardembed.models.evaluation.metrics import EvaluationResult, MetricAccumulator
from shardembed.models.user_modules.environment import get_worker_environment
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_bounded

# Fewer rows do not repay the start of a process, or decoding the beginning of an extent again.
MIN_TASK_ROW_COUNT = 4096
# The keys of [data] that select what `evaluate` measures. They do not change the model.
TARGET_KEYS = ("label", "sample_weight", "eval_negative_sampling_rate")


class ScoringRequest(NamedTuple):
    export_url: str
    # Files, directories, globs or URLs. If empty, the evaluation data of the export's job.
    paths: Sequence[str]
    has_labels: bool
    kept_columns: Sequence[str] = ()
    overrides: Sequence[str] = ()
    code_directory: str | None = None
    worker_count: int | None = None
    # None selects that of the export's job, and an empty name selects none.
    group_column: str | None = None
    kept_types: Sequence[str] = ()  # Each is FIELD=TYPE.


class ScoredRows(NamedTuple):
    label_names: tuple[str, ...]
    raw_labels: tuple[str, ...]
    logits: NDArray[np.float32]
    labels: NDArray[np.float32]
    sample_weights: NDArray[np.float32]
    kept_columns: pa.Table
    unseen_id_count: int


class ScoringInput(NamedTuple):
    job: Job
    listing: Listing
    patterns: Sequence[InputSource]


class ScoringSession(NamedTuple):
    """An export in a local directory, and the input as its own job lists it."""

    path: str
    export_index: ExportIndex
    listed: ScoringInput
    start_method: str  # Of the worker processes.


class ScoringTask(NamedTuple):
    file: InputFile
    start: int
    stop: int


class Scorer:
    """The state of one worker process."""

    def __init__(
        self,
        path: str,
        index: ExportIndex,
        job: Job,
        patterns: Sequence[InputSource],
        request: ScoringRequest,
    ) -> None:
        """`job` has listed `patterns`. The job of `index` may have another `base_directory`."""
        self._path, self._index = path, index
        self._label_names = job.data.label_names
        self._label_indices = list(map(index.job.data.label_names.index, self._label_names))
        self._kept_names = list(dict.fromkeys(request.kept_columns))
        self._reader = InputReader(
            job, patterns, request.has_labels, self._kept_names, skips_unseen_ids=True
        )
        if not request.has_labels:  # `evaluate` forms the groups of training.
            self._reader.unit_selector = ExactUnitSelector()

    @functools.cached_property
    def model(self) -> ExportedModel:
        """Loaded by the first task, because a pool does not report errors of its initializer."""
        return ExportedModel(ExportDirectory(self._path), self._index)

    def read_kept_schema(self, file: InputFile) -> pa.Schema:
        rows = next(iter(self._reader.read_raw_rows(file, 0, 1, needs_job_columns=False)))
        return select_columns(rows, self._kept_names).schema

    def score_rows(self, task: ScoringTask) -> list[ScoredRows]:
        results, decoder = [], self._reader.decoder
        for batch, kept_columns in self._read_batches(task):
            logits = self.model.predict_logits(batch)[:, self._label_indices]
            results.append(
                ScoredRows(
                    self._label_names,
                    self.model.raw_labels,
                    logits,
                    batch.labels,
                    batch.sample_weights,
                    kept_columns,
                    decoder.unseen_id_count + self.model.missing_key_count,
                )
            )
            decoder.unseen_id_count = self.model.missing_key_count = 0
        return results

    def _read_batches(self, task: ScoringTask) -> Iterator[tuple[SampleBatch, pa.Table]]:
        """Yield the samples and their kept columns."""
        reader, file, names = self._reader, task.file, self._kept_names
        if (
            locate_file(reader.job, reader.patterns[file.pattern_index], file.name).format
            != "parquet"
        ):
            for rows in reader.read_raw_rows(*task):
                kept_columns = select_columns(rows, names)
                yield reader.decoder.decode(rows), kept_columns
            return
        kept_columns = pa.table({})
        if names:  # The page decoder does not return them.
            raw_rows = reader.read_raw_rows(*task, needs_job_columns=False)
            kept_columns = pa.concat_tables(select_columns(rows, names) for rows in raw_rows)
        for batch in reader.read_batches(*task):
            # The same batches as Arrow's, since a score may depend on its micro-batch.
            for start in range(0, batch.sample_count, MAX_BATCH_ROW_COUNT):
                part = slice_batch(batch, start, start + MAX_BATCH_ROW_COUNT)
                yield part, kept_columns[: part.sample_count]
                kept_columns = kept_columns[part.sample_count :]


def select_columns(rows: RawRows, names: list[str]) -> pa.Table:
    """The fields of a text file, which are read as bytes, become strings."""
    batch = rows.batch
    if not set(names).issubset(batch.schema.names):
        batch = append_struct_fields(batch)
    check_columns(names, batch.schema.names, rows.source)
    table = pa.table({name: batch[name] for name in names})
    if rows.line_numbers is None:
        return table
    with translate_read_errors(rows.source):
        return table.cast(pa.schema((name, pa.string()) for name in names))


worker_scorer: Scorer


def initialize_worker(
    path: str,
    index: ExportIndex,
    job: Job,
    patterns: Sequence[InputSource],
    request: ScoringRequest,
) -> None:
    global worker_scorer
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.dup2(2, 1)  # Standard output carries only the results, even if the model prints.
    sys.stdout = sys.stderr
    threading.Thread(target=exit_with_parent, daemon=True).start()
    worker_scorer = Scorer(path, index, job, patterns, request)


def exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def run_task(task: ScoringTask) -> list[ScoredRows]:
    return worker_scorer.score_rows(task)


def read_kept_schema(file: InputFile) -> pa.Schema:
    return worker_scorer.read_kept_schema(file)


def find_kept_schema(
    executor: ProcessPoolExecutor, listing: Listing, kept_types: Sequence[str]
) -> pa.Schema:
    declared_types = parse_kept_types(kept_types)
    schemas = executor.map(read_kept_schema, (file for file in listing.files if file.row_count))
    return build_kept_schema(list(dict.fromkeys(schemas)), declared_types)


def override_data(job: Job, overrides: Sequence[str]) -> Job:
    """Return the job that reads the input. It may have only some of the model's labels."""
    keys, label_names = (*FORMAT_KEYS, *TARGET_KEYS), job.data.label_names
    document = msgspec.json.decode(msgspec.json.encode(job))
    for override in overrides:
        if override.partition("=")[0].strip() not in [f"data.{key}" for key in keys]:
            raise InvalidJobError(
                f"--set {override!r}: only these keys of [data] can differ from training: "
                + ", ".join(keys)
            )
        apply_override(document, override)
    expand_column_names(document)
    try:
        job = msgspec.convert(document, Job)
    except msgspec.ValidationError as error:
        raise InvalidJobError(f"--set: {error}") from None
    validate_data(job.data)
    if not set(job.data.label_names) <= set(label_names):
        raise InvalidJobError(
            f"--set data.label: the model has only the labels {list(label_names)}."
        )
    if job.data.get_sampling_rate(True) < 1 and job.data.label_names[0] != label_names[0]:
        raise InvalidJobError(
            f"--set data.label must begin with {label_names[0]!r}, whose negatives are sampled."
        )
    return replace(job, data=replace(job.data, sample_weight=job.data.sample_weight or None))


def suggest_option(job: Job, message: str) -> str:
    """Return how to evaluate without the missing column in `message`, if no score depends on it."""
    options = {job.evaluation.group_column: "--group-column ''"}
    options[job.data.sample_weight] = "--set 'data.sample_weight=\"\"'"
    for name in job.data.label_names:
        if others := [each for each in job.data.label_names if each != name]:
            options[name] = f"--set 'data.label={format_value(others)}'"
    for column, option in options.items():
        if f"has no column {column!r}" in message and column not in job.get_column_names(False):
            return f" To evaluate without it, add {option}"
    return ""


def list_input(request: ScoringRequest, index: ExportIndex) -> ScoringInput:
    job = index.job
    if request.paths:  # They are not held out of its training files.
        job = replace(job, data=replace(job.data, eval_fraction=None))
    job = override_data(job, request.overrides)
    if request.group_column is not None:
        evaluation = EvaluationConfig(group_column=request.group_column or None)
        job = replace(job, evaluation=evaluation)
    if not request.paths:
        listing = sort_listing(list_dataset(job, "eval"), index.progress.file_order)
        if not listing.files:
            raise InvalidInputError(
                "The export's job has no evaluation data: name the input files."
            )
        listing = select_holdout(job, listing, request.export_url, index)
        return ScoringInput(job, listing, get_patterns(job, listing.source_key))
    patterns = [
        pin_source(source) if isinstance(source, TableSource) else source
        for source in parse_input_arguments(request.paths, os.getcwd())
    ]
    files = list_files(job, patterns, request.has_labels)
    if not (row_count := sum(file.row_count for file in files)):
        raise InvalidInputError(f"{', '.join(map(str, patterns))} has no rows.")
    return ScoringInput(job, Listing("eval", files, 0, row_count, fingerprint=""), patterns)


def create_tasks(listing: Listing, worker_count: int) -> Iterator[ScoringTask]:
    """Yield one task per extent, or several if an extent exceeds half of a worker's share."""
    max_row_count = max(MIN_TASK_ROW_COUNT, listing.sample_count // (2 * worker_count))
    columns = (column.tolist() for column in build_extents(listing))
    for file_index, start, row_count in zip(*columns, strict=True):
        task_count = min(worker_count, -(-row_count // max_row_count))
        bounds = [start + row_count * index // task_count for index in range(task_count + 1)]
        for task_start, task_stop in itertools.pairwise(bounds):
            yield ScoringTask(listing.files[file_index], task_start, task_stop)


def start_fork_server() -> str:
    """Return the start method of the workers. The server imports PyTorch once for all of them."""
    multiprocessing.set_forkserver_preload([__name__, "shardembed.export.inference.dense_models"])
    try:
        multiprocessing.forkserver.ensure_running()
    except OSError:  # Its socket needs a writable temporary directory with a short path.
        return "spawn"
    return "forkserver"


@contextlib.contextmanager
def open_session(request: ScoringRequest) -> Iterator[ScoringSession]:
    """This sets the environment of the workers."""
    listed_index = ExportDirectory(request.export_url).read_index()
    listed = list_input(request, listed_index)
    os.environ.update(get_worker_environment(listed.job))
    with contextlib.ExitStack() as stack:
        # The server is `python -c`, which would import modules from the working directory.
        if not os.environ.get("PYTHONSAFEPATH"):
            os.environ["PYTHONSAFEPATH"] = "1"
            stack.callback(os.environ.pop, "PYTHONSAFEPATH", None)
        start_method = start_fork_server()  # It starts while this process verifies the export.
        export = open_export(request.export_url, request.code_directory)
        directory, index = stack.enter_context(export)
        if index.export_id != listed_index.export_id:  # It was published during the listing.
            listed = list_input(request, index)
        data = replace(listed.job.data, label=index.job.data.label)
        index = replace(index, job=replace(index.job, data=data))
        yield ScoringSession(directory.path, index, listed, start_method)


def score_files(request: ScoringRequest) -> Iterator[ScoredRows]:
    """Yield the results for all input rows in order."""
    with open_session(request) as session:
        yield from score_input(request, session)


def score_input(request: ScoringRequest, session: ScoringSession) -> Iterator[ScoredRows]:
    listing, context = session.listed.listing, multiprocessing.get_context(session.start_method)
    worker_count = min(
        request.worker_count or get_core_count(), -(-listing.sample_count // MIN_TASK_ROW_COUNT)
    )
    job, _, patterns = session.listed
    arguments = (session.path, session.export_index, job, patterns, request)
    with ProcessPoolExecutor(worker_count, context, initialize_worker, arguments) as executor:
        tasks = create_tasks(listing, worker_count)
        results = map_bounded(executor, run_task, tasks, max_pending=3 * worker_count)
        unseen_id_count = 0
        try:
            schema = None
            if request.kept_columns or request.kept_types:
                schema = find_kept_schema(executor, listing, request.kept_types)
            with contextlib.closing(results):
                for rows in itertools.chain.from_iterable(results):
                    unseen_id_count += rows.unseen_id_count
                    if schema is not None:
                        rows = rows._replace(kept_columns=cast_columns(rows.kept_columns, schema))
                    yield rows
            log_unseen_ids(unseen_id_count)
        except BrokenProcessPool as error:
            raise ShardembedError(f"a worker process exited: {error}") from error


def evaluate_files(request: ScoringRequest) -> EvaluationResult:
    try:
        with open_session(request) as session:
            return evaluate_input(request, session)
    except InvalidExportError:
        raise
    except InvalidInputError as error:
        if hint := suggest_option(ExportDirectory(request.export_url).read_index().job, str(error)):
            raise InvalidInputError(f"{error}{hint}") from error
        raise


def evaluate_input(request: ScoringRequest, session: ScoringSession) -> EvaluationResult:
    listed, groups = session.listed, None
    if listed.job.evaluation.group_column:
        groups = GroupedScores(GroupReader(*listed), len(listed.job.data.label_names))
    results = score_input(request, session)
    first = next(results)
    gate_metrics = [
        each
        for each in listed.job.export.gate_metrics
        if each.label and each.mask in (None, *first.label_names)
    ]
    metrics = MetricAccumulator(first.label_names, first.raw_labels, gate_metrics)
    for rows in itertools.chain([first], results):
        scores = (rows.logits, rows.labels, rows.sample_weights)
        if groups:
            groups.add_scores(metrics.sample_count + np.arange(len(rows.logits)), *scores)
        metrics.add(*scores)
        metrics.unseen_id_count += rows.unseen_id_count
    if groups:
        groups.flush_scores(metrics)
    return metrics.get_result()
