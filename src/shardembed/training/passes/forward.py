"""The nodes that training and evaluation share: replies, and a task per micro-batch."""

import functools
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.engine.graph import Argument, Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import Dependencies, ExchangeGraph, Transfer
from shardembed.exchange.requester import RequesterIndex
from shardembed.exchange.sums.outputs import write_sums
from shardembed.system.addresses import ArenaOffset
from shardembed.training import priorities
from shardembed.training.dense.merged_groups import count_merged_groups
from shardembed.training.lookahead.indexing import IndexNodes

# Receives the index of a micro-batch among the host's, its samples and its pooled vectors.
ModelFunction = Callable[[Task, int, SampleBatch, NDArray[np.float32]], None]
# Receives the index of the first of consecutive micro-batches, and the samples and vectors of each.
MergedFunction = Callable[[Task, int, list[tuple[SampleBatch, NDArray[np.float32]]]], None]


def add_replies(
    graph: ExchangeGraph, argument: Argument, indexed: Node, readable: Dependencies
) -> list[Transfer]:
    """Return the replies of each round. They read the rows after `readable`."""
    rounds: list[Transfer] = []
    for round_index in range(graph.routing.round_count):
        lists = ("replies", argument, round_index, priorities.REPLIES)
        rounds.append(graph.add_round(*lists, indexed, readable, rounds, is_reply=True))
    return rounds


class ModelNodes:
    """Calls `function` for each micro-batch of round `i` after `inputs[i]`.

    `rounds[i]` finishes when the micro-batches of that round and of all earlier ones have.
    If the model gains from it, a `merged_function` replaces `function`, and gets as many as leaves
    no worker without a task.
    """

    def __init__(
        self,
        graph: ExchangeGraph,
        name: str,
        function: ModelFunction,
        index: IndexNodes,
        vector_buffer: ArenaOffset,
        inputs: list[Dependencies],
        merged_function: MergedFunction | None = None,
    ) -> None:
        self._merged_function, self._worker_count = merged_function, graph.worker_count
        self._function, self._index, self._vector_buffer = function, index, vector_buffer
        self._dense_offset = graph.routing.replica_offset
        self.rounds: list[Node] = []
        for round_index, dependencies in enumerate(inputs):
            node = graph.add_node(
                name,
                [index.requester, *dependencies],
                functools.partial(self._run_task, round_index),
                priority=priorities.MODEL + round_index,
                task_count=0,
            )
            index.model_nodes.append((round_index, node))
            self.rounds.append(graph.add_node("round_finished", [node, *self.rounds[-1:]]))

    def _run_task(self, round_index: int, task: Task) -> None:
        with task.context.rotation.mark_long_task(task.context.worker_index):
            self._run_micro_batches(round_index, task)

    def _run_micro_batches(self, round_index: int, task: Task) -> None:
        requester: RequesterIndex = task.get_result(self._index.requester)
        first, last = requester.round_starts[round_index : round_index + 2]
        program = task.context.runner.program
        if not (self._merged_function and program and program.max_lockstep_value_count):
            self._function(task, first + task.index, *self._pool_vectors(task, first + task.index))
        elif task.index < (task_count := count_merged_groups(last - first, self._worker_count)):
            start = first + (last - first) * task.index // task_count
            stop = first + (last - first) * (task.index + 1) // task_count
            inputs = [self._pool_vectors(task, index) for index in range(start, stop)]
            self._merged_function(task, start, inputs)

    def _pool_vectors(self, task: Task, index: int) -> tuple[SampleBatch, NDArray[np.float32]]:
        context, arena, runner = task.context, task.arena, task.context.runner
        requester: RequesterIndex = task.get_result(self._index.requester)
        part = requester.micro_batches[index]
        if context.bound_dense_offset != self._dense_offset:
            shape = (runner.layout.row_count, DENSE_ROW_WIDTH)
            runner.bind_values(arena.get_array(self._dense_offset, np.float32, *shape))
            context.bound_dense_offset = self._dense_offset
        write_sums(
            arena.address,
            context.scratch,
            requester.input_slices,
            requester.replies.references,
            part.input_slice_start,
            part.input_slice_stop,
            arena.address + self._vector_buffer,
            runner.features.row_bit_count,
        )
        vectors = arena.get_array(self._vector_buffer, np.float32, part.float_stop)
        size = runner.job.training.micro_batch_size
        batch = slice_batch(task.get_result(self._index.batch), index * size, (index + 1) * size)
        return batch, vectors[part.float_start :]
