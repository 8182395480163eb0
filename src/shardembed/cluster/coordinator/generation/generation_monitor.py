"""Observes a running generation for the coordinator's control loop."""

import math
import time
from collections.abc import Sequence
from concurrent.futures import Future

import msgspec

from shardembed.cluster.common.failures import classify_error
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.cluster.common.messages import Failure, Heartbeat, ResultHeader
from shardembed.cluster.common.resume import WarmStartMismatchError, hash_warm_start
from shardembed.cluster.coordinator.generation.adopting_driver import AdoptingDriver
from shardembed.cluster.coordinator.generation.generation_driver import GenerationDriver
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.generation.preloading import Preloader
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.plans.capacity import (
    UndersizedHostsError,
    select_smallest_hosts,
)
from shardembed.cluster.coordinator.plans.planning import Planning
from shardembed.config.deadline import get_stop_time
from shardembed.config.redaction import redact_text
from shardembed.planner.search import InfeasiblePlanError
from shardembed.system.threads import start_thread
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import StopReason

# A call to etcd ends within 8 s.
MAX_STORE_CALL_SECONDS = 10.0


class GenerationMonitor:
    def __init__(
        self,
        host: Host,
        metadata: JobMetadata,
        registry: AgentRegistry,
        planning: Planning,
        driver: GenerationDriver,
    ) -> None:
        self._host = host
        self._metadata = metadata
        self._registry = registry
        self.planning = planning
        self._start_time = host.clock.get_time()
        self._activity: object = None
        self._commit_activity: object = None
        self._activity_time = self._commit_activity_time = host.clock.get_time()
        self._store_wait_time = -math.inf  # The latest time at which the store was unavailable.
        self._preloader: Preloader | None = None
        self._preloading_ids: tuple[str, ...] = ()
        self._preloaded_ids: tuple[str, ...] = ()
        self.driver = driver
        self.state = GenerationState(is_adopting=isinstance(driver, AdoptingDriver))
        self.error: Exception | None = None
        self.is_stopping = False
        self.planned_ids: tuple[str, ...] = ()
        self._stop_time = math.inf
        self.task: Future[Outcome | None] = start_thread("generation", driver.run)

    def request_stop(self, stop_reason: StopReason | None) -> None:
        self.is_stopping, self._stop_time = True, self._host.clock.get_time()
        if stop_reason == "deadline":
            self.driver.deadline_reached.set()

    def put_result(self, header: ResultHeader, encoded_result: bytes) -> None:
        generation = self.state.generation
        if generation and generation.generation_id == header.generation_id:
            self.driver.result_collector.put_result(header.key, header.host_index, encoded_result)

    def advance_preload(self, agent_ids: tuple[str, ...]) -> None:
        """Start the plan search or the next preload round for `agent_ids`, unless one runs.

        Raise UndersizedHostsError if no plan fits with the hosts that would join.
        """
        if self._preloading_ids != agent_ids:
            if self._preloader and agent_ids == self.driver.agent_ids:
                self._preloader.cancel_rounds()
            self._preloading_ids, self._preloaded_ids, self._preloader = agent_ids, (), None
        members = self._registry.get_heartbeats(agent_ids)
        search = self.planning.start_search(members)
        if search and not search.done():
            return
        is_join = len(agent_ids) > len(self.driver.agent_ids)
        if search and is_join and isinstance(error := search.exception(), InfeasiblePlanError):
            self.planning.discard_search(search)
            self._preloading_ids = ()
            joining = [b for b in members if b.member.agent_id not in self.driver.agent_ids]
            hosts = select_smallest_hosts(joining, error.resource)
            raise UndersizedHostsError(hosts, error.resource)
        if search and not search.exception():
            if self._preloader is None:
                addresses = {
                    host_index: beat.member.address
                    for host_index, beat in enumerate(members)
                    if beat.generation != self.state.generation
                }
                absent = set(self.driver.addresses) - {beat.member.address for beat in members}
                arguments = (self.driver.addresses, addresses, is_join, absent)
                self._preloader = Preloader(self._host, *arguments)
            steps = (self._count_uncommitted_steps(), get_step_seconds(self.get_heartbeats()))
            if not self._preloader.advance_rounds(search.result().plan, self.state, *steps):
                return
        self._preloaded_ids = agent_ids

    def get_heartbeats(self) -> list[Heartbeat]:
        """Return the latest heartbeat of each member that has begun this generation."""
        generation = self.state.generation
        heartbeats = self._registry.get_heartbeats(self.driver.agent_ids)
        return [beat for beat in heartbeats if generation and beat.generation == generation]

    def get_step(self) -> int | None:
        steps = [beat.progress.step for beat in self.get_heartbeats() if beat.progress]
        return max(steps, default=None)

    def build_view(self) -> GenerationView:
        heartbeats = self.get_heartbeats()
        is_local = bool(self._host.settings.local_agent_count)
        failures: list[tuple[str | None, Failure]] = [
            (beat.member.agent_id, add_host_name(beat.failure, beat.member.name, is_local))
            for beat in heartbeats
            if beat.failure
        ]
        if self.error:
            failures.append((None, self._classify_driver_error(self.error)))
        stalled_seconds = self._measure_stall(heartbeats)
        deadline_seconds = self._get_deadline_seconds()
        return GenerationView(
            agent_ids=self.driver.agent_ids,
            phase=self.state.phase,
            is_adopting=self.state.is_adopting,
            failures=tuple(failures),
            stalled_seconds=stalled_seconds,
            is_url_stall=self._is_stalled_at_url(),
            planned_ids=self.planned_ids,
            is_stopping=self.is_stopping,
            has_live_state=self.state.has_live_state,
            is_evaluation_interruptible=self._can_interrupt_wait(heartbeats, "evaluation"),
            is_input_wait_interruptible=not any(beat.is_commit_running for beat in heartbeats)
            and self._can_interrupt_wait(heartbeats, "samples", "the first step"),
            is_redundant=self.state.is_redundant,
            store_seconds=self.state.store_seconds,
            blocked_seconds=min(self.state.store_seconds, self.get_inactive_seconds()),
            is_publishing=self.state.is_publishing,
            stopping_seconds=max(self._host.clock.get_time() - self._stop_time, 0.0),
            uncommitted_seconds=self._estimate_uncommitted_seconds() if self.is_stopping else 0.0,
            replay_seconds=self._count_uncommitted_steps() * get_step_seconds(heartbeats),
            has_proposal=self.state.phase == "training" and self.planning.has_proposal(),
            age_seconds=self._host.clock.get_time() - self._start_time,
            preloading_ids=self._preloading_ids,
            preloaded_ids=self._preloaded_ids,
            is_deadline_due=deadline_seconds <= 0,
            deadline_seconds=deadline_seconds,
            key=self.driver.request.key,
            pending_head=self.state.pending_head,
        )

    def is_deadline_due(self) -> bool:
        """Also valid after the generation has ended."""
        return self._get_deadline_seconds() <= 0

    def get_inactive_seconds(self) -> float:
        return self._host.clock.get_time() - self._activity_time

    def describe_storage_wait(self) -> str:
        """Name `commit.url` while it blocks the driver or a commit, long before a timeout does."""
        host, call_time = self._host, self.state.url_call_time
        seconds = 0.0 if call_time is None else time.monotonic() - call_time
        heartbeats = self.get_heartbeats()
        if any(beat.is_commit_running for beat in heartbeats):
            now = host.clock.get_time()
            seconds = max(seconds, now - max(self._commit_activity_time, self._store_wait_time))
        # `handle_leaving_hosts` may end a stopping generation after two host timeouts.
        min_seconds = (1 if self.is_stopping else 2) * host.timeouts.host_seconds
        if not host.job.commit.url or seconds < min_seconds:
            return ""
        subject = "a reply from" if call_time else "a commit that does not advance at"
        return f"{subject} commit.url ({redact_text(host.job.commit.url)})"

    def _is_stalled_at_url(self) -> bool:
        """The driver waits for it, or the workers have outlasted a commit that does not advance."""
        seconds = self._activity_time - self._commit_activity_time
        is_commit_stalled = bool(self._host.job.commit.url) and (
            seconds > self._host.timeouts.host_seconds
        )
        return is_commit_stalled or self.state.url_call_time is not None

    def _can_interrupt_wait(self, heartbeats: list[Heartbeat], *reasons: str) -> bool:
        """Return whether each member waits for one of `reasons`, and a pause would lose no step."""
        is_waiting = all(beat.waiting_for in reasons for beat in heartbeats)
        is_committed = not self._count_uncommitted_steps()
        return (
            self.state.phase == "training"
            and is_waiting
            and (is_committed or all(beat.has_live_state for beat in heartbeats))
        )

    def _count_uncommitted_steps(self) -> int:
        head = self.state.head
        return max(0, (self.get_step() or 0) - (head.step if head else 0))

    def _estimate_uncommitted_seconds(self) -> float:
        estimate = self.state.estimate
        return self._count_uncommitted_steps() * estimate.step_seconds if estimate else 0.0

    def _classify_driver_error(self, error: Exception) -> Failure:
        is_first_start = self.driver.request.is_restart and self.state.head is None
        if isinstance(error, InfeasiblePlanError) and not is_first_start:
            return Failure(kind="unavailable", message=str(error), exit_status=error.exit_status)
        failure = classify_error(error, self.driver.addresses)
        if isinstance(error, WarmStartMismatchError):
            hashes = hash_warm_start(self._host.job, self._host.get_prepared_job().fingerprint)
            return msgspec.structs.replace(failure, refused_fingerprints=hashes)
        return failure

    def _measure_stall(self, heartbeats: list[Heartbeat]) -> float:
        """Return the seconds without progress of the generation, or of its running commit."""
        now, state = self._host.clock.get_time(), self.state
        commit_activity = (state.commit_count, sum(b.commit_activity_counter for b in heartbeats))
        counters = (state.activity_counter, *(beat.activity_counter for beat in heartbeats))
        activity = (state.phase, sum(counters))
        is_commit_running = any(beat.is_commit_running for beat in heartbeats)
        if commit_activity != self._commit_activity or not is_commit_running:
            self._commit_activity_time = now
        # Steps may wait for a commit. While they run, a commit may be idle for one more interval.
        if activity != self._activity or commit_activity != self._commit_activity:
            self._activity_time = now
        self._activity, self._commit_activity = activity, commit_activity
        interval_seconds = max((beat.commit_interval_seconds for beat in heartbeats), default=0.0)
        # In an outage the calls fail and are repeated. One that never returns is a stall.
        call_seconds = min(state.store_seconds, time.monotonic() - self._metadata.retry_time)
        if state.is_waiting_for_store and call_seconds < MAX_STORE_CALL_SECONDS:
            self._store_wait_time = now
        progress_time = min(self._activity_time, self._commit_activity_time + interval_seconds)
        return now - max(progress_time, self._store_wait_time)

    def _get_deadline_seconds(self) -> float:
        """Return the time after which training must stop for `training.deadline`."""
        deadline_time = self.state.deadline.time if self.state.deadline else None
        return get_stop_time(self._host.job.training, deadline_time) - time.time()


def get_step_seconds(heartbeats: Sequence[Heartbeat]) -> float:
    return min((beat.times.step_seconds for beat in heartbeats), default=0.0)


def add_host_name(failure: Failure, name: str, is_local: bool) -> Failure:
    """The hosts of `train` are local. They share their input, so its errors concern all."""
    if failure.kind == "fatal" or (failure.is_input_error and is_local):
        return failure
    return msgspec.structs.replace(failure, message=f"{name}: {failure.message}")


def is_recovery(previous: GenerationState | None, connected: Sequence[Heartbeat]) -> bool:
    """Return whether a fault ended the last generation after it had begun to train."""
    if previous:
        return previous.has_unfinished_work
    latest_number = max(beat.generation.number if beat.generation else 0 for beat in connected)
    return any(
        beat.has_unfinished_work and beat.generation and beat.generation.number == latest_number
        for beat in connected
    )
