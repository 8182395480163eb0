"""Observes the members and the absent agents of a job that has a stop request."""

from dataclasses import replace

from shardembed.cluster.common.job_metadata import GenerationRecord, list_agent_addresses
from shardembed.cluster.common.late_agents import may_have_same_settings
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.observation import (
    Observation,
    Policy,
    SilentAgent,
    StopView,
    select_connected,
)
from shardembed.cluster.coordinator.port_probes import (
    PortProbes,
    combine_member_ports,
)
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot


class StopConfirmation:
    def __init__(self, registry: AgentRegistry, settings_hash: str) -> None:
        self._registry, self._settings_hash = registry, settings_hash
        self._probed_generation: GenerationRecord | None = None
        self._probes: list[PortProbes] = []
        self._start_time = self._absence_time = 0.0
        self._stop_revision = 0
        # By address, with the time of the first probe.
        self._agent_probes: dict[str, tuple[PortProbes, float]] = {}

    def build_view(
        self,
        snapshot: StoreSnapshot,
        observation: Observation,
        policy: Policy,
        has_ready_agent: bool,
        now: float,
    ) -> StopView:
        if observation.generation or observation.has_outcome or not observation.is_stop_requested:
            return StopView()
        if outcome := snapshot.state.outcome:  # Of the previous run, so no generation runs.
            is_same = may_have_same_settings(outcome, self._settings_hash) and not has_ready_agent
            view = StopView(may_be_finished=outcome.phase == "finished" and is_same)
        else:
            view = self._observe_members(snapshot.state.generation, observation, policy, now)
        agents = self._probe_absent_agents(snapshot, observation, policy, now)
        return replace(view, absent_agents=agents)

    def _probe_absent_agents(
        self, snapshot: StoreSnapshot, observation: Observation, policy: Policy, now: float
    ) -> tuple[SilentAgent, ...]:
        connected = select_connected(observation, policy)
        if policy.fixed_agent_count or all(agent.is_leaving for agent in connected):
            return ()
        if (revision := snapshot.state.revisions["stop"]) != self._stop_revision:
            self._stop_revision, self._agent_probes = revision, {}
        names = list_agent_addresses(snapshot.recorded_agents, snapshot.state)
        for agent in connected:
            names.pop(agent.address, None)
            self._agent_probes.pop(agent.address, None)
        agents = []
        for address, name in names.items():
            probes, start_time = self._agent_probes.setdefault(
                address, (PortProbes(address, policy.timeouts.probe_seconds), now)
            )
            probes.advance(now)
            agents.append(SilentAgent(name, now - start_time, probes.result, is_leaving=True))
        return tuple(agents)

    def _observe_members(
        self,
        generation: GenerationRecord | None,
        observation: Observation,
        policy: Policy,
        now: float,
    ) -> StopView:
        timeouts = policy.timeouts
        if not (generation and generation.member_address):
            return StopView()
        if self._has_ending_member(generation, observation, policy):
            was_absent = self._probed_generation == generation
            return StopView(returned_seconds=now - self._absence_time) if was_absent else StopView()
        self._absence_time = now
        if self._probed_generation != generation:
            addresses = generation.member_addresses
            self._probes = [PortProbes(address, timeouts.probe_seconds) for address in addresses]
            self._probed_generation, self._start_time = generation, now
        for probes in self._probes:
            probes.advance(now)
        is_port_open = combine_member_ports([probes.result for probes in self._probes])
        return StopView(member_probe=(is_port_open, now - self._start_time))

    def _has_ending_member(
        self, generation: GenerationRecord, observation: Observation, policy: Policy
    ) -> bool:
        """Return whether a member exits with the outcome or by a signal. Steps need all members."""
        agent_ids = {agent.agent_id for agent in select_connected(observation, policy)}
        agent_ids.update(agent.agent_id for agent in observation.agents if agent.is_leaving)
        return any(
            beat.member.address in generation.member_addresses
            or (beat.generation and beat.generation.number >= generation.number)
            for beat in self._registry.get_heartbeats(agent_ids)
        )
