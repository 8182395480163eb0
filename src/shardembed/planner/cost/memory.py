"""The memory and disk space that a host needs."""

from collections.abc import Sequence

import numpy as np

from shardembed.planner.cluster import HOST_BYTES, WORKER_BYTES
from shardembed.planner.cost.access_profile import Demand, FloatArray
from shardembed.planner.cost.loads import DIRECTORY_ENTRY_BYTES, ShardLoads
from shardembed.storage.plan import TablePlan

# The sizes below are fitted to measured runs. See journal/cost-model.md.
# Per host of the cluster: a connection thread, its records and the search for a plan. Any host can
# be elected. See journal/scaling.md.
COORDINATOR_BYTES = 2**19
# A worker that runs the model in PyTorch holds this many copies of a padded micro-batch.
ACTIVATION_COPY_COUNT = 8
PYTORCH_WORKER_BYTES = 48 * 2**20
# Per dense parameter: gradients and their float64 sums in each worker; the replica, received
# sums and outgoing messages in each host.
WORKER_PARAMETER_BYTES = 16
HOST_PARAMETER_BYTES = 106
# Buffer bytes per byte that a host sends or receives, and per byte of its model input, in a step.
LINK_BUFFER_FACTOR = 2.2
RELOCATION_BUFFER_FACTOR = 7.8
VECTOR_BUFFER_FACTOR = 1.9
# The input and the indices that are prepared ahead, per lookup and per served row of one step.
REQUESTER_INDEX_BYTES = 200
OWNER_INDEX_BYTES = 95
# Each host decodes whole pieces of a row group. Per lookup of one sample.
READER_BYTES = 8192 * 30
MAX_READER_BYTES = 240 * 2**20
# For the rows of the steps that run before the commit has read anything.
SNAPSHOT_STEP_BYTES = 2**27
MIN_SNAPSHOT_BYTES = 2**24
# Files of incremental commits and of a running compaction, relative to one full commit.
COMMIT_FILE_FACTOR = 3.0
# File bytes per byte of weights and optimizer state.
COMMIT_PACKING_FACTOR = 0.85
# More stripes save under 12% of the traffic, and make a degraded read involve more hosts.
MAX_DATA_STRIPE_COUNT = 8


def get_snapshot_budget(shard_bytes: float, buffer_fraction: float) -> int:
    """Return the size of a host's copy-on-write buffer."""
    budget = min(shard_bytes, shard_bytes * buffer_fraction + SNAPSHOT_STEP_BYTES)
    return max(int(budget), MIN_SNAPSHOT_BYTES)


def compute_process_bytes(demand: Demand) -> FloatArray:
    """Return the memory of each host's interpreters, dense model and commit I/O."""
    job, parameter_count = demand.job, demand.layouts[-1].row_count * demand.layouts[-1].width
    worker_bytes = WORKER_BYTES + WORKER_PARAMETER_BYTES * parameter_count
    if not demand.has_compiled_model:
        sample_bytes = sum(4 * each.embedding_dim * (each.max_length or 1) for each in job.features)
        sample_count = min(job.training.micro_batch_size, demand.batch_size)
        worker_bytes += PYTORCH_WORKER_BYTES + ACTIVATION_COPY_COUNT * sample_count * sample_bytes
    lookup_rate = sum(table.lookup_rate for table in demand.statistics.tables)
    return (
        HOST_BYTES
        + COORDINATOR_BYTES * demand.host_count
        + min(READER_BYTES * lookup_rate, MAX_READER_BYTES)
        + HOST_PARAMETER_BYTES * parameter_count
        + demand.worker_counts.astype(np.float64) * worker_bytes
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


def compute_owner_buffer_bytes(demand: Demand, loads: ShardLoads) -> FloatArray:
    remote_share = demand.remote_share
    row_counts = remote_share * loads.served_row_counts + (1 - remote_share) * loads.lookup_counts
    link_bytes = remote_share * (loads.reply_bytes + loads.gradient_bytes)
    return LINK_BUFFER_FACTOR * link_bytes + OWNER_INDEX_BYTES * row_counts


def compute_requester_buffer_bytes(demand: Demand, loads: ShardLoads) -> FloatArray:
    link_bytes = demand.remote_share * (loads.reply_bytes + loads.gradient_bytes).sum()
    return demand.sample_shares * (
        LINK_BUFFER_FACTOR * link_bytes
        + RELOCATION_BUFFER_FACTOR * 2 * loads.relocated_bytes.sum()
        + VECTOR_BUFFER_FACTOR * 4 * (demand.vector_counts @ demand.widths)
        + REQUESTER_INDEX_BYTES * loads.lookup_counts.sum()
    )


def compute_shard_capacities(demand: Demand, loads: ShardLoads, replica_bytes: int) -> FloatArray:
    """Return the memory that each host has for shards and their owner's buffers."""
    free_bytes = (
        np.array([host.memory_bytes for host in demand.cluster.hosts])
        - compute_process_bytes(demand)
        - compute_requester_buffer_bytes(demand, loads)
        - replica_bytes
    )
    # The inverse of `shard_bytes + get_snapshot_budget(shard_bytes, ...)`.
    large_capacities = (free_bytes - SNAPSHOT_STEP_BYTES) / (1 + demand.job.commit.buffer_fraction)
    return np.minimum(np.maximum(large_capacities, free_bytes / 2), free_bytes - MIN_SNAPSHOT_BYTES)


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
    return demand.trained_fractions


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
