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

# An owner updates and publishes its rows in parts. Each part costs a message to every host.
MIN_PART_ROW_COUNT, MAX_PART_COUNT = 2**12, 4


class DenseBlock(NamedTuple):
    """The trained rows of one owner."""

    owner: int
    rows: range
    first_hop: int  # The owner, or its relay in this host's column.
    first_item: int  # In the message for `first_hop`.


class DenseHop(NamedTuple):
    """Each of `sources` sends the same rows, which `sums` adds."""

    sources: Sequence[int]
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
        self.blocks: list[DenseBlock] = []
        self._item_counts = np.zeros(plan.host_count, np.int64)  # By first hop.
        for owner, start, stop in sorted(zip(table.hosts, bounds, bounds[1:], strict=False)):
            hop = grid.get_relay(owner, host_index) if self.relay else owner
            if start < stop:
                first_item = int(self._item_counts[hop])
                self.blocks.append(DenseBlock(owner, range(start, stop), hop, first_item))
                self._item_counts[hop] += stop - start
        self.row_keys = RowKeys(np.empty(0, np.int64))
        self.shard_row_counts = np.zeros(len(routing.owned_shards), np.int64)
        is_dense = routing.owned_shards["table_index"] == plan.dense_table_index
        for block in self.blocks:
            if block.owner == host_index:
                self.row_keys = build_row_keys(int(is_dense.argmax()), np.arange(len(block.rows)))
                self.shard_row_counts[is_dense] = len(block.rows)
        part_count = min(
            trained_row_count // (plan.host_count * MIN_PART_ROW_COUNT), MAX_PART_COUNT
        )
        self.part_keys = list(map(RowKeys, np.array_split(self.row_keys, max(part_count, 1))))

    def reaches_all_peers(self) -> bool:
        """Return whether each host that is one hop away on the control route gets a frame."""
        peers = self.relay.column_hosts if self.relay else range(self._host_count)
        return bool(self._item_counts[peers].all())

    def list_served_blocks(self) -> list[DenseBlock]:
        return [block for block in self.blocks if block.first_hop == self._host_index]

    def build_relay_hop(self, scope: Scope) -> DenseHop:
        """The sums have one group per owner."""
        assert self.relay
        row_counts = np.zeros(self._host_count, np.int64)
        for block in self.list_served_blocks():
            row_counts[block.owner] = len(block.rows)
        word_starts = 2 * DENSE_ROW_WIDTH * np.arange(row_counts.sum() + 1)
        return self._build_hop(self.relay.column_hosts, row_counts, word_starts, scope)

    def build_owner_hop(self, scope: Scope) -> DenseHop:
        """The sums have one group of updates per part."""
        sources = self.relay.owner_relays if self.relay else range(self._host_count)
        row_counts = np.array([len(keys) for keys in self.part_keys])
        return self._build_hop(sources, row_counts, self.row_keys, scope)

    def _build_hop(
        self,
        sources: Sequence[int],
        group_row_counts: NDArray[np.int64],
        targets: NDArray[np.int64],
        scope: Scope,
    ) -> DenseHop:
        row_count = int(group_row_counts.sum())
        sources = sources if row_count else []
        vector_count = row_count * len(sources)
        sums = SumList(
            len(sources) * np.arange(row_count + 1, dtype=np.int32),
            ~np.arange(vector_count).reshape(len(sources), row_count).T.ravel(),
            np.full(row_count, DENSE_ROW_WIDTH, np.int16),
            targets,
        )
        source_row_counts = row_count * np.isin(np.arange(self._host_count), sources)
        incoming = Incoming(
            scope.create_array(np.int64, vector_count),
            scope.copy_array(np.full(vector_count, DENSE_ROW_WIDTH, np.int16)),
            scope.copy_array(np.append(0, source_row_counts.cumsum())),
        )
        group_starts = scope.copy_array(np.append(0, group_row_counts.cumsum()))
        outgoing = Outgoing(
            SumList(*(scope.copy_array(np.asarray(each)) for each in sums)), group_starts
        )
        return DenseHop(sources, outgoing, incoming)
