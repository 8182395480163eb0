"""The detection of stragglers, and the coordinator's decisions about them."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import structs

from shardembed.cluster.common.clock import ProcessClock
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.straggler_monitor import StragglerMonitor
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
)
from shardembed.cluster.coordinator.plans.link_rates import estimate_link_rates
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.members import select_members
from shardembed.cluster.coordinator.stragglers.straggler_detection import (
    HostLoad,
    SlowdownMeasurement,
    compute_link_slowdowns,
    measure_slowdowns,
)
from shardembed.cluster.coordinator.stragglers.straggler_tracker import (
    MIN_PENALTY_SECONDS,
    ChangeConditions,
    StragglerTracker,
)
from shardembed.config.progress import TrainingProgress
from shardembed.planner.cluster import HostDescription
from shardembed.telemetry.resource_usage import ResourceUsage, Straggler
from shardembed.telemetry.status import StepTimes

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


MEMBERS = [structs.replace(HEARTBEAT.member, agent_id=name, name=name) for name in "abcd"]


def find_suspects(loads):
    measurements = measure_slowdowns(loads)
    return {m.host_index: (m.resource, m.slowdown) for m in measurements if m.is_suspect}


def build_load(**usage):
    return HostLoad(structs.replace(HEALTHY_USAGE, **usage))


@pytest.mark.parametrize(
    ("load", "resource", "slowdown"),
    [
        (build_load(task_fraction=0.9), "cpu", 3),
        (build_load(steal_fraction=0.56, steal_slowdown=2.75), "cpu", 2.75),
        (build_load(task_fraction=0.9, steal_fraction=0.5, steal_slowdown=2), "cpu", 3),
        (build_load(task_fraction=0.675)._replace(sample_factor=2 / 3), "cpu", 3),
        (build_load(task_fraction=0.6)._replace(speed_factor=0.625), "cpu", 3.2),
        (build_load(task_fraction=0.9, median_bytes_per_second=1e7), "cpu", 3),
        (build_load(median_bytes_per_second=2.5e7), "link", 4),
        (build_load(median_bytes_per_second=1e7)._replace(is_committing=True), "link", 10),
        (build_load(disk_fraction=1.0, disk_bytes_per_second=1e6), "disk", 200),
        (build_load()._replace(read_fraction=0.8), "input", 1000),
    ],
)
def test_the_degraded_resource_is_named(load, resource, slowdown):
    suspects = find_suspects([build_load(), load, build_load(), build_load()])
    assert suspects == {1: (resource, pytest.approx(slowdown))}


def test_host_without_a_usage_sample_makes_neither_link_of_two_hosts_slow():
    peer = build_load(connection_count=1, slowest_peer=0, slowest_fraction=0.9)
    assert max(compute_link_slowdowns([HostLoad(ResourceUsage()), peer]).values(), default=0) <= 1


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
        build_load(median_bytes_per_second=2.5e7)._replace(is_committing=True),
        build_load(median_bytes_per_second=2.5e7, has_transfers=True),
    ],
)
def test_more_work_or_an_idle_resource_is_not_suspect(load):
    assert find_suspects([load, build_load(), build_load(), build_load()]) == {}


def test_hosts_with_samples_are_not_compared_with_hosts_without():
    idle = build_load(task_fraction=0.05)._replace(dense_seconds=0.0)
    assert find_suspects([build_load(task_fraction=0.9), idle, idle, idle]) == {}


@pytest.mark.parametrize("dense_seconds", [0.0, 0.25])
@pytest.mark.parametrize("slow_direction", [None, "outgoing", "incoming"])
def test_link_of_a_host_with_few_samples_is_suspect_only_if_it_is_busy_longer(
    dense_seconds, slow_direction
):
    """The rates are those of five hosts with equal links, of which the last had no micro-batch."""
    fraction = 0.1 if slow_direction else 0.34
    incoming_fraction = 0.8 if slow_direction == "incoming" else fraction
    sender = build_load(
        connection_count=4,
        link_fraction=3 * fraction + incoming_fraction,
        median_bytes_per_second=2.3e6,
        slowest_bytes_per_second=2e5 / incoming_fraction * fraction / 0.34,
        slowest_fraction=incoming_fraction,
        slowest_peer=4,
    )
    outgoing_fraction = 0.8 if slow_direction == "outgoing" else fraction
    server = build_load(
        connection_count=4, link_fraction=4 * outgoing_fraction, median_bytes_per_second=2.6e5
    )._replace(dense_seconds=dense_seconds)
    expected = {4: ("link", pytest.approx(8))} if slow_direction else {}
    assert find_suspects([*[sender] * 4, server]) == expected


def test_a_cpu_is_suspect_only_while_some_cpu_delays_the_steps():
    load = build_load(task_fraction=0.4)
    assert find_suspects([load, *[build_load(task_fraction=0.2)] * 3]) == {0: ("cpu", 2)}
    assert find_suspects([build_load(task_fraction=f) for f in (0.12, 0.04, 0.04)]) == {}
    loads = [build_load(task_fraction=f) for f in (0.4, 0.12, 0.04, 0.04, 0.04)]
    assert find_suspects(loads) == {0: ("cpu", 10), 1: ("cpu", 3)}


def test_a_stall_of_all_disks_names_no_host():
    assert find_suspects([build_load(disk_fraction=1.0)] * 4) == {}


def observe_loads(usage, get_step):
    """Return the stragglers after a minute in which host "a" reports `usage`."""
    return observe_usages(dict.fromkeys("abcd", HEALTHY_USAGE) | {"a": usage}, get_step)


def observe_usages(usages, get_step, route="host"):
    """Return the stragglers after a minute. `usages` has each member's usage by name."""
    tracker = run_monitor(usages, get_step, route)
    return [(each.name, each.resource) for each in tracker.list_stragglers()]


def run_monitor(
    usages,
    get_step,
    route="host",
    restore_seconds=0,
    step_count=10**6,
    spares=(),
    changed_bytes=0,
    disk_bytes=None,
):
    plan = SimpleNamespace(embedding_tables=[SimpleNamespace(route=route)], excluded_relays=())
    tracker = StragglerTracker()
    straggler_monitor = StragglerMonitor(tracker, SimpleNamespace(append=lambda event: None))
    estimate = SimpleNamespace(embedding_seconds=1.0, dense_seconds=1.0, lookup_count=0.0)
    estimate.disk_bytes = 10**9
    for second in range(-restore_seconds, 60):
        heartbeats = [
            structs.replace(
                HEARTBEAT,
                member=structs.replace(HEARTBEAT.member, agent_id=name, name=name, address=name),
                description=HostDescription(1, disk_bytes=disk_bytes),
                progress=TrainingProgress(step=get_step(second)),
                usage=usage,
                times=StepTimes(step_seconds=1.0),
                unconfirmed_bytes=changed_bytes,
            )
            for name, usage in usages.items()
        ]
        generation_monitor = SimpleNamespace(
            state=SimpleNamespace(
                phase="training" if second >= 0 else "restoring",
                start_step=0,
                estimate=SimpleNamespace(hosts=[estimate] * len(usages), step_seconds=1.0),
                transfer_seconds=1.0,
                link_bytes_per_second=40e6,
            ),
            driver=SimpleNamespace(agent_ids=tuple(usages)),
            get_heartbeats=heartbeats.copy,
            planning=SimpleNamespace(
                review_steps=lambda *_: None,
                get_descriptions=lambda: [HostDescription(1)] * len(usages),
                get_plan=lambda: plan,
                get_step_count=lambda: step_count,
            ),
        )
        straggler_monitor.check_generation(generation_monitor, spares, float(second))
    return tracker


@pytest.mark.parametrize(
    ("changed_bytes", "disk_bytes", "expected"),
    [(10**8, 2 * 10**9, {"b": 1.6, "d": 4.0}), (10**6, None, {}), (10**8, 12 * 10**8, {})],
)
def test_slow_receivers_are_published_for_large_commits_and_disks_with_free_space(
    changed_bytes, disk_bytes, expected
):
    usages = dict.fromkeys("abcdef", HEALTHY_USAGE)
    usages["b"] = structs.replace(HEALTHY_USAGE, steal_slowdown=1.6)
    usages["c"] = structs.replace(HEALTHY_USAGE, task_fraction=0.6, steal_slowdown=1.3)
    usages["d"] = structs.replace(HEALTHY_USAGE, median_bytes_per_second=2.5e7)
    tracker = run_monitor(usages, int, changed_bytes=changed_bytes, disk_bytes=disk_bytes)
    assert tracker.receiver_slowdowns == expected


@pytest.mark.parametrize(
    ("restore_seconds", "changed_bytes", "step_count", "is_replaced"),
    [
        (1, 0, 70, True),
        (20, 0, 70, False),
        (20, 0, 10**6, True),
        (50, 0, 10**6, False),
        (1, 200e6, 100, False),
        (1, 200e6, 10**6, True),
    ],
)
def test_a_replacement_must_repay_the_start_and_the_commit(
    restore_seconds, changed_bytes, step_count, is_replaced
):
    usages = dict.fromkeys("abcd", structs.replace(HEALTHY_USAGE, task_fraction=0.2))
    usages["a"] = structs.replace(HEALTHY_USAGE, task_fraction=0.8)  # It costs 0.6 s per step.
    spares = [(structs.replace(HEARTBEAT.member, agent_id="e"), 1.0)]
    tracker = run_monitor(
        usages, lambda second: second, "host", restore_seconds, step_count, spares, changed_bytes
    )
    assert any(each.is_replaceable for each in tracker.penalized.values()) == is_replaced


@pytest.mark.parametrize(
    ("route", "host_index", "slow_direction", "is_straggler"),
    [
        ("grid", 15, None, False),
        ("grid", 16, None, False),
        ("grid", 16, "incoming", True),
        ("grid", 16, "outgoing", True),
        ("grid", 14, None, True),
        ("host", 16, None, True),
    ],
)
def test_link_in_an_incomplete_grid_row_is_suspect_only_if_it_is_busy_longer(
    route, host_index, slow_direction, is_straggler
):
    """The rates are those of 17 hosts with equal links. Hosts 7 to 9 send small messages."""
    fraction = 0.1 if slow_direction else 0.34
    incoming_fraction = 0.8 if slow_direction == "incoming" else fraction
    outgoing_fraction = 0.8 if slow_direction == "outgoing" else fraction
    usage = structs.replace(
        HEALTHY_USAGE,
        connection_count=7,
        link_fraction=7 * fraction,
        median_bytes_per_second=4.5e5,
        slowest_bytes_per_second=3.5e5,
        slowest_fraction=fraction,
    )
    sender = structs.replace(
        usage,
        link_fraction=6 * fraction + incoming_fraction,
        slowest_bytes_per_second=9e4 * fraction / incoming_fraction,
        slowest_fraction=incoming_fraction,
        slowest_peer=host_index,
    )
    usages = {str(index): sender if index in (7, 8, 9) else usage for index in range(17)}
    usages[str(host_index)] = structs.replace(
        usage,
        connection_count=3,
        link_fraction=3 * outgoing_fraction,
        median_bytes_per_second=6e5 * fraction / outgoing_fraction,
    )
    expected = [(str(host_index), "link")] if is_straggler else []
    assert observe_usages(usages, lambda second: second, route) == expected


@pytest.mark.parametrize(
    ("load", "resource"),
    [
        (build_load(task_fraction=0.9), "cpu"),
        (build_load(median_bytes_per_second=1e7), "link"),
        (build_load(disk_fraction=1.0, disk_bytes_per_second=1e6), "disk"),
    ],
)
def test_only_a_disk_is_named_while_no_step_finishes(load, resource):
    assert observe_loads(load.usage, lambda second: second) == [("a", resource)]
    expected = [("a", "disk")] if resource == "disk" else []
    assert observe_loads(load.usage, lambda second: 0) == expected
    assert observe_loads(load.usage, lambda second: 1 + second // 59) == expected
    assert observe_loads(load.usage, lambda second: 1 + second // 20) == [("a", resource)]


@pytest.mark.parametrize("slow_direction", ["sent", "received"])
def test_link_rates_are_the_sums_of_the_rates_of_busy_connections(slow_direction):
    """Host 4 has 60% of a link of 120 bytes per second in one direction."""
    rates = np.full((5, 5), 30)
    rates[4, :] = 18
    rates[:4, :4] = 34
    rates = rates if slow_direction == "sent" else rates.T
    usages = [
        ResourceUsage(
            peers=tuple(np.delete(np.arange(5), host).tolist()),
            peer_bytes_per_second=tuple(np.delete(rates[host], host).tolist()),
            peer_count=4,
        )
        for host in range(5)
    ]
    assert estimate_link_rates(usages).tolist() == [120, 120, 120, 120, 72]


def record_seconds(tracker, resource, slowdown, second_count):
    measurements = [SlowdownMeasurement(1, resource, slowdown, 1.0)] if slowdown > 1 else []
    for _ in range(second_count):
        tracker.record_measurements(MEMBERS, measurements, 1.0)
        tracker.penalize_hosts(MEMBERS, ChangeConditions(), unix_time=0.0)


def test_short_disturbances_are_never_reported():
    tracker = StragglerTracker()
    for _ in range(200):
        record_seconds(tracker, "link", 1000, 3)
        assert not tracker.list_stragglers()
        record_seconds(tracker, "link", 1, 15)


def test_a_moderately_slow_link_is_penalized_only_after_a_minute():
    tracker = StragglerTracker()
    record_seconds(tracker, "link", 4.5, 59)
    assert [each.name for each in tracker.list_stragglers()] == ["b"] and not tracker.penalized
    record_seconds(tracker, "link", 4.5, 1)
    assert list(tracker.penalized) == ["b"]


def test_the_penalty_survives_a_coordinator_and_doubles_when_it_recurs():
    tracker = StragglerTracker()
    record_seconds(tracker, "link", 10, 9)
    assert [each.name for each in tracker.list_stragglers()] == ["b"] and not tracker.penalized
    record_seconds(tracker, "link", 10, 1)
    tracker = StragglerTracker(tracker.list_stragglers())
    assert tracker.penalized["b"].expiry_time == MIN_PENALTY_SECONDS
    tracker.remove_expired(MIN_PENALTY_SECONDS)
    assert not tracker.list_stragglers()
    record_seconds(tracker, "link", 10, 10)
    assert tracker.penalized["b"].expiry_time == 2 * MIN_PENALTY_SECONDS


def test_a_retained_cpu_gets_a_lower_speed_when_it_slows_down_further():
    tracker = StragglerTracker()
    record_seconds(tracker, "cpu", 1.6, 200)
    assert not tracker.penalized["b"].is_degraded
    assert tracker.get_speed_factor("b") == pytest.approx(1 / 1.6, abs=0.01)
    record_seconds(tracker, "cpu", 3.2, 60)
    assert tracker.penalized["b"].is_retained
    assert tracker.get_speed_factor("b") < 1 / 2.3
    assert tracker.get_mean_speed("b") == pytest.approx(1 / 3.2, abs=0.01)


def test_the_slowest_hosts_become_the_spares_at_a_launch():
    heartbeats = [
        structs.replace(HEARTBEAT, member=member, cpu_probe_seconds=seconds)
        for member, seconds in zip(MEMBERS, (3.0, 1.2, 1.0, 0.0), strict=True)
    ]
    slowdowns = StragglerTracker().estimate_slowdowns(heartbeats)
    agents = tuple(AgentView(name, name, cpu_slowdown=slowdowns[name]) for name in "abcd")
    for host_count, expected in ((3, "bcd"), (2, "bc")):
        policy = Policy(max_host_count=host_count)
        assert select_members(Observation("a", agents), policy, agents) == tuple(expected)


def test_an_agent_with_a_slow_start_becomes_the_spare_but_is_not_penalized():
    registry = AgentRegistry(ProcessClock())
    for member, seconds in zip(MEMBERS, (9.0, 25.0, 8.0, 11.0), strict=True):
        beat = structs.replace(
            HEARTBEAT, member=structs.replace(member, disk_id=member.name), start_seconds=seconds
        )
        registry.record_heartbeat(beat, 0.0)
    agents = registry.build_views("abcd", {}, 0.0)
    assert [agent.cpu_slowdown for agent in agents] == [1.0] * 4
    for host_count, expected in ((4, "abcd"), (3, "acd"), (2, "ac")):
        policy = Policy(max_host_count=host_count)
        assert select_members(Observation("a", agents), policy, agents) == tuple(expected)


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
        ("abcde", 4, {"resource": "cpu", "slowdown": 1.6}, None),
        ("abcde", 4, {"resource": "cpu", "is_retained": True}, None),
        ("abcd", 4, {"resource": "cpu"}, None),
        ("abcd", 4, {"resource": "cpu", "slowdown": 9}, "bcd"),
        ("abcdefgh", 8, {"resource": "cpu"}, "bcdefgh"),
        ("abcdefgh", 8, {"resource": "cpu", "slowdown": 2.5}, None),
        ("abcd", 4, {"resource": "link"}, "bcd"),
        ("abcd", 3, {"resource": "disk"}, "bcd"),
        ("abc", 3, {"resource": "link"}, None),
        ("abcd", 4, {"resource": "link", "is_required": True}, None),
    ],
)
def test_members_after_a_straggler(names, member_count, fields, expected_names):
    observation = build_observation(names, member_count, fields)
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


@pytest.mark.parametrize(
    ("names", "resource", "preloaded_names", "expected_type"),
    [
        ("abcde", "cpu", "", decisions.Preload),
        ("abcde", "cpu", "bcde", decisions.Stop),
        ("abcde", "link", "", decisions.Stop),
        ("abcd", "cpu", "", decisions.Stop),
    ],
)
def test_a_spare_preloads_before_it_replaces_a_cpu(names, resource, preloaded_names, expected_type):
    observation = build_observation(
        names,
        4,
        {"resource": resource, "slowdown": 9},
        planned_ids=tuple(names[1:]),
        preloaded_ids=tuple(preloaded_names),
    )
    assert isinstance(decide_action(observation, Policy(max_host_count=4)), expected_type)


def test_a_better_plan_does_not_wait_for_a_slow_disk():
    observation = build_observation("abc", 3, {"resource": "disk"}, has_proposal=True)
    assert decide_action(observation, Policy()) == decisions.Continue()


def test_a_coordinator_with_a_slow_link_resigns():
    observation = replace(build_observation("abcd", 4, {"resource": "link"}), generation=None)
    assert isinstance(decide_action(observation, Policy()), decisions.Resign)


@pytest.mark.parametrize(
    ("agent_count", "micro_batch_count", "expected_count"),
    [(493, 488, 490), (490, 488, 488), (489, 488, 488), (488, 488, 485), (489, 48800, 486)],
)
def test_standbys_train_if_that_avoids_an_extra_micro_batch(
    agent_count, micro_batch_count, expected_count
):
    agents = tuple(AgentView(str(index), str(index)) for index in range(agent_count))
    policy = Policy(coordinator_host_count=3, micro_batch_count=micro_batch_count)
    agent_ids = select_members(Observation("0", agents), policy, agents)
    assert len(agent_ids) == expected_count and "0" not in agent_ids


@pytest.mark.parametrize("max_host_count", [None, 15])
@pytest.mark.parametrize("slowdown", [2.2, 9.0])
def test_dedicated_coordinator_does_not_take_the_shards_of_a_straggler(max_host_count, slowdown):
    agents = [AgentView(str(index), str(index)) for index in range(16)]
    for index in (3, 4):
        straggler = Straggler(agent_id=str(index), name="", resource="cpu", slowdown=slowdown)
        agents[index] = replace(agents[index], straggler=straggler)
    policy = Policy(coordinator_host_count=1, max_host_count=max_host_count)
    agent_ids = select_members(Observation("0", tuple(agents)), policy, agents)
    # Without a spare, only a much slower host is removed.
    removed_ids = {"3", "4"} if slowdown == 9 else set()
    assert set(agent_ids) == {agent.agent_id for agent in agents[1:]} - removed_ids
