"""Reads the counters and the trace of a running engine, without taking its locks."""

import json
import os
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from shardembed.engine.kernels.state import FRAME, SOCKET_SPAN, SPAN, SPAN_COUNT
from shardembed.engine.layout import EngineLayout
from shardembed.system.arena import Arena

TRACE_DIRECTORY_VARIABLE = "SHARDEMBED_TRACE_DIRECTORY"


class EngineCounters(NamedTuple):
    finished_task_count: int
    socket_seconds: float  # Summed over the workers.
    sent_bytes: int  # With frame headers and forwarded frames.
    sent_message_count: int  # Frames that share a system call count once.
    received_bytes: int


class EngineMonitor:
    def __init__(self, layout: EngineLayout, arena: Arena) -> None:
        self._layout, self._arena = layout, arena
        self._trace_directory = os.environ.get(TRACE_DIRECTORY_VARIABLE)
        if self._trace_directory:
            self._spans = layout.create_zeros(SPAN, SPAN_COUNT)
            layout.engine["spans"] = layout.locate_array(self._spans)

    def get_counters(self) -> EngineCounters:
        connections, workers = self._layout.connections, self._layout.workers
        return EngineCounters(
            finished_task_count=self._layout.engine["finished_task_count"].item(),
            socket_seconds=sum(worker["socket_nanoseconds"].item() for worker in workers) / 1e9,
            sent_bytes=int(connections["sent_bytes"].sum()),
            sent_message_count=int(connections["sent_message_count"].sum()),
            received_bytes=int(connections["received_bytes"].sum()),
        )

    def get_busy_seconds(self) -> float:
        return int(self._layout.node_records["nanoseconds"].sum()) / 1e9

    def get_task_seconds(self) -> dict[str, float]:
        """Return the time in finished tasks by the name of their node, summed over the workers."""
        seconds: dict[str, float] = defaultdict(float)
        times = self._layout.node_records["nanoseconds"].tolist()
        for node, nanoseconds in zip(self._layout.nodes, times, strict=True):
            seconds[node.name] += nanoseconds / 1e9
        return seconds

    def get_longest_task_seconds(self) -> float:
        """Return the longest time for which a worker has neither finished a task nor polled."""
        if self._layout.engine["is_stopping"].item():  # Workers that have left no longer poll.
            return 0.0
        start_time = min(worker["start_time"].item() for worker in self._layout.workers[:-1])
        return (time.monotonic_ns() - start_time) / 1e9

    def list_pending_peers(self) -> list[int]:
        """Return the hosts with unsent frames, or whose message a begun exchange lacks."""
        layout, peers, connections = self._layout, self._layout.peers, self._layout.connections
        is_pending = peers["unacknowledged_bytes"] != 0
        is_busy = (connections["sending_frames"] != 0) | (connections["frame"] != 0)
        is_pending[connections["host_index"][is_busy]] = True
        instances = layout.instances.copy()
        is_incomplete = instances["source_count"] < layout.node_records["source_count"][:, None]
        base = layout.engine["base"].item()
        heap = range(base, layout.engine["heap_cursor"].item())
        for node_index, slot in np.argwhere(is_incomplete & (instances["frames"] != 0)):
            instance, messages = instances[node_index, slot], layout.nodes[node_index].messages
            is_missing, address = np.ones(len(peers), bool), int(instance["frames"])
            if messages and messages.sources:
                is_missing = np.isin(np.arange(len(peers)), messages.sources)
            for _ in range(instance["frame_count"]):
                if address in heap:  # The workers may have freed the frames meanwhile.
                    frame = self._arena.get_array(address - base, FRAME, 1)[0]
                    if frame["frame_count"]:  # A relay may have sent only an early part.
                        is_missing[frame["source"] % len(peers)] = False
                    address = int(frame["next"])
            is_pending |= is_missing
        is_pending[layout.engine["host_index"]] = False
        return np.flatnonzero(is_pending).tolist()

    def write_trace(self) -> None:
        """If tracing is on, write the latest spans to `host-N.json` in the Trace Event Format."""
        if not self._trace_directory:
            return
        engine = self._layout.engine[0]
        names = {node.index: node.name for node in self._layout.nodes} | {SOCKET_SPAN: "sockets"}
        spans = self._spans[: engine["span_count"]].tolist()
        events = [
            {"pid": f"host {engine['host_index']}", "tid": f"worker {worker}", "name": names[node]}
            | {"ph": "X", "ts": start_time / 1000, "dur": (stop_time - start_time) / 1000}
            | {"args": {"iteration": iteration, "node": node}}
            for worker, node, iteration, start_time, stop_time in spans
        ]
        path = Path(self._trace_directory, f"host-{engine['host_index']}.json")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(events))
