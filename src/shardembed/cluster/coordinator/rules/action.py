"""What the coordinator does next, as a pure function of what it observes."""

from collections.abc import Sequence
from dataclasses import replace

from shardembed.cluster.common.job_metadata import GenerationRecord
from shardembed.cluster.common.messages import Failure, Heartbeat
from shardembed.cluster.coordinator.decisions import (
    Decision,
    End,
    Pause,
    PublishOutcome,
    Resign,
    Start,
    Wait,
)
from shardembed.cluster.coordinator.observation import (
    Observation,
    Policy,
    select_connected,
    select_starting,
)
from shardembed.cluster.coordinator.rules.adoption import decide_adoption
from shardembed.cluster.coordinator.rules.idle import (
    decide_between_generations,
)
from shardembed.cluster.coordinator.rules.leaving import decide_decommission, find_exit_delay
from shardembed.cluster.coordinator.rules.live_state import retry_last_commit
from shardembed.cluster.coordinator.rules.members import select_members
from shardembed.cluster.coordinator.rules.resignation import (
    announce_resignation,
    may_others_have_commit,
)
from shardembed.cluster.coordinator.rules.running import decide_during_generation
from shardembed.cluster.coordinator.rules.stopping import confirm_stop
from shardembed.errors import RESUMABLE_EXIT_STATUS

# The probe of fewer agents takes milliseconds.
MIN_EARLY_PROBE_COUNT = 16


def select_early_probe_ids(observation: Observation, policy: Policy) -> tuple[str, ...]:
    """Return the next members, if all have connected and only their workers are still starting."""
    connected = select_connected(observation, policy)
    expected_count = observation.previous_host_count or policy.min_host_count
    is_complete = len(connected) >= expected_count and not observation.unconnected_agent_count
    if not (is_complete and len(connected) >= MIN_EARLY_PROBE_COUNT and select_starting(connected)):
        return ()
    # A back-off may end before the workers have started.
    candidates = [
        replace(agent, is_backing_off=False) if agent.is_backing_off else agent
        for agent in connected
        if agent.worker_count and not agent.is_leaving
    ]
    return select_members(observation, policy, candidates)


def decide_action(
    observation: Observation,
    policy: Policy,
    stored_generation: GenerationRecord | None = None,
    heartbeats: Sequence[Heartbeat] = (),
) -> Decision:
    """`stored_generation` is one that an earlier coordinator may have left running."""
    if observation.is_store_unreadable:
        decision: Decision = Resign("it cannot read the metadata store")
    else:
        adoption = decide_adoption(observation, policy, stored_generation, heartbeats)
        decision = adoption or decide_job_action(observation, policy)
    connected = select_connected(observation, policy)
    if isinstance(decision, Resign) and may_others_have_commit(observation, connected):
        resignation = replace(decision, yields_to_minority=True)
        return announce_resignation(resignation, observation.deferral_seconds, policy)
    return decision


def decide_job_action(observation: Observation, policy: Policy) -> Decision:
    """Whatever ends the job, its agents exit only after `find_exit_delay` has allowed it."""
    if observation.has_outcome:
        delay = find_exit_delay(observation, policy)
        if delay and observation.generation:
            return Pause(Failure(kind="peer", message="the job ends, and hosts are leaving"))
        if observation.is_repairing:
            return delay or Wait("the repair of the last commit's redundancy")
        return delay or PublishOutcome()
    if observation.generation:
        return decide_during_generation(observation, observation.generation, policy)
    decision = decide_while_idle(observation, policy)
    # The cause of this end may pass during the delay, such as when a silent host returns.
    if isinstance(decision, End) and (delay := find_exit_delay(observation, policy)):
        return delay
    if isinstance(decision, End) and decision.stop_reason == "stopped":
        return confirm_stop(decision, observation, policy)
    return decision


def decide_while_idle(observation: Observation, policy: Policy) -> Decision:
    decision = decide_between_generations(observation, policy)
    if isinstance(decision, End) and decision.stop_reason:
        decision = retry_last_commit(observation, policy, decision)
    if observation.is_driver_stuck and not isinstance(decision, End):
        retry_state = observation.retry_state
        decision = Resign(retry_state.message if retry_state else "its generation does not end")
    reason = decision.reason if isinstance(decision, Wait | Resign) else None
    # Attempts that all fail may follow each other without a wait.
    if isinstance(decision, Start) and observation.is_failing_repeatedly:
        reason = observation.retry_state.message if observation.retry_state else None
    # So may terms, if each coordinator resigns because a storage call of its driver never returns.
    inherited_seconds, inherited_reason = observation.inherited_wait
    if isinstance(decision, Start) and inherited_seconds > policy.timeouts.wait_seconds:
        reason = reason or inherited_reason
    if reason is not None and observation.waiting_seconds > policy.timeouts.wait_seconds:
        return End(
            RESUMABLE_EXIT_STATUS,
            f"Gave up after {policy.timeouts.wait_seconds:g} s of waiting: {reason}",
        )
    if isinstance(decision, Wait) and observation.decommission:
        return decide_decommission(observation, policy, is_blocked=True) or decision
    if isinstance(decision, Wait):
        return replace(decision, probe_ids=select_early_probe_ids(observation, policy))
    return decision
