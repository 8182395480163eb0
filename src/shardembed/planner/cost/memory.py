"""The memory and disk space that a host needs."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from shardembed.config.job import Job
from shardembed.config.tables import KEY_TABLE_NAME, TableLayout, get_relocation_class
from shardembed.data.loading.sample_loader import (
    MAX_BUFFERED_BYTES,
    SHUFFLE_COPY_COUNT,
    count_decoding_threads,
)
from shardembed.data.loading.sample_messages import SampleCodec
from shardembed.data.reading.schedule import SHUFFLE_WINDOW_EXTENT_COUNT
from shardembed.models.evaluation.grouped_auc import MAX_RECORD_BYTES, create_record_dtype
from shardembed.numerics.expansions import compute_max_term_count
from shardembed.planner.cluster import HOST_BYTES, WORKER_BYTES, HostDescription
from shardembed.planner.cost.access_profile import LOOKUPS, AccessProfile, FloatArray
from shardembed.planner.cost.keys import compute_key_memory_bytes
from shardembed.planner.cost.loads import ShardLoads
from shardembed.redundancy.groups import get_traffic_factor
from shardembed.storage.commit_sizes import (
    MIN_SNAPSHOT_BYTES,
    SNAPSHOT_STEP_BYTES,
    get_snapshot_budget,
)
from shardembed.storage.plan import Plan, TablePlan
from shardembed.storage.replica_sizes import count_broadcast_copies

# The sizes below are fitted to measured runs. See journal/design/cost-model.md.
# Per host of the cluster: a connection thread, its records and the search for a plan. Any host can
# be elected. See journal/design/scaling.md.
COORDINATOR_BYTES = 2**19
# From this host count on, the coordinator holds no shards.
HOSTS_PER_COORDINATOR_HOST = 128
# A worker that runs the model in PyTorch holds this many copies of a padded micro-batch.
ACTIVATION_COPY_COUNT = 8
PYTORCH_WORKER_BYTES = 48 * 2**20
# Per dense parameter: gradients and their float64 sums in each worker; the replica, received
# sums and outgoing messages in each host.
WORKER_PARAMETER_BYTES = 16
HOST_PARAMETER_BYTES = 106
# The part of WORKER_PARAMETER_BYTES that is a growing buffer: the operands of deferred products.
OPERAND_PARAMETER_BYTES = 12
# In the heap, per dense parameter if all its sums have two terms: the copy of both, and the growth
# of the sent and the received messages. See journal/design/arithmetic.md.
EXPANSION_PARAMETER_BYTES = 16 + 8 + 12
# The growth of gradient messages if 1 in 32 sums has two terms instead of 24 bits per value.
EXPANSION_MESSAGE_FACTOR = 1 + (128 / 24 - 1) / 32
# The histograms of an evaluation. HOST_BYTES includes those of one label.
LABEL_METRIC_BYTES = 24 * 2**20
# The grouped AUC: its buffered records and their sorting, and the copies of a record on disk.
GROUPED_AUC_BYTES = 20 * MAX_RECORD_BYTES
GROUPED_AUC_COPY_COUNT = 3.6  # With the keys.
# The encoded samples of a step exist as ranges, as messages and in the two buffers of the agent.
MESSAGE_COPY_COUNT = 4
# The part of them for other hosts and for evaluations that HOST_BYTES includes.
FITTED_MESSAGE_BYTES = 160 * 2**20
# Buffer bytes per byte that a host sends or receives, and per byte of its model input, in a step.
# A model with factored gradients stores few input vectors, but its measured peak is no lower.
LINK_BUFFER_FACTOR = 2.2
RELOCATION_BUFFER_FACTOR = 3.0
RELAY_BUFFER_FACTOR = 2.2
VECTOR_BUFFER_FACTOR = 1.9
# The input and the indices that are prepared ahead, per lookup and per served row of one step.
REQUESTER_INDEX_BYTES = 200
OWNER_INDEX_BYTES = 95
REPEATED_LOOKUP_BYTES = 80  # Only its ID, in each open step and in their messages.
# Each thread decodes whole batches of a row group. Per lookup of one sample.
READER_BYTES = 8192 * 30
MAX_READER_BYTES = 240 * 2**20
# Files of incremental commits and of a running compaction, relative to one full commit.
COMMIT_FILE_FACTOR = 3.0
# File bytes per byte of weights and optimizer state.
COMMIT_PACKING_FACTOR = 0.85


def compute_base_bytes(job: Job, dense_layout: TableLayout, worker_count: int) -> int:
    """Return the memory of a host's processes, and the most that its dense sums' terms can take."""
    parameter_count = dense_layout.row_count * dense_layout.width
    micro_batch_count = -(-job.training.batch_size // job.training.micro_batch_size)
    later_term_bytes = 1 + 8 * (compute_max_term_count(micro_batch_count) - 1)  # With their count.
    worker_bytes = WORKER_BYTES + WORKER_PARAMETER_BYTES * parameter_count
    return HOST_BYTES + later_term_bytes * parameter_count + worker_count * worker_bytes


def compute_max_heap_bytes(
    job: Job,
    layouts: Sequence[TableLayout],
    plan: Plan,
    host_index: int,
    host: HostDescription,
    private_bytes: int,
) -> int:
    """Return the limit of a host's step buffers: the planned ones, and all unplanned memory.

    `private_bytes` is the result of `HostEstimate.count_reserved_bytes`.
    """
    table_bytes = Counter[str]()
    for owner, shard in plan.iterate_shards():
        if owner == host_index:
            layout = layouts[shard.table_index]
            table_bytes[layout.name] += shard.row_count * layout.get_row_bytes(shard.column_count)
    shard_bytes = table_bytes.total()
    buffer_fraction = min(job.commit.buffer_fraction, plan.max_buffer_fraction or 1.0)
    operand_bytes = OPERAND_PARAMETER_BYTES * layouts[-1].row_count * layouts[-1].width
    return (
        host.memory_bytes
        + operand_bytes * host.worker_count * (not job.model.has_own_kernels)
        - private_bytes
        - compute_base_bytes(job, layouts[-1], host.worker_count)
        - shard_bytes
        - table_bytes[KEY_TABLE_NAME]  # The live directory.
        - get_snapshot_budget(shard_bytes, buffer_fraction)
        - compute_copy_bytes(layouts, plan.embedding_tables, plan.relocation_pool_row_count)
    )


def count_host_decoding_threads(profile: AccessProfile) -> FloatArray:
    return np.array([count_decoding_threads(int(count)) for count in profile.worker_counts], float)


def compute_sample_bytes(profile: AccessProfile) -> tuple[float, float]:
    """Return the mean size of an encoded sample, and of a decoded one."""
    job = profile.job
    codec, rates = SampleCodec(job), profile.input_lookup_counts / profile.batch_size
    tables = [feature.table_index for feature in job.features]
    id_bytes = np.zeros(profile.table_count)
    np.maximum.at(id_bytes, tables, codec.id_widths / 8 + 4 * codec.has_weights)
    encoded_bytes = rates @ id_bytes + 4 * codec.float_count + len(tables)
    decoded_bytes = (8 + 4 * codec.has_id_weights + 8 * bool(codec.mask_count)) * rates.sum()
    decoded_bytes += 4 * (codec.float_count + len(tables))
    return float(encoded_bytes), float(decoded_bytes)


def compute_sample_message_bytes(profile: AccessProfile) -> tuple[FloatArray, FloatArray]:
    """Return the memory of each host for its own share of a step, and for other hosts' samples.

    One host decodes an extent, which can have a whole step.
    """
    own_counts = profile.batch_size * profile.sample_shares
    extent_count = profile.statistics.max_extent_sample_count
    other_counts = np.minimum(profile.batch_size - own_counts, extent_count)
    sample_bytes = MESSAGE_COPY_COUNT * compute_sample_bytes(profile)[0]
    return sample_bytes * own_counts, sample_bytes * other_counts


def has_intermediate_evaluation(job: Job) -> bool:
    return bool((job.data.eval or job.data.eval_fraction) and job.evaluation.interval_steps)


def count_index_copies(job: Job) -> int:
    """An intermediate evaluation prepares its steps while those of training remain open."""
    return 1 + has_intermediate_evaluation(job)


def compute_evaluation_input_bytes(profile: AccessProfile) -> tuple[FloatArray, FloatArray]:
    """Return the messages and the buffered ranges that an evaluation adds to those of training.

    During the final evaluation, only the agent's two buffers of training messages remain.
    """
    job, (own_bytes, other_bytes) = profile.job, compute_sample_message_bytes(profile)
    if not has_intermediate_evaluation(job):
        has_evaluation = bool(job.data.eval or job.data.eval_fraction)
        return has_evaluation * (own_bytes + other_bytes) / 2, np.zeros(profile.host_count)
    return own_bytes + other_bytes, MAX_BUFFERED_BYTES * count_host_decoding_threads(profile)


def compute_input_bytes(profile: AccessProfile) -> FloatArray:
    """Return the usual size of the samples that each agent holds. Its budget has any excess."""
    own_bytes, other_bytes = compute_sample_message_bytes(profile)
    buffered_bytes = MAX_BUFFERED_BYTES * count_host_decoding_threads(profile)
    training_bytes = own_bytes + other_bytes + buffered_bytes + compute_shuffle_bytes(profile)
    evaluation_message_bytes, evaluation_range_bytes = compute_evaluation_input_bytes(profile)
    return training_bytes + evaluation_message_bytes + evaluation_range_bytes


def compute_shuffle_bytes(profile: AccessProfile) -> FloatArray:
    """Return each host's encoded buffers of open extents, and those that its threads decode."""
    job, statistics = profile.job, profile.statistics
    if not job.data.shuffle:
        return np.zeros(profile.host_count)
    encoded_bytes, decoded_bytes = compute_sample_bytes(profile)
    own_extent_count = -(-statistics.extent_count * job.training.epochs // profile.host_count)
    thread_counts = np.minimum(count_host_decoding_threads(profile), own_extent_count)
    open_count = min(-(-SHUFFLE_WINDOW_EXTENT_COUNT // profile.host_count), own_extent_count)
    return min(job.data.shuffle_buffer_size, statistics.max_extent_sample_count) * (
        np.maximum(open_count, thread_counts) * encoded_bytes
        + thread_counts * SHUFFLE_COPY_COUNT * decoded_bytes
    )


def count_grouped_auc_bytes(profile: AccessProfile) -> float:
    """Return the size of the scores that each host collects for the grouped AUC."""
    if not profile.job.evaluation.group_column:
        return 0.0
    record_bytes = create_record_dtype(len(profile.job.data.label_names)).itemsize
    return record_bytes * profile.statistics.evaluation_sample_count / profile.host_count


def compute_score_file_bytes(profile: AccessProfile) -> float:
    score_bytes = count_grouped_auc_bytes(profile)
    return GROUPED_AUC_COPY_COUNT * score_bytes * (score_bytes > MAX_RECORD_BYTES)


def compute_process_bytes(profile: AccessProfile) -> FloatArray:
    """Return the memory of each host's interpreters, dense model and commit I/O."""
    job, dense_layout = profile.job, profile.layouts[-1]
    parameter_count = dense_layout.row_count * dense_layout.width
    return (
        np.array([compute_base_bytes(job, dense_layout, int(n)) for n in profile.worker_counts])
        + compute_private_bytes(profile)
        + (HOST_PARAMETER_BYTES + EXPANSION_PARAMETER_BYTES) * parameter_count
        + profile.activation_bytes * profile.sample_shares
    )


def compute_private_bytes(profile: AccessProfile) -> FloatArray:
    """Return what each host needs outside its shared memory, besides `compute_base_bytes`."""
    job, worker_bytes = profile.job, 0
    if not profile.has_compiled_model:
        # Only sequences are padded to `max_length`. A pooled feature is one vector.
        sample_bytes = sum(
            4 * each.embedding_dim * ((each.pooling == "none" and each.max_length) or 1)
            for each in job.features
        )
        sample_count = min(job.training.micro_batch_size, profile.batch_size)
        worker_bytes += PYTORCH_WORKER_BYTES + ACTIVATION_COPY_COUNT * sample_count * sample_bytes
    thread_counts = count_host_decoding_threads(profile)
    lookup_rate = sum(table.input_lookup_rate for table in profile.statistics.tables)
    lookup_rate = max(lookup_rate, profile.statistics.decoded_element_rate)
    has_evaluation = bool(job.data.eval or job.data.eval_fraction)
    evaluation_message_bytes, evaluation_range_bytes = compute_evaluation_input_bytes(profile)
    message_bytes = compute_sample_message_bytes(profile)[1] + evaluation_message_bytes
    return (
        COORDINATOR_BYTES * min(profile.host_count, HOSTS_PER_COORDINATOR_HOST)
        + min(READER_BYTES * lookup_rate, MAX_READER_BYTES) * thread_counts
        + LABEL_METRIC_BYTES * (len(job.data.label_names) - 1) * has_evaluation
        + GROUPED_AUC_BYTES * min(1, count_grouped_auc_bytes(profile) / MAX_RECORD_BYTES)
        + compute_shuffle_bytes(profile)
        + np.maximum(message_bytes - FITTED_MESSAGE_BYTES, 0)
        + evaluation_range_bytes
        + profile.worker_counts.astype(np.float64) * worker_bytes
    )


def compute_copy_bytes(
    layouts: Sequence[TableLayout], tables: Sequence[TablePlan], relocation_pool_row_count: int
) -> int:
    """Return the size of the replicas and the relocation pool, which every host holds."""
    return relocation_pool_row_count * get_pool_bytes(layouts, tables) + sum(
        4
        * table.column_boundaries[-1]
        * (table.position_boundaries[-1] if table.is_replicated else len(table.hot_rows))
        for table in tables
    )


def get_pool_bytes(layouts: Sequence[TableLayout], tables: Sequence[TablePlan]) -> int:
    """Return the size of one slot in the pool of each relocation class."""
    row_bytes = {
        get_relocation_class(layout): layout.get_row_bytes(layout.width)
        for table, layout in zip(tables, layouts, strict=False)
        if table.is_relocated
    }
    return sum(row_bytes.values())


def compute_message_bytes(loads: ShardLoads) -> FloatArray:
    return loads.reply_bytes + EXPANSION_MESSAGE_FACTOR * loads.gradient_bytes


def compute_owner_buffer_bytes(profile: AccessProfile, loads: ShardLoads) -> FloatArray:
    remote_share = profile.remote_share
    row_counts = remote_share * loads.served_row_counts + (1 - remote_share) * loads.lookup_counts
    link_bytes = remote_share * compute_message_bytes(loads)
    pre_image_bytes = loads.pre_image_bytes * bool(profile.job.commit.pre_images)
    copy_count = count_broadcast_copies(profile.host_count, profile.allows_grid)
    replica_bytes = copy_count * loads.replica_update_bytes + loads.copy_list_bytes
    return (
        LINK_BUFFER_FACTOR * link_bytes
        + OWNER_INDEX_BYTES * count_index_copies(profile.job) * row_counts
        + pre_image_bytes
        + replica_bytes
    )


def compute_requester_buffer_bytes(profile: AccessProfile, loads: ShardLoads) -> FloatArray:
    link_bytes = profile.remote_share * compute_message_bytes(loads).sum()
    copy_count = count_index_copies(profile.job)
    return LINK_BUFFER_FACTOR * loads.replica_update_bytes.sum() + profile.sample_shares * (
        LINK_BUFFER_FACTOR * link_bytes
        + RELOCATION_BUFFER_FACTOR * 2 * loads.relocated_bytes.sum()
        + VECTOR_BUFFER_FACTOR * 4 * (profile.input_vector_counts @ profile.widths)
        + REQUESTER_INDEX_BYTES * copy_count * loads.lookup_counts.sum()
        + REPEATED_LOOKUP_BYTES
        * copy_count
        * (profile.input_lookup_counts - profile.access_counts[:, LOOKUPS]).sum()
    )


def compute_relay_buffer_bytes(profile: AccessProfile, loads: ShardLoads) -> float:
    """A relay of the grid keeps the vectors that it receives until their step ends."""
    link_bytes = profile.remote_share * compute_message_bytes(loads).sum()
    return float(RELAY_BUFFER_FACTOR * link_bytes / profile.host_count)


def compute_shard_capacities(
    profile: AccessProfile, loads: ShardLoads, replica_bytes: int
) -> FloatArray:
    """Return the memory that each host has for shards and their owner's buffers."""
    key_table_bytes, key_buffer_bytes = compute_key_memory_bytes(profile)
    free_bytes = (
        np.array([host.memory_bytes for host in profile.cluster.hosts])
        - compute_process_bytes(profile)
        - compute_requester_buffer_bytes(profile, loads)
        - compute_relay_buffer_bytes(profile, loads) * profile.allows_grid
        - replica_bytes
        - key_buffer_bytes
    )
    # The inverse of `shard_bytes + get_snapshot_budget(shard_bytes, ...)`.
    buffer_fraction = profile.job.commit.buffer_fraction
    large_capacities = (free_bytes - SNAPSHOT_STEP_BYTES) / (1 + buffer_fraction)
    capacities = np.maximum(large_capacities, free_bytes / 2)
    return np.minimum(capacities, free_bytes - MIN_SNAPSHOT_BYTES) - key_table_bytes


def get_redundancy_factor(profile: AccessProfile) -> float:
    """Return the bytes that a host sends per byte of its own commit files."""
    if profile.job.commit.url is not None:
        return 1.0
    return get_traffic_factor(profile.host_count, profile.job.commit.redundancy != "copies")


def get_commit_traffic_factor(profile: AccessProfile) -> float:
    """Return the bytes that a host sends per changed byte of its shards."""
    return COMMIT_PACKING_FACTOR * get_redundancy_factor(profile)


def compute_committed_fractions(profile: AccessProfile) -> FloatArray:
    """Return the fraction of each table in the last commit. Seeded rows are not stored."""
    if profile.job.warm_start is not None:
        return np.ones(profile.table_count)
    return profile.trained_fractions


def compute_disk_bytes(
    profile: AccessProfile, committed_bytes: FloatArray, changed_bytes: FloatArray
) -> FloatArray:
    """Return each host's peak disk use from its rows in the last commit and in all commits."""
    score_bytes = compute_score_file_bytes(profile)
    if profile.job.commit.url is not None:
        return np.full_like(committed_bytes, score_bytes)
    if profile.job.warm_start is not None:
        changed_bytes = changed_bytes + committed_bytes
    own_bytes = np.clip(changed_bytes, committed_bytes, COMMIT_FILE_FACTOR * committed_bytes)
    redundancy_bytes = get_redundancy_factor(profile) * own_bytes.mean()
    return score_bytes + COMMIT_PACKING_FACTOR * (own_bytes + redundancy_bytes)
