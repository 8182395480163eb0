"""A last commit that advances slowly does not delay the copies of the leaving hosts' files."""

from concurrent.futures import Future
from dataclasses import replace
from unittest.mock import Mock

import pytest

from shardembed.cluster.coordinator import decisions, early_hand_over
from shardembed.cluster.coordinator.early_hand_over import is_early_hand_over_due
from shardembed.cluster.coordinator.observation import GenerationView, HandOverView
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import POLICY, observe
from tests.cluster.test_preemption import (
    OPTIONS,
    check_no_replay,
    delete_disks,
    destroy_host,
    finish_job,
    send_notice,
)


@pytest.mark.parametrize(
    ("leaving_ids", "leaving_seconds", "fields", "is_expected"),
    [
        ("bcd", 5, {}, True),
        ("bcd", 3, {}, False),
        ("bcd", 25, {"transfer_seconds": 14}, False),
        ("cd", 5, {}, False),
        ("d", 5, {"generation": GenerationView(tuple("abcd"), is_redundant=False)}, True),
        ("cd", 5, {"generation": GenerationView(tuple("cd"))}, True),
        ("bcd", 5, {"hand_over": HandOverView(frozenset("bcd"), frozenset("a"))}, False),
    ],
)
def test_copies_begin_early_only_if_an_overdue_commit_needs_the_leaving_hosts(
    leaving_ids, leaving_seconds, fields, is_expected
):
    changes = {key: {"is_leaving": True, "leaving_seconds": leaving_seconds} for key in leaving_ids}
    observation = observe("abcd", changes, **{"generation": GenerationView(tuple("abcd"))} | fields)
    assert is_early_hand_over_due(observation, POLICY) == is_expected
    assert not is_early_hand_over_due(observation, replace(POLICY, has_shared_storage=True))


@pytest.mark.parametrize("notice_end", ["before_last_commit", "after_last_commit", "after_exit"])
def test_commit_survives_three_leaving_hosts_while_the_fourth_writes_slowly(
    harness, etcd, notice_end
):
    faults = harness.faults
    harness.write_job(40, commit={"interval_steps": 8})
    harness.add_step_barrier(10)
    faults.add_rule("copied", "cluster.early_hand_over", "block", is_readable=True)
    # The last commit has sequence 2. It advances, so that no stall ends the generation.
    options = {"path": "state/a/commits", "after_rule": "barrier", "is_repeated": True}
    faults.add_rule("slow", "commit.create", "delay_commit_2", **options)
    if notice_end == "after_last_commit":
        faults.add_rule("hand-over", "cluster.hand_over", "block")
    agents = {"a": harness.start_agent("a", etcd, 4, *OPTIONS)}
    harness.wait_for_event("coordinator_elected")
    agents |= {name: harness.start_agent(name, etcd, 4, *OPTIONS) for name in "bcd"}
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=8)
    leaving = send_notice(agents, "bcd")
    harness.wait_for_event("stop_requested")
    faults.release("barrier")
    harness.wait_for_fault("copied")
    assert harness.read_events("step_committed")[-1]["step"] == 8
    if notice_end != "before_last_commit":
        faults.release("copied")
        faults.release("slow")
    if notice_end == "after_last_commit":
        harness.wait_for_fault("hand-over")
    elif notice_end == "after_exit":
        delete_disks(harness, leaving)
    for name in list(leaving):
        destroy_host(harness, leaving, name)
    for name in ("copied", "slow", "hand-over"):
        faults.release(name)
    finish_job(harness, etcd, agents, "ef")
    if notice_end != "before_last_commit":
        check_no_replay(harness)


def observe_endless_copy(monkeypatch):
    """Return the hand-over 25 s after it began to copy to "a"."""
    registry, head = Mock(), Mock(sequence=1)
    monkeypatch.setattr(early_hand_over, "PieceTransfer", Mock())
    monkeypatch.setattr(early_hand_over, "start_thread", lambda *_: Future())
    registry.get_heartbeats = lambda ids: [Mock(member=Mock(address=f"{key}:1")) for key in ids]
    hand_over = early_hand_over.EarlyHandOver(Mock(), registry, lambda: None)
    for seconds in (5, 30):
        changes = {key: {"is_leaving": True, "leaving_seconds": seconds} for key in "bcd"}
        observation = observe("abcd", changes, generation=GenerationView(tuple("abcd")))
        hand_over.observe_cluster(observation, POLICY, head, Mock(sequence=2), seconds)
    return hand_over


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the head waits without a timeout")
def test_endless_copy_does_not_withhold_the_last_commit(monkeypatch):
    assert observe_endless_copy(monkeypatch).get_publishable_heads() != ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an advancing commit has no timeout")
def test_last_commit_does_not_occupy_the_link_of_the_only_receiver():
    changes = {key: {"is_leaving": True, "leaving_seconds": 20} for key in "bcd"}
    changes |= {"a": {"heartbeat_age_seconds": 0.8}, "e": {"has_recent_disk_stall": True}}
    generation = GenerationView(tuple("abcd"), is_stopping=True, stopping_seconds=20)
    observation = observe("abcde", changes, generation=generation, transfer_seconds=4)
    assert decide_action(observation, POLICY) != decisions.Continue()
