"""The nodes that bring a step's dense gradients to their owners. See journal/dense-traffic.md.

A deferred weight gradient is computed in ranges. The task that has summed a range in its worker's
cache also sends it, so the links carry earlier ranges while later ones are computed.
"""

import itertools
from collections.abc import Iterator

import numpy as np

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Messages, Node, TaskKernel
from shardembed.engine.task import Task, create_record
from shardembed.exchange.dense import frames
from shardembed.exchange.dense.routing import (
    FRAME_ROW_COUNT,
    BlockRange,
    DenseHop,
    DenseRouting,
    list_frames,
)
from shardembed.exchange.graph import (
    Dependencies,
    ExchangeGraph,
    HopEnd,
    Peers,
    create_vector_lists,
)
from shardembed.exchange.sums.messages import Encoding
from shardembed.models.layout import DenseLayout, DenseTensor, count_rows
from shardembed.system.addresses import Address
from shardembed.training import priorities
from shardembed.training.compiled_nodes import build_task_error
from shardembed.training.deferred_products import DeferredProducts
from shardembed.training.micro_batches import GradientSums

# Each range of a matrix reads all of the layer's stored inputs, which fewer rows would not repay.
MATRIX_ROW_UNIT, PREFERRED_MATRIX_ROW_COUNT = 48, 192
MIN_RANGE_VALUE_COUNT, MAX_RANGE_VALUE_COUNT = 2**18, 2**20
RANGES_PER_WORKER = 4


def get_matrix_rows(tensor: DenseTensor, rows: range) -> range:
    """Return the rows of the matrix `tensor` that have a value in the dense `rows`."""
    start, stop = (DENSE_ROW_WIDTH * (row - tensor.row_start) for row in (rows.start, rows.stop))
    return range(start // tensor.shape[1], min(-(-stop // tensor.shape[1]), tensor.shape[0]))


def cut_matrix(tensor: DenseTensor, rows: range, max_value_count: int) -> Iterator[range]:
    """Cut dense rows into ranges of which most cover a multiple of MATRIX_ROW_UNIT matrix rows."""
    width = tensor.shape[1]
    value_count = max(PREFERRED_MATRIX_ROW_COUNT * width, MIN_RANGE_VALUE_COUNT)
    unit_count = max(1, min(value_count, max_value_count) // (MATRIX_ROW_UNIT * width))
    while rows:
        covered = get_matrix_rows(tensor, rows)
        remaining_count = -(-len(covered) // MATRIX_ROW_UNIT)
        range_count = -(-remaining_count // unit_count)
        matrix_stop = covered.start + MATRIX_ROW_UNIT * -(-remaining_count // range_count)
        stop = max(tensor.row_start + matrix_stop * width // DENSE_ROW_WIDTH, rows.start + 1)
        stop = rows.stop if range_count == 1 else min(stop, rows.stop)
        yield range(rows.start, stop)
        rows = range(stop, rows.stop)


def list_ranges(
    routing: DenseRouting, tensors: dict[int, DenseTensor], worker_count: int
) -> tuple[list[BlockRange], list[BlockRange]]:
    """Return the ranges of the shared sums, and those of the deferred `tensors`."""
    value_count = DENSE_ROW_WIDTH * sum(each.row_stop - each.row_start for each in tensors.values())
    max_value_count = min(value_count // (RANGES_PER_WORKER * worker_count), MAX_RANGE_VALUE_COUNT)
    shared, deferred = [], []
    for block in routing.blocks:
        start, gaps = block.rows.start, []
        for index, tensor in sorted(tensors.items()):
            if rows := range(max(start, tensor.row_start), min(block.rows.stop, tensor.row_stop)):
                parts = cut_matrix(tensor, rows, max_value_count)
                deferred += [BlockRange(block, part, index) for part in parts]
                gaps.append(range(start, rows.start))
                start = rows.stop
        for rows in filter(None, [*gaps, range(start, block.rows.stop)]):
            count = -(-len(rows) // FRAME_ROW_COUNT)
            bounds = (rows.start + len(rows) * part // count for part in range(count + 1))
            shared += [BlockRange(block, range(*pair)) for pair in itertools.pairwise(bounds)]
    return routing.order_ranges(shared), routing.order_ranges(deferred)


class DenseGradientNodes:
    """After `received`, the list of the argument `updates` has the sums of this host's rows."""

    def __init__(
        self,
        graph: ExchangeGraph,
        routing: DenseRouting,
        layout: DenseLayout,
        batch: Node[SampleBatch],
        sums: GradientSums,
        products: DeferredProducts | None,
        clears_sums: bool,
    ) -> None:
        scope, self._is_packed = graph.scope, graph.routing.plan.is_packed
        self._batch, self._sums, self._products = batch, sums, products
        indices = products.tensor_indices if products else []
        self._tensors = {index: layout.tensors[index] for index in indices}
        shared, deferred = list_ranges(routing, self._tensors, graph.worker_count)
        records, starts = list_frames([*shared, *deferred])
        self._frames, self._frame_starts = scope.copy_array(records), starts[len(shared) :]
        self._ranges = [(item.tensor_index, item.rows) for item in deferred]
        self._priorities = priorities.DEFERRED_GRADIENTS if products else priorities.DENSE_GRADIENTS
        self.replica_priorities = priorities.DEFERRED_REPLICAS if products else priorities.REPLICAS
        self._sample_count, self.updates = graph.create_argument(), graph.create_argument()
        described = graph.add_node(
            "describe_dense_sums", [batch], self._describe_sums, priority=priorities.REQUESTS.task
        )
        row_stops = np.cumsum([len(item.rows) for item in shared], dtype=np.int64)
        task_starts = np.append(
            0, np.flatnonzero(np.diff(row_stops // FRAME_ROW_COUNT, append=-1)) + 1
        )
        settings = create_record(
            scope,
            frames.DENSE_SENDER,
            frames=self._frames,
            task_starts=scope.copy_array(task_starts),
            task_count=len(task_starts) - 1,
            is_packed=self._is_packed,
            clears_sums=clears_sums,
            sample_count=self._sample_count,
            **sums.dense_sums._asdict(),
            max_term_count=len(sums.dense_sums.terms),
            value_count=sums.dense_sums.spill_counts.size,
        )
        self.products_sent = graph.add_node(
            "sum_dense_gradients",
            [],
            self._send_products,
            priority=priorities.DENSE_SUMS,
            task_count=len(deferred),
        )
        kernels = (frames.send_dense_sums, frames.count_dense_send_tasks)
        action = TaskKernel(*kernels, settings, build_task_error, batches_frames=True)
        self.sums_sent = graph.add_node(
            "send_dense_gradients", [described], action, priority=self._priorities.task
        )
        self._add_receivers(graph, routing, [described])

    def _add_receivers(
        self, graph: ExchangeGraph, routing: DenseRouting, described: Dependencies
    ) -> None:
        encoding = Encoding(self._is_packed, frames.MIN_DENSE_BIT_COUNT, is_gradient=True)

        def add_receiver(name: str, hop: DenseHop, end: HopEnd) -> Node:
            messages = Messages(
                len(hop.sources), "host", self._priorities.frame, sources=hop.sources
            )
            return graph.add_receiver(name, end, encoding, messages)

        owner_hop, owner = routing.build_owner_hop(graph.scope), HopEnd(self.updates, 0, described)
        self.owned_sums = owner_hop
        self._lists = {self.updates: create_vector_lists(graph.scope, *owner_hop[1:])}
        if not routing.relay:
            self.received = self._first_hop = add_receiver("dense_gradients", owner_hop, owner)
            return
        relay_hop, argument = routing.build_relay_hop(graph.scope), graph.create_argument()
        self._lists[argument] = create_vector_lists(graph.scope, *relay_hop[1:])
        self._first_hop = add_receiver("dense_gradients", relay_hop, HopEnd(argument, 0, described))
        peers = Peers([block.owner for block in routing.list_served_blocks()], owner_hop.sources)
        relay = HopEnd(argument, 0, [self._first_hop])
        hop = (encoding, self._priorities, "relayed_dense_gradients", relay, owner, peers)
        second_hop = graph.add_hop("grid", *hop)
        graph.second_hops.add(second_hop.received)
        self.received = graph.add_node("dense_gradients_relayed", [self._first_hop, *second_hop])

    def _describe_sums(self, task: Task) -> None:
        sample_count = np.array([task.get_result(self._batch).sample_count], np.int64)
        task.set_argument(self._sample_count, task.scope.copy_array(sample_count))
        for argument, lists in self._lists.items():
            task.set_argument(argument, lists)

    def _send_products(self, task: Task) -> None:
        tensor_index, rows = self._ranges[task.index]
        assert self._products and tensor_index is not None
        tensor, shared = self._tensors[tensor_index], self._sums.dense_sums
        matrix_rows, width = get_matrix_rows(tensor, rows), tensor.shape[1]
        first_row, index = divmod(matrix_rows.start * width, DENSE_ROW_WIDTH)
        first_row, row_count = (
            tensor.row_start + first_row,
            count_rows(index + len(matrix_rows) * width),
        )
        sums = task.context.get_zero_sums(row_count)
        if self._sums.has_shared_addends[tensor_index]:
            shared.move_rows(rows.start, rows.stop, sums, rows.start - first_row)
        accumulator, bounds = sums.get_accumulator(), (matrix_rows.start, matrix_rows.stop)
        if not self._products.add_rows(task, tensor_index, *bounds, accumulator, index):
            self._sums.is_non_finite[1 + tensor_index] = True
        rest = (accumulator, first_row, self._first_hop.index, self._is_packed)
        for frame in range(*self._frame_starts[task.index : task.index + 2]):
            frames.send_dense_frame(
                task.worker_address, Address(self._frames[frame:].ctypes.data), *rest
            )
