"""The reviews of simulated jobs whose hardware differs from their calibration."""

import dataclasses
import functools

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.data.generator.workloads import SyntheticTable
from shardembed.planner.correction import Conditions, Correction, correct_cluster
from shardembed.planner.review import ChangeHistory, PlanReview, Window, predict_step_seconds
from shardembed.planner.search import search_best_plan
from tests.support.planning import (
    build_access_profile,
    build_cluster,
    build_job,
    check_plan,
    draw_statistics,
    force_settings,
)

TABLES = tuple(SyntheticTable(f"item_{index}", 100_000) for index in range(40))
HOST_COUNT = 5
WINDOW_SECONDS = 5.0
HEALTHY_LINKS, SLOW_LINKS = np.ones(HOST_COUNT), np.array([1, 1, 1, 1, 0.6])
EXACT_CALIBRATION = Correction()


@functools.cache
def plan_job(host_count=HOST_COUNT, gigabits=1, **settings):
    job = force_settings(build_job(TABLES), **settings)
    cluster = build_cluster(host_count, gigabits=gigabits)
    profile = build_access_profile(job, draw_statistics(TABLES), cluster)
    return profile, search_best_plan(profile)


class SimulatedJob:
    """Steps take their predicted time, multiplied by `slowdown` once the plan has changed."""

    def __init__(self, slowdown=1.0, commit_seconds=0.0, step_count=10**7, **options):
        self.profile, self.first = plan_job(**options)
        self.result, self.history, self.change_times = self.first, ChangeHistory(), []
        self.slowdown, self.commit_seconds, self.step_count = slowdown, commit_seconds, step_count
        self.review, self.time = (
            PlanReview(self.profile, self.first, Correction(), self.history),
            0.0,
        )

    def run_window(self, link_factors, speed_factors=None, correction=EXACT_CALIBRATION):
        speed_factors = np.ones(len(link_factors)) if speed_factors is None else speed_factors
        conditions = Conditions(correction, speed_factors, link_factors)
        cluster = conditions.apply_factors(self.profile.cluster)
        profile = dataclasses.replace(self.profile, cluster=cluster)
        self.actual = dataclasses.replace(profile, cluster=correct_cluster(cluster, correction))
        self.step_seconds = predict_step_seconds(self.actual, self.result.plan)
        self.step_seconds *= 1 if self.result is self.first else self.slowdown
        self.time += WINDOW_SECONDS
        window = Window(
            WINDOW_SECONDS, self.step_seconds, conditions, self.step_count, self.commit_seconds
        )
        if result := self.review.add_window(window):
            check_plan(result.plan, self.profile.layouts, len(link_factors))
            self.result, self.review = (
                result,
                PlanReview(profile, result, correction, self.history),
            )
            self.change_times.append(self.time)

    def run_seconds(self, seconds, *factors):
        for _ in range(round(seconds / WINDOW_SECONDS)):
            self.run_window(*factors)
        return self.step_seconds


@pytest.mark.parametrize("relocation", [False, True])
def test_a_slow_link_gets_fewer_bytes_after_one_change(relocation):
    job = SimulatedJob(relocation=relocation)
    quiet_seconds = job.run_seconds(60, HEALTHY_LINKS)
    assert job.change_times == []
    assert quiet_seconds / job.run_seconds(200, SLOW_LINKS) > 0.8
    assert job.change_times == [80]
    assert job.history.unpaid_count == 0
    *others, slow = (host.sent_bytes for host in job.result.estimate.hosts)
    assert 0.48 < slow / np.mean(others) < 0.6


@pytest.mark.parametrize(
    ("gigabits", "cpu_factor", "byte_factor"), [(1, 2, 3), (1, 1, 0.2), (1, 4, 5), (100, 1, 100)]
)
def test_a_wrong_calibration_ends_with_a_fast_plan_and_its_step_time(
    gigabits, cpu_factor, byte_factor
):
    job = SimulatedJob(gigabits=gigabits)
    step_seconds = job.run_seconds(200, HEALTHY_LINKS, None, Correction(cpu_factor, byte_factor))
    assert step_seconds < 1.1 * predict_step_seconds(job.actual, search_best_plan(job.actual).plan)
    assert len(job.change_times) <= 3
    if byte_factor == 100:
        estimate = job.result.estimate
        assert job.change_times
        assert estimate.step_seconds - estimate.commit_seconds == pytest.approx(step_seconds, 0.2)


@pytest.mark.parametrize(("gigabits", "change_count"), [(0.05, 0), (100, 1)])
def test_a_slow_cpu_changes_the_plan_only_if_it_delays_the_steps(gigabits, change_count):
    job = SimulatedJob(gigabits=gigabits)
    job.run_seconds(100, HEALTHY_LINKS, np.array([1, 1, 1, 1, 0.4]))
    assert len(job.change_times) == change_count


@pytest.mark.parametrize("host_count", [5, 32])
def test_noise_in_the_link_rates_changes_no_plan(host_count):
    job, random = SimulatedJob(commit_seconds=10, host_count=host_count), np.random.default_rng(0)
    for _ in range(120):
        job.run_window(random.lognormal(0, 0.15, host_count))
    assert job.change_times == []


def test_a_job_returns_from_a_plan_that_measures_slower_and_then_waits_longer():
    job = SimulatedJob(slowdown=2, commit_seconds=10)
    job.run_seconds(150, SLOW_LINKS)
    assert job.result is job.first and len(job.change_times) == 2
    job.run_seconds(915, SLOW_LINKS)
    first_time, return_time, retry_time = job.change_times[:3]
    assert retry_time - return_time > 4 * first_time


def test_a_link_that_is_slow_for_short_times_causes_few_changes():
    job = SimulatedJob(commit_seconds=20)
    for _ in range(12):
        job.run_seconds(25, SLOW_LINKS)
        job.run_seconds(25, SLOW_LINKS[::-1])
    assert 1 <= len(job.change_times) <= 2


@pytest.mark.parametrize("commit_seconds", [20.0, 300.0])
@pytest.mark.parametrize(("margin", "change_count"), [(0.95, 0), (1.1, 1)])
def test_the_rest_of_the_job_must_repay_twice_the_pause(commit_seconds, margin, change_count):
    """The pause is a commit, 2 s for the generation, and the transfer of shards."""
    unlimited = SimulatedJob(commit_seconds=commit_seconds)
    slow_seconds = unlimited.run_seconds(5, SLOW_LINKS)
    while not unlimited.change_times:
        unlimited.run_window(SLOW_LINKS)
    change = unlimited.history.latest
    transfer_seconds = change.debt_seconds - 2 - commit_seconds
    assert 0 <= transfer_seconds < 2
    saved_seconds = slow_seconds - unlimited.run_seconds(5, SLOW_LINKS)
    step_count = round(margin * 2 * change.debt_seconds / saved_seconds)
    job = SimulatedJob(commit_seconds=commit_seconds, step_count=step_count)
    job.run_seconds(unlimited.time, SLOW_LINKS)
    assert len(job.change_times) == change_count


@pytest.mark.parametrize("evidence", ["micro_batch_counts", "step_seconds"])
def test_no_plan_is_changed_for_a_gain_that_the_steps_already_have(evidence):
    job = SimulatedJob(relocation=True)
    balanced_seconds = job.run_seconds(30, SLOW_LINKS)
    assert job.change_times
    conditions = Conditions(Correction(), np.ones(HOST_COUNT), SLOW_LINKS)
    values = {
        "micro_batch_counts": job.result.plan.micro_batch_counts,
        "step_seconds": balanced_seconds,
    }
    window = Window(WINDOW_SECONDS, 1.0, conditions, 10**7, 0.0)
    window = window._replace(**{evidence: values[evidence]})
    review = PlanReview(job.profile, job.first, Correction(), ChangeHistory())
    assert not any(review.add_window(window) for _ in range(20))


def test_forced_settings_are_kept():
    job = SimulatedJob(route="grid", round_count=5, sharding="table_wise")
    job.run_seconds(30, SLOW_LINKS)
    plan = job.result.plan
    assert job.change_times and plan.round_count == 5
    assert {(table.route, len(table.hosts)) for table in plan.embedding_tables} == {("grid", 1)}


def add_delays(job, step_count):
    """Return the job's profile with delays of about `step_count` times its step time."""
    cluster = job.profile.cluster
    factor = step_count * job.first.estimate.step_seconds / job.first.estimate.overhead_seconds
    operation_count = factor * cluster.constants.step_delay_operations
    constants = replace(cluster.constants, step_delay_operations=operation_count)
    return dataclasses.replace(job.profile, cluster=replace(cluster, constants=constants))


def test_a_gain_is_found_although_the_predicted_delays_exceed_the_measured_step():
    job = SimulatedJob()
    profile = add_delays(job, 20)
    job.review = PlanReview(profile, job.first, Correction(), job.history)
    slow_seconds = job.run_seconds(5, HEALTHY_LINKS * [1, 1, 1, 1, 0.3])
    assert predict_step_seconds(profile, job.first.plan) > slow_seconds
    assert job.run_seconds(100, HEALTHY_LINKS * [1, 1, 1, 1, 0.3]) < 0.7 * slow_seconds


def test_time_that_only_delays_explain_is_not_counted_as_a_gain():
    job = SimulatedJob()
    job.review = PlanReview(add_delays(job, 2000), job.first, Correction(), job.history)
    job.profile = add_delays(job, 200)
    job.run_seconds(300, HEALTHY_LINKS * [1, 1, 1, 1, 0.3])
    assert job.change_times == []


def test_a_slow_cpu_loses_work_although_the_model_explains_little_of_the_step():
    job = SimulatedJob()
    review = PlanReview(add_delays(job, 2000), job.first, Correction(), job.history)
    conditions = Conditions(Correction(), np.array([1, 1, 1, 1, 0.02]), HEALTHY_LINKS)
    counts = (13, 13, 13, 13, 12)
    window = Window(
        WINDOW_SECONDS, 200 * job.first.estimate.step_seconds, conditions, 10**7, 0, counts
    )
    result = next(filter(None, (review.add_window(window) for _ in range(20))))
    assert result.plan.micro_batch_counts[-1] < 2
