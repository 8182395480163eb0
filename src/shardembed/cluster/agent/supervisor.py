"""The main loop of an agent. It connects the host, its membership and its coordinator."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any

import msgspec

from shardembed.checkpoint.format.ancestry import build_run_record, is_ancestor, is_head_of_run
from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.agent.agent_recorder import AgentRecorder
from shardembed.cluster.agent.cached_files import register_check_methods
from shardembed.cluster.agent.commit_reports import load_reported_commit
from shardembed.cluster.agent.departure import Departure
from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.agent.loss_prefaulter import LossPrefaulter
from shardembed.cluster.agent.open_step import STEP_COUNT_METHOD
from shardembed.cluster.agent.peer_decommission import PeerDecommission
from shardembed.cluster.agent.snapshot_agreement import SnapshotAgreement
from shardembed.cluster.agent.status_reporter import StatusReporter
from shardembed.cluster.agent.stopped_job import DeferredRefusal
from shardembed.cluster.agent.successor_lookup import SuccessorLookup
from shardembed.cluster.agent.superseded_records import load_nonces, store_nonces
from shardembed.cluster.agent.watchdog import Watchdog
from shardembed.cluster.agent.worker_launcher import WorkerLauncher
from shardembed.cluster.common.host import Host, PreparedJob
from shardembed.cluster.common.job_metadata import (
    RETRY_SECONDS,
    JobMetadata,
    JobState,
    MemberRecord,
)
from shardembed.cluster.common.late_agents import (
    find_final_outcome,
    hash_settings,
    is_same_job,
    recall_failure,
)
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import (
    AgedHeartbeat,
    Failure,
    HeartbeatResponse,
    ResultHeader,
)
from shardembed.cluster.common.resume import hash_warm_start
from shardembed.cluster.common.summary import (
    ReportedCommit,
    apply_latest_commit,
    build_summary,
    get_reported_commit,
)
from shardembed.cluster.coordinator.control_loop import Coordinator
from shardembed.cluster.coordinator.plans.planning import Planning
from shardembed.errors import RESUMABLE_EXIT_STATUS, InvalidJobError, PeerError
from shardembed.faults import reach_fault_point
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.replication.runs import REFUSAL_METHOD, find_disk_refusal
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import ProgressEvent
from shardembed.telemetry.outcome import Outcome, build_error_outcome
from shardembed.telemetry.status import JobStatus
from shardembed.telemetry.tracking import MlflowTracker

PASS_SECONDS = 0.25
PROGRESS_EVENT_SECONDS = 2.0
# A read that takes longer has waited for the store, since its client repeats failed requests.
MIN_STORE_OUTAGE_SECONDS = 2.0


def describe_wait(response: HeartbeatResponse | None) -> tuple[float, str]:
    """Return how long the job has waited under the coordinator of `response`, and for what."""
    if response is None:
        return 0.0, ""
    status = response.status
    return response.waiting_seconds, status.waiting_for or f"no progress in {status.phase}"


class Supervisor:
    def __init__(
        self,
        host: Host,
        launcher: WorkerLauncher | None,
        metadata: JobMetadata,
        leave_requested: threading.Event,
        on_status: Callable[[JobStatus], None],
    ) -> None:
        self._host = host
        self._launcher = launcher
        self._metadata = metadata
        self._leave_requested = leave_requested
        self._reporter = StatusReporter(host, on_status)
        # `host.job` later gets its expanded dense features, and settings from the commit.
        self._settings_hash = hash_settings(host.job, host.settings.output)
        self._previous_outcome: Outcome | None = None  # Until a later run trains.
        self._initial_head: CommitHead | None = None  # Reported before this agent started.
        self._outcome: Outcome | None = None
        self._ended = threading.Event()
        self._planning = Planning(host)
        self._coordinator: Coordinator | None = None
        self._recorder = AgentRecorder(host, metadata)
        self._membership = Membership(
            metadata,
            host.member,
            host.control_rpc,
            host.timeouts.host_seconds,
            host.timeouts.get_watch_interval(host.settings.min_host_count),
            self._is_candidate,
            lambda: host.prepared is not None and not self._heartbeat_client.has_storage_error,
            self._set_coordinator,
            self._set_outcome,
            self._recorder.store_record,
        )
        self._membership.fingerprints = None if launcher else ()
        self._heartbeat_client = HeartbeatClient(
            host,
            self._membership,
            self._set_outcome,
            self._reporter.describe_blocked_disk,
            self._find_reported_commit,
        )
        peers = PeerDecommission(host, self._heartbeat_client, self._find_coordinator)
        self._peer_decommission = peers
        self._departure = Departure(
            host, self._heartbeat_client, leave_requested, lambda: peers.phase == "pending"
        )
        self._membership.leave_requested = leave_requested
        self._membership.is_outcome_refuted = self._departure.is_outcome_refuted
        self._successor_lookup = SuccessorLookup(host, self._heartbeat_client, self._membership)
        self._refusal = DeferredRefusal(host, metadata)
        self._snapshot_agreement = SnapshotAgreement(host, metadata)
        self._watchdog: Watchdog | None = None
        self._checks: dict[str, Future[None]] = {}
        commit = load_reported_commit(host)
        self._status = JobStatus(
            job_id=host.settings.job_id,
            run_id=host.checkpointer.reported_run_id,
            time=0,
            committed_step=commit.step if commit else None,
            commit_time=commit.time if commit else None,
            model_digest=commit.model_digest if commit else None,
        )
        self._progress_event_time = 0.0
        self._store_error = ""
        control_rpc = host.control_rpc
        control_rpc.register_method("heartbeat", list[AgedHeartbeat], self._handle_heartbeats)
        control_rpc.register_method("result", tuple[ResultHeader, bytes], self._handle_result)
        control_rpc.register_method("status", type(None), lambda _: self._serve_status())
        control_rpc.register_method(STEP_COUNT_METHOD, type(None), lambda _: self._count_steps())
        control_rpc.register_method(REFUSAL_METHOD, str, self._refuse_disk)
        register_check_methods(host)

    def run(self) -> Outcome:
        start_thread("join", self._join_job).add_done_callback(self._check_task)
        start_thread(
            "departure", self._departure.announce_signal, self._is_coordinating, self._ended
        ).add_done_callback(self._check_task)
        copies = start_thread("decommission", self._peer_decommission.run_attempts, self._ended)
        copies.add_done_callback(self._check_task)
        start_thread(
            "peers", self._peer_decommission.maintain_addresses, self._metadata, self._ended
        ).add_done_callback(self._check_task)
        start_thread(
            "prefault", LossPrefaulter(self._heartbeat_client).watch_members, self._ended
        ).add_done_callback(self._check_task)
        arguments = (self._ended, self.get_status, self._log_progress)
        reports = start_thread("status", self._reporter.report_until, *arguments)
        reports.add_done_callback(self._check_task)
        job, name = self._host.job, self._host.member.name
        tracker = MlflowTracker(job, name, self.get_status) if job.tracking else None
        try:
            while not self._ended.wait(PASS_SECONDS):
                self._run_pass()
        finally:
            self._ended.set()
            if self._coordinator:
                self._coordinator.close()
            self._heartbeat_client.close(self._host.timeouts.host_seconds)
            self._membership.close()
            self._snapshot_agreement.withdraw_proposal()
        assert self._outcome
        wait([reports])
        outcome = self._outcome
        if outcome.summary and outcome.phase == "stopped":  # It may precede the first heartbeat.
            summary = apply_latest_commit(outcome.summary, [self._find_reported_commit()], None)
            outcome = msgspec.structs.replace(outcome, summary=summary)
        self._reporter.publish_status(status := self._build_final_status(outcome))
        if tracker:
            tracker.close(status, outcome)
        outcome = self._refusal.convert_outcome(outcome)
        self._recorder.record_exit(outcome)
        return outcome

    def get_status(self) -> JobStatus:
        self._status = status = self._build_status().keep_latest_commit(self._status)
        return status

    def _build_status(self) -> JobStatus:
        coordinator = self._coordinator
        heartbeat_response = self._heartbeat_client.heartbeat_response
        failure = self._metadata.get_write_failure()
        if coordinator and not coordinator.is_closed:
            if failure is None:
                return coordinator.status
            waiting_for = f"the metadata store: {failure.message}"
            return msgspec.structs.replace(
                coordinator.status, phase="waiting", waiting_for=waiting_for
            )
        if heartbeat_response and self.is_healthy():
            return heartbeat_response.status
        status = heartbeat_response.status if heartbeat_response else self._status
        error = failure.message if failure else self._store_error or self._membership.last_error
        waiting_for = f"the metadata store: {error}" if error else "a coordinator"
        if (reason := self._reporter.describe_blocked_disk()) and not error:
            waiting_for += f": {reason}"
        elif self._membership.is_isolated and not error:
            waiting_for += ": most hosts cannot connect to this one"
        if refusal := self._membership.refusal:
            waiting_for = f"a coordinator: {refusal.coordinator.name} refuses this host: "
            waiting_for += refusal.reason
        # The old time lets a reader prefer the status of an agent that has a coordinator.
        return msgspec.structs.replace(
            status, phase="waiting", waiting_for=waiting_for, loss_tolerance=None
        )

    def is_healthy(self) -> bool:
        heartbeat_age_seconds = self._host.clock.get_time() - self._heartbeat_client.contact_time
        return (
            self._heartbeat_client.heartbeat_response is not None
            and heartbeat_age_seconds < self._host.timeouts.host_seconds
        )

    def list_peer_addresses(self) -> list[str]:
        return self._heartbeat_client.list_peer_addresses()

    def _count_steps(self) -> int:
        executor = self._heartbeat_client.executor
        live_rows = executor.handler.live_rows if executor else None
        return live_rows.history.get_finished_step_count() if live_rows else 0

    def _serve_status(self) -> JobStatus:
        """Until a new coordinator has read the store, the caller's own read of it is newer."""
        if not self._get_coordinator().has_read_store:
            raise PeerError(f"{self._host.member.name} has only just been elected")
        return self.get_status()

    def _is_candidate(self) -> bool:
        """A leaving agent needs a coordinator too, but stands for election after the others."""
        seconds = self._host.clock.get_time() - self._heartbeat_client.contact_time
        is_overdue = seconds > self._host.timeouts.host_seconds / 2
        is_able = self._launcher is not None and not self._reporter.is_disk_blocked
        return is_able and (is_overdue or not self._leave_requested.is_set())

    def _is_coordinating(self) -> bool:
        return bool(self._coordinator and self._coordinator.status.host_count)

    def _check_task(self, task: Future[Any]) -> None:
        if error := task.exception():
            self._set_outcome(build_error_outcome(error, is_job_ended=False))

    def _read_initial_state(self) -> JobState:
        start_time = time.monotonic()
        while True:
            try:
                state = self._metadata.read_state()
                self._store_error = ""
                if (now := time.monotonic()) - start_time > MIN_STORE_OUTAGE_SECONDS:
                    self._membership.store_return_time = now
                return state
            except MetadataUnavailableError as error:
                self._store_error = str(error)
                if self._ended.wait(RETRY_SECONDS):
                    raise

    def _prepare_job(self, launcher: WorkerLauncher) -> PreparedJob:
        host = self._host
        host.startup_wait_reason = "reading the schema of data.train"
        job = host.retry_storage(lambda: self._snapshot_agreement.pin_job(host.job))
        host.job, workers = host.retry_storage(
            lambda: launcher.start_workers(job, host.listing_provider.record_activity)
        )
        host.listing_provider.set_job(host.job)
        self._watchdog = Watchdog(host, workers, self._heartbeat_client.is_peer_heard)
        return host.prepare_job(workers)

    def _join_job(self) -> None:
        host, launcher = self._host, self._launcher
        preparation = start_thread("prepare", self._prepare_job, launcher) if launcher else None
        if preparation:
            preparation.add_done_callback(self._check_task)
        self._metadata.superseded_nonces = load_nonces(host.directory)
        state = self._read_initial_state()
        self._previous_outcome, self._initial_head = state.outcome, state.reported_head
        if not self._join_run(state):
            return
        start_thread("shared-head", self._read_shared_head, state)
        # The end of a stopped job waits for the files of leaving hosts, so these still join it.
        is_refusable = not (host.settings.local_agent_count or self._leave_requested.is_set())
        if state.is_stop_requested and is_refusable:
            self._refusal.admit_agent(state, self._settings_hash)
            start_thread(
                "stop-request", self._refusal.watch_request, self._heartbeat_client, self._ended
            ).add_done_callback(self._check_task)
        self._membership.start(state.outcome)
        store_nonces(host.directory, state.superseded_nonces)
        if preparation is None:
            self._await_run(state)
            return
        prepared = preparation.result()
        warm_start_hashes = hash_warm_start(host.job, prepared.fingerprint)
        self._membership.fingerprints = (prepared.fingerprint, *warm_start_hashes)
        if outcome := self._find_final_outcome(state, prepared.completed_fingerprint):
            self._set_outcome(outcome)
        else:
            # The hosts of `train` share their machine's mounts.
            store = host.checkpointer.locations.shared_store
            if store and not host.settings.local_agent_count:
                host.retry_storage(lambda: self._heartbeat_client.location_watcher.start(store))
            host.prepared = prepared
            self._heartbeat_client.request_heartbeat()

    def _join_run(self, state: JobState) -> bool:
        """Return False if the stored run refuses this disk. Each generation checks it again."""
        checkpointer, run = self._host.checkpointer, state.run
        if run is None:
            return True
        # The coordinator of `train` compares all disks at once.
        if not self._host.settings.local_agent_count and (
            refusal := find_disk_refusal(checkpointer.get_inventory(), run, state.head)
        ):
            self._refuse_disk(refusal)
            return False
        checkpointer.join_run(run)
        return True

    def _refuse_disk(self, refusal: str) -> None:
        """A signal does not delay this exit, because the run needs no file of the disk."""
        self._recorder.refused_head = self._host.checkpointer.get_inventory().head
        error = InvalidJobError(f"The state directory {self._host.directory} {refusal}")
        self._end_agent(build_error_outcome(error, is_job_ended=False))

    def _read_shared_head(self, state: JobState) -> None:
        """For `resume` and an early summary. The first generation reports an unreadable URL."""
        head = self._host.checkpointer.files.read_shared_head()
        if head and (state.run is None or (state.head and is_ancestor(state.head, head))):
            self._initial_head = head
        elif head != state.reported_head:
            self._recorder.shared_head = head

    def _find_final_outcome(self, state: JobState, fingerprint: str | None) -> Outcome | None:
        """Return the stored outcome if the job is unchanged and has nothing left to publish."""
        outcome, output = state.outcome, self._host.settings.output
        if not (outcome and is_same_job(outcome, self._settings_hash, fingerprint)):
            return None
        return self._host.retry_storage(lambda: find_final_outcome(outcome, output))

    def _await_run(self, state: JobState) -> None:
        """Without workers, an agent cannot compare the input. Agents that can get time to start."""
        timeouts, client = self._host.timeouts, self._heartbeat_client
        timeout = min(timeouts.restart_seconds, timeouts.wait_seconds / 2)
        while self._previous_outcome and not self._ended.wait(PASS_SECONDS):
            if self._host.clock.get_time() - client.contact_time > timeout:
                is_current = self._read_initial_state().outcome == state.outcome
                if is_current and (outcome := self._find_final_outcome(state, None)):
                    self._set_outcome(outcome)
                return

    def _set_outcome(self, outcome: Outcome) -> None:
        if not self._departure.defer_outcome(outcome):
            self._end_agent(outcome)

    def _end_agent(self, outcome: Outcome) -> None:
        coordinator = self._coordinator
        # A coordinator ends last, after it has informed the other agents.
        is_delivering_outcome = coordinator and coordinator.is_delivering_outcome
        if self._outcome is None and not (outcome.is_job_ended and is_delivering_outcome):
            self._outcome = outcome
            self._ended.set()

    def _set_coordinator(self, member: MemberRecord | None) -> None:
        if self._ended.is_set():
            return
        if member != self._host.member:
            if self._coordinator:
                self._coordinator.close()
        elif self._coordinator is None or self._coordinator.is_closed:
            response = self._heartbeat_client.heartbeat_response
            seconds = self._host.clock.get_time() - self._heartbeat_client.contact_time
            receivers = response.receivers if response else ()
            self._coordinator = Coordinator(
                self._host,
                self._metadata,
                self._membership,
                self._planning,
                self._set_outcome,
                self._settings_hash,
                self.get_status().stragglers,
                response.coordinator_cost if response else None,
                [each.add_age(seconds) for each in receivers],
                describe_wait(response),
            )
        self._heartbeat_client.follow_coordinator(member)

    async def _handle_heartbeats(self, heartbeats: list[AgedHeartbeat]) -> HeartbeatResponse:
        return self._get_coordinator().handle_heartbeats(heartbeats)

    async def _handle_result(self, request: tuple[ResultHeader, bytes]) -> None:
        self._get_coordinator().handle_result(*request)

    def _find_coordinator(self) -> Coordinator | None:
        coordinator = self._coordinator
        return None if coordinator is None or coordinator.is_closed else coordinator

    def _get_coordinator(self) -> Coordinator:
        if (coordinator := self._find_coordinator()) is None:
            raise PeerError(f"{self._host.member.name} is not the coordinator")
        return coordinator

    def _run_pass(self) -> None:
        now, timeouts = self._host.clock.get_time(), self._host.timeouts
        status = self.get_status()
        if status.phase == "training":
            self._previous_outcome = None
        if status.hosts and self.is_healthy():
            self._host.control_rpc.router.intermediaries = [each.address for each in status.hosts]
        if outcome := self._departure.find_outcome(now, self._build_signal_outcome):
            self._end_agent(outcome)
        failure = self._metadata.get_write_failure()
        blocked_seconds = failure.last_time - failure.first_time if failure else 0.0
        waiting_seconds = max(now - self._heartbeat_client.contact_time, blocked_seconds)
        if waiting_seconds > timeouts.wait_seconds and not self._peer_decommission.is_receiving:
            message = (
                f"Gave up after {timeouts.wait_seconds:g} s of waiting for {status.waiting_for}."
            )
            outcome = Outcome(
                exit_status=RESUMABLE_EXIT_STATUS, message=message, is_job_ended=False
            )
            previous, fingerprints = self._previous_outcome, self._membership.fingerprints
            self._set_outcome(recall_failure(outcome, previous, self._settings_hash, fingerprints))
        # Each has its own thread, since an abort or a resignation may block.
        checks = {
            "watchdog": self._check_progress,
            "term": self._check_term,
            "successor": self._follow_successor,
        }
        for name, check in checks.items():
            if name not in self._checks or self._checks[name].done():
                self._checks[name] = start_thread(name, check)
                self._checks[name].add_done_callback(self._check_task)

    def _check_progress(self) -> None:
        executor, timeouts = self._heartbeat_client.executor, self._host.timeouts
        stuck_seconds = executor.get_stuck_seconds() if executor else 0.0
        message = f"An aborted generation has not ended on this host after {stuck_seconds:.0f} s."
        # New workers may have to import PyTorch, which is slow on a loaded machine.
        is_starting = executor is not None and executor.is_replacing_workers
        if stuck_seconds > (timeouts.wait_seconds if is_starting else timeouts.progress_seconds):
            self._set_outcome(
                Outcome(exit_status=RESUMABLE_EXIT_STATUS, message=message, is_job_ended=False)
            )
        elif executor and stuck_seconds > timeouts.abort_seconds:
            executor.abort(message, Failure(kind="peer", message=message))
        elif self._watchdog and executor and not executor.is_aborted:
            self._watchdog.check_executor(executor)

    def _follow_successor(self) -> None:
        if successor := self._successor_lookup.find_successor():
            self._set_coordinator(successor)

    def _check_term(self) -> None:
        """A stuck coordinator still renews its lease and answers heartbeats, so it must resign."""
        coordinator, host = self._coordinator, self._host
        if coordinator is None or coordinator.is_closed:
            return
        is_stuck = host.clock.get_time() - coordinator.tick_time > host.timeouts.progress_seconds
        if is_stuck:
            reach_fault_point("cluster.pause", reason="no progress in the control loop")
        if is_stuck or self._reporter.is_disk_blocked:
            coordinator.end_term()

    def _find_reported_commit(self) -> ReportedCommit | None:
        """Return the latest commit of the job's run. The disk alone does not identify that run."""
        run, head = self._host.checkpointer.run, self._initial_head
        if (run := run or (build_run_record(head) if head else None)) is None:
            return None
        commit = get_reported_commit(self._status)
        commits = [commit] if commit and commit.run_id == run.run_id else []
        if head and is_head_of_run(head, run):
            commits.append(ReportedCommit(head.step, head.model_digest, run.run_id))
        return max(commits, key=lambda each: each.step, default=None)

    def _build_signal_outcome(self) -> Outcome:
        """A host has no `confirmed_head` before its first generation, and a spare's may be old."""
        head = self._host.checkpointer.confirmed_head or self._initial_head
        status = self.get_status()
        summary = build_summary(head, "signal", status.recovery_count)
        return Outcome(
            exit_status=RESUMABLE_EXIT_STATUS,
            message="This host received a signal.",
            summary=apply_latest_commit(summary, [self._find_reported_commit()], None),
            is_job_ended=False,
        )

    def _build_final_status(self, outcome: Outcome) -> JobStatus:
        status = self._coordinator.status if self._coordinator else self.get_status()
        status = status.keep_latest_commit(self._status)
        is_startup_failure = outcome.phase == "failed" and self._host.prepared is None
        # `train` may restart the agent, and reports the run's outcome itself.
        is_startup_failure &= not self._host.settings.local_agent_count
        if not (outcome.is_job_ended or (is_startup_failure and self._launcher)):
            return status
        summary = outcome.summary
        if summary and outcome.phase == "stopped" and summary.committed_step is None:
            summary = None  # The status keeps the commit of a disk with other settings.
        # Without `committed_samples`, the step is from a heartbeat and may be another run's.
        # `read_status_commit` would make it a lower bound for all later generations.
        if summary and not (outcome.phase == "stopped" and summary.committed_samples is None):
            head = self._initial_head
            status = msgspec.structs.replace(
                status,
                run_id=self._host.checkpointer.reported_run_id,
                committed_step=summary.committed_step,
                commit_time=status.commit_time or (head.time if head else None),
                sample_count=summary.committed_samples or 0,
                model_digest=summary.model_digest,
                train_loss=summary.train_loss,
            )
        return msgspec.structs.replace(
            status,
            time=time.time(),
            phase=outcome.phase,
            waiting_for=outcome.message,
            evaluations=max(
                self._host.recorder.evaluations,
                status.evaluations,
                key=lambda events: events[-1].step if events else -1,
            ),
            step=status.committed_step or 0,
            remaining_seconds=None,
        )

    def _log_progress(self) -> None:
        now = self._host.clock.get_time()
        executor, recorder = self._heartbeat_client.executor, self._host.recorder
        if executor is None or executor.command_name != "Train":
            return
        times = recorder.get_recent_times()
        if times.step_seconds and now - self._progress_event_time >= PROGRESS_EVENT_SECONDS:
            self._progress_event_time = now
            self._host.events.append(
                ProgressEvent(
                    step=recorder.progress.step,
                    sample_count=recorder.progress.sample_count,
                    train_loss=recorder.progress.train_loss,
                    samples_per_second=recorder.get_samples_per_second(),
                    host_index=executor.host_index,
                    step_seconds=times.step_seconds,
                    read_wait_seconds=times.read_seconds,
                    compute_seconds=times.compute_seconds,
                    exchange_wait_seconds=times.exchange_seconds,
                    commit_wait_seconds=times.commit_seconds,
                )
            )
