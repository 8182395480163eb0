"""The plan search: enumerate options, choose one per table, place the shards, and improve."""

from collections.abc import Sequence

import numpy as np

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.demand import Demand
from shardembed.planner.estimate import Estimate
from shardembed.planner.exchange_settings import PlanResult, choose_exchange_settings
from shardembed.planner.feasibility import (
    InfeasiblePlanError,
    check_total_memory,
    create_placement_error,
    find_disk_error,
)
from shardembed.planner.migration import iterate_incremental_tables
from shardembed.planner.options import UNASSIGNED, OptionCosts, Strategy, enumerate_options
from shardembed.planner.placement import place_shards
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import Plan

__all__ = ["InfeasiblePlanError", "PlanResult", "create_plan"]

STRATEGIES = (
    Strategy(max_shard_fraction=1.0, allows_column_splits=True),
    Strategy(max_shard_fraction=0.5, allows_column_splits=True),
    Strategy(max_shard_fraction=2.0, allows_column_splits=False),
    Strategy(max_shard_fraction=0.8, allows_column_splits=False),
)
BALANCE_TOLERANCE = 0.001
# A host with much more work than the others is the first to delay a step when its cores are slower
# than predicted, so that imbalance has a price even where the link hides it.
ACCEPTED_IMBALANCE = 1.06
IMBALANCE_WEIGHT = 0.5
# A plan that moves fewer shards is preferred unless it is slower than the best by this factor.
MAX_INCREMENTAL_SLOWDOWN = 1.05


def compute_score(estimate: Estimate) -> float:
    imbalance = max(estimate.work_imbalance, estimate.reply_imbalance, estimate.gradient_imbalance)
    penalty = min(IMBALANCE_WEIGHT * max(imbalance - ACCEPTED_IMBALANCE, 0), 0.03)
    return estimate.step_seconds * (1 + penalty)


def search_best_plan(demand: Demand) -> PlanResult:
    """Return the best plan of all strategies, regardless of where the shards are now."""
    costs = OptionCosts(demand, enumerate_options(demand))
    check_total_memory(costs)
    choices = [costs.select_cheapest(costs.compute_costs(strategy)) for strategy in STRATEGIES]
    results, errors = [], []
    for choice in {choice.tobytes(): choice for choice in choices}.values():
        placement = place_shards(demand, costs.build_tables(choice), costs.link_weight)
        if (placement.hosts == UNASSIGNED).any():
            errors.append(create_placement_error(costs, placement))
            continue
        is_movable = np.ones(len(placement.hosts), bool)
        placement.improve(is_movable, BALANCE_TOLERANCE, minimizes_movement=False)
        result = choose_exchange_settings(demand, placement.get_tables())
        if error := find_disk_error(demand, result.estimate):
            errors.append(error)
        else:
            results.append(result)
    if not results:
        raise min(errors, key=lambda error: error.shortfall_bytes)
    return min(results, key=lambda result: compute_score(result.estimate))


def list_incremental_plans(
    demand: Demand, previous: Plan, previous_host_indices: Sequence[int | None]
) -> list[PlanResult]:
    """Return the feasible plans that start from `previous`, by increasing movement."""
    results = [
        choose_exchange_settings(demand, tables)
        for tables in iterate_incremental_tables(
            demand, previous, previous_host_indices, STRATEGIES[0]
        )
    ]
    return [result for result in results if find_disk_error(demand, result.estimate) is None]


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
    demand = Demand(job, tuple(layouts), statistics, cluster)
    if previous is None or all(index is None for index in previous_host_indices):
        return search_best_plan(demand)
    results = list_incremental_plans(demand, previous, previous_host_indices)
    try:
        results.append(search_best_plan(demand))
    except InfeasiblePlanError:
        if not results:
            raise
    limit = MAX_INCREMENTAL_SLOWDOWN * min(result.estimate.step_seconds for result in results)
    return next(result for result in results if result.estimate.step_seconds <= limit)
