"""Compiles graphs into the records of `engine.kernels.state`."""

import functools
import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from shardembed.config.job import Route
from shardembed.engine.graph import Graph, Node, TaskKernel
from shardembed.engine.kernels import state
from shardembed.engine.kernels.connections import IO_VECTOR, IO_VECTOR_COUNT, STAGING_BYTES
from shardembed.engine.kernels.frames import BLOCK_BYTES, FRAME_BYTES, HEADER_BYTES
from shardembed.engine.kernels.heap import SIZE_CLASS_COUNT
from shardembed.engine.kernels.polling import EPOLL_EVENT, EVENT_COUNT
from shardembed.engine.kernels.state import SLOT_COUNT
from shardembed.jit.atomics import LOCK_BYTES
from shardembed.system.addresses import Address
from shardembed.system.arena import GrowingBuffer, Scope
from shardembed.system.locks import initialize_locks
from shardembed.transport.mesh import Mesh

RETIRE_NODE_NAME = "retire_iteration"


class EngineLayout:
    """The arrays of one engine, which belong to `scope`. `base` is the arena in the workers."""

    def __init__(
        self,
        graphs: Sequence[Graph],
        mesh: Mesh,
        worker_count: int,
        base: Address,
        scope: Scope,
    ) -> None:
        self._base, self._scope = base, scope
        self.engine = self.create_zeros(state.ENGINE, 1)
        self.nodes: list[Node] = []
        for graph in graphs:
            retire = graph.add_node(RETIRE_NODE_NAME, graph.list_unconditional_nodes())
            retire.task_count = 1
            retire.add_dependencies(retire.get_earlier())
            graph.nodes[0].add_dependencies(retire.get_earlier(graph.open_iteration_count))
            self.nodes += graph.nodes
        for index, node in enumerate(self.nodes):
            node.index = index
        self.node_records = self.create_zeros(state.NODE, len(self.nodes))
        self.instances = self.create_zeros(state.INSTANCE, len(self.nodes), SLOT_COUNT)
        self.slots = self.create_zeros(state.SLOT, len(graphs), SLOT_COUNT)
        self._write_nodes(mesh)
        self._write_edges()
        for graph, slots in zip(graphs, self.slots, strict=True):
            self._write_slots(graph, slots)
        sockets = mesh.get_descriptors()
        peer_sockets = [sockets.get(host, []) for host in range(mesh.host_count)]
        self.descriptors = list(itertools.chain(*peer_sockets))  # Of each connection.
        self.peers = self._create_peers(list(map(len, peer_sockets)))
        self.connections = self._create_connections()
        # The last record is that of the standby poller.
        self.workers = [
            self._create_worker(index, mesh.host_count) for index in range(worker_count + 1)
        ]
        self._write_engine(mesh)

    def create_zeros(self, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        return self._scope.create_zeros(dtype, *shape)

    def locate_array(self, array: NDArray[Any]) -> int:
        return self._base + self._scope.arena.get_offset(array)

    def _locate_rows(self, array: NDArray[Any]) -> NDArray[np.int64]:
        return self.locate_array(array) + array.strides[0] * np.arange(len(array))

    def _allocate_rows(self, dtype: DTypeLike, *shape: int) -> NDArray[np.int64]:
        return self._locate_rows(self.create_zeros(dtype, *shape))

    def _create_locks(self, count: int) -> NDArray[np.int64]:
        locks = self.create_zeros(np.uint8, count, LOCK_BYTES)
        return self._locate_rows(initialize_locks(locks))

    def _write_engine(self, mesh: Mesh) -> None:
        engine, heap = self.engine, GrowingBuffer(self._scope)
        engine["base"], engine["stream_id"] = self._base, mesh.stream_id >> 1
        engine["host_index"], engine["host_count"] = mesh.host_index, mesh.host_count
        engine["grid_width"] = mesh.grid.width
        engine["nodes"] = self.locate_array(self.node_records)
        engine["node_count"] = len(self.nodes)
        engine["peers"] = self.locate_array(self.peers)
        engine["connections"] = self.locate_array(self.connections)
        engine["connection_count"] = len(self.connections)
        for name in ("heap_lock", "scheduler_lock", "background_lock"):
            engine[name] = self._create_locks(1)
        engine["heap_start"] = engine["heap_cursor"] = self._base + heap.offset
        engine["free_blocks"] = self._allocate_rows(np.int64, 1, SIZE_CLASS_COUNT)
        engine["ready_instances"], engine["held_frames"] = self._allocate_rows(state.QUEUE, 2)
        engine["window_bytes"] = window_bytes = mesh.tuning.get_window_bytes(mesh.host_count)
        engine["min_background_bytes"] = mesh.tuning.min_background_bytes
        # A slow peer cannot take the whole window.
        engine["peer_window_bytes"] = -(-2 * window_bytes // mesh.host_count)

    def _write_nodes(self, mesh: Mesh) -> None:
        records = self.node_records
        records["index"] = np.arange(len(records))
        records["instances"] = self._locate_rows(self.instances)
        self.instances["node"] = self._locate_rows(records)[:, None]

        @functools.cache
        def locate_next_hops(route: Route, detour_index: int) -> int:
            hops = mesh.list_detours(detour_index) if detour_index else mesh.list_next_hops(route)
            return self.locate_array(self._scope.copy_array(np.array(hops)))

        for node, record in zip(self.nodes, records, strict=True):
            record["dependency_count"] = 1 if node.is_join else len(node.dependencies)
            record["priority"], record["task_count"] = node.priority, node.task_count
            if isinstance(node.action, TaskKernel):
                record["settings"] = self.locate_array(node.action.settings)
                record["batches_frames"] = node.action.batches_frames
            if messages := node.messages:
                record["source_count"] = messages.source_count
                record["next_hops"] = locate_next_hops(messages.route, messages.detour_index)
                record["frame_priority"] = messages.priority
                record["defers_frames"] = messages.is_deferred
                record["has_background_frames"] = messages.is_background
                if messages.route == "grid" and messages.is_all_to_all:
                    record["relayed_message_count"] = mesh.grid.count_relayed_pairs(mesh.host_index)

    def _write_edges(self) -> None:
        addresses = self._locate_rows(self.node_records)
        pairs = [(item, node) for node in self.nodes for item in node.dependencies]
        pairs.sort(key=lambda pair: pair[0].node.index)
        edges = self.create_zeros(state.EDGE, len(pairs))
        for edge, (dependency, node) in zip(edges, pairs, strict=True):
            edge["target"], edge["distance"] = addresses[node.index], dependency.distance
            edge["flag_mask"], edge["flag_value"] = dependency.flag_mask, dependency.flag_value
            edge["source_count"] = dependency.source_count
            counts = self.instances["satisfied_count"][node.index]
            if dependency.distance >= 0:
                counts[: dependency.distance] += 1
            else:  # The edge of iteration 0 leads to the last slot.
                counts[dependency.distance :] -= 1
        sources = [dependency.node.index for dependency, _ in pairs]
        bounds = np.searchsorted(sources, np.arange(len(self.nodes) + 1))
        bounds = self.locate_array(edges) + edges.itemsize * bounds
        self.node_records["edge_start"], self.node_records["edge_stop"] = bounds[:-1], bounds[1:]

    def _write_slots(self, graph: Graph, slots: NDArray[Any]) -> None:
        indices = slice(graph.nodes[0].index, graph.nodes[-1].index + 1)
        slots["iteration"], slots["engine"] = np.arange(SLOT_COUNT), self.locate_array(self.engine)
        slots["arguments"] = self._allocate_rows(np.int64, SLOT_COUNT, state.ARGUMENT_COUNT)
        self.node_records["first_node"][indices] = indices.start
        self.instances["slot"][indices] = self._locate_rows(slots)

    def _create_peers(self, connection_counts: list[int]) -> NDArray[Any]:
        hosts = range(len(connection_counts))
        peers = self.create_zeros(state.PEER, len(hosts))
        peers["host_index"], peers["connection_count"] = hosts, connection_counts
        peers["first_connection"] = np.cumsum(connection_counts) - connection_counts
        peers["queue_lock"] = self._create_locks(len(hosts))
        peers["queued_frames"] = self._allocate_rows(state.QUEUE, len(hosts))
        return peers

    def _create_connections(self) -> NDArray[Any]:
        hosts = self.peers["host_index"].repeat(self.peers["connection_count"])
        connections = self.create_zeros(state.CONNECTION, len(hosts))
        connections["index"], connections["host_index"] = np.arange(len(hosts)), hosts
        connections["hash_lanes"] = self._allocate_rows(np.uint8, len(hosts), BLOCK_BYTES)
        connections["header"] = self._allocate_rows(state.FRAME, len(hosts))
        connections["cursor"] = connections["header"] + FRAME_BYTES - HEADER_BYTES
        connections["missing_bytes"] = HEADER_BYTES
        return connections

    def _create_worker(self, index: int, host_count: int) -> NDArray[Any]:
        worker = self.create_zeros(state.WORKER, 1)
        worker["engine"], worker["index"] = self.locate_array(self.engine), index
        worker["events"] = self._allocate_rows(EPOLL_EVENT, 1, EVENT_COUNT)
        worker["io_vectors"] = self._allocate_rows(IO_VECTOR, 1, IO_VECTOR_COUNT)
        worker["staging"] = self._allocate_rows(np.uint8, 1, STAGING_BYTES)
        worker["socket_call"] = self._allocate_rows(state.SOCKET_CALL, 1)
        progress = self._scope.create_array(np.uint8, state.TASK_PROGRESS_BYTES)
        worker["task_progress"] = self.locate_array(progress)
        for name in ("unflushed_hosts", "is_unflushed"):
            worker[name] = self._allocate_rows(np.int64, 1, host_count)
        return worker
