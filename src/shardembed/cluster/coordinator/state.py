"""The state of a coordinator. Only its control loop accesses it; other threads send events."""

import math
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.location_checks import RunLocations
from shardembed.cluster.common.messages import AgedHeartbeat, ResultHeader
from shardembed.cluster.coordinator.generation.failure_history import FailureHistory
from shardembed.cluster.coordinator.generation.generation_driver import GenerationDriver
from shardembed.cluster.coordinator.generation.generation_monitor import GenerationMonitor
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.hosts.exclusions import Exclusions, exclude_other_locations
from shardembed.cluster.coordinator.hosts.failed_disks import FailedDisks
from shardembed.cluster.coordinator.hosts.input_errors import InputErrors
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    ProbeResult,
    select_ready,
    select_starting,
)
from shardembed.cluster.coordinator.port_probes import PortProbes
from shardembed.cluster.coordinator.rules.returning import HostsReturned
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot
from shardembed.telemetry.outcome import Outcome


class HeartbeatsReceived(NamedTuple):
    heartbeats: list[AgedHeartbeat]
    time: float


class ResultReceived(NamedTuple):
    header: ResultHeader
    encoded_result: bytes


class ProbeFinished(NamedTuple):
    task: Future[ProbeResult]


class GenerationChanged(NamedTuple):
    driver: GenerationDriver
    state: GenerationState


class GenerationEnded(NamedTuple):
    driver: GenerationDriver
    task: Future[Outcome | None]


class OutcomeDelivered(NamedTuple):
    agent_id: str


ControlEvent = (
    HeartbeatsReceived
    | ResultReceived
    | StoreSnapshot
    | ProbeFinished
    | GenerationChanged
    | GenerationEnded
    | OutcomeDelivered
    | None  # Only requests a pass.
)


@dataclass
class CoordinatorState:
    registry: AgentRegistry
    # Times are those of the host's ProcessClock.
    election_time: float
    training_time: float
    ready_time: float | None = None
    work_seconds: float = 0.0
    inherited_wait: tuple[float, str] = (0.0, "")
    stuck_task: Future[Outcome | None] | None = None  # Of a driver that has ignored its abort.
    history: FailureHistory = field(default_factory=FailureHistory)
    snapshot: StoreSnapshot | None = None
    # The running generation, and the latest one, running or not.
    monitor: GenerationMonitor | None = None
    last_monitor: GenerationMonitor | None = None
    # Until the first generation of this term, if the previous coordinator was a member.
    predecessor: tuple[float, PortProbes] | None = None
    generation_count: int = 0
    deferral_time: float = math.inf  # See `Observation.deferral_seconds`.
    # The latest `GenerationState.proposed_head`, until a later generation has fenced its update.
    proposed_head: CommitHead | None = None
    probe: Future[ProbeResult] | None = None
    probe_result: ProbeResult | None = None
    # By agent ID, the address of a host whose job differs.
    refusals: dict[str, str] = field(default_factory=dict)
    # The agents that were connected when the latest generation started.
    available_ids: frozenset[str] = frozenset()
    # The agents of a longer run, which no generation may refuse until its other members connect.
    withheld_ids: frozenset[str] = frozenset()
    committed_step: int = -1
    committed_disk_ids: tuple[str, ...] = ()
    confirmed_state: GenerationState | None = None  # The latest that has a confirmed manifest.
    # The agents that were asked to preload since the latest generation began.
    preloading_ids: set[str] = field(default_factory=set)
    prepared_ids: frozenset[str] = frozenset()  # See `Observation.prepared_ids`.
    fence_name: str = ""  # The latest `GenerationState.fence_name`.
    run_locations: RunLocations | None = None  # Likewise.
    # Each agent ID with its ID of `commit.url`, as seen between generations.
    seen_locations: set[tuple[str, str | None]] = field(default_factory=set)
    failed_export_generation: int = 0  # See `HeartbeatResponse`.
    transfer_seconds: float = 0.0
    link_bytes_per_second: float = 0.0
    # Of the last step with all members of the latest commit.
    complete_time: float = 0.0
    listing_counters: dict[str, int] = field(default_factory=dict)
    waiting_for: str = ""
    logged_wait_reason: str = ""
    storage_wait_reason: str = ""
    exclusions: Exclusions = field(default_factory=Exclusions)
    failed_disks: FailedDisks = field(default_factory=FailedDisks)
    input_errors: InputErrors = field(default_factory=InputErrors)
    # By agent ID, why a host is left out.
    exclusion_reasons: dict[str, str] = field(default_factory=dict)
    min_member_count: int = 0
    # The latest time at which the store was read, or did not renew the lease either.
    store_read_time: float = math.inf
    pause_reason: str = "the coordinator was replaced"
    # It becomes `outcome`, which the agents receive, once no leaving host has to hand over files.
    pending_outcome: Outcome | None = None
    # Whether it is stored, or the attempts to store it have reached their deadline.
    is_outcome_settled: bool = False
    # The one that was stored at the election, until a generation of this term trains.
    previous_outcome: Outcome | None = None
    outcome_deadline: float = math.inf
    outcome: Outcome | None = None
    unacknowledged_ids: set[str] = field(default_factory=set)

    def apply_event(self, event: ControlEvent, now: float) -> bool:
        """Return whether `event` can change the next decision before a timeout does."""
        monitor, last_monitor = self.monitor, self.last_monitor
        match event:
            case HeartbeatsReceived(heartbeats, time):
                record = self.registry.record_heartbeat
                return sum(record(beat, time - age_seconds) for beat, age_seconds in heartbeats) > 0
            case ResultReceived(header, encoded_result):
                if monitor:
                    monitor.put_result(header, encoded_result)
                return False
            case StoreSnapshot():
                self.store_read_time = now
                if self.snapshot is None:
                    self.previous_outcome = event.state.outcome
                self.snapshot = event
            case ProbeFinished(probe) if probe is self.probe:
                self.probe = None
                self.probe_result = probe.result()
                self.registry.record_broken_pairs(self.probe_result)
            case GenerationChanged(driver, state) if last_monitor and driver is last_monitor.driver:
                last_monitor.state = state
                self.fence_name = state.fence_name or self.fence_name
                self.run_locations = state.run_locations or self.run_locations
                if state.generation:
                    self.proposed_head = state.proposed_head
                if state.phase == "training":
                    self.previous_outcome = None
                self._record_commit(last_monitor)
            case GenerationEnded(driver, task) if monitor and driver is monitor.driver:
                if isinstance(error := task.exception(), Exception):
                    monitor.error = error
                else:
                    self.monitor = None
                    self._restart_wait(now)
                    self.pending_outcome = self.pending_outcome or task.result()
            case OutcomeDelivered(agent_id):
                self.unacknowledged_ids.discard(agent_id)
        return True

    def observe_cluster(self, coordinator_id: str, now: float) -> Observation:
        snapshot = self.snapshot
        assert snapshot
        indices = {disk_id: index for index, disk_id in enumerate(self.committed_disk_ids)}
        indices = indices or self.registry.get_latest_host_indices()
        agents = self.registry.build_views(snapshot.registered_ids, indices, now)
        if not self.monitor:
            self._expire_location_survey(agents)
        run = snapshot.state.run  # If the store was emptied, running agents still know it.
        known_ids = [run.commit_location_id] if run else [a.location.expected_id for a in agents]
        survey_id = self.run_locations.commit_location_id if self.run_locations else None
        agents = exclude_other_locations(agents, list(dict.fromkeys([*known_ids, survey_id])))
        running_ids = frozenset(self.monitor.driver.agent_ids if self.monitor else ())
        agents = self.failed_disks.mark_agents(agents, running_ids, now)
        self._record_progress(agents, now)
        ended = None if self.monitor else self.last_monitor
        if ended and not ended.driver.deadline_reached.is_set() and ended.is_deadline_due():
            self.history.end_backoff()  # The next generation needs no training input.
        previous = snapshot.state.generation
        generation = self.monitor.build_view() if self.monitor else None
        # The longest attempt and not the sum, or attempts that all fail would never end the job.
        if generation and not self.history.is_storage_blocked:
            seconds = min(generation.age_seconds, now - self.training_time)
            seconds -= max(generation.stalled_seconds, generation.blocked_seconds)
            self.work_seconds = max(self.work_seconds, seconds)
        return Observation(
            coordinator_id=coordinator_id,
            agents=agents,
            unconnected_agent_count=len(
                snapshot.registered_ids - {agent.agent_id for agent in agents}
            ),
            generation=generation,
            has_head=snapshot.state.head is not None or self.registry.has_any_head(),
            previous_host_count=previous.host_count if previous else 0,
            committed_host_count=snapshot.state.head.host_count if snapshot.state.head else 0,
            min_member_count=self.min_member_count,
            predecessor=self._observe_predecessor(now),
            live_ids=self._list_live_ids(),
            uncommitted_ids=self._list_uncommitted_ids(),
            holder_ids=self._list_members_with_steps(),
            prepared_ids=self.prepared_ids,
            probe=self.probe_result,
            broken_links=self.registry.broken_links,
            proposed_head=self.proposed_head,
            candidate_ids=snapshot.candidate_ids,
            deferral_seconds=now - self.deferral_time,
            has_outcome=self.pending_outcome is not None,
            retry_state=self.history.get_retry_state(now),
            is_stop_requested=snapshot.state.is_stop_requested,
            term_seconds=now - self.election_time,
            ready_seconds=now - (now if self.ready_time is None else self.ready_time),
            idle_seconds=now - self.training_time,
            work_seconds=self.work_seconds,
            inherited_wait=self.inherited_wait,
            is_driver_stuck=self.stuck_task is not None and not self.stuck_task.done(),
            absence_seconds=now - max(self.complete_time, self.election_time),
            transfer_seconds=self.transfer_seconds,
            link_bytes_per_second=self.link_bytes_per_second,
            stall_count=self.history.stall_count,
            repeated_fault_count=self.history.repeated_fault_count,
            is_failing_repeatedly=self.history.is_failing_repeatedly,
        )

    def take_preloading_agents(self, agents: tuple[AgentView, ...]) -> list[AgentView]:
        """Return those that have no request yet, if no commit can be newer than the known one."""
        known, monitor = self.confirmed_state, self.last_monitor
        if not (known and monitor) or monitor.state.proposed_head not in (None, known.head):
            return []
        new_agents = [agent for agent in agents if agent.agent_id not in self.preloading_ids]
        self.preloading_ids.update(agent.agent_id for agent in agents)
        return new_agents

    def _restart_wait(self, now: float) -> None:
        self.training_time, self.work_seconds, self.inherited_wait = now, 0.0, (0.0, "")

    def _observe_predecessor(self, now: float) -> tuple[float, bool | None] | None:
        if self.predecessor is None or self.last_monitor:
            return None
        replacement_seconds, port_probes = self.predecessor
        port_probes.advance(now)
        return replacement_seconds, port_probes.result

    def _list_live_ids(self) -> tuple[str, ...]:
        """An attempt to commit those steps is repeated only if a worker or connection failed."""
        failure, last_monitor = self.history.last_failure, self.last_monitor
        if failure and last_monitor and not last_monitor.state.has_unfinished_work:
            members = self.registry.get_heartbeats(last_monitor.driver.agent_ids)
            is_transient = failure.kind == "host" or failure.peer_address is not None
            # The coordinator ends an attempt that delays a hand-over with this kind too.
            is_transient |= failure.kind == "peer" and not any(b.is_leaving for b in members)
            is_transient &= not self.history.is_failing_repeatedly
            return self._list_members_with_steps() if is_transient else ()
        was_training = self.last_monitor is None or self.last_monitor.state.has_unfinished_work
        is_usable = was_training and not (self.monitor or self.history.needs_full_restore)
        is_usable &= not isinstance(self.history.last_failure, HostsReturned)
        return self.registry.list_live_ids() if is_usable else ()

    def _list_uncommitted_ids(self) -> tuple[str, ...]:
        failure = self.history.last_failure
        is_storage_failure = failure and (
            failure.kind in ("storage", "unavailable") or failure.is_url_stall
        )
        return self._list_members_with_steps() if is_storage_failure else ()

    def _list_members_with_steps(self) -> tuple[str, ...]:
        """Return the members of the failed generation, if they may still commit finished steps."""
        last_monitor = self.last_monitor
        if self.monitor or last_monitor is None or self.history.needs_full_restore:
            return ()
        if isinstance(self.history.last_failure, HostsReturned):
            return ()
        state = last_monitor.state
        has_steps = state.progress is None and (state.has_live_state or state.phase == "training")
        # An attempt can fail before the heartbeats of all its members name its generation.
        agent_ids = last_monitor.driver.agent_ids
        has_steps &= any(beat.has_live_state for beat in self.registry.get_heartbeats(agent_ids))
        return agent_ids if has_steps else ()

    def _record_commit(self, monitor: GenerationMonitor) -> None:
        state = monitor.state
        self.committed_disk_ids = state.committed_disk_ids or self.committed_disk_ids
        self.confirmed_state = state if state.confirmed_manifest else self.confirmed_state
        self.transfer_seconds = state.transfer_seconds or self.transfer_seconds
        self.link_bytes_per_second = state.link_bytes_per_second or self.link_bytes_per_second
        if monitor is self.monitor and state.confirmed_head and state.commit_count:
            if state.confirmed_head.step > self.committed_step >= 0:
                self.history.record_commit()
                self.failed_disks.record_commit(monitor.driver.agent_ids)
                self.input_errors = InputErrors()
                self.registry.decrement_failure_counts(monitor.driver.agent_ids)
            self.committed_step = state.confirmed_head.step

    def _expire_location_survey(self, agents: tuple[AgentView, ...]) -> None:
        """A survey must not exclude a later host or mount, which may have the job's commits."""
        locations = {(a.agent_id, a.location.location_id) for a in agents if a.fingerprint}
        if self.run_locations and not locations <= self.seen_locations:
            self.run_locations = replace(self.run_locations, commit_location_id=None)
        self.seen_locations |= locations

    def _record_progress(self, agents: tuple[AgentView, ...], now: float) -> None:
        if self.ready_time is None and select_ready(agents):
            self.ready_time = now
        if self.monitor and (self.monitor.get_step() or 0) > self.monitor.state.start_step:
            self.history.record_training()
            members = self.monitor.driver.request.members
            if {beat.member.disk_id for beat in members}.issuperset(self.committed_disk_ids):
                self.complete_time = now
            if self.history.is_progress(self.monitor.get_step()):
                self._restart_wait(now)
                self.logged_wait_reason = ""
        # A listing may take longer than the wait timeout, as long as it advances.
        for agent in select_starting(agents):
            counter = self.registry.get_heartbeat(agent.agent_id).activity_counter
            # A first value is no progress, or restarting agents would extend any wait.
            if counter > self.listing_counters.get(agent.agent_id, 0) > 0:
                self._restart_wait(now)
            self.listing_counters[agent.agent_id] = counter
