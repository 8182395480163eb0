"""Evaluation on the cluster: forward passes only, and metrics merged over all hosts."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.engine.engine import Engine
from shardembed.engine.task import Task
from shardembed.exchange.graph import Dependencies, ExchangeGraph
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.requester import RequestBuilder
from shardembed.system.arena import GrowingBuffer
from shardembed.training.lookahead.indexing import IndexNodes
from shardembed.training.passes.forward import ModelNodes, add_replies

SAMPLE_QUEUE = "evaluation samples"
LOGIT_QUEUE = "evaluation logits"


class EvaluationGraph:
    """It may run only while no training step runs."""

    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        vectors: GrowingBuffer,
        locations: RowLocationTable | None,
    ) -> None:
        function_count = sum(bool(each.function) for each in job.export.gate_metrics)
        self._output_count = len(job.data.label_names) + function_count
        size = job.training.micro_batch_size
        builder = RequestBuilder(graph.routing, size, vectors, graph.worker_count)
        self._index = index = IndexNodes(
            graph, job, builder, SAMPLE_QUEUE, locations, is_training=False
        )
        ended = graph.add_node("step_ended")
        index.limit_lookahead(ended)
        self._logits = graph.add_node("allocate_logits", [index.batch], self._allocate_logits)
        replies = add_replies(graph, index.replies, index.indexed, [ended.get_earlier(2)])
        inputs: list[Dependencies] = [
            [self._logits, ended.get_earlier(), each.received] for each in replies
        ]
        model = ModelNodes(
            graph, "predict_micro_batch", self._predict_micro_batch, index, vectors.offset, inputs
        )
        ended.add_dependencies(model.rounds[-1], replies[-1].sent)
        scored = graph.add_node("score_logits", [ended], LOGIT_QUEUE)
        ended.add_dependencies(scored.get_earlier())

    def iterate_logits(
        self, engine: Engine, step_count: int
    ) -> Iterator[tuple[SampleBatch, NDArray[np.float32], int]]:
        """Yield this host's samples of each step, and their results of `predict_with_metrics`.

        Both last until the next step. The last element is the number of IDs without a row.
        """
        for _ in range(step_count):
            request = engine.take_request(LOGIT_QUEUE)
            batch = engine.get_result(self._index.batch, request.iteration)
            id_count = len(engine.get_result(self._index.assembled, request.iteration).ids)
            yield (
                batch,
                engine.get_result(self._logits, request.iteration),
                id_count - len(batch.ids),
            )
            engine.finish_request(request)

    def _allocate_logits(self, task: Task) -> NDArray[np.float32]:
        sample_count = task.get_result(self._index.batch).sample_count
        return task.scope.create_array(np.float32, sample_count, self._output_count)

    def _predict_micro_batch(
        self, task: Task, index: int, batch: SampleBatch, vectors: NDArray[np.float32]
    ) -> None:
        # The agent does not load torch.
        from shardembed.models.evaluation.metric_functions import predict_with_metrics

        runner = task.context.runner
        start = index * runner.job.training.micro_batch_size
        logits = predict_with_metrics(runner, batch, vectors)
        task.get_result(self._logits)[start : start + batch.sample_count] = logits
