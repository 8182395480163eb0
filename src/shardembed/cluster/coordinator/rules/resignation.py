"""When another agent would be a better coordinator, because of a partition."""

from collections.abc import Sequence

from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.coordinator.decisions import Exclude, Resign, Wait
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    Policy,
    is_commit_at_url,
    select_ready,
)
from shardembed.redundancy.groups import MIN_LOSS_COUNT, get_cluster_loss_count

MIN_UNAVAILABLE_ATTEMPT_COUNT = 2
# Of the host timeout. After this silence, the coordinator has seen a lost host's lease expire.
LEASE_EXPIRY_TIMEOUT_COUNT = 2


def can_continue_in_minority(
    observation: Observation, policy: Policy, connected: Sequence[AgentView]
) -> bool:
    """Return whether the connected agents have the commit, and the hosts to train from it."""
    host_count, retry_state = observation.committed_host_count, observation.retry_state
    # Restarted agents have no host index until a generation has read the manifest.
    member_count = sum(a.is_commit_member for a in connected) or sum(a.has_head for a in connected)
    has_commit = 2 * member_count > host_count > 0
    if not is_commit_at_url(observation, policy):
        # Fewer members suffice for a restore, and the other side may have none.
        ready_count = len(select_ready(connected))
        has_commit |= member_count > 0 and host_count > 0 and ready_count >= REDUNDANT_HOST_COUNT
        loss_count = max(MIN_LOSS_COUNT, get_cluster_loss_count(host_count))
        has_commit &= host_count - member_count <= loss_count
    has_hosts = len(select_ready(connected)) >= policy.required_host_count
    has_hosts |= observation.idle_seconds < policy.timeouts.restart_seconds
    # The partition may also separate them from a storage that the other hosts reach. That helps
    # only if those can restore the commit. A minority elects only after they have had their turn.
    is_restorable_elsewhere = is_commit_at_url(observation, policy) or (
        member_count < REDUNDANT_HOST_COUNT and not observation.is_elected_by_minority
    )
    is_blocked = observation.is_failing_repeatedly and is_restorable_elsewhere
    is_blocked |= bool(retry_state and retry_state.exit_status)
    return has_commit and has_hosts and not is_blocked


def select_competing_members(
    observation: Observation, connected: Sequence[AgentView]
) -> list[AgentView]:
    """Return the commit's cut-off hosts with a lease, unless more of its hosts are connected."""
    connected_ids = {agent.agent_id for agent in connected}
    cut_off = [
        agent
        for agent in observation.agents
        if agent.is_commit_member and agent.is_registered and agent.agent_id not in connected_ids
    ]
    return cut_off if len(cut_off) >= sum(agent.is_commit_member for agent in connected) else []


def count_unconnected_agents(observation: Observation, connected: Sequence[AgentView]) -> int:
    connected_ids = {agent.agent_id for agent in connected}
    return observation.unconnected_agent_count + sum(
        agent.is_registered and agent.agent_id not in connected_ids for agent in observation.agents
    )


def may_others_have_commit(observation: Observation, connected: Sequence[AgentView]) -> bool:
    """Return whether the commit is unavailable, and enough agents to train are cut off."""
    retry_state = observation.retry_state
    min_count = min(REDUNDANT_HOST_COUNT, observation.committed_host_count)
    return bool(
        observation.may_yield
        and retry_state
        and retry_state.exit_status
        and count_unconnected_agents(observation, connected) >= min_count > 0
    )


def resign_after_signal(observation: Observation, connected: Sequence[AgentView]) -> Resign | Wait:
    """A successor that is leaving too would only repeat the decommission, and release no host."""
    cut_off_ids = observation.candidate_ids - {agent.agent_id for agent in connected}
    if cut_off_ids or any(agent.worker_count and not agent.is_leaving for agent in connected):
        return Resign("the coordinator received a signal")
    return Wait("a host with workers and no signal, which can replace the leaving coordinator")


def announce_resignation(resignation: Resign, due_seconds: float, policy: Policy) -> Resign | Wait:
    """Delay it until heartbeat responses have told the agents to let the minority elect first."""
    is_announced = due_seconds >= policy.timeouts.host_seconds / 4
    return resignation if is_announced else Wait(resignation.reason)


def is_mostly_cut_off(observation: Observation, policy: Policy, exclusion: Exclude) -> bool:
    """Small heartbeats still arrive over links that drop large packets, but results do not."""
    probe, own_id = observation.probe, observation.coordinator_id
    if probe is None or own_id not in exclusion.agent_ids:
        return False
    link_count = len({frozenset(pair) for pair in probe.broken_pairs if own_id in pair})
    remaining_count = len(probe.agent_ids) - len(exclusion.agent_ids)
    min_count = max(policy.required_host_count, REDUNDANT_HOST_COUNT)
    return 2 * link_count > len(probe.agent_ids) and remaining_count >= min_count


def handle_partition(
    observation: Observation,
    policy: Policy,
    connected: Sequence[AgentView],
    seconds_since_change: float,
) -> Resign | Wait | None:
    """Spares and agents with another token hold leases too, so a majority alone decides nothing."""
    registered_count = observation.unconnected_agent_count + sum(
        agent.is_registered for agent in observation.agents
    )
    is_settled = seconds_since_change > policy.timeouts.host_seconds
    if 2 * len(connected) < registered_count:
        if can_continue_in_minority(observation, policy, connected):
            # The other side has the commit too, and more hosts, so it gets the first term.
            competing = select_competing_members(observation, connected)
            if not competing or observation.is_elected_by_minority:
                return None
            timeout = LEASE_EXPIRY_TIMEOUT_COUNT * policy.timeouts.host_seconds
            is_settled &= all(agent.heartbeat_age_seconds > timeout for agent in competing)
        reason = f"only {len(connected)} of {registered_count} hosts reach the coordinator"
        return Resign(reason) if is_settled else Wait(reason)
    attempt_count = observation.retry_state.attempt_count if observation.retry_state else 0
    is_repeated = is_settled and attempt_count >= MIN_UNAVAILABLE_ATTEMPT_COUNT
    if is_repeated and may_others_have_commit(observation, connected):
        return Resign("hosts that cannot reach the coordinator may have the commit")
    return None
