"""Sends large messages between few pairs of hosts over many connections.

A busy link gives each connection an equal share, so one large message would outlast an all-to-all.
"""

import numpy as np

from shardembed.engine.graph import Graph, Messages, Node
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges, Task


class StripedMessages:
    """Each message is cut into `stripe_count` stripes. All but the first go through a relay."""

    def __init__(
        self, graph: Graph, name: str, sent: Node, messages: Messages, stripe_count: int
    ) -> None:
        """The task of `sent` calls `send_messages`."""
        self.receivers: list[Node] = [
            graph.add_node(name, [sent], messages=messages._replace(detour_index=index))
            for index in range(stripe_count)
        ]

    def send_messages(self, task: Task, ranges: Ranges) -> None:
        count = len(self.receivers)
        bounds = ranges.lengths * np.arange(count + 1)[:, None] // count
        for node, starts, stops in zip(self.receivers, bounds, bounds[1:], strict=False):
            lengths = np.where(ranges.lengths == NO_MESSAGE, NO_MESSAGE, stops - starts)
            task.send_messages(node, Ranges(ranges.offsets + starts, lengths))

    def get_messages(self, task: Task) -> Ranges:
        """Return the whole message from each host. The task must depend on `receivers`."""
        stripes = [task.get_messages(node) for node in self.receivers]
        if len(stripes) == 1:
            return stripes[0]
        offsets, lengths = np.array(stripes).transpose(1, 2, 0)
        ranges = Ranges(np.zeros(len(lengths), np.int64), lengths.sum(axis=1))
        for host in np.flatnonzero(ranges.lengths):
            parts = zip(offsets[host].tolist(), lengths[host].tolist(), strict=True)
            message = task.scope.copy_bytes(
                b"".join(task.arena.memory[offset : offset + length] for offset, length in parts)
            )
            ranges.offsets[host] = task.arena.get_offset(message)
        return ranges
