"""The refusal of jobs whose tables do not fit into memory or onto the disks."""

import bisect
from typing import Literal

import numpy as np

from shardembed.errors import InvalidJobError
from shardembed.planner.cluster import MAX_HOST_COUNT, format_byte_count
from shardembed.planner.cost import memory
from shardembed.planner.cost.access_profile import AccessProfile, FloatArray, get_plan_setting
from shardembed.planner.cost.estimate import Estimate
from shardembed.planner.cost.loads import ShardLoads
from shardembed.planner.options import UNASSIGNED, OptionCosts
from shardembed.planner.placement import Placement
from shardembed.storage.commit_sizes import get_snapshot_budget

# Shards cannot fill a host completely, and splitting a table adds bookkeeping.
SUGGESTED_FILL_FRACTION = 0.9
# A new placement also changes the commit interval and the owners of the dense rows.
DISK_FILL_FRACTION = 0.998
DISK_PLACEMENT_COUNT = 3

Resource = Literal["memory", "disk"]

ONE_MACHINE_REMEDIES: dict[Resource, str] = {
    "memory": "The hosts of `train` share the memory of this machine or its cgroup: lower --hosts "
    "or --workers-per-host, provide more memory, or run `agent` on several machines.",
    "disk": "The hosts of `train` share the disk of --state-dir: use a larger one, set commit.url, "
    "or run `agent` on several machines.",
}


class InfeasiblePlanError(InvalidJobError):
    """No plan fits. `required_host_count` is None if more hosts of the same size do not help."""

    def __init__(
        self,
        message: str,
        resource: Resource = "memory",
        shortfall_bytes: int = 0,
        required_host_count: int | None = None,
        remedy: str = "",  # The part of `message` that assumes a machine for each host.
    ) -> None:
        super().__init__(message)
        self.resource = resource
        self.shortfall_bytes = shortfall_bytes
        self.required_host_count = required_host_count
        self.remedy = remedy

    def replace_remedy_for_one_machine(self) -> None:
        """More hosts on one machine add neither memory nor disk space."""
        if self.remedy:
            self.args = (str(self).replace(self.remedy, ONE_MACHINE_REMEDIES[self.resource]),)

    def add_reservation(self, byte_count: int) -> None:
        """Explain that the hosts' memory in the message excludes `byte_count` for a warm start."""
        if byte_count and self.resource == "memory":
            self.args = (
                f"{self} Another {format_byte_count(byte_count)} of each host is reserved for "
                "warm_start.path: the keys of dynamic tables whose settings have changed, or the "
                "quality gate's scoring.",
            )


def resize_cluster(profile: AccessProfile, host_count: int) -> AccessProfile:
    """Add copies of the host with the least memory."""
    hosts = profile.cluster.hosts
    smallest_host = min(hosts, key=lambda host: host.memory_bytes)
    hosts += (smallest_host,) * (host_count - len(hosts))
    return profile.replace_cluster(hosts=hosts, micro_batch_counts=None)


def compute_memory_shortfall(
    profile: AccessProfile, loads: ShardLoads, replica_bytes: int, fill_fraction: float = 1.0
) -> float:
    """Return the memory that all hosts together lack. It is negative if the shards fit."""
    capacities = memory.compute_shard_capacities(profile, loads, replica_bytes)
    required_bytes = (loads.stored_bytes + memory.compute_owner_buffer_bytes(profile, loads)).sum()
    shortfall = required_bytes - fill_fraction * capacities.sum()
    if capacities.min() < 0:
        shortfall = max(shortfall, -capacities.clip(max=0).sum())
    fraction = profile.job.commit.buffer_fraction
    if shortfall <= 0:
        return float(shortfall * (1 + fraction))
    # The snapshot buffer of small shards grows faster than `fraction`.
    required_budget = get_snapshot_budget(required_bytes / len(capacities), fraction)
    added_bytes = sum(required_budget - get_snapshot_budget(each, fraction) for each in capacities)
    return float(shortfall + max(shortfall * fraction, added_bytes))


def create_memory_error(costs: OptionCosts, shortfall: float) -> InfeasiblePlanError:
    profile, loads = costs.profile, costs.baseline_loads
    replica_bytes = int(costs.replica_bytes[costs.baseline].sum())

    def has_enough_memory(host_count: int) -> bool:
        resized = resize_cluster(profile, host_count)
        return compute_memory_shortfall(resized, loads, replica_bytes, SUGGESTED_FILL_FRACTION) <= 0

    host_counts = range(profile.host_count + 1, MAX_HOST_COUNT + 1)
    index = bisect.bisect_left(host_counts, True, key=has_enough_memory)
    host_count = host_counts[index] if index < len(host_counts) else None
    reserved_bytes = replica_bytes + np.max(
        memory.compute_process_bytes(profile)
        + memory.compute_requester_buffer_bytes(profile, loads)
    )
    remedy = (
        f"Use {host_count} hosts of this size, or hosts with more memory."
        if host_count
        else "More hosts of this size do not help: use more memory or fewer workers per host."
    )
    shuffle_note = ""
    if shuffle_bytes := memory.compute_shuffle_bytes(profile).max():
        shuffle_note = (
            f" Shuffling takes {format_byte_count(shuffle_bytes)} of each host, in proportion to "
            f"data.shuffle_buffer_size = {profile.job.data.shuffle_buffer_size}."
        )
    total_bytes = sum(host.memory_bytes for host in profile.cluster.hosts)
    return InfeasiblePlanError(
        f"The job does not fit into the {format_byte_count(total_bytes)} of memory of "
        f"{profile.host_count} host(s): the shortfall is {int(shortfall)} bytes "
        f"({format_byte_count(shortfall)}). The tables need "
        f"{format_byte_count(loads.stored_bytes.sum())} with optimizer state, commit snapshots "
        f"{profile.job.commit.buffer_fraction:.0%} more (commit.buffer_fraction), and each host "
        "up to "
        f"{format_byte_count(reserved_bytes)} for processes, buffers and replicas. {remedy}"
        f"{shuffle_note}",
        "memory",
        int(shortfall),
        host_count,
        remedy,
    )


def check_total_memory(costs: OptionCosts) -> None:
    replica_bytes = int(costs.replica_bytes[costs.baseline].sum())
    shortfall = compute_memory_shortfall(costs.profile, costs.baseline_loads, replica_bytes)
    if shortfall > 0:
        raise create_memory_error(costs, shortfall)


def create_placement_error(costs: OptionCosts, placement: Placement) -> InfeasiblePlanError:
    """Explain why `placement` has unassigned shards."""
    unassigned_bytes = np.where(placement.hosts == UNASSIGNED, placement.shard_bytes, 0)
    shard = unassigned_bytes.argmax()
    job = costs.profile.job
    table = job.tables[placement.table_indices[shard]]
    sharding = get_plan_setting(job, table, "sharding")
    excess = (unassigned_bytes[shard] - placement.max_capacity) * (1 + job.commit.buffer_fraction)
    if excess <= 0 or sharding not in ("table_wise", "column_wise"):
        free_bytes = placement.free_bytes.clip(0)
        shortfall = max(
            unassigned_bytes.sum() - free_bytes.sum(), unassigned_bytes[shard] - free_bytes.max()
        )
        return create_memory_error(costs, shortfall * (1 + job.commit.buffer_fraction))
    return InfeasiblePlanError(
        f"With sharding = {sharding!r}, table {table.name!r} has a shard of "
        f"{format_byte_count(unassigned_bytes[shard])}, which fits on no host: the shortfall is "
        f'{int(excess)} bytes ({format_byte_count(excess)}). Set sharding = "auto", or use hosts '
        "with more memory.",
        "memory",
        int(excess),
    )


def list_disk_bytes(profile: AccessProfile, estimate: Estimate) -> tuple[FloatArray, FloatArray]:
    """Return the disk space that each host has, and that it requires."""
    hosts = profile.cluster.hosts
    limits = np.array([np.inf if host.disk_bytes is None else host.disk_bytes for host in hosts])
    return limits, np.array([host.disk_bytes for host in estimate.hosts])


def compute_disk_capacities(
    profile: AccessProfile, placement: Placement, estimate: Estimate
) -> FloatArray:
    """Return the `Placement.committed_bytes` that fill each disk, given the plan of `placement`."""
    limits, required = list_disk_bytes(profile, estimate)
    committed = np.bincount(placement.hosts, placement.committed_bytes, profile.host_count)
    dense = profile.layouts[-1]
    total_bytes = committed.sum() + dense.row_count * dense.get_row_bytes(dense.width)
    # The redundancy on a disk does not depend on its host's shards.
    file_bytes = max((required - memory.compute_score_file_bytes(profile)).sum(), 1)
    file_factor = file_bytes / (1 + memory.get_redundancy_factor(profile)) / total_bytes
    return committed + (DISK_FILL_FRACTION * limits - required) / file_factor


def find_disk_error(profile: AccessProfile, estimate: Estimate) -> InfeasiblePlanError | None:
    limits, required = list_disk_bytes(profile, estimate)
    shortfall = float((required - limits).clip(0).sum())
    if shortfall == 0:
        return None
    index = int((required - limits).argmax())
    host_count = int(np.ceil(required.sum() / max(limits.min(), 1) / SUGGESTED_FILL_FRACTION))
    host_count = max(host_count, profile.host_count + 1)
    remedy = f"Use {host_count} hosts of this size, use larger disks, or set commit.url."
    score_note = ""
    if score_bytes := memory.compute_score_file_bytes(profile):
        score_note = (
            f" The scores of evaluation.group_column take {format_byte_count(score_bytes)} of "
            "that, also with commit.url."
        )
    return InfeasiblePlanError(
        f"The commits do not fit onto the disks: the shortfall is {int(shortfall)} bytes "
        f"({format_byte_count(shortfall)}). Host {index} needs "
        f"{format_byte_count(required[index])} for commit files, redundancy and compaction, and "
        f"has {format_byte_count(limits[index])}. {remedy}{score_note}",
        "disk",
        int(shortfall),
        host_count,
        remedy,
    )
