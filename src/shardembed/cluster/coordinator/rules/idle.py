"""The decision between two generations."""

from collections.abc import Iterable, Sequence

from shardembed.cluster.coordinator.decisions import (
    Decision,
    End,
    Exclude,
    Refuse,
    Resign,
    Start,
    Wait,
)
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    Policy,
    RetryState,
    format_names,
    select_connected,
    select_ready,
    select_starting,
)
from shardembed.cluster.coordinator.rules.leaving import decide_before_departure
from shardembed.cluster.coordinator.rules.live_state import (
    MAX_REPEATED_FAULT_COUNT,
    keep_step_holders,
    resume_live_members,
)
from shardembed.cluster.coordinator.rules.members import (
    defines_job,
    find_refusal,
    select_members,
    verify_connectivity,
)
from shardembed.cluster.coordinator.rules.resignation import (
    handle_partition,
    is_mostly_cut_off,
    resign_after_signal,
)
from shardembed.cluster.coordinator.rules.returning import (
    defer_joins,
    is_restart_awaited,
    select_returned,
)
from shardembed.errors import RESUMABLE_EXIT_STATUS

# On a cluster that no other host can join, an attempt that failed this often cannot succeed.
MAX_BLOCKED_ATTEMPT_COUNT = 3


def describe_startup(agents: Iterable[AgentView]) -> str:
    reasons = (f"{a.name}: {a.waiting_for}" for a in select_starting(agents) if a.waiting_for)
    return next(reasons, "workers are starting")


def find_restart_delay(
    observation: Observation, connected: Sequence[AgentView], policy: Policy
) -> Wait | None:
    ready, starting = select_ready(connected), select_starting(connected)
    if policy.fixed_agent_count:
        expected_count, timeout = policy.fixed_agent_count, policy.timeouts.progress_seconds
    else:
        # Hosts that were lost before the previous generation are not expected back.
        expected_count = observation.previous_host_count or policy.min_host_count
        timeout = policy.timeouts.restart_seconds
    if not observation.has_head and len(ready) + len(starting) < policy.min_host_count:
        host_count = len(ready) + len(starting)
        return Wait(f"{host_count} of the {policy.min_host_count} hosts of --min-hosts have joined")
    is_gated = not observation.has_head and len(ready) < policy.min_host_count
    is_time_left = observation.ready_seconds < timeout
    if starting and (is_time_left or is_gated):
        return Wait(describe_startup(connected))
    if len(connected) < expected_count and is_time_left:
        return Wait(f"{len(connected)} of {expected_count} expected hosts have joined")
    # The members of a running job repeat their requests to an emptied store at their own times.
    may_be_emptied = not (observation.previous_host_count or policy.fixed_agent_count)
    timeout = min(timeout, policy.timeouts.wait_seconds / 2)
    if may_be_emptied and observation.store_return_seconds < timeout:
        return Wait("any running hosts of the job, since etcd is empty after an outage")
    return None


def confirm_refusal(
    observation: Observation, policy: Policy, ready: Sequence[AgentView], refusal: Refuse
) -> Refuse | Wait:
    """A single host, or a few without the commit, would refuse each other host as it arrives."""
    accepted = [agent for agent in ready if agent.agent_id not in refusal.agent_ids]
    is_defined = any(defines_job(agent, observation) for agent in accepted)
    is_majority = 2 * len(accepted) > max(len(ready), policy.required_host_count)
    lacks_head = observation.has_head and not any(agent.has_head for agent in accepted)
    is_defined |= is_majority and not lacks_head
    if is_defined or len(accepted) >= policy.required_host_count:
        return refusal
    refused = [agent for agent in ready if agent.agent_id in refusal.agent_ids]
    return Wait(
        f"{policy.required_host_count} hosts with the same job. The settings, data or model code "
        f"of {format_names(refused)} differ from those of {format_names(accepted)}"
    )


def describe_backoffs(agents: Sequence[AgentView], retry_state: RetryState | None) -> str:
    excluded = next((agent for agent in agents if agent.exclusion_reason), None)
    cause = f"; {excluded.name}: {excluded.exclusion_reason}" if excluded else ""
    cause = cause or (f"; {retry_state.message}" if retry_state else "")
    return f" ({format_names(agents)} failed recently and will be tried again{cause})"


def decide_between_generations(observation: Observation, policy: Policy) -> Decision:
    connected = select_connected(observation, policy)
    # A coordinator that agents still connect to is overloaded, and so would its successor be.
    seconds_since_change = min(
        [observation.term_seconds, *(a.age_seconds for a in observation.agents)]
    )
    if observation.unconnected_agent_count and seconds_since_change < policy.timeouts.probe_seconds:
        return Wait("hosts are connecting to the coordinator")
    input_error = observation.input_error
    if input_error and input_error.is_final:
        failure = input_error.failure
        return End(failure.exit_status, failure.message, is_input_error=True)
    is_fault_repeated = observation.repeated_fault_count >= MAX_REPEATED_FAULT_COUNT
    if not is_fault_repeated and (resumption := resume_live_members(observation, policy)):
        return resumption
    if departure := decide_before_departure(observation, policy):
        return departure
    if observation.is_stop_requested:
        return End(RESUMABLE_EXIT_STATUS, "A stop was requested.", "stopped")
    alive = [
        a
        for a in observation.agents
        if a.is_registered or a.heartbeat_age_seconds < policy.timeouts.host_seconds / 2
    ]
    leaving_flags = {agent.is_leaving for agent in alive if agent.worker_count}
    if leaving_flags == {True} and not observation.unconnected_agent_count:
        return End(RESUMABLE_EXIT_STATUS, "All hosts received a signal.", "signal")
    if partition := handle_partition(observation, policy, connected, seconds_since_change):
        return partition
    if any(a.is_leaving and a.agent_id == observation.coordinator_id for a in connected):
        return resign_after_signal(observation, connected)
    for agent in connected:
        if agent.agent_id == observation.coordinator_id and agent.lacks_storage:
            return Resign(agent.exclusion_reason)
    if input_error and input_error.is_comparing:
        return Wait(f"the hosts' checks of an input file: {input_error.failure.message}")

    is_restart = not any(agent.has_trained for agent in observation.agents)
    if is_restart and (delay := find_restart_delay(observation, connected, policy)):
        return delay
    ready = select_ready(connected)
    # The coordinator plans with the model description that its own workers report.
    if any(agent.agent_id == observation.coordinator_id for agent in select_starting(connected)):
        return (
            Resign("its workers are still starting") if ready else Wait(describe_startup(connected))
        )
    if observation.coordinator_id not in {agent.agent_id for agent in ready}:
        return Wait("the coordinator's own heartbeat")
    if refusal := find_refusal(observation, ready):
        return confirm_refusal(observation, policy, ready, refusal)
    if is_restart_awaited(observation, policy, connected):
        return Wait("the restart of a host that has a local snapshot")
    returned = select_returned(observation, policy, connected)
    if any(not agent.has_trained for agent in select_starting(returned)):
        return Wait("the workers of restarted hosts", preloading_agents=tuple(returned))
    candidates = [agent for agent in ready if not agent.is_backing_off]
    if len(candidates) < policy.required_host_count:
        reason = (
            f"{len(candidates)} hosts can train, but the job needs {policy.required_host_count}"
        )
        if policy.required_host_count > 1:
            reason += " for the redundancy of its commits. Add hosts, or lower --min-hosts"
        if backing_off := [agent for agent in ready if agent.is_backing_off]:
            reason += describe_backoffs(backing_off, observation.retry_state)
        if any(agent.has_trained and agent.waiting_for for agent in select_starting(connected)):
            reason += f" ({describe_startup(connected)})"
        return Wait(reason)
    retry_state = observation.retry_state
    if retry_state and retry_state.agent_ids.issuperset(agent.agent_id for agent in connected):
        is_complete = len(connected) == policy.fixed_agent_count and not select_starting(connected)
        is_final = is_complete and retry_state.attempt_count >= MAX_BLOCKED_ATTEMPT_COUNT
        if is_final and retry_state.exit_status:
            return End(retry_state.exit_status, retry_state.message)
        if not retry_state.is_retry_due:
            return Wait(retry_state.message)

    agent_ids = defer_joins(observation, policy, ready, select_members(observation, policy, ready))
    agent_ids = keep_step_holders(observation, agent_ids)
    if observation.coordinator_id not in agent_ids and any(
        agent.delays_commits for agent in ready if agent.agent_id == observation.coordinator_id
    ):
        return Resign("its link or disk is degraded")
    check = verify_connectivity(observation, policy, agent_ids)
    if isinstance(check, Exclude) and is_mostly_cut_off(observation, policy, check):
        return Resign("most of its links are broken")
    return check or Start(agent_ids, is_restart)
