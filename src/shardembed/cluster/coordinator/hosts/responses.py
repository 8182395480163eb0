"""The immutable record from which server threads answer heartbeats."""

import itertools
import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from shardembed.cluster.common.messages import Heartbeat, HeartbeatResponse, RecipientState

# In a smaller cluster, each agent sends its heartbeats to the coordinator.
MIN_TREE_AGENT_COUNT = 64
MAX_SHARED_SPARE_COUNT = 16


@dataclass(frozen=True)
class ResponseTable:
    shared: HeartbeatResponse
    # None if unknown.
    registered_ids: frozenset[str] | None = None
    # The leaving agents that may exit.
    released_ids: frozenset[str] = frozenset()
    # The next two are indexed by agent ID.
    conflicting_addresses: Mapping[str, str] = field(default_factory=dict)
    relay_addresses: Mapping[str, str] = field(default_factory=dict)

    def build_response(self, agent_id: str) -> HeartbeatResponse:
        is_registered = self.registered_ids is None or agent_id in self.registered_ids
        recipient = RecipientState(
            is_registered=is_registered,
            conflicting_address=self.conflicting_addresses.get(agent_id),
            may_leave=agent_id in self.released_ids,
            relay_address=self.relay_addresses.get(agent_id) if is_registered else None,
        )
        return msgspec.structs.replace(self.shared, recipient=recipient)


def select_spare_addresses(
    connected: Sequence[Heartbeat], member_ids: Collection[str]
) -> tuple[str, ...]:
    """Return `HeartbeatResponse.spare_addresses`."""
    members = (beat.member for beat in connected if not beat.is_leaving)
    addresses = (member.address for member in members if member.agent_id not in member_ids)
    return tuple(itertools.islice(addresses, MAX_SHARED_SPARE_COUNT))


def assign_relays(
    connected: Sequence[Heartbeat], coordinator_id: str, previous: Mapping[str, str] | None = None
) -> dict[str, str]:
    """Return the address of each agent's relay: the first of a group of about sqrt(N) agents.

    The relays of `previous` remain, because agents bypass a new one until it has a response. So do
    the entries of disconnected agents, which an overloaded coordinator must not get calls from.
    """
    members = [
        beat.member
        for beat in connected
        if beat.generation and not beat.is_leaving and beat.member.agent_id != coordinator_id
    ]
    previous = previous or {}
    if len(members) < MIN_TREE_AGENT_COUNT and not previous:
        return {}
    group_size = math.isqrt(max(len(members), len(previous)))
    connected_ids = {beat.member.agent_id for beat in connected}
    relays = {key: address for key, address in previous.items() if key not in connected_ids}
    addresses = set(previous.values())
    starts = [i for i, member in enumerate(members) if i == 0 or member.address in addresses]
    for start, stop in itertools.pairwise([*starts, len(members)]):
        count = max(1, round((stop - start) / group_size))
        bounds = [start + (stop - start) * index // count for index in range(count + 1)]
        for first, end in itertools.pairwise(bounds):
            relays |= {each.agent_id: members[first].address for each in members[first + 1 : end]}
    return relays
