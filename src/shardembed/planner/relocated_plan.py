"""The variant of a plan in which rows move to the hosts that use them."""

from collections.abc import Sequence

from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.exchange_settings import PlanResult, choose_exchange_settings
from shardembed.planner.feasibility import find_disk_error
from shardembed.planner.placement import BALANCE_TOLERANCE, Placement, place_shards
from shardembed.planner.relocation import (
    MIN_LINK_UTILIZATION,
    choose_pool_row_count,
    count_required_slots,
    is_relocation_promising,
    mark_relocated_tables,
)
from shardembed.storage.plan import MAX_RELOCATED_ROW_COUNT, TablePlan

# Relocation must shorten the link time enough to pay for its longer recoveries. That prediction is
# exact and the one of its CPU time is not, so a step may be predicted to be slightly slower.
MIN_RELOCATION_LINK_SPEEDUP = 1.04
MAX_RELOCATION_SLOWDOWN = 1.02
# Where the cores are the limit, relocation only adds work. See journal/design/cost-model.md.
MAX_RELOCATION_CPU_FRACTION = 0.95
# Both limits grow by this part of the link utilization above MIN_LINK_UTILIZATION. On a full link
# the gain is certain, and the calibration's noise would otherwise decide.
BUSY_LINK_TOLERANCE = 0.25


def build_relocated_plan(
    profile: AccessProfile,
    stationary: PlanResult,
    tables: Sequence[TablePlan],
    link_weight: float | None = None,
) -> PlanResult | None:
    """Return the plan of `tables`, which are those of `stationary` with relocation, if it fits.

    Relocated tables no longer balance the others. With `link_weight`, shards move to correct that,
    and to leave memory for the pools and location tables.
    """
    if profile.host_count == 1:
        return None
    moves_shards = bool(link_weight)
    if not (pool_row_count := choose_pool_row_count(profile, tables, stationary, moves_shards)):
        return None
    place = place_shards if moves_shards else Placement
    placement = place(profile, tables, link_weight, pool_row_count)
    if not placement.is_complete:
        return None
    if moves_shards:
        placement.balance_loads(BALANCE_TOLERANCE)
        tables = placement.get_tables()
        pool_row_count = min(pool_row_count, count_required_slots(profile, tables))
    relocated = choose_exchange_settings(profile, tables, pool_row_count)
    if max(relocated.plan.count_relocated_rows()) > MAX_RELOCATED_ROW_COUNT:
        return None
    return None if find_disk_error(profile, relocated.estimate) else relocated


def add_relocation(
    profile: AccessProfile, stationary: PlanResult, link_weight: float | None = None
) -> PlanResult:
    """Return `stationary` with relocation if that is forced or faster."""
    if not is_relocation_promising(profile, stationary):
        return stationary
    tables = mark_relocated_tables(profile, stationary)
    if not (relocated := build_relocated_plan(profile, stationary, tables, link_weight)):
        return stationary
    old, new = stationary.estimate, relocated.estimate
    excess_utilization = max(old.link_seconds / old.step_seconds - MIN_LINK_UTILIZATION, 0)
    tolerance = BUSY_LINK_TOLERANCE * excess_utilization
    is_preferred = profile.job.plan.relocation is True or (
        old.link_seconds > MIN_RELOCATION_LINK_SPEEDUP * new.link_seconds
        and new.step_seconds < (MAX_RELOCATION_SLOWDOWN + tolerance) * old.step_seconds
        and new.compute_seconds < (MAX_RELOCATION_CPU_FRACTION + tolerance) * old.step_seconds
    )
    return relocated if is_preferred else stationary
