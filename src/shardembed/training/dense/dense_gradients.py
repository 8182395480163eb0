"""The nodes that bring a step's dense gradients to their owners.

A deferred weight gradient is computed in ranges. The task that has summed a range in its worker's
cache also sends it, so the links carry earlier ranges while later ones are computed.

See journal/design/dense-traffic.md.
"""

import numpy as np

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Argument, Messages, Node, TaskKernel
from shardembed.engine.task import Task, create_record
from shardembed.exchange.dense import frames
from shardembed.exchange.dense.ranges import DenseSchedule, get_matrix_rows
from shardembed.exchange.dense.routing import DenseHop, DenseRouting
from shardembed.exchange.graph import (
    Dependencies,
    ExchangeGraph,
    Hop,
    HopEnd,
    Peers,
    create_vector_lists,
)
from shardembed.exchange.sums.messages import Encoding
from shardembed.models.layout import DenseLayout, count_rows
from shardembed.system.addresses import Address
from shardembed.training import priorities
from shardembed.training.dense.compiled_nodes import build_task_error
from shardembed.training.dense.deferred_products import DeferredProducts
from shardembed.training.dense.micro_batches import GradientSums


class DenseGradientNodes:
    """After `received[i]`, group `i` of the argument `updates` has the sums of that part."""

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
        for tensor in self._tensors.values():  # Few steps add to their shared sums.
            scope.arena.release_zeros(sums.dense_sums.terms[0, tensor.row_start : tensor.row_stop])
        host = (graph.routing.host_index, graph.worker_count)
        schedule = DenseSchedule(routing.blocks, self._tensors, *host)
        records, self._frame_bounds = schedule.list_frames()
        self._frames, self._ranges = scope.copy_array(records), schedule.deferred
        self._priorities = priorities.DEFERRED_GRADIENTS if products else priorities.DENSE_GRADIENTS
        self.replica_priorities = priorities.DEFERRED_REPLICAS if products else priorities.REPLICAS
        self._sample_count, self.updates = graph.create_argument(), graph.create_argument()
        described = graph.add_node(
            "describe_dense_sums", [batch], self._describe_sums, priority=priorities.REQUESTS.task
        )
        task_starts = schedule.list_shared_task_starts()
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
            task_count=len(self._ranges),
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

        parts, host_count = range(routing.part_count), graph.routing.host_count
        orders = [self._priorities._replace(frame=self._priorities.frame + part) for part in parts]

        def add_receiver(hop: DenseHop, argument: Argument, part: int) -> Node:
            sources, end = hop.sources[part], HopEnd(argument, part * host_count, described)
            messages = Messages(len(sources), "host", orders[part].frame, sources=sources)
            return graph.add_receiver("dense_gradients", end, encoding, messages)

        self.owned_sums = owner_hop = routing.build_owner_hop(graph.scope)
        self._lists = {self.updates: create_vector_lists(graph.scope, *owner_hop[1:])}
        if not routing.relay:
            self.received = [add_receiver(owner_hop, self.updates, part) for part in parts]
            self._first_hop = self.received[0]
            return
        relay_hop, argument = routing.build_relay_hop(graph.scope), graph.create_argument()
        self._lists[argument] = create_vector_lists(graph.scope, *relay_hop[1:])
        first_hops = [add_receiver(relay_hop, argument, part) for part in parts]
        self._first_hop, self.received = first_hops[0], []
        for part, first_hop in enumerate(first_hops):
            owners = [block.owner for block in routing.list_served_blocks(part)]
            hop = Hop("grid", encoding, orders[part], Peers(owners, owner_hop.sources[part]))
            relay = HopEnd(argument, part * host_count, [first_hop])
            owner = HopEnd(self.updates, part * host_count, described)
            second_hop = graph.add_hop("relayed_dense_gradients", hop, relay, owner)
            graph.second_hops.add(second_hop.received)
            self.received.append(graph.add_node("dense_part_relayed", [first_hop, *second_hop]))

    def _describe_sums(self, task: Task) -> None:
        sample_count = np.array([task.get_result(self._batch).sample_count], np.int64)
        task.set_argument(self._sample_count, task.scope.copy_array(sample_count))
        for argument, lists in self._lists.items():
            task.set_argument(argument, lists)

    def _send_products(self, task: Task) -> None:
        rows, tensor_index = self._ranges[task.index]
        assert self._products and tensor_index is not None
        tensor, shared = self._tensors[tensor_index], self._sums.dense_sums
        matrix_rows, width = get_matrix_rows(tensor, rows), tensor.shape[-1]
        first_index = tensor.row_start * DENSE_ROW_WIDTH + matrix_rows.start * width
        first_row, index = divmod(first_index, DENSE_ROW_WIDTH)
        sums = task.context.get_zero_sums(count_rows(index + len(matrix_rows) * width))
        if self._sums.has_shared_addends[tensor_index]:
            shared.move_rows(rows.start, rows.stop, sums, rows.start - first_row)
        accumulator, bounds = sums.get_accumulator(), (matrix_rows.start, matrix_rows.stop)
        if not self._products.add_rows(task, tensor_index, *bounds, accumulator, index):
            self._sums.is_non_finite[1 + tensor_index] = True
        rest = (accumulator, first_row, self._first_hop.index, self._is_packed)
        for frame in range(*self._frame_bounds[task.index : task.index + 2]):
            frames.send_dense_frame(
                task.worker_address, Address(self._frames[frame:].ctypes.data), *rest
            )
