"""Whether a new coordinator continues the generation that its predecessor started."""

from collections.abc import Sequence

from shardembed.cluster.common.job_metadata import GenerationRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.decisions import Start, Wait
from shardembed.cluster.coordinator.observation import Observation, Policy
from shardembed.cluster.coordinator.rules.returning import get_wait_seconds


class Adoption(Start):
    """`agent_ids` are the members of the running generation."""


def get_member_timeout(observation: Observation, policy: Policy) -> float:
    """Return the time after the election at which an absent member counts as lost."""
    host_seconds, predecessor = policy.timeouts.host_seconds, observation.predecessor
    timeout = 2 * host_seconds if observation.unconnected_agent_count else host_seconds / 4
    if predecessor is None:
        return timeout
    seconds = get_wait_seconds(*predecessor, observation, policy)
    return max(timeout, seconds - host_seconds)  # Its lease has run out meanwhile.


def are_members_alive(members: Sequence[Heartbeat], policy: Policy) -> bool:
    """A step needs all members, so an absent one only lacks the store or the new coordinator."""
    min_seconds = policy.timeouts.host_seconds / 2
    return any(b.step_age_seconds < max(min_seconds, 2 * b.times.step_seconds) for b in members)


def decide_adoption(
    observation: Observation,
    policy: Policy,
    generation: GenerationRecord | None,
    connected: Sequence[Heartbeat],
) -> Adoption | Wait | None:
    """`generation` is the stored one. Return None if it cannot continue."""
    # An adoption would abort a running decommission, which a stalled store then never repeats.
    if generation is None or (observation.decommission and observation.decommission.is_running):
        return None
    members = [b for b in connected if b.generation and b.generation.nonce == generation.nonce]
    member_ids = {beat.training_index: beat.member.agent_id for beat in members}
    fingerprints = {beat.member.agent_id: beat.fingerprint for beat in connected}
    if not member_ids or None in member_ids:
        return None
    if len(member_ids) < generation.host_count or observation.coordinator_id not in fingerprints:
        is_overdue = observation.term_seconds > get_member_timeout(observation, policy)
        if are_members_alive(members, policy) and not any(b.is_leaving for b in connected):
            is_overdue &= observation.term_seconds > policy.timeouts.progress_seconds
        return None if is_overdue else Wait("the members of the running generation")
    if fingerprints[observation.coordinator_id] != fingerprints[member_ids[0]]:
        return None  # The coordinator is still starting, or has another job.
    agent_ids = tuple(member_ids[index] for index in range(generation.host_count))
    return Adoption(agent_ids, is_restart=False)
