"""Which hosts add a range of the dense gradients, and the lists with which they do."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import SumList
from shardembed.storage.row_keys import RowKeys, build_row_keys
from shardembed.system.arena import Scope

# An owner receives, updates and publishes its rows in parts. Each costs messages to every host.
MIN_PART_ROW_COUNT, MAX_PART_COUNT = 2**12, 4


class DenseBlock(NamedTuple):
    """One part of the trained rows of one owner."""

    owner: int
    rows: range
    first_hop: int  # The owner, or its relay in this host's column.
    first_item: int  # In this part's message for `first_hop`.
    part: int = 0


class DenseHop(NamedTuple):
    """Each source of a part sends the same rows. `incoming` has one group per part and host."""

    sources: list[Sequence[int]]  # By part.
    sums: Outgoing
    incoming: Incoming


class DenseRouting:
    """Every host sends all trained rows. On the grid, relays add those of their column."""

    def __init__(self, routing: Routing, trained_row_count: int) -> None:
        plan, host_index = routing.plan, routing.host_index
        self._host_count, self._host_index = plan.host_count, host_index
        self.relay = routing.relay if plan.control_route == "grid" else None
        table, grid = plan.dense_table, plan.grid
        bounds = np.minimum(table.position_boundaries, trained_row_count).tolist()
        part_count = trained_row_count // (plan.host_count * MIN_PART_ROW_COUNT)
        self.part_count = part_count = min(max(part_count, 1), MAX_PART_COUNT)
        self.blocks: list[DenseBlock] = []
        self._item_counts = np.zeros((part_count, plan.host_count), np.int64)  # By first hop.
        self.owned_parts = [range(0)] * part_count
        for owner, start, stop in sorted(zip(table.hosts, bounds, bounds[1:], strict=False)):
            hop = grid.get_relay(owner, host_index) if self.relay else owner
            cuts = [start + (stop - start) * part // part_count for part in range(part_count + 1)]
            for part, rows in enumerate(map(range, cuts, cuts[1:])):
                if rows:
                    first_item = int(self._item_counts[part, hop])
                    self.blocks.append(DenseBlock(owner, rows, hop, first_item, part))
                    self._item_counts[part, hop] += len(rows)
                if owner == host_index:
                    self.owned_parts[part] = rows
        row_stops = np.cumsum([len(rows) for rows in self.owned_parts])
        is_dense = routing.owned_shards["table_index"] == plan.dense_table_index
        self.shard_row_counts = is_dense * row_stops[-1]
        shard_index = int(is_dense.argmax()) if row_stops[-1] else 0
        self.row_keys = build_row_keys(shard_index, np.arange(row_stops[-1]))
        self.part_keys = list(map(RowKeys, np.split(self.row_keys, row_stops[:-1])))

    def reaches_all_peers(self) -> bool:
        """Return whether each host that is one hop away on the control route gets a frame."""
        peers = self.relay.column_hosts if self.relay else range(self._host_count)
        return bool(self._item_counts.sum(axis=0)[peers].all())

    def list_served_blocks(self, part: int) -> list[DenseBlock]:
        return [x for x in self.blocks if x.first_hop == self._host_index and x.part == part]

    def build_relay_hop(self, scope: Scope) -> DenseHop:
        """The sums have one group per part and owner."""
        assert self.relay
        row_counts = np.zeros((self.part_count, self._host_count), np.int64)
        for part in range(self.part_count):
            for block in self.list_served_blocks(part):
                row_counts[part, block.owner] = len(block.rows)
        word_starts = 2 * DENSE_ROW_WIDTH * np.arange(row_counts.sum() + 1)
        return self._build_hop(self.relay.column_hosts, row_counts, word_starts, scope)

    def build_owner_hop(self, scope: Scope) -> DenseHop:
        """The sums have one group of updates per part."""
        sources = self.relay.owner_relays if self.relay else range(self._host_count)
        row_counts = np.array([[len(keys)] for keys in self.part_keys])
        return self._build_hop(sources, row_counts, self.row_keys, scope)

    def _build_hop(
        self,
        sources: Sequence[int],
        group_row_counts: NDArray[np.int64],
        targets: NDArray[np.int64],
        scope: Scope,
    ) -> DenseHop:
        """`group_row_counts` has one row per part."""
        row_counts, source_count = group_row_counts.sum(axis=1), len(sources)
        row_count = int(row_counts.sum())
        vector_count = row_count * source_count
        part_vectors = np.split(np.arange(vector_count), source_count * row_counts.cumsum()[:-1])
        sums = SumList(
            source_count * np.arange(row_count + 1, dtype=np.int32),
            ~np.concatenate([each.reshape(source_count, -1).T.ravel() for each in part_vectors]),
            np.full(row_count, DENSE_ROW_WIDTH, np.int16),
            targets,
        )
        source_row_counts = np.outer(row_counts, np.isin(np.arange(self._host_count), sources))
        incoming = Incoming(
            scope.create_array(np.int64, vector_count),
            scope.copy_array(np.full(vector_count, DENSE_ROW_WIDTH, np.int16)),
            scope.copy_array(np.append(0, source_row_counts.cumsum())),
        )
        group_starts = scope.copy_array(np.append(0, group_row_counts.cumsum()))
        outgoing = Outgoing(
            SumList(*(scope.copy_array(np.asarray(each)) for each in sums)), group_starts
        )
        return DenseHop([sources if count else [] for count in row_counts], outgoing, incoming)
