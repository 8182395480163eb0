"""The agents that have stopped sending heartbeats, as far as they concern leaving hosts."""

import heapq
from collections.abc import Iterable, Sequence

from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import AgedMember
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.observation import (
    Observation,
    Policy,
    SilentAgent,
    select_connected,
)
from shardembed.cluster.coordinator.port_probes import PortProbes
from shardembed.cluster.coordinator.rules.leaving import get_silence_timeout, select_holders

# Every reply to a heartbeat has this many. The wait for one silent agent covers the others too.
MAX_SHARED_RECEIVER_COUNT = 4


class SilentAgentTracker:
    """`receivers` come from the previous coordinator, since a silent agent never reports."""

    def __init__(
        self, registry: AgentRegistry, receivers: Iterable[AgedMember], now: float
    ) -> None:
        self._registry = registry
        self._inherited_times = {member: now - seconds for member, seconds in receivers}
        self._released_ids: set[str] = set()
        self._port_probes: dict[MemberRecord, PortProbes] = {}

    def record_releases(self, agent_ids: Iterable[str]) -> None:
        self._released_ids.update(agent_ids)

    def list_silent_agents(
        self, observation: Observation, policy: Policy, now: float
    ) -> tuple[SilentAgent, ...]:
        """Return nothing unless a leaving host has files. Otherwise also probe their ports."""
        holders = [
            agent
            for agent in select_holders(observation.agents)
            if agent.agent_id not in self._released_ids
            and agent.heartbeat_age_seconds < get_silence_timeout(policy)
        ]
        if not holders:
            self._port_probes.clear()
            return ()
        connected_ids = {agent.agent_id for agent in select_connected(observation, policy)}
        addresses = {beat.member.address for beat in self._registry.get_heartbeats(connected_ids)}
        leaving = [self._get_member(a.agent_id, a.heartbeat_age_seconds) for a in holders]
        return tuple(
            SilentAgent(member.name, seconds, self._probe_port(member, policy.timeouts, now), flag)
            for flag, members in ((False, self._list_receivers(observation, now)), (True, leaving))
            for member, seconds in members
            if member.address not in addresses
        )

    def select_shared_receivers(
        self, observation: Observation, policy: Policy, now: float
    ) -> tuple[AgedMember, ...]:
        """Return the agents without a signal that a successor is least likely to hear from."""

        def get_rank(receiver: AgedMember) -> tuple[bool, bool, float]:
            is_forgotten = receiver.age_seconds > 2 * get_silence_timeout(policy)
            is_coordinator = receiver.member.agent_id == observation.coordinator_id
            return is_forgotten, not is_coordinator, -receiver.age_seconds

        receivers = self._list_receivers(observation, now)
        return tuple(heapq.nsmallest(MAX_SHARED_RECEIVER_COUNT, receivers, get_rank))

    def _list_receivers(self, observation: Observation, now: float) -> Sequence[AgedMember]:
        agents = observation.agents
        if self._inherited_times:
            beats = self._registry.get_heartbeats(agent.agent_id for agent in agents)
            disk_ids = {beat.member.disk_id for beat in beats}
            for member in [each for each in self._inherited_times if each.disk_id in disk_ids]:
                del self._inherited_times[member]
        inherited = [AgedMember(each, now - time) for each, time in self._inherited_times.items()]
        return inherited + [
            self._get_member(agent.agent_id, agent.heartbeat_age_seconds)
            for agent in agents
            if not (agent.is_leaving or agent.is_replaced)
        ]

    def _get_member(self, agent_id: str, age_seconds: float) -> AgedMember:
        return AgedMember(self._registry.get_heartbeat(agent_id).member, age_seconds)

    def _probe_port(self, member: MemberRecord, timeouts: Timeouts, now: float) -> bool | None:
        probes = self._port_probes.setdefault(
            member, PortProbes(member.address, timeouts.probe_seconds)
        )
        if probes.result is not False:  # Whatever listens there later is another process.
            probes.advance(now)
        return probes.result
