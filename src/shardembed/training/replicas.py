"""Fills the replicas before the first step, and compares them with their owners at a snapshot."""

import numpy as np

from shardembed.engine.engine import Engine
from shardembed.engine.gather import GatherGraph
from shardembed.engine.task import Task
from shardembed.errors import ReplicaMismatchError
from shardembed.exchange.graph import ExchangeGraph, set_copy_list
from shardembed.exchange.owner import check_messages
from shardembed.exchange.replicas import compute_checksums, list_all_copies
from shardembed.training import priorities

QUEUE_NAME = "replicas"


class ReplicaGraph:
    def __init__(self, graph: ExchangeGraph) -> None:
        self._routing, self._argument = graph.routing, graph.create_argument()
        self._owned_rows = list_all_copies(graph.routing, graph.scope)
        started = graph.add_node("start_publication", action=QUEUE_NAME)
        listed = graph.add_node("list_replicated_rows", [started], self._list_rows)
        installed = graph.add_publication(self._argument, priorities.REPLICAS, [listed], started)
        graph.add_node("end_publication", [installed], QUEUE_NAME)

    def fill_replicas(self, engine: Engine) -> None:
        for _ in range(2):
            engine.finish_request(engine.take_request(QUEUE_NAME))

    def verify_replicas(self, engine: Engine, gather: GatherGraph, step: int) -> None:
        own_checksums = compute_checksums(self._routing, self._owned_rows).tobytes()
        values = gather.gather_values(engine, own_checksums)
        check_messages(
            np.array([len(value) != len(own_checksums) for value in values]), "checksums"
        )
        checksums = np.frombuffer(b"".join(values), np.uint64).reshape(len(values), -1)
        is_different = (checksums[:, 1:] != checksums[:, 0].sum()).any(axis=1)
        # An owner's corrupt replica spreads through its differences, but only there was it changed.
        if (is_changed := checksums[:, 1] != checksums[:, 2]).any():
            is_different = is_changed
        if len(hosts := np.flatnonzero(is_different)):
            raise ReplicaMismatchError(
                f"after step {step}, the replicated rows on host {', '.join(map(str, hosts[:8]))} "
                "differ from their owning shards"
            )

    def _list_rows(self, task: Task) -> None:
        set_copy_list(task, self._argument, self._owned_rows)
