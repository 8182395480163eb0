"""The ways to cut and exchange each table, and the choice among them."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shardembed.config.host_grid import HostGrid
from shardembed.config.job import Sharding
from shardembed.config.tables import COLUMN_BLOCK_WIDTH
from shardembed.errors import InvalidJobError
from shardembed.numerics.rows import choose_row_multiplier
from shardembed.planner.cost.access_profile import (
    LOOKUPS,
    AccessProfile,
    BoolArray,
    FloatArray,
    IntArray,
    get_plan_setting,
)
from shardembed.planner.cost.commits import compute_commit_rates
from shardembed.planner.cost.loads import ShardLoads, ShardShapes, compute_shard_loads
from shardembed.planner.cost.memory import compute_shard_capacities
from shardembed.planner.cost.step_time import compute_dense_seconds
from shardembed.storage.plan import TablePlan

UNASSIGNED = -1
ALL_ROWS = -1
MAX_SHARD_ROW_COUNT = 2**31 - 1
COLUMN_BLOCK_COUNTS = (1, 2, 3, 4, 8, 16)
HOT_ROW_COUNTS: tuple[int, ...] = (0, 1, 8, 64, ALL_ROWS)
GRID_ROW_BLOCK_COUNTS = (5, 7, 10, 14, 20, 28)
# The share of the memory that is left by the shards that replicas may use unless they are forced.
REPLICA_MEMORY_FRACTION = 0.25
# Replicas add a search to each lookup and a check to each commit, so they must save this fraction.
MIN_REPLICA_GAIN = 0.04
# A shard above this fraction of a host's mean load is split if that costs almost nothing.
PREFERRED_SHARD_FRACTION = 0.15
PREFERENCE_WEIGHT = 1e-3
LARGE_SHARD_FRACTION = 0.25
# The work of a table's column shards together, relative to that of the whole table, at most.
SPLIT_OVERHEAD_FACTOR = 1.8
MAX_FILL_FRACTION = 0.9
# The part of a host's memory that a pooled row block may take if commits have a price.
POOLED_FILL_FRACTION = 0.8
MIN_BAG_LENGTH = 1.5
SHARD_COUNT_WEIGHT = 1e-6
LIMIT_WEIGHT = 1e3
MIN_STEP_SECONDS = 1e-3
# Memory affects the step time only through commits, which take about this share of it.
MEMORY_WEIGHT = 0.03
# Column shards repeat each row's state and bookkeeping, which lengthens every start and leaves
# less room for the shards of lost hosts. 1% more memory must save this many percent of a step. With
# 0, 64 hosts send 7% fewer bytes in 13% more memory. See journal/design/link-bytes.md.
MEMORY_PRICE = 1.0
# The lowest weight of the link or of the workers, so that the idle resource is not wasted.
MIN_RESOURCE_WEIGHT = 0.1


class Strategy(NamedTuple):
    # A shard's load above this multiple of a host's mean load counts as step time.
    max_shard_fraction: float
    allows_column_splits: bool = True
    # Unless they are frozen or forced.
    allows_replicas: bool = False
    # If set, the limit for pooled bags, whose cuts add partial sums. Such a shard may also take
    # most of a host's memory, since the grid's placement begins with them.
    max_pooled_fraction: float | None = None
    # If set, commits and memory have a price, and this is the limit for the commits of a pooled
    # shard, relative to a host's share of all pooled tables. Relocated tables cannot balance them.
    max_commit_fraction: float | None = None


class Options(NamedTuple):
    """Candidate cuts with equal blocks, one per array entry, ordered by table."""

    table_indices: IntArray
    is_pooled: BoolArray
    row_block_counts: IntArray
    column_block_counts: IntArray
    hot_row_counts: IntArray  # ALL_ROWS for a replicated table.


def get_sharding(table: TablePlan) -> Sharding:
    if table.is_replicated:
        return "replicated"
    if table.column_block_count > 1:
        return "row_column_wise" if len(table.position_boundaries) > 2 else "column_wise"
    return "row_wise" if len(table.position_boundaries) > 2 else "table_wise"


def allows_row_splits(profile: AccessProfile) -> BoolArray:
    return ~np.isin(profile.table_settings["sharding"][:, 0], ("table_wise", "column_wise"))


def match_sharding(
    profile: AccessProfile, row_blocks: IntArray, column_blocks: IntArray
) -> BoolArray:
    """Return which block counts, as [table, option], agree with the tables' `sharding`.

    A forced split is omitted where it is impossible: with one host, row or block of columns.
    """
    sharding = profile.table_settings["sharding"]
    has_peers = profile.host_count > 1
    needs_rows = np.isin(sharding, ("row_wise", "row_column_wise")) & has_peers
    needs_columns = np.isin(sharding, ("column_wise", "row_column_wise")) & has_peers
    needs_rows &= profile.row_counts[:, None] > 1
    needs_columns &= profile.widths[:, None] > COLUMN_BLOCK_WIDTH
    return np.where(row_blocks > 1, allows_row_splits(profile)[:, None], ~needs_rows) & np.where(
        column_blocks > 1, needs_columns | (sharding == "auto"), ~needs_columns
    )


def match_plan_settings(profile: AccessProfile, tables: Sequence[TablePlan]) -> bool:
    """Return whether `tables`, which an earlier plan had, agree with the forced settings."""
    settings = {name: values[:, 0] for name, values in profile.table_settings.items()}
    row_blocks = np.array([[len(table.position_boundaries) - 1] for table in tables])
    column_blocks = np.array([[table.column_block_count] for table in tables])
    is_replicated = np.array([table.is_replicated for table in tables])
    matches = match_sharding(profile, row_blocks, column_blocks)[:, 0]
    matches &= (settings["sharding"] == "auto") | (
        is_replicated == (settings["sharding"] == "replicated")
    )
    for name in ("scheme", "route"):
        values = np.array([getattr(table, name) for table in tables])
        is_exempt = (settings[name] == "auto") | (is_replicated & (name == "scheme"))
        matches &= is_exempt | (settings[name] == values)
    return bool(matches.all())


def enumerate_options(
    profile: AccessProfile, retained: Sequence[TablePlan] = (), is_for_grid: bool = False
) -> Options:
    """List the options that the job allows. With `retained`, each table keeps that cut."""
    host_count = profile.host_count
    check_row_limits(profile)
    row_choices = {min(base << shift, host_count) for base in (1, 3, 5) for shift in range(20)}
    column_choices = [count for count in COLUMN_BLOCK_COUNTS if count <= max(host_count, 1)]
    hot_choices = HOT_ROW_COUNTS
    if is_for_grid:  # Relays deduplicate hot rows, and each row block adds partial sums.
        hot_choices = (0, ALL_ROWS)
        row_choices |= {min(count, host_count) for count in GRID_ROW_BLOCK_COUNTS}
    choices = itertools.product((0, 1), sorted(row_choices), column_choices, hot_choices)
    pooled, rows, columns, hot = np.array(list(choices)).T
    row_counts = profile.row_counts[:, None]
    is_valid = (rows * columns <= max(host_count, 4)) & (rows <= row_counts)
    is_valid &= columns <= -(-profile.widths[:, None] // COLUMN_BLOCK_WIDTH)
    rows = np.maximum(rows, -(-row_counts // MAX_SHARD_ROW_COUNT))
    if retained:
        is_valid = (rows == rows[:, :1]) & (columns == 1)
        rows = np.array([[len(table.position_boundaries) - 1] for table in retained])
        columns = np.array([[table.column_block_count] for table in retained])
    is_valid &= match_sharding(profile, rows, columns)

    sharding, scheme = profile.table_settings["sharding"], profile.table_settings["scheme"]
    hot_rows = profile.table_settings["hot_rows"]
    is_replicated, is_hot_forced = sharding == "replicated", hot_rows != "auto"
    is_auto = (sharding == "auto") & (scheme == "auto") & ~is_hot_forced & (host_count > 1)
    known_counts = np.diff(profile.hot_row_starts)[:, None]
    is_valid &= np.where(
        hot == ALL_ROWS,
        (is_replicated | is_auto) & (pooled == 0),
        ~is_replicated
        & np.where(pooled, scheme != "dedup", scheme != "pooled")
        & ((hot == 0) | ((hot <= known_counts) & ~is_hot_forced & (host_count > 1))),
    )
    forced_counts = np.minimum(np.where(is_hot_forced, hot_rows, "0").astype(int), known_counts)
    hot = np.where(hot == 0, forced_counts, hot)
    pooled, rows, columns, hot = (
        np.broadcast_to(values, is_valid.shape)[is_valid] for values in (pooled, rows, columns, hot)
    )
    return Options(np.nonzero(is_valid)[0], pooled == 1, rows, columns, hot)


def check_row_limits(profile: AccessProfile) -> None:
    for index in np.flatnonzero(
        (profile.row_counts > MAX_SHARD_ROW_COUNT) & ~allows_row_splits(profile)
    ):
        table = profile.job.tables[index]
        raise InvalidJobError(
            f"Table {table.name!r} has num_embeddings = {table.num_embeddings}, but with "
            f"sharding = {get_plan_setting(profile.job, table, 'sharding')!r} it can have at "
            f'most {MAX_SHARD_ROW_COUNT}. Set sharding = "auto".'
        )


def compute_link_bytes(profile: AccessProfile, loads: ShardLoads) -> FloatArray:
    """Return the bytes between hosts for each shard, without relocated rows."""
    requested_bytes = loads.reply_bytes + loads.gradient_bytes + loads.id_bytes
    peer_bytes = requested_bytes / profile.host_count + loads.replica_update_bytes
    return peer_bytes * (profile.host_count - 1) + loads.block_sum_bytes


def compute_resource_seconds(profile: AccessProfile, loads: ShardLoads) -> tuple[float, float]:
    """Return the time of the links and that of the workers in a step with balanced loads."""
    total_bytes = (compute_link_bytes(profile, loads) + loads.relocated_bytes).sum()
    link_seconds = total_bytes / profile.host_count / profile.link_rates.mean()
    work_seconds = (loads.owner_seconds + loads.requester_seconds).sum()
    work_seconds += compute_dense_seconds(profile).sum() + total_bytes * profile.byte_cpu_seconds
    return link_seconds, work_seconds / profile.worker_counts.sum()


def compute_link_weight(profile: AccessProfile, loads: ShardLoads) -> float:
    """Return how far the link rather than the workers determines the step time, from 0 to 1."""
    link_seconds, work_seconds = compute_resource_seconds(profile, loads)
    weight = 1 / (1 + (work_seconds / (link_seconds + 1e-30)) ** 2)
    return float(np.clip(weight, MIN_RESOURCE_WEIGHT, 1 - MIN_RESOURCE_WEIGHT))


def estimate_commit_rates(
    profile: AccessProfile, loads: ShardLoads, table_indices: IntArray
) -> FloatArray:
    """Return `compute_commit_rates` for the shards of `loads`, before they have hosts."""
    step_seconds = max(*compute_resource_seconds(profile, loads), MIN_STEP_SECONDS)
    table_bytes = np.bincount(table_indices, loads.value_bytes, profile.table_count)
    return compute_commit_rates(profile, step_seconds, table_bytes.astype(np.float64))


def compute_option_loads(profile: AccessProfile, options: Options) -> ShardLoads:
    """Return the load of the widest shard of each option."""
    tables = options.table_indices
    hot_sums = np.pad(profile.hot_access_counts.cumsum(axis=0), ((1, 0), (0, 0)))
    starts = profile.hot_row_starts[tables]
    totals = profile.access_counts[tables]
    replicated = hot_sums[starts + np.maximum(options.hot_row_counts, 0)] - hot_sums[starts]
    replicated = np.where((options.hot_row_counts == ALL_ROWS)[:, None], totals, replicated)
    block_counts = np.ceil(profile.widths[tables] / COLUMN_BLOCK_WIDTH)
    widest = np.ceil(block_counts / options.column_block_counts) * COLUMN_BLOCK_WIDTH
    shapes = ShardShapes(
        table_indices=tables,
        is_pooled=options.is_pooled,
        row_counts=np.ceil(profile.row_counts[tables] / options.row_block_counts),
        column_counts=np.minimum(widest, profile.widths[tables]),
        column_block_counts=options.column_block_counts,
        sharded_counts=np.maximum(totals - replicated, 0) / options.row_block_counts[:, None],
        replicated_counts=replicated / options.row_block_counts[:, None],
        relocated_fractions=np.zeros(len(tables)),
    )
    return compute_shard_loads(profile, shapes, profile.job.plan.packing is not False)


@dataclass(frozen=True, eq=False)
class OptionCosts:
    """Prices options by their share of the step time, assuming a balanced placement."""

    profile: AccessProfile
    options: Options
    is_for_grid: bool = False  # Whether the tables are expected to take the grid route.

    @cached_property
    def loads(self) -> ShardLoads:
        """The load of the widest shard of each option, as its owner sees it."""
        profile = self.profile.relay_profile if self.is_for_grid else self.profile
        return compute_option_loads(profile, self.options)

    @cached_property
    def shard_counts(self) -> IntArray:
        return self.options.row_block_counts * self.options.column_block_counts

    @cached_property
    def link_bytes(self) -> FloatArray:
        """The bytes on the owner's link for each shard."""
        return compute_link_bytes(self.profile, self.loads)

    @cached_property
    def relay_bytes(self) -> FloatArray:
        """Each shard's part of the bytes between relays and requesters, and of forwarded ones."""
        options, width = self.options, HostGrid(self.profile.host_count).width
        if not self.is_for_grid:
            return np.zeros(len(options.table_indices))
        group_counts = -(-options.row_block_counts // width)
        loads = compute_option_loads(self.profile, options._replace(row_block_counts=group_counts))
        requested_bytes = loads.reply_bytes + loads.gradient_bytes + loads.id_bytes
        return (requested_bytes + loads.block_sum_bytes) * group_counts / options.row_block_counts

    @cached_property
    def replica_bytes(self) -> FloatArray:
        tables, counts = self.options.table_indices, self.options.hot_row_counts
        row_counts = np.where(counts == ALL_ROWS, self.profile.row_counts[tables], counts)
        return 4.0 * row_counts * self.profile.widths[tables]

    def select_cheapest(self, costs: FloatArray) -> IntArray:
        """Return the index of each table's cheapest option."""
        tables = self.options.table_indices
        starts = np.searchsorted(tables, np.arange(self.profile.table_count))
        is_cheapest = costs <= np.minimum.reduceat(costs, starts)[tables]
        return np.minimum.reduceat(np.where(is_cheapest, np.arange(len(costs)), len(costs)), starts)

    @cached_property
    def baseline(self) -> IntArray:
        """The options with the fewest bytes among those with the smallest replicas."""
        total_bytes = (self.link_bytes + self.relay_bytes + 1) * self.shard_counts
        return self.select_cheapest(total_bytes + self.replica_bytes * total_bytes.max())

    @cached_property
    def baseline_loads(self) -> ShardLoads:
        """The load of each whole table in the baseline."""
        shard_counts = self.shard_counts[self.baseline]
        return ShardLoads(*(values[self.baseline] * shard_counts for values in self.loads))

    @cached_property
    def link_weight(self) -> float:
        return compute_link_weight(self.profile, self.baseline_loads)

    def compute_commit_costs(self, max_fraction: float) -> FloatArray:
        """Return the seconds that the commits of each option add to a step."""
        profile, options = self.profile, self.options
        rates = estimate_commit_rates(profile, self.baseline_loads, np.arange(profile.table_count))
        seconds = self.loads.value_bytes * rates[options.table_indices] / profile.link_rates.mean()
        costs = seconds * self.shard_counts / profile.host_count
        max_seconds = max_fraction * (costs * options.is_pooled)[self.baseline].sum()
        is_pooled = options.is_pooled[self.baseline][options.table_indices]
        return self.link_weight * (costs + is_pooled * np.maximum(seconds - max_seconds, 0))

    def choose_options(self, strategy: Strategy, work_limits: FloatArray | None = None) -> IntArray:
        """Return each table's option. `work_limits` bounds the owner's time per shard, by table."""
        profile, loads, options = self.profile, self.loads, self.options
        link_costs = self.link_weight * self.link_bytes / profile.link_rates.mean()
        work_price = (1 - self.link_weight) / (profile.worker_counts * profile.cpu_speeds).mean()
        owner_costs = work_price * loads.owner_seconds
        other_seconds = loads.requester_seconds + self.link_bytes * profile.byte_cpu_seconds
        shard_costs = link_costs + owner_costs + work_price * other_seconds
        shard_costs += self.link_weight * self.relay_bytes / profile.link_rates.mean()
        costs = shard_costs * self.shard_counts / profile.host_count
        costs *= np.where(options.hot_row_counts == 0, 1, 1 + MIN_REPLICA_GAIN)
        step_cost = costs[self.baseline].sum() + MIN_STEP_SECONDS
        costs += SHARD_COUNT_WEIGHT * step_cost * self.shard_counts
        stored_bytes = self.baseline_loads.stored_bytes.sum()
        memory_costs = step_cost * loads.stored_bytes / (stored_bytes / profile.host_count)
        if strategy.max_commit_fraction is not None:
            costs += self.compute_commit_costs(strategy.max_commit_fraction)
            costs += MEMORY_PRICE * memory_costs * self.shard_counts / profile.host_count
        has_bags = profile.access_counts[:, LOOKUPS] > MIN_BAG_LENGTH * profile.vector_counts
        is_large = options.is_pooled & has_bags[options.table_indices]
        is_large &= strategy.max_pooled_fraction is not None
        max_fractions = np.where(
            is_large, strategy.max_pooled_fraction or 0, strategy.max_shard_fraction
        )
        for values, weight in ((link_costs, 1), (owner_costs, 1), (memory_costs, MEMORY_WEIGHT)):
            host_mean = (values * self.shard_counts)[self.baseline].sum() / profile.host_count
            costs += weight * np.maximum(values - max_fractions * host_mean, 0)
            excess = np.maximum(values - PREFERRED_SHARD_FRACTION * host_mean, 0)
            costs += PREFERENCE_WEIGHT / profile.host_count * excess

        capacities = np.maximum(compute_shard_capacities(profile, self.baseline_loads, 0), 1)
        free_fraction = max(1 - stored_bytes / capacities.sum(), 0.05)
        fill_fractions = np.where(is_large, MAX_FILL_FRACTION, min(0.95, 2 * free_fraction))
        if strategy.max_commit_fraction is not None and not strategy.allows_column_splits:
            fill_fractions = np.maximum(fill_fractions, POOLED_FILL_FRACTION * options.is_pooled)
        max_shard_bytes = np.median(capacities) * fill_fractions
        replica_budget = REPLICA_MEMORY_FRACTION * free_fraction * capacities.min()
        # Replicas of a frozen table need no updates, so the frozen tables share the whole budget.
        is_frozen = profile.is_frozen[options.table_indices]
        replica_budgets = replica_budget / np.where(
            is_frozen, max(profile.is_frozen.sum(), 1), profile.table_count
        )
        penalties = np.maximum(loads.stored_bytes / max_shard_bytes - 1, 0)
        penalties += self.replica_bytes > replica_budgets
        if not strategy.allows_column_splits:
            penalties += 1e3 * (options.column_block_counts > 1)
        if not strategy.allows_replicas:
            penalties += 0.1 * ((options.hot_row_counts != 0) & ~is_frozen)
        if work_limits is not None:
            penalties += 0.01 * (loads.owner_seconds > work_limits[options.table_indices])
        return self.select_cheapest(costs + LIMIT_WEIGHT * step_cost * penalties)

    def limit_leftover_work(self, choices: IntArray, min_fraction: float) -> FloatArray:
        """Return work limits that split the large shards that exceed a multiple of the host count.

        With 20 equal tables on 16 hosts, only four are then split, each into four parts.
        """
        host_count = self.profile.host_count
        seconds, shard_counts = self.loads.owner_seconds[choices], self.shard_counts[choices]
        host_mean = (seconds * shard_counts).sum() / host_count
        order = np.argsort(-seconds, kind="stable")
        large_tables = order[seconds[order] > LARGE_SHARD_FRACTION * host_mean]
        stops = shard_counts[large_tables].cumsum()
        full_count = stops[-1:].sum() // host_count * host_count
        leftovers = large_tables[stops > full_count]
        fraction = max(shard_counts[leftovers].sum() / host_count, min_fraction)
        limits = np.full(len(choices), np.inf)
        limits[leftovers] = seconds[leftovers] * min(SPLIT_OVERHEAD_FACTOR * fraction, 0.9)
        return limits

    def build_tables(self, choices: IntArray) -> list[TablePlan]:
        """Return the plans of the chosen options, without hosts."""
        tables = []
        for table_index, is_pooled, row_blocks, column_blocks, hot_row_count in zip(
            *(values[choices].tolist() for values in self.options), strict=True
        ):
            layout = self.profile.layouts[table_index]
            block_count = -(-layout.width // COLUMN_BLOCK_WIDTH)
            hot_rows = self.profile.statistics.tables[table_index].hot_rows[: max(hot_row_count, 0)]
            tables.append(
                TablePlan(
                    position_boundaries=divide_range(layout.row_count, row_blocks),
                    column_boundaries=tuple(
                        min(block * COLUMN_BLOCK_WIDTH, layout.width)
                        for block in divide_range(block_count, column_blocks)
                    ),
                    hosts=(UNASSIGNED,) * (row_blocks * column_blocks),
                    # Also with one row block, since commit files are indexed by position.
                    row_multiplier=choose_row_multiplier(layout.row_count),
                    scheme="pooled" if is_pooled else "dedup",
                    route="grid" if self.is_for_grid else "host",
                    is_replicated=hot_row_count == ALL_ROWS,
                    hot_rows=tuple(sorted(hot_rows)),
                )
            )
        return tables


def divide_range(length: int, part_count: int) -> tuple[int, ...]:
    """Return the boundaries of `part_count` nearly equal parts of `range(length)`."""
    return tuple(length * index // part_count for index in range(part_count + 1))
