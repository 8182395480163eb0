"""The entry point of a host's template process, and the loop of the workers that it forks."""

import gc
import os
import pickle
import signal
import socket
import sys
import time
import traceback
from multiprocessing import reduction
from multiprocessing.connection import Connection

from shardembed.errors import ShardembedError, WorkerError
from shardembed.faults import reach_fault_point
from shardembed.models.runner import DenseRunner
from shardembed.system.arena import Arena
from shardembed.training.kernel_loading import load_task_kernels
from shardembed.training.model_check import describe_model_before_fork, exit_with_parent
from shardembed.training.tasks import WorkerContext
from shardembed.workers.task_protocol import (
    RESULT_HEADER,
    TASK_TIMES,
    WAKE_MESSAGE,
    get_task_slots,
    worker_arenas,
)
from shardembed.workers.task_queue import claim_task, finish_task

MAX_ERROR_CHARACTERS = 8000
# The agent's short bursts keep the links and all workers busy, so it must be able to preempt them.
NICENESS = 10


def run_task(context: WorkerContext, index: int, call: memoryview) -> object:
    """Return the task's result or error."""
    function, arguments = pickle.loads(call)
    reach_fault_point("worker.task", task=function.__name__, worker_index=context.worker_index)
    try:
        return function(context, index, *arguments)
    except ShardembedError as error:
        return type(error)(str(error)[:MAX_ERROR_CHARACTERS])
    except MemoryError as error:
        return WorkerError(f"worker {os.getpid()} is out of memory: {error}")
    except Exception:
        return ShardembedError(traceback.format_exc()[-MAX_ERROR_CHARACTERS:])


def run_tasks(context: WorkerContext, slot_offset: int, task_socket: socket.socket) -> None:
    """Run the tasks of the queue that all workers share, until the agent closes `task_socket`."""
    memory, slots = context.arena.memory, get_task_slots(context.arena, slot_offset)
    while True:
        slot, index, start, stop = claim_task(slots)
        if slot < 0:
            if not task_socket.recv(len(WAKE_MESSAGE)):
                return
            continue
        start_time, start_counter = time.time(), time.perf_counter()
        if (result := run_task(context, index, memory[start:stop])) is not None:
            task_socket.send(RESULT_HEADER.pack(slot) + pickle.dumps(result))
        seconds = time.perf_counter() - start_counter
        TASK_TIMES.pack_into(memory, stop + index * TASK_TIMES.size, start_time, seconds)
        if finish_task(slots, slot):
            task_socket.send(RESULT_HEADER.pack(slot))


def fork_worker(
    context: WorkerContext, index: int, slot_offset: int, descriptor: int, control: Connection
) -> int:
    template_pid = os.getpid()
    if pid := os.fork():
        return pid
    try:
        control.close()
        exit_with_parent(template_pid)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        os.nice(NICENESS)
        context.worker_index = index
        run_tasks(context, slot_offset, socket.socket(fileno=descriptor))
    finally:
        os._exit(0)


def run_template(control: Connection, arena: Arena) -> None:
    """Prepare the model, then fork workers on request. They are killed when this process exits."""
    job = control.recv()
    load_task_kernels()
    try:
        runner = DenseRunner(job)
        description = describe_model_before_fork(runner)
    except ShardembedError as error:
        control.send(error)
        return
    control.send((description, runner.get_initial_values()))
    context = WorkerContext(arena, runner)
    gc.freeze()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps exited workers.
    while True:
        (worker_count, slot_offset), descriptor = control.recv(), reduction.recv_handle(control)
        control.send(
            [
                fork_worker(context, index, slot_offset, descriptor, control)
                for index in range(worker_count)
            ]
        )
        os.close(descriptor)


def main() -> None:
    # A scheduler signals all processes of a job, and the agent needs its workers to commit.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    agent_pid, control_descriptor, arena_descriptor = map(int, sys.argv[1:])
    exit_with_parent(agent_pid)
    worker_arenas.append(Arena(arena_descriptor))
    try:
        run_template(Connection(control_descriptor), worker_arenas[0])
    except (EOFError, ConnectionError):  # The agent or the model check has exited.
        os._exit(0)


if __name__ == "__main__":
    main()
