"""A graph through which the agents of all hosts exchange one value each."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Route
from shardembed.engine.engine import Engine
from shardembed.engine.graph import URGENT_PRIORITY, Graph, Messages, Node
from shardembed.engine.task import Task

QUEUE_NAME = "gather"
# The bytes and each host's range of them. They are in the arena, since workers cache their inputs.
GatherInput = tuple[NDArray[np.uint8], NDArray[np.int64] | None]


class GatherGraph:
    def __init__(self, host_count: int, route: Route) -> None:
        self.graph = graph = Graph(open_iteration_count=1)
        self._input: Node[GatherInput] = graph.add_node("take_value", action=QUEUE_NAME)
        graph.add_node("send_value", [self._input], self._send_value)
        messages = Messages(host_count, route, URGENT_PRIORITY)
        self._values = graph.add_node("list_values", [], self._list_values, messages=messages)
        graph.add_node("return_values", [self._values], QUEUE_NAME)

    def gather_values(self, engine: Engine, value: bytes | list[bytes]) -> list[bytes]:
        """Return the `value` of every host. All hosts make the same sequence of calls.

        A list has a separate value for each receiving host.
        """
        request, bounds = engine.take_request(QUEUE_NAME), None
        if not isinstance(value, bytes):
            bounds = np.cumsum([0, *map(len, value)])
            value = b"".join(value)
        engine.finish_request(request, (request.scope.copy_bytes(value), bounds))
        request = engine.take_request(QUEUE_NAME)
        values = engine.get_result(self._values, request.iteration)
        engine.finish_request(request)
        return values

    def _send_value(self, task: Task) -> None:
        content, bounds = task.get_result(self._input)
        if bounds is None:
            task.broadcast_array(self._values, content)
        else:
            task.scatter_array(self._values, content, bounds)

    def _list_values(self, task: Task) -> list[bytes]:
        ranges = zip(*task.get_messages(self._values), strict=True)
        return [bytes(task.arena.memory[offset : offset + length]) for offset, length in ranges]
