"""An agent's side of the protocol: it sends heartbeats and runs the coordinator's commands."""

import random
import threading
import time
from collections.abc import Callable

import msgspec

from shardembed.cluster.agent.generation_executor import Session
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.identity import JobIdentity, check_same_identity
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import Begin, Command, Directive, Heartbeat
from shardembed.errors import InvalidJobError, PeerError, RecoverableError
from shardembed.telemetry.outcome import Outcome, build_error_outcome


class Participant:
    def __init__(
        self, host: Host, membership: Membership, on_outcome: Callable[[Outcome], None]
    ) -> None:
        self._host = host
        self._membership = membership
        self._on_outcome = on_outcome
        self._lock = threading.Lock()
        self._coordinator: MemberRecord | None = None
        self._heartbeat_due = threading.Event()
        self._has_head = host.checkpointer.get_inventory().head is not None
        self._is_closed = False
        self.session: Session | None = None
        self.directive: Directive | None = None
        self.contact_time = host.clock.get_time()
        self.is_leaving = False
        host.messenger.register_command_handler(self._handle_command, host.timeouts.progress)
        host.messenger.register_method(
            "identity", type(None), lambda _: host.get_prepared_job().identity
        )

    def follow_coordinator(self, coordinator: MemberRecord | None) -> None:
        """Each coordinator gets its own thread, so a hung one does not delay its successor."""
        if coordinator != self._coordinator:
            self._coordinator = self._host.listing_provider.coordinator = coordinator
            self._heartbeat_due = due = threading.Event()
            if coordinator:
                threading.Thread(
                    target=self._send_heartbeats,
                    args=(coordinator, due),
                    name="heartbeat",
                    daemon=True,
                ).start()

    def request_heartbeat(self) -> None:
        self._heartbeat_due.set()

    def close(self, timeout: float) -> None:
        with self._lock:
            self._is_closed = True
        self.follow_coordinator(None)
        if self.session:
            self.session.abort(None)
            self.session.join(timeout)

    def _handle_command(self, generation_id: str, command: Command) -> None:
        host = self._host
        with self._lock:
            session = self.session
            if not isinstance(command, Begin):
                if session is None or session.generation.generation_id != generation_id:
                    raise PeerError(f"{host.member.name} is not in generation {generation_id}")
                session.enqueue_command(command)
                return
            is_stale = session and session.generation.number >= command.generation.number
            if is_stale or self._is_closed or host.prepared is None:
                raise PeerError(f"{host.member.name} cannot begin generation {generation_id}")
            if session:
                session.abort(command.pause_reason)
            self.session = Session(host, host.prepared, command, session, self.request_heartbeat)
            # The coordinator may have reacted to a peer's lost connection before it saw the cause.
            if session and session.failure and session.failure.kind == "fatal":
                self.session.abort(None, session.failure)

    def _build_heartbeat(self) -> Heartbeat:
        host, session = self._host, self.session
        prepared, recorder = host.prepared, host.recorder
        heartbeat = Heartbeat(
            member=host.member,
            worker_count=host.settings.worker_count,
            has_head=self._has_head,
            fingerprint=prepared.fingerprint if prepared else None,
            description=prepared.description if prepared else None,
            is_leaving=self.is_leaving,
            activity_counter=host.listing_provider.activity_counter,
            waiting_for="" if prepared else host.startup_wait_reason,
        )
        if session is None:
            return heartbeat
        trainer, is_stuck = session.trainer, session.get_stuck_seconds() > host.timeouts.abort
        return msgspec.structs.replace(
            heartbeat,
            fingerprint=None if is_stuck else heartbeat.fingerprint,
            generation=session.generation,
            failure=session.failure,
            activity_counter=session.get_activity_counter(),
            commit_activity_counter=host.checkpointer.get_activity_counter(),
            is_commit_running=session.hooks.commit_count > 0
            and host.checkpointer.is_commit_running,
            commit_interval_seconds=session.hooks.get_interval_seconds(),
            waiting_for=trainer.get_activity().waiting_for if trainer else "",
            progress=recorder.progress if session.has_started_training else None,
            has_unfinished_work=session.has_unfinished_work,
            samples_per_second=recorder.get_samples_per_second(),
            times=recorder.get_recent_times(),
        )

    def _send_heartbeats(self, coordinator: MemberRecord, due: threading.Event) -> None:
        host, is_first = self._host, True
        while due is self._heartbeat_due:
            due.clear()
            status = self.directive.status if self.directive else None
            agent_count = status.host_count + status.spare_count if status else 0
            agent_count = max(agent_count, host.settings.min_host_count)
            timeouts = host.settings.timeouts.scale(agent_count)
            interval = timeouts.get_heartbeat_interval(agent_count)
            # Nonzero in a large cluster, whose agents must not all connect at the same moment.
            jitter_seconds = random.uniform(0, interval - timeouts.heartbeat_interval)
            if is_first:
                time.sleep(jitter_seconds)
                is_first = False
            try:
                heartbeat = self._build_heartbeat()
                directive = host.messenger.call(
                    coordinator.address, "heartbeat", heartbeat, Directive, timeouts.probe
                )
                if due is self._heartbeat_due:
                    self._apply_directive(directive)
            except RecoverableError:
                if due is self._heartbeat_due:
                    self._membership.report_heartbeat(is_answered=False, has_lease=False)
                interval = interval / 2 + 2 * jitter_seconds
            except Exception as error:
                self._on_outcome(build_error_outcome(error, is_job_ended=False))
                return
            due.wait(interval)

    def _apply_directive(self, directive: Directive) -> None:
        self.directive = directive
        self.contact_time = self._host.clock.get_time()
        self._membership.report_heartbeat(is_answered=True, has_lease=directive.has_lease)
        self._membership.needs_registration = not directive.is_registered
        if directive.outcome:
            self._on_outcome(directive.outcome)
        elif directive.conflicting_address:
            self._raise_conflict(directive.conflicting_address)
        elif session := self.session:
            if session.generation.number <= directive.ended_generation_number:
                session.abort(directive.pause_reason)
            elif session.generation.generation_id == directive.stopping_generation_id:
                session.request_stop()
            if directive.commit_interval_seconds:
                session.hooks.automatic_interval_seconds = directive.commit_interval_seconds

    def _raise_conflict(self, address: str) -> None:
        host = self._host
        expected = host.messenger.call(address, "identity", None, JobIdentity, host.timeouts.host)
        try:
            check_same_identity(expected, host.get_prepared_job().identity)
        except InvalidJobError as error:
            raise InvalidJobError(
                f"This host is refused, because its job differs from that at {address}: {error}"
            ) from error
