"""Which agents form the next generation."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace

from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.coordinator.decisions import (
    Exclude,
    Probe,
    Refuse,
)
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    Policy,
    ProbeResult,
    select_connected,
    select_ready,
)
from shardembed.cluster.coordinator.stragglers.straggler_policy import count_useful_hosts
from shardembed.redundancy.groups import is_domain_protected

# One more than this many per host costs less than a standby saves.
# See journal/design/stragglers.md.
MAX_EVEN_MICRO_BATCH_COUNT = 8
# All subsets of 6 spares with broken links. Each pass repeats the search.
MAX_SPARE_SET_COUNT = 64


def defines_job(agent: AgentView, observation: Observation) -> bool:
    """An agent that has only failed to restore the commit was never compared with it."""
    is_blocked = observation.retry_state and observation.retry_state.exit_status
    return agent.has_trained and (agent.has_head or not is_blocked)


def find_refusal(observation: Observation, ready: Sequence[AgentView]) -> Refuse | None:
    """The job is that of hosts that have trained, of most of the commit's, or of most hosts."""
    counts = Counter(agent.fingerprint for agent in ready)
    if len(counts) <= 1:
        return None
    head_counts = Counter(agent.fingerprint for agent in ready if agent.has_head)
    # Fewer hosts with a head may be leftovers of an earlier run.
    min_head_count = max(observation.committed_host_count // 2 + 1, REDUNDANT_HOST_COUNT)
    reference = max(
        ready,
        key=lambda a: (
            defines_job(a, observation),
            observation.committed_host_count > 0 and head_counts[a.fingerprint] >= min_head_count,
            counts[a.fingerprint],
            a.has_head,
            a.age_seconds,
        ),
    )
    refused = tuple(a.agent_id for a in ready if a.fingerprint != reference.fingerprint)
    return Refuse(refused, reference.agent_id)


def find_excluded(probe: ProbeResult, preferred_ids: Iterable[str]) -> tuple[str, ...]:
    """Return few agents without which all probed pairs can connect in both directions."""
    preferred = set(preferred_ids)
    excluded = set(probe.failed_ids)
    pairs = {frozenset(pair) for pair in probe.broken_pairs}
    while pairs := {pair for pair in pairs if not pair & excluded}:
        degrees = Counter(agent_id for pair in pairs for agent_id in pair)
        excluded.add(max(degrees, key=lambda key: (degrees[key], key not in preferred, key)))
    if len(probe.agent_ids - excluded) < REDUNDANT_HOST_COUNT:
        connected_ids = find_connected_group(probe, preferred)
        excluded = set(probe.agent_ids - connected_ids) if connected_ids else excluded
    return tuple(sorted(excluded))


def find_connected_group(probe: ProbeResult, preferred_ids: set[str]) -> set[str]:
    """Return at least three agents without a broken pair, which the greedy choice can miss."""
    agent_ids = sorted(
        probe.agent_ids - probe.failed_ids, key=lambda k: (k not in preferred_ids, k)
    )
    peers = {agent_id: set(agent_ids) - {agent_id} for agent_id in agent_ids}
    for source, target in probe.broken_pairs:
        if source in peers and target in peers:
            peers[source].discard(target)
            peers[target].discard(source)
    for first, second in itertools.combinations(agent_ids, 2):
        if second in peers[first] and peers[first] & peers[second]:
            group = {first, second}
            for agent_id in agent_ids:
                if group <= peers[agent_id]:
                    group.add(agent_id)
            return group
    return set()


def find_blocked_peer_ids(pairs: Iterable[tuple[str, str]], agent_id: str) -> set[str]:
    return {key for pair in pairs if agent_id in pair for key in pair} - {agent_id}


def are_domains_protected(observation: Observation, agent_ids: Collection[str]) -> bool:
    return not find_unprotected_domain([a for a in observation.agents if a.agent_id in agent_ids])


def find_excluded_with_domains(
    observation: Observation, policy: Policy, probe: ProbeResult
) -> tuple[str, ...]:
    """Like `find_excluded`, but prefer as many agents whose exclusion protects every domain."""
    preferred_ids = [observation.coordinator_id]
    excluded = find_excluded(probe, preferred_ids)
    remaining_ids = probe.agent_ids - set(excluded)
    domain = find_unprotected_domain([a for a in observation.agents if a.agent_id in remaining_ids])
    if domain is None or policy.has_shared_storage:
        return excluded
    for agent in observation.agents:
        if agent.agent_id in excluded and agent.failure_domain != domain:
            failed_ids = probe.failed_ids | find_blocked_peer_ids(
                probe.broken_pairs, agent.agent_id
            )
            alternative = find_excluded(replace(probe, failed_ids=failed_ids), preferred_ids)
            if len(alternative) <= len(excluded) and are_domains_protected(
                observation, probe.agent_ids - set(alternative)
            ):
                return alternative
    return excluded


def verify_connectivity(
    observation: Observation, policy: Policy, agent_ids: tuple[str, ...]
) -> Probe | Exclude | None:
    probe = observation.probe
    if probe is None or not probe.agent_ids.issuperset(agent_ids):
        return Probe(agent_ids)
    excluded = find_excluded_with_domains(observation, policy, probe)
    return Exclude(excluded) if excluded else None


def count_training_hosts(candidate_count: int, policy: Policy) -> int:
    """Standbys train too if some members would otherwise get one more of few micro-batches."""
    host_count = candidate_count - policy.coordinator_host_count
    if not policy.micro_batch_count or policy.coordinator_host_count < 2 or host_count < 1:
        return host_count
    batch_count = math.ceil(policy.micro_batch_count / (candidate_count - 1))
    if batch_count > MAX_EVEN_MICRO_BATCH_COUNT:
        return host_count
    return max(host_count, math.ceil(policy.micro_batch_count / batch_count))


def select_failed_disk_ids(
    candidates: Sequence[AgentView], running_ids: Collection[str], policy: Policy
) -> set[str]:
    """A member keeps its shards until a commit fails on its disk, since commits avoid that disk."""
    return {
        agent.agent_id
        for agent in candidates
        if agent.agent_id not in running_ids
        if agent.has_failed_disk
        or (agent.disk_error and not (agent.is_commit_member or policy.has_shared_storage))
    }


def find_unprotected_domain(members: Sequence[AgentView]) -> str | None:
    """Return the failure domain whose loss the commits of `members` do not survive."""
    sizes = Counter(agent.failure_domain for agent in members if agent.failure_domain)
    return next((key for key in sizes if not is_domain_protected(sizes[key], len(members))), None)


def protect_domains(
    members: list[AgentView], spares: Sequence[AgentView], policy: Policy, coordinator_id: str
) -> list[AgentView]:
    """Return `members` with the fewest of the first `spares` that make every domain protected.

    The spares join, or replace members at the host limit or if joining does not suffice. If they
    are too few, nothing changes.
    """
    if (domain := find_unprotected_domain(members)) is None or len(members) == 1:
        return members
    # This order has no measured value, so that each pass of a running exchange has the same result.
    replaceable = sorted(
        (agent for agent in members if agent.failure_domain == domain),
        key=lambda a: (
            a.is_replaceable,
            not a.is_commit_member,
            a.agent_id != coordinator_id,
            a.name,
        ),
    )
    for max_count in (policy.max_host_count, len(members)):
        selected, removable = list(members), list(replaceable)
        for spare in (agent for agent in spares if agent.failure_domain != domain):
            if len(selected) == max_count:
                selected.remove(removable.pop())
            selected.append(spare)
            if find_unprotected_domain(selected) is None:
                return selected
    return members


def iterate_spare_sets(spares: Sequence[AgentView]) -> Iterator[Sequence[AgentView]]:
    """Yield the smallest subsets, and then prefixes. The exact search is NP-hard."""
    sizes = range(len(spares) + 1)
    subsets = (each for size in sizes for each in itertools.combinations(spares, size))
    yield from itertools.islice(subsets, MAX_SPARE_SET_COUNT)
    if 2 ** len(spares) > MAX_SPARE_SET_COUNT:
        yield from (spares[:size] for size in sizes)


def protect_domains_with_links(
    members: list[AgentView], spares: Sequence[AgentView], policy: Policy, observation: Observation
) -> list[AgentView]:
    """Like `protect_domains`, but spares replace the members to which their links are broken.

    If no such choice exists, the links are ignored, so that the next probe tests them again.
    """
    links, coordinator_id = observation.broken_links, observation.coordinator_id
    member_ids = {agent.agent_id for agent in members}

    def has_blocked_spare(agents: Sequence[AgentView]) -> bool:
        agent_ids = {agent.agent_id for agent in agents}
        return any(agent_ids.issuperset(pair) and not member_ids.issuperset(pair) for pair in links)

    selected = protect_domains(members, spares, policy, coordinator_id)
    if not has_blocked_spare(selected):
        return selected
    blocked_ids: defaultdict[str, set[str]] = defaultdict(set)
    for source, target in itertools.filterfalse(member_ids.issuperset, links):
        blocked_ids[source].add(target)
        blocked_ids[target].add(source)
    domain, count = find_unprotected_domain(members), len(members)
    candidates = sorted(spares, key=lambda agent: agent.failure_domain == domain)
    for preferred in iterate_spare_sets([a for a in candidates if a.agent_id in blocked_ids]):
        kept_ids: set[str] = set()
        for agent in (*preferred, *members, *candidates):
            if kept_ids.isdisjoint(blocked_ids.get(agent.agent_id, ())):
                kept_ids.add(agent.agent_id)
        ranked = [agent for agent in (*members, *candidates) if agent.agent_id in kept_ids]
        alternative = protect_domains(ranked[:count], ranked[count:], policy, coordinator_id)
        if len(alternative) >= count and not find_unprotected_domain(alternative):
            return alternative
    return selected


def select_members(
    observation: Observation, policy: Policy, ready: Sequence[AgentView]
) -> tuple[str, ...]:
    """Return the members of the next generation, in the order of their host indices."""
    running_ids = set(observation.generation.agent_ids if observation.generation else ())
    candidates = [a for a in ready if not a.is_backing_off or a.agent_id in running_ids]
    dedicated_id = observation.coordinator_id if policy.coordinator_host_count else None
    failed_ids = select_failed_disk_ids(candidates, running_ids, policy)
    # Members hold shards, so spares only join below the host limit, or replace stragglers and
    # failed disks. At a launch, the slowest hosts become the spares.
    ranked = sorted(
        candidates,
        key=lambda agent: (
            # Of the failed disks, one that accepts writes and failed long ago most likely works.
            (bool(agent.disk_error), agent.disk_failure_time) * (agent.agent_id in failed_ids),
            agent.agent_id == dedicated_id,
            agent.is_replaceable,
            agent.agent_id not in running_ids,
            not agent.is_commit_member,
            # A preload shows a spare's steal time, which an idle spare hides.
            agent.agent_id not in observation.prepared_ids,
            max(agent.cpu_slowdown, agent.start_slowdown),
            not agent.has_trained,
        ),
    )
    host_count = max(
        count_training_hosts(len(candidates), policy),
        # No shard moves only to create a standby.
        sum(agent.is_commit_member and agent.agent_id != dedicated_id for agent in candidates),
        policy.required_host_count,
        observation.min_member_count,
    )
    stragglers = [agent.straggler for agent in candidates if agent.agent_id != dedicated_id]
    min_count = max(policy.required_host_count, observation.min_member_count)
    host_count = min(host_count, count_useful_hosts(stragglers, min_count))
    working = ranked[: len(ranked) - len(failed_ids)]
    # Each member raises the number of disks that a commit needs. Those of `train` are one disk.
    if len(working) >= policy.required_host_count and not policy.fixed_agent_count:
        host_count = min(host_count, max(len(working), observation.min_member_count))
    members = ranked[:host_count][: policy.max_host_count]
    if not policy.has_shared_storage:
        spares = working[len(members) :]
        members = protect_domains_with_links(members, spares, policy, observation)
    selected_ids = {agent.agent_id for agent in members}
    selected = [agent for agent in candidates if agent.agent_id in selected_ids]
    if len(selected) == observation.committed_host_count:
        selected = keep_host_indices(selected)
    return tuple(agent.agent_id for agent in selected)


def keep_host_indices(agents: Sequence[AgentView]) -> list[AgentView]:
    """Order `agents` by their indices in the latest commit. The others take the free indices."""
    kept = {a.commit_index: a for a in agents if a.commit_index in range(len(agents))}
    others = (agent for agent in agents if kept.get(agent.commit_index) is not agent)
    return [kept.get(index) or next(others) for index in range(len(agents))]


def select_standby_ids(observation: Observation, policy: Policy) -> tuple[str, ...]:
    """Return agents that can replace a dedicated coordinator without a change of members."""
    used_ids = {observation.coordinator_id}
    if observation.generation:
        used_ids.update(observation.generation.agent_ids)
    elif member_ids := [agent.agent_id for agent in observation.agents if agent.is_commit_member]:
        used_ids.update(member_ids)
    else:
        return ()
    ready = select_ready(select_connected(observation, policy))
    ready.sort(key=lambda agent: agent.cpu_slowdown)
    agent_ids = [a.agent_id for a in ready if a.agent_id not in used_ids and not a.lacks_storage]
    return tuple(agent_ids[: policy.coordinator_host_count])
