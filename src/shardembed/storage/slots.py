"""The slots that hold the rows of relocated tables.

Each row of a shard of a relocated table is a slot, and each host has a pool of spare slots for each
relocation class. Any row of a class can occupy any slot of that class. A row begins in its owner
slot, whose number identifies it. Slots are numbered by host, then class, then shard.

Host `slot % host_count` is the manager of a slot, and of the row whose owner slot it is. It moves
its rows only among its own slots, which it indexes by `slot // host_count`.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout, get_relocation_class
from shardembed.errors import PeerError
from shardembed.storage.plan import MAX_POOL_ROW_COUNT, MAX_RELOCATED_ROW_COUNT, Plan, Shard
from shardembed.storage.row_keys import RowKeys
from shardembed.system.threads import map_blocks

BLOCKS_PER_RANGE = 64
NO_ROW = -1
# A slot that step t vacates keeps its row until the moves of step t + SLOT_REUSE_STEP_COUNT. Those
# begin after all hosts have finished step t, so undoing a move copies no row.
SLOT_REUSE_STEP_COUNT = 3


class SlotRange(NamedTuple):
    """The slots of one shard or pool. A pool has the shape of a shard of a table of its class."""

    host_index: int
    class_index: int
    shard_index: int  # As in `Plan.iterate_shards`, and then the pools by host and class.
    local_index: int  # In the host's `ShardStore.held_shards`.
    shard: Shard
    is_pool: bool


class SlotArrays(NamedTuple):
    """What kernels need to find the shard and row of a slot."""

    host_starts: NDArray[np.int64]  # Multiples of the host count, so padding may precede each.
    range_starts: NDArray[np.int64]
    range_stops: NDArray[np.int64]
    range_shards: NDArray[np.int64]
    block_bits: int
    block_ranges: NDArray[Any]  # The last range that starts at or before `block << block_bits`.


def has_relocation(plan: Plan) -> bool:
    has_pools = plan.host_count > 1 and plan.relocation_pool_row_count > 0
    return has_pools and any(table.is_relocated for table in plan.tables)


def check_relocation(plan: Plan, layouts: tuple[TableLayout, ...]) -> None:
    for name, count, limit in (
        ("spare slots per pool", plan.relocation_pool_row_count, MAX_POOL_ROW_COUNT),
        ("relocated rows on one host", max(plan.count_relocated_rows()), MAX_RELOCATED_ROW_COUNT),
    ):
        if count > limit:
            raise PeerError(f"the plan has {count} {name}, more than the limit of {limit}")
    route = plan.relocation_route
    for table, layout in zip(plan.tables, layouts, strict=True):
        if table.is_relocated and (
            (table.scheme, table.route, table.column_block_count) != ("dedup", route, 1)
            or (table.is_replicated or table.hot_rows or layout.is_frozen)
            or get_relocation_class(layout) is None
        ):
            raise ValueError(f"the plan cannot relocate the rows of table {layout.name!r}")


def list_slot_ranges(plan: Plan, layouts: tuple[TableLayout, ...]) -> list[SlotRange]:
    classes: dict[object, list[int]] = {}
    for index, table in enumerate(plan.tables):
        if table.is_relocated:
            classes.setdefault(get_relocation_class(layouts[index]), []).append(index)
    class_indices = {table: i for i, tables in enumerate(classes.values()) for table in tables}
    shards = [(host, shard, False) for host, shard in plan.iterate_shards()]
    limit = min(plan.relocation_pool_row_count, MAX_POOL_ROW_COUNT // len(classes))
    pools = [
        Shard(first, 0, min(limit, row_count), 0, layouts[first].width, 1)
        for tables in classes.values()
        for first, row_count in [(tables[0], sum(layouts[index].row_count for index in tables))]
    ]
    shards += [(host, pool, True) for host in range(plan.host_count) for pool in pools]
    ranges, local_counts = [], [0] * plan.host_count
    for index, (host, shard, is_pool) in enumerate(shards):
        if (class_index := class_indices.get(shard.table_index)) is not None:
            ranges.append(SlotRange(host, class_index, index, local_counts[host], shard, is_pool))
        local_counts[host] += 1
    return sorted(ranges)


class SlotLayout:
    """The slots of all hosts under a plan that `has_relocation`."""

    def __init__(self, plan: Plan, layouts: tuple[TableLayout, ...], host_index: int) -> None:
        check_relocation(plan, layouts)
        self.host_count, self.host_index = plan.host_count, host_index
        self.table_layouts = layouts
        self.ranges = ranges = list_slot_ranges(plan, layouts)
        self.class_count = ranges[-1].class_index + 1
        hosts = np.array([item.host_index for item in ranges])
        counts = np.array([item.shard.row_count for item in ranges])
        paddings = -np.bincount(hosts, counts).astype(np.int64) % plan.host_count
        stops = np.cumsum(counts) + (np.cumsum(paddings) - paddings)[hosts]
        starts = np.append(stops - counts, stops[-1] + paddings[-1])
        block_bits = int(starts[-1] // (BLOCKS_PER_RANGE * len(ranges))).bit_length()
        block_starts = np.arange(0, starts[-1], 1 << block_bits)
        self.arrays = SlotArrays(
            host_starts=starts[np.searchsorted(hosts, np.arange(plan.host_count + 1))],
            range_starts=starts,
            range_stops=stops,
            range_shards=np.array([item.shard_index for item in ranges]),
            block_bits=block_bits,
            block_ranges=(np.searchsorted(starts, block_starts, "right") - 1).astype(np.int32),
        )
        self.first_slot = int(self.arrays.host_starts[host_index])
        self.local_slot_count = int(counts[hosts == host_index].sum())
        # By index in `held_shards`, the first local slot: its number minus `first_slot`.
        self.local_starts = {
            ranges[index].local_index: int(starts[index]) - self.first_slot
            for index in np.flatnonzero(hosts == host_index)
        }

    def list_initial_entries(self, block: slice = slice(None)) -> NDArray[np.int32]:
        """Return the manager's index of each local slot, which is the entry of its first row."""
        start, stop, _ = block.indices(self.local_slot_count)
        entries = np.empty(stop - start, np.int32)

        def fill_block(part: slice) -> None:
            slots = np.arange(start + part.start, start + part.stop, dtype=np.uint32)
            slots //= self.host_count
            np.add(slots, self.first_slot // self.host_count, entries[part], casting="unsafe")

        map_blocks(fill_block, len(entries))
        return entries

    def get_owner_slots(
        self, local_slots: NDArray[np.int32], entries: NDArray[np.int32]
    ) -> NDArray[np.int64]:
        """Return the owner slot of the row with each of `entries`, given its current slot."""
        return entries * np.int64(self.host_count) + local_slots % self.host_count


class SlotChanges(NamedTuple):
    """The moves of one step on one host. The step updates every row that arrives."""

    vacated_keys: RowKeys
    filled_slots: NDArray[np.int32]  # Local slots.
    filled_entries: NDArray[np.int32]  # The manager's index of the owner slot of each one's row.
