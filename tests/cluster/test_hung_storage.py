"""A hung `commit.url` neither keeps a job from ending nor discards its finished steps."""

from dataclasses import replace

from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.failure_history import FailureHistory
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import CLEAN_PROBE, IDS, POLICY, observe

URL_POLICY = replace(POLICY, has_shared_storage=True)


def test_stuck_coordinator_resigns_unless_the_job_ends():
    observation = observe(is_driver_stuck=True, idle_seconds=121, probe=CLEAN_PROBE)
    assert isinstance(decide_action(observation, POLICY), decisions.Resign)
    overdue = replace(observation, inherited_wait=(1700, "commit.url"))
    assert decide_action(overdue, POLICY).exit_status == 75
    changes = {name: {"is_leaving": True, "needs_release": False} for name in IDS}
    signaled = replace(observation, agents=observe(changes=changes).agents)
    assert decide_action(signaled, POLICY).stop_reason == "signal"


def test_only_a_stall_at_the_url_keeps_the_rows_in_memory():
    for is_url_stall in (False, True):
        generation = GenerationView(IDS, stalled_seconds=121, is_url_stall=is_url_stall)
        failure = decide_action(observe(generation=generation), URL_POLICY).failure
        (history := FailureHistory()).record_failure(failure, 5, frozenset(IDS), 0.0)
        assert history.needs_full_restore != is_url_stall
