"""The elected coordinator: one control loop that observes, decides and acts."""

import contextlib
import dataclasses
import logging
import math
import queue
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import wait

import msgspec

from shardembed.checkpoint.format.ancestry import is_head_of_run, select_latest_head
from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import (
    RETRY_SECONDS,
    FencedError,
    JobMetadata,
    MemberRecord,
)
from shardembed.cluster.common.late_agents import keeps_stored_outcome, recall_failure
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import (
    AgedHeartbeat,
    AgedMember,
    Heartbeat,
    HeartbeatResponse,
    ResultHeader,
)
from shardembed.cluster.common.summary import apply_latest_commit, build_summary
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.adopting_driver import AdoptingDriver
from shardembed.cluster.coordinator.generation.generation_driver import (
    GenerationDriver,
    GenerationRequest,
)
from shardembed.cluster.coordinator.generation.generation_monitor import (
    GenerationMonitor,
    is_recovery,
)
from shardembed.cluster.coordinator.generation.preloading import preload_before_restart
from shardembed.cluster.coordinator.generation.straggler_monitor import StragglerMonitor
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.hosts.exclusions import delay_suspect_joins
from shardembed.cluster.coordinator.hosts.probes import probe_agents
from shardembed.cluster.coordinator.hosts.responses import (
    ResponseTable,
    assign_relays,
    select_spare_addresses,
)
from shardembed.cluster.coordinator.hosts.silent_agents import SilentAgentTracker
from shardembed.cluster.coordinator.hosts.stop_confirmation import StopConfirmation
from shardembed.cluster.coordinator.job_status import build_job_status, shorten_status
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    Policy,
    ProbeResult,
    build_policy,
    select_connected,
    select_ready,
)
from shardembed.cluster.coordinator.plans.capacity import UndersizedHostsError
from shardembed.cluster.coordinator.plans.planning import Planning
from shardembed.cluster.coordinator.port_probes import PortProbes
from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.adoption import Adoption
from shardembed.cluster.coordinator.rules.copies import add_replication_state, build_cluster_event
from shardembed.cluster.coordinator.rules.leaving import select_released_ids
from shardembed.cluster.coordinator.rules.members import select_standby_ids
from shardembed.cluster.coordinator.rules.resignation import (
    may_others_have_commit,
)
from shardembed.cluster.coordinator.rules.returning import (
    estimate_replacement_seconds,
    select_recently_silent_ids,
    select_silent_members,
)
from shardembed.cluster.coordinator.rules.stragglers import select_spares
from shardembed.cluster.coordinator.state import (
    ControlEvent,
    CoordinatorState,
    GenerationChanged,
    GenerationEnded,
    HeartbeatsReceived,
    OutcomeDelivered,
    ProbeFinished,
    ResultReceived,
)
from shardembed.cluster.coordinator.store_watcher import StoreWatcher
from shardembed.cluster.coordinator.stragglers.straggler_tracker import StragglerTracker
from shardembed.config.run_record import RunRecord
from shardembed.errors import RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.planner.search import InfeasiblePlanError
from shardembed.replication.commands import LogDecommission, PublishHead, RefuseDisk
from shardembed.replication.events import DecommissionRequested, Event
from shardembed.replication.runs import KnownRun, merge_known_runs
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import (
    CoordinatorElectedEvent,
    CoordinatorResignedEvent,
    FilesHandedOverEvent,
    StopRequestedEvent,
    WaitingEvent,
)
from shardembed.telemetry.outcome import Outcome, build_error_outcome
from shardembed.telemetry.resource_usage import Straggler
from shardembed.telemetry.summary import StopReason, Summary
from shardembed.transport.event_loop import shorten_switch_interval

# A worker may crash this often between two commits before its host backs off.
FREE_WORKER_FAULT_COUNT = 5
# A pass takes time in proportion to the agents, so a large cluster has fewer.
PAUSE_SECONDS_PER_AGENT = 0.0002
# For this many host timeouts, reads of the store may fail while the lease is being renewed.
STORE_READ_TIMEOUT_COUNT = 4
STORAGE_FAILURE_KINDS = ("storage", "unavailable", "stall")

logger = logging.getLogger(__name__)


class Coordinator:
    """One term. It needs no state from its predecessor and takes no part in steps.

    The public methods run in other threads. They only send events, and read what the control loop
    has published: `status`, `tick_time`, `is_delivering_outcome` and the response table.
    """

    def __init__(
        self,
        host: Host,
        metadata: JobMetadata,
        membership: Membership,
        planning: Planning,
        on_outcome: Callable[[Outcome], None],
        settings_hash: str,
        stragglers: tuple[Straggler, ...] = (),
        predecessor_cost: tuple[str, float] | None = None,
        receivers: Sequence[AgedMember] = (),
    ) -> None:
        self._host = host
        self._metadata = metadata
        self._membership = membership
        self._planning = planning
        self._on_outcome = on_outcome
        self._settings_hash = settings_hash
        self._events: queue.SimpleQueue[ControlEvent] = queue.SimpleQueue()
        self._known_run: KnownRun | None = None
        self.is_closed = False
        self.tick_time = now = host.clock.get_time()
        self._state = CoordinatorState(AgentRegistry(host.clock), now, now)
        if predecessor_cost:
            address, seconds = predecessor_cost
            self._state.predecessor = (seconds, PortProbes(address, host.timeouts.probe_seconds))
        self.is_delivering_outcome = self.has_read_store = False
        self._stragglers = self._state.registry.stragglers = StragglerTracker(stragglers)
        self._straggler_monitor = StragglerMonitor(self._stragglers, host.events)
        self._spares: list[tuple[MemberRecord, float]] = []  # See `ChangeConditions`.
        self.status = build_job_status(host, (), None, None, None, "", stragglers, {})
        self._silent_agents = SilentAgentTracker(self._state.registry, receivers, now)
        self._responses = ResponseTable(
            HeartbeatResponse(status=self.status, receivers=tuple(receivers))
        )
        self._stop_confirmation = StopConfirmation(self._state.registry, settings_hash)
        self._replicator = Replicator(
            host.checkpointer,
            lambda: self._events.put(None),
            lambda canceled: metadata.fence_generation(host.member, canceled),
        )
        self._watcher = StoreWatcher(metadata, self._events.put)
        shorten_switch_interval()
        threading.Thread(target=self._run_loop, name="coordinator", daemon=True).start()

    def handle_heartbeats(self, heartbeats: list[AgedHeartbeat]) -> HeartbeatResponse:
        """Answer the sender of `heartbeats[0]`, which relays the others."""
        self._events.put(HeartbeatsReceived(heartbeats, self._host.clock.get_time()))
        agent_id = heartbeats[0].heartbeat.member.agent_id
        response = self._responses.build_response(agent_id)
        if response.outcome:
            self._events.put(OutcomeDelivered(agent_id))
        return response

    def handle_result(self, header: ResultHeader, encoded_result: bytes) -> None:
        self._events.put(ResultReceived(header, encoded_result))

    def end_term(self) -> None:
        """Let another agent take over."""
        try:
            state = self._metadata.read_state()
            self._membership.delay_candidacy()
            if state.coordinator == self._host.member:
                self._metadata.resign_coordinator(state)
        except RecoverableError:  # The small renewals of the lease may still succeed.
            self._membership.abandon_lease()
            self._membership.delay_candidacy()
        self.close()

    def close(self) -> None:
        self.is_delivering_outcome = False
        self.is_closed = True
        self._watcher.close()
        self._events.put(None)

    def _run_loop(self) -> None:
        state = self._state
        try:
            self._host.events.append(CoordinatorElectedEvent())
            while not self.is_closed and state.outcome is None:
                with contextlib.suppress(RecoverableError):  # The next pass tries again.
                    self._receive_events()
                    self.tick_time = self._host.clock.get_time()
                    reach_fault_point("cluster.control_loop")
                    if state.snapshot and not self.is_closed and state.outcome is None:
                        self._run_pass()
                    # Replies to heartbeats would keep the agents from their wait timeout.
                    term_seconds = self.tick_time - state.election_time
                    if not state.snapshot and term_seconds > self._host.timeouts.progress_seconds:
                        reach_fault_point("cluster.pause", reason="no progress in the first read")
                        self.close()
            if state.outcome:
                self._deliver_outcome(state.outcome)
        except Exception as error:
            logger.exception("The coordinator failed")
            self._on_outcome(build_error_outcome(error, is_job_ended=False))
        finally:
            self.close()
            self._replicator.cancel_fence()
            if state.monitor:
                state.monitor.driver.abort()

    def _receive_events(self) -> None:
        """Apply events until a pass is due and the queue is empty."""
        start_time = time.monotonic()
        deadline = start_time + self._host.timeouts.heartbeat_interval_seconds / 2
        earliest_time = start_time + PAUSE_SECONDS_PER_AGENT * self._state.registry.agent_count
        with contextlib.suppress(queue.Empty):
            while True:
                event = self._events.get(timeout=max(0.0, deadline - time.monotonic()))
                if self._state.apply_event(event, self._host.clock.get_time()):
                    deadline = min(deadline, earliest_time)

    def _run_pass(self) -> None:
        host, state = self._host, self._state
        assert state.snapshot
        if state.snapshot.state.coordinator != host.member:
            self._membership.request_election()
        if state.snapshot.state.head is None:
            self._planning.start_statistics()
        self._stragglers.remove_expired(time.time())
        self._straggler_monitor.check_generation(state.monitor, self._spares, self.tick_time)
        # Heartbeats that arrived after `tick_time` are still in the queue.
        observation = state.observe_cluster(host.member.agent_id, self.tick_time)
        policy = build_policy(host.job, host.settings, observation)
        if silent := self._silent_agents.list_silent_agents(observation, policy, self.tick_time):
            observation = dataclasses.replace(observation, silent_agents=silent)
        connected = state.registry.get_heartbeats(
            agent.agent_id for agent in select_connected(observation, policy)
        )
        self._join_run(connected)
        observation = self._apply_exclusions(observation, policy, connected)
        self._stragglers.remove_recovered(connected, time.time())
        self._spares = [
            (state.registry.get_heartbeat(agent.agent_id).member, agent.cpu_slowdown)
            for agent in select_spares(observation, policy)
        ]
        for agent in select_silent_members(observation, policy):
            state.registry.record_silence(agent.agent_id, policy.timeouts.probe_seconds)
        has_ready_agent = bool(state.ready_time or state.last_monitor)
        driver_head = state.last_monitor.state.head if state.last_monitor else None
        observation = dataclasses.replace(
            observation,
            head=select_latest_head([self._get_head(), driver_head, state.snapshot.state.head]),
            is_store_unreadable=self._is_store_unreadable(policy, connected),
            stop=self._stop_confirmation.build_view(
                state.snapshot, observation, policy, has_ready_agent, self.tick_time
            ),
        )
        self._advance_replication(build_cluster_event(observation, policy, connected))
        observation = add_replication_state(observation, self._replicator.state)
        generation = (
            None if state.last_monitor or state.pending_outcome else state.snapshot.state.generation
        )
        decision = decide_action(observation, policy, generation, connected)
        self._apply_decision(decision, connected, policy)
        if not isinstance(decision, decisions.PublishOutcome):
            self._publish_responses(connected, observation, policy, decision)
        elif not (state.outcome or state.is_outcome_settled):
            self._update_shared_response(has_lease=self._has_lease(policy))
        self.has_read_store = True

    def _advance_replication(self, event: Event) -> None:
        state = self._state
        for command in self._replicator.advance(event, self.tick_time):
            match command:
                case PublishHead(head) if state.monitor:
                    state.monitor.driver.allow_publication(head)
                case RefuseDisk(address, message):
                    self._host.refuse_disks({address: message})
                case LogDecommission(agent_ids, copied_bytes, seconds):
                    names = sorted(b.member.name for b in state.registry.get_heartbeats(agent_ids))
                    self._host.events.append(FilesHandedOverEvent(names, copied_bytes, seconds))
        if self._replicator.state.is_restorable:
            reach_fault_point("cluster.commit_protected")

    def _get_head(self) -> CommitHead | None:
        """Return the latest head that may be reported. The store's snapshot may lag behind."""
        monitor, snapshot = self._state.last_monitor, self._state.snapshot
        heads = [monitor.state.reported_head if monitor else None]
        heads.append(snapshot.state.reported_head if snapshot else None)
        checkpointer = self._host.checkpointer  # The store may have been emptied.
        if (head := checkpointer.confirmed_head) and head.step <= checkpointer.logged_step:
            heads.append(head)
        run = self._get_run()
        return select_latest_head(h for h in heads if h and run and is_head_of_run(h, run))

    def _get_run(self) -> RunRecord | None:
        """The store may have been emptied, and its snapshot may lag behind."""
        snapshot = self._state.snapshot
        return (snapshot.state.run if snapshot else None) or self._host.checkpointer.run

    def _join_run(self, connected: Sequence[Heartbeat]) -> None:
        """After the store was emptied, the run is known for as long as any agent is connected."""
        host, snapshot = self._host, self._state.snapshot
        if snapshot and snapshot.state.run:
            self._known_run = KnownRun(snapshot.state.run, -1)
        else:
            others = (beat.known_run for beat in connected)
            self._known_run = merge_known_runs(host.get_known_run(), others)
        if self._known_run:
            host.checkpointer.join_run(*self._known_run)

    def _is_store_unreadable(self, policy: Policy, connected: Sequence[Heartbeat]) -> bool:
        """Return whether only this host's reads fail, as on a link that drops large packets.

        Otherwise no successor could be elected, and leaving hosts would copy nothing.
        """
        if not self._membership.has_lease:
            self._state.store_read_time = self.tick_time
        seconds = self.tick_time - self._state.store_read_time
        return seconds > STORE_READ_TIMEOUT_COUNT * policy.timeouts.host_seconds and any(
            beat.can_read_store and beat.worker_count and beat.member != self._host.member
            for beat in connected
        )

    def _apply_exclusions(
        self, observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
    ) -> Observation:
        state = self._state
        assert state.snapshot
        agents = state.exclusions.mark_agents(observation.agents, connected, policy, self.tick_time)
        if observation.generation:
            agents = delay_suspect_joins(agents, connected, observation.generation.agent_ids)
        head = state.snapshot.state.head
        may_yield = self._membership.yielded_head != head
        input_error = state.input_errors.compare_hosts(
            agents, connected, policy.timeouts.host_seconds, self.tick_time
        )
        observation = dataclasses.replace(
            observation,
            agents=agents,
            may_yield=may_yield,
            is_elected_by_minority=self._membership.has_used_minority_election(head),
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

    def _apply_decision(
        self, decision: decisions.Decision, connected: tuple[Heartbeat, ...], policy: Policy
    ) -> None:
        state, registry = self._state, self._state.registry
        probe_result, state.probe_result = state.probe_result, None
        if not isinstance(decision, decisions.Refuse):
            state.refusals = {}
        match decision:
            case decisions.Continue():
                return
            case decisions.Wait(reason, probe_ids, preloading_agents):
                agents = state.take_preloading_agents(preloading_agents)
                if agents and state.confirmed_state:
                    preload_before_restart(self._host, agents, state.confirmed_state)
                if probe_ids:
                    self._probe_early(probe_ids, probe_result, policy.timeouts.probe_seconds)
                if reason != state.logged_wait_reason:
                    self._host.events.append(WaitingEvent(reason=reason))
                state.waiting_for = state.logged_wait_reason = reason
                return
            case decisions.Probe(agent_ids):
                self._start_probe(agent_ids, policy.timeouts.probe_seconds)
                return
            case decisions.SearchPlan(agent_ids):
                self._search_plan(agent_ids)
                return
            case decisions.Preload(agent_ids):
                assert state.monitor
                try:
                    state.monitor.advance_preload(agent_ids)
                except UndersizedHostsError as error:
                    state.exclusions.record_shortage(error, self.tick_time)
                return
            case decisions.Refuse(agent_ids, reference_id):
                address = registry.get_heartbeat(reference_id).member.address
                state.refusals.update(dict.fromkeys(agent_ids, address))
                return
            case decisions.Exclude(agent_ids):
                assert probe_result
                registry.record_exclusion(agent_ids, probe_result, policy.timeouts.host_seconds / 2)
                state.probe_result = ProbeResult(probe_result.agent_ids - set(agent_ids))
            case decisions.Start():
                self._start_generation(decision, connected, policy)
            case decisions.Pause():
                self._pause_generation(decision)
            case decisions.Stop(description, stop_reason):
                assert state.monitor
                self._host.events.append(StopRequestedEvent(reason=description))
                state.monitor.request_stop(stop_reason)
                state.waiting_for = f"a commit, because {description}"
            case decisions.Decommission():
                self._advance_replication(DecommissionRequested())
            case decisions.Resign(reason, yields_to_minority):
                if yields_to_minority and state.snapshot:
                    self._membership.yielded_head = state.snapshot.state.head
                self._host.events.append(CoordinatorResignedEvent(reason=reason))
                self._membership.has_resigned_after_export |= state.failed_export_generation > 0
                self.end_term()
            case decisions.End(exit_status, message, stop_reason, is_input_error, fingerprints):
                outcome = Outcome(
                    exit_status=exit_status,
                    message=message,
                    summary=self._build_stop_summary(stop_reason, connected)
                    if stop_reason
                    else None,
                    is_input_error=is_input_error,
                    refused_fingerprints=fingerprints,
                )
                state.pending_outcome = recall_failure(
                    outcome,
                    state.previous_outcome,
                    self._settings_hash,
                    self._membership.fingerprints,
                )
            case decisions.PublishOutcome():
                self._publish_outcome()
        self._events.put(None)

    def _search_plan(self, agent_ids: tuple[str, ...]) -> None:
        monitor = self._state.monitor
        search = self._planning.start_search(self._state.registry.get_heartbeats(agent_ids))
        if search and search.done() and isinstance(search.exception(), InfeasiblePlanError):
            self._stragglers.mark_required()
        elif monitor and (search is None or search.done()):
            monitor.planned_ids = agent_ids

    def _probe_early(
        self, agent_ids: tuple[str, ...], result: ProbeResult | None, timeout: float
    ) -> None:
        """Keep `result` for the next pass, unless an agent was too busy starting to answer."""
        if result and result.agent_ids.issuperset(agent_ids) and not result.failed_ids:
            self._state.probe_result = result
        else:
            self._start_probe(agent_ids, timeout)

    def _start_probe(self, agent_ids: tuple[str, ...], timeout: float) -> None:
        state, registry = self._state, self._state.registry
        if state.probe is None:
            members = [registry.get_heartbeat(key).member for key in agent_ids]
            arguments = (
                {member.address: member.agent_id for member in members},
                dict(registry.suspected_addresses),
                timeout,
                registry.broken_pairs,
                self._planning.needs_all_pairs(),
            )
            state.probe = start_thread("probe", probe_agents, self._host.control_rpc, *arguments)
            state.probe.add_done_callback(lambda task: self._events.put(ProbeFinished(task)))

    def _start_generation(
        self, decision: decisions.Start, connected: tuple[Heartbeat, ...], policy: Policy
    ) -> None:
        state, registry = self._state, self._state.registry
        members, member_ids = registry.get_heartbeats(decision.agent_ids), set(decision.agent_ids)
        previous, decommission = state.last_monitor, self._replicator.state.decommission
        has_failed = decommission is not None and decommission.error_message is not None
        self._replicator.cancel_fence()
        state.generation_count += 1
        state.preloading_ids.clear()
        for agent_id in set(previous.driver.agent_ids if previous else ()) - member_ids:
            registry.count_failure(agent_id, tolerated_failure_count=1)
        state.available_ids = frozenset(beat.member.agent_id for beat in connected)
        registry.unreachable_ids -= member_ids
        for agent_id in member_ids:
            registry.link_errors.pop(agent_id, None)
        # Reads from an agent that some member cannot reach time out, so it is the last resort.
        failure = state.history.last_failure
        needs_all_files = failure is not None and failure.kind == "unavailable"
        slow_ids = {key for key, each in self._stragglers.penalized.items() if each.delays_commits}
        omitted_ids = member_ids | (
            set() if needs_all_files else registry.unreachable_ids | slow_ids
        )
        spares = (beat for beat in connected if beat.member.agent_id not in omitted_ids)
        request = GenerationRequest(
            members=members,
            # A piece is read from the first agent that has it.
            spares=tuple(sorted(spares, key=lambda beat: beat.is_leaving)),
            min_number=1
            + max(beat.generation.number if beat.generation else 0 for beat in members),
            is_restart=decision.is_restart,
            is_recovery=not isinstance(decision, Adoption)
            and is_recovery(previous.state if previous else None, connected),
            is_full_restore=state.history.needs_full_restore,
            requires_commit=state.history.is_storage_blocked,
            pause_reason=state.pause_reason,
            is_coordinator_dedicated=policy.coordinator_host_count > 0
            and self._host.member.agent_id not in member_ids,
            required_host_count=policy.required_host_count,
            is_repair_urgent=has_failed and any(beat.is_leaving for beat in connected),
            key=state.generation_count,
        )
        driver: GenerationDriver = (
            AdoptingDriver if isinstance(decision, Adoption) else GenerationDriver
        )(
            self._host,
            self._metadata,
            self._planning,
            self._replicator,
            request,
            lambda changed: self._events.put(GenerationChanged(driver, changed)),
        )
        if previous and previous.is_deadline_due():
            driver.deadline_reached.set()
        state.monitor = state.last_monitor = GenerationMonitor(
            self._host, self._metadata, registry, self._planning, driver
        )
        task = state.monitor.task
        task.add_done_callback(lambda _: self._events.put(GenerationEnded(driver, task)))
        state.waiting_for, state.probe = "", None

    def _pause_generation(self, decision: decisions.Pause) -> None:
        state, registry = self._state, self._state.registry
        assert state.monitor
        monitor, state.monitor, state.probe = state.monitor, None, None
        driver, failure = monitor.driver, decision.failure
        driver.abort()
        reach_fault_point("cluster.pause", reason=failure.message)
        state.pause_reason = state.waiting_for = failure.message
        now = self._host.clock.get_time()
        state.history.record_failure(
            failure, monitor.get_step(), state.available_ids, now, decision.failed_host_ids
        )
        # If no two hosts share the output, each coordinator would resign, and never time out.
        if monitor.state.phase == "exporting" and not self._membership.has_resigned_after_export:
            assert monitor.state.generation
            state.failed_export_generation = monitor.state.generation.number
        if decision.reader_id:
            state.input_errors.record_failure(decision.reader_id, failure, now)
        for agent_id in decision.failed_host_ids:
            registry.count_failure(agent_id, FREE_WORKER_FAULT_COUNT)
        if decision.failed_host_ids:  # Their faults add up to MAX_REPEATED_FAULT_COUNT.
            excess_count = state.history.repeated_fault_count - FREE_WORKER_FAULT_COUNT
            registry.extend_backoffs(
                state.history.faulty_ids, excess_count, state.history.get_retry_time()
            )
        if failure.kind == "unavailable" and failure.exit_status == InfeasiblePlanError.exit_status:
            self._stragglers.mark_required()
            state.exclusions.clear_shortages()
            state.min_member_count = len(driver.agent_ids) + 1
        if isinstance(monitor.error, UndersizedHostsError):
            state.exclusions.record_shortage(monitor.error, now)
        if failure.disk_address:
            registry.failed_disk_ids.add(
                driver.agent_ids[driver.addresses.index(failure.disk_address)]
            )
        if failure.kind == "stall":
            for host_index in driver.result_collector.get_missing_hosts():
                registry.count_failure(driver.agent_ids[host_index])
            # A driver that ignores its abort is stuck on this host.
            if wait([monitor.task], self._host.timeouts.probe_seconds).not_done:
                self.end_term()

    def _build_stop_summary(
        self, stop_reason: StopReason, connected: Sequence[Heartbeat]
    ) -> Summary:
        monitor = self._state.last_monitor
        if monitor and monitor.state.progress:
            return monitor.state.build_summary(stop_reason)
        summary = build_summary(self._get_head(), stop_reason, self.status.recovery_count)
        commits = (beat.reported_commit for beat in connected)
        return apply_latest_commit(summary, commits, self._get_run())

    def _publish_responses(
        self,
        connected: tuple[Heartbeat, ...],
        observation: Observation,
        policy: Policy,
        decision: decisions.Decision,
    ) -> None:
        state, member = self._state, self._host.member
        monitor, snapshot = state.monitor, state.snapshot
        assert snapshot
        generation = state.last_monitor.state.generation if state.last_monitor else None
        if monitor and monitor.state.phase not in ("planning", "restoring", "training"):
            state.waiting_for = ""
        waiting_for = state.waiting_for
        silent_ids = select_recently_silent_ids(observation, policy)
        connected_ids = {beat.member.agent_id for beat in connected}
        if absent := state.registry.get_heartbeats(sorted(silent_ids - connected_ids)):
            waiting_for = f"the silent host {absent[0].member.name}"
        waiting_for = self._describe_obstacles(waiting_for)
        self.status = build_job_status(
            self._host,
            connected,
            monitor,
            state.last_monitor.state if state.last_monitor else None,
            self._get_head(),
            waiting_for,
            self._stragglers.list_stragglers(),
            state.exclusion_reasons,
        )
        is_stopping = monitor and monitor.is_stopping
        relay_addresses = assign_relays(connected, member.agent_id)
        agent_count = max(len(observation.agents), len(snapshot.registered_ids))
        is_deferring = may_others_have_commit(observation, select_connected(observation, policy))
        state.deferral_time = min(state.deferral_time, self.tick_time) if is_deferring else math.inf
        shared = HeartbeatResponse(
            status=shorten_status(self.status),
            run=self._known_run,
            has_lease=self._has_lease(policy),
            ended_generation_number=generation.number - bool(monitor) if generation else 0,
            pause_reason=state.pause_reason,
            stopping_generation_id=generation.generation_id if generation and is_stopping else None,
            silent_addresses=tuple(
                beat.member.address for beat in state.registry.get_heartbeats(silent_ids)
            ),
            coordinator_cost=(member.address, estimate_replacement_seconds(observation, policy))
            if monitor and member.agent_id in monitor.driver.agent_ids
            else None,
            receivers=self._silent_agents.select_shared_receivers(
                observation, policy, self.tick_time
            ),
            spare_addresses=select_spare_addresses(
                connected, frozenset(monitor.driver.agent_ids if monitor else ())
            ),
            standby_ids=select_standby_ids(observation, policy),
            defers_to_minority=is_deferring,
            is_commit_suspended=self._replicator.state.is_commit_suspended,
            requests_storage_checks=self._needs_storage_checks(connected),
            fence_name=state.fence_name,
            failed_export_generation=state.failed_export_generation,
            run_locations=state.run_locations,
            checked_files=state.input_errors.list_checked_files(connected),
            max_interval_seconds=2 * policy.timeouts.get_heartbeat_interval(agent_count),
            has_relays=bool(relay_addresses),
        )
        released_ids = select_released_ids(observation, policy, decision)
        self._silent_agents.record_releases(released_ids)
        self._responses = ResponseTable(
            shared, snapshot.registered_ids, released_ids, dict(state.refusals), relay_addresses
        )

    def _has_lease(self, policy: Policy) -> bool:
        """If False, the agents read the store themselves and report whether they can."""
        state = self._state
        assert state.snapshot
        read_timeout = STORE_READ_TIMEOUT_COUNT * policy.timeouts.host_seconds / 2
        return (
            self._membership.has_lease
            and state.snapshot.state.coordinator == self._host.member
            and self.tick_time - state.store_read_time < read_timeout
        )

    def _update_shared_response(self, **changes: object) -> None:
        shared = msgspec.structs.replace(self._responses.shared, **changes)
        self._responses = dataclasses.replace(self._responses, shared=shared)

    def _describe_obstacles(self, waiting_for: str) -> str:
        """Add to `waiting_for` why a generation runs, or may run, without progress."""
        state, monitor = self._state, self._state.monitor
        reason = monitor.describe_storage_wait() if monitor else ""
        if reason and reason != state.storage_wait_reason:
            self._host.events.append(WaitingEvent(reason=reason))
        state.storage_wait_reason = reason
        if not state.history.is_progress(monitor.get_step() if monitor else None):
            waiting_for = waiting_for or state.history.describe_failure()
        return "; ".join(filter(None, [waiting_for, reason]))

    def _needs_storage_checks(self, connected: Sequence[Heartbeat]) -> bool:
        """A generation ends at the first report, so only checks show which hosts are affected."""
        failure = self._state.history.last_failure
        return bool(failure and failure.kind in STORAGE_FAILURE_KINDS) or any(
            check.error for beat in connected for check in beat.storage_checks.values()
        )

    def _publish_outcome(self) -> None:
        """Make one attempt to store the outcome. A host may get a signal before the next pass."""
        state, timeouts, now = self._state, self._host.timeouts, self._host.clock.get_time()
        assert state.pending_outcome and state.snapshot
        outcome = msgspec.structs.replace(state.pending_outcome, settings_hash=self._settings_hash)
        self.is_delivering_outcome = True
        if state.monitor:
            state.monitor.driver.abort()
        stored = None if state.last_monitor else state.snapshot.state.outcome
        is_kept = keeps_stored_outcome(
            outcome,
            stored,
            self._settings_hash,
            bool(state.ready_time),
            self._membership.fingerprints,
        )
        if state.is_outcome_settled or is_kept:
            state.outcome = outcome
            return
        seconds = timeouts.host_seconds if outcome.exit_status else timeouts.wait_seconds
        state.outcome_deadline = min(state.outcome_deadline, now + seconds)
        try:
            state.is_outcome_settled = self._metadata.publish_outcome(self._host.member, outcome)
        except FencedError:
            self.close()
        except RecoverableError:
            time.sleep(RETRY_SECONDS)
        state.is_outcome_settled |= self._host.clock.get_time() >= state.outcome_deadline

    def _deliver_outcome(self, outcome: Outcome) -> None:
        """Serve `outcome` until the connected agents have it."""
        state, clock, timeouts = self._state, self._host.clock, self._host.timeouts
        views = state.registry.build_views((), {}, clock.get_time())
        state.unacknowledged_ids = {
            v.agent_id for v in views if v.heartbeat_age_seconds < timeouts.probe_seconds
        } - {self._host.member.agent_id}
        self._update_shared_response(outcome=outcome)
        deadline = clock.get_time() + timeouts.probe_seconds
        while state.unacknowledged_ids and clock.get_time() < deadline:
            self._receive_events()
        self.is_delivering_outcome = False
        self._on_outcome(outcome)
