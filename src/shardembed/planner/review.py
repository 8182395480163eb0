"""The decision to change the plan of a running job. See journal/plan-correction.md."""

import contextlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from shardembed.planner.correction import (
    CorrectedModel,
    Correction,
    Measurement,
    correct_profile,
)
from shardembed.planner.cost.access_profile import AccessProfile, FloatArray
from shardembed.planner.exchange_settings import (
    PlanResult,
    estimate_plan,
    get_message_limit,
    iterate_cost_models,
    list_round_counts,
)
from shardembed.planner.feasibility import InfeasiblePlanError
from shardembed.planner.migration import compute_moved_bytes
from shardembed.planner.search import list_incremental_plans, search_best_plan
from shardembed.storage.plan import Plan

# Smaller gains are within the errors of the cost model and of a measurement.
MIN_RELATIVE_GAIN = 0.05
# The probability of that gain which a plan needs to be tried: normally, and after a large error.
MIN_TRIAL_PROBABILITY = 0.3
MIN_TRIAL_PROBABILITY_AFTER_ERROR = 0.03
GENERATION_CHANGE_SECONDS = 2.0
# The conditions may change again, so the time saved must be this multiple of the time spent.
MIN_PAYOFF_FACTOR = 2.0
# About the time until a new plan has been measured, and is replaced if it is slower.
TRIAL_SECONDS = 30.0
# If the calibration mispredicts the running plan by this factor, other placements are searched too.
LARGE_ERROR_FACTOR = 1.3


class Review(NamedTuple):
    result: PlanResult  # Its estimate is corrected.
    correction: Correction


def iterate_exchange_variants(
    model: CorrectedModel, plan: Plan
) -> Iterator[tuple[Plan, FloatArray]]:
    """Yield `plan` with each route, round count and encoding, and its step times."""
    profile = model.profile
    memory_limits = [host.memory_bytes for host in profile.cluster.hosts]
    for variant in iterate_cost_models(
        profile, plan.embedding_tables, plan.relocation_pool_row_count
    ):
        if (sum(variant.estimate_memory().values()) > np.array(memory_limits) + 1).any():
            continue
        for round_count in list_round_counts(profile):
            costs = variant.compute_step_costs(round_count)
            if costs.message_count <= get_message_limit(profile):
                yield replace(variant.plan, round_count=round_count), model.predict_step(costs)


def search_placements(profile: AccessProfile, plan: Plan) -> list[Plan]:
    results = list_incremental_plans(profile, plan, range(plan.host_count))
    with contextlib.suppress(InfeasiblePlanError):
        results.append(search_best_plan(profile))
    return [result.plan for result in results]


def review_plan(
    profile: AccessProfile,
    measurements: Sequence[Measurement],
    remaining_step_count: int,
    commit_seconds: float,
    has_new_statistics: bool = False,
) -> Review:
    """Return the plan with the earliest expected end, counting the pause for a change.

    The last of `measurements` has the running plan. `commit_seconds` is the duration of the latest
    commit: a change waits for another one. A plan that was never measured is tried if its possible
    gain pays for a possible return.
    """
    running, model = measurements[-1], CorrectedModel(profile, measurements)
    corrected_profile = correct_profile(profile, model.correction)
    predictions = dict(iterate_exchange_variants(model, running.plan))
    estimate = estimate_plan(profile, running.plan)
    error = np.log((estimate.step_seconds - estimate.commit_seconds) / running.step_seconds)
    is_error_large = abs(error) > np.log(LARGE_ERROR_FACTOR)
    min_probability = MIN_TRIAL_PROBABILITY_AFTER_ERROR if is_error_large else MIN_TRIAL_PROBABILITY
    if has_new_statistics or is_error_large:
        for plan in search_placements(corrected_profile, running.plan):
            predictions[plan] = model.predict_plan(plan)
    measured_seconds = {each.plan: each.step_seconds for each in measurements}
    best_seconds = min(measured_seconds.values())

    def compute_total_seconds(plan: Plan) -> float:
        if plan == running.plan:
            return running.step_seconds * remaining_step_count
        moved_bytes = compute_moved_bytes(profile, plan, running.plan, range(plan.host_count))
        move_seconds = max(moved_bytes) / corrected_profile.cluster.link.bytes_per_second
        pause = MIN_PAYOFF_FACTOR * (GENERATION_CHANGE_SECONDS + commit_seconds + move_seconds)
        if plan in measured_seconds:
            return pause + measured_seconds[plan] * remaining_step_count
        trial_loss = TRIAL_SECONDS * np.maximum(1 - best_seconds / predictions[plan], 0)
        returned = best_seconds * remaining_step_count + trial_loss + pause
        kept = predictions[plan] * remaining_step_count
        return pause + model.weights @ np.minimum(kept, returned)

    candidates = [
        plan
        for plan, seconds in measured_seconds.items()
        if seconds < (1 - MIN_RELATIVE_GAIN) * running.step_seconds
    ]
    for plan, step_times in predictions.items():
        is_faster = step_times < (1 - MIN_RELATIVE_GAIN) * best_seconds
        if plan not in measured_seconds and model.weights @ is_faster >= min_probability:
            candidates.append(plan)
    plan = min([running.plan, *candidates], key=compute_total_seconds)
    return Review(PlanResult(plan, estimate_plan(corrected_profile, plan)), model.correction)
