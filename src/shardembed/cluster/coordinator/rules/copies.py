"""Converts an observation to the input of the replication state machine, and adds its output."""

from collections.abc import Sequence
from dataclasses import replace

from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.observation import Observation, Policy, is_commit_at_url
from shardembed.cluster.coordinator.rules.returning import is_spare_ready, select_silent_members
from shardembed.cluster.coordinator.rules.stopping import select_expected_agents
from shardembed.replication.decommission import is_host_removable
from shardembed.replication.events import (
    STORAGE_TIMEOUT_COUNT,
    ClusterObserved,
    GenerationStatus,
    HostStatus,
)
from shardembed.replication.state import ReplicationState

# Of the host timeout. A machine whose agent is only stalled has accepted a connection by then.
SILENCE_FRACTION = 0.6


def select_repairing_addresses(
    observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
) -> tuple[str, ...]:
    """Return the members that wait for an unreachable one, if they can protect the files alone.

    If that member returns, the next commit deletes the copies. See journal/design/piece-repair.md.
    """
    generation, seconds = observation.generation, SILENCE_FRACTION * policy.timeouts.host_seconds
    if generation and is_spare_ready(observation, generation, policy):
        return ()  # Its preload needs the same links, and shortens the pause.
    if generation:
        is_unreachable = generation.phase == "training" and generation.is_redundant
        is_unreachable &= any(
            agent.is_port_open is None and agent.heartbeat_age_seconds > seconds
            for agent in select_silent_members(observation, policy)
        )
    else:  # A new coordinator may be waiting for its predecessor.
        is_unreachable = bool(observation.predecessor and observation.predecessor[1] is None)
        is_unreachable &= observation.term_seconds > policy.timeouts.host_seconds / 4
    is_unreachable &= not is_commit_at_url(observation, policy)
    if not is_unreachable or any(beat.is_leaving for beat in connected):
        return ()
    addresses = [beat.member.address for beat in connected if beat.training_index is not None]
    return tuple(addresses) if len(addresses) >= REDUNDANT_HOST_COUNT else ()


def select_final_addresses(
    observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
) -> tuple[str, ...]:
    """Return the members of the last generation if all agents are leaving: their disks are kept."""
    if is_commit_at_url(observation, policy) or policy.fixed_agent_count or observation.generation:
        return ()
    may_receiver_connect = observation.unconnected_agent_count and not observation.has_outcome
    if may_receiver_connect or not all(beat.is_leaving for beat in connected):
        return ()
    numbers = {b.member.address: b.generation.number for b in connected if b.generation}
    last_number = max(numbers.values(), default=0)
    addresses = tuple(address for address, number in numbers.items() if number == last_number)
    return addresses if len(addresses) > 1 else ()


def build_cluster_event(
    observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
) -> ClusterObserved:
    generation, timeout = observation.generation, policy.timeouts.host_seconds
    # A commit on a slow link delays heartbeats, so this is the age that ends a generation.
    max_age_seconds = timeout if generation else timeout / 2
    hosts = tuple(
        HostStatus(
            agent.agent_id,
            agent.address,
            agent.is_leaving,
            agent.is_disk_expendable,
            is_disk_blocked=agent.disk_blocked_seconds > STORAGE_TIMEOUT_COUNT * timeout,
            is_slow=agent.delays_commits or agent.has_recent_disk_stall,
        )
        for agent in sorted(observation.agents, key=lambda agent: -agent.age_seconds)
        if agent.heartbeat_age_seconds < max_age_seconds
        if agent.needs_release or not agent.is_leaving
    )
    generation_numbers = [beat.generation.number for beat in connected if beat.generation]
    generation_numbers += [observation.head.generation] if observation.head else []
    return ClusterObserved(
        hosts=hosts,
        head=observation.head,
        proposed_head=observation.proposed_head,
        generation=GenerationStatus(
            generation.key,
            frozenset(generation.agent_ids),
            generation.is_redundant,
            generation.pending_head,
        )
        if generation
        else None,
        generation_number=max(generation_numbers, default=-1),
        repair_addresses=select_repairing_addresses(observation, policy, connected)
        or select_final_addresses(observation, policy, connected),
        checks_restorability=bool(select_expected_agents(observation, policy)),
        has_shared_storage=policy.has_shared_storage,
        timeout_seconds=timeout,
        transfer_seconds=observation.transfer_seconds,
        link_bytes_per_second=observation.link_bytes_per_second,
    )


def add_replication_state(observation: Observation, state: ReplicationState) -> Observation:
    leaving_ids = state.cluster.leaving_ids
    return replace(
        observation,
        decommission=state.decommission,
        removable_ids=frozenset(each for each in leaving_ids if is_host_removable(state, each)),
        pending_head_error=state.pending_error,
        is_repairing=state.repaired_addresses != state.cluster.repair_addresses,
        is_restorable=state.is_restorable,
    )
