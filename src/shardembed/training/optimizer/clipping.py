"""The nodes that scale a step's summed dense gradient by its norm."""

import numpy as np

from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.dense.norm import sum_owned_squares
from shardembed.exchange.dense.routing import DenseHop
from shardembed.exchange.graph import Dependencies, ExchangeGraph, gather_words
from shardembed.numerics.clipping import LIMB_COUNT, compute_clipped_divisor
from shardembed.training import priorities
from shardembed.training.optimizer.update_state import UpdateState
from shardembed.training.samples import StepInput


class ClippingNodes:
    def __init__(
        self,
        graph: ExchangeGraph,
        state: UpdateState,
        owned_sums: DenseHop,
        step_input: Node[StepInput],
        max_norm: float,
        dependencies: Dependencies,
    ) -> None:
        self._state, self._input, self._max_norm = state, step_input, max_norm
        self.scales = graph.scope.copy_array(state.scales)  # For the dense rows.
        self._owned_sums = owned_sums
        self._task_limbs = graph.scope.create_array(np.int64, graph.worker_count, LIMB_COUNT)
        summed = graph.add_node(
            "sum_dense_squares",
            dependencies,
            self._sum_dense_squares,
            priority=priorities.GRADIENT_NORM.task,
            task_count=graph.worker_count,
        )
        graph.add_node("send_norm", [summed], self._send_norm)
        messages = graph.expect_all_hosts(priorities.GRADIENT_NORM.frame)
        self.clipped = graph.add_node("clip_gradients", [], self._clip_gradients, messages=messages)

    def _sum_dense_squares(self, task: Task) -> None:
        _, (sums, _), incoming = self._owned_sums
        row_count, task_count = len(sums.widths), len(self._task_limbs)
        start, stop = (row_count * part // task_count for part in (task.index, task.index + 1))
        work = (task.arena.address, task.context.scratch, sums, incoming.references, start, stop)
        sum_owned_squares(*work, self._state.rules, self._task_limbs[task.index])

    def _send_norm(self, task: Task) -> None:
        task.broadcast_array(self.clipped, self._task_limbs.sum(axis=0))

    def _clip_gradients(self, task: Task) -> None:
        limbs = gather_words(task, self.clipped, LIMB_COUNT, "gradient norms").sum(axis=0)
        sample_count = task.get_result(self._input).sample_count
        divisor = compute_clipped_divisor(limbs, sample_count, float(self._max_norm))
        self.scales[:] = 1 / divisor, self._state.scales[1]
