"""The worker processes of one host.

A template process imports PyTorch, builds the model and loads the kernels once, and then forks the
workers. They share its memory, and replacing them takes milliseconds instead of seconds.
"""

import contextlib
import os
import select
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import reduction
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.errors import WorkerError
from shardembed.models.layout import ModelConstants, ModelDescription
from shardembed.models.user_modules.environment import get_worker_environment
from shardembed.system.addresses import Address
from shardembed.system.arena import Arena, Scope
from shardembed.system.linux import open_pidfd, send_pidfd_signal
from shardembed.workers.calls import WorkerCall, send_call
from shardembed.workers.serialization import serialize_value
from shardembed.workers.template_requests import (
    CheckMasksRequest,
    CompareConstantsRequest,
    ForkRequest,
    ReapRequest,
    SelectExecutionRequest,
    describe_exit_status,
)

FORK_TIMEOUT_SECONDS = 20.0
REAP_TIMEOUT_SECONDS = 5.0


class WorkerPool:
    def __init__(
        self,
        job: Job,
        arena: Arena,
        worker_count: int,
        on_worker_started: Callable[[int], None],
        awaits_job: bool = False,
    ) -> None:
        """With `awaits_job`, the template only imports its modules until `set_job` is called."""
        self.arena, self.worker_count = arena, worker_count
        self._job, self._on_worker_started = job, on_worker_started
        self._lock = threading.RLock()
        self._is_closed = False
        self._awaits_job = awaits_job
        self._description: ModelDescription | None
        self._model_error: Exception | None = None
        # The request that a new template must repeat, and the reply that it must give.
        self._selection: tuple[SelectExecutionRequest, str] | None = None
        # By index. A pidfd becomes readable when its process exits, and ignores a reused PID.
        self.worker_descriptors: dict[int, int] = {}
        # Of the reaped workers in `worker_descriptors`. None if the template did not report it.
        self._exit_statuses: dict[int, int | None] = {}
        self._has_crashed = False
        self._worker_sockets: list[socket.socket] = []
        self._call: WorkerCall | None = None
        self._call_request: tuple[int, int, list[int]]
        self._call_scope = Scope(arena)
        self.arena_address = Address(0)  # In the workers.
        # The template is killed when the thread that started it exits, so no caller's thread may.
        self._parent_thread = ThreadPoolExecutor(1, "template-parent")
        self._start_template()

    def set_job(self, job: Job) -> None:
        """Only the first call has an effect. `job` must keep the `get_worker_environment`."""
        with self._lock:
            if self._awaits_job and not self._is_closed:
                self._job, self._awaits_job = job, False
                self._job_sender.start()

    def describe_model(self) -> ModelDescription:
        """Wait until the workers are running, and return what they report about the model."""
        with self._lock:
            if self._description is None:
                description, self._initial_values, self.arena_address = self._receive_reply()
                if (
                    self._selection
                    and self._call_template(self._selection[0]) != self._selection[1]
                ):
                    raise WorkerError("a new worker template has compiled another program")
                self._description = description
            if not self.worker_descriptors:
                for index in range(self.worker_count):
                    self._fork_worker(index)
            return self._description

    def select_execution(self, sample_count: int) -> str:
        """Give the workers a compiled program if an epoch of `sample_count` samples selects one.

        Return a hash of its results, or "" without one.
        """
        if not self._job.model.may_compile:
            return ""
        with self._lock:
            self.describe_model()
            fingerprint: str = self._call_template(request := SelectExecutionRequest(sample_count))
            if fingerprint:
                self._selection = request, fingerprint
                self._kill_workers()
                self.describe_model()
            return fingerprint

    def get_initial_dense_values(self) -> NDArray[np.float32]:
        self.describe_model()
        return self._initial_values

    def find_changed_constants(
        self, constants: ModelConstants | None, hashes: dict[str, str]
    ) -> list[str]:
        """Return the paths of the model's constants that differ from a commit's before 0.5.0."""
        paths: list[str] = self._query_model(CompareConstantsRequest(constants, hashes))
        return paths

    def check_loaded_masks(self, values: NDArray[np.float32]) -> None:
        """Raise InvalidJobError if the graphs do not apply to a warm start's dense `values`."""
        self._query_model(CheckMasksRequest(values))

    def _query_model(self, request: object) -> Any:
        with self._lock:
            try:
                self.describe_model()
                return self._call_template(request)
            except WorkerError:
                self.fence_workers()  # The caller's next attempt needs a new template.
                raise

    def get_worker_pids(self) -> list[int]:
        return list(self.worker_descriptors)

    @property
    def is_idle(self) -> bool:
        return self._call is None or self._call.is_finished

    def start_call(
        self, function: Callable[..., object], descriptors: list[int], *arguments: object
    ) -> WorkerCall:
        """Run `function(context, descriptors, *arguments)` in every worker. All must be idle."""
        with self._lock:
            assert self.is_idle
            if not self._worker_sockets:
                raise WorkerError("the worker processes have exited")
            self._call_scope.free()
            call = self._call_scope.copy_bytes(serialize_value(self.arena, (function, arguments)))
            self._call = WorkerCall(
                self._worker_sockets, self.worker_descriptors, self._describe_exit
            )
            start = self.arena.get_offset(call)
            self._call_request = (start, start + len(call), descriptors)
            for connection in self._worker_sockets:
                send_call(connection, *self._call_request)
            return self._call

    def replace_worker(self, pid: int) -> WorkerCall | None:
        """If SIGKILL has ended the worker `pid`, let a new one run the current call with its index.

        Return the object that stands for that call from now on.
        """
        with self._lock:
            if pid not in self.worker_descriptors or self._reap_worker(pid) != -signal.SIGKILL:
                return None
            pids = self.get_worker_pids()
            index = pids.index(pid)
            os.close(self.worker_descriptors.pop(pid))
            del self._exit_statuses[pid]
            try:
                self._fork_worker(index)
            except WorkerError:
                self._kill_workers()
                raise
            pids[index] = self.get_worker_pids()[-1]
            self.worker_descriptors = {each: self.worker_descriptors[each] for each in pids}
            self._call = WorkerCall(
                self._worker_sockets, self.worker_descriptors, self._describe_exit
            )
            send_call(self._worker_sockets[index], *self._call_request)
            return self._call

    def end_call(self) -> None:
        """Kill the workers if any still runs a call or has exited. A fence replaces them."""
        with self._lock:
            poller = select.poll()
            for descriptor in self.worker_descriptors.values():
                poller.register(descriptor, select.POLLIN)
            if not self.is_idle or poller.poll(0):
                self._kill_workers()

    def collect_crash(self) -> bool:
        """Return whether a worker has ended, since the last call, by anything but SIGKILL.

        Such a worker may have written to any address of the arena.
        """
        with self._lock:
            has_crashed, self._has_crashed = self._has_crashed, False
            return has_crashed

    def fence_workers(self) -> None:
        """Return when no worker runs a call, and all workers are alive."""
        with self._lock:
            self.end_call()
            try:
                self.describe_model()
            except WorkerError:  # The template has exited or hangs.
                self._stop_template()
                if self._is_closed:
                    raise
                self._start_template()
                self.describe_model()

    def close(self) -> None:
        self._is_closed = True
        self._template.kill()  # Unblocks a thread that holds the lock.
        with self._lock:
            self._stop_template()
            self._parent_thread.shutdown()

    def _start_template(self) -> None:
        own_end, template_end = socket.socketpair()
        descriptors = (template_end.fileno(), self.arena.descriptor)
        arguments = map(str, (os.getpid(), *descriptors))
        with template_end:
            self._template = self._parent_thread.submit(
                subprocess.Popen,
                [sys.executable, "-P", "-m", "shardembed.training.template_main", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=2,  # Standard output carries only the summary, even if the model prints.
                env=os.environ | get_worker_environment(self._job),
                pass_fds=descriptors,
                process_group=0,  # Ctrl-C reaches only the agent, which commits first.
            ).result()
        self._connection = Connection(own_end.detach())
        self._description = None
        self._job_sender = threading.Thread(target=self._send_job, args=(self._connection,))
        if not self._awaits_job:
            self._job_sender.start()

    def _send_job(self, connection: Connection) -> None:
        with contextlib.suppress(OSError):  # `_receive` reports a template that has exited.
            connection.send(self._job)

    def _stop_template(self) -> None:
        self._kill_workers()
        self._template.kill()
        self._template.wait()
        if self._job_sender.is_alive():
            self._job_sender.join()
        self._connection.close()

    def _call_template(self, request: object) -> Any:
        with contextlib.suppress(OSError):  # `_receive_reply` reports an exited template.
            self._connection.send(request)
        return self._receive_reply()

    def _receive_reply(self, timeout: float | None = None) -> Any:
        if self._model_error is not None:
            raise self._model_error
        try:
            if not self._connection.poll(timeout):
                raise WorkerError(f"the worker template did not answer within {timeout} s")
            reply = self._connection.recv()
        except (EOFError, OSError) as error:
            raise WorkerError("the worker template process exited") from error
        if isinstance(reply, Exception):
            self._model_error = reply
            raise reply
        return reply

    def _fork_worker(self, index: int) -> None:
        try:
            own_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
            for replaced in self._worker_sockets[index : index + 1]:
                replaced.close()
            self._worker_sockets[index : index + 1] = [own_end]
            with worker_end:
                self._connection.send(ForkRequest(index))
                reduction.send_handle(self._connection, worker_end.fileno(), self._template.pid)
            pid = self._receive_reply(FORK_TIMEOUT_SECONDS)
            self.worker_descriptors[pid] = open_pidfd(pid)
            self._on_worker_started(pid)
        except OSError as error:
            raise WorkerError(f"cannot start {self.worker_count} workers: {error}") from error

    def _describe_exit(self, pid: int) -> str:
        with self._lock:
            is_fenced = pid not in self.worker_descriptors
            status = -signal.SIGKILL if is_fenced else self._reap_worker(pid)
        return f"worker process {pid} {describe_exit_status(status)}"

    def _reap_worker(self, pid: int) -> int | None:
        """Return the exit status of a worker that has exited, as `subprocess` does, or None."""
        if pid not in self._exit_statuses:
            try:
                self._connection.send(ReapRequest(pid))
                status = self._receive_reply(REAP_TIMEOUT_SECONDS)
            except (OSError, WorkerError):
                status = None
                self._template.kill()  # Its late reply would answer another request.
                self._template.wait()
            self._exit_statuses[pid] = status
            self._has_crashed |= status != -signal.SIGKILL
        return self._exit_statuses[pid]

    def _kill_workers(self) -> None:
        """Kill all workers and wait until they can no longer write to shared memory."""
        descriptors, self.worker_descriptors = self.worker_descriptors, {}
        for descriptor in descriptors.values():
            with contextlib.suppress(ProcessLookupError):
                send_pidfd_signal(descriptor, signal.SIGKILL)
        for pid, descriptor in descriptors.items():
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll()
            os.close(descriptor)
            self._reap_worker(pid)
        self._exit_statuses.clear()
        while self._worker_sockets:
            self._worker_sockets.pop().close()
        self._call = None
