"""When a running generation ends because of the speed of a member."""

from collections.abc import Sequence

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.decisions import (
    Pause,
    Preload,
    SearchPlan,
    Stop,
)
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
    select_connected,
    select_ready,
)
from shardembed.cluster.coordinator.rules.members import (
    select_members,
)
from shardembed.cluster.coordinator.stragglers.straggler_policy import is_commit_overdue


def select_spares(observation: Observation, policy: Policy) -> list[AgentView]:
    """Return the agents with which `select_members` would replace stragglers."""
    used_ids = set(observation.generation.agent_ids if observation.generation else ())
    if policy.coordinator_host_count:
        used_ids.add(observation.coordinator_id)
    return [
        agent
        for agent in select_ready(select_connected(observation, policy))
        if not (agent.agent_id in used_ids or agent.is_backing_off or agent.is_replaceable)
    ]


def handle_stragglers(
    observation: Observation, generation: GenerationView, policy: Policy, ready: Sequence[AgentView]
) -> SearchPlan | Preload | Stop | Pause | None:
    """Training continues until the plan without the stragglers is known, and spares have loaded it.

    A straggler that stays gets less work if the review of the plan finds that this pays.
    """
    if not any(agent.straggler for agent in ready):
        return None
    agent_ids = select_members(observation, policy, ready)
    removed_ids = set(generation.agent_ids) - set(agent_ids)
    removed = [a.straggler for a in ready if a.straggler and a.agent_id in removed_ids]
    if not removed:
        return None
    description = f"{removed[0].describe_slowdown()} is degraded"
    if len(removed) > 1:
        description += f", like {len(removed) - 1} more"
    if not generation.is_stopping:
        if generation.planned_ids != agent_ids:
            return SearchPlan(agent_ids)
        # A slow link or disk delays the commits, so a preload would only prolong its effect.
        needs_preload = not any(straggler.delays_commits for straggler in removed)
        needs_preload &= not set(generation.agent_ids).issuperset(agent_ids)
        if needs_preload and generation.preloaded_ids != agent_ids:
            return Preload(agent_ids)
        return Stop(description)
    is_overdue = is_commit_overdue(generation.stopping_seconds, generation.uncommitted_seconds)
    if is_overdue and any(straggler.delays_commits for straggler in removed):
        return Pause(Failure(kind="peer", message=description))
    return None
