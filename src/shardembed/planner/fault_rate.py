"""Suspends relocation while faults are frequent. See journal/relocation-under-faults.md."""

from msgspec.structs import replace

from shardembed.planner.cost import memory
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.exchange_settings import (
    PlanResult,
    build_cost_model,
    choose_exchange_settings,
)
from shardembed.planner.feasibility import find_disk_error
from shardembed.planner.search import add_relocation

# The training time that one fault costs, in units of `estimate_transfer_seconds`: the pause and
# the replayed steps without relocation, and the additional pause with it.
FAULT_COST_FACTOR = 6.0
RELOCATION_FAULT_COST_FACTOR = 2.0
# Relocation resumes at this multiple of the break-even time, because each change needs a commit.
HYSTERESIS_FACTOR = 3.0


def estimate_transfer_seconds(profile: AccessProfile, result: PlanResult) -> float:
    """Return the time for one link to carry the mean committed bytes of a host."""
    model = build_cost_model(profile, result.plan)
    committed_bytes = model.sum_table_fractions(memory.compute_committed_fractions(profile))
    return float(committed_bytes.mean()) / profile.cluster.link.bytes_per_second


def is_relocation_faster(
    profile: AccessProfile,
    relocated: PlanResult,
    stationary: PlanResult,
    seconds_between_faults: float,
) -> bool:
    """Return whether `relocated` finishes more steps than `stationary` between two faults."""
    lost_fraction = estimate_transfer_seconds(profile, relocated) / seconds_between_faults
    stationary_fraction = 1 - FAULT_COST_FACTOR * lost_fraction
    relocated_fraction = stationary_fraction - RELOCATION_FAULT_COST_FACTOR * lost_fraction
    return relocated_fraction / relocated.estimate.step_seconds > max(
        0.0, stationary_fraction / stationary.estimate.step_seconds
    )


def suspend_relocation(
    profile: AccessProfile, result: PlanResult, seconds_between_faults: float
) -> PlanResult:
    """Return the shards of `result` without relocation if that is faster, or else `result`."""
    if (
        profile.job.plan.relocation != "auto"
        or not result.plan.relocation_pool_row_count
        or seconds_between_faults == float("inf")
    ):
        return result
    tables = [replace(table, is_relocated=False) for table in result.plan.embedding_tables]
    stationary = choose_exchange_settings(profile, tables)
    exceeds_memory = any(
        estimate.memory_bytes > host.memory_bytes
        for host, estimate in zip(profile.cluster.hosts, stationary.estimate.hosts, strict=True)
    )
    if exceeds_memory or find_disk_error(profile, stationary.estimate):
        return result
    is_faster = is_relocation_faster(profile, result, stationary, seconds_between_faults)
    return result if is_faster else stationary


def resume_relocation(
    profile: AccessProfile,
    result: PlanResult,
    seconds_between_faults: float,
    remaining_step_count: int,
) -> PlanResult:
    """Return the shards of `result` with relocation if that is faster, or else `result`."""
    relocated = add_relocation(profile, result, link_weight=1.0, movement="none")
    seconds = min(seconds_between_faults, remaining_step_count * result.estimate.step_seconds)
    is_faster = is_relocation_faster(profile, relocated, result, seconds / HYSTERESIS_FACTOR)
    return relocated if is_faster else result
