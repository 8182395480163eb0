"""Delays the end of a stopped job until the coordinator knows what `stop` has to report."""

from shardembed.cluster.common.job_metadata import GenerationRecord, JobState
from shardembed.cluster.common.late_agents import may_have_same_settings
from shardembed.cluster.coordinator.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.decisions import End, Wait
from shardembed.cluster.coordinator.observation import Observation, Policy, select_connected
from shardembed.cluster.coordinator.port_probes import (
    SILENT_AGENT_SECONDS,
    PortProbes,
    combine_member_ports,
)
from shardembed.cluster.coordinator.rules.leaving import MAX_OPTIONAL_STAY_SECONDS


def decide_without_members(
    end: End, is_port_open: bool | None, elapsed_seconds: float, timeout: float
) -> End | Wait:
    """Members train without etcd and a coordinator. Only a closed port proves that they do not."""
    if is_port_open is False:
        return end
    if elapsed_seconds < (timeout if is_port_open else min(timeout, SILENT_AGENT_SECONDS)):
        return Wait("the members of the last generation, which may still train, to stop")
    # Without a summary, `stop` fails.
    message = "No member has confirmed it. Members that are cut off train until they reach etcd."
    return End(end.exit_status, f"{end.message} {message}")


class StopConfirmation:
    def __init__(self, registry: AgentRegistry, settings_hash: str) -> None:
        self._registry, self._settings_hash = registry, settings_hash
        self._probed_generation: GenerationRecord | None = None
        self._probes: list[PortProbes] = []
        self._start_time = self._absence_time = 0.0

    def confirm_end(
        self,
        end: End,
        state: JobState,
        observation: Observation,
        policy: Policy,
        has_ready_agent: bool,
        now: float,
    ) -> End | Wait:
        """Return `end`, which a stop request has caused, or the decision that replaces it."""
        generation, timeouts = state.generation, policy.timeouts
        if state.outcome:  # Of the previous run, so no generation runs.
            is_unknown = (
                state.outcome.phase == "finished"
                and may_have_same_settings(state.outcome, self._settings_hash)
                and not has_ready_agent
                and not any(agent.is_leaving for agent in observation.agents)
            )
            if is_unknown and observation.idle_seconds < timeouts.wait_seconds:
                return Wait("the input listing, which shows whether the finished job has changed")
            return end
        if not (generation and generation.member_address):
            return end
        if self._has_ending_member(generation, observation, policy):
            # Members return one by one, and only all together can commit their finished steps.
            is_returning = self._probed_generation == generation
            if is_returning and now - self._absence_time < 2 * timeouts.host_seconds:
                return Wait("the members of the running generation")
            return end
        self._absence_time = now
        if self._probed_generation != generation:
            addresses = generation.member_addresses
            self._probes = [PortProbes(address, timeouts.probe_seconds) for address in addresses]
            self._probed_generation, self._start_time = generation, now
        for probes in self._probes:
            probes.advance(now)
        is_port_open = combine_member_ports([probes.result for probes in self._probes])
        is_leaving = all(agent.is_leaving for agent in select_connected(observation, policy))
        timeout = MAX_OPTIONAL_STAY_SECONDS if is_leaving else timeouts.wait_seconds
        return decide_without_members(end, is_port_open, now - self._start_time, timeout)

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
