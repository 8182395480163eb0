"""The detection of stragglers, and the coordinator's decisions about them."""

from dataclasses import replace

import pytest
from msgspec import structs

from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
)
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.straggler_detection import HostLoad, Suspicion, find_suspects
from shardembed.cluster.coordinator.straggler_tracker import MIN_PENALTY_SECONDS, StragglerTracker
from shardembed.planner.cluster import HostDescription
from shardembed.telemetry.resource_usage import ResourceUsage, Straggler

HEALTHY_USAGE = ResourceUsage(
    task_fraction=0.3,
    usual_disk_bytes_per_second=2e8,
    connection_count=3,
    link_fraction=0.9,
    median_bytes_per_second=1e8,
    slowest_bytes_per_second=8e7,
)
HEARTBEAT = Heartbeat(
    member=MemberRecord(agent_id="b", name="b", address="b:1", disk_id="b"),
    worker_count=1,
    description=HostDescription(1),
)


def build_load(**usage):
    return HostLoad(structs.replace(HEALTHY_USAGE, **usage))


@pytest.mark.parametrize(
    ("load", "resource", "slowdown"),
    [
        (build_load(task_fraction=0.9), "cpu", 3),
        (build_load(task_fraction=0.9, median_bytes_per_second=1e7), "cpu", 3),
        (build_load(median_bytes_per_second=1e7), "link", 10),
        (build_load(disk_fraction=1.0, disk_bytes_per_second=1e6), "disk", 200),
        (build_load()._replace(read_fraction=0.8), "input", 1000),
    ],
)
def test_the_degraded_resource_is_named(load, resource, slowdown):
    suspects = find_suspects([build_load(), load, build_load(), build_load()])
    assert suspects == {1: (resource, pytest.approx(slowdown))}


def test_a_host_that_only_receives_slowly_is_named_instead_of_its_peers():
    sender = build_load(slowest_peer=2, slowest_bytes_per_second=1e7, slowest_fraction=0.3)
    assert find_suspects([sender, sender, build_load(), sender]) == {2: ("link", 10)}
    assert find_suspects([sender, build_load(), build_load(), build_load()]) == {}


@pytest.mark.parametrize(
    "load",
    [
        build_load(task_fraction=0.9)._replace(embedding_seconds=3.0),
        build_load(task_fraction=0.6)._replace(dense_seconds=2.0),
        build_load(task_fraction=0.9, agent_cpu_fraction=0.7),
        build_load(link_fraction=0.1, median_bytes_per_second=1e6),
        build_load(disk_fraction=1.0, disk_bytes_per_second=1.5e8),
    ],
)
def test_more_work_or_an_idle_resource_is_not_suspect(load):
    assert find_suspects([load, build_load(), build_load(), build_load()]) == {}


def test_hosts_with_samples_are_not_compared_with_hosts_without():
    idle = build_load(task_fraction=0.05)._replace(dense_seconds=0.0)
    assert find_suspects([build_load(task_fraction=0.9), idle, idle, idle]) == {}


def test_only_a_large_slowdown_is_suspect_on_a_mostly_idle_cpu():
    load = build_load(task_fraction=0.4)
    assert find_suspects([load, *[build_load(task_fraction=0.2)] * 3]) == {}
    assert find_suspects([load, *[build_load(task_fraction=0.04)] * 3]) == {0: ("cpu", 10)}


def test_a_stall_of_all_disks_names_no_host():
    assert find_suspects([build_load(disk_fraction=1.0)] * 4) == {}


def record_seconds(tracker, suspicion, second_count, heartbeat=HEARTBEAT):
    for _ in range(second_count):
        tracker.record_suspects([(heartbeat, suspicion)] if suspicion else [], 1.0, unix_time=0.0)


def test_short_disturbances_are_never_reported():
    tracker = StragglerTracker()
    for _ in range(200):
        record_seconds(tracker, Suspicion("link", 1000), 3)
        assert not tracker.list_stragglers()
        record_seconds(tracker, None, 15)


def test_the_penalty_survives_a_coordinator_and_doubles_when_it_recurs():
    tracker = StragglerTracker()
    record_seconds(tracker, Suspicion("link", 10), 9)
    assert [each.name for each in tracker.list_stragglers()] == ["b"] and not tracker.penalized
    record_seconds(tracker, Suspicion("link", 10), 1)
    tracker = StragglerTracker(tracker.list_stragglers())
    assert tracker.penalized["b"].expiry_time == MIN_PENALTY_SECONDS
    tracker.remove_expired(MIN_PENALTY_SECONDS)
    assert not tracker.list_stragglers()
    record_seconds(tracker, Suspicion("link", 10), 10)
    assert tracker.penalized["b"].expiry_time == 2 * MIN_PENALTY_SECONDS


def test_a_cpu_speed_is_relative_to_the_running_plan():
    tracker = StragglerTracker()
    record_seconds(tracker, Suspicion("cpu", 1.6), 200)
    assert tracker.has_other_speeds([HEARTBEAT]) and not tracker.penalized["b"].is_degraded
    planned = tracker.add_speed_factor(HEARTBEAT)
    assert planned.description.speed_factor == pytest.approx(1 / 1.6, abs=0.01)
    record_seconds(tracker, Suspicion("cpu", 2), 40, planned)
    assert tracker.get_speed_factor("b") == pytest.approx(1 / 3.2, abs=0.01)


def build_observation(names, member_count, straggler_fields, **generation_fields):
    straggler = Straggler(agent_id="a", name="a", **{"slowdown": 3.0} | straggler_fields)
    agents = tuple(
        AgentView(name, name, has_trained=True, straggler=straggler if name == "a" else None)
        for name in names
    )
    generation = GenerationView(tuple(names[:member_count]), **generation_fields)
    return Observation("a", agents, generation=generation, has_head=True)


@pytest.mark.parametrize(
    ("names", "member_count", "fields", "expected_names"),
    [
        ("abcde", 4, {"resource": "cpu"}, "bcde"),
        ("abcde", 4, {"resource": "cpu", "slowdown": 1.6}, "abcd"),
        ("abcd", 4, {"resource": "cpu"}, "abcd"),
        ("abcd", 4, {"resource": "cpu", "slowdown": 9}, "bcd"),
        ("abcdefgh", 8, {"resource": "cpu"}, "bcdefgh"),
        ("abcd", 4, {"resource": "link"}, "bcd"),
        ("abcd", 3, {"resource": "disk"}, "bcd"),
        ("abc", 3, {"resource": "link"}, None),
        ("abcd", 4, {"resource": "link", "is_required": True}, None),
    ],
)
def test_members_after_a_straggler(names, member_count, fields, expected_names):
    is_cpu = fields["resource"] == "cpu"
    observation = build_observation(names, member_count, fields, has_outdated_speeds=is_cpu)
    expected = (
        decisions.SearchPlan(tuple(expected_names)) if expected_names else decisions.Continue()
    )
    assert decide_action(observation, Policy(max_host_count=member_count)) == expected


@pytest.mark.parametrize(
    ("resource", "stopping_seconds", "expected_type"),
    [
        ("disk", 0, decisions.Stop),
        ("disk", 9, decisions.Continue),
        ("disk", 11, decisions.Pause),
        ("cpu", 100, decisions.Continue),
    ],
)
def test_a_commit_with_a_straggler_has_a_timeout(resource, stopping_seconds, expected_type):
    observation = build_observation(
        "abcde",
        4,
        {"resource": resource},
        planned_ids=tuple("bcde"),
        is_stopping=stopping_seconds > 0,
        stopping_seconds=stopping_seconds,
        uncommitted_seconds=40,
    )
    policy = Policy(max_host_count=4)
    assert isinstance(decide_action(observation, policy), expected_type)
    stopping = replace(observation, is_stop_requested=True)
    assert not isinstance(decide_action(stopping, policy), decisions.Pause)


def test_a_better_plan_does_not_wait_for_a_slow_disk():
    observation = build_observation("abc", 3, {"resource": "disk"}, has_proposal=True)
    assert decide_action(observation, Policy()) == decisions.Continue()


def test_a_coordinator_with_a_slow_link_resigns():
    observation = replace(build_observation("abcd", 4, {"resource": "link"}), generation=None)
    assert isinstance(decide_action(observation, Policy()), decisions.Resign)
