"""Sums the large weight gradients of `dcn_v2` and `dlrm` after a host's last micro-batch.

A micro-batch stores the two operands of each product, which are much smaller than the product. The
kernel of the compiled models then sums them without leaving the L2 cache. It is used only where it
gives PyTorch's bits. See journal/pytorch-products.md.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph
from shardembed.exchange.requester import RequesterIndex
from shardembed.models.kernels.network import BLOCK_ROWS, MASK_BITS, MicroBatch
from shardembed.models.kernels.weight_gradients import add_weight_gradients
from shardembed.models.layout import DenseLayout
from shardembed.models.network import SeparateLayers
from shardembed.numerics.dense_sums import Accumulator
from shardembed.numerics.progress import round_loss
from shardembed.system.arena import GrowingBuffer
from shardembed.training.dense_sums import add_shared_values
from shardembed.training.micro_batches import GradientSums, add_gradients

if TYPE_CHECKING:
    from shardembed.models.linear_operands import Operands

# Together, these limit the stored operands to 8 bytes per parameter and worker.
MIN_WEIGHTS_PER_OPERAND_COLUMN = 256
MAX_SAMPLES_PER_WORKER = 512
# Merging micro-batches of a multiple of this size moves no value between the vector loop and the
# scalar loop of an elementwise operator, which can round differently.
MERGED_SIZE_UNIT = 64


def select_deferred_tensors(job: Job, layout: DenseLayout) -> list[int]:
    """A user's model may use a weight in any way, so only built-in models have such tensors."""
    if job.model.factory or job.model.is_compiled:
        return []
    return [
        index
        for index, shape in enumerate(tensor.shape for tensor in layout.tensors)
        if len(shape) == 2 and shape[0] * shape[1] >= MIN_WEIGHTS_PER_OPERAND_COLUMN * sum(shape)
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
        self._tensors = [layout.tensors[index] for index in self.tensor_indices]
        self._names = [tensor.name for tensor in self._tensors]
        self._network = network = SeparateLayers([tensor.shape for tensor in self._tensors])
        self._sample_count = size = min(job.training.micro_batch_size, job.training.batch_size)
        self.merges_micro_batches = (
            job.model.name == "dcn_v2" and job.model.loss is None and size % MERGED_SIZE_UNIT == 0
        )
        self._micro_batch_bytes = network.count_activation_bytes(size)
        self._micro_batch_limit = MAX_SAMPLES_PER_WORKER * graph.worker_count // size
        self._records = graph.scope.copy_array(network.records)
        self._activations = GrowingBuffer(graph.scope)
        shape = (graph.worker_count, network.count_gradient_bytes(size))
        self._scratch = graph.scope.create_array(np.uint8, *shape)

    @contextlib.contextmanager
    def defer_products(self, task: Task, micro_batch_index: int) -> Iterator[None]:
        """Enclose the passes of one of the host's micro-batches."""
        # The agent imports this module, but not torch.
        from shardembed.models.linear_operands import record_operands

        if micro_batch_index >= self._micro_batch_limit:
            self._sums.has_shared_addends[self.tensor_indices] = True
            yield
            return
        with record_operands(task.context.runner.module, self._names) as operands:
            yield
        self._add_operands(task, micro_batch_index, operands)

    def train_merged_micro_batches(
        self,
        task: Task,
        step: int,
        first_index: int,
        inputs: list[tuple[SampleBatch, NDArray[np.float32]]],
    ) -> None:
        """Do as `compute_gradients` in `defer_products`, for each of `inputs`."""
        context = task.context
        results = context.runner.train_merged_micro_batches(inputs, self._names)
        for position, (result, operands) in enumerate(results):
            add_gradients(context, inputs[position][0], result, step, self._sums)
            self._sums.loss_sums[first_index + position] = round_loss(result.loss_sum)
            self._add_operands(task, first_index + position, operands)

    def _add_operands(
        self, task: Task, micro_batch_index: int, operands: dict[int, Operands]
    ) -> None:
        from shardembed.models.fast_products import is_single_chain

        tiles = None
        if micro_batch_index < self._micro_batch_limit:
            self._activations.ensure_capacity((micro_batch_index + 1) * self._micro_batch_bytes)
            offset = self._activations.offset + micro_batch_index * self._micro_batch_bytes
            tiles = task.arena.get_array(offset, np.uint8, self._micro_batch_bytes)
            tiles = tiles.reshape(-1, self._network.tile_bytes)
            tiles[:, : len(self._names) * BLOCK_ROWS.itemsize] = 0
        for layer, (gradients, inputs) in operands.items():
            is_full = len(inputs) == self._sample_count
            if tiles is not None and is_full and is_single_chain(gradients, inputs):
                self._store_operands(tiles, layer, gradients.numpy(), inputs.numpy())
                continue
            values = gradients.mm(inputs).numpy().ravel()
            tensor_index, sums = self.tensor_indices[layer], self._sums
            first_index = self._tensors[layer].row_start * DENSE_ROW_WIDTH
            sums.has_shared_addends[tensor_index] = True
            accumulator = sums.dense_sums.get_accumulator()
            if not add_shared_values(values, accumulator, first_index, sums.locks):
                sums.is_non_finite[1 + tensor_index] = True

    def _store_operands(
        self, tiles: NDArray[np.uint8], layer: int, gradients: NDArray[Any], inputs: NDArray[Any]
    ) -> None:
        gradient_offset = self._network.layers[layer]["transposed_gradients"]
        for start, tile in zip(range(0, len(inputs), MASK_BITS), tiles, strict=True):
            rows = inputs[start : start + MASK_BITS]
            values = np.ndarray(rows.shape, np.float32, tile, self._network.input_offsets[layer])
            transposed = np.ndarray((len(gradients), MASK_BITS), np.float32, tile, gradient_offset)
            values[:], transposed[:, : len(rows)] = rows, gradients[:, start : start + MASK_BITS]
            sample_mask = np.uint64(2 ** len(rows) - 1).view(np.int64)
            np.ndarray(layer + 1, BLOCK_ROWS, tile)[layer] = values.ctypes.data, 0, sample_mask

    def add_rows(
        self, task: Task, tensor_index: int, start: int, stop: int, sums: Accumulator, index: int
    ) -> bool:
        """Do as `add_dense_values` for the rows `[start, stop)` of all stored gradients."""
        network, scratch = self._network, self._scratch[task.context.worker_index].ctypes.data
        count = min(len(task.get_result(self._requester).micro_batches), self._micro_batch_limit)
        tile_count = count * self._micro_batch_bytes // network.tile_bytes
        activations = task.arena.address + self._activations.offset
        batch = MicroBatch(self._records.ctypes.data, 0, activations, scratch, self._sample_count)
        layer, is_finite = self.tensor_indices.index(tensor_index), True
        row_count, width = self._tensors[layer].shape
        for first in range(0, network.panel_row_counts[layer], row_count):
            rows = (layer, first + start, first + stop, sums, index - start * width)
            is_finite &= add_weight_gradients(batch, tile_count, *rows, False)
        return is_finite
