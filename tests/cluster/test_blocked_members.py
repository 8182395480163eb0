"""A member whose disk blocks its generation is replaced before the progress timeout."""

from dataclasses import replace

import pytest

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.job_status import name_blocked_member
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import IDS, POLICY, observe
from tests.cluster.test_member_choice import build_heartbeat

BLOCKED = {"fingerprint": None, "waiting_for": "writes to the state directory /b block"}
STALLED = GenerationView(IDS, stalled_seconds=9)


@pytest.mark.parametrize("changes", [{}, {"phase": "restoring"}, {"is_adopting": True}])
def test_stalled_generation_ends_and_names_the_blocked_member(changes):
    observation = observe(changes={"b": BLOCKED}, generation=replace(STALLED, **changes))
    failure = Failure(kind="peer", message="b: writes to the state directory /b block")
    assert decide_action(observation, POLICY) == decisions.Pause(failure)


@pytest.mark.parametrize(
    ("observation", "policy"),
    [
        (observe(changes={"b": BLOCKED}, generation=replace(STALLED, stalled_seconds=7)), POLICY),
        (observe("abcde", {"e": BLOCKED}, generation=STALLED), POLICY),
        (observe(changes={"b": BLOCKED, "c": BLOCKED}, generation=STALLED), POLICY),
        (
            observe(changes={"b": BLOCKED, "c": {"is_backing_off": True}}, generation=STALLED),
            POLICY,
        ),
        (observe(changes={"b": BLOCKED}, generation=STALLED), replace(POLICY, fixed_agent_count=4)),
        (observe(changes={"b": BLOCKED}, generation=STALLED, is_stop_requested=True), POLICY),
        (observe(changes={"b": BLOCKED, "c": {"is_leaving": True}}, generation=STALLED), POLICY),
    ],
    ids=["advancing", "spare", "too_few", "backing_off", "train", "stop", "signal"],
)
def test_uncommitted_steps_are_kept_if_a_replacement_cannot_help(observation, policy):
    assert not isinstance(decide_action(observation, policy), decisions.Pause)


@pytest.mark.parametrize("prefix", ["", "a commit, because a stop was requested; "])
def test_status_names_the_blocked_member_that_a_generation_waits_for(prefix):
    members = [build_heartbeat("a", fingerprint="job"), build_heartbeat("b", **BLOCKED)]
    reason = prefix.removesuffix("; ")
    assert name_blocked_member(reason, members[:1]) == reason
    assert name_blocked_member(reason, members) == f"{prefix}b: {BLOCKED['waiting_for']}"
