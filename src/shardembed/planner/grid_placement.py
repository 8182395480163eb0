"""Puts the row blocks of each pooled column block into one grid row, where relays pool them.

They get consecutive hosts, which mostly stay in one row when lost hosts shift the indices. Any
other placement is as correct, and only sends more partial sums. See journal/design/grid-relays.md.
"""

from collections.abc import Iterator

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from shardembed.config.job import Route
from shardembed.planner.cost.access_profile import (
    MAX_ALL_PAIRS_HOST_COUNT,
    REQUESTS,
    AccessProfile,
    BoolArray,
    FloatArray,
    IntArray,
)
from shardembed.planner.cost.traffic import get_message_seconds, get_peer_count
from shardembed.storage.plan import TablePlan

# The column blocks of a table share a row, which saves their block sums a hop, if they take at most
# this part of it. Rows need other shards too, or their relays would have unequal second hops.
MAX_TABLE_ROW_FRACTION = 0.5
# For a first estimate: the packed bytes of a value of a reply, and the links that it crosses on the
# grid. Plans are searched for both routes unless one is estimated to be this many times as slow.
VALUE_BYTES, GRID_HOP_COUNT, MAX_ROUTE_RATIO = 3.3, 1.7, 1.3


def list_grid_choices(profile: AccessProfile) -> list[bool]:
    """Return the values of `OptionCosts.is_for_grid` that may give the best plan, best first."""
    routes = set(profile.table_settings["route"][:, 0].tolist())
    if not profile.allows_grid or routes == {"grid"}:
        return [profile.allows_grid]
    if "auto" not in routes:
        return [False]
    if profile.host_count > MAX_ALL_PAIRS_HOST_COUNT:
        return [True]
    vector_counts = np.minimum(profile.vector_counts, profile.access_counts[:, REQUESTS])
    byte_seconds = VALUE_BYTES * (vector_counts @ profile.widths) / profile.link_rates.sum()
    hop_counts: dict[Route, float] = {"host": 1, "grid": GRID_HOP_COUNT}
    seconds = {
        route == "grid": np.hypot(
            hop_count * byte_seconds,
            get_message_seconds(profile, route) * get_peer_count(profile, route),
        )
        for route, hop_count in hop_counts.items()
    }
    limit = MAX_ROUTE_RATIO * min(seconds.values())
    return [
        choice for choice in sorted(seconds, key=seconds.__getitem__) if seconds[choice] <= limit
    ]


def is_pooled_by_relays(table: TablePlan) -> bool:
    return table.route == "grid" and table.scheme == "pooled" and len(table.position_boundaries) > 2


def iterate_shard_runs(table: TablePlan, first_shard: int, grid_width: int) -> Iterator[IntArray]:
    """Yield the sequences of the table's shards that belong on consecutive hosts of one row."""
    shards = first_shard + np.arange(len(table.hosts)).reshape(-1, table.column_block_count).T
    if shards.size <= MAX_TABLE_ROW_FRACTION * grid_width:
        yield shards.ravel()
        return
    for column_block in shards:
        yield from np.array_split(column_block, -(-len(column_block) // grid_width))


def find_host_run(
    host_costs: FloatArray, fits: BoolArray, row_costs: FloatArray, width: int, length: int
) -> range | None:
    """Return the cheapest `length` consecutive hosts of one row that all fit, if there are any."""
    costs = np.full((len(row_costs), width), np.inf)
    costs.flat[: len(host_costs)] = np.where(fits, host_costs, np.inf)
    run_costs = sliding_window_view(costs, length, axis=1).mean(axis=2) + row_costs[:, None]
    row, column = divmod(int(run_costs.argmin()), run_costs.shape[1])
    start = row * width + column
    return range(start, start + length) if np.isfinite(run_costs[row, column]) else None
