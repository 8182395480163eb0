"""The single-process reference, which defines the model that every cluster must reproduce.

It shares the kernels and the dense model with the cluster, but no plan, exchange or commit code.
Micro-batches run in order. Threads only pool their inputs, and work on separate tables.
"""

import functools
import itertools
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.id_rules import inherit_id_rules
from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.optimizers import list_schedules
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import build_table_layouts
from shardembed.data.batch import SampleBatch, permute_batch, slice_batch
from shardembed.data.decoding.row_limits import limit_row_counts
from shardembed.data.listing import list_dataset, list_empty_files
from shardembed.data.loading.interleaving import compute_interleaved_order, predict_interleaved
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.overlap import check_held_out
from shardembed.data.reader import iterate_batches, iterate_loader
from shardembed.data.reading.groups import GroupReader, check_group_column
from shardembed.data.reading.invalid_rows import SkippedRows, SkippedSampleQueue
from shardembed.data.reading.schedule import StepSchedule
from shardembed.data.statistics.collector import CountCollector
from shardembed.data.warehouse.tables import list_decimal_columns
from shardembed.errors import QualityGateError
from shardembed.export.baseline_scoring import ScoringShare, merge_shares, run_share
from shardembed.export.gate.baseline import build_baseline, get_row_counts
from shardembed.export.inference.model import isolate_torch_state
from shardembed.export.initialization.warm_start import WarmStart, read_warm_start_index
from shardembed.export.lineage.publication_decision import Candidate, publish_candidate
from shardembed.export.lineage.run import (
    EarlierResult,
    add_input_counts,
    check_warm_start_unchanged,
    end_run,
    start_run,
)
from shardembed.export.lineage.run_key import RunInputs
from shardembed.export.publishing.publication import Precondition
from shardembed.export.publishing.writer import check_output, write_export
from shardembed.export_format.index import ExportIndex, InvalidExportError
from shardembed.export_format.provenance import Provenance
from shardembed.export_format.rows import RowChunk, build_sparse_source, get_table_region
from shardembed.models.evaluation.grouped_auc import GroupedScores
from shardembed.models.evaluation.metrics import EvaluationResult, MetricAccumulator
from shardembed.models.execution.skipped_samples import count_empty_micro_batches
from shardembed.models.parameter_groups import assign_row_groups, list_group_layouts
from shardembed.models.user_modules.environment import apply_arithmetic_environment
from shardembed.models.vectors import ReusableBuffer, index_engine_vectors
from shardembed.numerics.clipping import compute_clipped_divisor, sum_dense_squares
from shardembed.numerics.dense_sums import DenseSums, round_dense_sums
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.numerics.gradients import check_finite_gradients
from shardembed.numerics.learning_rate import compute_rate_factor
from shardembed.numerics.optimizers import apply_row_gradients
from shardembed.numerics.pooling import pool_rows
from shardembed.numerics.progress import advance_progress, round_loss, sum_losses
from shardembed.reference.kernels import sum_gradients_by_slot
from shardembed.reference.key_directories import KeyDirectories
from shardembed.reference.table import SparseTable
from shardembed.system.linux import get_core_count
from shardembed.telemetry.dynamic_tables import (
    DynamicTables,
    describe_small_tables,
    summarize_tables,
)
from shardembed.telemetry.summary import Summary

MAX_THREAD_COUNT = 4

logger = logging.getLogger(__name__)

# Samples and their vectors.
MicroBatch = tuple[SampleBatch, NDArray[np.float32]]


class SumBuffer(ReusableBuffer, threading.local):
    """Each thread has its own memory."""


class Lookups(NamedTuple):
    """Each array has one element per ID of a batch."""

    slots: NDArray[np.int64]
    row_addresses: NDArray[np.int64]
    # Where the lookup's vector is, and after the backward pass its gradient.
    vector_addresses: NDArray[np.int64]
    # The part of these arrays that belongs to each table.
    table_ranges: list[slice]


class ReferenceTrainer:
    def __init__(self, job: Job, step_count: int | None = None, sample_count: int = 0) -> None:
        """`step_count`, of the whole job, is required only by an `lr_schedule`.

        `sample_count`, of one epoch, decides `model.execution = "auto"`.
        """
        apply_arithmetic_environment(job)
        # These import torch, which reads the above.
        from shardembed.models.compilation.selection import may_select_program, select_execution
        from shardembed.models.execution.runner import DenseRunner
        from shardembed.models.preflight.description import (
            describe_model,
            describe_model_before_fork,
        )

        self.job, self._step_count = job, step_count
        self.runner = DenseRunner(job)
        must_fork = may_select_program(job.model, sample_count)
        description = (describe_model_before_fork if must_fork else describe_model)(self.runner)
        select_execution(self.runner, description.layout, sample_count)
        self.runner.defer_weight_gradients()
        dense_layout, self._is_interleaved = description.layout, description.is_interleaved
        self._interleaves_predictions = description.interleaves_predictions
        self.dense_layout = dense_layout
        self.layouts = build_table_layouts(job, dense_layout.row_count)
        self.tables = [SparseTable(i, self.layouts[i]) for i in range(len(job.tables))]
        self.dense_values = self.runner.get_initial_values()
        state_width = self.layouts[-1].get_state_width(self.layouts[-1].width)
        self.dense_state = np.zeros((dense_layout.row_count, state_width), np.float32)
        self._row_groups = assign_row_groups(job, dense_layout)
        self._group_layouts = list_group_layouts(self.layouts[-1])
        self._schedules = list_schedules(job)
        self.progress = TrainingProgress()
        micro_batch_count = math.ceil(job.training.batch_size / job.training.micro_batch_size)
        self._dense_sums = DenseSums.create_zeros(dense_layout.row_count, micro_batch_count)
        self._vector_buffer, self._sum_buffer = ReusableBuffer(), SumBuffer()
        self._executor = ThreadPoolExecutor(min(MAX_THREAD_COUNT, get_core_count()))
        self.directories: KeyDirectories | None = None
        if job.dynamic_table_indices:
            self.directories = KeyDirectories(job, self.layouts[len(job.tables)], self._executor)
        self.warm_start_index: ExportIndex | None = None
        if job.warm_start is not None:
            self.warm_start_index = index = read_warm_start_index(job)
            self.job = inherit_id_rules(job, index.job, list_decimal_columns)
            try:
                warm_start = WarmStart(job, self.layouts, dense_layout, index)
                self.check_loaded_masks(warm_start)
                self._load_warm_start(warm_start)
            except InvalidExportError:
                check_warm_start_unchanged(job, index)
                raise
        self.runner.bind_values(self.dense_values)

    def check_loaded_masks(self, warm_start: WarmStart) -> None:
        from shardembed.models.preflight.loaded_masks import check_loaded_masks  # Imports torch.

        if self.dense_layout.has_traced_constants:
            values = warm_start.read_dense_values(self.runner.get_initial_values())
            check_loaded_masks(self.runner, self.dense_layout, values, "The warm start")

    def run_step(self, batch: SampleBatch) -> None:
        """Train on one global batch."""
        micro_batch_count = math.ceil(batch.sample_count / self.job.training.micro_batch_size)
        if self._is_interleaved:
            order = compute_interleaved_order(self.job, self.progress.step, batch.sample_count)
            batch = permute_batch(batch, order)
        reset_rows: dict[int, NDArray[np.int64]] = {}
        if self.directories:
            clock = self.progress.clock_offset + self.progress.step + 1
            batch, reset_rows = self.directories.resolve_step(
                batch, clock, self.progress.frozen_step_counts
            )
        lookups = self._find_rows(batch)
        loss_sum = self._compute_gradients(batch, lookups)
        progress = advance_progress(self.progress, batch.sample_count, loss_sum)
        self._update_tables(lookups, batch.sample_count)
        for table_index, rows in reset_rows.items():
            if len(rows):
                self.tables[table_index].reset_rows(rows)
        micro_batch_count -= count_empty_micro_batches(batch, self.job.training.micro_batch_size)
        self._update_dense_rows(batch.sample_count, max(micro_batch_count, 1))
        self.progress = progress

    def evaluate(
        self, batches: Iterable[SampleBatch], groups: GroupedScores | None = None
    ) -> EvaluationResult:
        from shardembed.models.evaluation.metric_functions import predict_with_metrics

        predict = functools.partial(predict_with_metrics, self.runner)
        metrics = MetricAccumulator(
            self.job.data.label_names, self.dense_layout.raw_labels, self.job.export.gate_metrics
        )
        for keyed_batch in batches:
            batch = self._resolve_keys(keyed_batch)
            metrics.unseen_id_count += len(keyed_batch.ids) - len(batch.ids)
            outputs = self._predict_batch(predict, batch)
            positions = metrics.sample_count + np.arange(batch.sample_count)
            metrics.add_outputs(outputs, batch, positions)
            if groups:
                logits = outputs[:, : len(metrics.label_names)]
                groups.add_scores(positions, logits, batch.labels, batch.sample_weights)
        if groups:
            groups.flush_scores(metrics)
        return metrics.get_result()

    def predict_logits(self, batch: SampleBatch) -> NDArray[np.float32]:
        return self._predict_batch(self.runner.predict_logits, self._resolve_keys(batch))

    def summarize_tables(self) -> DynamicTables:
        usages = self.directories.list_usages() if self.directories else []
        return summarize_tables(self.job, usages, self.progress.step)

    def _resolve_keys(self, batch: SampleBatch) -> SampleBatch:
        return self.directories.find_rows(batch) if self.directories else batch

    def _predict_batch(
        self, predict: Callable[..., NDArray[np.float32]], batch: SampleBatch
    ) -> NDArray[np.float32]:
        """Concatenate the results of `predict` for each `MicroBatch`, in the order of `batch`."""

        def predict_micro_batches(batch: SampleBatch) -> NDArray[np.float32]:
            micro_batches = self._iterate_micro_batches(batch, self._find_rows(batch))
            return np.concatenate([predict(*inputs) for inputs in micro_batches])

        if self._interleaves_predictions:
            return predict_interleaved(self.job, batch, predict_micro_batches)
        return predict_micro_batches(batch)

    def get_chunks(self) -> list[RowChunk]:
        """Return the allocated rows of each table, the dense table last."""
        row_ids = np.arange(len(self.dense_values))
        dense = RowChunk(len(self.layouts) - 1, 0, row_ids, self.dense_values, self.dense_state)
        keys = [self.directories.get_chunk()] if self.directories else []
        return [*(table.get_chunk() for table in self.tables), *keys, dense]

    def get_digest(self) -> str:
        total = sum(
            int(hash_rows(layout, index, chunk.row_ids, 0, chunk.weights, chunk.state).sum())
            for index, (layout, chunk) in enumerate(
                zip(self.layouts, self.get_chunks(), strict=True)
            )
        )
        return format_digest(total % 2**64)

    def export_model(
        self,
        output: str,
        summary: Summary,
        provenance: Provenance | None = None,
        precondition: Precondition | None = None,
    ) -> None:
        sources = list(map(build_sparse_source, self.layouts, self.get_chunks()))
        model = (self.job, self.layouts, self.dense_layout, sources, summary, self.progress)
        write_export(output, *model, provenance, precondition)

    def _load_warm_start(self, warm_start: WarmStart) -> None:
        for index, layout in enumerate(self.layouts):
            for chunk in warm_start.iterate_chunks(get_table_region(index, layout)):
                if index < len(self.tables):
                    self.tables[index].write_chunk(chunk)
                elif self.directories and index == len(self.tables):
                    self.directories.write_chunk(chunk)
                else:
                    self.dense_values[chunk.row_ids] = chunk.weights
                    self.dense_state[chunk.row_ids] = chunk.state
        self.progress = TrainingProgress(
            adam_step_offsets=warm_start.adam_step_offsets,
            clock_offset=warm_start.key_transfer.clock_offset,
            frozen_step_counts=warm_start.key_transfer.frozen_step_counts,
        )

    def _find_rows(self, batch: SampleBatch) -> Lookups:
        features = self.runner.features
        first_features = np.searchsorted(features.table_indices, range(len(self.tables) + 1))
        bounds = batch.offsets[first_features * batch.sample_count].tolist()
        slots, row_addresses, vector_addresses = np.empty((3, len(batch.ids)), np.int64)
        table_ranges = list(map(slice, bounds, bounds[1:]))

        def find_table_rows(table: SparseTable, table_range: slice) -> None:
            slots[table_range] = table.find_slots(batch.ids[table_range])
            row_addresses[table_range] = table.get_addresses(slots[table_range])

        list(self._executor.map(find_table_rows, self.tables, table_ranges))
        return Lookups(slots, row_addresses, vector_addresses, table_ranges)

    def _iterate_micro_batches(self, batch: SampleBatch, lookups: Lookups) -> Iterator[MicroBatch]:
        """Yield each micro-batch and its vectors, which stay in memory until the next batch."""
        spec, size = self.runner.spec, self.job.training.micro_batch_size
        memory = self._vector_buffer.get_array(index_engine_vectors(spec, batch).value_starts[-1])
        # Until a micro-batch is pooled, its IDs carry each lookup's index in the batch.
        numbered = batch._replace(ids=np.arange(len(batch.ids)))
        features, parts, part_vectors = self.runner.features, [], []
        for start in range(0, batch.sample_count, size):
            parts.append(slice_batch(numbered, start, min(start + size, batch.sample_count)))
            value_count = index_engine_vectors(spec, parts[-1]).value_starts[-1]
            part_vectors.append(memory[:value_count])
            memory = memory[value_count:]

        def pool_part(part: SampleBatch, vectors: NDArray[np.float32]) -> MicroBatch:
            rows, addresses = lookups.row_addresses[part.ids], np.empty_like(part.ids)
            pool_rows(rows, part.offsets, part.sample_count, features, vectors, addresses)
            lookups.vector_addresses[part.ids] = addresses
            return part._replace(ids=batch.ids[part.ids]), vectors

        return self._executor.map(pool_part, parts, part_vectors)

    def _compute_gradients(self, batch: SampleBatch, lookups: Lookups) -> float:
        """Replace the vectors by their rounded gradients, sum the others, and return the loss."""
        runner, step, losses = self.runner, self.progress.step, []
        is_non_finite = np.zeros(1 + len(runner.layout.tensors), np.bool_)
        self._dense_sums.terms[0].fill(0)
        for index, (part, vectors) in enumerate(self._iterate_micro_batches(batch, lookups)):
            result = runner.train_micro_batch(part, vectors, step, index, gradient_output=vectors)
            runner.accumulate_gradients(part, result, self._dense_sums, is_non_finite)
            losses.append(round_loss(result.loss_sum))
        check_finite_gradients(is_non_finite, step, runner.layout.tensor_names)
        return float(sum_losses(np.array(losses))[0])

    def _update_tables(self, lookups: Lookups, sample_count: int) -> None:
        def update_table(table: SparseTable, table_range: slice) -> None:
            slots, width = lookups.slots[table_range], table.layout.width
            if table.layout.is_frozen or not len(slots):
                return
            memory = self._sum_buffer.get_array(2 * width * min(len(slots), table.slot_count))
            sums = memory.view(np.float64).reshape(-1, width)
            addresses = lookups.vector_addresses[table_range]
            rows = sum_gradients_by_slot(slots, addresses, table.sum_indices, sums)
            self._apply_gradients(
                table.table_index, sample_count, table.weights, table.state, rows, sums[: len(rows)]
            )

        list(self._executor.map(update_table, self.tables, lookups.table_ranges))

    def _update_dense_rows(self, sample_count: int, micro_batch_count: int) -> None:
        layout, dense_sums = self.runner.layout, round_dense_sums(self._dense_sums)
        parameter_divisor: float = sample_count
        if (max_norm := self.job.training.max_gradient_norm) is not None:
            limbs = sum_dense_squares(dense_sums[: layout.buffer_row_start])
            parameter_divisor = compute_clipped_divisor(limbs, sample_count, float(max_norm))
        for start, stop, divisor, is_buffer in (
            (0, layout.buffer_row_start, parameter_divisor, False),
            (layout.buffer_row_start, layout.constant_row_start, micro_batch_count, True),
        ):
            group_starts = start + 1 + np.flatnonzero(np.diff(self._row_groups[start:stop]))
            for first, last in itertools.pairwise(sorted({start, *group_starts.tolist(), stop})):
                self._apply_gradients(
                    len(self.layouts) - 1,
                    divisor,
                    self.dense_values,
                    self.dense_state,
                    np.arange(first, last),
                    dense_sums[first:last],
                    is_buffer,
                    self._row_groups[first],
                )

    def _apply_gradients(
        self,
        table_index: int,
        divisor: float,
        weights: NDArray[np.float32],
        state: NDArray[np.float32],
        rows: NDArray[np.int64],
        sums: NDArray[np.float64],
        is_buffer: bool = False,
        group: int = 0,
    ) -> None:
        offsets = self.progress.adam_step_offsets
        apply_row_gradients(
            self._group_layouts[group] if group else self.layouts[table_index],
            self.progress.step,
            divisor,
            compute_rate_factor(self._schedules[group], self.progress.step, self._step_count),
            weights,
            state,
            rows,
            sums,
            is_buffer=is_buffer,
            adam_step_offset=offsets[table_index] if offsets else 0,
        )


def run_reference(
    job: Job,
    output: str | os.PathLike[str] | None = None,
    on_step: Callable[[ReferenceTrainer], None] | None = None,
) -> dict[str, Any]:
    """Train, evaluate and export `job`, and return its summary. `on_step` follows each step."""
    launch_time = time.monotonic()
    output = None if output is None else os.fspath(output)
    train_listing = list_dataset(job, "train", hashes_content=True)
    eval_listing = list_dataset(job, "eval", train_listing, hashes_content=True)
    check_held_out(job, train_listing, eval_listing)
    groups = None
    if job.evaluation.group_column and eval_listing.sample_count:
        check_group_column(job, eval_listing)
        groups = GroupedScores(GroupReader(job, eval_listing), len(job.data.label_names))
    if output is not None:
        check_output(output)
    apply_arithmetic_environment(job)
    with isolate_torch_state():
        step_count = StepSchedule(job, train_listing, "train").step_count
        trainer = ReferenceTrainer(job, step_count, train_listing.sample_count)
        arithmetic = describe_arithmetic(job)
        job, layout, index = trainer.job, trainer.dense_layout, trainer.warm_start_index
        baseline = None
        inputs = RunInputs(job, arithmetic, layout, train_listing, eval_listing, step_count, output)
        provenance = start_run(inputs, index, trainer.runner.get_initial_values())
        if isinstance(provenance, EarlierResult):
            logger.warning(provenance.message)
            return add_wall_seconds(provenance.summary, launch_time)
        if index and eval_listing.sample_count:
            limited_job = limit_row_counts(job, get_row_counts(index))
            baseline = build_baseline(
                job,
                layout,
                index,
                trainer.evaluate(iterate_batches(limited_job, eval_listing, "eval"), groups),
                eval_listing.fingerprint,
                lambda: merge_shares(
                    job, index, [run_share(ScoringShare(job, eval_listing, index.export_id))]
                ),
            )
        step_times = [time.monotonic()]
        skipped, queue = SkippedRows(), SkippedSampleQueue(job)
        collector = CountCollector(job)
        for batch in iterate_batches(job, train_listing, "train", 0, queue, collector):
            trainer.run_step(batch)
            if on_step is not None:
                on_step(trainer)
            step_times.append(time.monotonic())
        counts = collector.encode_steps(range(step_count))
        provenance = add_input_counts(job, provenance, 0, counts)
        provenance = end_run(job, provenance, output, "completed")
        skipped = skipped.add_samples(queue.take_samples(), job)
        eval_loader = SampleLoader(
            job, eval_listing, "eval", host_index=0, host_count=1, start_step=0
        )
        evaluation = trainer.evaluate(iterate_loader(eval_loader), groups)
    skipped = skipped.add_samples(eval_samples := eval_loader.skipped_samples.take_samples(), job)
    progress = trainer.progress
    is_complete = progress.sample_count == train_listing.sample_count * job.training.epochs
    evaluation = replace(
        evaluation,
        sample_count=evaluation.sample_count - len(eval_samples),
        unseen_id_count=evaluation.unseen_id_count + eval_loader.unseen_id_count,
    )
    summary = Summary(
        committed_step=progress.step,
        committed_samples=progress.sample_count,
        model_digest=trainer.get_digest(),
        stop_reason="completed" if is_complete else "max_steps",
        train_loss=progress.train_loss,
        empty_file_count=len(list_empty_files(train_listing, eval_listing)) or msgspec.UNSET,
        dynamic_tables=trainer.summarize_tables() or msgspec.UNSET,
    )
    if warning := describe_small_tables(summary.dynamic_tables or {}):
        logger.warning(warning)
    summary = summary.add_skipped_rows(skipped).add_input_statistics(provenance.input_statistics)
    reported = evaluation if eval_listing.sample_count else None  # As `train` reports it.
    summary = summary.add_evaluation(reported, baseline.served_result if baseline else None)
    if progress.step:
        median, tail = np.percentile(np.diff(step_times), [50, 99]).tolist()
        summary = replace(
            summary,
            step_seconds_p50=median,
            step_seconds_p99=tail,
            committed_samples_per_second=progress.sample_count / (step_times[-1] - step_times[0]),
        )
    candidate = Candidate(
        job, layout, provenance, summary, evaluation, baseline, step_count, train_listing
    )
    decision = publish_candidate(
        candidate, output, lambda url, *records: trainer.export_model(url, summary, *records)
    )
    if decision.exit_status:
        summary = replace(summary, is_withheld=True)
        raise QualityGateError(decision.message, add_wall_seconds(summary, launch_time))
    if decision.message:
        logger.warning(decision.message)
    return add_wall_seconds(summary, launch_time)


def add_wall_seconds(summary: Summary, launch_time: float) -> dict[str, Any]:
    return replace(summary, wall_seconds=time.monotonic() - launch_time).build_document()
