"""Which relay serves each shard on the grid route, for the hosts of one grid column.

A relay is in the requester's column and in the owner's row. The row blocks of a pooled column block
that have the same relay form a *shard group*, which requesters address as one shard: its rows are
those of its members, one after another. Any other shard is a group by itself.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.owner_kernels import OWNED_SHARD
from shardembed.exchange.relay_kernels import ShardGroups
from shardembed.exchange.request_messages import LAST_ROW_FLAG
from shardembed.storage.plan import Plan, Shard

MAX_GROUP_ROW_COUNT = LAST_ROW_FLAG - 1


def iterate_groups(
    plan: Plan, shards: Sequence[Shard], relays: NDArray[np.int64]
) -> Iterator[list[int]]:
    """Yield the members of each group that has several. A shard with the relay -1 has none."""
    candidates = defaultdict[tuple[int, int, int], list[int]](list)
    for index, (shard, relay) in enumerate(zip(shards, relays.tolist(), strict=True)):
        if relay >= 0 and plan.tables[shard.table_index].scheme == "pooled":
            candidates[shard.table_index, shard.column_start, relay].append(index)
    for indices in candidates.values():
        groups, row_count = [list[int]()], 0
        for index in indices:
            if (row_count := row_count + shards[index].row_count) > MAX_GROUP_ROW_COUNT:
                groups.append([])
                row_count = shards[index].row_count
            groups[-1].append(index)
        yield from (members for members in groups if len(members) > 1)


class RelayRouting:
    """Changes the SHARD_DESCRIPTOR `descriptors` of `shards` so that grid requests go to relays.

    `first_channel` is that of host 0 on the grid route.
    """

    def __init__(
        self,
        plan: Plan,
        host_index: int,
        shards: Sequence[Shard],
        descriptors: NDArray[Any],
        first_channel: int,
    ) -> None:
        grid, owners = plan.grid, descriptors["channel"] - first_channel
        # The hosts whose requests this one relays, which are also the relays of its own.
        self.column_hosts = grid.get_column_hosts(host_index)
        self.served_owners = grid.get_sources(host_index)
        self.owner_relays = grid.get_relays(host_index)  # They request this host's rows.
        # As a relay, this host reaches every shard by message, with one channel per host.
        self.owner_shards = descriptors.copy()
        self.owner_shards["channel"], self.owner_shards["weights"] = owners, -1

        is_on_grid = (owners >= 0) & (owners < plan.host_count)
        host_relays = [grid.get_relay(host, host_index) for host in range(plan.host_count)]
        relays = np.where(is_on_grid, np.take(host_relays, owners, mode="clip"), -1)
        row_counts = np.array([shard.row_count for shard in shards])
        first_shards, first_rows = np.arange(len(shards)), np.zeros(len(shards), np.int64)
        is_local, groups = descriptors["weights"] >= 0, np.zeros(len(shards), OWNED_SHARD)
        for members in iterate_groups(plan, shards, relays):
            table = plan.tables[shards[members[0]].table_index]
            first_shards[members] = members[0]
            first_rows[members] = row_counts[members].cumsum() - row_counts[members]
            # The relay finishes the sum of a whole column block, so it needs this host's rows too.
            is_local[members] = is_local[members].all()
            is_whole = len(members) == len(table.position_boundaries) - 1
            groups["has_finished_sums"][members[0]] = is_whole and not table.hot_rows

        served = np.flatnonzero(relays == host_index)
        served = served[np.argsort(first_shards[served], kind="stable")]
        np.add.at(groups["row_count"], first_shards[served], row_counts[served])
        groups["column_count"] = descriptors["column_count"]
        member_starts = np.searchsorted(first_shards[served], np.arange(len(shards) + 1))
        self.groups = ShardGroups(groups, member_starts, served, first_rows[served])

        is_relayed = is_on_grid & ~is_local
        descriptors["weights"][is_relayed] = -1
        for name, values in (
            ("channel", first_channel + relays),
            ("message_index", first_shards),
            ("group_shard", first_shards),
            ("group_row", first_rows),
        ):
            descriptors[name][is_relayed] = values[is_relayed]
