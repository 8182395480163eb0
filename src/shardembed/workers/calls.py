"""A call of one function in every worker of a host. Each worker has a socket to its agent."""

import os
import pickle
import select
import signal
import socket
import struct
import traceback
from collections.abc import Callable, Collection, Sequence
from typing import Any

from shardembed.errors import ShardembedError, WorkerError
from shardembed.faults import reach_fault_point
from shardembed.system.linux import raise_open_file_limit
from shardembed.workers.serialization import deserialize_value

# The arena range of the serialized function and arguments, and the number of descriptors.
CALL_HEADER = struct.Struct("<3q")
MAX_DESCRIPTORS_PER_MESSAGE = 253
MAX_RESULT_BYTES = 2**16
MAX_ERROR_CHARACTERS = 8000


class WorkerExitError(WorkerError):
    def __init__(self, message: str, pid: int) -> None:
        super().__init__(message)
        self.pid = pid


class WorkerCall:
    """The agent's side. `process_descriptors` has a pidfd for each worker's process ID."""

    def __init__(
        self,
        sockets: list[socket.socket],
        process_descriptors: dict[int, int],
        describe_exit: Callable[[int], str],
    ) -> None:
        self._describe_exit = describe_exit
        self._unfinished = {connection.fileno(): connection for connection in sockets}
        self._pids = {descriptor: pid for pid, descriptor in process_descriptors.items()}
        self.results: list[Any] = []

    @property
    def is_finished(self) -> bool:
        return not self._unfinished

    def wait_for_descriptors(
        self, descriptors: Collection[int], timeout_seconds: float | None = None
    ) -> list[int]:
        """Return those that are readable, or none after the timeout or the last worker's result.

        Raise the first error of a worker.
        """
        poller = select.poll()
        for descriptor in (*self._pids, *self._unfinished, *descriptors):
            poller.register(descriptor, select.POLLIN)
        while self._unfinished:
            ready = [event[0] for event in poller.poll(timeout_seconds and 1000 * timeout_seconds)]
            for descriptor in ready:
                if descriptor in self._pids:
                    pid = self._pids[descriptor]
                    raise WorkerExitError(self._describe_exit(pid), pid)
                if descriptor in self._unfinished:
                    poller.unregister(descriptor)
                    self._receive_result(descriptor)
            if not ready or not set(ready).isdisjoint(descriptors):
                return [descriptor for descriptor in ready if descriptor in descriptors]
        return []

    def _receive_result(self, descriptor: int) -> None:
        try:
            result = pickle.loads(self._unfinished[descriptor].recv(MAX_RESULT_BYTES))
        except (ConnectionError, EOFError):  # The worker's pidfd is about to become readable.
            return
        if isinstance(result, Exception):
            raise result
        self.results.append(result)
        del self._unfinished[descriptor]


def send_call(connection: socket.socket, start: int, stop: int, descriptors: Sequence[int]) -> None:
    try:
        connection.send(CALL_HEADER.pack(start, stop, len(descriptors)))
        for index in range(0, len(descriptors), MAX_DESCRIPTORS_PER_MESSAGE):
            batch = descriptors[index : index + MAX_DESCRIPTORS_PER_MESSAGE]
            socket.send_fds(connection, [b"\0"], batch)
    except OSError as error:
        raise WorkerError(f"a worker process exited or does not respond: {error}") from error


def convert_error(error: Exception) -> Exception:
    """Return an error that fits in a result."""
    if isinstance(error, ShardembedError):
        error.args = (str(error)[:MAX_ERROR_CHARACTERS],)
        return error
    if isinstance(error, MemoryError):
        return WorkerError(f"worker {os.getpid()} is out of memory: {error}")
    return ShardembedError(traceback.format_exc()[-MAX_ERROR_CHARACTERS:])


def serve_calls(context: Any, connection: socket.socket) -> None:
    """Run `function(context, descriptors, *arguments)` for each call, until `connection` closes."""
    raise_open_file_limit()
    while header := connection.recv(CALL_HEADER.size):
        start, stop, descriptor_count = CALL_HEADER.unpack(header)
        descriptors: list[int] = []
        for _ in range(0, descriptor_count, MAX_DESCRIPTORS_PER_MESSAGE):
            descriptors += socket.recv_fds(connection, 1, MAX_DESCRIPTORS_PER_MESSAGE)[1]
        try:
            if len(descriptors) != descriptor_count:
                raise WorkerError(f"a worker cannot open {descriptor_count} more files")
            function, arguments = deserialize_value(context.arena, context.arena.memory[start:stop])
            reach_fault_point(
                "worker.task",
                task=function.__name__,
                worker_index=context.worker_index,
                is_call=True,
            )
            connection.send(pickle.dumps(function(context, descriptors, *arguments)))
        except Exception as error:
            connection.send(pickle.dumps(convert_error(error)))
            while True:  # The call's threads may still use its state. The next fence kills them.
                signal.pause()
        for descriptor in descriptors:
            os.close(descriptor)
