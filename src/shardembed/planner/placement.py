"""The assignment of shards to hosts: greedy placement, then moves and swaps.

Both stages minimize a weighted sum of squares of each host's reply bytes, gradient bytes, work and
memory. It is lowest when all four are balanced, and its change under a move has a closed form.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.config.host_grid import HostGrid
from shardembed.planner.cost import memory
from shardembed.planner.cost.access_profile import AccessProfile, BoolArray, FloatArray, IntArray
from shardembed.planner.cost.loads import (
    build_shard_shapes,
    compute_shard_loads,
    get_shard_hosts,
)
from shardembed.planner.cost.relays import (
    compute_owner_loads,
    compute_relayed_bytes,
    select_grid_shards,
)
from shardembed.planner.cost.step_time import compute_dense_seconds
from shardembed.planner.grid_placement import find_host_run, is_pooled_by_relays, iterate_shard_runs
from shardembed.planner.options import (
    MAX_SHARD_ROW_COUNT,
    MEMORY_WEIGHT,
    UNASSIGNED,
    allows_row_splits,
    compute_link_weight,
    divide_range,
    estimate_commit_rates,
)
from shardembed.planner.swaps import NO_SHARD, HostArrays, ShardArrays, find_best_swap
from shardembed.storage.plan import TablePlan

BALANCE_TOLERANCE = 0.001
# Owners serve relocated rows until those have spread, and unequal owners need larger pools.
RELOCATION_WEIGHT = 0.05
# A higher weight unbalances the rows that owners send in the first steps.
FULL_MEMORY_WEIGHT = 6.0
# For memory and relocated rows.
SECONDARY_TOLERANCE_FACTOR = 20
COLOCATION_PENALTY = 1e6
PARTNER_HOST_COUNT = 24
MIN_SWAP_COUNT = 200
SWAPS_PER_HOST = 4
# A swap is searched among this many shards of each side, so that its cost has a bound.
MAX_CANDIDATE_COUNT = 256
# The host that receives the most bytes determines the pause of a recovery.
RECEIVED_BYTES_WEIGHT = 0.1
# A shorter transfer is not worth a split or an imbalance.
MIN_TRANSFER_SECONDS = 0.25
# The resource of the replies that the relays of a grid row send on.
RELAYED = 6
# That of the commits of rows which stay in their shards.
COMMITS = 7
# Relative to replies, which managers level further by their choice of the hosts of shared rows.
COMMIT_WEIGHT = 4.0
# After a loss, even shares of the lost shards matter more.
RECOVERY_COMMIT_WEIGHT = 0.25


class Placement:
    """The shards of `tables` on their hosts. A shard that is on no host has the host UNASSIGNED.

    With `is_recovery`, the hosts receive the unassigned shards over their links.
    `disk_capacities` limits the `committed_bytes` of each host's shards.
    """

    def __init__(
        self,
        profile: AccessProfile,
        tables: Sequence[TablePlan],
        link_weight: float | None = None,
        relocation_pool_row_count: int = 0,
        is_recovery: bool = False,
        disk_capacities: FloatArray | float = np.inf,
    ) -> None:
        shapes = build_shard_shapes(profile, tables, relocation_pool_row_count)
        is_packed = profile.job.plan.packing is not False
        loads = compute_shard_loads(profile, shapes, is_packed)
        owner_loads = compute_owner_loads(
            profile, tables, relocation_pool_row_count, is_packed, loads
        )
        # Such a shard stays in its row of the grid.
        self.is_grouped = np.array(list(map(is_pooled_by_relays, tables)))[shapes.table_indices]
        owner_profile, relayed_bytes = profile, np.zeros(len(self.is_grouped))
        if (is_on_grid := select_grid_shards(tables)).any():
            owner_profile = profile.relay_profile
            relayed_bytes = compute_relayed_bytes(profile, shapes, self.is_grouped) * is_on_grid
        link_weight = link_weight or compute_link_weight(profile, loads)
        shard_hosts = get_shard_hosts(tables)
        self.tables, self.shapes, self.loads = tables, shapes, loads
        self._random = np.random.default_rng(0)
        self.table_indices = shapes.table_indices
        # Cutting such a shard by rows adds no traffic, wherever the parts go.
        self.is_divisible = ~shapes.is_pooled & (shapes.column_block_counts == 1)
        self.is_divisible &= profile.table_settings["sharding"][self.table_indices, 0] == "auto"
        self.grid_width = HostGrid(profile.host_count).width
        self.shard_bytes = loads.stored_bytes + memory.compute_owner_buffer_bytes(profile, loads)
        copy_bytes = memory.compute_copy_bytes(profile.layouts, tables, relocation_pool_row_count)
        self.free_bytes = memory.compute_shard_capacities(profile, loads, copy_bytes)
        self.max_capacity = max(self.free_bytes.max(), 1)
        committed_fractions = memory.compute_committed_fractions(profile)[self.table_indices]
        self.committed_bytes = loads.value_bytes * committed_fractions
        self.free_disk_bytes = np.full(profile.host_count, disk_capacities)

        trained_rows = shapes.row_counts * profile.trained_fractions[self.table_indices]
        commit_rates = estimate_commit_rates(profile, loads, self.table_indices)[self.table_indices]
        sizes = np.stack(
            [
                owner_loads.reply_bytes + loads.replica_update_bytes * profile.host_count,
                owner_loads.gradient_bytes + owner_loads.id_bytes,
                owner_loads.owner_seconds,
                self.shard_bytes,
                loads.relocated_bytes,
                shapes.relocated_fractions * trained_rows,
                relayed_bytes,
                loads.value_bytes * commit_rates * (1 - shapes.relocated_fractions),
                loads.value_bytes * (shard_hosts == UNASSIGNED) * is_recovery,
            ],
            axis=1,
        )
        host_means = np.maximum(sizes.sum(axis=0), 1e-30) / profile.host_count
        # The traffic of relocated rows is balanced by itself, but dilutes that of the shards.
        host_means[:2] += loads.relocated_bytes.sum() / 2 / profile.host_count
        host_means[COMMITS] = max(host_means[COMMITS], host_means[0])  # Both are bytes on a link.
        host_means[-1] = max(host_means[-1], MIN_TRANSFER_SECONDS * profile.link_rates.mean())
        self.sizes = sizes / host_means
        self.totals = np.zeros((profile.host_count, sizes.shape[1]))
        requester_seconds = loads.requester_seconds.sum() * profile.sample_shares
        requester_seconds += compute_dense_seconds(profile) * profile.cpu_speeds
        self.totals[:, 2] = requester_seconds / max(host_means[2], 1e-9)
        capacities = np.ones_like(self.totals)
        capacities[:, :2] = owner_profile.link_shares[:, None]
        capacities[:, 2] = profile.worker_counts * profile.cpu_speeds
        capacities[:, 3] = np.maximum(self.free_bytes, 1)
        # In a full cluster, the emptiest host would load the most after a loss. Relocated shards
        # can level the memory with little effect on the traffic.
        fill_fraction = min(self.shard_bytes.sum() / capacities[:, 3].sum(), 1)
        levels_memory = relocation_pool_row_count > 0 and not is_recovery
        secondary_weights = (
            MEMORY_WEIGHT + FULL_MEMORY_WEIGHT * fill_fraction**4 * levels_memory,
            *[RELOCATION_WEIGHT] * 2,
            link_weight,
            link_weight * (RECOVERY_COMMIT_WEIGHT if is_recovery else COMMIT_WEIGHT),
            RECEIVED_BYTES_WEIGHT,
        )
        self.resource_weights = np.array(
            [link_weight, link_weight, 1 - link_weight, *secondary_weights]
        )
        self.weights = self.resource_weights * capacities.mean(axis=0) / capacities

        # All hosts of a grid row share the bytes that they relay, so one shard adds less to each.
        self.curvatures = self.weights.copy()
        self.curvatures[:, RELAYED] /= self.grid_width
        self._host_sizes = self.sizes * (np.arange(sizes.shape[1]) != RELAYED)
        self._row_sizes = self.sizes[:, RELAYED].tolist()

        self.hosts = np.full(len(sizes), UNASSIGNED)
        self.table_shard_counts = np.zeros((profile.table_count, profile.host_count), np.int32)
        for shard, host in enumerate(shard_hosts.tolist()):
            if host != UNASSIGNED and self.shard_bytes[shard] <= self.free_bytes[host]:
                self.move_shard(shard, host)

    @property
    def is_complete(self) -> bool:
        return bool((self.hosts != UNASSIGNED).all())

    def move_shard(self, shard: int, destination: int) -> None:
        for host, sign in ((self.hosts[shard], -1), (destination, 1)):
            if host != UNASSIGNED:
                self.totals[host] += sign * self._host_sizes[shard]
                if size := self._row_sizes[shard]:
                    row = self.totals[host - host % self.grid_width :][: self.grid_width, RELAYED]
                    row += sign * size / len(row)
                self.free_bytes[host] -= sign * self.shard_bytes[shard]
                self.free_disk_bytes[host] -= sign * self.committed_bytes[shard]
                self.table_shard_counts[self.table_indices[shard], host] += sign
        self.hosts[shard] = destination

    def select_fitting_hosts(self, shard: int) -> BoolArray:
        has_memory = self.free_bytes >= self.shard_bytes[shard]
        return has_memory & (self.free_disk_bytes >= self.committed_bytes[shard])

    def compute_host_costs(self, shard: int) -> FloatArray:
        size = self.sizes[shard]
        costs = (self.weights * self.totals) @ (2 * size) + self.curvatures @ size**2
        return costs + COLOCATION_PENALTY * self.table_shard_counts[self.table_indices[shard]]

    def assign_shard_groups(self) -> None:
        """Put the shards of each unassigned table that relays pool on runs of hosts that fit."""
        width, runs, first_shard = self.grid_width, list[IntArray](), 0
        for table in self.tables:
            stop = first_shard + len(table.hosts)
            if is_pooled_by_relays(table) and (self.hosts[first_shard:stop] == UNASSIGNED).all():
                runs += iterate_shard_runs(table, first_shard, width)
            first_shard = stop
        row_starts = np.arange(0, len(self.totals), width)
        for shards in sorted(runs, key=len, reverse=True):
            costs = self.compute_host_costs(shards[0])
            row_costs = np.add.reduceat(costs % COLOCATION_PENALTY, row_starts)
            row_costs /= np.diff(row_starts, append=len(costs))
            fits = self.select_fitting_hosts(shards[self.shard_bytes[shards].argmax()])
            hosts = find_host_run(costs, fits, row_costs, width, len(shards))
            for shard, host in zip(shards.tolist(), hosts or (), strict=False):
                self.move_shard(shard, host)

    def assign_shards(self, by_memory: bool) -> None:
        """Put each unassigned shard that fits, largest first, where it adds the least cost."""
        memory_fractions = self.shard_bytes / self.max_capacity
        load_fractions = (self.sizes * np.sqrt(self.resource_weights)).max(axis=1)
        priorities = memory_fractions if by_memory else np.maximum(load_fractions, memory_fractions)
        order = np.argsort(-priorities, kind="stable")
        self.assign_shard_groups()
        for shard in order[self.hosts[order] == UNASSIGNED].tolist():
            costs = -self.free_bytes if by_memory else self.compute_host_costs(shard)
            fits = self.select_fitting_hosts(shard)
            host = int(np.where(fits, costs, np.inf).argmin())
            if fits[host]:
                self.move_shard(shard, host)

    def balance_loads(
        self,
        tolerance: float,
        is_movable: BoolArray | bool = True,
        minimizes_movement: bool = False,
        min_swap_count: int = MIN_SWAP_COUNT,
        swaps_per_host: int = SWAPS_PER_HOST,
        destinations: IntArray | None = None,
    ) -> None:
        """Move and swap shards until no host exceeds its share of a resource by `tolerance`."""
        host_count = len(self.totals)
        destinations = np.arange(host_count) if destinations is None else destinations
        targets = self.totals.sum(axis=0) / (1 / self.weights).sum(axis=0) / self.weights
        tolerances = np.full(len(self.resource_weights), tolerance)
        tolerances[3:] = np.inf if minimizes_movement else tolerance * SECONDARY_TOLERANCE_FACTOR
        is_stalled = np.zeros(host_count, bool)
        for _ in range(min_swap_count + swaps_per_host * host_count):
            deviations = self.totals - targets
            scores = (self.weights * np.maximum(deviations - tolerances, 0) ** 2).sum(axis=1)
            source = int(np.where(is_stalled, -1, scores).argmax())
            if is_stalled[source] or scores[source] == 0:
                return
            affinities = ((self.weights * deviations) @ deviations[source])[destinations]
            partners = destinations[np.argsort(affinities, kind="stable")[:PARTNER_HOST_COUNT]]
            partners = partners[partners != source]
            partner = self.apply_best_swap(source, partners, is_movable, minimizes_movement)
            is_stalled[source if partner is None else partner] = partner is None

    def sample_shards(self, is_candidate: BoolArray) -> IntArray:
        shards = np.flatnonzero(is_candidate)
        if len(shards) <= MAX_CANDIDATE_COUNT:
            return shards
        return self._random.choice(shards, MAX_CANDIDATE_COUNT, replace=False)

    def apply_best_swap(
        self,
        source: int,
        partners: IntArray,
        is_movable: BoolArray | bool,
        minimizes_movement: bool,
    ) -> int | None:
        """Move a shard of `source` to a partner, or swap two. Return that partner, if any gains."""
        allows_swaps = not minimizes_movement
        is_partner = np.zeros(len(self.totals), bool)
        is_partner[partners] = True
        outgoing = self.sample_shards((self.hosts == source) & is_movable)
        incoming = self.sample_shards(is_partner[self.hosts] & is_movable & allows_swaps)
        if len(outgoing) == 0 or len(partners) == 0:
            return None
        shards = ShardArrays(
            self.sizes,
            self.shard_bytes,
            self.committed_bytes,
            self.hosts,
            self.table_indices,
            self.is_grouped,
            self.is_divisible,
        )
        hosts = HostArrays(
            self.weights * self.totals,
            self.curvatures,
            self.free_bytes,
            self.free_disk_bytes,
            self.table_shard_counts,
            self.grid_width,
        )
        added_bytes = self.shard_bytes.mean() if minimizes_movement else 0.0
        sent, received, partner = find_best_swap(
            shards, hosts, outgoing, incoming, partners, minimizes_movement, added_bytes
        )
        if sent == NO_SHARD:
            return None
        self.move_shard(sent, partner)
        if received != NO_SHARD:
            self.move_shard(received, source)
        return partner

    def select_shards_to_divide(self, tolerance: float) -> BoolArray:
        """Select the largest divisible shard of each host with too much traffic."""
        is_selected = np.zeros(len(self.hosts), bool)
        traffic = self.sizes[:, 0] * self.is_divisible
        for host in np.flatnonzero(self.totals[:, :2].max(axis=1) > 1 + tolerance):
            shard = (traffic * (self.hosts == host)).argmax()
            is_selected[shard] |= self.hosts[shard] == host and traffic[shard] > 2 * tolerance
        return is_selected

    def get_tables(self) -> list[TablePlan]:
        hosts = iter(self.hosts.tolist())
        return [
            replace(table, hosts=tuple(next(hosts) for _ in table.hosts)) for table in self.tables
        ]


def split_row_blocks(
    profile: AccessProfile, tables: Sequence[TablePlan], part_counts: IntArray
) -> list[TablePlan]:
    """Cut each row block into the most parts that one of its shards has in `part_counts`.

    A table whose `sharding` forbids that is unchanged.
    """
    result = list(tables)
    starts = np.cumsum([0] + [len(table.hosts) for table in tables])
    has_split = np.maximum.reduceat(part_counts, starts[:-1]) > 1
    for table_index in np.flatnonzero(has_split & allows_row_splits(profile)).tolist():
        table = tables[table_index]
        width = table.column_block_count
        counts = part_counts[starts[table_index] : starts[table_index + 1]].reshape(-1, width)
        boundaries, hosts = [0], list[int]()
        for row_block, count in enumerate(counts.max(axis=1).tolist()):
            start, stop = table.position_boundaries[row_block : row_block + 2]
            count = min(count, stop - start)
            boundaries += [start + offset for offset in divide_range(stop - start, count)[1:]]
            hosts += table.hosts[row_block * width : (row_block + 1) * width] * count
        result[table_index] = replace(
            table, position_boundaries=tuple(boundaries), hosts=tuple(hosts)
        )
    return result


def merge_row_blocks(profile: AccessProfile, tables: Sequence[TablePlan]) -> list[TablePlan]:
    """Join neighboring row blocks that have the same owners, unless `sharding` is forced."""
    result = list(tables)
    for index in np.flatnonzero(profile.table_settings["sharding"][:, 0] == "auto").tolist():
        table, width = tables[index], tables[index].column_block_count
        boundaries, hosts = [0], tuple[int, ...]()
        for row_block, stop in enumerate(table.position_boundaries[1:]):
            owners = table.hosts[row_block * width : (row_block + 1) * width]
            if owners == hosts[-width:] and stop - boundaries[-2] <= MAX_SHARD_ROW_COUNT:
                boundaries[-1] = stop
            else:
                boundaries.append(stop)
                hosts += owners
        result[index] = replace(table, position_boundaries=tuple(boundaries), hosts=hosts)
    return result


def place_shards(
    profile: AccessProfile,
    tables: Sequence[TablePlan],
    link_weight: float | None = None,
    relocation_pool_row_count: int = 0,
    is_recovery: bool = False,
    disk_capacities: FloatArray | float = np.inf,
) -> Placement:
    """Assign the unassigned shards, and halve those that fit nowhere. Some may stay unassigned."""
    arguments = (link_weight, relocation_pool_row_count, is_recovery, disk_capacities)
    for by_memory in (False, True):
        placement = Placement(profile, tables, *arguments)
        while True:
            placement.assign_shards(by_memory)
            is_unassigned = placement.hosts == UNASSIGNED
            if not is_unassigned.any():
                return placement
            if placement.shard_bytes[is_unassigned].sum() > placement.free_bytes.clip(0).sum():
                break
            assigned_tables = placement.get_tables()
            split_tables = split_row_blocks(profile, assigned_tables, 1 + is_unassigned.astype(int))
            if split_tables == assigned_tables or is_unassigned.sum() > 8 * profile.host_count:
                break
            placement = Placement(profile, split_tables, *arguments)
    return placement
