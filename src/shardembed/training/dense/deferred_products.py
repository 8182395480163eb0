"""Sums the large weight gradients of a PyTorch model after a host's last micro-batch.

A micro-batch stores the two operands of each product, which are much smaller than the product.
See journal/design/pytorch-products.md.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph
from shardembed.exchange.requester import RequesterIndex
from shardembed.models.layout import DenseLayout
from shardembed.models.products.gradients import OperandStore, is_deferrable
from shardembed.numerics.dense_sums import Accumulator
from shardembed.system.arena import GrowingBuffer
from shardembed.training.dense.micro_batches import GradientSums

if TYPE_CHECKING:  # The agent imports this module, but not torch.
    from shardembed.models.execution.runner import MicroBatchResult

# Per dense parameter and worker. With a float32 gradient, that is the planner's allowance.
MAX_OPERAND_BYTES = 12
NO_VALUES = np.empty(0, np.float32)


def select_deferred_tensors(job: Job, layout: DenseLayout) -> list[int]:
    model = job.model
    if model.has_own_kernels or (model.factory and not model.may_compile):
        return []
    return [
        index
        for index, tensor in enumerate(layout.tensors)
        if tensor.row_start < layout.buffer_row_start and is_deferrable(tensor.shape)
    ]


class DeferredProducts:
    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        layout: DenseLayout,
        requester: Node[RequesterIndex],
        sums: GradientSums,
    ) -> None:
        self._requester, self._sums = requester, sums
        self.tensor_indices = select_deferred_tensors(job, layout)
        shapes = [layout.tensors[index].shape for index in self.tensor_indices]
        size = min(job.training.micro_batch_size, job.training.batch_size)
        self._store = OperandStore(shapes, size, job.model.precision)
        max_bytes = MAX_OPERAND_BYTES * layout.row_count * DENSE_ROW_WIDTH * graph.worker_count
        self._micro_batch_limit = max_bytes // self._store.micro_batch_bytes
        self._operands = GrowingBuffer(graph.scope)

    def store_operands(
        self, task: Task, micro_batch_index: int, result: MicroBatchResult
    ) -> MicroBatchResult:
        """Return `result`, of one of the host's micro-batches, without the stored gradients."""
        if micro_batch_index >= self._micro_batch_limit:
            self._sums.has_shared_addends[self.tensor_indices] = True
            return result
        byte_count, gradients = self._store.micro_batch_bytes, list(result.dense_gradients)
        self._operands.ensure_capacity((micro_batch_index + 1) * byte_count)
        memory = self._get_memory(task, micro_batch_index + 1)[-byte_count:]
        for position, index in enumerate(self.tensor_indices):
            # A micro-batch of only skipped rows has no gradients.
            if self._store.store_gradient(
                memory, position, gradients[index] if gradients else None
            ):
                gradients[index] = NO_VALUES
            else:
                self._sums.has_shared_addends[index] = True
        return result._replace(dense_gradients=gradients)

    def add_rows(
        self, task: Task, tensor_index: int, start: int, stop: int, sums: Accumulator, index: int
    ) -> bool:
        """Do as `add_dense_values` for the rows `[start, stop)` of all stored gradients."""
        count = min(len(task.get_result(self._requester).micro_batches), self._micro_batch_limit)
        memory, position = self._get_memory(task, count), self.tensor_indices.index(tensor_index)
        return self._store.add_rows(memory, position, range(start, stop), sums, index)

    def _get_memory(self, task: Task, micro_batch_count: int) -> NDArray[np.uint8]:
        byte_count = micro_batch_count * self._store.micro_batch_bytes
        return task.arena.get_array(self._operands.offset, np.uint8, byte_count)
