"""What a Python task can ask of the engine."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from shardembed.engine.graph import Argument, Node, Result
from shardembed.engine.kernels import heap, messages
from shardembed.engine.kernels.frames import MAX_PAYLOAD_BYTES
from shardembed.engine.kernels.state import ENGINE, INSTANCE, SLOT, SLOT_COUNT, WORKER
from shardembed.errors import InvalidJobError, PeerError
from shardembed.system.addresses import Address
from shardembed.system.arena import Arena, Scope
from shardembed.workers.serialization import deserialize_value, serialize_value

CACHED_RESULT_COUNT = 64


class Ranges(NamedTuple):
    """One range of the arena per host."""

    offsets: NDArray[np.int64]
    lengths: NDArray[np.int64]


def get_field_offset(dtype: Any, name: str) -> int:
    return dtype.fields[name][1]


def create_record(scope: Scope, dtype: np.dtype, **fields: int | NDArray[Any]) -> NDArray[Any]:
    """Return one record in the arena. An array, which must be there too, becomes its offset."""
    record = scope.create_zeros(dtype, 1)
    for name, value in fields.items():
        record[name] = scope.arena.get_offset(value) if isinstance(value, np.ndarray) else value
    return record


class HeapScope(Scope):
    """Blocks of the workers' heap, in the list at the address `block_list`."""

    def __init__(
        self, arena: Arena, engine: Address, block_list: Address, child_list: Address
    ) -> None:
        self.arena, self._engine = arena, engine
        self._block_list, self._child_list = block_list, child_list

    def create_child(self) -> "HeapScope":
        """Return the worker's scope for temporary arrays, which the caller must free."""
        return HeapScope(self.arena, self._engine, self._child_list, Address(0))

    def create_array(self, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        byte_count = int(math.prod(shape)) * np.dtype(dtype).itemsize
        if not (address := heap.allocate_block(self._engine, byte_count, self._block_list)):
            raise MemoryError("the heap of the workers is full")
        return self.arena.get_array(self.arena.convert_address(Address(address)), dtype, *shape)

    def free(self) -> None:
        heap.free_blocks(self._engine, self._block_list)


class Task:
    """The task that a worker has claimed. Nodes are those of the task's iteration.

    A value that the task returns becomes the result of its node. That value and the arrays of
    `scope` last until the iteration ends. A task may change only nodes that depend on it.
    """

    def __init__(self, context: Any, worker: Address, instances: Address) -> None:
        self.context, self.arena = context, context.arena
        self._worker, self._instances = worker, instances
        self._words = self.arena.memory.cast("q")
        self._engine = self.read_address(worker, WORKER, "engine")
        self._host_count = self.read_field(self._engine, ENGINE, "host_count")
        self._results: dict[tuple[int, int], Any] = {}

    def load_claim(self) -> int:
        """Become the task that the worker has just claimed, and return the index of its node."""
        self._instance = self.read_address(self._worker, WORKER, "instance")
        self._slot = self.read_address(self._instance, INSTANCE, "slot")
        self.index = self.read_field(self._worker, WORKER, "task")
        self.iteration = self.read_field(self._slot, SLOT, "iteration")
        return (self._instance - self._instances) // (SLOT_COUNT * INSTANCE.itemsize)

    @property
    def scope(self) -> Scope:
        return HeapScope(
            self.arena,
            self._engine,
            Address(self._slot + get_field_offset(SLOT, "blocks")),
            Address(self._worker + get_field_offset(WORKER, "temporary_blocks")),
        )

    @property
    def worker_address(self) -> Address:
        return self._worker

    def read_address(self, address: Address, dtype: np.dtype, name: str) -> Address:
        return Address(self.read_field(address, dtype, name))

    def read_field(self, address: Address, dtype: np.dtype, name: str) -> int:
        return self._words[(address - self.arena.address + get_field_offset(dtype, name)) >> 3]

    def set_resumable(self, is_resumable: bool) -> Address:
        """Like `state.set_task_resumable`. Return the address of the task's progress."""
        field = self._worker + get_field_offset(WORKER, "is_task_resumable")
        self._words[(field - self.arena.address) >> 3] = is_resumable
        return self.read_address(self._worker, WORKER, "task_progress")

    def store_result(self, value: object) -> None:
        content = self.scope.copy_bytes(serialize_value(self.arena, value))
        self._add_to_instance(self._instance, "result", self.arena.get_offset(content))
        self._add_to_instance(self._instance, "result_bytes", len(content))

    def get_result(self, node: Node[Result]) -> Result:
        """Return the result of a node on which this task depends, directly or not."""
        return self._load_result(node, self.iteration)

    def get_later_result(self, node: Node[Result]) -> Result:
        """Return a result of the next iteration. This task must depend on `node.get_later()`."""
        return self._load_result(node, self.iteration + 1)

    def _load_result(self, node: Node, iteration: int) -> Any:
        if (key := (node.index, iteration)) not in self._results:
            if len(self._results) == CACHED_RESULT_COUNT:
                del self._results[next(iter(self._results))]
            instance = self._locate_instance(node, iteration - self.iteration)
            start = self.read_field(instance, INSTANCE, "result")
            stop = start + self.read_field(instance, INSTANCE, "result_bytes")
            self._results[key] = deserialize_value(self.arena, self.arena.memory[start:stop])
        return self._results[key]

    def get_messages(self, node: Node) -> Ranges:
        """Return the 64-byte-aligned message from each host. It is empty if the host sent none."""
        ranges = Ranges(*np.zeros((2, self._host_count), np.int64))
        if (host := messages.list_ranges(self._locate_instance(node), *ranges)) >= 0:
            raise PeerError(f"the message of host {host} for {node.name} arrived twice", host)
        return ranges

    def get_arrival_times(self, nodes: list[Node]) -> NDArray[np.int64]:
        """Return the `time.monotonic_ns()` of each host's last frame for `nodes`, or 0."""
        times = np.zeros(self._host_count, np.int64)
        for node in nodes:
            messages.raise_arrival_times(self._locate_instance(node), times)
        return times

    def send_messages(self, node: Node, ranges: Ranges) -> None:
        """Send each host, this one too, a copy of its range unless its length is NO_MESSAGE."""
        if (byte_count := ranges.lengths.max()) > MAX_PAYLOAD_BYTES:
            raise InvalidJobError(
                f"One step sends {byte_count} bytes of samples or requests to one host, and the "
                f"limit is {MAX_PAYLOAD_BYTES}. Add hosts, or lower training.batch_size."
            )
        messages.send_ranges(self._worker, node.index, *ranges)

    def scatter_array(self, node: Node, values: NDArray[Any], bounds: NDArray[np.int64]) -> None:
        """Send `values[bounds[h] : bounds[h + 1]]` to each host `h`."""
        offsets = self.arena.get_offset(values) + values.itemsize * bounds
        self.send_messages(node, Ranges(offsets[:-1], np.diff(offsets)))

    def broadcast_array(self, node: Node, values: NDArray[Any]) -> None:
        offsets = np.full(self._host_count, self.arena.get_offset(values))
        self.send_messages(node, Ranges(offsets, np.full(self._host_count, values.nbytes)))

    def expect_messages(self, node: Node, source_count: int) -> None:
        """Make `node` wait for `source_count` more messages than its description says."""
        self._add_to_instance(self._locate_instance(node), "source_count", -source_count)

    def promote_messages(self, node: Node) -> None:
        """Send this host's background frames for `node` like other frames from now on."""
        messages.promote_messages(self._worker, node.index, self.iteration)

    def add_tasks(self, node: Node, task_count: int) -> None:
        self._add_to_instance(self._locate_instance(node), "task_count", task_count)

    def set_flag(self, flag: int) -> None:
        """Set a flag that is not set yet."""
        messages.add_to_field(self._engine, self._slot + get_field_offset(SLOT, "flags"), flag)

    def set_argument(self, argument: Argument, record: NDArray[Any]) -> None:
        offset = self.read_field(self._slot, SLOT, "arguments") - self.arena.address
        self._words[offset // 8 + argument] = self.arena.address + self.arena.get_offset(record)

    def _locate_instance(self, node: Node, distance: int = 0) -> Address:
        index = node.index * SLOT_COUNT + (self.iteration + distance) % SLOT_COUNT
        return Address(self._instances + index * INSTANCE.itemsize)

    def _add_to_instance(self, instance: Address, name: str, value: int) -> None:
        messages.add_to_field(self._engine, instance + get_field_offset(INSTANCE, name), value)
