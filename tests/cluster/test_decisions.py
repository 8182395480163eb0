"""The coordinator's decision function."""

import itertools
import random
from dataclasses import replace

import pytest

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
    ProbeResult,
    RetryState,
)
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.copies import add_replication_state, build_cluster_event
from shardembed.cluster.coordinator.rules.leaving import select_released_ids
from shardembed.cluster.coordinator.rules.members import find_excluded, select_standby_ids
from shardembed.replication.state import DecommissionState, ReplicationState

POLICY = Policy(min_host_count=4, required_host_count=3)
IDS = tuple("abcd")
CLEAN_PROBE = ProbeResult(frozenset("abcde"))


def observe(names="abcd", changes=None, has_trained=True, **fields):
    agents = tuple(
        replace(
            AgentView(name, name, age_seconds=100, has_trained=has_trained),
            **(changes or {}).get(name, {}),
        )
        for name in names
    )
    return Observation("a", agents, **{"has_head": True, "term_seconds": 100.0} | fields)


def test_healthy_generation_continues_although_a_host_is_slow():
    generation = GenerationView(IDS, stalled_seconds=60)
    observation = observe(changes={"b": {"heartbeat_age_seconds": 1.9}}, generation=generation)
    assert decide_action(observation, POLICY) == decisions.Continue()


def test_next_plan_is_searched_without_a_pause_while_a_host_timeout_runs():
    generation = GenerationView(IDS, stalled_seconds=60)
    observation = observe(changes={"b": {"heartbeat_age_seconds": 3.9}}, generation=generation)
    assert decide_action(observation, POLICY) == decisions.SearchPlan(("a", "c", "d"))


@pytest.mark.parametrize(
    ("change", "expected_type"),
    [
        ({"heartbeat_age_seconds": 4.0}, decisions.Pause),
        ({"heartbeat_age_seconds": 2.0, "is_registered": False}, decisions.Pause),
        ({"is_registered": False}, decisions.Continue),
    ],
)
def test_host_is_lost_only_without_heartbeats(change, expected_type):
    observation = observe(changes={"b": change}, generation=GenerationView(IDS))
    assert isinstance(decide_action(observation, POLICY), expected_type)


def test_progress_timeout_doubles_with_each_stall():
    observation = observe(generation=GenerationView(IDS, "restoring", stalled_seconds=121))
    assert decide_action(observation, POLICY).failure.kind == "stall"
    assert decide_action(replace(observation, stall_count=1), POLICY) == decisions.Continue()


def test_root_cause_outranks_lost_connections():
    lost = ("a", Failure(kind="peer", message="reset"))
    crash = ("b", Failure(kind="host", message="crash"))
    invalid = ("c", Failure(kind="fatal", message="invalid ID", exit_status=2))
    observation = observe(generation=GenerationView(IDS, failures=(lost, crash)))
    assert decide_action(observation, POLICY) == decisions.Pause(crash[1], ("b",))
    observation = observe(generation=GenerationView(IDS, failures=(lost, crash, invalid)))
    assert decide_action(observation, POLICY) == decisions.End(2, "invalid ID")


def test_members_are_probed_before_every_generation():
    assert decide_action(observe(), POLICY) == decisions.Probe(IDS)
    assert decide_action(observe(probe=CLEAN_PROBE), POLICY) == decisions.Start(IDS, False)
    probe = replace(CLEAN_PROBE, broken_pairs=frozenset({("b", "a")}))
    assert decide_action(observe(probe=probe), POLICY) == decisions.Exclude(("b",))


@pytest.mark.parametrize("seed", range(50))
def test_remaining_members_have_no_broken_pair(seed):
    rng = random.Random(seed)
    names = [f"host-{index}" for index in range(rng.randint(2, 12))]
    isolated = rng.choice(names)
    pairs = {pair for pair in itertools.permutations(names, 2) if pair[1] == isolated}
    random_pairs = {tuple(rng.sample(names, 2)) for _ in range(rng.randint(0, 3))}
    probe = ProbeResult(frozenset(names), broken_pairs=frozenset(pairs | random_pairs))
    excluded = set(find_excluded(probe, names[:1]))
    assert all(excluded & set(pair) for pair in probe.broken_pairs)
    assert len(excluded) <= 1 + len(random_pairs)


def test_failing_host_backs_off_and_too_few_hosts_wait_until_the_timeout():
    observation = observe(changes={"b": {"is_backing_off": True}}, probe=CLEAN_PROBE)
    assert decide_action(observation, POLICY) == decisions.Start(("a", "c", "d"), False)
    observation = observe("abc", {"b": {"is_backing_off": True}}, probe=CLEAN_PROBE)
    assert isinstance(decide_action(observation, POLICY), decisions.Wait)
    assert decide_action(replace(observation, idle_seconds=1801), POLICY).exit_status == 75


def test_min_hosts_gates_only_the_first_start():
    observation = observe("abc", has_trained=False, probe=CLEAN_PROBE, ready_seconds=100)
    assert decide_action(observation, POLICY) == decisions.Start(("a", "b", "c"), True)
    assert isinstance(decide_action(replace(observation, has_head=False), POLICY), decisions.Wait)


def test_restart_waits_a_bounded_time_for_earlier_members():
    observation = observe(has_trained=False, probe=CLEAN_PROBE, previous_host_count=5)
    assert isinstance(decide_action(observation, POLICY), decisions.Wait)
    assert decide_action(replace(observation, ready_seconds=20), POLICY) == decisions.Start(
        IDS, True
    )


def test_restart_does_not_wait_for_hosts_that_the_previous_generation_lacked():
    observation = observe("abc", has_trained=False, probe=CLEAN_PROBE, previous_host_count=3)
    assert decide_action(observation, POLICY) == decisions.Start(("a", "b", "c"), True)
    without_record = replace(observation, previous_host_count=0)
    assert isinstance(decide_action(without_record, POLICY), decisions.Wait)


def test_late_host_joins_at_a_commit_unless_it_is_a_spare():
    observation = observe("abcde", {"e": {"has_trained": False}}, generation=GenerationView(IDS))
    assert decide_action(observation, POLICY) == decisions.Probe((*IDS, "e"))
    preloading = GenerationView(IDS, preloading_ids=(*IDS, "e"))
    for changes in ({"probe": CLEAN_PROBE}, {"generation": preloading}):
        decision = decide_action(replace(observation, **changes), POLICY)
        assert decision == decisions.Preload((*IDS, "e"))
    observation = replace(observation, generation=GenerationView(IDS, preloaded_ids=(*IDS, "e")))
    assert decide_action(observation, POLICY) == decisions.Probe((*IDS, "e"))
    decision = decide_action(replace(observation, probe=CLEAN_PROBE), POLICY)
    assert (type(decision), decision.stop_reason) == (decisions.Stop, None)
    assert decide_action(observation, replace(POLICY, max_host_count=4)) == decisions.Continue()


def test_spare_joins_only_below_max_hosts():
    changes = {
        "a": {"has_trained": False},
        "b": {"has_trained": False},
        "c": {"heartbeat_age_seconds": 9},
    }
    observation = observe("abcde", changes, probe=CLEAN_PROBE)
    decision = decide_action(observation, replace(POLICY, max_host_count=3))
    assert decision == decisions.Start(("a", "d", "e"), False)


def test_hosts_that_have_trained_define_the_job():
    other = {"fingerprint": "other", "has_trained": False}
    observation = observe("abc", {"a": other, "b": other}, generation=GenerationView(("c",)))
    assert decide_action(observation, POLICY) == decisions.Refuse(("a", "b"), "c")
    observation = observe(changes={"a": other}, has_trained=False)
    assert decide_action(observation, POLICY).agent_ids == ("a",)


def test_coordinator_in_a_minority_resigns():
    observation = observe(changes={name: {"heartbeat_age_seconds": 5} for name in "bcd"})
    assert isinstance(decide_action(observation, POLICY), decisions.Resign)


def test_coordinator_that_agents_are_still_connecting_to_does_not_resign():
    observation = observe(changes={"d": {"age_seconds": 1}}, unconnected_agent_count=996)
    assert isinstance(decide_action(observation, POLICY), decisions.Wait)


def test_coordinator_whose_workers_are_starting_resigns():
    changes = {"a": {"fingerprint": None, "has_trained": False}}
    decision = decide_action(observe(changes=changes, probe=CLEAN_PROBE), POLICY)
    assert isinstance(decision, decisions.Resign)


def test_signal_ends_the_job_only_if_every_live_host_has_one():
    changes = {name: {"is_leaving": True} for name in IDS}
    assert decide_action(observe(changes=changes), POLICY).stop_reason == "signal"
    changes["d"] = {"heartbeat_age_seconds": 5}
    assert isinstance(decide_action(observe(changes=changes), POLICY), decisions.Wait)
    observation = observe(changes=changes, candidate_ids=frozenset("d"))
    assert isinstance(decide_action(observation, POLICY), decisions.Resign)
    assert isinstance(decide_action(observe(""), POLICY), decisions.Wait)


def test_blocked_job_waits_for_another_agent_or_ends_if_none_can_come():
    retry_state = RetryState("files are missing", 1, frozenset(IDS), 3, is_retry_due=False)
    observation = observe(retry_state=retry_state, probe=CLEAN_PROBE)
    assert decide_action(observation, POLICY) == decisions.Wait("files are missing")
    fixed_policy = replace(POLICY, fixed_agent_count=4)
    assert decide_action(observation, fixed_policy) == decisions.End(1, "files are missing")
    observation = observe(
        "abcde", {"e": {"worker_count": 0}}, retry_state=retry_state, probe=CLEAN_PROBE
    )
    assert decide_action(observation, POLICY) == decisions.Start(IDS, False)


def test_generation_waits_until_agents_stop_connecting():
    def decide(age_seconds):
        changes = {"d": {"age_seconds": age_seconds}}
        return decide_action(
            observe(changes=changes, unconnected_agent_count=1, probe=CLEAN_PROBE), POLICY
        )

    assert isinstance(decide(1), decisions.Wait)
    assert isinstance(decide(3), decisions.Start)


@pytest.mark.parametrize(
    ("commit_members", "expected_members"), [("", "bcd"), ("bcde", "bcde"), ("abde", "bde")]
)
def test_dedicated_coordinator_gets_no_shards_and_no_member_becomes_a_standby(
    commit_members, expected_members
):
    changes = {name: {"is_commit_member": True} for name in commit_members}
    observation = observe("abcde", changes, probe=CLEAN_PROBE)
    policy = replace(POLICY, coordinator_host_count=2)
    assert decide_action(observation, policy) == decisions.Start(tuple(expected_members), False)
    running = replace(observation, generation=GenerationView(tuple(expected_members)))
    assert decide_action(running, policy) == decisions.Continue()
    assert set(select_standby_ids(running, policy)) == set("bcde") - set(expected_members)
    if commit_members:  # The standbys stay between generations.
        assert select_standby_ids(observation, policy) == select_standby_ids(running, policy)


def test_recovery_waits_a_bounded_time_for_a_restarted_member():
    change = {"is_commit_member": True, "has_trained": False, "fingerprint": None, "age_seconds": 1}
    observation = observe(changes={"b": change}, probe=CLEAN_PROBE)
    planning = replace(
        observation, generation=GenerationView(tuple("acd"), "planning", age_seconds=2)
    )
    assert isinstance(decide_action(planning, POLICY), decisions.Pause)
    assert isinstance(decide_action(observation, POLICY), decisions.Wait)
    assert decide_action(replace(planning, idle_seconds=20), POLICY) == decisions.Continue()
    assert decide_action(replace(observation, idle_seconds=20), POLICY).agent_ids == tuple("acd")


def observe_leaving(leaving_names, seconds=1.0, **fields):
    changes = {name: {"is_leaving": True, "leaving_seconds": seconds} for name in leaving_names}
    return observe("abcde", changes, probe=CLEAN_PROBE, **fields)


def add_removable_ids(observation, policy=POLICY):
    state = ReplicationState(build_cluster_event(observation, policy, ()), observation.decommission)
    return add_replication_state(observation, state)


def list_released(observation):
    observation = add_removable_ids(observation)
    return "".join(
        sorted(select_released_ids(observation, POLICY, decide_action(observation, POLICY)))
    )


def test_decommission_precedes_a_start_and_a_stop_and_releases_only_after_success():
    expected = decisions.Decommission()
    assert decide_action(observe_leaving("de"), POLICY) == expected
    assert decide_action(observe_leaving("de", is_stop_requested=True), POLICY) == expected
    finished = DecommissionState(frozenset("cde"), frozenset("ab"))
    assert list_released(observe_leaving("cde", decommission=finished)) == "cde"
    for decommission in (
        None,
        replace(finished, is_running=True),
        replace(finished, error_message="no space"),
        replace(finished, leaving_ids=frozenset("de"), remaining_ids=frozenset("abc")),
        replace(finished, remaining_ids=frozenset("abf")),
    ):
        assert list_released(observe_leaving("cde", 100, decommission=decommission)) == ""


def test_leaving_host_stays_a_bounded_time_for_the_repair():
    decommission = DecommissionState(frozenset("e"), frozenset(IDS))
    fields = {"decommission": decommission, "generation": GenerationView(IDS, is_redundant=False)}
    assert decide_action(observe_leaving("e", **fields), POLICY) == decisions.Continue()
    assert list_released(observe_leaving("e", **fields)) == ""
    assert list_released(observe_leaving("e", 21, **fields)) == "e"
    assert list_released(observe_leaving("e", transfer_seconds=10, **fields)) == "e"
    assert list_released(observe_leaving("e", generation=GenerationView(IDS))) == "e"
    assert list_released(observe_leaving("de", 21, generation=GenerationView(IDS))) == ""


@pytest.mark.parametrize("phase", ["planning", "restoring", "evaluating", "exporting"])
def test_signal_waits_for_no_phase_without_uncommitted_steps(phase):
    observation = observe_leaving("d", generation=GenerationView(IDS, phase))
    assert isinstance(decide_action(observation, POLICY), decisions.Pause)


def test_signal_to_all_running_hosts_waits_a_bounded_time_for_an_absent_member():
    for seconds, expected_type in ((1, decisions.Wait), (21, decisions.End)):
        observation = observe_leaving("abcde", seconds, committed_host_count=6)
        assert isinstance(decide_action(observation, POLICY), expected_type)
    exited = AgentView("f", "f", heartbeat_age_seconds=30, is_leaving=True, leaving_seconds=1)
    observation = observe_leaving("abcde", 21, committed_host_count=7)
    observation = replace(observation, agents=(*observation.agents, exited))
    assert isinstance(decide_action(observation, POLICY), decisions.End)


@pytest.mark.parametrize(
    ("is_port_open", "names", "expected_seconds"),
    [(True, "abcd", 50), (True, "abcde", 40), (None, "abcd", 12.5), (False, "abcd", 4)],
)
def test_silent_member_is_awaited_at_most_as_long_as_its_replacement_would_take(
    is_port_open, names, expected_seconds
):
    def decide(age_seconds, **changes):
        changes["b"] = {"heartbeat_age_seconds": age_seconds, "is_port_open": is_port_open}
        generation = GenerationView(IDS, replay_seconds=20)
        observation = observe(names, changes, generation=generation, transfer_seconds=10)
        return decide_action(observation, POLICY)

    expected_type = decisions.Preload if "e" in names else decisions.SearchPlan
    assert isinstance(decide(expected_seconds - 0.1), expected_type)
    assert isinstance(decide(expected_seconds), decisions.Pause)
    assert isinstance(decide(4, c={"is_leaving": True}), decisions.Pause)


@pytest.mark.parametrize(("is_port_open", "expected_seconds"), [(True, 60), (None, 15)])
def test_wait_for_a_silent_member_is_bounded(is_port_open, expected_seconds):
    changes = {"b": {"heartbeat_age_seconds": expected_seconds, "is_port_open": is_port_open}}
    observation = observe(changes=changes, generation=GenerationView(IDS, replay_seconds=600))
    assert isinstance(decide_action(observation, POLICY), decisions.Pause)


def test_returned_member_ends_a_generation_only_while_that_is_cheaper():
    def decide(replay_seconds, absence_seconds=10, **change):
        change |= {"is_commit_member": True, "returned_seconds": 1}
        generation = GenerationView(tuple("acd"), replay_seconds=replay_seconds, age_seconds=9)
        fields = {"transfer_seconds": 10, "absence_seconds": absence_seconds}
        return decide_action(
            observe(changes={"b": change}, generation=generation, **fields), POLICY
        )

    assert isinstance(decide(5), decisions.Pause)
    for decision in (decide(20), decide(5, absence_seconds=50), decide(5, is_unreachable=True)):
        assert not isinstance(decision, decisions.Pause)


@pytest.mark.parametrize(("phase", "is_paused"), [("restoring", True), ("training", False)])
def test_member_that_returns_after_a_signal_causes_no_replay(phase, is_paused):
    changes = {
        "b": {"is_commit_member": True, "has_trained": False, "age_seconds": 1},
        "e": {"is_commit_member": True, "is_leaving": True, "heartbeat_age_seconds": 600},
    }
    generation = GenerationView(tuple("acd"), phase, age_seconds=9)
    observation = observe("abcde", changes, generation=generation, transfer_seconds=10)
    assert isinstance(decide_action(observation, POLICY), decisions.Pause) == is_paused


def test_survivors_keep_their_indices_and_a_spare_takes_the_lost_one():
    changes = {name: {"commit_index": index} for index, name in enumerate("dbca")}
    changes["b"] |= {"heartbeat_age_seconds": 9}
    observation = observe("abcde", changes, probe=CLEAN_PROBE, committed_host_count=4)
    assert decide_action(observation, POLICY).agent_ids == tuple("deca")
