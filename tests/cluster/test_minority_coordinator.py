"""Decisions of a coordinator that reaches fewer hosts than the job has or needs."""

from dataclasses import replace

import pytest

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.failure_history import FailureHistory
from shardembed.cluster.coordinator.observation import GenerationView, ProbeResult
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.resignation import can_continue_in_minority
from tests.cluster.test_decisions import POLICY, observe

COMMIT_URL_POLICY = replace(POLICY, required_host_count=1, has_shared_storage=True)


def decide_in_minority(history):
    """The coordinator reaches two of three members. The third and two spares are cut off."""
    observation = observe(
        "ab",
        {name: {"is_commit_member": True} for name in "ab"},
        committed_host_count=3,
        unconnected_agent_count=3,
        probe=ProbeResult(frozenset("ab")),
        retry_state=history.get_retry_state(now=100),
        is_failing_repeatedly=history.is_failing_repeatedly,
    )
    return decide_action(observation, COMMIT_URL_POLICY)


def decide_with_other_settings(changes, has_head):
    """Three hosts have started, and the job of host c differs."""
    changes = changes | {"c": {"fingerprint": "other"} | changes.get("c", {})}
    observation = observe("abc", changes, has_trained=False, ready_seconds=500)
    return decide_action(replace(observation, has_head=has_head), replace(POLICY, min_host_count=3))


@pytest.mark.parametrize("failure_kind", ["storage", "stall", "peer", "host"])
def test_coordinator_of_a_minority_resigns_after_three_failures_without_a_commit(failure_kind):
    history = FailureHistory()
    for _ in range(3):
        assert decide_in_minority(history) == decisions.Start(("a", "b"), False)
        history.record_failure(Failure(kind=failure_kind, message="failed"), 7, frozenset("ab"), 0)
    assert isinstance(decide_in_minority(history), decisions.Resign)
    history.record_commit()
    assert decide_in_minority(history) == decisions.Start(("a", "b"), False)


@pytest.mark.parametrize("holder_names", ["", "abc", "a"])
def test_two_of_three_hosts_refuse_the_third_with_other_settings(holder_names):
    changes = {name: {"has_head": True} for name in holder_names}
    decision = decide_with_other_settings(changes, has_head=bool(holder_names))
    assert decision == decisions.Refuse(("c",), "a")


@pytest.mark.parametrize("holder_names", ["", "c"])
def test_two_hosts_without_the_commit_do_not_refuse_a_host_of_an_existing_job(holder_names):
    changes = {name: {"has_head": True} for name in holder_names}
    decision = decide_with_other_settings(changes, has_head=True)
    assert "of c differ from those of a, b" in decision.reason


@pytest.mark.parametrize(("phase", "expected"), [("planning", ("other",)), ("training", ())])
def test_new_host_with_other_settings_does_not_end_the_job_of_absent_members(phase, expected):
    message = "seed is 77, but the job was started with 1"
    failure = Failure(kind="fatal", message=message, exit_status=2)
    generation = GenerationView(("a",), phase=phase, failures=((None, failure),))
    changes = {"a": {"fingerprint": "other"}}
    observation = observe("a", changes, generation=generation, committed_host_count=3)
    end = decisions.End(2, message, refused_fingerprints=expected)
    assert decide_action(observation, COMMIT_URL_POLICY) == end


@pytest.mark.parametrize("is_missing", [False, True])
def test_minority_relies_on_the_url_only_if_that_has_the_commit(is_missing):
    """Five of nine members are connected, but only six could restore the commit."""
    changes = {name: {"is_commit_member": True} for name in "abcde"}
    observation = observe(
        "abcde", changes, committed_host_count=9, is_head_missing_at_url=is_missing
    )
    result = can_continue_in_minority(observation, COMMIT_URL_POLICY, observation.agents)
    assert result != is_missing
