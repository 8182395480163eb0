"""The part of an engine that runs in each worker, around the compiled loop."""

import errno
import functools
import os
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.graph import Node, TaskKernel
from shardembed.engine.kernels import heap, messages, worker_loop
from shardembed.engine.kernels.connections import ERROR_DESCRIPTIONS
from shardembed.engine.kernels.resumption import resume_worker
from shardembed.engine.kernels.scheduler import release_first_instances
from shardembed.engine.kernels.state import CONNECTION, TASK_FINISHED
from shardembed.engine.kernels.tasks import request_agent, retire_iteration
from shardembed.engine.layout import RETIRE_NODE_NAME
from shardembed.engine.task import Task
from shardembed.errors import PeerError, WorkerError
from shardembed.faults import reach_fault_point
from shardembed.jit.checked_calls import get_checked_address
from shardembed.jit.compilation import load_kernel
from shardembed.jit.records import get_function_address
from shardembed.system.addresses import Address
from shardembed.system.threads import set_niceness

# It runs for microseconds, and the links are idle while it waits for a core.
STANDBY_NICENESS = -20


class WorkerSetup(NamedTuple):
    """A worker receives it with the descriptors of DESCRIPTOR_FIELDS and of the connections."""

    nodes: list[Node]
    engine: NDArray[Any]
    node_records: NDArray[Any]
    instances: NDArray[Any]
    workers: list[NDArray[Any]]
    addresses: list[str]


DESCRIPTOR_FIELDS = ("epoll", "wake_event", "request_pipe", "reply_pipe")


def load_engine_kernels() -> None:
    loops = (worker_loop.run_tasks, worker_loop.run_standby_poller, resume_worker)
    for function in (*loops, release_first_instances, request_agent, retire_iteration):
        load_kernel(function, 0)
    integers = np.empty(0, np.int64)
    load_kernel(heap.allocate_block, 0, 0, 0)
    load_kernel(heap.free_blocks, 0, 0)
    load_kernel(messages.send_ranges, 0, 0, integers, integers)
    load_kernel(messages.list_ranges, 0, integers, integers)
    load_kernel(messages.promote_messages, 0, 0, 0)
    load_kernel(messages.raise_arrival_times, 0, integers)
    load_kernel(messages.add_to_field, 0, 0, 0)


def get_run_kernel(node: Node) -> Any:
    if isinstance(node.action, TaskKernel):
        return node.action.run
    if isinstance(node.action, str):
        return request_agent
    return retire_iteration if node.name == RETIRE_NODE_NAME else None


def link_kernels(setup: WorkerSetup) -> None:
    """Every worker writes the same addresses, since the kernels were loaded before the fork."""

    @functools.cache
    def locate_kernel(function: Any, get_address: Callable[[Any], int]) -> int:
        assert function.signatures, f"the worker template has not loaded {function.__name__}"
        return get_address(function)

    for node, record in zip(setup.nodes, setup.node_records, strict=True):
        if function := get_run_kernel(node):
            record["run_function"] = locate_kernel(function, get_function_address)
        if isinstance(node.action, TaskKernel):
            record["count_function"] = locate_kernel(node.action.count_tasks, get_checked_address)


def build_connection_error(task: Task, connection: Address, addresses: list[str]) -> Exception:
    host, code = (task.read_field(connection, CONNECTION, name) for name in ("host_index", "error"))
    if code == errno.ENOMEM:
        return MemoryError(f"no memory is left for a frame from host {host}")
    reason = ERROR_DESCRIPTIONS.get(code) or os.strerror(code)
    return PeerError(f"the connection to host {host} at {addresses[host]} failed: {reason}", host)


def run_claimed_task(task: Task, node: Node, worker_address: Address) -> int:
    reach_fault_point("worker.task_claimed", task=node.name)
    task.set_resumable(False)
    reach_fault_point("worker.task", task=node.name, worker_index=task.context.worker_index)
    if not callable(node.action):
        return get_run_kernel(node)(worker_address)
    if (result := node.action(task)) is not None:
        task.store_result(result)
    return TASK_FINISHED


def run_engine(context: Any, descriptors: list[int], setup: WorkerSetup) -> None:
    """Run tasks until the agent stops the engine. `context` is passed on to Python tasks.

    If an earlier process has used this worker's record, continue its work.
    """
    sockets = np.array(descriptors[len(DESCRIPTOR_FIELDS) :], np.int64)

    def bind_record(record: NDArray[Any]) -> Address:
        for name, descriptor in zip(DESCRIPTOR_FIELDS, descriptors, strict=False):
            record[name] = descriptor
        record["descriptors"], record["scratch"] = sockets.ctypes.data, context.scratch
        record["start_time"] = time.monotonic_ns()
        if is_replacement:
            resume_worker(Address(record.ctypes.data))
        return Address(record.ctypes.data)

    def run_standby_poller() -> None:
        set_niceness(STANDBY_NICENESS)
        worker_loop.run_standby_poller(bind_record(setup.workers[-1]))

    link_kernels(setup)
    # Compiled tasks reach the point "worker.task" only while a handler sets this flag.
    reach_fault_point("worker.engine", returns_every_task=setup.engine["returns_every_task"])
    worker = setup.workers[context.worker_index]
    is_replacement = bool(worker["scratch"][0])
    address, task_result = bind_record(worker), worker["task_result"]
    task = Task(context, address, Address(setup.instances.ctypes.data))
    standby_poller = threading.Thread(target=run_standby_poller, daemon=True)
    if context.worker_index == 0:
        if not is_replacement:
            release_first_instances(address)
        if len(sockets):
            standby_poller.start()
    if worker["instance"][0]:
        task_result[0] = run_claimed_task(task, setup.nodes[task.load_claim()], address)
    while (reason := worker_loop.run_tasks(address)) != worker_loop.ENGINE_ENDED:
        node = setup.nodes[task.load_claim()]
        if reason == worker_loop.PYTHON_TASK:
            task_result[0] = run_claimed_task(task, node, address)
        elif task_result[0] and isinstance(node.action, TaskKernel):
            raise node.action.build_error(task.iteration, ~int(task_result[0]))
        else:
            raise WorkerError(f"the task {node.name} ran out of memory or lost its agent")
    if connection := int(setup.engine["failed_connection"][0]):
        raise build_connection_error(task, Address(connection), setup.addresses)
    if standby_poller.is_alive():
        standby_poller.join()
