"""The agent's part in an evaluation: it feeds the graph, and merges the metrics of all hosts."""

import functools

import numpy as np
from numpy.typing import NDArray

from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.reading.groups import GroupReader
from shardembed.engine.engine import Engine
from shardembed.engine.gather import GatherGraph
from shardembed.faults import reach_fault_point
from shardembed.models.evaluation.evaluation_result import EvaluationResult
from shardembed.models.evaluation.grouped_auc import GroupedScores
from shardembed.models.evaluation.metrics import MetricAccumulator
from shardembed.training.evaluation import EvaluationGraph


class Evaluator:
    def __init__(
        self,
        engine: Engine,
        graph: EvaluationGraph,
        gather: GatherGraph,
        raw_labels: tuple[str, ...],
    ) -> None:
        self._engine, self._graph, self._raw_labels = engine, graph, raw_labels
        self._gather_values = functools.partial(gather.gather_values, engine)
        self._groups: GroupedScores | None = None
        self._loader: SampleLoader | None = None
        self._group_read_count = 0

    @property
    def activity_counter(self) -> int:
        """Rises while samples and group keys are read, when no task may run."""
        return self._group_read_count + (self._loader.activity_counter if self._loader else 0)

    def _count_group_read(self) -> None:
        self._group_read_count += 1

    def compute_metrics(
        self, loader: SampleLoader, temporary_directory: str | None
    ) -> EvaluationResult:
        """Score the samples of `loader`, which a forwarder passes to the graph."""
        self._loader = loader
        job, schedule, label_names = loader.job, loader.schedule, loader.job.data.label_names
        if job.evaluation.group_column and self._groups is None:
            reader, host = (
                GroupReader(job, schedule.listing, on_progress=self._count_group_read),
                (loader.host_index, loader.host_count),
            )
            self._groups = GroupedScores(
                reader,
                len(label_names),
                *host,
                self._gather_values,
                temporary_directory,
                self._count_group_read,
            )
        own_metrics, metrics = (
            MetricAccumulator(label_names, self._raw_labels, job.export.gate_metrics)
            for _ in range(2)
        )
        results = self._graph.iterate_logits(self._engine, schedule.step_count)
        for step, (batch, outputs, unseen_id_count) in enumerate(results):
            own_metrics.unseen_id_count += unseen_id_count
            reach_fault_point("evaluation.scored", step=step, host_index=loader.host_index)
            if not batch.sample_count:
                continue
            positions = list_positions(loader, step)
            own_metrics.add_outputs(outputs, batch, positions)
            if self._groups:
                logits = outputs[:, : len(label_names)]
                self._groups.add_scores(positions, logits, batch.labels, batch.sample_weights)
        if self._groups:
            self._groups.flush_scores(own_metrics)
        own_metrics.sample_count -= loader.skipped_samples.row_count
        own_metrics.unseen_id_count += loader.unseen_id_count
        for content in self._gather_values(own_metrics.encode()):
            metrics.merge(content)
        return metrics.get_result()


def list_positions(loader: SampleLoader, step: int) -> NDArray[np.int64]:
    """Return the index in the listing of each of this host's samples of `step`."""
    start, stop, _ = loader.get_share(step)
    is_interleaved = loader.is_interleaved
    indices = loader.compute_order(step, start, stop) if is_interleaved else np.arange(start, stop)
    return loader.schedule.count_samples_before(step) + indices
