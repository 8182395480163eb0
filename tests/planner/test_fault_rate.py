import dataclasses
import math

import pytest

from shardembed.config.tables import build_table_layouts
from shardembed.data.workloads import SyntheticTable
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.fault_rate import (
    estimate_transfer_seconds,
    resume_relocation,
    suspend_relocation,
)
from shardembed.planner.search import search_best_plan
from tests.support.planning import (
    DENSE_ROW_COUNT,
    build_cluster,
    build_job,
    draw_statistics,
    force_settings,
)

TABLES = tuple(SyntheticTable(f"item_{index}", 200_000) for index in range(24))
STEP_COUNT = 10**9


@pytest.fixture(scope="module")
def profile():
    job = build_job(TABLES)
    layouts = build_table_layouts(job, DENSE_ROW_COUNT)
    return AccessProfile(job, layouts, draw_statistics(TABLES), build_cluster(4, gigabits=1))


@pytest.fixture(scope="module")
def relocated(profile):
    result = search_best_plan(profile)
    assert result.plan.relocation_pool_row_count
    return result


@pytest.mark.parametrize("transfer_count", [0.1, 8])
def test_frequent_faults_suspend_relocation_without_moving_shards(
    profile, relocated, transfer_count
):
    seconds = transfer_count * estimate_transfer_seconds(profile, relocated)
    plan = suspend_relocation(profile, relocated, seconds).plan
    assert plan.relocation_pool_row_count == sum(plan.count_relocated_rows()) == 0
    assert list(plan.iterate_shards()) == list(relocated.plan.iterate_shards())


def test_forced_settings_are_kept(profile, relocated):
    enabled, disabled = (
        dataclasses.replace(profile, job=force_settings(profile.job, relocation=setting))
        for setting in (True, False)
    )
    stationary = suspend_relocation(profile, relocated, 0.001)
    assert suspend_relocation(enabled, relocated, 0.001) is relocated
    assert resume_relocation(disabled, stationary, math.inf, STEP_COUNT) is stationary


def test_relocation_resumes_on_the_same_shards_unless_the_job_ends_soon(profile, relocated):
    stationary = suspend_relocation(profile, relocated, 0.001)
    plan = resume_relocation(profile, stationary, math.inf, STEP_COUNT).plan
    assert plan.relocation_pool_row_count
    assert list(plan.iterate_shards()) == list(stationary.plan.iterate_shards())
    assert resume_relocation(profile, stationary, math.inf, 1) is stationary


def test_thresholds_have_hysteresis(profile, relocated):
    stationary = suspend_relocation(profile, relocated, 0.001)
    seconds = next(
        2.0**exponent
        for exponent in range(-10, 12)
        if suspend_relocation(profile, relocated, 2.0**exponent) is relocated
    )
    assert resume_relocation(profile, stationary, seconds, STEP_COUNT) is stationary
    assert resume_relocation(profile, stationary, 4 * seconds, STEP_COUNT) is not stationary
