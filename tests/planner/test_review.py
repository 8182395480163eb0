"""The reviews of simulated jobs whose hardware differs from their calibration."""

import functools

import pytest
from msgspec.structs import replace

from shardembed.planner.correction import Correction, correct_profile
from shardembed.planner.exchange_settings import choose_exchange_settings
from shardembed.planner.review import review_plan
from shardembed.planner.search import search_best_plan
from tests.support.planning import (
    SMALL_TABLES,
    build_access_profile,
    build_cluster,
    build_job,
    draw_statistics,
    force_settings,
    simulate_measurement,
)

STEP_COUNT = 10**6
SLOW_MESSAGES = Correction(message_factor=8)


@functools.cache
def plan_job(**settings):
    job = force_settings(build_job(SMALL_TABLES), relocation=False, **settings)
    cluster = build_cluster(36, 1, gigabits=1)
    profile = build_access_profile(job, draw_statistics(SMALL_TABLES), cluster)
    return profile, search_best_plan(profile).plan


def run_reviews(profile, plan, measure_plan):
    """Return the measurements of a long job, and its last review."""
    measurements = []
    while plan not in (each.plan for each in measurements):
        measurements.append(measure_plan(plan))
        review = review_plan(profile, measurements, STEP_COUNT, 1.0)
        plan = review.result.plan
    return measurements, review


def test_an_exact_prediction_keeps_the_plan():
    profile, plan = plan_job()
    review = review_plan(profile, [simulate_measurement(profile, plan)], STEP_COUNT, 1.0)
    assert review.result.plan == plan
    assert review.correction == Correction()


@pytest.mark.parametrize(
    "error", [SLOW_MESSAGES, Correction(2, 3, 1), Correction(1, 0.2, 1), Correction(4, 5, 1)]
)
def test_reviews_end_with_a_fast_plan_and_its_step_time(error):
    profile, plan = plan_job()
    actual = correct_profile(profile, error)
    measurements, review = run_reviews(
        profile, plan, functools.partial(simulate_measurement, actual)
    )
    best_plan = choose_exchange_settings(actual, plan.embedding_tables).plan
    step_seconds = simulate_measurement(actual, review.result.plan).step_seconds
    assert step_seconds < 1.1 * simulate_measurement(actual, best_plan).step_seconds
    assert review.result.estimate.step_seconds == pytest.approx(step_seconds, rel=0.2)
    assert len(measurements) <= 4


def test_a_job_returns_from_a_trial_that_loses():
    profile, first_plan = plan_job()
    first = simulate_measurement(correct_profile(profile, SLOW_MESSAGES), first_plan)

    def measure_plan(plan):
        return first._replace(
            plan=plan, step_seconds=first.step_seconds * (1 + (plan != first_plan))
        )

    measurements, review = run_reviews(profile, first_plan, measure_plan)
    assert 2 <= len(measurements) <= 4
    assert review.result.plan == first_plan


@pytest.mark.parametrize(
    ("step_count", "commit_seconds", "is_changed"),
    [
        (3000, 1.0, False),
        (20_000, 1.0, True),
        (STEP_COUNT, 300.0, True),
        (STEP_COUNT, 500.0, False),
    ],
)
def test_no_change_is_proposed_if_its_pause_costs_more_than_it_gains(
    step_count, commit_seconds, is_changed
):
    profile, plan = plan_job()
    measurements = [simulate_measurement(correct_profile(profile, SLOW_MESSAGES), plan)]
    review = review_plan(profile, measurements, step_count, commit_seconds)
    assert (review.result.plan != plan) == is_changed


@pytest.mark.parametrize(("step_count", "is_changed"), [(380, False), (420, True)])
def test_a_change_must_repay_twice_the_start_of_a_generation(step_count, is_changed):
    """The earlier plan was 10 ms faster per step, and commits take no time."""
    profile, plan = plan_job()
    earlier = simulate_measurement(profile, plan)
    running = earlier._replace(
        plan=replace(plan, is_packed=not plan.is_packed), step_seconds=earlier.step_seconds + 0.01
    )
    review = review_plan(profile, [earlier, running], step_count, 0.0)
    assert review.result.plan == (plan if is_changed else running.plan)


def test_a_forced_route_is_kept():
    profile, plan = plan_job(route="host")
    measurements = [simulate_measurement(correct_profile(profile, SLOW_MESSAGES), plan)]
    plan = review_plan(profile, measurements, STEP_COUNT, 1.0).result.plan
    assert {table.route for table in plan.tables} == {"host"}
