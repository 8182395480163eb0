"""Leaves out the hosts on which `commit.url` is another location than on the others."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

from shardembed.cluster.coordinator.observation import AgentView


def group_by_location(agents: Sequence[AgentView]) -> list[list[AgentView]]:
    groups: list[tuple[frozenset[str], list[AgentView]]] = []
    for agent in agents:
        assert agent.location
        names = agent.location.marker_names
        if group := next((members for known, members in groups if known & names), None):
            group.append(agent)
        else:
            groups.append((names, [agent]))
    return [members for _, members in groups]


def rank_location(agents: Sequence[AgentView]) -> tuple[bool, int, int, float]:
    """The job's location has its commits. Before the first one, most hosts define it."""
    return (
        any(agent.location and agent.location.has_head for agent in agents),
        sum(agent.is_commit_member for agent in agents),
        len(agents),
        max(agent.age_seconds for agent in agents),
    )


def exclude_other_locations(agents: Sequence[AgentView]) -> tuple[AgentView, ...]:
    """Return `agents`. Those at another location count as starting, until they have the mount."""
    # An agent with other settings, which include the URL, is refused instead.
    agents_by_job: defaultdict[str, list[AgentView]] = defaultdict(list)
    for agent in agents:
        if agent.location and agent.fingerprint is not None and agent.is_registered:
            agents_by_job[agent.fingerprint].append(agent)
    reasons: dict[str, str] = {}
    for job_agents in agents_by_job.values():
        expected, *others = sorted(group_by_location(job_agents), key=rank_location, reverse=True)
        reason = (
            f"commit.url is not the same location as on {expected[0].name}. Mount the same "
            "directory, or use the same S3 endpoint"
        )
        reasons |= {agent.agent_id: reason for group in others for agent in group}
    return tuple(
        replace(agent, fingerprint=None, has_other_location=True, waiting_for=reason)
        if (reason := reasons.get(agent.agent_id, ""))
        else agent
        for agent in agents
    )
