"""The plan search: enumerate options, choose one per table, place the shards, and improve."""

import contextlib
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.cost.access_profile import AccessProfile, IntArray
from shardembed.planner.cost.estimate import COUNTER_NAMES, compute_imbalance
from shardembed.planner.exchange_settings import PlanResult, choose_exchange_settings
from shardembed.planner.feasibility import (
    DISK_PLACEMENT_COUNT,
    InfeasiblePlanError,
    check_total_memory,
    compute_disk_capacities,
    create_placement_error,
    find_disk_error,
)
from shardembed.planner.grid_placement import list_grid_choices
from shardembed.planner.migration import repair_plan, retain_plan
from shardembed.planner.options import OptionCosts, Strategy, enumerate_options
from shardembed.planner.placement import (
    BALANCE_TOLERANCE,
    SWAPS_PER_HOST,
    Placement,
    merge_row_blocks,
    place_shards,
    split_row_blocks,
)
from shardembed.planner.relocated_plan import add_relocation
from shardembed.planner.relocation import can_relocate
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import Plan, TablePlan

__all__ = ["InfeasiblePlanError", "PlanResult", "create_plan"]

STRATEGIES = (
    Strategy(max_shard_fraction=1.0),
    Strategy(max_shard_fraction=0.5),
    Strategy(max_shard_fraction=0.8, allows_replicas=True),
    Strategy(max_shard_fraction=0.8, allows_column_splits=False),
    Strategy(max_shard_fraction=2.0, allows_column_splits=False),
    Strategy(max_shard_fraction=2.0, max_commit_fraction=1.1),
)
GRID_STRATEGIES = (
    Strategy(max_shard_fraction=0.35, max_pooled_fraction=1.2),
    Strategy(max_shard_fraction=0.5, max_pooled_fraction=1.0),
    # Column blocks need more memory.
    Strategy(max_shard_fraction=0.35, allows_column_splits=False, max_pooled_fraction=1.2),
)
# The first swaps gain the most, and only the best candidate gets more.
CANDIDATE_SWAP_COUNT = 20
# Up to this host count a host has so few large shards that their exact sizes matter. Above it,
# only the best candidate gets swaps in proportion to the hosts, which take most of the time.
MAX_REFINED_HOST_COUNT = 128
MIN_LEFTOVER_FRACTIONS = (0.0, 0.4)
# Relocation changes the ranking, so this many candidates within this ratio of the best score are
# relocated too. They must gain this much, since only the best one has been leveled.
RELOCATED_CANDIDATE_COUNT, MAX_RELOCATED_SCORE_RATIO, MIN_CANDIDATE_GAIN = 4, 1.08, 0.015
# Block sums queue behind moved rows, and all replies wait for the slowest host's. By the binary
# logarithm of the host count, that wait relative to the link's time. It was measured on 64 hosts.
# See journal/design/link-bytes.md.
BLOCK_SUM_WAITS = (2, 6), (0.0, 0.13)
ROW_BLOCK_COMMIT_FRACTIONS = (1.0, 1.1, 1.2, 1.3, 1.45, 1.6)
DIVISION_COUNT = 3
DIVISION_TOLERANCE = 0.005
# A host with much more work than the others is the first to delay a step when its cores are slower
# than predicted, so that imbalance has a price even where the link hides it.
ACCEPTED_IMBALANCE = 1.03
IMBALANCE_WEIGHT = 0.3
MAX_IMBALANCE_PENALTY = 0.05
# Of two plans with nearly the same step time, the one with less traffic disturbs commits less.
TRAFFIC_EXPONENT = 0.3
# When hosts join, almost all shards move only if a repaired plan would be this much slower.
MAX_REPAIR_SLOWDOWN = 1.2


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


def balance_placement(profile: AccessProfile, placement: Placement) -> PlanResult:
    if profile.host_count <= MAX_REFINED_HOST_COUNT:
        placement.balance_loads(BALANCE_TOLERANCE, min_swap_count=CANDIDATE_SWAP_COUNT)
    else:
        placement.balance_loads(BALANCE_TOLERANCE, swaps_per_host=0)
    return choose_exchange_settings(profile, merge_row_blocks(profile, placement.get_tables()))


def place_choices(costs: OptionCosts, choices: IntArray) -> PlanResult | InfeasiblePlanError:
    """Return the plan with the chosen option of each table, or the reason that it does not fit."""
    profile, tables = costs.profile, costs.build_tables(choices)
    placement = place_shards(profile, tables, costs.link_weight)
    if not placement.is_complete:
        return create_placement_error(costs, placement)
    result = balance_placement(profile, placement)
    error = find_disk_error(profile, result.estimate)
    if error is None:
        return result
    # Disk use depends on the commit interval, so only a plan gives its limit on the shards.
    for _ in range(DISK_PLACEMENT_COUNT):
        capacities = compute_disk_capacities(profile, placement, result.estimate)
        if capacities.min() < 0 or capacities.sum() < placement.committed_bytes.sum():
            break
        placement = place_shards(profile, tables, costs.link_weight, disk_capacities=capacities)
        if not placement.is_complete:
            break
        result = balance_placement(profile, placement)
        if find_disk_error(profile, result.estimate) is None:
            return result
    return error


def level_traffic(costs: OptionCosts, result: PlanResult) -> PlanResult:
    """Balance `result` further by more swaps, and by halving deduplicated shards."""
    profile = costs.profile
    placement = Placement(profile, result.plan.embedding_tables, costs.link_weight)
    is_refined = profile.host_count <= MAX_REFINED_HOST_COUNT
    for division_index in range(1 + DIVISION_COUNT * is_refined):
        is_selected = placement.select_shards_to_divide(DIVISION_TOLERANCE) & (division_index > 0)
        if division_index and not is_selected.any():
            break
        tables = split_row_blocks(profile, placement.get_tables(), 1 + is_selected.astype(int))
        placement = Placement(profile, tables, costs.link_weight)
        if not placement.is_complete:
            break
        placement.balance_loads(
            BALANCE_TOLERANCE, swaps_per_host=SWAPS_PER_HOST if is_refined else 2
        )
        divided = choose_exchange_settings(
            profile, merge_row_blocks(profile, placement.get_tables())
        )
        if find_disk_error(profile, divided.estimate) is None:
            result = min(result, divided, key=compute_score)
    return result


def choose_one_row_block_per_host(costs: OptionCosts) -> Iterator[IntArray]:
    """Yield the finest cut without column splits in which no host needs two pooled shards."""
    options, host_count = costs.options, costs.profile.host_count
    if not 0 < options.is_pooled[costs.baseline].sum() < host_count:
        return
    for fraction in ROW_BLOCK_COMMIT_FRACTIONS:
        strategy = Strategy(2.0, allows_column_splits=False, max_commit_fraction=fraction)
        choices = costs.choose_options(strategy)
        if (costs.shard_counts * options.is_pooled)[choices].sum() <= host_count:
            yield choices
            return


def iterate_choices(costs: OptionCosts, is_thorough: bool) -> Iterator[IntArray]:
    for strategy in GRID_STRATEGIES if costs.is_for_grid else STRATEGIES:
        choices = costs.choose_options(strategy)
        yield choices
        splits_leftovers = is_thorough and strategy.max_commit_fraction is None
        for min_fraction in MIN_LEFTOVER_FRACTIONS if splits_leftovers else ():
            limits = costs.limit_leftover_work(choices, min_fraction)
            if np.isfinite(limits).any():
                yield costs.choose_options(strategy, limits)
    if is_thorough and not costs.is_for_grid:
        yield from choose_one_row_block_per_host(costs)


def relocate_best_candidate(
    costs: OptionCosts, first: PlanResult, others: Sequence[PlanResult]
) -> PlanResult:
    """Relocated tables no longer balance the pooled ones, and their moves delay block sums."""
    profile = costs.profile
    wait_fraction = float(np.interp(np.log2(profile.host_count), *BLOCK_SUM_WAITS))

    def add_block_sum_wait(result: PlanResult) -> PlanResult:
        estimate = result.estimate
        if costs.is_for_grid or "block_sums" not in estimate.phase_bytes_per_sample:
            return result
        step_seconds = estimate.step_seconds + wait_fraction * estimate.link_seconds
        return result._replace(estimate=replace(estimate, step_seconds=step_seconds))

    best = add_relocation(profile, first, costs.link_weight)
    for other in others if best is not first else ():
        relocated = add_relocation(profile, other, costs.link_weight)
        old, new = add_block_sum_wait(best), add_block_sum_wait(relocated)
        max_seconds = (1 - MIN_CANDIDATE_GAIN) * old.estimate.step_seconds
        if new.estimate.step_seconds < max_seconds and compute_score(new) < compute_score(old):
            best = relocated
    return best


def search_options(costs: OptionCosts, is_quick: bool) -> PlanResult | InfeasiblePlanError:
    """Return the best plan of all strategies, or with `is_quick` the first one that fits."""
    profile = costs.profile
    is_thorough = not is_quick and 1 < profile.host_count <= MAX_REFINED_HOST_COUNT
    outcomes: dict[bytes, PlanResult | InfeasiblePlanError] = {}
    for choices in iterate_choices(costs, is_thorough):
        if choices.tobytes() not in outcomes:
            outcome = outcomes[choices.tobytes()] = place_choices(costs, choices)
            if is_quick and isinstance(outcome, PlanResult):
                return add_relocation(profile, outcome, costs.link_weight)
    if results := [outcome for outcome in outcomes.values() if isinstance(outcome, PlanResult)]:
        best, *others = sorted(results, key=compute_score)
        max_score = MAX_RELOCATED_SCORE_RATIO * compute_score(best) * is_thorough
        others = [other for other in others if compute_score(other) < max_score]
        best = level_traffic(costs, best) if profile.host_count > 1 else best
        return relocate_best_candidate(costs, best, others[:RELOCATED_CANDIDATE_COUNT])
    errors = [error for error in outcomes.values() if isinstance(error, InfeasiblePlanError)]
    return min(errors, key=lambda error: error.shortfall_bytes)


def search_best_plan(profile: AccessProfile, is_quick: bool = False) -> PlanResult:
    """Call `search_options` for each promising route. Their plans are compared by time alone."""
    results, errors = list[PlanResult](), []
    choices = list_grid_choices(profile)
    for is_for_grid in dict.fromkeys([*choices, False]):
        if results and is_for_grid not in choices:  # Its smaller shards may fit if no others do.
            break
        costs = OptionCosts(profile, enumerate_options(profile, (), is_for_grid), is_for_grid)
        check_total_memory(costs)
        if isinstance(outcome := search_options(costs, is_quick), InfeasiblePlanError):
            errors.append(outcome)
        elif is_quick:
            return outcome
        else:
            results.append(outcome)
    if not results:
        raise min(errors, key=lambda error: error.shortfall_bytes)
    return min(results, key=lambda result: result.estimate.step_seconds)


def revise_schemes(profile: AccessProfile, plan: Plan) -> list[TablePlan]:
    """Choose each table's scheme and replicas again, which moves no shard."""
    tables = plan.embedding_tables
    is_for_grid = all(table.route == "grid" for table in tables)
    costs = OptionCosts(profile, enumerate_options(profile, tables, is_for_grid), is_for_grid)
    return [
        replace(
            old,
            scheme=new.scheme,
            is_replicated=new.is_replicated,
            hot_rows=new.hot_rows,
            is_relocated=old.is_relocated and can_relocate(profile, index, new),
        )
        for index, (old, new) in enumerate(
            zip(tables, costs.build_tables(costs.choose_options(STRATEGIES[0])), strict=True)
        )
    ]


def search_share_variants(profile: AccessProfile, is_quick: bool = False) -> PlanResult:
    """Return the best plan of all divisions of the micro-batches."""
    variants, results, errors = profile.list_share_variants(), {}, []
    compares_quickly = profile.host_count > MAX_REFINED_HOST_COUNT and len(variants) > 1
    for variant in variants:
        try:
            results[variant] = search_best_plan(variant, is_quick or compares_quickly)
        except InfeasiblePlanError as error:
            errors.append(error)
    if not results:
        raise errors[-1]
    best = min(results, key=lambda variant: results[variant].estimate.step_seconds)
    return search_best_plan(best) if compares_quickly and not is_quick else results[best]


def derive_plan(
    profile: AccessProfile, previous: Plan, previous_host_indices: Sequence[int | None]
) -> PlanResult | None:
    """Return `previous` or its repair, or None if neither fits."""
    if retained := retain_plan(profile, previous, previous_host_indices):
        return retained
    variants = profile.list_share_variants()
    if not previous.micro_batch_counts and profile.host_count <= previous.host_count:
        counts = profile.divide_micro_batches(np.ones(profile.host_count))
        variants = [profile.replace_cluster(micro_batch_counts=tuple(counts.tolist()))]
    return min(
        filter(None, (repair_plan(each, previous, previous_host_indices) for each in variants)),
        key=lambda result: result.estimate.step_seconds,
        default=None,
    )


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
    Training waits for the result after a loss, so `previous` is then repaired without a search.
    """
    profile = AccessProfile(job, tuple(layouts), statistics, cluster)
    if previous is None or all(index is None for index in previous_host_indices):
        return search_share_variants(profile)
    repaired = derive_plan(profile, previous, previous_host_indices)
    if repaired is None:
        return search_share_variants(profile)
    if cluster.host_count > previous.host_count:
        with contextlib.suppress(InfeasiblePlanError):
            fresh = search_share_variants(profile, is_quick=True)
            if repaired.estimate.step_seconds > MAX_REPAIR_SLOWDOWN * fresh.estimate.step_seconds:
                return fresh
    return repaired
