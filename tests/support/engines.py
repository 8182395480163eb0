"""Engines whose workers are forks of the test process, without a model."""

import contextlib
import gc
import multiprocessing
import socket
import threading
import types

import numpy as np

from shardembed.engine.engine import Engine
from shardembed.engine.graph import Graph, Messages
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges
from shardembed.engine.worker import load_engine_kernels
from shardembed.system.arena import Arena, Scope
from shardembed.system.linux import open_pidfd
from shardembed.workers.calls import serve_calls
from shardembed.workers.pool import WorkerPool
from tests.support.mesh import connect_meshes


class ForkedPool(WorkerPool):
    def __init__(self, arena, worker_count):
        load_engine_kernels()
        self.arena, self.arena_address, self.worker_count = arena, arena.address, worker_count
        self._lock, self._call, self._call_scope = threading.RLock(), None, Scope(arena)
        self._worker_sockets, self.worker_descriptors, self._exit_statuses = [], {}, {}
        self._processes = {}
        for index in range(worker_count):
            own_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
            context = types.SimpleNamespace(arena=arena, worker_index=index, scratch=0)
            process = multiprocessing.get_context("fork").Process(
                target=serve_calls, args=(context, worker_end), daemon=True
            )
            process.start()
            worker_end.close()
            self._processes[process.pid] = process
            self._worker_sockets.append(own_end)
            self.worker_descriptors[process.pid] = open_pidfd(process.pid)

    def fence_workers(self):
        assert self.is_idle

    def _reap_worker(self, pid):
        self._processes[pid].join()
        return self._processes[pid].exitcode

    def close(self):
        self._kill_workers()


@contextlib.contextmanager
def fork_pools(host_count, worker_count):
    """Call this before any socket exists that the workers must not inherit."""
    gc.collect()  # The address space has room for few arenas.
    arena = Arena()
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(contextlib.closing(ForkedPool(arena, worker_count)))
            for _ in range(host_count)
        ]


@contextlib.contextmanager
def start_engines(graphs, worker_count=2, routes=("host",), **options):
    """Yield one engine per graph, and their meshes and pools."""
    with (
        fork_pools(len(graphs), worker_count) as pools,
        connect_meshes(len(graphs), routes, **options) as meshes,
        contextlib.ExitStack() as stack,
    ):
        engines = [
            stack.enter_context(contextlib.closing(Engine([graph], pool, mesh, Scope(pool.arena))))
            for graph, pool, mesh in zip(graphs, pools, meshes, strict=True)
        ]
        yield engines, meshes, pools


class MessageGraph(Graph):
    """Each iteration sends the given bytes to each host, and returns those that arrive."""

    def __init__(self, route="host", is_all_to_all=False, is_background=False):
        super().__init__(open_iteration_count=6)
        self.input = self.add_node("input", action="input")
        self.input.add_dependencies(self.input.get_earlier())
        sent = self.add_node("send", [self.input], self.send_payloads)
        messages = Messages(0, route, 0, is_all_to_all=is_all_to_all, is_background=is_background)
        self.received = self.add_node("receive", [sent], self.list_payloads, messages=messages)
        output = self.add_node("output", [self.received], "output")
        output.add_dependencies(output.get_earlier())

    def send_payloads(self, task):
        payloads, source_count = task.get_result(self.input)
        copies = [task.scope.copy_bytes(payload or b"") for payload in payloads]
        offsets = np.array([task.arena.get_offset(copy) for copy in copies])
        lengths = np.array([NO_MESSAGE if each is None else len(each) for each in payloads])
        task.expect_messages(self.received, source_count)
        task.send_messages(self.received, Ranges(offsets, lengths))

    def list_payloads(self, task):
        ranges = zip(*task.get_messages(self.received), strict=True)
        return [bytes(task.arena.memory[offset : offset + length]) for offset, length in ranges]

    def start_exchange(self, engine, payloads, source_count):
        engine.finish_request(engine.take_request("input"), (payloads, source_count))

    def finish_exchange(self, engine):
        request = engine.take_request("output")
        payloads = engine.get_result(self.received, request.iteration)
        engine.finish_request(request)
        return payloads
