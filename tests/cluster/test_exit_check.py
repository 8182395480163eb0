"""No way of ending a job or an agent lets a leaving host exit with the last copy of a file."""

import threading
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent.departure import Departure, is_head_at_url
from shardembed.cluster.common.job_metadata import JobState, MemberRecord
from shardembed.cluster.common.messages import AgedMember, Failure, Heartbeat
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.hosts import silent_agents
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.observation import (
    GenerationView,
    Observation,
    RetryState,
    SilentAgent,
)
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.state import CoordinatorState
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot
from shardembed.replication.state import DecommissionState
from shardembed.telemetry.outcome import Outcome
from tests.cluster.test_decisions import POLICY, list_released, observe, observe_leaving
from tests.support.checkpoints import CheckpointCluster, build_job

FINISHED = DecommissionState(frozenset("cde"), frozenset("ab"))
RETRY_STATE = RetryState("a worker crashed", None, frozenset("abcde"), 1, True)
ENDS = {
    "stop": {"is_stop_requested": True},
    "wait timeout": {"idle_seconds": 5000},
    "outcome": {"has_outcome": True},
}


def decide(leaving_names, seconds=5000, **fields):
    return decide_action(observe_leaving(leaving_names, seconds, **fields), POLICY)


def is_end(decision):
    return isinstance(decision, decisions.End | decisions.PublishOutcome)


@pytest.mark.parametrize("end", ENDS)
def test_job_ends_only_after_the_decommission(end):
    attempt = decisions.Decommission()
    failed = replace(FINISHED, error_message="no space")
    assert decide("cde", **ENDS[end]) == attempt
    assert decide("cde", decommission=replace(failed, is_retry_due=True), **ENDS[end]) == attempt
    for decommission, reason in (
        (replace(FINISHED, is_running=True), "c, d"),
        (failed, "no space"),
    ):
        observation = observe_leaving("cde", 5000, decommission=decommission, **ENDS[end])
        assert reason in decide_action(observation, POLICY).reason
        assert list_released(observation) == ""
    assert is_end(decide("cde", decommission=FINISHED, **ENDS[end]))
    assert is_end(decide("cde", decommission=replace(failed, has_copied_all=True), **ENDS[end]))


def test_fatal_error_ends_the_generation_before_the_decommission():
    failures = (("a", Failure(kind="fatal", message="invalid ID", exit_status=2)),)
    fields = {"generation": GenerationView(tuple("abcde"), failures=failures), "has_outcome": True}
    assert isinstance(decide("cde", **fields), decisions.Pause)
    assert decide("", **fields) == decisions.PublishOutcome()


@pytest.mark.parametrize("end", [*ENDS, "signal"])
@pytest.mark.parametrize(
    ("is_port_open", "earlier_seconds", "expected_seconds"),
    [(True, 1, 120), (True, 900, 120), (None, 1, 120), (None, 121, 0), (False, 1, 20)],
)
def test_leaving_hosts_wait_for_a_silent_agent(
    end, is_port_open, earlier_seconds, expected_seconds
):
    def decide_after(seconds):
        silent = (SilentAgent("spare", earlier_seconds + seconds, is_port_open),)
        return decide("abcde", seconds, silent_agents=silent, **ENDS.get(end, {}))

    if expected_seconds:
        assert "the silent host spare" in decide_after(expected_seconds - 1).reason
    assert is_end(decide_after(expected_seconds))


@pytest.mark.parametrize("end", [*ENDS, "signal"])
@pytest.mark.parametrize(
    ("is_port_open", "expected_seconds"), [(True, 120), (None, 120), (False, 20)]
)
def test_wait_for_an_agent_that_is_silent_long_after_the_signal(
    end, is_port_open, expected_seconds
):
    def decide_after(seconds):
        silent = (SilentAgent("spare", seconds, is_port_open),)
        return decide("abcde", 500 + seconds, silent_agents=silent, **ENDS.get(end, {}))

    assert "the silent host spare" in decide_after(expected_seconds - 1).reason
    assert is_end(decide_after(expected_seconds))


@pytest.mark.parametrize("leaving_names", ["abcde", "a"])
def test_last_commit_waits_for_the_metadata_store_until_the_progress_timeout(leaving_names):
    def decide_after(seconds):
        generation = GenerationView(tuple("abcde"), is_stopping=True, store_seconds=seconds)
        return decide(leaving_names, seconds, generation=generation)

    assert decide_after(119) == decisions.Continue()
    assert isinstance(decide_after(121), decisions.Pause) == (leaving_names == "abcde")


def test_stop_waits_for_a_leaving_host_that_is_briefly_silent():
    for is_port_open, expected_type in ((True, decisions.Wait), (False, decisions.End)):
        silent = (SilentAgent("f", 10, is_port_open, is_leaving=True),)
        assert isinstance(decide("", silent_agents=silent, is_stop_requested=True), expected_type)


def test_only_a_proven_copy_at_the_url_replaces_an_absent_member():
    policy = replace(POLICY, has_shared_storage=True)
    for is_expendable, expected_type in ((False, decisions.Wait), (True, decisions.End)):
        change = {"is_leaving": True, "is_disk_expendable": is_expendable}
        observation = observe("ab", dict.fromkeys("ab", change), committed_host_count=3)
        assert isinstance(decide_action(observation, policy), expected_type)


def test_outcome_waits_for_the_repair_by_leaving_members():
    assert "repair" in decide("abcde", has_outcome=True, is_repairing=True).reason
    assert decide("abcde", has_outcome=True) == decisions.PublishOutcome()


def test_one_long_generation_without_steps_does_not_use_up_the_wait_timeout():
    state = CoordinatorState(AgentRegistry(None), 0.0, 0.0)
    state.snapshot = StoreSnapshot(JobState(None, None, None, None, {"stop": 0}), frozenset())

    def fail_evaluation(end_time):
        view = GenerationView(("a",), "evaluating", age_seconds=3000)
        state.monitor = SimpleNamespace(
            build_view=lambda: view,
            get_step=lambda: None,
            state=GenerationState(),
            driver=SimpleNamespace(agent_ids=view.agent_ids),
        )
        state.observe_cluster("a", end_time)
        state.monitor = None

    def decide_at(now):
        return decide_action(state.observe_cluster("a", now), POLICY)

    fail_evaluation(3000)
    assert isinstance(decide_at(4799), decisions.Wait)
    assert decide_at(4801).exit_status == 75
    fail_evaluation(6000)  # Attempts that keep failing still end the job.
    assert decide_at(6001).exit_status == 75


def test_successor_inherits_the_agents_that_it_has_not_heard(monkeypatch):
    probes = SimpleNamespace(result=True, advance=lambda now: None)
    monkeypatch.setattr(silent_agents, "PortProbes", lambda *_: probes)
    members = {name: MemberRecord(name, f"{name}:1", name, name) for name in "abcdefgs"}

    def observe_term(receivers, heartbeat_times, leaving_names):
        registry = AgentRegistry(None)
        for name, time in heartbeat_times.items():
            beat = Heartbeat(member=members[name], worker_count=1, is_leaving=name in leaving_names)
            registry.record_heartbeat(beat, time)
        tracker = silent_agents.SilentAgentTracker(registry, receivers, 100)
        observation = Observation("a", registry.build_views((), {}, 100))
        return [
            method(observation, POLICY, 100)
            for method in (tracker.list_silent_agents, tracker.select_shared_receivers)
        ]

    silent, receivers = observe_term((), dict.fromkeys("abcdefg", 100) | {"s": 90}, "")
    assert silent == () and AgedMember(members["s"], 10) in receivers
    for _ in range(2):
        silent, receivers = observe_term(receivers, dict.fromkeys("abcdefg", 100), "abcdefg")
        assert silent == (SilentAgent("s", 10, True),)


def create_tracker(monkeypatch, inherited, leaving_names, now):
    """The agents `a` and `b` send heartbeats at the time 100. All ports are open at first."""
    probes = SimpleNamespace(result=True, advance=lambda now: None)
    monkeypatch.setattr(silent_agents, "PortProbes", lambda *_: probes)
    registry = AgentRegistry(None)
    for name in "ab":
        member = MemberRecord(name, f"{name}:1", name, name)
        beat = Heartbeat(member=member, worker_count=1, is_leaving=name in leaving_names)
        registry.record_heartbeat(beat, 100)
    observation = Observation("a", registry.build_views((), {}, 100))
    return silent_agents.SilentAgentTracker(registry, inherited, now), observation, probes


def test_wait_for_a_restart_begins_at_the_exit_of_a_hung_agent(monkeypatch):
    hung = AgedMember(MemberRecord("s", "s:1", "s", "s"), 900)
    tracker, observation, probes = create_tracker(monkeypatch, [hung], "ab", 100)
    assert tracker.list_silent_agents(observation, POLICY, 125) == (SilentAgent("s", 925, True),)
    probes.result = False
    assert tracker.list_silent_agents(observation, POLICY, 128) == (SilentAgent("s", 3, False),)


@pytest.mark.parametrize("is_released", [False, True])
def test_successor_waits_for_silent_leaving_hosts_without_a_release(monkeypatch, is_released):
    tracker, observation, _ = create_tracker(monkeypatch, [], "b", 100)
    tracker.record_releases("b" if is_released else "")
    inherited = tracker.select_shared_receivers(observation, POLICY, 100)
    registry = AgentRegistry(None)
    registry.record_heartbeat(Heartbeat(member=inherited[0].member, worker_count=1), 110)
    successor = silent_agents.SilentAgentTracker(registry, inherited, 100)
    observation = Observation("a", registry.build_views((), {}, 110))
    silent = successor.list_silent_agents(observation, POLICY, 110)
    assert silent == (() if is_released else (SilentAgent("b", 10, True, is_leaving=True),))
    assert is_end(decide("", silent_agents=silent, is_stop_requested=True)) == is_released


def create_departure(**changes):
    fields = {"leave_time": 1000.0, "contact_time": 1000.0, "recipient_state": None}
    fields |= {"needs_release": True, "is_disk_expendable": False}
    client, signaled = SimpleNamespace(**fields | changes), threading.Event()
    signaled.set()
    return Departure(SimpleNamespace(timeouts=Timeouts()), client, signaled), client


@pytest.mark.parametrize("exit_status", [2, 75])
def test_error_or_timeout_of_a_leaving_agent_waits_for_its_release(exit_status):
    departure, client = create_departure(contact_time=9000.0)
    error = Outcome(exit_status=exit_status, is_job_ended=False)
    assert departure.defer_outcome(error)
    assert not departure.defer_outcome(Outcome(exit_status=exit_status))
    assert departure.find_outcome(9000, lambda: "signal") is None
    client.recipient_state = SimpleNamespace(may_leave=True)
    assert departure.find_outcome(9000, lambda: "signal") == {2: error, 75: "signal"}[exit_status]


def test_wait_for_a_coordinator_is_counted_from_the_signal():
    departure, _ = create_departure(contact_time=0.0)
    assert departure.find_outcome(2799, lambda: "signal") is None
    assert departure.find_outcome(2801, lambda: "signal") == "signal"


def test_disk_is_expendable_only_while_the_url_has_the_commit(tmp_path):
    url = tmp_path / "shared"
    with CheckpointCluster(tmp_path) as cluster:
        cluster.begin_generation(range(2))
        cluster.train()
        cluster.stop_hosts(0, 1)
        cluster.job = build_job(url=str(url))
        cluster.begin_generation(range(2))
        checkpointer = cluster.members[1].checkpointer
        assert not is_head_at_url(checkpointer)
        cluster.commit()
        assert is_head_at_url(checkpointer)
        next(url.glob("*-h0-*")).unlink()
        assert not is_head_at_url(checkpointer)


@pytest.mark.parametrize(
    ("worker_count", "cut_off_ids", "has_successor"),
    [(0, "e", False), (1, "e", True), (0, "efg", True)],
)
def test_leaving_coordinator_without_a_successor_releases_the_other_hosts(
    worker_count, cut_off_ids, has_successor
):
    changes = {key: {"is_leaving": True, "leaving_seconds": 8} for key in "abc"}
    changes |= {key: {"heartbeat_age_seconds": 9} for key in cut_off_ids}
    changes["d"] = {"worker_count": worker_count}
    decommission = DecommissionState(frozenset("abc"), frozenset("d"))
    observation = observe(f"abcd{cut_off_ids}", changes, decommission=decommission)
    if len(cut_off_ids) > 1:  # They reach each other, and so pass the check of a candidate.
        observation = replace(observation, candidate_ids=frozenset(cut_off_ids))
    assert isinstance(decide_action(observation, POLICY), decisions.Resign) == has_successor
    if not has_successor:
        assert list_released(observation) == "bc"
        assert is_end(decide_action(replace(observation, idle_seconds=5000), POLICY))


def test_one_cut_off_host_is_no_successor_even_if_it_could_train_alone():
    changes = {key: {"is_leaving": True, "leaving_seconds": 8} for key in "abc"}
    changes |= {"d": {"worker_count": 0}, "e": {"heartbeat_age_seconds": 9}}
    decommission = DecommissionState(frozenset("abc"), frozenset("d"))
    observation = observe("abcde", changes, decommission=decommission)
    policy = replace(POLICY, required_host_count=1)
    assert isinstance(decide_action(observation, policy), decisions.Wait)
