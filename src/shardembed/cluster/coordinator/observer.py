"""Updates the coordinator's trackers, and builds the observation of one pass."""

import dataclasses
import logging
import time
from collections.abc import Sequence

from shardembed.checkpoint.format.ancestry import select_latest_head
from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.job_metadata import (
    MemberRecord,
)
from shardembed.cluster.common.messages import (
    Heartbeat,
)
from shardembed.cluster.coordinator.generation.straggler_monitor import StragglerMonitor
from shardembed.cluster.coordinator.hosts.exclusions import delay_suspect_joins
from shardembed.cluster.coordinator.hosts.stop_confirmation import StopConfirmation
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    Policy,
    build_policy,
    select_connected,
    select_ready,
)
from shardembed.cluster.coordinator.rules.copies import add_replication_state, build_cluster_event
from shardembed.cluster.coordinator.rules.returning import (
    select_silent_members,
)
from shardembed.cluster.coordinator.rules.stragglers import select_spares
from shardembed.cluster.coordinator.term import STORE_READ_TIMEOUT_COUNT, Term
from shardembed.config.redaction import redact_text
from shardembed.replication.runs import (
    KnownRun,
    find_longer_run,
    find_superseding_run,
    is_longer_run,
    merge_known_runs,
)
from shardembed.telemetry.events import (
    WaitingEvent,
)

logger = logging.getLogger(__name__)


class ClusterObserver:
    def __init__(self, term: Term) -> None:
        self._term, self._host, self._state = term, term.host, term.state
        self._straggler_monitor = StragglerMonitor(term.stragglers, term.host.events)
        self._spares: list[tuple[MemberRecord, float]] = []  # See `ChangeConditions`.
        self._stop_confirmation = StopConfirmation(term.state.registry, term.settings_hash)

    def observe_cluster(self) -> tuple[Observation, Policy, tuple[Heartbeat, ...]]:
        """Return the inputs of `decide_action`. The heartbeats are those of connected agents."""
        host, state = self._host, self._state
        assert state.snapshot
        self._term.stragglers.remove_expired(time.time())
        self._straggler_monitor.check_generation(state.monitor, self._spares, self._term.tick_time)
        # Heartbeats that arrived after `tick_time` are still in the queue.
        observation = state.observe_cluster(host.member.agent_id, self._term.tick_time)
        policy = build_policy(host.job, host.settings, observation)
        if silent := self._term.silent_agents.list_silent_agents(
            observation, policy, self._term.tick_time
        ):
            observation = dataclasses.replace(observation, silent_agents=silent)
        connected = state.registry.get_heartbeats(
            agent.agent_id for agent in select_connected(observation, policy)
        )
        self._join_run(connected)
        observation = self._compare_runs(observation, policy, connected)
        observation = self._apply_exclusions(observation, policy, connected)
        self._term.stragglers.remove_recovered(connected, time.time())
        self._spares = [
            (state.registry.get_heartbeat(agent.agent_id).member, agent.cpu_slowdown)
            for agent in select_spares(observation, policy)
        ]
        for agent in select_silent_members(observation, policy):
            state.registry.record_silence(agent.agent_id, policy.timeouts.probe_seconds)
        has_ready_agent = bool(state.ready_time or state.last_monitor)
        driver_head = state.last_monitor.state.head if state.last_monitor else None
        head = select_latest_head([self._term.get_head(), driver_head, state.snapshot.state.head])
        observation = dataclasses.replace(
            observation,
            head=head,
            is_head_missing_at_url=head is not None and self._is_missing_at_url(head),
            store_return_seconds=time.monotonic() - self._term.membership.store_return_time,
            is_run_superseded=observation.is_run_superseded or self._is_run_superseded(),
            is_store_unreadable=self._is_store_unreadable(policy, connected),
            stop=self._stop_confirmation.build_view(
                state.snapshot, observation, policy, has_ready_agent, self._term.tick_time
            ),
        )
        event = build_cluster_event(observation, policy, connected)
        event = self._term.peer_copies.annotate_event(event, self._term.replicator.state)
        self._term.advance_replication(event)
        if self._term.peer_copies.delays_exit:
            observation = dataclasses.replace(observation, awaits_peer_copies=True)
        return add_replication_state(observation, self._term.replicator.state), policy, connected

    def _join_run(self, connected: Sequence[Heartbeat]) -> None:
        """After the store was emptied, the run is known for as long as any agent is connected."""
        host, snapshot = self._host, self._state.snapshot
        if snapshot and snapshot.state.run:
            self._term.known_run = KnownRun(snapshot.state.run, -1)
        else:
            others = (beat.known_run for beat in connected)
            self._term.known_run = merge_known_runs(host.get_known_run(), others)
        if known := self._term.known_run:
            head = snapshot.state.head if snapshot else None
            step = head.step if head else known.reported_step
            fingerprint = host.prepared.fingerprint if host.prepared else None
            runs = [beat.known_run for beat in connected if beat.fingerprint == fingerprint]
            superseding = find_superseding_run(known.run, step, [host.get_known_run(), *runs])
            self._term.known_run = superseding or known
            if superseding:
                host.checkpointer.join_run(*superseding)
            else:
                host.follow_run(known, step)

    def _compare_runs(
        self, observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
    ) -> Observation:
        """A generation would refuse each member of a longer run before the others connect."""
        assert self._state.snapshot
        run, head = self._state.snapshot.state.run, self._state.snapshot.state.head
        self._state.withheld_ids = frozenset()
        if not (run and head and head.step > 0):
            return observation
        if not (longer := [b for b in connected if is_longer_run(b.known_run, run, head.step)]):
            return observation
        members = ((b.known_run, b.generation.host_count) for b in longer if b.generation)
        if find_longer_run(run, head.step, members):
            monitor = self._state.monitor
            is_superseded = monitor is not None and monitor.state.run == run
            return dataclasses.replace(observation, is_run_superseded=is_superseded)
        longer_ids = {beat.member.agent_id for beat in longer}
        self._state.withheld_ids = withheld_ids = frozenset(
            agent.agent_id
            for agent in observation.agents
            if agent.agent_id in longer_ids and agent.age_seconds < policy.timeouts.restart_seconds
        )
        reason = "its run has a later commit, and waits for more of its members"
        agents = tuple(
            dataclasses.replace(agent, is_backing_off=True, exclusion_reason=reason)
            if agent.agent_id in withheld_ids
            else agent
            for agent in observation.agents
        )
        return dataclasses.replace(observation, agents=agents)

    def _is_missing_at_url(self, head: CommitHead) -> bool:
        """A head names the URL at which its files were found before its commit point."""
        url, known = self._host.job.commit.url, self._state.confirmed_state
        if url and known and known.confirmed_head == head:
            return not known.is_redundant
        return bool(url and head.commit_url != redact_text(url))

    def _is_run_superseded(self) -> bool:
        monitor, known = self._state.monitor, self._term.known_run
        run = monitor.state.run if monitor else None
        step = monitor.state.head.step if monitor and monitor.state.head else -1
        return run is not None and find_superseding_run(run, step, [known]) is not None

    def _is_store_unreadable(self, policy: Policy, connected: Sequence[Heartbeat]) -> bool:
        """Return whether only this host's reads fail, as on a link that drops large packets.

        Otherwise no successor could be elected, and leaving hosts would copy nothing.
        """
        if not self._term.membership.has_lease:
            self._state.store_read_time = self._term.tick_time
        seconds = self._term.tick_time - self._state.store_read_time
        return seconds > STORE_READ_TIMEOUT_COUNT * policy.timeouts.host_seconds and any(
            beat.can_read_store and beat.worker_count and beat.member != self._host.member
            for beat in connected
        )

    def _apply_exclusions(
        self, observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
    ) -> Observation:
        state = self._state
        assert state.snapshot
        agents = state.exclusions.mark_agents(
            observation.agents, connected, policy, self._term.tick_time
        )
        if observation.generation:
            agents = delay_suspect_joins(agents, connected, observation.generation.agent_ids)
        head = state.snapshot.state.head
        may_yield = self._term.membership.yielded_head != head
        input_error = state.input_errors.compare_hosts(
            agents, connected, policy.timeouts.host_seconds, self._term.tick_time
        )
        observation = dataclasses.replace(
            observation,
            agents=agents,
            may_yield=may_yield,
            is_elected_by_minority=self._term.membership.has_used_minority_election(head),
            input_error=input_error,
        )
        self._log_exclusions(agents)
        ready = select_ready(select_connected(observation, policy))
        if sum(not agent.is_backing_off for agent in ready) < policy.required_host_count:
            state.registry.align_link_backoffs()
        return observation

    def _log_exclusions(self, agents: Sequence[AgentView]) -> None:
        previous, reasons = self._state.exclusion_reasons, {}
        for agent in agents:
            if reason := agent.waiting_for if agent.has_other_location else agent.exclusion_reason:
                reasons[agent.agent_id] = reason
            if reason and agent.agent_id not in previous:
                url = f" ({self._host.job.commit.url})" if agent.has_other_location else ""
                self._host.events.append(WaitingEvent(reason=f"{agent.name}: {reason}{url}"))
                logger.warning("A host is left out. %s: %s%s", agent.name, reason, url)
        self._state.exclusion_reasons = reasons
