"""A graph through which the agents of all hosts exchange one value each."""

import numpy as np

from shardembed.config.job import Route
from shardembed.engine.engine import Engine
from shardembed.engine.graph import URGENT_PRIORITY, Graph, Messages, Node
from shardembed.engine.task import Task

QUEUE_NAME = "gather"


class GatherGraph:
    def __init__(self, host_count: int, route: Route) -> None:
        self.graph = graph = Graph(open_iteration_count=1)
        self._input: Node[bytes | list[bytes]] = graph.add_node("take_value", action=QUEUE_NAME)
        graph.add_node("send_value", [self._input], self._send_value)
        messages = Messages(host_count, route, URGENT_PRIORITY)
        self._values = graph.add_node("list_values", [], self._list_values, messages=messages)
        graph.add_node("return_values", [self._values], QUEUE_NAME)

    def gather_values(self, engine: Engine, value: bytes | list[bytes]) -> list[bytes]:
        """Return the `value` of every host. All hosts make the same sequence of calls.

        A list has a separate value for each receiving host.
        """
        engine.finish_request(engine.take_request(QUEUE_NAME), value)
        request = engine.take_request(QUEUE_NAME)
        values = engine.get_result(self._values, request.iteration)
        engine.finish_request(request)
        return values

    def _send_value(self, task: Task) -> None:
        value = task.get_result(self._input)
        if isinstance(value, bytes):
            task.broadcast_array(self._values, np.frombuffer(value, np.uint8))
        else:
            bounds = np.cumsum([0, *map(len, value)])
            task.scatter_array(self._values, np.frombuffer(b"".join(value), np.uint8), bounds)

    def _list_values(self, task: Task) -> list[bytes]:
        ranges = zip(*task.get_messages(self._values), strict=True)
        return [bytes(task.arena.memory[offset : offset + length]) for offset, length in ranges]
