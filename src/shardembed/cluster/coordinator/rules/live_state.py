"""When to commit the members' finished steps before anything else."""

from dataclasses import replace

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.decisions import (
    Decision,
    End,
    Exclude,
    Pause,
    Probe,
    Start,
    Wait,
)
from shardembed.cluster.coordinator.observation import (
    GenerationView,
    Observation,
    Policy,
    select_connected,
)
from shardembed.cluster.coordinator.rules.members import verify_connectivity

MAX_WAIT_SECONDS = 1.0
# After this many host faults at one step, the job gives up the steps that it has not committed.
MAX_REPEATED_FAULT_COUNT = 10


def resume_live_members(observation: Observation, policy: Policy) -> Start | Probe | Exclude | None:
    """After a fault, only the same members can commit its finished steps, leaving ones included."""
    connected, coordinator_id = select_connected(observation, policy), observation.coordinator_id
    # A coordinator with another job would find that the commit differs from it, and end the job.
    fingerprints = {a.fingerprint for a in connected if a.agent_id == coordinator_id} - {None}
    # A rollback lets a spare replace a failed disk. But `stop` and a signal must commit every step.
    is_ending = observation.is_stop_requested or any(agent.is_leaving for agent in connected)
    usable_ids = {
        agent.agent_id
        for agent in connected
        if agent.fingerprint in fingerprints and not (agent.is_backing_off or agent.delays_commits)
        if is_ending or not agent.has_failed_disk
    }
    if observation.decommission:  # These hosts may have been released.
        usable_ids -= observation.decommission.leaving_ids
    agent_ids = observation.live_ids
    if not agent_ids or not usable_ids.issuperset((*agent_ids, coordinator_id)):
        return None
    return verify_connectivity(observation, policy, agent_ids) or Start(agent_ids, False)


def keep_step_holders(observation: Observation, agent_ids: tuple[str, ...]) -> tuple[str, ...]:
    """Return `agent_ids` without the joining hosts, if the others have finished steps to commit."""
    holder_ids, retry_state = observation.holder_ids, observation.retry_state
    lacks_hosts = retry_state is not None and retry_state.exit_status is not None
    lacks_hosts |= observation.repeated_fault_count >= MAX_REPEATED_FAULT_COUNT
    is_join = holder_ids and set(agent_ids).issuperset(holder_ids)
    return holder_ids if is_join and not lacks_hosts else agent_ids


def retry_blocked_commit(observation: Observation, policy: Policy) -> Decision | None:
    """Keep the members together while an outage of `commit.url` blocks their last commit."""
    agent_ids, retry_state = observation.uncommitted_ids, observation.retry_state
    if not (agent_ids and retry_state and policy.has_shared_storage):
        return None
    connected = select_connected(observation, policy)
    if any(agent.leaving_seconds >= policy.timeouts.progress_seconds for agent in connected):
        return None
    # A decommission releases no member while this function returns a decision.
    retry = resume_live_members(replace(observation, live_ids=agent_ids, decommission=None), policy)
    if retry and not retry_state.is_retry_due:
        return Wait(f"the last commit: {retry_state.message}")
    return retry


def retry_last_commit(observation: Observation, policy: Policy, end: End) -> Decision:
    """Delay the `end` for a stop or a signal while an outage of `commit.url` blocks its commit."""
    agent_ids, retry_state = observation.uncommitted_ids, observation.retry_state
    if not (agent_ids and retry_state):
        return end
    if retry := retry_blocked_commit(observation, policy):
        return retry
    message = f"{end.message} The last steps could not be committed: {retry_state.message}"
    # Without a summary, `stop` fails. It has promised that commit.
    return End(end.exit_status, message, "signal" if end.stop_reason == "signal" else None)


def interrupt_evaluation(generation: GenerationView) -> Pause | None:
    """A stop does not wait for a long evaluation, which the next start repeats."""
    if generation.is_evaluation_interruptible and generation.stopping_seconds > MAX_WAIT_SECONDS:
        return Pause(Failure(kind="peer", message="a stop interrupted the evaluation"))
    return None


def interrupt_input_stall(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Pause | None:
    """Members agree on a stop within a step. A recovery commits their steps without samples."""
    is_due = generation.is_input_wait_interruptible and not generation.store_seconds
    is_due &= generation.stopping_seconds > MAX_WAIT_SECONDS
    if not is_due or generation.stalled_seconds < policy.timeouts.host_seconds:
        return None
    # A silent member or a blocked disk causes the same wait, but prevents that commit.
    usable_ids = {
        agent.agent_id
        for agent in select_connected(observation, policy)
        if not (agent.has_recent_disk_stall or agent.is_backing_off or agent.delays_commits)
    }
    if not usable_ids.issuperset((*generation.agent_ids, observation.coordinator_id)):
        return None
    return Pause(Failure(kind="peer", message="a stop interrupted the wait for samples"))
