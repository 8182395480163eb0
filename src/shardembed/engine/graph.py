"""The description of a task graph.

A graph runs once per iteration, and its iterations overlap. A node is released when all its
dependencies have finished and all its messages have arrived. Its tasks then run in parallel. All
hosts build graphs with the same nodes, so a message names its receiver by index.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, NamedTuple, NewType

from numpy.typing import NDArray
from typing_extensions import TypeVar

from shardembed.config.job import Route
from shardembed.engine.kernels.state import ARGUMENT_COUNT, PRIORITIES_PER_ITERATION, SLOT_COUNT
from shardembed.system.addresses import Address

# Names a record that a Python task of each iteration passes to task kernels.
Argument = NewType("Argument", int)

# What the task of a node returns, or what the agent stores as its result.
Result = TypeVar("Result", covariant=True, default=object)

# For tasks that take microseconds, and release others.
URGENT_PRIORITY = -SLOT_COUNT * PRIORITIES_PER_ITERATION


def advance_priority(priority: int, iteration_count: int) -> int:
    """Return the priority that competes with `priority` of `iteration_count` iterations earlier."""
    return priority - iteration_count * PRIORITIES_PER_ITERATION


class TaskKernel(NamedTuple):
    """Compiled tasks. `engine.kernels.tasks` has what they can call."""

    run: Callable[[Address], int]  # From the address of a WORKER to a task result.
    count_tasks: Callable[[Address], int]  # From the address of an INSTANCE. It must not block.
    settings: NDArray[Any]  # One record in the arena.
    build_error: Callable[[int, int], Exception]  # From the iteration and a failure's detail.
    # Whether small frames stay queued during these tasks, because more follow for the same hosts.
    batches_frames: bool = False


class Messages(NamedTuple):
    """The messages that a node receives in each iteration."""

    source_count: int
    route: Route
    priority: int
    # Whether a message stays queued until another frame is sent through the same connection.
    is_deferred: bool = False
    # Whether every host sends one to every other. A relay of the grid then forwards them together.
    is_all_to_all: bool = False
    # Whether its frames yield the link to all others, until `Graph.add_promotion` ends that.
    is_background: bool = False
    # If not 0, it selects a relay for each pair of hosts. Needs the connections of the host route.
    detour_index: int = 0
    # The hosts that send them, if it is always the same subset. Only the monitor reads this.
    sources: Sequence[int] = ()


class Dependency(NamedTuple):
    node: Node
    distance: int = 0
    flag_mask: int = 0
    flag_value: int = 0
    source_count: int = 0


@dataclass(eq=False)
class Node(Generic[Result]):
    name: str
    # A function receives a `Task`. A string names a queue of the agent. None is a barrier.
    action: TaskKernel | Callable[[Any], Result] | str | None
    priority: int
    task_count: int
    messages: Messages | None
    dependencies: list[Dependency] = field(default_factory=list)
    is_join: bool = False
    index: int = -1  # In its engine.

    def __getstate__(self) -> dict[str, Any]:
        """Workers need no dependencies, whose depth would exceed the recursion limit of pickle."""
        return self.__dict__ | {"dependencies": []}

    def add_dependencies(self, *dependencies: Node | Dependency) -> None:
        self.dependencies += [
            Dependency(item) if isinstance(item, Node) else item for item in dependencies
        ]

    def list_receivers(self) -> list[Node]:
        """Return this node if it has messages. For a barrier, return those of its dependencies."""
        if self.messages or self.action:
            return [self] if self.messages else []
        return [node for item in self.dependencies for node in item.node.list_receivers()]

    def get_earlier(self, iteration_count: int = 1) -> Dependency:
        """Return a dependency on an earlier iteration. Before the first one, it is satisfied."""
        return Dependency(self, iteration_count)

    def get_later(self) -> Dependency:
        """Return a dependency on the next iteration. In the last one, it is never satisfied."""
        return Dependency(self, -1)

    def get_arrivals(self, source_count: int) -> Dependency:
        """Return a dependency on the frames with the frame counts of `source_count` messages."""
        assert self.messages and 0 < source_count <= self.messages.source_count
        return Dependency(self, source_count=source_count)

    def get_branch(self, flag: int, is_set: bool) -> Dependency:
        """Return a dependency that is never satisfied if `flag` has the other value at its end."""
        return Dependency(self, 0, flag, flag * is_set)


def promote_messages(receivers: list[Node], task: Any) -> None:
    for node in receivers:
        task.promote_messages(node)


class Graph:
    """Its first node waits while `open_iteration_count` earlier iterations are unfinished.

    Each iteration must receive a message from every other host, which bounds their lead.
    """

    def __init__(self, open_iteration_count: int) -> None:
        assert 2 * open_iteration_count < SLOT_COUNT - 1
        self.open_iteration_count = open_iteration_count
        self.nodes: list[Node] = []
        self._argument_count = self._flag_count = 0

    def add_node(
        self,
        name: str,
        dependencies: Iterable[Node | Dependency] = (),
        action: TaskKernel | Callable[[Any], Result] | str | None = None,
        *,
        priority: int = URGENT_PRIORITY,
        task_count: int = 1,
        messages: Messages | None = None,
    ) -> Node[Result]:
        """Of the ready tasks of one iteration, that with the lowest `priority` runs first."""
        node = Node(name, action, priority, task_count * (action is not None), messages)
        node.add_dependencies(*dependencies)
        self.nodes.append(node)
        return node

    def add_join(self, name: str, *branches: Node | Dependency) -> Node:
        """Add a barrier after `branches`, of which exactly one is taken in each iteration."""
        node = self.add_node(name, branches)
        node.is_join = True
        return node

    def add_promotion(self, received: Node, dependencies: Iterable[Node | Dependency]) -> Node:
        """After `dependencies`, stop holding this host's background frames for `received`."""
        action = functools.partial(promote_messages, received.list_receivers())
        return self.add_node("promote_messages", dependencies, action)

    def create_argument(self) -> Argument:
        self._argument_count += 1
        assert self._argument_count <= ARGUMENT_COUNT
        return Argument(self._argument_count - 1)

    def create_flag(self) -> int:
        self._flag_count += 1
        return 1 << self._flag_count

    def list_unconditional_nodes(self) -> list[Node]:
        """Return the nodes that run in every iteration."""
        conditional: set[Node] = set()
        for node in self.nodes:
            if not node.is_join and any(
                item.flag_mask or item.node in conditional for item in node.dependencies
            ):
                conditional.add(node)
        return [node for node in self.nodes if node not in conditional]
