"""The bytes and messages that each host sends and receives in one step of a plan."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shardembed.config.host_grid import HostGrid
from shardembed.config.job import Route
from shardembed.planner.cost import keys, relays
from shardembed.planner.cost.access_profile import (
    AccessProfile,
    BoolArray,
    FloatArray,
    IntArray,
)
from shardembed.planner.cost.loads import (
    ID_BYTES,
    LOCATION_BYTES,
    REPLICA_HEADER_BYTES,
    REQUEST_BYTES,
    VECTOR_HEADER_BYTES,
    ShardLoads,
    ShardShapes,
    compute_shard_loads,
    get_value_bits,
)
from shardembed.storage.plan import Plan

# Interface bytes per payload byte: TCP/IP headers and acknowledgements.
LINK_OVERHEAD_FACTOR = 1.005
MESSAGE_HEADER_BYTES = 200
# A frame header. On the grid, forwarded frames share their message.
FRAME_HEADER_BYTES = 40
# Managers give shared rows to users that are not late (training/balancing/load_control.py).
# That changes the bytes which a host serves for them by up to this fraction.
HELD_BYTES_RANGE = 0.75
LEVELING_STEP_COUNT = 20
# Links are measured on at most 64 hosts. A small message cost 0.33 ms there, and 0.9 ms on 255.
# See journal/design/grid-relays.md.
MEASURED_PEER_COUNT, MESSAGE_GROWTH_EXPONENT = 64, 0.7
RELAYED_PHASES = {"ids": "id_bytes", "replies": "reply_bytes", "gradients": "gradient_bytes"}


class Phase(NamedTuple):
    """The payload that each host exchanges in one kind of all-to-all per step."""

    name: str
    route: Route
    sent_bytes: FloatArray
    received_bytes: FloatArray
    has_rounds: bool = False
    includes_relays: bool = False  # Whether the bytes are those of both hops of the grid.


def get_peer_count(profile: AccessProfile, route: Route) -> float:
    """Return the messages that a host sends in one all-to-all."""
    if route == "grid":
        column_count = math.ceil(math.sqrt(profile.host_count))
        return column_count + math.ceil(profile.host_count / column_count) - 2
    frame_count = float(profile.worker_counts.mean()) ** 2 if route == "direct" else 1
    return (profile.host_count - 1) * frame_count


def get_message_seconds(profile: AccessProfile, route: Route) -> float:
    """Return the cost of one message, which grows with the connections that an all-to-all uses."""
    connection_count = get_peer_count(profile, "grid" if route == "grid" else "host")
    growth = max(connection_count / MEASURED_PEER_COUNT, 1) ** MESSAGE_GROWTH_EXPONENT
    return profile.cluster.link.message_seconds * growth


def get_hop_count(profile: AccessProfile, route: Route) -> float:
    """Return the mean number of links that a payload crosses."""
    if route != "grid" or profile.host_count == 1:
        return 1.0
    return 1 + relays.compute_forwarded_fraction(profile.host_count)


def compute_sample_bytes(profile: AccessProfile) -> float:
    """Return the size of a global batch with bit-packed IDs and bag lengths."""
    job, tables = profile.job, profile.statistics.tables
    bit_counts = np.ceil(np.log2(profile.row_counts))
    bit_counts[job.dynamic_table_indices] = 64
    id_bits = profile.input_lookup_counts @ bit_counts
    length_bits = sum(len(tables[feature.table_index].bag_rates) for feature in job.features)
    float_count = len(job.data.dense_features) + len(job.data.label_names)
    float_count += job.data.sequence_value_count
    return float(id_bits / 8 + profile.batch_size * (length_bits / 8 + 4 * float_count))


def level_held_bytes(
    held_bytes: FloatArray, owned_bytes: FloatArray, link_rates: FloatArray
) -> FloatArray:
    """Redistribute `held_bytes` so that hosts need equal times for them and `owned_bytes`."""
    if not held_bytes.any():
        return held_bytes
    limits = ((1 - HELD_BYTES_RANGE) * held_bytes, (1 + HELD_BYTES_RANGE) * held_bytes)
    low, high = 0.0, ((owned_bytes + limits[1]) / link_rates).max()
    for _ in range(LEVELING_STEP_COUNT):
        seconds = (low + high) / 2
        leveled = np.clip(seconds * link_rates - owned_bytes, *limits)
        low, high = (seconds, high) if leveled.sum() < held_bytes.sum() else (low, seconds)
    return leveled


def select_mixed_sets(set_starts: IntArray, values: IntArray) -> BoolArray:
    """Select the shards of the sets with several `values`. A set is named by its first shard."""
    return np.bincount(set_starts, values != values[set_starts])[set_starts] > 0


@dataclass(frozen=True, eq=False)
class TrafficModel:
    """The traffic of `plan` for any round count. `shapes` and `loads` describe its shards."""

    profile: AccessProfile
    plan: Plan
    shard_hosts: IntArray
    shapes: ShardShapes
    loads: ShardLoads

    def sum_by_host(self, values: FloatArray) -> FloatArray:
        return np.bincount(self.shard_hosts, values, self.profile.host_count).astype(np.float64)

    def split_by_direction(self, values: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return each host's remote traffic as an owner and as a requester."""
        owned, shares = self.sum_by_host(values), self.profile.sample_shares
        return owned * (1 - shares), (owned.sum() - owned) * shares

    @cached_property
    def is_relayed(self) -> BoolArray:
        is_on_grid = relays.select_grid_shards(self.plan.embedding_tables)
        return is_on_grid & (self.profile.host_count > 1)

    @cached_property
    def shard_rows(self) -> IntArray:
        return self.shard_hosts // HostGrid(self.profile.host_count).width

    @cached_property
    def group_starts(self) -> IntArray:
        return relays.list_group_starts(self.shapes, self.shard_rows)

    @property
    def is_read_in_place(self) -> BoolArray:
        """By its owner, whose requests for a group with other owners go through a relay."""
        is_shared = select_mixed_sets(self.group_starts, self.shard_hosts)
        return ~(is_shared & self.is_relayed)

    @cached_property
    def owner_loads(self) -> ShardLoads:
        """The loads that reach the owners."""
        plan = self.plan
        settings = (plan.relocation_pool_row_count, plan.is_packed)
        return relays.compute_owner_loads(
            self.profile, plan.embedding_tables, *settings, self.loads
        )

    @cached_property
    def requester_loads(self) -> ShardLoads:
        """The loads that leave the requesters. The first shard of a group has those of all."""
        if not self.is_relayed.any():
            return self.loads
        first_shards, shapes = relays.merge_shard_groups(self.shapes, self.group_starts)
        merged = np.zeros((len(self.loads), len(self.shard_hosts)))
        merged[:, first_shards] = compute_shard_loads(self.profile, shapes, self.plan.is_packed)
        return ShardLoads._make(np.where(self.is_relayed, merged, self.loads))

    def list_relayed_phases(self) -> list[Phase]:
        shares, phases = self.profile.sample_shares, []
        # Relocated rows with several users are counted as if relays only forwarded them.
        shared = (self.loads.shared_row_bytes @ self.is_relayed) / 2 * shares
        shared *= get_hop_count(self.profile, "grid")
        is_rerouted = np.isin(relays.list_relays(len(shares)), self.plan.excluded_relays)
        for name, field in RELAYED_PHASES.items():
            owned, pooled, unpooled = (
                self.sum_by_host(getattr(loads, field) * self.is_relayed)
                for loads in (self.owner_loads, self.requester_loads, self.loads)
            )
            # The row of an excluded relay has several relays, which are assumed to pool nothing.
            pooled = np.where(is_rerouted, unpooled[:, None], pooled[:, None])
            has_rounds = name != "ids"
            directions = relays.compute_reply_bytes(
                owned, pooled, shares, relays.sum_by_column(shares), self.plan.excluded_relays
            )
            sent, received = np.add(directions, shared * has_rounds)
            if name != "replies":
                sent, received = received, sent
            phases.append(Phase(name, "grid", sent, received, has_rounds, includes_relays=True))
        return phases

    @cached_property
    def phases(self) -> list[Phase]:
        loads, phases = self.loads, self.list_control_phases()
        routes = np.array([table.route for table in self.plan.tables])[self.shapes.table_indices]
        for route in sorted({table.route for table in self.plan.embedding_tables}):
            if route == "grid" and self.profile.host_count > 1:
                phases += self.list_relayed_phases()
                continue
            mask = routes == route
            owner_ids, requester_ids = self.split_by_direction(loads.id_bytes * mask)
            owner_replies, requester_replies = self.split_by_direction(loads.reply_bytes * mask)
            owner_sums, requester_sums = self.split_by_direction(loads.gradient_bytes * mask)
            shared = (loads.shared_row_bytes @ mask) / 2 * self.profile.sample_shares
            held = level_held_bytes(shared, owner_replies, self.profile.link_rates)
            phases += [
                Phase("ids", route, requester_ids, owner_ids),
                Phase(
                    "replies",
                    route,
                    owner_replies + held,
                    requester_replies + shared,
                    has_rounds=True,
                ),
                Phase(
                    "gradients",
                    route,
                    requester_sums + shared,
                    owner_sums + held,
                    has_rounds=True,
                ),
            ]
        return phases

    @cached_property
    def dense_row_counts(self) -> FloatArray:
        table = self.plan.dense_table
        row_counts = np.zeros(self.profile.host_count)
        row_counts[list(table.hosts)] = np.diff(table.position_boundaries)
        return row_counts

    @property
    def relocation_bytes(self) -> FloatArray:
        """The moves and locations that each host sends, and equally receives."""
        total_bytes = (self.loads.relocated_bytes - self.loads.shared_row_bytes).sum()
        return total_bytes * self.profile.sample_shares

    def list_dense_phases(self) -> list[Phase]:
        profile, route = self.profile, self.plan.control_route
        dense_rows, width = self.dense_row_counts, profile.layouts[-1].width
        bits = get_value_bits(profile, self.plan.is_packed)
        header_bytes = VECTOR_HEADER_BYTES + ID_BYTES + REQUEST_BYTES
        gradients = dense_rows * (header_bytes + bits.dense_gradient * width / 8)
        parameters = dense_rows * (REPLICA_HEADER_BYTES + bits.replica * width / 8)
        parameters = parameters + self.sum_by_host(self.loads.replica_update_bytes)
        has_samples = (profile.sample_shares > 0).astype(np.float64)
        if is_grid := route == "grid":
            parameters = parameters + FRAME_HEADER_BYTES
            published = relays.compute_broadcast_bytes(parameters, self.plan.excluded_relays)
            is_active = np.minimum(relays.sum_by_column(has_samples), 1)
            reduced = relays.compute_reply_bytes(
                gradients, gradients, has_samples, is_active, self.plan.excluded_relays
            )[::-1]
        else:
            published = parameters * (profile.host_count - 1)
            reduced = (
                (gradients.sum() - gradients) * has_samples,
                gradients * (has_samples.sum() - has_samples),
            )
        installed = parameters.sum() - parameters
        return [
            Phase("parameters", route, published, installed, includes_relays=is_grid),
            Phase("dense_gradients", route, *reduced, includes_relays=is_grid),
        ]

    @property
    def forwarded_block_sum_bytes(self) -> float:
        """Those of row blocks whose owners are in several grid rows, if there is no host route."""
        if any(table.route != "grid" for table in self.plan.embedding_tables):
            return 0.0
        is_spread = select_mixed_sets(relays.list_row_block_starts(self.shapes), self.shard_rows)
        return float(self.owner_loads.block_sum_bytes @ is_spread)

    def list_control_phases(self) -> list[Phase]:
        profile, route = self.profile, self.plan.control_route
        samples = compute_sample_bytes(profile) * profile.sample_shares * profile.remote_share
        phases = [
            Phase("samples", route, np.full_like(samples, samples.mean()), samples),
            *self.list_dense_phases(),
        ]
        if profile.host_count > 1 and self.loads.block_sum_bytes.any():
            block_sums = self.sum_by_host(self.owner_loads.block_sum_bytes)
            if route == "grid":
                block_sums = block_sums + self.forwarded_block_sum_bytes / profile.host_count
            phases.append(Phase("block_sums", route, block_sums, block_sums, includes_relays=True))
        if self.plan.has_key_table:
            key_bytes = keys.compute_key_link_bytes(profile)
            phases.append(Phase("keys", route, key_bytes, key_bytes))
        if self.plan.relocation_pool_row_count:
            is_relocated = self.shapes.relocated_fractions > 0
            query_count = profile.remote_share * self.loads.request_counts[is_relocated].sum()
            located = LOCATION_BYTES * query_count * profile.sample_shares
            phases.append(Phase("row_locations", route, located, located))
            late = self.loads.late_move_bytes.sum() * profile.sample_shares
            phases.append(Phase("late_moves", self.plan.relocation_route, late, late))
            moved = np.maximum(self.relocation_bytes - located - late, 0)
            phases.append(Phase("relocated_rows", self.plan.relocation_route, moved, moved))
        return phases

    def count_messages(self, phase: Phase, round_count: int) -> float:
        """Return the messages that one host sends in `phase`."""
        if phase.name == "samples" and phase.route != "grid":  # One or two hosts send them.
            return min(self.profile.host_count - 1, 1)
        if phase.name == "block_sums" and phase.route == "host":  # Among the owners of a row.
            pair_count = (self.shapes.column_block_counts - 1).sum()
            return min(self.profile.host_count - 1, pair_count / self.profile.host_count)
        return get_peer_count(self.profile, phase.route) * self.count_exchanges(phase, round_count)

    def count_exchanges(self, phase: Phase, round_count: int) -> int:
        """Return the all-to-alls of `phase`."""
        if phase.name == "row_locations":
            return 2  # Queries and their results.
        if phase.name == "keys":
            return 3  # Queries, their results and resets.
        return round_count if phase.has_rounds else 1

    def compute_link_bytes(self, phase: Phase, round_count: int) -> tuple[FloatArray, FloatArray]:
        """Return the bytes that each host's interface sends and receives in `phase`."""
        hop_count = 1 if phase.includes_relays else get_hop_count(self.profile, phase.route)
        extra_bytes = (hop_count - 1) * phase.sent_bytes.mean()
        extra_bytes += MESSAGE_HEADER_BYTES * self.count_messages(phase, round_count)
        return (
            (phase.sent_bytes + extra_bytes) * LINK_OVERHEAD_FACTOR,
            (phase.received_bytes + extra_bytes) * LINK_OVERHEAD_FACTOR,
        )
