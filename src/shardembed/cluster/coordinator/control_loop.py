"""The elected coordinator: one control loop that observes, decides and acts."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait

import msgspec

from shardembed.checkpoint.format.records import CommitHead, select_latest_head
from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.common.commit_interval import MIN_INTERVAL_SECONDS
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import RETRY_SECONDS, FencedError, JobMetadata
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import Heartbeat, HeartbeatResponse, ResultHeader
from shardembed.cluster.common.rpc import start_task
from shardembed.cluster.common.summary import build_summary
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.agent_registry import AgentRegistry, lengthen_switch_interval
from shardembed.cluster.coordinator.decisions import Observation, Policy, ProbeResult, decide_action
from shardembed.cluster.coordinator.failure_history import FailureHistory
from shardembed.cluster.coordinator.generation_driver import GenerationDriver, GenerationRequest
from shardembed.cluster.coordinator.generation_monitor import GenerationMonitor, is_recovery
from shardembed.cluster.coordinator.job_status import build_job_status, shorten_status
from shardembed.cluster.coordinator.planning import Planning
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot, StoreWatcher
from shardembed.errors import RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.telemetry.events import (
    CoordinatorElectedEvent,
    CoordinatorResignedEvent,
    StopRequestedEvent,
    WaitingEvent,
)
from shardembed.telemetry.outcome import Outcome, build_error_outcome
from shardembed.telemetry.summary import StopReason, Summary

# A worker may crash this often between two commits before its host backs off.
FREE_WORKER_FAULT_COUNT = 5
# A pass takes time in proportion to the agents, so a large cluster has fewer.
PAUSE_SECONDS_PER_AGENT = 0.0002

logger = logging.getLogger(__name__)


class Coordinator:
    """One term of office. It needs no state from its predecessor and takes no part in steps."""

    def __init__(
        self,
        host: Host,
        metadata: JobMetadata,
        membership: Membership,
        planning: Planning,
        on_outcome: Callable[[Outcome], None],
    ) -> None:
        self._host = host
        self._metadata = metadata
        self._membership = membership
        self._planning = planning
        self._on_outcome = on_outcome
        self._changed = threading.Event()
        self._registry = AgentRegistry(host.clock, host.control_rpc)
        self._history = FailureHistory()
        self._watcher = StoreWatcher(metadata, self._changed.set)
        self._monitor: GenerationMonitor | None = None
        self._last_monitor: GenerationMonitor | None = None
        self._probe: Future[ProbeResult] | None = None
        self._probe_result: ProbeResult | None = None
        self._refusals: dict[str, str] = {}
        self._required_ids: frozenset[str] | None = None
        self._available_ids: frozenset[str] = frozenset()
        self._waiting_for = self._logged_wait_reason = ""
        self._pause_reason = "the coordinator was replaced"
        self._committed_step = -1
        self._listing_counters: dict[str, int] = {}
        self._outcome: Outcome | None = None
        self._unacknowledged_ids: set[str] = set()
        self._election_time = self._training_time = self.tick_time = host.clock.get_time()
        self._ready_time: float | None = None
        self.is_closed = False
        self.is_announcing = False
        self.status = build_job_status(host, (), None, None, None, "")
        self._heartbeat_response = HeartbeatResponse(status=self.status)
        host.events.append(CoordinatorElectedEvent())
        lengthen_switch_interval(host.settings.min_host_count)
        threading.Thread(target=self._run_loop, name="coordinator", daemon=True).start()

    def handle_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatResponse:
        if self._registry.record_heartbeat(heartbeat):
            self._changed.set()
        agent_id, snapshot = heartbeat.member.agent_id, self._watcher.snapshot
        heartbeat_response, required_ids = self._heartbeat_response, self._required_ids
        if heartbeat_response.outcome:
            self._unacknowledged_ids.discard(agent_id)
            self._changed.set()
        return msgspec.structs.replace(
            heartbeat_response,
            is_registered=snapshot is None or agent_id in snapshot.registered_ids,
            conflicting_address=self._refusals.get(agent_id),
            may_leave=required_ids is not None and agent_id not in required_ids,
        )

    def handle_result(self, header: ResultHeader, encoded_result: bytes) -> None:
        driver = self._monitor.driver if self._monitor else None
        if driver and driver.generation and driver.generation.generation_id == header.generation_id:
            driver.result_collector.put_result(header.key, header.host_index, encoded_result)

    def resign(self) -> None:
        """Let another agent take over. Raises RecoverableError if the store is unavailable."""
        state = self._metadata.read_state()
        self._membership.delay_candidacy()
        if state.coordinator == self._host.member:
            self._metadata.resign_coordinator(state)
        self.close()

    def close(self) -> None:
        self.is_closed = True
        self.is_announcing = False
        self._changed.set()
        self._watcher.close()
        if monitor := self._monitor:
            monitor.driver.abort()

    def _run_loop(self) -> None:
        try:
            while not self.is_closed and self._outcome is None:
                self._changed.wait(self._host.timeouts.heartbeat_interval / 2)
                self._changed.clear()
                self.tick_time = self._host.clock.get_time()
                reach_fault_point("cluster.control_loop")
                if (snapshot := self._watcher.snapshot) and not self.is_closed:
                    with contextlib.suppress(RecoverableError):  # The next pass tries again.
                        self._run_pass(snapshot)
            if self._outcome:
                self._publish_outcome(self._outcome)
        except Exception as error:
            logger.exception("The coordinator failed")
            self._on_outcome(build_error_outcome(error, is_job_ended=False))
        finally:
            self.close()

    def _run_pass(self, snapshot: StoreSnapshot) -> None:
        if snapshot.state.coordinator != self._host.member:
            self._membership.request_election()
        if snapshot.state.head is None:
            self._planning.start_statistics()
        self._collect_results()
        if self._outcome:
            return
        observation = self._observe_cluster(snapshot)
        policy = self._build_policy(len(observation.agents))
        decision = decide_action(observation, policy)
        connected = [
            self._registry.get_heartbeat(agent.agent_id)
            for agent in decisions.select_connected(observation, policy)
        ]
        self._apply_decision(decision, connected, policy)
        is_settled = observation.term_seconds > policy.timeouts.host
        is_blocked = is_settled and isinstance(decision, decisions.Wait)
        self._publish_heartbeat_response(snapshot, connected, is_blocked)
        time.sleep(PAUSE_SECONDS_PER_AGENT * len(observation.agents))

    def _build_policy(self, agent_count: int) -> Policy:
        settings = self._host.settings
        # Hosts on one machine share its disks, and commit.url has its own redundancy.
        is_redundant = (
            settings.min_host_count >= REDUNDANT_HOST_COUNT
            and not settings.local_agent_count
            and not self._host.job.commit.url
        )
        return Policy(
            min_host_count=settings.min_host_count,
            max_host_count=settings.max_host_count,
            required_host_count=REDUNDANT_HOST_COUNT if is_redundant else 1,
            fixed_agent_count=settings.local_agent_count,
            timeouts=settings.timeouts.scale(max(agent_count, settings.min_host_count)),
        )

    def _get_head(self) -> CommitHead | None:
        """Return the latest head that may be reported, which hosts have fsynced if it is new."""
        driver = self._last_monitor.driver if self._last_monitor else None
        heads = [driver.confirmed_head if driver else None, self._host.checkpointer.confirmed_head]
        if not any(heads) and self._watcher.snapshot:
            return self._watcher.snapshot.state.head
        return select_latest_head(heads)

    def _collect_results(self) -> None:
        if self._probe and self._probe.done():
            self._probe_result = self._probe.result()
            self._probe = None
        monitor = self._monitor
        if monitor is None:
            return
        driver, step = monitor.driver, monitor.get_step()
        if driver.confirmed_head and driver.commit_count:
            if driver.confirmed_head.step > self._committed_step >= 0:
                self._history.record_commit()
                self._registry.decrement_failure_counts(driver.agent_ids)
            self._committed_step = driver.confirmed_head.step
        if step is not None and step > driver.start_step:
            self._history.record_training()
            if not self._history.is_storage_blocked:
                self._training_time = self._host.clock.get_time()
                self._logged_wait_reason = ""
        if monitor.result.done() and not monitor.result.exception():
            self._monitor = None
            self._training_time = self._host.clock.get_time()
            self._outcome = monitor.result.result()
        elif (
            driver.phase == "training"
            and not driver.is_stopping
            and self._planning.adopt_proposal()
        ):
            self._stop_generation(decisions.Stop("the traffic calls for a new plan"))

    def _record_listing_progress(self, agents: Sequence[decisions.AgentView], now: float) -> None:
        """A listing may take longer than the wait timeout, as long as it advances."""
        for agent in decisions.select_starting(agents):
            counter = self._registry.get_heartbeat(agent.agent_id).activity_counter
            # A first value is no progress, or restarting agents would extend any wait.
            if counter > self._listing_counters.get(agent.agent_id, 0) > 0:
                self._training_time = now
            self._listing_counters[agent.agent_id] = counter

    def _observe_cluster(self, snapshot: StoreSnapshot) -> Observation:
        now = self._host.clock.get_time()
        agents = self._registry.build_views(snapshot.registered_ids)
        if self._ready_time is None and decisions.select_ready(agents):
            self._ready_time = now
        self._record_listing_progress(agents, now)
        previous = snapshot.state.generation
        return Observation(
            coordinator_id=self._host.member.agent_id,
            agents=agents,
            unconnected_agent_count=len(
                snapshot.registered_ids - {agent.agent_id for agent in agents}
            ),
            generation=self._monitor.build_view() if self._monitor else None,
            has_head=snapshot.state.head is not None or self._registry.has_any_head(),
            previous_host_count=previous.host_count if previous else 0,
            probe=self._probe_result,
            retry_state=self._history.get_retry_state(now),
            is_stop_requested=snapshot.state.is_stop_requested,
            term_seconds=now - self._election_time,
            ready_seconds=now - (now if self._ready_time is None else self._ready_time),
            idle_seconds=now - self._training_time,
            stall_count=self._history.stall_count,
            repeated_fault_count=self._history.repeated_fault_count,
        )

    def _apply_decision(
        self, decision: decisions.Decision, connected: list[Heartbeat], policy: Policy
    ) -> None:
        probe_result, self._probe_result = self._probe_result, None
        if not isinstance(decision, decisions.Refuse):
            self._refusals = {}
        match decision:
            case decisions.Continue():
                return
            case decisions.Wait(reason):
                if reason != self._logged_wait_reason:
                    self._host.events.append(WaitingEvent(reason=reason))
                self._waiting_for = self._logged_wait_reason = reason
                return
            case decisions.Probe(agent_ids):
                if self._probe is None:
                    timeout = policy.timeouts.probe
                    self._probe = start_task(
                        "probe", self._registry.probe_agents, agent_ids, timeout
                    )
                    self._probe.add_done_callback(lambda _: self._changed.set())
                return
            case decisions.Refuse(agent_ids, reference_id):
                address = self._registry.get_heartbeat(reference_id).member.address
                self._refusals.update(dict.fromkeys(agent_ids, address))
                return
            case decisions.Exclude(agent_ids):
                assert probe_result
                for agent_id in agent_ids:
                    self._registry.count_failure(agent_id)
                self._registry.unreachable_ids.update(agent_ids)
                for agent_id in probe_result.failed_ids:
                    self._registry.expire_heartbeat(agent_id, policy.timeouts.host / 2)
                self._probe_result = ProbeResult(probe_result.agent_ids - set(agent_ids))
            case decisions.Start():
                self._start_generation(decision, connected)
            case decisions.Pause():
                self._pause_generation(decision)
            case decisions.Stop():
                self._stop_generation(decision)
            case decisions.Resign(reason):
                self._host.events.append(CoordinatorResignedEvent(reason=reason))
                self.resign()
            case decisions.End(exit_status, message, stop_reason):
                summary = self._build_stop_summary(stop_reason) if stop_reason else None
                self._outcome = Outcome(exit_status=exit_status, message=message, summary=summary)
        self._changed.set()

    def _start_generation(self, decision: decisions.Start, connected: list[Heartbeat]) -> None:
        members = tuple(self._registry.get_heartbeat(agent_id) for agent_id in decision.agent_ids)
        member_ids = set(decision.agent_ids)
        previous = self._last_monitor.driver if self._last_monitor else None
        for agent_id in set(previous.agent_ids if previous else ()) - member_ids:
            self._registry.count_failure(agent_id, tolerated_failure_count=1)
        self._available_ids = frozenset(beat.member.agent_id for beat in connected)
        self._registry.unreachable_ids -= member_ids
        # Reads from an agent that some member cannot reach time out, so it is the last resort.
        failure = self._history.last_failure
        needs_all_files = failure is not None and failure.kind == "unavailable"
        omitted_ids = member_ids if needs_all_files else member_ids | self._registry.unreachable_ids
        request = GenerationRequest(
            members=members,
            spares=tuple(beat for beat in connected if beat.member.agent_id not in omitted_ids),
            min_number=1
            + max(beat.generation.number if beat.generation else 0 for beat in members),
            is_restart=decision.is_restart,
            is_recovery=is_recovery(previous, connected),
            is_full_restore=self._history.needs_full_restore,
            requires_commit=self._history.is_storage_blocked,
            pause_reason=self._pause_reason,
            commit_interval_seconds=(
                previous.commit_interval_seconds if previous else MIN_INTERVAL_SECONDS
            ),
        )
        driver = GenerationDriver(
            self._host, self._metadata, self._planning, request, self._changed.set
        )
        self._monitor = self._last_monitor = GenerationMonitor(self._host, self._registry, driver)
        self._monitor.result.add_done_callback(lambda _: self._changed.set())
        self._waiting_for = ""
        self._probe = None

    def _pause_generation(self, decision: decisions.Pause) -> None:
        assert self._monitor
        monitor, self._monitor, self._probe = self._monitor, None, None
        driver, failure = monitor.driver, decision.failure
        driver.abort()
        lengthen_switch_interval(len(driver.agent_ids))
        self._pause_reason = self._waiting_for = failure.message
        now = self._host.clock.get_time()
        self._history.record_failure(failure, monitor.get_step(), self._available_ids, now)
        for agent_id in decision.failed_host_ids:
            self._registry.count_failure(agent_id, FREE_WORKER_FAULT_COUNT)
        if failure.disk_address:
            self._registry.failed_disk_ids.add(
                driver.agent_ids[driver.addresses.index(failure.disk_address)]
            )
        if failure.kind == "stall":
            for host_index in driver.result_collector.get_missing_hosts():
                self._registry.count_failure(driver.agent_ids[host_index])
            # A script that ignores its abort is stuck on this host.
            if wait([monitor.result], self._host.timeouts.probe).not_done:
                self.resign()

    def _stop_generation(self, decision: decisions.Stop) -> None:
        assert self._monitor
        self._host.events.append(StopRequestedEvent(reason=decision.description))
        self._monitor.driver.request_stop(decision.stop_reason)
        self._waiting_for = f"a commit, because {decision.description}"

    def _build_stop_summary(self, stop_reason: StopReason) -> Summary:
        driver = self._last_monitor.driver if self._last_monitor else None
        if driver and driver.progress:
            return driver.build_summary(stop_reason)
        return build_summary(self._get_head(), stop_reason, self.status.recovery_count)

    def _publish_heartbeat_response(
        self, snapshot: StoreSnapshot, connected: list[Heartbeat], is_blocked: bool
    ) -> None:
        driver = self._monitor.driver if self._monitor else None
        last_driver = self._last_monitor.driver if self._last_monitor else None
        generation = last_driver.generation if last_driver else None
        if driver and driver.phase not in ("planning", "restoring", "training"):
            self._waiting_for = ""
        waiting_for = self._waiting_for
        if not waiting_for and self._history.is_storage_blocked:
            waiting_for = self._history.describe_failure()
        self.status = build_job_status(
            self._host, connected, driver, last_driver, self._get_head(), waiting_for
        )
        # A leaving host serves its files until the others have committed without it.
        if driver and driver.commit_count:
            self._required_ids = frozenset(driver.agent_ids)
        else:
            self._required_ids = frozenset() if is_blocked else None
        is_stopping = driver and driver.is_stopping
        self._heartbeat_response = HeartbeatResponse(
            status=shorten_status(self.status),
            has_lease=self._membership.has_lease
            and snapshot.state.coordinator == self._host.member,
            ended_generation_number=generation.number - bool(driver) if generation else 0,
            pause_reason=self._pause_reason,
            stopping_generation_id=generation.generation_id if generation and is_stopping else None,
            commit_interval_seconds=driver.commit_interval_seconds if driver else None,
        )

    def _publish_outcome(self, outcome: Outcome) -> None:
        """Store `outcome`, then serve it until the connected agents have it."""
        self.is_announcing = True
        if self._monitor:
            self._monitor.driver.abort()
        clock, timeouts = self._host.clock, self._host.timeouts
        deadline = clock.get_time() + (timeouts.host if outcome.exit_status else timeouts.wait)
        while clock.get_time() < deadline:
            self.tick_time = clock.get_time()
            try:
                if self._metadata.publish_outcome(self._host.member, outcome):
                    break
            except FencedError:
                return
            except RecoverableError:
                time.sleep(RETRY_SECONDS)
        views = self._registry.build_views(())
        self._unacknowledged_ids = {
            v.agent_id for v in views if v.heartbeat_age_seconds < timeouts.probe
        }
        self._unacknowledged_ids.discard(self._host.member.agent_id)
        self._heartbeat_response = msgspec.structs.replace(
            self._heartbeat_response, outcome=outcome
        )
        deadline = clock.get_time() + timeouts.probe
        while self._unacknowledged_ids and clock.get_time() < deadline:
            self._changed.wait(timeouts.heartbeat_interval)
            self._changed.clear()
        self.is_announcing = False
        self._on_outcome(outcome)
