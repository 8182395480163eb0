"""The nodes that pass a host's samples on to the hosts that a `LoadBalancer` has chosen."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.data.loading.sample_messages import Buffer, SampleCodec
from shardembed.engine.graph import Messages, Node
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges, Task
from shardembed.exchange.graph import ExchangeGraph
from shardembed.training import priorities
from shardembed.training.balancing.load_balancing import LoadBalancer
from shardembed.training.samples import StepInput


def list_contents(task: Task, node: Node) -> list[Buffer]:
    offsets, lengths = task.get_messages(node)
    return [task.arena.memory[offsets[host] :][: lengths[host]] for host in np.flatnonzero(lengths)]


def copy_to_arena(task: Task, batch: SampleBatch) -> SampleBatch:
    """Copy the arrays that `SampleCodec.decode_messages` does not take from its allocator."""
    names = ("labels", "sample_weights", "dense", "request_keys", "sequence_values")
    arrays = {name: x for name in names if (x := getattr(batch, name)) is not None}
    copies: dict[str, Any] = {name: task.scope.copy_array(x) for name, x in arrays.items()}
    return batch._replace(**copies)


def list_overlaps(bounds: NDArray[np.int64], start: int, stop: int) -> list[tuple[int, int, int]]:
    """Return each host whose range of `bounds` overlaps `[start, stop)`, with the overlap."""
    clipped = np.clip(bounds, start, stop).tolist()
    return [
        (host, clipped[host], clipped[host + 1])
        for host in np.flatnonzero(np.diff(clipped)).tolist()
    ]


class SamplePassing:
    """Decoding hosts address samples many steps ahead, to the hosts of the plan."""

    def __init__(
        self,
        graph: ExchangeGraph,
        codec: SampleCodec,
        balancer: LoadBalancer,
        step_input: Node[StepInput],
        assembled: Node[SampleBatch],
    ) -> None:
        self._codec, self._balancer, self._input = codec, balancer, step_input
        self._host_index, self._assembled = graph.routing.host_index, assembled
        route = graph.routing.plan.control_route
        self.received = graph.add_node(
            "receive_passed_samples",
            [assembled],
            self._receive_samples,
            priority=priorities.ASSEMBLY.task,
            messages=Messages(0, route, priorities.ASSEMBLY.frame),
        )

    def get_positions(self, task: Task) -> tuple[int, int]:
        """Return the range of the step on which this host trains."""
        bounds = self._balancer.get_host_bounds(task.iteration, task.get_result(self._input))
        return int(bounds[self._host_index]), int(bounds[self._host_index + 1])

    def send_samples(self, task: Task, batch: SampleBatch) -> None:
        """Call this in the task of `assembled`, which returns `batch`."""
        step_input = task.get_result(self._input)
        share, positions = step_input.share, self.get_positions(task)
        if positions == (share.start, share.stop):
            return
        bounds = self._balancer.get_host_bounds(task.iteration, step_input)
        ranges = Ranges(*np.full((2, len(bounds) - 1), NO_MESSAGE))
        for host, start, stop in list_overlaps(bounds, share.start, share.stop):
            part = (start - share.start, stop - share.start)
            content = task.scope.copy_array(self._codec.encode_sample_range(batch, *part, start))
            ranges.offsets[host], ranges.lengths[host] = (
                task.arena.get_offset(content),
                len(content),
            )
        task.expect_messages(self.received, len(list_overlaps(step_input.host_bounds, *positions)))
        task.send_messages(self.received, ranges)

    def _receive_samples(self, task: Task) -> SampleBatch:
        share, positions = task.get_result(self._input).share, self.get_positions(task)
        if positions == (share.start, share.stop):
            return task.get_result(self._assembled)
        contents = list_contents(task, self.received)
        batch = self._codec.decode_messages(contents, *positions, task.scope.create_array)
        return copy_to_arena(task, batch)
