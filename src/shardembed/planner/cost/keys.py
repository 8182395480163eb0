"""The memory, traffic and CPU time of resolving the keys of dynamic tables."""

import numpy as np

from shardembed.config.job import BUCKET_ROW_COUNT
from shardembed.planner.cost.access_profile import LOOKUPS, AccessProfile, FloatArray
from shardembed.storage.key_store import LOGGED_STEP_COUNT

# A host keeps its buckets after a change of members if they are at most this multiple of a share.
MAX_KEY_IMBALANCE = 1.25
# A key and its way. With an admission threshold, also a count.
QUERY_BYTES = 9
# The headers of the undo logs.
LOG_HEADER_BYTES = 6 * 2**20
# Per query: a timestamp's undo record in each logged step, and the arrays of eight open steps.
QUERY_BUFFER_BYTES = 8 * LOGGED_STEP_COUNT + 8 * 36
# In units of `KernelTimes.operation_seconds`. See journal/design/dynamic-tables.md.
LOOKUP_OPERATIONS, QUERY_OPERATIONS = 0.1, 0.5


def count_key_lookups(profile: AccessProfile) -> float:
    return float(profile.access_counts[profile.job.dynamic_table_indices, LOOKUPS].sum())


def count_key_queries(profile: AccessProfile) -> float:
    """Return the distinct keys of each host's samples in one step, summed over the hosts."""
    if not (indices := profile.job.dynamic_table_indices):
        return 0.0
    host_count = min(profile.host_count, profile.micro_batch_count)
    window_sizes = np.full(profile.table_count, profile.batch_size / host_count)
    return float(profile.estimate_distinct_rows(window_sizes)[indices].sum()) * host_count


def compute_key_table_bytes(profile: AccessProfile) -> float:
    """Return the size of a host's even share of the stored directory."""
    if not profile.job.dynamic_table_indices:
        return 0.0
    layout = profile.layouts[profile.table_count]
    return layout.row_count * layout.get_row_bytes(layout.width) / profile.host_count


def compute_changed_key_bytes(profile: AccessProfile, fractions: FloatArray) -> float:
    """Return the part of that share whose buckets have any of `fractions` of each table's rows."""
    if not (indices := profile.job.dynamic_table_indices):
        return 0.0
    bucket_fractions = 1 - (1 - np.minimum(fractions[indices], 1)) ** BUCKET_ROW_COUNT
    mean_fraction = np.average(bucket_fractions, weights=profile.row_counts[indices])
    return compute_key_table_bytes(profile) * float(mean_fraction)


def compute_key_memory_bytes(profile: AccessProfile) -> tuple[float, float]:
    """Return a host's memory for the stored directory, and for the live one with its buffers."""
    if not (table_bytes := compute_key_table_bytes(profile)):
        return 0.0, 0.0
    table_bytes *= MAX_KEY_IMBALANCE if profile.host_count > 1 else 1
    buffer_bytes = QUERY_BUFFER_BYTES * count_key_queries(profile) / profile.host_count
    return table_bytes, table_bytes + LOG_HEADER_BYTES + buffer_bytes


def compute_key_link_bytes(profile: AccessProfile) -> FloatArray:
    """Return what each host sends and equally receives, as a requester and as a manager."""
    query_bytes = QUERY_BYTES + any(table.admission_threshold > 1 for table in profile.job.tables)
    return query_bytes * profile.remote_share * count_key_queries(profile) * profile.sample_shares


def compute_key_seconds(profile: AccessProfile) -> FloatArray:
    operations = LOOKUP_OPERATIONS * count_key_lookups(profile) * profile.sample_shares
    operations = operations + QUERY_OPERATIONS * count_key_queries(profile) / profile.host_count
    return operations * profile.kernel_times.operation_seconds / profile.cpu_speeds
