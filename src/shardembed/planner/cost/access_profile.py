"""The accesses of one step to each table on a given cluster, before any sharding decision."""

import dataclasses
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.host_grid import HostGrid
from shardembed.config.job import Job, TableConfig
from shardembed.config.tables import TableLayout, get_gradient_bit_count, get_relocation_class
from shardembed.models.network import Network, has_compiled_tasks
from shardembed.planner.cluster import (
    NARROW_WIDTH,
    REFERENCE_WIDTH,
    ClusterDescription,
    KernelTimes,
    RowTimes,
)
from shardembed.planner.cost.micro_batches import (
    MIN_CAPACITY_RATIO,
    divide_by_link_rates,
    divide_micro_batches,
)
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import TablePlan

FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]
BoolArray = NDArray[np.bool_]

# The columns of an array of access counts. Each is per step and additive over disjoint rows.
LOOKUPS = 0
REQUESTS = 1  # Distinct pairs of a row and a requester.
REPEATED_REQUESTS = 2  # Those with more than one lookup, whose gradient is a partial sum.
UPDATES = 3  # Distinct rows.

# The choices for `commit.interval_seconds = "auto"`.
COMMIT_INTERVAL_SECONDS = (10, 15, 20, 30, 45, 60, 90, 120, 180, 300, 450, 600)
# A short measurement finds a core up to this much slower than an equal one, for example while its
# sibling thread is busy. The difference shrinks with the root of the worker count.
CORE_SPEED_NOISE = 1.1
# Speeds are measured in tasks. Those can also stall, for example in page faults, so a lower speed
# than this is not assumed for the host's other work.
MIN_OVERHEAD_SPEED = 1 / 3
# With fewer hosts a grid saves less than half of the messages.
MIN_GRID_HOST_COUNT = 9
# With more, "auto" never connects all pairs. See journal/design/launch-time.md.
MAX_ALL_PAIRS_HOST_COUNT = 128
# The bytes of a dense parameter and its gradient, relative to those of an embedding value.
DENSE_VALUE_FACTOR = 1.4
# A slow link gets less than its share. It stores as many commit stripes as the others, and any
# excess delays all hosts, whereas they divide a shortfall. See journal/design/plan-changes.md.
SLOW_LINK_MARGIN_EXPONENT = 0.25


def get_plan_setting(job: Job, table: TableConfig, name: str) -> Any:
    """Return the table's value of `sharding`, `scheme`, `route` or `hot_rows`, else the job's."""
    value = getattr(table, name)
    return getattr(job.plan, name) if value is None else value


def pad_rows(rows: list[tuple[float, ...]]) -> FloatArray:
    width = max(map(len, rows))
    return np.array([row + (0.0,) * (width - len(row)) for row in rows]).reshape(len(rows), width)


@dataclass(frozen=True, eq=False)
class AccessProfile:
    """The inputs of the planner as arrays with one entry per embedding table, or per host."""

    job: Job
    layouts: tuple[TableLayout, ...]  # The last is that of the dense table.
    statistics: Statistics
    cluster: ClusterDescription
    # Whether the requesters are the relays of the grid, each of which serves a column of hosts.
    counts_relays: bool = False

    @cached_property
    def relay_profile(self) -> "AccessProfile":
        """The accesses that the owners of tables on the grid route see."""
        return dataclasses.replace(self, counts_relays=True)

    @property
    def allows_grid(self) -> bool:
        """Whether a plan may have tables on the grid route."""
        routes = self.table_settings["route"]
        is_chosen = self.host_count >= MIN_GRID_HOST_COUNT and (routes == "auto").any()
        return self.host_count > 1 and bool(is_chosen or (routes == "grid").any())

    @property
    def host_count(self) -> int:
        return self.cluster.host_count

    @property
    def remote_share(self) -> float:
        """The mean fraction of a shard's lookups that come from other hosts."""
        return 1 - 1 / self.host_count

    @property
    def has_compiled_model(self) -> bool:
        return self.job.model.has_own_kernels

    @cached_property
    def activation_bytes(self) -> float:
        """What all hosts keep of a step's micro-batches for the weight gradients."""
        if not has_compiled_tasks(self.job):
            return 0.0
        network, size = Network(self.job), min(self.job.training.micro_batch_size, self.batch_size)
        vector_bytes = 4 * float(self.input_vector_counts @ self.widths) * network.retains_vectors
        return vector_bytes + network.count_activation_bytes(size) * self.batch_size / size

    @property
    def table_count(self) -> int:
        return len(self.job.tables)

    @property
    def batch_size(self) -> int:
        return max(1, min(self.job.training.batch_size, self.statistics.epoch_sample_count))

    @property
    def micro_batch_count(self) -> int:
        return -(-self.batch_size // self.job.training.micro_batch_size)

    @property
    def step_count(self) -> int:
        training = self.job.training
        step_count = training.epochs * -(-self.statistics.epoch_sample_count // self.batch_size)
        return step_count if training.max_steps is None else min(step_count, training.max_steps)

    @cached_property
    def host_micro_batch_counts(self) -> IntArray:
        if counts := self.cluster.micro_batch_counts:
            return np.array(counts)
        if counts is None:
            return self.divide_micro_batches(self.cpu_capacities)
        return divide_micro_batches(self.micro_batch_count, np.ones(self.host_count))

    def divide_micro_batches(self, capacities: FloatArray) -> IntArray:
        """Among equal hosts of a large grid, the remainder evens out the samples of the columns."""
        count, host_count = self.micro_batch_count, self.host_count
        is_equal = capacities.max() < MIN_CAPACITY_RATIO * capacities.min()
        if not (is_equal and MAX_ALL_PAIRS_HOST_COUNT < host_count < count and self.allows_grid):
            return divide_micro_batches(count, capacities)
        has_extra = np.arange(host_count) < count % host_count
        return count // host_count + np.roll(has_extra, host_count % HostGrid(host_count).width)

    def replace_cluster(self, **changes: Any) -> "AccessProfile":
        cluster = replace(self.cluster, **changes)
        return AccessProfile(self.job, self.layouts, self.statistics, cluster)

    def list_share_variants(self) -> list["AccessProfile"]:
        """Return one profile for each division of the micro-batches that may be the fastest.

        Which of the cores and the links limit a step is known only when the plan is.
        """
        cpus, links = (each / np.median(each) for each in (self.cpu_capacities, self.link_shares))
        variants = {}
        for capacities in (cpus, np.ones(self.host_count), links, np.minimum(cpus, links)):
            counts = tuple(self.divide_micro_batches(capacities).tolist())
            variants[counts] = self.replace_cluster(micro_batch_counts=counts)
        return list(variants.values())

    @cached_property
    def unequal_micro_batch_counts(self) -> tuple[int, ...]:
        """The value of `Plan.micro_batch_counts`."""
        counts = self.host_micro_batch_counts
        equal_counts = divide_micro_batches(self.micro_batch_count, np.ones(self.host_count))
        return () if (counts == equal_counts).all() else tuple(counts.tolist())

    @cached_property
    def sample_shares(self) -> FloatArray:
        """The fraction of each batch that each host trains on."""
        stops = self.host_micro_batch_counts.cumsum() * self.job.training.micro_batch_size
        return np.diff(np.minimum(stops, self.batch_size), prepend=0) / self.batch_size

    @cached_property
    def worker_counts(self) -> IntArray:
        return np.array([host.worker_count for host in self.cluster.hosts])

    @cached_property
    def core_counts(self) -> FloatArray:
        return np.array(
            [host.core_count or host.worker_count for host in self.cluster.hosts], float
        )

    @cached_property
    def cpu_capacities(self) -> FloatArray:
        return np.minimum(self.worker_counts, self.core_counts) * self.cpu_speeds

    @cached_property
    def kernel_times(self) -> KernelTimes:
        """The medians over the hosts that were measured."""
        if not (
            measured := [host.kernel_times for host in self.cluster.hosts if host.kernel_times]
        ):
            return KernelTimes()
        model_times = [times.model_seconds for times in measured if times.model_seconds]
        return KernelTimes(
            RowTimes(*np.median([times.wide for times in measured], axis=0).tolist()),
            RowTimes(*np.median([times.narrow for times in measured], axis=0).tolist()),
            float(np.median([times.operation_seconds for times in measured])),
            float(np.median(model_times)) if model_times else None,
        )

    @cached_property
    def cpu_speeds(self) -> FloatArray:
        """The speed of each host's cores, relative to `kernel_times`."""
        # The times of wide rows depend on the cache, and vary much more between equal hosts.
        times = [self.kernel_times]
        times += [host.kernel_times or self.kernel_times for host in self.cluster.hosts]
        log_times = np.log([(*each.narrow, each.operation_seconds) for each in times])
        log_speeds = np.median(log_times[0] - log_times[1:], axis=1)
        # A host that is wrongly taken for fast would delay every step, so none counts as faster.
        is_slow = -log_speeds > np.log1p(CORE_SPEED_NOISE / np.sqrt(self.worker_counts))
        return np.exp(log_speeds * is_slow) * [host.speed_factor for host in self.cluster.hosts]

    @cached_property
    def overhead_speeds(self) -> FloatArray:
        """`cpu_speeds` for sockets, wake-ups and the agent."""
        return np.maximum(self.cpu_speeds, MIN_OVERHEAD_SPEED)

    def get_row_times(self, widths: FloatArray) -> FloatArray:
        """Return [field of RowTimes, entry of `widths`], linear in the width."""
        wide, narrow = np.array(self.kernel_times.wide), np.array(self.kernel_times.narrow)
        slopes = np.clip(
            (wide - narrow) / (REFERENCE_WIDTH - NARROW_WIDTH), 0, wide / REFERENCE_WIDTH
        )
        return wide[:, None] + slopes[:, None] * (widths - REFERENCE_WIDTH)

    @property
    def byte_cpu_seconds(self) -> float:
        """The CPU time of a byte between two hosts, on both together."""
        return 2 * self.cluster.constants.socket_factor * self.cluster.link.byte_cpu_seconds

    @cached_property
    def link_rates(self) -> FloatArray:
        """The bytes per second and direction that each host's link and workers can carry."""
        link = self.cluster.link
        rates = link.bytes_per_second * np.array([host.link_factor for host in self.cluster.hosts])
        return np.minimum(rates, self.worker_counts / (2 * link.byte_cpu_seconds))

    @cached_property
    def link_shares(self) -> FloatArray:
        """The part of the traffic that suits each host's link. On the grid, that of its shards."""
        vector_counts = np.minimum(self.vector_counts, self.access_counts[:, REQUESTS])
        dense_count = self.layouts[-1].row_count * self.layouts[-1].width
        fixed_fraction = (
            DENSE_VALUE_FACTOR * dense_count / max(float(vector_counts @ self.widths), 1)
        )
        rates = self.link_rates / np.median(self.link_rates)
        rates *= np.minimum(rates, 1) ** SLOW_LINK_MARGIN_EXPONENT
        fixed_fractions = np.full(self.host_count, fixed_fraction * self.remote_share)
        if self.counts_relays:  # Each host receives and sends an equal part as a relay.
            fixed_fractions = 2 * fixed_fractions + 2 / self.host_count + self.sample_shares
        return divide_by_link_rates(rates, fixed_fractions)

    @cached_property
    def row_counts(self) -> IntArray:
        return np.array([layout.row_count for layout in self.layouts[: self.table_count]])

    @cached_property
    def widths(self) -> IntArray:
        return np.array([layout.width for layout in self.layouts[: self.table_count]])

    @cached_property
    def is_block16(self) -> BoolArray:
        return np.array([layout.is_block16 for layout in self.layouts[:-1]])

    @cached_property
    def is_frozen(self) -> BoolArray:
        return np.array([layout.is_frozen for layout in self.layouts[: self.table_count]])

    @cached_property
    def table_settings(self) -> dict[str, NDArray[np.str_]]:
        """By name, each table's value of a plan setting, as a column of strings."""
        job = self.job
        return {
            name: np.array([[str(get_plan_setting(job, table, name))] for table in job.tables])
            for name in ("sharding", "scheme", "route", "hot_rows")
        }

    @cached_property
    def is_direct(self) -> BoolArray:
        return self.table_settings["route"][:, 0] == "direct"

    @cached_property
    def per_id_fractions(self) -> FloatArray:
        tables = self.statistics.tables
        return np.array([table.per_id_lookup_rate / (table.lookup_rate or 1) for table in tables])

    @cached_property
    def bag_counts(self) -> FloatArray:
        """[table, length bucket]"""
        return pad_rows([table.bag_rates for table in self.statistics.tables]) * self.batch_size

    @cached_property
    def vector_counts(self) -> FloatArray:
        """The vectors of each table that are pooled from its rows."""
        return self.bag_counts.sum(axis=1) + self.access_counts[:, LOOKUPS] * self.per_id_fractions

    @cached_property
    def input_vector_counts(self) -> FloatArray:
        """The vectors that the dense model receives from each table, with those of repeats."""
        rates = np.array([table.repeated_bag_rate for table in self.statistics.tables])
        return self.vector_counts + rates * self.batch_size

    @cached_property
    def input_lookup_counts(self) -> FloatArray:
        """The IDs of each table in a batch, with those of repeats."""
        rates = np.array([table.input_lookup_rate for table in self.statistics.tables])
        return rates * self.batch_size

    @cached_property
    def bag_lengths(self) -> FloatArray:
        return pad_rows([table.bag_lengths for table in self.statistics.tables])

    @cached_property
    def requester_counts(self) -> IntArray:
        """The number of hosts, or of workers on the direct route, that deduplicate separately."""
        if self.counts_relays:
            relay_count = min(HostGrid(self.host_count).width, self.micro_batch_count)
            return np.full(self.table_count, relay_count)
        worker_count = np.minimum(self.worker_counts, self.host_micro_batch_counts).sum()
        return np.where(self.is_direct, worker_count, min(self.host_count, self.micro_batch_count))

    @cached_property
    def access_counts(self) -> FloatArray:
        """[table, access count column]"""
        lookups = np.array([table.lookup_rate for table in self.statistics.tables])
        window_sizes = self.batch_size / self.requester_counts
        distinct_counts = self.estimate_distinct_rows(window_sizes)
        distinct_curves, single_curves = self.row_curves
        single_fractions = self.interpolate_curves(
            single_curves / np.maximum(distinct_curves, 1e-30), window_sizes
        )
        requests = distinct_counts * self.requester_counts
        updates = self.estimate_distinct_rows(np.full(self.table_count, float(self.batch_size)))
        columns = [lookups * self.batch_size, requests, requests * (1 - single_fractions), updates]
        return np.stack(columns, axis=1)

    @cached_property
    def hot_row_starts(self) -> IntArray:
        return np.cumsum([0] + [len(table.hot_rows) for table in self.statistics.tables])

    @cached_property
    def hot_rows(self) -> IntArray:
        return np.array(
            [row for table in self.statistics.tables for row in table.hot_rows], np.int64
        )

    @cached_property
    def cold_access_counts(self) -> FloatArray:
        """`access_counts` without the hot rows."""
        sums = np.pad(self.hot_access_counts.cumsum(axis=0), ((1, 0), (0, 0)))
        return np.maximum(self.access_counts - np.diff(sums[self.hot_row_starts], axis=0), 0)

    @cached_property
    def hot_access_counts(self) -> FloatArray:
        """[hot row, access count column], for the hot rows of all tables in order."""
        tables = self.statistics.tables
        sample_count = self.statistics.window_sizes[-1]
        rates = np.concatenate([table.hot_lookup_counts for table in tables]) / sample_count
        presences = np.concatenate([table.hot_sample_counts for table in tables]) / sample_count
        table_indices = np.repeat(np.arange(self.table_count), np.diff(self.hot_row_starts))
        requester_counts = self.requester_counts[table_indices]
        window_sizes = self.batch_size / requester_counts
        requested = 1 - (1 - presences) ** window_sizes
        single = window_sizes * presences * (1 - presences) ** np.maximum(window_sizes - 1, 0)
        columns = [
            rates * self.batch_size,
            requested * requester_counts,
            np.maximum(requested - single, 0) * requester_counts,
            1 - (1 - presences) ** self.batch_size,
        ]
        counts = np.stack(columns, axis=1)
        # These formulas assume independent samples. Correlated ones have fewer distinct rows.
        totals = np.zeros_like(self.access_counts)
        np.add.at(totals, table_indices, counts)
        scales = np.minimum(self.access_counts / np.maximum(totals, 1e-30), 1)
        return counts * scales[table_indices]

    @cached_property
    def row_curves(self) -> tuple[FloatArray, FloatArray]:
        """The distinct and the single rows, as [table, window size]."""
        return (
            np.array([table.distinct_row_counts for table in self.statistics.tables]),
            np.array([table.single_row_counts for table in self.statistics.tables]),
        )

    @cached_property
    def single_run_row_counts(self) -> FloatArray:
        counts = [table.single_run_row_count or 0 for table in self.statistics.tables]
        return np.maximum(counts, self.row_curves[1][:, -1])

    def interpolate_curves(self, curves: FloatArray, sample_counts: FloatArray) -> FloatArray:
        """Evaluate each table's curve, linearly in the logarithm of its sample count."""
        level_count = curves.shape[1]
        log_sizes = np.log(self.statistics.window_sizes)
        levels = np.interp(np.log(sample_counts), log_sizes, np.arange(level_count))
        weights = np.maximum(1 - np.abs(levels[:, None] - np.arange(level_count)), 0)
        return (curves * weights).sum(axis=1)

    def estimate_distinct_rows(self, sample_counts: FloatArray) -> FloatArray:
        """Return the distinct rows of each table in its count of consecutive samples."""
        log_curves = np.log(np.maximum(self.row_curves[0], 1e-30))
        measured = np.exp(self.interpolate_curves(log_curves, sample_counts))
        # Beyond the sample, the unseen fraction of the rows is exp(-c * sample_count**exponent),
        # which is exact for uniform IDs. The slope is that of Good-Turing, with runs of samples as
        # the observations, since consecutive samples often share their IDs.
        unseen_counts = np.maximum(self.row_counts - measured, 1e-3)
        hazards = np.log1p(measured / unseen_counts)
        exponents = np.minimum(self.single_run_row_counts / (unseen_counts * hazards), 1)
        ratios = np.maximum(sample_counts / self.statistics.window_sizes[-1], 1)
        return measured - unseen_counts * np.expm1(hazards * (1 - ratios**exponents))

    def compute_changed_fractions(self, sample_count: float) -> FloatArray:
        """Return the fraction of each table's rows that `sample_count` samples update."""
        sample_count = max(1.0, min(sample_count, self.statistics.epoch_sample_count))
        distinct_counts = self.estimate_distinct_rows(np.full(self.table_count, sample_count))
        return np.minimum(distinct_counts / self.row_counts, 1) * ~self.is_frozen

    @cached_property
    def trained_fractions(self) -> FloatArray:
        """The fraction of each table's rows that the whole job updates."""
        return self.compute_changed_fractions(self.step_count * self.batch_size)

    @cached_property
    def repeated_update_fractions(self) -> FloatArray:
        """The fraction of each table's rows in a step that were also in the previous step."""
        pair_counts = self.estimate_distinct_rows(np.full(self.table_count, 2.0 * self.batch_size))
        return np.clip(2 - pair_counts / np.maximum(self.access_counts[:, UPDATES], 1e-30), 0, 1)

    @cached_property
    def single_update_fractions(self) -> FloatArray:
        """The fraction of each table's rows in a step that have only one lookup."""
        distinct_curves, single_curves = self.row_curves
        fractions = single_curves / np.maximum(distinct_curves, 1e-30)
        return self.interpolate_curves(fractions, np.full(self.table_count, float(self.batch_size)))

    @cached_property
    def state_widths(self) -> IntArray:
        """[per row or per column, table]: the floats of optimizer state."""
        widths = [[layout.get_state_width(count) for layout in self.layouts] for count in (0, 1)]
        return np.diff(widths, axis=0, prepend=0)

    @cached_property
    def gradient_bit_count(self) -> int:
        return get_gradient_bit_count(self.job)

    def count_moved_rows(self, tables: Sequence[TablePlan]) -> float:
        """Return the most rows of one relocation class that arrive at a host in a step."""
        counts = defaultdict[object, float](float)
        for index, table in enumerate(tables):
            if table.is_relocated:
                key = get_relocation_class(self.layouts[index])
                counts[key] += self.access_counts[index, UPDATES]
        return max(counts.values(), default=0.0) * self.remote_share / self.host_count
