"""The cost model: the predicted traffic, step time, memory and disk use of a plan."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from msgspec import Struct

from shardembed.data.loading.sample_loader import count_decoding_threads
from shardembed.planner.cluster import HostDescription
from shardembed.planner.cost import keys, memory
from shardembed.planner.cost.access_profile import FloatArray
from shardembed.planner.cost.commits import estimate_commit_interval
from shardembed.planner.cost.step_time import TimeModel, compute_dense_seconds
from shardembed.storage.commit_sizes import get_snapshot_budget

# The fields of HostEstimate that running hosts count.
COUNTER_NAMES = ("lookup_count", "request_count", "served_row_count", "updated_row_count")
# The index kernels have private arrays of about a tenth of the size of a step's buffers.
SCRATCH_FRACTION = 1 / 8


class HostEstimate(Struct, frozen=True):
    """Byte counts of traffic, durations and access counts are per step."""

    shard_count: int
    shard_bytes: float
    replica_bytes: float  # With the relocation pool.
    buffer_bytes: float
    snapshot_bytes: float
    process_bytes: float
    memory_bytes: float  # The sum of the five sizes above.
    disk_bytes: float
    sent_bytes: float  # Without commits.
    received_bytes: float
    reply_bytes: float  # Sent as an owner.
    gradient_bytes: float  # Received as an owner.
    commit_bytes: float  # Sent.
    embedding_seconds: float  # Like `dense_seconds`, summed over the workers.
    dense_seconds: float
    lookup_count: float
    request_count: float
    served_row_count: float
    updated_row_count: float
    private_bytes: float = 0.0  # The part of `process_bytes` that `compute_private_bytes` gives.
    bookkeeping_bytes: float = 0.0  # The part of `shard_bytes` that is not in the shards.
    input_bytes: float = 0.0  # See `compute_input_bytes`.

    def count_reserved_bytes(self, host: HostDescription) -> int:
        """Return the planned private memory, and a margin for what a large step adds to it."""
        unplanned_bytes = max(0, host.memory_bytes - self.memory_bytes)
        reader_bytes = memory.MAX_READER_BYTES * count_decoding_threads(host.worker_count)
        margin_bytes = min(unplanned_bytes / 2, reader_bytes + SCRATCH_FRACTION * unplanned_bytes)
        return int(self.private_bytes + self.bookkeeping_bytes + margin_bytes)


class Estimate(Struct, frozen=True):
    batch_size: int
    step_seconds: float
    # The link and the workers overlap, so these four can add up to more than `step_seconds`.
    link_seconds: float
    compute_seconds: float
    overhead_seconds: float  # Latency and wake-ups.
    commit_seconds: float  # The mean time that commits add to a step.
    commit_interval_seconds: float
    exchange_bytes_per_sample: float
    phase_bytes_per_sample: dict[str, float]
    commit_bytes_per_sample: float
    messages_per_step: int
    max_host_memory_bytes: int
    # The maximum over hosts divided by the mean.
    reply_imbalance: float
    gradient_imbalance: float
    work_imbalance: float
    hosts: tuple[HostEstimate, ...]


def compute_imbalance(values: FloatArray) -> float:
    return float(values.max() / values.mean()) if values.any() else 1.0


@dataclass(frozen=True, eq=False)
class CostModel(TimeModel):
    """Adds commits, memory and disk space to the traffic and the step time of a plan."""

    def estimate_commits(self, step_seconds: float) -> tuple[float, FloatArray]:
        """Return the commit interval in steps, and each host's changed bytes per step."""
        step_count, fractions = estimate_commit_interval(
            self.profile, step_seconds, lambda fractions: self.sum_table_fractions(fractions).sum()
        )
        return step_count, self.sum_table_fractions(fractions) / step_count

    def sum_table_fractions(self, fractions: FloatArray) -> FloatArray:
        """Return each host's weights and optimizer state, counting a fraction of each table."""
        profile, tables = self.profile, self.shapes.table_indices
        # A relocated row is committed by a host that has used it.
        moved = np.minimum(fractions, profile.trained_fractions)[tables]
        moved *= self.shapes.relocated_fractions
        row_bytes = self.sum_by_host(self.loads.value_bytes * (fractions[tables] - moved))
        row_bytes += profile.sample_shares * (self.loads.value_bytes @ moved)
        return row_bytes + keys.compute_changed_key_bytes(self.profile, fractions)

    def estimate_memory(self) -> dict[str, FloatArray]:
        """Return the sizes that add up to each host's memory, by field of HostEstimate."""
        profile, loads = self.profile, self.loads
        key_table_bytes, key_buffer_bytes = keys.compute_key_memory_bytes(profile)
        shard_bytes = self.sum_by_host(loads.stored_bytes) + key_table_bytes
        replica_bytes = memory.compute_copy_bytes(
            profile.layouts, self.plan.embedding_tables, self.plan.relocation_pool_row_count
        )
        return {
            "shard_bytes": shard_bytes,
            "replica_bytes": np.full(profile.host_count, float(replica_bytes)),
            "buffer_bytes": self.sum_by_host(memory.compute_owner_buffer_bytes(profile, loads))
            + key_buffer_bytes
            + memory.compute_requester_buffer_bytes(profile, loads)
            + memory.compute_relay_buffer_bytes(profile, loads) * self.is_relayed.any(),
            "snapshot_bytes": np.array(
                [
                    get_snapshot_budget(size, profile.job.commit.buffer_fraction)
                    for size in shard_bytes
                ]
            ),
            "process_bytes": memory.compute_process_bytes(profile),
        }

    def estimate_counters(self) -> dict[str, FloatArray]:
        """Return the counts that each host reports per step, by field of HostEstimate."""
        profile, loads, shares = self.profile, self.loads, self.profile.sample_shares
        is_trained = ~profile.is_frozen[self.shapes.table_indices]
        is_first_column = np.array(
            [
                index % table.column_block_count == 0
                for table in self.plan.embedding_tables
                for index in range(len(table.hosts))
            ]
        )
        request_counts = self.requester_loads.request_counts
        served_rows, is_local = self.owner_loads.served_row_counts, self.is_read_in_place
        # A host lists the rows that it reads in place without deduplication.
        added_requests = (loads.local_request_counts - request_counts) * is_local
        added_rows = (loads.lookup_counts * is_trained - served_rows) * is_local
        # The other users of a row that moves request its vacated slot too.
        updates = np.maximum(loads.updated_row_counts, 1e-30)
        move_fractions = np.maximum(1 - loads.request_counts / (updates * profile.host_count), 0)
        moving = self.shapes.relocated_fractions
        vacated_reads = moving * move_fractions * np.maximum(loads.request_counts - updates, 0)
        request_count = request_counts.sum() + vacated_reads.sum()
        served_rows = served_rows + added_rows * shares[self.shard_hosts] + vacated_reads

        def sum_by_holder(counts: FloatArray) -> FloatArray:
            """Relocated rows are held by the hosts that use them."""
            return self.sum_by_host(counts * (1 - moving)) + shares * (counts @ moving)

        return {
            "lookup_count": profile.input_lookup_counts.sum() * shares,
            "request_count": (request_count + self.sum_by_host(added_requests)) * shares,
            "served_row_count": sum_by_holder(served_rows),
            "updated_row_count": sum_by_holder(loads.updated_row_counts * is_first_column),
        }

    def build_estimate(self, round_count: int) -> Estimate:
        profile = self.profile
        costs = self.compute_step_costs(round_count)
        step_seconds = float(costs.compute_step_seconds())
        link_seconds = float(np.sum(costs.compute_link_seconds()))
        interval_steps, changed_bytes = self.estimate_commits(step_seconds)
        commit_bytes = changed_bytes * memory.get_commit_traffic_factor(profile)
        # Commit traffic has a low priority and first uses the time in which the link is idle.
        commit_seconds = float(commit_bytes.max()) / profile.cluster.link.bytes_per_second
        commit_seconds *= link_seconds / step_seconds
        step_seconds += commit_seconds

        phase_bytes: defaultdict[str, FloatArray] = defaultdict(
            lambda: np.zeros((2, profile.host_count))
        )
        for phase in self.phases:
            phase_bytes[phase.name] += self.compute_link_bytes(phase, round_count)
        sent_bytes, received_bytes = np.sum(list(phase_bytes.values()), axis=0)
        sizes = self.estimate_memory()
        committed_bytes = self.sum_table_fractions(memory.compute_committed_fractions(profile))
        columns = {
            **sizes,
            "memory_bytes": np.sum(list(sizes.values()), axis=0),
            "shard_count": np.bincount(self.shard_hosts, minlength=profile.host_count),
            "disk_bytes": memory.compute_disk_bytes(
                profile, committed_bytes, changed_bytes * profile.step_count
            ),
            "sent_bytes": sent_bytes,
            "received_bytes": received_bytes,
            "reply_bytes": phase_bytes["replies"][0] + self.relocation_bytes / 2,
            "gradient_bytes": phase_bytes["gradients"][1] + self.relocation_bytes / 2,
            "commit_bytes": commit_bytes,
            "embedding_seconds": self.embedding_seconds,
            "dense_seconds": compute_dense_seconds(profile),
            **self.estimate_counters(),
            "private_bytes": memory.compute_private_bytes(profile),
            "bookkeeping_bytes": self.sum_by_host(self.loads.stored_bytes - self.loads.value_bytes),
            "input_bytes": memory.compute_input_bytes(profile),
        }
        host_values = zip(*(column.tolist() for column in columns.values()), strict=True)
        return Estimate(
            batch_size=profile.batch_size,
            step_seconds=step_seconds,
            link_seconds=link_seconds,
            compute_seconds=costs.compute_seconds,
            overhead_seconds=costs.latency_seconds + costs.delay_seconds,
            commit_seconds=commit_seconds,
            commit_interval_seconds=float(interval_steps * step_seconds),
            exchange_bytes_per_sample=float(sent_bytes.sum()) / profile.batch_size,
            phase_bytes_per_sample={
                name: float(values[0].sum()) / profile.batch_size
                for name, values in phase_bytes.items()
            },
            commit_bytes_per_sample=float(commit_bytes.sum()) / profile.batch_size,
            messages_per_step=costs.message_count,
            max_host_memory_bytes=int(columns["memory_bytes"].max()),
            reply_imbalance=compute_imbalance(columns["reply_bytes"]),
            gradient_imbalance=compute_imbalance(columns["gradient_bytes"]),
            work_imbalance=compute_imbalance(self.embedding_seconds / profile.worker_counts),
            hosts=tuple(
                HostEstimate(**dict(zip(columns, values, strict=True))) for values in host_values
            ),
        )
