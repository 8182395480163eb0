"""The decision while a generation runs."""

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.decisions import (
    Continue,
    Decision,
    Pause,
    Preload,
    SearchPlan,
    Stop,
)
from shardembed.cluster.coordinator.observation import (
    GenerationView,
    Observation,
    Policy,
    format_names,
    select_connected,
    select_ready,
    select_starting,
)
from shardembed.cluster.coordinator.rules.faults import find_fault
from shardembed.cluster.coordinator.rules.leaving import handle_leaving_hosts
from shardembed.cluster.coordinator.rules.members import (
    find_refusal,
    select_members,
    select_restarted,
    verify_connectivity,
)
from shardembed.cluster.coordinator.rules.stragglers import handle_stragglers


def decide_during_generation(
    observation: Observation, generation: GenerationView, policy: Policy
) -> Decision:
    if fault := find_fault(observation, generation, policy):
        return fault
    connected = select_connected(observation, policy)
    ready = select_ready(connected)
    if refusal := find_refusal(ready):
        return refusal
    if departure := handle_leaving_hosts(observation, generation, policy):
        return departure
    # A requested stop commits every step, however long that takes.
    is_ending = observation.is_stop_requested or generation.is_deadline_due
    is_ending = is_ending or any(agent.is_leaving for agent in connected)
    is_running = generation.phase == "training" and not is_ending
    if is_running and (change := handle_stragglers(observation, generation, policy, ready)):
        return change
    if generation.is_stopping or generation.phase not in ("planning", "restoring", "training"):
        return Continue()
    member_ids = set(generation.agent_ids)
    if observation.is_stop_requested:
        return Stop("a stop was requested", "stopped", is_urgent=True)
    if generation.is_deadline_due:
        return Stop("training.deadline is near", "deadline")

    if generation.phase == "planning" and (
        restarted := [
            agent
            for agent in select_restarted(observation, policy, connected)
            if agent.age_seconds < generation.age_seconds and agent.agent_id not in member_ids
        ]
    ):
        return Pause(Failure(kind="peer", message=f"{format_names(restarted)} restarted"))
    if generation.phase != "training":
        return Continue()
    agent_ids = select_members(observation, policy, ready)
    if not member_ids.issubset(agent.agent_id for agent in connected):
        return SearchPlan(agent_ids) if agent_ids else Continue()  # A member's timeout is running.
    if generation.has_proposal and not any(
        a.delays_commits for a in ready if a.agent_id in member_ids
    ):
        return Stop("another plan may be faster")
    joining_ids = set(agent_ids) - member_ids
    if len(agent_ids) <= len(member_ids):
        return Continue()
    if generation.is_repairing:  # A stop now would leave all hosts idle until it has finished.
        return Continue()
    # Hosts that start together join together.
    if any(
        agent.age_seconds < policy.timeouts.restart_seconds for agent in select_starting(connected)
    ):
        return Continue()
    if generation.preloaded_ids != agent_ids:
        return Preload(agent_ids)
    joining = [agent for agent in ready if agent.agent_id in joining_ids]
    check = verify_connectivity(observation, agent_ids, member_ids)
    return check or Stop(f"{format_names(joining)} can join")
