"""The memory and disk space that a host needs."""

from collections.abc import Sequence

import numpy as np

from shardembed.planner.demand import LOOKUPS, Demand, FloatArray
from shardembed.planner.loads import DIRECTORY_ENTRY_BYTES, ShardLoads
from shardembed.storage.plan import TablePlan

AGENT_BYTES = 300 * 2**20
WORKER_BYTES = 300 * 2**20
# Per dense parameter: gradients and their float64 sums in each worker; the replica, received
# sums and outgoing messages in each host.
WORKER_PARAMETER_BYTES = 16
HOST_PARAMETER_BYTES = 32
# Decoded samples that are held ahead of the step.
INPUT_SAMPLE_COUNT = 2**15
INPUT_LOOKUP_BYTES = 24
# Buffer bytes per byte of a step's replies and gradients.
OWNER_BUFFER_FACTOR = 2.0
REQUESTER_BUFFER_FACTOR = 3.0
# About a fifth of the rows are updated before a commit has read them.
SNAPSHOT_FRACTION = 1 / 4
MIN_SNAPSHOT_BYTES = 2**24
COMMIT_BUFFER_BYTES = 2**26
# Files of incremental commits and of a running compaction, relative to one full commit.
COMMIT_FILE_FACTOR = 3.0
# File bytes per byte of weights and optimizer state.
COMMIT_PACKING_FACTOR = 0.85
MAX_DATA_STRIPE_COUNT = 8


def get_snapshot_budget(shard_bytes: float) -> int:
    """Return the size of a host's copy-on-write buffer."""
    return max(int(shard_bytes * SNAPSHOT_FRACTION), MIN_SNAPSHOT_BYTES)


def compute_process_bytes(demand: Demand) -> FloatArray:
    """Return the memory of each host's interpreters, dense model and input."""
    parameter_count = demand.layouts[-1].row_count * demand.layouts[-1].width
    lookup_rate = demand.access_counts[:, LOOKUPS].sum() / demand.batch_size
    input_sample_count = min(INPUT_SAMPLE_COUNT, demand.statistics.epoch_sample_count)
    return (
        AGENT_BYTES
        + COMMIT_BUFFER_BYTES
        + HOST_PARAMETER_BYTES * parameter_count
        + INPUT_LOOKUP_BYTES * lookup_rate * input_sample_count
        + demand.worker_counts * (WORKER_BYTES + WORKER_PARAMETER_BYTES * parameter_count)
    )


def compute_copy_bytes(demand: Demand, tables: Sequence[TablePlan], guest_row_count: int) -> int:
    """Return the size of the replicas and the guest pool, which every host holds."""
    return guest_row_count * get_guest_bytes(demand, tables) + sum(
        4
        * table.column_boundaries[-1]
        * (table.position_boundaries[-1] if table.is_replicated else len(table.hot_rows))
        for table in tables
    )


def get_guest_bytes(demand: Demand, tables: Sequence[TablePlan]) -> int:
    """Return the size of one slot of the guest pool."""
    for table, layout in zip(tables, demand.layouts, strict=False):
        if table.is_relocated:
            return 4 * (layout.width + layout.get_state_width(layout.width)) + DIRECTORY_ENTRY_BYTES
    return 0


def compute_owner_buffer_bytes(loads: ShardLoads) -> FloatArray:
    return OWNER_BUFFER_FACTOR * (loads.reply_bytes + loads.gradient_bytes)


def compute_requester_buffer_bytes(demand: Demand, loads: ShardLoads) -> FloatArray:
    vector_bytes = (loads.reply_bytes + loads.gradient_bytes).sum()
    relocated_bytes = (OWNER_BUFFER_FACTOR + REQUESTER_BUFFER_FACTOR) * loads.relocated_bytes.sum()
    return (REQUESTER_BUFFER_FACTOR * vector_bytes + relocated_bytes) * demand.sample_shares


def compute_shard_capacities(demand: Demand, loads: ShardLoads, replica_bytes: int) -> FloatArray:
    """Return the memory that each host has for shards and their owner's buffers."""
    free_bytes = (
        np.array([host.memory_bytes for host in demand.cluster.hosts])
        - compute_process_bytes(demand)
        - compute_requester_buffer_bytes(demand, loads)
        - replica_bytes
    )
    return np.minimum(free_bytes / (1 + SNAPSHOT_FRACTION), free_bytes - MIN_SNAPSHOT_BYTES)


def get_redundancy_factor(demand: Demand) -> float:
    """Return the bytes that a host sends per byte of its own commit files."""
    if demand.job.commit.url is not None:
        return 1.0
    if demand.host_count < 3 or demand.job.commit.redundancy == "copies":
        return min(demand.host_count - 1, 2)
    return 1 + 1 / min(demand.host_count - 2, MAX_DATA_STRIPE_COUNT)


def get_commit_traffic_factor(demand: Demand) -> float:
    """Return the bytes that a host sends per changed byte of its shards."""
    return COMMIT_PACKING_FACTOR * get_redundancy_factor(demand)


def compute_committed_fractions(demand: Demand) -> FloatArray:
    """Return the fraction of each table in the last commit. Seeded rows are not stored."""
    if demand.job.warm_start is not None:
        return np.ones(demand.table_count)
    return demand.compute_changed_fractions(demand.step_count * demand.batch_size)


def compute_disk_bytes(
    demand: Demand, committed_bytes: FloatArray, changed_bytes: FloatArray
) -> FloatArray:
    """Return each host's peak disk use from its rows in the last commit and in all commits."""
    if demand.job.commit.url is not None:
        return np.zeros_like(committed_bytes)
    if demand.job.warm_start is not None:
        changed_bytes = changed_bytes + committed_bytes
    own_bytes = np.clip(changed_bytes, committed_bytes, COMMIT_FILE_FACTOR * committed_bytes)
    return COMMIT_PACKING_FACTOR * (own_bytes + get_redundancy_factor(demand) * own_bytes.mean())
