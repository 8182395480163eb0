"""An agent's side of the protocol: it sends heartbeats and runs the coordinator's commands."""

import itertools
import math
import random
import threading
import time
from collections.abc import Callable

import msgspec

from shardembed.cluster.agent.cpu_meter import PROBE_INTERVAL_SECONDS, CpuProbe
from shardembed.cluster.agent.generation_executor import GenerationExecutor
from shardembed.cluster.agent.heartbeat_relay import HeartbeatRelay, HeartbeatSender
from shardembed.cluster.agent.host_checks import HostChecks, PeriodicCheck
from shardembed.cluster.agent.location_watcher import LocationWatcher
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.identity import JobIdentity, check_same_identity
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import (
    Adopt,
    AgedHeartbeat,
    Begin,
    Command,
    Heartbeat,
    HeartbeatResponse,
    RecipientState,
)
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.common.summary import ReportedCommit
from shardembed.errors import InvalidJobError, PeerError, RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.telemetry.outcome import Outcome, build_error_outcome
from shardembed.transport.handshake import RefusedError

# One of this many heartbeats bypasses the relay, to fetch the current RecipientState.
DIRECT_HEARTBEAT_PERIOD = 16


class HeartbeatClient:
    def __init__(
        self,
        host: Host,
        membership: Membership,
        on_outcome: Callable[[Outcome], None],
        describe_blocked_disk: Callable[[], str],
        find_reported_commit: Callable[[], ReportedCommit | None],
    ) -> None:
        self._host = host
        self._membership = membership
        self._on_outcome = on_outcome
        self._describe_blocked_disk = describe_blocked_disk
        self._find_reported_commit = find_reported_commit
        self._lock = threading.Lock()
        self._coordinator: MemberRecord | None = None
        self._heartbeat_due = threading.Event()
        head = host.checkpointer.get_inventory().head
        self._has_head = membership.has_head = head is not None
        self._checks: HostChecks | None = None
        self._cpu_probe = CpuProbe(host.settings.worker_count)
        self._cpu_check = PeriodicCheck(self._cpu_probe.measure_speed, PROBE_INTERVAL_SECONDS)
        watch_seconds = host.timeouts.get_watch_interval(host.settings.min_host_count)
        self.location_watcher = LocationWatcher(host.checkpointer, watch_seconds)
        self._is_closed = False
        self._relay = HeartbeatRelay(host.clock, self._is_coordinator_late)
        self._sender = HeartbeatSender()
        self._sequences = itertools.count(random.randrange(DIRECT_HEARTBEAT_PERIOD))
        self.recipient_state: RecipientState | None = None
        self.executor: GenerationExecutor | None = None
        self.heartbeat_response: HeartbeatResponse | None = None
        self.leased_coordinator: MemberRecord | None = None  # Its sender, if that `has_lease`.
        self.contact_time = host.clock.get_time()
        self.leave_time: float | None = None
        self.needs_release = True
        self.is_disk_expendable = False
        self._peer_times: dict[str, float] = {}  # By address, when a reply last named the agent.
        host.control_rpc.register_command_handler(
            self._handle_command, host.timeouts.command_seconds
        )
        host.control_rpc.register_method(
            "relay", tuple[str, Heartbeat], lambda request: self._relay.handle_heartbeat(*request)
        )
        host.control_rpc.register_method(
            "identity", type(None), lambda _: host.get_prepared_job().identity
        )

    @property
    def is_leaving(self) -> bool:
        return self.leave_time is not None

    @property
    def has_storage_error(self) -> bool:
        return self._checks is not None and self._checks.has_storage_error

    def follow_coordinator(self, coordinator: MemberRecord | None) -> None:
        """Each coordinator gets its own thread, so a hung one does not delay its successor."""
        if coordinator != self._coordinator:
            self._coordinator = self._host.listing_provider.coordinator = coordinator
            self._heartbeat_due = due = threading.Event()
            self.recipient_state = None
            if coordinator:
                threading.Thread(
                    target=self._send_heartbeats,
                    args=(coordinator, due),
                    name="heartbeat",
                    daemon=True,
                ).start()

    def is_peer_heard(self, address: str) -> bool:
        """Return whether a coordinator that monitors the generation steadily hears `address`."""
        response, executor, host = self.heartbeat_response, self.executor, self._host
        return bool(
            response
            and executor
            and host.clock.get_time() - self.contact_time < host.timeouts.probe_seconds
            and response.status.generation == executor.generation.number
            and address not in response.silent_addresses
        )

    def list_peer_addresses(self) -> list[str]:
        """Return the last generation's members, and the agents that the last replies have named."""
        members = executor.handler.addresses if (executor := self.executor) else ()
        return sorted({*members, *self._peer_times} - {self._host.member.address})

    def request_heartbeat(self) -> None:
        self._heartbeat_due.set()

    def close(self, timeout: float) -> None:
        with self._lock:
            self._is_closed = True
        self.location_watcher.close()
        self.follow_coordinator(None)
        if self.executor:
            self.executor.abort(None)
            self.executor.join(timeout)

    def _is_coordinator_late(self) -> bool:
        coordinator, router = self._coordinator, self._host.control_rpc.router
        return coordinator is not None and coordinator.address in router.late_addresses

    def _handle_command(self, generation_id: str, command: Command) -> None:
        host = self._host
        with self._lock:
            executor = self.executor
            if executor and isinstance(command, Adopt):
                executor.follow_successor(command)
                self.request_heartbeat()
                return
            if not isinstance(command, Begin):
                if executor is None or executor.generation.generation_id != generation_id:
                    raise PeerError(f"{host.member.name} is not in generation {generation_id}")
                executor.enqueue_command(command)
                return
            is_stale = executor and executor.generation.number >= command.generation.number
            if is_stale or self._is_closed or host.prepared is None:
                raise PeerError(f"{host.member.name} cannot begin generation {generation_id}")
            if executor:
                executor.abort(command.pause_reason)
            self._membership.has_trained = True
            self.executor = GenerationExecutor(
                host, host.prepared, command, executor, self.request_heartbeat
            )
            # The coordinator may have reacted to a peer's lost connection before it saw the cause.
            if executor and executor.failure and executor.failure.kind == "fatal":
                self.executor.abort(None, executor.failure)

    def _build_heartbeat(self) -> Heartbeat:
        host, executor = self._host, self.executor
        prepared, recorder = host.prepared, host.recorder
        snapshot = host.checkpointer.local_snapshots.get_latest_snapshot()
        heartbeat = Heartbeat(
            member=host.member,
            worker_count=host.settings.worker_count,
            sequence=next(self._sequences),
            has_head=self._has_head,
            has_commit=self._membership.has_head,
            reported_commit=self._find_reported_commit(),
            known_run=host.get_known_run(),
            disk_blocked_seconds=max(0.0, host.clock.get_time() - host.status_write_time),
            disk_error=host.disk_error,
            unverified_pieces=host.checkpointer.maintainer.list_unverified_files(),
            is_disk_unreadable=host.checkpointer.maintainer.is_disk_unreadable,
            can_read_store=self._membership.can_read_store,
            location=self.location_watcher.view,
            fingerprint=prepared.fingerprint if prepared else None,
            description=prepared.description if prepared else None,
            start_seconds=host.start_seconds,
            cpu_probe_seconds=self._cpu_probe.seconds,
            is_leaving=self.is_leaving,
            leaving_seconds=host.clock.get_time() - self.leave_time if self.leave_time else 0.0,
            needs_release=self.needs_release,
            is_disk_expendable=self.is_disk_expendable,
            snapshot_generation=snapshot.generation if snapshot else 0,
            snapshot_index=snapshot.context.host_index if snapshot else 0,
            snapshot_seconds=snapshot.context.training_seconds if snapshot else 0.0,
            activity_counter=host.listing_provider.activity_counter,
            waiting_for="" if prepared else host.startup_wait_reason,
        )
        if checks := self._checks:
            heartbeat = msgspec.structs.replace(
                heartbeat,
                description=checks.description,
                storage_checks=checks.storage_checks,
                has_pending_check=checks.has_pending_check,
                unreadable_files=checks.unreadable_files,
                is_disk_fast=checks.is_disk_fast,
            )
        if executor is None:
            return heartbeat
        trainer, is_stuck = (
            executor.handler.trainer,
            executor.get_stuck_seconds() > host.timeouts.abort_seconds,
        )
        return msgspec.structs.replace(
            heartbeat,
            fingerprint=None if is_stuck else heartbeat.fingerprint,
            generation=executor.generation,
            host_index=executor.host_index,
            failure=executor.failure,
            training_index=executor.host_index if executor.is_adoptable else None,
            activity_counter=executor.get_activity_counter(),
            commit_activity_counter=host.checkpointer.files.activity.block_count
            + host.checkpointer.local_snapshots.activity_counter,
            # A local snapshot that hangs would prevent all commits, so it is a stall too.
            is_commit_running=host.checkpointer.rows.is_local_snapshot_running
            or (
                executor.handler.hooks.commit_count > 0 and host.checkpointer.rows.is_commit_running
            ),
            commit_interval_seconds=executor.handler.hooks.get_interval_seconds(),
            unconfirmed_bytes=executor.handler.hooks.get_unconfirmed_bytes(),
            waiting_for=trainer.get_activity().waiting_for if trainer else "",
            progress=recorder.progress if executor.handler.has_started_training else None,
            step_age_seconds=time.monotonic() - recorder.step_time,
            has_unfinished_work=executor.handler.has_unfinished_work,
            has_live_state=executor.has_live_state,
            samples_per_second=recorder.get_samples_per_second(),
            lookups_per_step=recorder.get_lookups_per_step(),
            times=recorder.get_recent_times(),
            usage=executor.handler.measure_usage(),
            evaluations=recorder.evaluations if executor.host_index == 0 else (),
        )

    def _send_heartbeats(self, coordinator: MemberRecord, due: threading.Event) -> None:
        host, is_first = self._host, True
        while due is self._heartbeat_due:
            due.clear()
            status = self.heartbeat_response.status if self.heartbeat_response else None
            agent_count = status.host_count + status.spare_count if status else 0
            agent_count = max(agent_count, host.settings.min_host_count)
            timeouts = host.settings.timeouts.scale_to_cluster(agent_count)
            interval = timeouts.get_heartbeat_interval(agent_count)
            # Nonzero in a large cluster, whose agents must not all connect at the same moment.
            jitter_seconds = random.uniform(0, interval - timeouts.heartbeat_interval_seconds)
            if is_first:
                time.sleep(jitter_seconds)
                is_first = False
            try:
                relayed = self._relay.take_heartbeats()
                heartbeat_response = self._send_heartbeat(coordinator, relayed, timeouts)
                if relayed:
                    interval = timeouts.heartbeat_interval_seconds
                elif heartbeat_response.has_relays:
                    interval = min(interval, 2 * timeouts.heartbeat_interval_seconds)
                interval = min(interval, heartbeat_response.max_interval_seconds)
                if due is self._heartbeat_due:
                    self.leased_coordinator = coordinator if heartbeat_response.has_lease else None
                    self._apply_heartbeat_response(heartbeat_response)
            except RecoverableError as error:
                if due is self._heartbeat_due:
                    if isinstance(error.__cause__, RefusedError):
                        self._membership.report_refusal(coordinator, str(error.__cause__))
                    self._membership.report_heartbeat(is_answered=False, has_lease=False)
                interval = interval / 2 + 2 * jitter_seconds
            except Exception as error:
                self._on_outcome(build_error_outcome(error, is_job_ended=False))
                return
            due.wait(interval)

    def _send_heartbeat(
        self, coordinator: MemberRecord, relayed: list[AgedHeartbeat], timeouts: Timeouts
    ) -> HeartbeatResponse:
        heartbeat, control_rpc = self._build_heartbeat(), self._host.control_rpc
        if reason := self._describe_blocked_disk():  # It would stall each generation that has it.
            heartbeat = msgspec.structs.replace(heartbeat, fingerprint=None, waiting_for=reason)
        if control_rpc.router.has_detour(coordinator.address):
            heartbeat = msgspec.structs.replace(heartbeat, has_detour=True)
        relay_address = state.relay_address if (state := self.recipient_state) else None
        is_direct = relayed or self.is_leaving or heartbeat.sequence % DIRECT_HEARTBEAT_PERIOD == 0

        def call_relay() -> HeartbeatResponse:
            assert relay_address
            request = (coordinator.agent_id, heartbeat)
            return control_rpc.call_directly(
                relay_address, "relay", request, HeartbeatResponse, timeouts.relay_seconds
            )

        def call_coordinator() -> HeartbeatResponse:
            beats = [AgedHeartbeat(heartbeat, 0.0), *relayed]
            response = control_rpc.call(
                coordinator.address, "heartbeat", beats, HeartbeatResponse, timeouts.probe_seconds
            )
            if heartbeat.is_leaving:
                reach_fault_point("cluster.signal_announced")
            self._relay.set_response(coordinator.agent_id, response, 2 * timeouts.relay_seconds)
            return response

        has_relay = relay_address and not is_direct
        return self._sender.send_heartbeat(call_relay if has_relay else None, call_coordinator)

    def _record_peers(self, response: HeartbeatResponse) -> None:
        """The first replies of a new coordinator omit most agents, so earlier ones still count."""
        min_time = self.contact_time - self._host.timeouts.progress_seconds
        times = {address: time for address, time in self._peer_times.items() if time > min_time}
        addresses = [*(each.address for each in response.status.hosts), *response.spare_addresses]
        self._peer_times = times | dict.fromkeys(addresses, self.contact_time)

    def _apply_heartbeat_response(self, heartbeat_response: HeartbeatResponse) -> None:
        self.heartbeat_response = heartbeat_response
        self.contact_time = self._host.clock.get_time()
        self._record_peers(heartbeat_response)
        seconds = heartbeat_response.is_commit_suspended * self._host.timeouts.host_seconds
        self._host.checkpointer.files.suspension.set_duration(seconds)
        self._host.checkpointer.files.receiver_slowdowns = heartbeat_response.receiver_slowdowns
        checkpointer, step = self._host.checkpointer, heartbeat_response.status.committed_step
        if known := heartbeat_response.run:
            self._host.follow_run(known, step or 0)
        checkpointer.reported_step = max(checkpointer.reported_step, -1 if step is None else step)
        self._membership.report_heartbeat(is_answered=True, has_lease=heartbeat_response.has_lease)
        standby_ids, agent_id = heartbeat_response.standby_ids, self._host.member.agent_id
        self._membership.is_standby = agent_id in standby_ids
        self._membership.defers_to_standby = bool(standby_ids) and agent_id not in standby_ids
        self._membership.defers_to_minority = heartbeat_response.defers_to_minority
        if checkpointer.confirmed_head:
            self._membership.has_head = True
        is_member = self.executor is not None and not self.executor.is_aborted
        # The hosts of `train` share one machine, and none is a spare.
        if not (is_member or self._host.settings.local_agent_count):
            self._cpu_check.advance(self._host.clock.get_time(), math.inf)
        if prepared := self._host.prepared:
            self._checks = self._checks or HostChecks(self._host, prepared)
            self._checks.advance(heartbeat_response, is_member)
        if recipient := heartbeat_response.recipient:
            self.recipient_state = recipient
            self._membership.needs_registration = not recipient.is_registered
        if outcome := heartbeat_response.outcome:
            if outcome.applies_to(self._membership.fingerprints):
                self._on_outcome(outcome)
        elif recipient and recipient.conflicting_address:
            self._raise_conflict(recipient.conflicting_address)
        elif executor := self.executor:
            if executor.generation.number <= heartbeat_response.ended_generation_number:
                executor.abort(heartbeat_response.pause_reason)
            elif executor.generation.generation_id == heartbeat_response.stopping_generation_id:
                executor.handler.request_stop()

    def _raise_conflict(self, address: str) -> None:
        """The coordinator waits for this agent to exit, so it does even without the details."""
        host = self._host
        message = f"This host is refused, because its job differs from that at {address}"
        try:
            expected = host.control_rpc.call(
                address, "identity", None, JobIdentity, host.timeouts.host_seconds
            )
            check_same_identity(expected, host.get_prepared_job().identity)
        except (InvalidJobError, PeerError) as error:
            raise InvalidJobError(f"{message}: {error}") from None
        raise InvalidJobError(f"{message}. Use the same job file, data and model code.")
