"""The plan search: enumerate options, choose one per table, place the shards, and improve."""

from collections.abc import Iterator, Sequence
from typing import Literal

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.cost.access_profile import AccessProfile, IntArray
from shardembed.planner.cost.estimate import COUNTER_NAMES, compute_imbalance
from shardembed.planner.exchange_settings import PlanResult, choose_exchange_settings, estimate_plan
from shardembed.planner.feasibility import (
    InfeasiblePlanError,
    check_total_memory,
    create_placement_error,
    find_disk_error,
)
from shardembed.planner.migration import REBALANCE_TOLERANCE, iterate_incremental_tables
from shardembed.planner.options import (
    MIN_RESOURCE_WEIGHT,
    UNASSIGNED,
    OptionCosts,
    Strategy,
    enumerate_options,
)
from shardembed.planner.placement import Placement, bisect_shards, merge_row_blocks, place_shards
from shardembed.planner.relocation import (
    choose_pool_row_count,
    is_relocation_promising,
    mark_relocated_tables,
)
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import MAX_RELOCATED_ROW_COUNT, Plan

__all__ = ["InfeasiblePlanError", "PlanResult", "create_plan"]

Movement = Literal["none", "minimal", "any"]

STRATEGIES = (
    Strategy(max_shard_fraction=1.0),
    Strategy(max_shard_fraction=0.5),
    Strategy(max_shard_fraction=0.8, allows_replicas=True),
    Strategy(max_shard_fraction=0.8, allows_column_splits=False),
    Strategy(max_shard_fraction=2.0, allows_column_splits=False),
)
BALANCE_TOLERANCE = 0.001
# The first swaps gain the most, and only the best candidate gets more.
CANDIDATE_SWAP_COUNT = 20
# Up to this host count a host has so few large shards that their exact sizes matter.
MAX_REFINED_HOST_COUNT = 128
MIN_LEFTOVER_FRACTIONS = (0.0, 0.4)
DIVISION_COUNT = 3
DIVISION_TOLERANCE = 0.005
# A host with much more work than the others is the first to delay a step when its cores are slower
# than predicted, so that imbalance has a price even where the link hides it.
ACCEPTED_IMBALANCE = 1.03
IMBALANCE_WEIGHT = 0.3
MAX_IMBALANCE_PENALTY = 0.05
# Of two plans with nearly the same step time, the one with less traffic disturbs commits less.
TRAFFIC_EXPONENT = 0.3
# Relocation must shorten the link time enough to pay for its longer recoveries. That prediction is
# exact and the one of its CPU time is not, so a step may be predicted to be slightly slower.
MIN_RELOCATION_LINK_SPEEDUP = 1.04
MAX_RELOCATION_SLOWDOWN = 1.02
# Survivors move a few shards only for the first gain, and almost all of them only for the second.
MAX_UNMOVED_SLOWDOWN = 1.05
MAX_INCREMENTAL_SLOWDOWN = 1.2


def compute_score(result: PlanResult) -> float:
    """Return the step time, with small penalties for imbalance and for traffic. Lower is better."""
    estimate = result.estimate
    row_counts = [sum(getattr(host, name) for name in COUNTER_NAMES) for host in estimate.hosts]
    link_excess = max(estimate.reply_imbalance, estimate.gradient_imbalance) - 1
    link_utilization = min(estimate.link_seconds / estimate.step_seconds, 1)
    imbalance = max(
        estimate.work_imbalance,
        1 + link_excess * link_utilization**2,
        compute_imbalance(np.array(row_counts)),
    )
    excess = IMBALANCE_WEIGHT * max(imbalance - ACCEPTED_IMBALANCE, 0)
    penalty = MAX_IMBALANCE_PENALTY * np.tanh(excess / MAX_IMBALANCE_PENALTY)
    traffic_factor = (1 + estimate.exchange_bytes_per_sample) ** TRAFFIC_EXPONENT
    return estimate.step_seconds * (1 + penalty) * traffic_factor


def place_choices(costs: OptionCosts, choices: IntArray) -> PlanResult | InfeasiblePlanError:
    """Return the plan with the chosen option of each table, or the reason that it does not fit."""
    placement = place_shards(costs.profile, costs.build_tables(choices), costs.link_weight)
    if (placement.hosts == UNASSIGNED).any():
        return create_placement_error(costs, placement)
    placement.balance_loads(BALANCE_TOLERANCE, min_swap_count=CANDIDATE_SWAP_COUNT)
    result = choose_exchange_settings(
        costs.profile, merge_row_blocks(costs.profile, placement.get_tables())
    )
    return find_disk_error(costs.profile, result.estimate) or result


def level_traffic(costs: OptionCosts, result: PlanResult) -> PlanResult:
    """Balance `result` further by more swaps, and by halving deduplicated shards."""
    profile = costs.profile
    placement = Placement(profile, result.plan.embedding_tables, costs.link_weight)
    for division_index in range(1 + DIVISION_COUNT):
        is_selected = placement.select_shards_to_divide(DIVISION_TOLERANCE) & (division_index > 0)
        if division_index and not is_selected.any():
            break
        tables = bisect_shards(profile, placement.get_tables(), is_selected)
        placement = Placement(profile, tables, costs.link_weight)
        if (placement.hosts == UNASSIGNED).any():
            break
        placement.balance_loads(BALANCE_TOLERANCE)
        divided = choose_exchange_settings(
            profile, merge_row_blocks(profile, placement.get_tables())
        )
        if find_disk_error(profile, divided.estimate) is None:
            result = min(result, divided, key=compute_score)
    return result


def add_relocation(
    profile: AccessProfile, result: PlanResult, link_weight: float, movement: Movement = "any"
) -> PlanResult:
    """Return `result` with relocation if that is forced or faster.

    Relocated tables no longer balance the others, so shards move as far as `movement` allows.
    """
    if not is_relocation_promising(profile, result):
        return result
    tables = mark_relocated_tables(profile, result)
    if not (relocation_pool_row_count := choose_pool_row_count(profile, tables, result)):
        return result
    placement = Placement(profile, tables, link_weight, relocation_pool_row_count)
    if (placement.hosts == UNASSIGNED).any():
        return result
    if movement == "any":
        placement.balance_loads(BALANCE_TOLERANCE)
    elif movement == "minimal":
        placement.balance_loads(REBALANCE_TOLERANCE, minimizes_movement=True)
    tables = placement.get_tables()
    pool_row_count = min(relocation_pool_row_count, choose_pool_row_count(profile, tables, result))
    relocated = choose_exchange_settings(profile, tables, pool_row_count)
    if max(relocated.plan.count_relocated_rows()) > MAX_RELOCATED_ROW_COUNT:
        return result
    old, new = result.estimate, relocated.estimate
    is_preferred = profile.job.plan.relocation is True or (
        old.link_seconds > MIN_RELOCATION_LINK_SPEEDUP * new.link_seconds
        and new.step_seconds < MAX_RELOCATION_SLOWDOWN * old.step_seconds
    )
    return (
        relocated if is_preferred and not find_disk_error(profile, relocated.estimate) else result
    )


def iterate_choices(costs: OptionCosts, is_thorough: bool) -> Iterator[IntArray]:
    for strategy in STRATEGIES:
        choices = costs.choose_options(strategy)
        yield choices
        for min_fraction in MIN_LEFTOVER_FRACTIONS if is_thorough else ():
            limits = costs.limit_leftover_work(choices, min_fraction)
            if np.isfinite(limits).any():
                yield costs.choose_options(strategy, limits)


def search_best_plan(profile: AccessProfile, is_quick: bool = False) -> PlanResult:
    """Return the best plan of all strategies, or with `is_quick` the first one that fits."""
    costs = OptionCosts(profile, enumerate_options(profile))
    check_total_memory(costs)
    is_thorough = not is_quick and 1 < profile.host_count <= MAX_REFINED_HOST_COUNT
    outcomes: dict[bytes, PlanResult | InfeasiblePlanError] = {}
    for choices in iterate_choices(costs, is_thorough):
        if choices.tobytes() not in outcomes:
            outcome = outcomes[choices.tobytes()] = place_choices(costs, choices)
            if is_quick and isinstance(outcome, PlanResult):
                return add_relocation(profile, outcome, costs.link_weight)
    if results := [outcome for outcome in outcomes.values() if isinstance(outcome, PlanResult)]:
        best = min(results, key=compute_score)
        best = level_traffic(costs, best) if is_thorough else best
        return add_relocation(profile, best, costs.link_weight)
    errors = [error for error in outcomes.values() if isinstance(error, InfeasiblePlanError)]
    raise min(errors, key=lambda error: error.shortfall_bytes)


def list_incremental_plans(
    profile: AccessProfile, previous: Plan, previous_host_indices: Sequence[int | None]
) -> list[PlanResult]:
    """Return the feasible plans that start from `previous`, by increasing movement."""
    results = [
        choose_exchange_settings(profile, tables)
        for tables in iterate_incremental_tables(
            profile, previous, previous_host_indices, STRATEGIES[0]
        )
    ]
    feasible = [result for result in results if find_disk_error(profile, result.estimate) is None]
    movements: tuple[Movement, ...] = ("none", "minimal")
    return [
        add_relocation(profile, result, 1 - MIN_RESOURCE_WEIGHT, movement)
        for result, movement in zip(feasible, movements, strict=False)
    ]


def count_empty_hosts(result: PlanResult) -> int:
    return sum(host.shard_count == 0 for host in result.estimate.hosts)


def retain_plan(
    job: Job,
    layouts: Sequence[TableLayout],
    statistics: Statistics,
    cluster: ClusterDescription,
    plan: Plan,
) -> PlanResult:
    profile = AccessProfile(job, tuple(layouts), statistics, cluster)
    return PlanResult(plan, estimate_plan(profile, plan))


def create_plan(
    job: Job,
    layouts: Sequence[TableLayout],
    statistics: Statistics,
    cluster: ClusterDescription,
    previous: Plan | None = None,
    previous_host_indices: Sequence[int | None] = (),
) -> PlanResult:
    """Return a plan and its predicted cost, or raise InfeasiblePlanError. The result is pure.

    `previous_host_indices[i]` is the index that host `i` has in `previous`, or None for a new host.
    """
    profiles = [AccessProfile(job, tuple(layouts), statistics, cluster)]
    if profiles[0].unequal_micro_batch_counts:
        equal_cluster = replace(cluster, has_equal_shares=True)
        profiles.append(AccessProfile(job, tuple(layouts), statistics, equal_cluster))
    results: list[PlanResult] = []
    for profile in profiles:
        try:
            results.append(search_next_plan(profile, previous, previous_host_indices))
        except InfeasiblePlanError:
            if profile is profiles[-1] and not results:
                raise
    return min(results, key=lambda result: result.estimate.step_seconds)


def search_next_plan(
    profile: AccessProfile, previous: Plan | None, previous_host_indices: Sequence[int | None]
) -> PlanResult:
    if previous is None or all(index is None for index in previous_host_indices):
        return search_best_plan(profile)
    results = list_incremental_plans(profile, previous, previous_host_indices)
    try:
        # Training is paused during this search, whose result is mostly needed for comparison.
        fresh = search_best_plan(profile, is_quick=bool(results))
    except InfeasiblePlanError:
        if not results:
            raise
        return results[0]
    best_seconds = min((result.estimate.step_seconds for result in results), default=np.inf)
    if best_seconds > MAX_INCREMENTAL_SLOWDOWN * fresh.estimate.step_seconds:
        return fresh
    # A new host also takes shards for the sake of the commits and restores of the others.
    if count_empty_hosts(results[0]) > count_empty_hosts(results[-1]):
        return results[-1]
    limit = MAX_UNMOVED_SLOWDOWN * best_seconds
    return next(result for result in results if result.estimate.step_seconds <= limit)
