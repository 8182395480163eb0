"""Whether to wait for an absent member or to move its shards.

A silent member may still have its memory and connections, so the generation waits for it. One
whose agent has exited is awaited only for the sake of its local snapshot. Otherwise the others
continue, and go back if it returns in time.

See journal/design/returning-hosts.md.
"""

from collections.abc import Sequence

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.decisions import Continue, Pause, Preload, SearchPlan
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
    format_names,
    select_connected,
    select_ready,
)
from shardembed.cluster.coordinator.rules.members import keep_host_indices, select_members

# Continuing without a host transfers about one host's rows for the restore, for the repair, and
# for the repair after it has joined again. A spare makes the last one unnecessary.
MOVE_TRANSFER_COUNT = 3
SPARE_TRANSFER_COUNT = 2
# A machine that does not even accept connections is less likely to return in time than a stalled
# process, so it gets this part of the wait.
UNREACHABLE_WAIT_FRACTION = 1 / 4
# Of the progress timeout, which also bounds the calls that wait for the silent host.
MAX_WAIT_FRACTION = 1 / 2
# Of the restart timeout, and of the replay that the local snapshots would avoid.
RESTART_WAIT_FRACTION = 1 / 2


class HostsReturned(Failure, frozen=True):
    """The steps of the generation are discarded, since their commit would lack those hosts."""


def is_spare_ready(observation: Observation, generation: GenerationView, policy: Policy) -> bool:
    ready = select_ready(select_connected(observation, policy))
    usable_ids = {agent.agent_id for agent in ready if not agent.exclusion_reason}
    spare_count = len(usable_ids.difference(generation.agent_ids))
    return spare_count > policy.coordinator_host_count


def estimate_replacement_seconds(observation: Observation, policy: Policy) -> float:
    """Return the predicted cost of continuing without one member of the training generation."""
    generation = observation.generation
    if generation is None or generation.phase != "training":
        return 0.0
    has_spare = is_spare_ready(observation, generation, policy)
    transfer_count = SPARE_TRANSFER_COUNT if has_spare else MOVE_TRANSFER_COUNT
    return generation.replay_seconds + transfer_count * observation.transfer_seconds


def get_wait_seconds(
    replacement_seconds: float, is_port_open: bool | None, observation: Observation, policy: Policy
) -> float:
    """Return how long a member may be silent. No host waits while the notice of another runs."""
    if is_port_open is False or any(a.is_leaving for a in select_connected(observation, policy)):
        return 0.0
    # The recovery that follows a wait in vain must end before training stops for the deadline.
    generation = observation.generation
    recovery_seconds = policy.timeouts.host_seconds + observation.transfer_seconds
    if generation and generation.deadline_seconds < recovery_seconds:
        return 0.0
    seconds = min(replacement_seconds, MAX_WAIT_FRACTION * policy.timeouts.progress_seconds)
    return seconds * (1 if is_port_open else UNREACHABLE_WAIT_FRACTION)


def select_lost_members(observation: Observation, policy: Policy) -> list[AgentView]:
    timeout = policy.timeouts.host_seconds
    overdue = [
        agent
        for agent in select_silent_members(observation, policy)
        if agent.heartbeat_age_seconds >= timeout or not agent.is_registered
    ]
    cost_seconds = estimate_replacement_seconds(observation, policy) if overdue else 0.0
    wait_seconds = {
        is_port_open: get_wait_seconds(cost_seconds, is_port_open, observation, policy)
        for is_port_open in {agent.is_port_open for agent in overdue}
    }
    return [a for a in overdue if a.heartbeat_age_seconds >= wait_seconds[a.is_port_open]]


def select_silent_members(observation: Observation, policy: Policy) -> list[AgentView]:
    member_ids = set(observation.generation.agent_ids if observation.generation else ())
    silent_ids = member_ids - {agent.agent_id for agent in select_connected(observation, policy)}
    return [agent for agent in observation.agents if agent.agent_id in silent_ids]


def select_recently_silent_ids(observation: Observation, policy: Policy) -> frozenset[str]:
    """Return the members that a peer may have failed to ping only because they were silent."""
    member_ids = observation.generation.agent_ids if observation.generation else ()
    return frozenset(member_ids) - {
        agent.agent_id
        for agent in select_connected(observation, policy)
        if agent.returned_seconds > policy.timeouts.host_seconds
    }


def prepare_replacement(
    observation: Observation, generation: GenerationView, policy: Policy
) -> SearchPlan | Preload | Continue | None:
    """While a member is silent, plan without it, and let a spare preload until it returns."""
    if not select_silent_members(observation, policy):
        is_replacing = len(generation.preloading_ids) == len(generation.agent_ids)
        is_replacing &= generation.preloading_ids != generation.agent_ids
        has_returned = is_replacing and select_recently_silent_ids(observation, policy)
        return Preload(generation.agent_ids) if has_returned else None
    ready = select_ready(select_connected(observation, policy))
    if not (agent_ids := select_members(observation, policy, ready)):
        return Continue()
    has_spare = not set(generation.agent_ids).issuperset(agent_ids)
    return Preload(agent_ids) if has_spare else SearchPlan(agent_ids)


def estimate_snapshot_seconds(connected: Sequence[AgentView]) -> float:
    """Return the replay that the members of the latest commit avoid if all of them return."""
    members = [agent for agent in connected if agent.is_commit_member]
    if len({agent.snapshot_generation for agent in members}) != 1:
        return 0.0
    return min(agent.snapshot_seconds for agent in members)


def is_restart_awaited(
    observation: Observation, policy: Policy, connected: Sequence[AgentView]
) -> bool:
    """Return whether to wait for members whose agents have exited, since they may restart."""
    # The probe that its previous agent has failed makes a restarted host back off for a moment.
    returned = [a for a in connected if a.has_trained or a.exclusion_reason or not a.is_backing_off]
    if sum(agent.is_commit_member for agent in returned) >= observation.committed_host_count:
        return False
    if observation.predecessor and observation.predecessor[1] is not False:
        return False
    # The generation has already waited for a silent machine.
    if any(
        a.is_commit_member and a.is_unresponsive and not a.is_replaced for a in observation.agents
    ):
        return False
    seconds = min(estimate_snapshot_seconds(connected), policy.timeouts.restart_seconds)
    is_leaving = any(agent.is_leaving for agent in connected)
    return not is_leaving and observation.absence_seconds < RESTART_WAIT_FRACTION * seconds


def defer_joins(
    observation: Observation, policy: Policy, ready: Sequence[AgentView], agent_ids: tuple[str, ...]
) -> tuple[str, ...]:
    """Return `agent_ids` without the new hosts, if they would invalidate the local snapshots."""
    # After a restart, the dedicated coordinator is usually an agent that has one of the snapshots.
    selected_ids = set(agent_ids).union(
        agent.agent_id
        for agent in ready
        if agent.agent_id == observation.coordinator_id and policy.coordinator_host_count
        if not (agent.is_backing_off or agent.delays_commits or agent.has_failed_disk)
    )
    members = [a for a in ready if a.is_commit_member and a.agent_id in selected_ids]
    is_complete = len(members) == observation.committed_host_count >= policy.required_host_count
    join_seconds = observation.transfer_seconds + policy.timeouts.probe_seconds
    # After the stop for a join, heartbeats still report the snapshots that its commit has replaced.
    has_restart = not all(agent.has_trained for agent in members)
    is_complete &= len(members) <= (policy.max_host_count or len(members))
    if is_complete and has_restart and estimate_snapshot_seconds(members) > join_seconds:
        return tuple(agent.agent_id for agent in keep_host_indices(members))
    return agent_ids


def select_returned(
    observation: Observation, policy: Policy, connected: Sequence[AgentView]
) -> list[AgentView]:
    """Return the members of the latest commit that are worth waiting for. No shard need move."""
    # If the job could not run without an agent, the timeout begins with its return.
    is_blocked = observation.retry_state and observation.retry_state.exit_status
    absence_seconds = max(observation.idle_seconds, observation.absence_seconds)
    timeout = policy.timeouts.restart_seconds + MOVE_TRANSFER_COUNT * observation.transfer_seconds
    timeout += estimate_snapshot_seconds(connected)
    return [
        agent
        for agent in connected
        if agent.is_commit_member and agent.worker_count
        if not (agent.is_backing_off or agent.is_leaving or agent.is_unreachable)
        if (agent.age_seconds if is_blocked else absence_seconds) < timeout
    ]


def handle_returned_hosts(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Pause | None:
    """End a generation that lacks a member of the latest commit, if that member is back in time."""
    # Going back costs the steps so far and a new start. It saves at least the two repairs.
    lost_seconds = generation.replay_seconds + policy.timeouts.probe_seconds
    lost_seconds -= estimate_snapshot_seconds(select_connected(observation, policy))
    is_cheaper = lost_seconds < (MOVE_TRANSFER_COUNT - 1) * observation.transfer_seconds
    if generation.phase == "training" and any(
        agent.is_commit_member and agent.is_leaving for agent in observation.agents
    ):
        return None  # A signal never causes a replay.
    returned = [
        agent
        for agent in select_returned(observation, policy, select_connected(observation, policy))
        if agent.agent_id not in generation.agent_ids
        if min(agent.age_seconds, agent.returned_seconds) < generation.age_seconds
        if is_cheaper or (generation.phase == "planning" and not agent.has_trained)
    ]
    if not returned:
        return None
    return Pause(HostsReturned(kind="peer", message=f"{format_names(returned)} returned"))
