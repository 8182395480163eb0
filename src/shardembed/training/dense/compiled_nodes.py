"""The nodes that train `mlp` and `deepfm` without the interpreter.

Micro-batches keep their activations. After the last one, each task sums one range of the dense
gradients over all of them, so a host has one accumulator and never clears it.
See journal/design/dense_model_speed.md.
"""

import functools
from typing import Any

import numpy as np

from shardembed.config.job import Job
from shardembed.engine.graph import Node, TaskKernel
from shardembed.engine.task import Task, create_record
from shardembed.errors import WorkerError
from shardembed.exchange.graph import Dependencies, ExchangeGraph
from shardembed.exchange.requester import RequesterIndex
from shardembed.faults import has_fault_handlers, reach_fault_point
from shardembed.jit.compilation import load_kernel
from shardembed.models.kernels.network import MASK_BITS
from shardembed.models.network import Network, has_compiled_tasks, has_factored_gradients
from shardembed.models.specification import ModelSpec
from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import GrowingBuffer
from shardembed.training import priorities
from shardembed.training.dense import compiled_tasks, factored_tasks, merged_tasks
from shardembed.training.dense.compiled_tasks import MODEL_SETTINGS, STEP_SAMPLES
from shardembed.training.dense.merged_groups import MAX_MERGED_COUNT
from shardembed.training.dense.micro_batches import GradientSums
from shardembed.training.lookahead.indexing import IndexNodes

MICRO_BATCH_KERNELS = (compiled_tasks.train_micro_batch, compiled_tasks.count_micro_batches)
MERGED_KERNELS = (merged_tasks.train_merged_micro_batches, merged_tasks.count_merged_tasks)
FACTORED_KERNELS = (factored_tasks.train_factored_micro_batch, compiled_tasks.count_micro_batches)
# Fewer weights stay in the L3 cache from one micro-batch to the next.
MIN_MERGED_WEIGHT_COUNT = 2**21
DENSE_KERNELS = (compiled_tasks.sum_dense_gradients, compiled_tasks.count_dense_gradient_tasks)
# Each task of the dense gradients copies its panels, which fewer panel rows would not repay.
PANEL_ROWS_PER_TASK = 192
MIN_TASKS_PER_WORKER, MAX_TASKS_PER_WORKER = 2, 32


def merges_micro_batches(job: Job) -> bool:
    spec, output_width = ModelSpec(job), (*job.model.hidden_sizes, 1)[0]
    return (
        job.model.name == "mlp"
        and spec.padded_width * output_width >= MIN_MERGED_WEIGHT_COUNT
        and job.training.micro_batch_size % MASK_BITS == 0
        and not spec.has_pooling_weights
    )


def select_micro_batch_kernels(job: Job) -> tuple[Any, Any]:
    if has_factored_gradients(job):
        return FACTORED_KERNELS
    return MERGED_KERNELS if merges_micro_batches(job) else MICRO_BATCH_KERNELS


def load_compiled_tasks(job: Job) -> None:
    for function in (
        select_micro_batch_kernels(job) + DENSE_KERNELS if has_compiled_tasks(job) else ()
    ):
        load_kernel(function, 0)


def count_weight_tasks(network: Network, worker_count: int) -> int:
    count = sum(network.panel_row_counts) // (PANEL_ROWS_PER_TASK * worker_count)
    return worker_count * min(max(count, MIN_TASKS_PER_WORKER), MAX_TASKS_PER_WORKER)


def build_task_error(iteration: int, detail: int) -> Exception:
    return WorkerError(f"a task of the dense model failed with code {detail}")


class CompiledModelNodes:
    """The buffers and the sample description that all rounds of a step share."""

    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        index: IndexNodes,
        vector_buffer: ArenaOffset,
        sums: GradientSums,
    ) -> None:
        scope, spec = graph.scope, ModelSpec(job)
        self._index, self._vector_buffer = index, vector_buffer
        self._network, self._argument = Network(job), graph.create_argument()
        self._activations = GrowingBuffer(scope)
        self._retained_vectors = GrowingBuffer(scope)
        size = min(job.training.micro_batch_size, job.training.batch_size)
        self._micro_batch_bytes = self._network.count_activation_bytes(size)
        self._kernels = select_micro_batch_kernels(job)
        max_count = MAX_MERGED_COUNT if merges_micro_batches(job) else 1
        gradient_bytes = self._network.count_gradient_bytes(max_count * size)
        constants: dict[str, Any] = graph.routing.features._asdict() | {
            "network": self._network.records,
            "is_weighted": spec.columns.is_weighted,
            "is_mean": spec.columns.is_mean,
            "is_sequence": spec.columns.is_sequence,
        }
        self._settings = create_record(
            scope,
            MODEL_SETTINGS,
            argument=self._argument,
            weight_task_count=count_weight_tasks(self._network, graph.worker_count),
            worker_count=graph.worker_count,
            micro_batch_size=size,
            parameters=graph.routing.replica_offset,
            vectors=vector_buffer,
            retained_vectors=self._retained_vectors.offset,
            activations=self._activations.offset,
            gradients=scope.create_zeros(np.uint8, graph.worker_count, gradient_bytes),
            gradient_bytes=gradient_bytes,
            feature_count=len(job.features),
            has_pooling_weights=spec.has_pooling_weights,
            **sums.dense_sums._asdict(),
            max_term_count=len(sums.dense_sums.terms),
            value_count=sums.dense_sums.spill_counts.size,
            is_non_finite=sums.is_non_finite,
            loss_sums=sums.loss_sums,
            **{
                name: scope.copy_array(value) if isinstance(value, np.ndarray) else value
                for name, value in constants.items()
            },
        )
        self._described = graph.add_node(
            "describe_samples",
            [index.requester],
            self._describe_samples,
            priority=priorities.REQUESTS.task,
        )

    def add_micro_batches(self, graph: ExchangeGraph, inputs: list[Dependencies]) -> list[Node]:
        """Return the equivalent of `ModelNodes.rounds`."""
        rounds: list[Node] = []
        for round_index, dependencies in enumerate(inputs):
            settings = graph.scope.copy_array(self._settings)
            settings["round_index"] = round_index
            node = graph.add_node(
                "train_micro_batch",
                [self._described, *dependencies],
                TaskKernel(*self._kernels, settings, build_task_error),
                priority=priorities.MODEL + round_index,
            )
            if has_fault_handlers():  # A kernel cannot call them.
                action = functools.partial(self._reach_fault_point, round_index)
                node = graph.add_node("reach_fault_point", [node], action, task_count=0)
                self._index.model_nodes.append((round_index, node))
            rounds.append(graph.add_node("round_finished", [node, *rounds[-1:]]))
        return rounds

    def add_dense_sums(self, graph: ExchangeGraph, model_finished: Node) -> Node:
        action = TaskKernel(*DENSE_KERNELS, self._settings, build_task_error)
        return graph.add_node(
            "sum_dense_gradients", [model_finished], action, priority=priorities.DENSE_SUMS
        )

    def _describe_samples(self, task: Task) -> None:
        requester: RequesterIndex = task.get_result(self._index.requester)
        batch, parts, scope = (
            task.get_result(self._index.batch),
            requester.micro_batches,
            task.scope,
        )
        self._activations.ensure_capacity(len(parts) * self._micro_batch_bytes)
        if parts and self._network.retains_vectors:
            self._retained_vectors.ensure_capacity(4 * parts[-1].float_stop)
        record = create_record(
            scope,
            STEP_SAMPLES,
            sample_count=batch.sample_count,
            labels=batch.labels,
            sample_weights=batch.sample_weights,
            dense=batch.dense,
            offsets=batch.offsets,
            id_weights=batch.id_weights,
            id_weight_count=len(batch.id_weights),
            round_starts=scope.copy_array(np.array(requester.round_starts)),
            micro_batches=scope.copy_array(np.array(parts, np.int64)),
            model_vectors=requester.model_vectors,
            references=requester.replies.references,
            **requester.input_slices._asdict(),
        )
        task.set_argument(self._argument, record)

    def _reach_fault_point(self, round_index: int, task: Task) -> None:
        requester: RequesterIndex = task.get_result(self._index.requester)
        part = requester.micro_batches[requester.round_starts[round_index] + task.index]
        vectors = task.arena.get_array(self._vector_buffer, np.float32, part.float_stop)
        step = task.get_result(self._index.input).step
        reach_fault_point("worker.gradients", step=step, gradients=vectors[part.float_start :])
