"""The coordinator's plans across changes of membership, and its measurement of a running plan."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.cluster.common.identity import describe_plan_settings
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.plans import plan_reviewer
from shardembed.cluster.coordinator.plans.planning import (
    Hardware,
    MemberPlacement,
    Planning,
    list_member_keys,
)
from shardembed.config.progress import TrainingProgress
from shardembed.planner.correction import Correction
from shardembed.planner.review import ChangeHistory, PlanReview
from shardembed.system.cancellation import Cancellation
from shardembed.telemetry.resource_usage import ResourceUsage
from shardembed.telemetry.status import StepTimes
from tests.support.planning import (
    build_access_profile,
    build_cluster,
    create_checked_plan,
    draw_workload,
)

CLUSTER = build_cluster(5, gigabits=1)
HARDWARE = Hardware(CLUSTER.link, {}, Correction())


def build_heartbeat(name, **fields):
    member = MemberRecord(agent_id=name, name=name, address=f"{name}:1", disk_id=name)
    return Heartbeat(member=member, worker_count=4, description=CLUSTER.hosts[0], **fields)


@pytest.fixture(scope="module")
def inputs():
    job, statistics = draw_workload("marketplace", 16_000_000)
    profile = build_access_profile(job, statistics, CLUSTER)
    prepared = SimpleNamespace(layouts=profile.layouts, step_count=10**6)
    host = SimpleNamespace(job=job, get_prepared_job=lambda: prepared)
    return host, profile, create_checked_plan(job, statistics, CLUSTER)


def test_returning_and_replaced_hosts_get_the_plans_before_their_losses(inputs):
    host, profile, result = inputs
    planning, keys = Planning(host), list_member_keys([*map(build_heartbeat, "abcde")])
    planning.adopt_placement(MemberPlacement(keys, CLUSTER, HARDWARE, profile.statistics, result))
    plans = []
    for names in ("acde", "ace", "acde", "axcde"):
        members = [*map(build_heartbeat, names)]
        planning.start_search(members)
        placement = planning.choose_placement(members, HARDWARE, None, None, Cancellation())
        plans.append(placement.result.plan)
    assert [plan.host_count for plan in plans] == [4, 3, 4, 5]
    assert plans[2:] == [plans[0], result.plan]


def test_new_coordinator_returns_to_the_committed_plan_with_its_members(inputs):
    host, profile, result = inputs
    manifest, planning = SimpleNamespace(plan=result.plan), Planning(host)
    state = SimpleNamespace(
        disk_ids=tuple("abcde"),
        plan_settings=describe_plan_settings(host.job),
        statistics=profile.statistics,
    )
    for names in ("acde", "abcde"):
        members = [*map(build_heartbeat, names)]
        planning.start_search(members)
        placement = planning.choose_placement(members, HARDWARE, manifest, state, Cancellation())
    assert placement.result.plan == result.plan


def measure_windows(inputs, monkeypatch, step_times, get_fields=lambda time: {}, **options):
    """Return the windows of hosts whose last link has 60 of 100 MB/s."""
    windows = []

    def run_review(_, run, *arguments):
        run(*arguments)
        end_time = time + options.get("review_seconds", 0)
        return SimpleNamespace(done=lambda: time >= end_time, result=lambda: None)

    monkeypatch.setattr(PlanReview, "add_window", lambda _, window: windows.append(window))
    monkeypatch.setattr(plan_reviewer, "start_thread", run_review)
    monkeypatch.setattr(plan_reviewer, "time", SimpleNamespace(monotonic=lambda: 0.0))
    reviewer = plan_reviewer.PlanReviewer(*inputs, Correction(), ChangeHistory())
    if options.get("is_starting"):
        reviewer.begin_generation()
    for step, time in enumerate(step_times):
        heartbeats = []
        for index, name in enumerate("abcde"):
            peers = tuple(peer for peer in range(5) if peer != index)
            rates = tuple(15_000_000 if 4 in (index, peer) else 28_333_333 for peer in peers)
            fields = {"times": StepTimes(1.0, compute_seconds=0.1)} | get_fields(time)
            usage = ResourceUsage(peers=peers, peer_bytes_per_second=rates, peer_count=4)
            usage = replace(usage, has_transfers=index == 4 and options.get("has_transfers", False))
            progress = TrainingProgress(step=step)
            fields["lookups_per_step"] = (1410, 1390, 1380, 1420, 810)[index]
            heartbeats.append(build_heartbeat(name, progress=progress, usage=usage, **fields))
        reviewer.add_heartbeats(heartbeats, [1.0] * 5, float(time))
    return windows


def test_a_window_has_the_rates_of_the_links_and_omits_a_stall(inputs, monkeypatch):
    windows = measure_windows(inputs, monkeypatch, [*range(8), *range(30, 42)])
    assert [window.step_seconds for window in windows] == [1.0, 1.0]
    assert windows[0].micro_batch_counts == (14, 14, 14, 14, 8)
    conditions = windows[0].conditions
    assert conditions.link_factors == pytest.approx(np.array([1, 1, 1, 1, 0.6]))
    assert conditions.correction.byte_factor == pytest.approx(1.25)


@pytest.mark.parametrize(
    ("options", "first_steps"),
    [
        ({}, [0, 5, 10, 15, 20, 25]),
        ({"is_starting": True}, [20, 25]),
        ({"review_seconds": 10}, [0, 18]),
        ({"has_transfers": True}, []),
    ],
)
def test_no_window_includes_a_warmup_a_search_or_a_transfer(
    inputs, monkeypatch, options, first_steps
):
    windows = measure_windows(inputs, monkeypatch, range(31), **options)
    assert [10**6 - each.remaining_step_count - each.seconds for each in windows] == first_steps


def test_no_window_is_measured_while_steps_wait_for_their_input(inputs, monkeypatch):
    times = StepTimes(1.0, read_seconds=0.5, compute_seconds=0.1)
    assert not measure_windows(inputs, monkeypatch, range(60), lambda _: {"times": times})


@pytest.mark.parametrize(("step_count", "window_count"), [(120, 0), (131, 2)])
def test_steps_during_a_commit_count_only_if_it_lasts(
    inputs, monkeypatch, step_count, window_count
):
    fields = {"is_commit_running": True}
    windows = measure_windows(inputs, monkeypatch, range(step_count), lambda _: fields)
    assert len(windows) == window_count


@pytest.mark.parametrize(("host_count", "expected_counts"), [(128, [128, 64]), (129, [16, 16])])
def test_large_cluster_measures_a_sample_of_its_hosts(inputs, host_count, expected_counts):
    host, profile, _ = inputs
    host = SimpleNamespace(**vars(host), settings=SimpleNamespace(link_bytes_per_second=None))
    plan_settings = describe_plan_settings(host.job)
    state, counts = SimpleNamespace(plan_settings=plan_settings, statistics=profile.statistics), []

    def run_command(command, result_type):
        counts.append(command.host_count)
        return ["result" if index < command.host_count else None for index in range(host_count)]

    members = [*map(build_heartbeat, map(str, range(host_count)))]
    hardware = Planning(host).measure_hardware(members, state, True, run_command)
    assert counts == expected_counts
    assert hardware.kernel_times == dict.fromkeys(map(str, range(counts[0])), "result")
