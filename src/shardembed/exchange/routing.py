"""One host's view of a plan, as the arrays that the exchange kernels read."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job, Route
from shardembed.config.tables import TableLayout
from shardembed.exchange.owner_kernels import OWNED_SHARD
from shardembed.exchange.relay_routing import RelayRouting
from shardembed.exchange.replica_kernels import RUNNING_CHECKSUM
from shardembed.exchange.routing_kernels import SHARD_DESCRIPTOR, TABLE_DESCRIPTOR, Routes
from shardembed.jit.records import build_record
from shardembed.numerics.gradients import build_feature_arrays
from shardembed.numerics.rows import permute_rows
from shardembed.storage.plan import MAX_ROUND_COUNT, Plan, Shard
from shardembed.storage.shards import LocalShard, ShardStore
from shardembed.system.arena import Scope


def list_routes(plan: Plan) -> list[Route]:
    """Return the routes that `plan` uses. The control route has index 0."""
    return list(
        dict.fromkeys([plan.control_route, *(table.route for table in plan.embedding_tables)])
    )


def describe_shard(
    shard: Shard, layout: TableLayout, channel: int, local_index: int, weights: int
) -> tuple[float, ...]:
    return build_record(
        SHARD_DESCRIPTOR,
        channel=channel,
        local_index=local_index,
        message_index=local_index,
        group_shard=0,
        group_row=0,
        column_start=shard.column_start,
        column_count=shard.column_count,
        weights=weights,
        weight_bytes=4 * layout.get_weight_words(shard.column_count),
        weight_header=layout.get_weight_header(shard.column_count),
        first_slot=0,
    )


class Routing:
    """A channel is one route to one host. The dense table's replica begins the replica block.

    The channels of the grid lead to relays, which include this host.
    """

    def __init__(
        self,
        job: Job,
        plan: Plan,
        host_index: int,
        store: ShardStore,
        scope: Scope,
        worker_count: int = 1,
    ) -> None:
        self.plan, self.host_index, self.store = plan, host_index, store
        self.host_count = plan.host_count
        self.round_count = min(plan.round_count, MAX_ROUND_COUNT)
        self.route_names = list_routes(plan)
        self.relocation_route_index = self.route_names.index(plan.relocation_route)
        has_relays = "grid" in self.route_names and plan.host_count > 1
        self.channel_count = len(self.route_names) * plan.host_count
        self.features = build_feature_arrays(job)
        replica_sizes = [
            layout.width * (layout.row_count if table.is_replicated else len(table.hot_rows))
            for layout, table in zip(store.layouts, plan.tables, strict=True)
        ]
        self.replicas = scope.create_zeros(np.float32, sum(replica_sizes))
        self.running_checksum = scope.create_zeros(RUNNING_CHECKSUM, worker_count)
        self.replica_offset = store.arena.get_offset(self.replicas)
        self.has_replicated_embeddings = any(replica_sizes[:-1])
        self.slots, self.held_shards = store.slots, store.held_shards
        for pool in store.relocation_pools:
            store.populate_shard(pool)
        tables, positions = self._build_table_routes(replica_sizes)
        shards, descriptors = self._build_shard_routes()
        self.routes, self.relay = Routes(tables, descriptors, positions), None
        if has_relays:
            first = self.route_names.index("grid") * plan.host_count
            self.relay = RelayRouting(plan, host_index, shards, descriptors, first)
        self.owned_shards = np.array(
            [self._describe_owned_shard(local) for local in self.held_shards], OWNED_SHARD
        )

    def needs_block_sums(self, table_index: int) -> bool:
        layout = self.store.layouts[table_index]
        is_split = self.plan.tables[table_index].column_block_count > 1
        return is_split and layout.optimizer.name == "rowwise_adagrad" and not layout.is_frozen

    def _build_table_routes(
        self, replica_sizes: list[int]
    ) -> tuple[NDArray[Any], NDArray[np.int64]]:
        records, positions = np.zeros(len(replica_sizes), TABLE_DESCRIPTOR), list[int]()
        table_indices = np.arange(len(records))
        records["feature_start"] = np.searchsorted(self.features.table_indices, table_indices)
        records["feature_stop"] = np.searchsorted(self.features.table_indices, table_indices + 1)
        replica_stop, shard_start = int(self.replica_offset) + self.replicas.nbytes, 0
        for index, (layout, table) in enumerate(
            zip(self.store.layouts, self.plan.tables, strict=True)
        ):
            record = records[index]
            record["row_count"], record["width"] = layout.row_count, layout.width
            record["row_multiplier"] = table.row_multiplier
            record["boundary_start"] = len(positions)
            positions += table.position_boundaries
            record["hot_start"] = len(positions)
            hot_rows = np.array(table.hot_rows, np.int64)
            positions += sorted(permute_rows(hot_rows, table.row_multiplier, layout.row_count))
            record["hot_stop"] = len(positions)
            record["row_block_count"] = len(table.position_boundaries) - 1
            record["column_block_count"] = table.column_block_count
            record["shard_start"] = shard_start
            shard_start += len(table.hosts)
            replica_stop -= 4 * replica_sizes[index]
            record["replica"] = replica_stop if replica_sizes[index] else -1
            record["is_replicated"] = table.is_replicated
            record["is_relocated"] = is_relocated = table.is_relocated and bool(self.slots)
            # Local rows are never deduplicated, and one request per bag is cheaper to index.
            is_local = set(table.hosts) == {self.host_index} and not is_relocated
            record["is_pooled"] = table.scheme == "pooled" or is_local
            record["is_per_worker"] = table.route == "direct"
            record["is_frozen"] = layout.is_frozen
        return records, np.array(positions, np.int64)

    def _build_shard_routes(self) -> tuple[list[Shard], NDArray[Any]]:
        shards, records, shard_counts = [], [], [0] * self.host_count
        embedding_count = len(self.plan.embedding_tables)
        for host, shard in self.plan.iterate_shards():
            route = self.plan.tables[shard.table_index].route
            is_hidden = shard.table_index >= embedding_count
            channel = (0 if is_hidden else self.route_names.index(route)) * self.host_count + host
            local_index, weights = shard_counts[host], -1
            shard_counts[host] += 1
            if host == self.host_index:
                weights = self.store.arena.get_offset(self.store.shards[local_index].weights)
            shards.append(shard)
            layout = self.store.layouts[shard.table_index]
            records.append(describe_shard(shard, layout, channel, local_index, weights))
        pools = [item for item in self.slots.ranges if item.is_pool] if self.slots else []
        for pool in pools:
            weights = -1
            if pool.host_index == self.host_index:
                weights = self.store.arena.get_offset(self.held_shards[pool.local_index].weights)
            channel = self.relocation_route_index * self.host_count + pool.host_index
            shards.append(pool.shard)
            layout = self.store.layouts[pool.shard.table_index]
            records.append(describe_shard(pool.shard, layout, channel, pool.local_index, weights))
        descriptors = np.array(records, SHARD_DESCRIPTOR)
        descriptors["group_shard"] = np.arange(len(descriptors))
        if self.slots:
            arrays = self.slots.arrays
            descriptors["first_slot"][arrays.range_shards] = arrays.range_starts[:-1]
        return shards, descriptors

    def _describe_owned_shard(self, local: LocalShard) -> tuple[float, ...]:
        shard, table = local.shard, self.plan.tables[local.shard.table_index]
        return build_record(
            OWNED_SHARD,
            weights=self.store.arena.get_offset(local.weights),
            weight_bytes=4 * local.weights.shape[1],
            weight_header=local.layout.get_weight_header(shard.column_count),
            state_width=local.state.shape[1],
            row_count=shard.row_count,
            column_count=shard.column_count,
            table_index=shard.table_index,
            position_start=shard.position_start,
            column_start=shard.column_start,
            has_finished_sums=len(table.position_boundaries) == 2 and not table.hot_rows,
            needs_block_sums=self.needs_block_sums(shard.table_index),
        )
