"""The agents that have stopped sending heartbeats, as far as they concern leaving hosts."""

import heapq
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import AgedMember
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    Policy,
    SilentAgent,
    select_connected,
)
from shardembed.cluster.coordinator.port_probes import PortProbes
from shardembed.cluster.coordinator.rules.leaving import get_silence_timeout, select_holders

# Every reply to a heartbeat has this many, and as many leaving agents. The wait for one silent
# agent covers the others too.
MAX_SHARED_RECEIVER_COUNT = 4


@dataclass
class PortHistory:
    probes: PortProbes
    start_time: float
    # The latest time at which the port accepted connections, or a probe had timed out.
    unrefused_time: float = -math.inf


class SilentAgentTracker:
    """`receivers` come from the previous coordinator, since a silent agent never reports."""

    def __init__(
        self, registry: AgentRegistry, receivers: Iterable[AgedMember], now: float
    ) -> None:
        self._registry = registry
        self._inherited = list(receivers)
        self._start_time = now
        self._released_ids: set[str] = set()
        self._port_histories: dict[MemberRecord, PortHistory] = {}

    def record_releases(self, agent_ids: Iterable[str]) -> None:
        self._released_ids.update(agent_ids)

    def list_silent_agents(
        self, observation: Observation, policy: Policy, now: float
    ) -> tuple[SilentAgent, ...]:
        """Return nothing unless a leaving host has files. Otherwise also probe their ports."""
        holders = self._list_holders(observation, policy, now)
        if not holders:
            self._port_histories.clear()
            return ()
        connected_ids = {agent.agent_id for agent in select_connected(observation, policy)}
        addresses = {beat.member.address for beat in self._registry.get_heartbeats(connected_ids)}
        return tuple(
            self._probe_agent(agent, policy.timeouts, now)
            for agent in (*self._list_receivers(observation, now), *holders)
            if agent.member.address not in addresses
        )

    def select_shared_receivers(
        self, observation: Observation, policy: Policy, now: float
    ) -> tuple[AgedMember, ...]:
        """Return the receivers and holders that a successor is least likely to hear from."""

        def get_rank(receiver: AgedMember) -> tuple[bool, bool, float]:
            is_forgotten = receiver.age_seconds > 2 * get_silence_timeout(policy)
            is_coordinator = receiver.member.agent_id == observation.coordinator_id
            return is_forgotten, not is_coordinator, -receiver.age_seconds

        receivers = self._list_receivers(observation, now)
        holders = self._list_holders(observation, policy, now)
        return (
            *heapq.nsmallest(MAX_SHARED_RECEIVER_COUNT, receivers, get_rank),
            *heapq.nsmallest(MAX_SHARED_RECEIVER_COUNT, holders, get_rank),
        )

    def _list_receivers(self, observation: Observation, now: float) -> Sequence[AgedMember]:
        inherited = [each for each in self._list_inherited(observation, now) if not each.is_leaving]
        return inherited + [
            self._get_member(agent)
            for agent in observation.agents
            if not (agent.is_leaving or agent.is_replaced)
        ]

    def _list_holders(
        self, observation: Observation, policy: Policy, now: float
    ) -> Sequence[AgedMember]:
        """Return the leaving agents that have no release, and may still be running."""
        inherited = [each for each in self._list_inherited(observation, now) if each.is_leaving]
        return [
            holder
            for holder in (*inherited, *map(self._get_member, select_holders(observation.agents)))
            if holder.member.agent_id not in self._released_ids
            and holder.age_seconds < get_silence_timeout(policy)
        ]

    def _list_inherited(self, observation: Observation, now: float) -> Sequence[AgedMember]:
        """Return the agents of the previous coordinator whose disks have not reported since."""
        if self._inherited:
            beats = self._registry.get_heartbeats(agent.agent_id for agent in observation.agents)
            disk_ids = {beat.member.disk_id for beat in beats}
            self._inherited = [a for a in self._inherited if a.member.disk_id not in disk_ids]
        return [agent.add_age(now - self._start_time) for agent in self._inherited]

    def _get_member(self, agent: AgentView) -> AgedMember:
        member = self._registry.get_heartbeat(agent.agent_id).member
        return AgedMember(member, agent.heartbeat_age_seconds, agent.is_leaving)

    def _probe_agent(self, agent: AgedMember, timeouts: Timeouts, now: float) -> SilentAgent:
        member, silent_seconds = agent.member, agent.age_seconds
        history = self._port_histories.setdefault(
            member, PortHistory(PortProbes(member.address, timeouts.probe_seconds), now)
        )
        probes = history.probes
        if probes.result is not False:  # Whatever listens there later is another process.
            probes.advance(now)
        if probes.result is False:  # The time for a restart begins at the exit, also after a hang.
            silent_seconds = min(silent_seconds, now - history.unrefused_time)
        elif probes.result or now - history.start_time > timeouts.probe_seconds:
            history.unrefused_time = now
        return SilentAgent(member.name, silent_seconds, probes.result, agent.is_leaving)
