"""Which broken links delay a join. A running member cannot back off."""

from dataclasses import replace

from shardembed.cluster.coordinator.decisions import Exclude, Probe, Stop
from shardembed.cluster.coordinator.observation import Observation, Policy, format_names
from shardembed.cluster.coordinator.rules.members import (
    are_domains_protected,
    find_excluded,
    find_excluded_with_domains,
)

# The removal of a member moves its shards without a preload, which one more host does not repay.
MIN_GAINED_HOST_COUNT = 2


def verify_join_links(
    observation: Observation, policy: Policy, agent_ids: tuple[str, ...], member_ids: set[str]
) -> Probe | Exclude | Stop | None:
    """A joining host yields to a member, unless that member keeps out several more hosts.

    A member also yields if as many hosts then protect every failure domain.
    Two members can have a broken link that no step uses.
    """
    probe = observation.probe
    if probe is None or not probe.agent_ids.issuperset(agent_ids):
        return Probe(agent_ids)
    member_pairs = frozenset(pair for pair in probe.broken_pairs if member_ids.issuperset(pair))
    other_pairs = probe.broken_pairs - member_pairs
    blocked_ids = {key for pair in other_pairs if member_ids.intersection(pair) for key in pair}
    failed_ids = probe.failed_ids | (blocked_ids - member_ids)
    if excluded := find_excluded(
        replace(probe, failed_ids=failed_ids, broken_pairs=other_pairs), member_ids
    ):
        # The next generation is chosen in the same way.
        removed_ids = find_excluded_with_domains(observation, policy, probe)
        removed = [a for a in observation.agents if a.agent_id in member_ids & set(removed_ids)]
        is_gain = len(excluded) - len(removed_ids) >= MIN_GAINED_HOST_COUNT
        if removed and is_gain and not probe.failed_ids:
            return Stop(f"more hosts can train without {format_names(removed)}, whose links fail")
        remaining_ids = set(agent_ids) - set(removed_ids)
        protects_domain = (
            not policy.has_shared_storage
            and len(remaining_ids) >= len(member_ids)
            and are_domains_protected(observation, remaining_ids)
            and not are_domains_protected(
                observation, (member_ids | set(agent_ids)) - set(excluded)
            )
            and not are_domains_protected(observation, member_ids)
        )
        if removed and protects_domain and not probe.failed_ids:
            names = format_names(removed)
            return Stop(f"another failure domain can join without {names}, whose links fail")
        return Exclude(excluded)
    if not member_pairs:
        return None
    # The next generation may use every link, so it lacks some members.
    removed_ids, joining_ids = find_excluded(probe, ()), set(agent_ids) - member_ids
    if len(removed_ids) > len(joining_ids):
        return Exclude(tuple(sorted(joining_ids)))
    pair = min(member_pairs)
    joining = format_names([a for a in observation.agents if a.agent_id in joining_ids])
    names = " and ".join(agent.name for agent in observation.agents if agent.agent_id in pair)
    return Stop(f"{joining} can join, and the link between {names} is broken")
