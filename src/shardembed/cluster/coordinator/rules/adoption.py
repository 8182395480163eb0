"""Whether a new coordinator continues the generation that its predecessor started."""

from collections.abc import Sequence

from shardembed.cluster.common.job_metadata import GenerationRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.decisions import Start, Wait
from shardembed.cluster.coordinator.observation import Observation, Policy


class Adoption(Start):
    """`agent_ids` are the members of the running generation."""


def decide_adoption(
    observation: Observation,
    policy: Policy,
    generation: GenerationRecord | None,
    connected: Sequence[Heartbeat],
) -> Adoption | Wait | None:
    """`generation` is the stored one. Return None if it cannot continue."""
    if generation is None:
        return None
    member_ids = {
        beat.training_index: beat.member.agent_id
        for beat in connected
        if beat.generation and beat.generation.nonce == generation.nonce
    }
    fingerprints = {beat.member.agent_id: beat.fingerprint for beat in connected}
    if not member_ids or None in member_ids:
        return None
    if len(member_ids) < generation.host_count or observation.coordinator_id not in fingerprints:
        # The members that wait for a lost one end the generation sooner.
        is_overdue = observation.term_seconds > 2 * policy.timeouts.host_seconds
        return None if is_overdue else Wait("the members of the running generation")
    if fingerprints[observation.coordinator_id] != fingerprints[member_ids[0]]:
        return None  # The coordinator is still starting, or has another job.
    agent_ids = tuple(member_ids[index] for index in range(generation.host_count))
    return Adoption(agent_ids, is_restart=False)
