"""The decision while a generation runs."""

from collections.abc import Sequence

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.decisions import (
    Continue,
    Decision,
    Pause,
    Preload,
    Stop,
)
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
    format_names,
    select_connected,
    select_ready,
    select_starting,
)
from shardembed.cluster.coordinator.rules.faults import find_fault
from shardembed.cluster.coordinator.rules.joins import verify_join_links
from shardembed.cluster.coordinator.rules.leaving import handle_leaving_hosts
from shardembed.cluster.coordinator.rules.live_state import (
    interrupt_evaluation,
    interrupt_input_stall,
)
from shardembed.cluster.coordinator.rules.members import (
    find_refusal,
    find_unprotected_domain,
    select_members,
)
from shardembed.cluster.coordinator.rules.returning import (
    handle_returned_hosts,
    prepare_replacement,
    select_silent_members,
)
from shardembed.cluster.coordinator.rules.stragglers import handle_stragglers
from shardembed.redundancy.groups import MIN_LOSS_COUNT, get_cluster_loss_count


def can_recover_without_stalled_disks(
    connected: Sequence[AgentView], generation: GenerationView, policy: Policy
) -> bool:
    """The disks of a common stall block and recover at different times, so recent stalls count."""
    stalled_ids = {agent.agent_id for agent in connected if agent.has_recent_disk_stall}
    usable_ids = {a.agent_id for a in select_ready(connected) if not a.is_backing_off} - stalled_ids
    stalled_member_count = len(stalled_ids.intersection(generation.agent_ids))
    loss_count = max(MIN_LOSS_COUNT, get_cluster_loss_count(len(generation.agent_ids)))
    is_at_url = policy.has_shared_storage and generation.is_redundant
    is_restorable = is_at_url or stalled_member_count <= loss_count
    # A stall of most disks has a common cause, which may end before the progress timeout.
    is_minority = 2 * stalled_member_count > len(connected)
    return len(usable_ids) >= policy.required_host_count and is_restorable and not is_minority


def handle_blocked_member(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Pause | None:
    """End a stalled generation if a member reports that it cannot train, and the others suffice."""
    # The hosts of `train` share their disk.
    if policy.fixed_agent_count or generation.stalled_seconds < 2 * policy.timeouts.host_seconds:
        return None
    connected = select_connected(observation, policy)
    # A stop or a signal commits every step, which needs that member.
    if observation.is_stop_requested or any(agent.is_leaving for agent in connected):
        return None
    if not can_recover_without_stalled_disks(connected, generation, policy):
        return None
    for agent in select_starting(connected):
        if agent.agent_id in generation.agent_ids and agent.waiting_for:
            return Pause(Failure(kind="peer", message=f"{agent.name}: {agent.waiting_for}"))
    # While steps run, the stall may have another cause, and a pause would discard them.
    for agent in connected if generation.phase != "training" else ():
        if agent.agent_id in generation.agent_ids and agent.lacks_storage and agent.is_backing_off:
            return Pause(Failure(kind="peer", message=f"{agent.name}: {agent.exclusion_reason}"))
    return None


def decide_during_generation(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Decision:
    if fault := find_fault(observation, generation, policy):
        return fault
    if pause := handle_blocked_member(observation, generation, policy):
        return pause
    if generation.is_adopting:
        # An adoption waits for the disks of all members, while their steps count as progress.
        is_overdue = generation.age_seconds > policy.timeouts.host_seconds
        departure = handle_leaving_hosts(observation, generation, policy) if is_overdue else None
        return departure or Continue()
    connected = select_connected(observation, policy)
    ready = select_ready(connected)
    if refusal := find_refusal(observation, ready):
        return refusal
    is_ending = observation.is_stop_requested or generation.is_deadline_due
    is_ending = is_ending or any(agent.is_leaving for agent in connected)
    if is_ending and (pause := interrupt_input_stall(observation, generation, policy)):
        return pause
    if departure := handle_leaving_hosts(observation, generation, policy):
        return departure
    # A requested stop commits every step, however long that takes.
    is_running = generation.phase == "training" and not is_ending
    is_running = is_running and not select_silent_members(observation, policy)
    if is_running and (change := handle_stragglers(observation, generation, policy, ready)):
        return change
    if observation.is_stop_requested and (interruption := interrupt_evaluation(generation)):
        return interruption
    is_finishing = generation.phase in ("evaluating", "exporting") and not generation.is_publishing
    if observation.is_stop_requested and is_finishing:  # Every step is committed.
        return Pause(Failure(kind="peer", message="a stop was requested"))
    if generation.is_stopping or generation.phase not in ("planning", "restoring", "training"):
        return Continue()
    member_ids = set(generation.agent_ids)
    if observation.is_stop_requested:
        return Stop("a stop was requested", "stopped")
    if generation.is_deadline_due:
        return Stop("training.deadline is near", "deadline")
    if pause := handle_returned_hosts(observation, generation, policy):
        return pause
    if generation.phase != "training":
        return Continue()
    if preparation := prepare_replacement(observation, generation, policy):
        return preparation
    agent_ids = select_members(observation, policy, ready)
    if generation.has_proposal and not any(
        a.delays_commits for a in ready if a.agent_id in member_ids
    ):
        return Stop("another plan may be faster")
    joining_ids = set(agent_ids) - member_ids
    exposed_domain, next_exposed_domain = (
        find_unprotected_domain([agent for agent in ready if agent.agent_id in each])
        for each in (member_ids, set(agent_ids))
    )
    protects_domain = joining_ids and exposed_domain and not next_exposed_domain
    if len(agent_ids) <= len(member_ids) and not protects_domain:
        return Continue()
    # Hosts that start together join together.
    if any(
        agent.age_seconds < policy.timeouts.restart_seconds for agent in select_starting(connected)
    ):
        return Continue()
    is_preloaded = generation.preloaded_ids == agent_ids
    if generation.preloading_ids == agent_ids and not is_preloaded:
        return Preload(agent_ids)
    # The rounds of a preload slow down training, so a probe precedes them too.
    if check := verify_join_links(observation, policy, agent_ids, member_ids):
        return check
    joining = [agent for agent in ready if agent.agent_id in joining_ids]
    return Stop(f"{format_names(joining)} can join") if is_preloaded else Preload(agent_ids)
