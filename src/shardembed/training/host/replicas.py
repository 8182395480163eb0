"""Fills the replicas before the first step, and compares them with their owners at a snapshot."""

import numpy as np

from shardembed.engine.engine import Engine
from shardembed.engine.gather import GatherGraph
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.errors import ReplicaMismatchError
from shardembed.exchange.graph import ExchangeGraph, set_copy_list
from shardembed.exchange.owner import check_messages
from shardembed.exchange.replicas import CopyList, compute_checksums, list_all_copies, split_copies
from shardembed.storage.plan import Plan
from shardembed.storage.replica_sizes import count_broadcast_copies
from shardembed.training import priorities

QUEUE_NAME = "replicas"
# A host holds all frames of a publication until the last has arrived, and its own once per peer.
MAX_FILL_PART_BYTES = 2**24


def count_fill_parts(plan: Plan) -> int:
    """Return the number of publications at which no host sends or receives more than the limit."""
    owned_bytes = np.zeros(plan.host_count, np.int64)
    for host_index, shard in plan.iterate_shards():
        table = plan.tables[shard.table_index]
        hot_row_count = min(len(table.hot_rows), shard.row_count)
        row_count = shard.row_count if table.is_replicated else hot_row_count
        owned_bytes[host_index] += row_count * (8 + 4 * shard.column_count)
    copy_count = count_broadcast_copies(plan.host_count, plan.control_route == "grid")
    byte_count = max(int(owned_bytes.sum()), int(owned_bytes.max()) * copy_count)
    return max(1, -(-byte_count // MAX_FILL_PART_BYTES))


class ReplicaGraph:
    def __init__(self, graph: ExchangeGraph) -> None:
        self._routing, self._argument = graph.routing, graph.create_argument()
        self._owned_rows = list_all_copies(graph.routing, graph.scope)
        started: Node[CopyList] = graph.add_node("start_publication", action=QUEUE_NAME)
        self._started = started
        listed = graph.add_node("list_replicated_rows", [started], self._list_rows)
        installed = graph.add_publication(self._argument, priorities.REPLICAS, [listed], started)
        graph.add_node("end_publication", [installed], QUEUE_NAME)

    def fill_replicas(self, engine: Engine) -> None:
        """Publish all replicated rows, in parts of bounded size."""
        for rows in split_copies(self._owned_rows, count_fill_parts(self._routing.plan)):
            engine.finish_request(engine.take_request(QUEUE_NAME), rows)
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
        set_copy_list(task, self._argument, task.get_result(self._started))
