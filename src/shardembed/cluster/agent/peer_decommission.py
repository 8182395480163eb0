"""Copies the files of leaving hosts to the agents that their coordinator, if any, does not hear.

Copies need no authority, since a name always has the same contents. No agent is released.
See journal/bugs/hand-over-needs-one-coordinator.md.
"""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterable, Sequence

from msgspec import Struct

from shardembed.checkpoint.format.ancestry import is_head_of_run
from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.agent.peer_addresses import PeerAddresses, sample_addresses
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.cluster.common.messages import Heartbeat, HeartbeatResponse
from shardembed.cluster.coordinator.control_loop import Coordinator
from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.errors import RecoverableError
from shardembed.replication.events import (
    STORAGE_TIMEOUT_COUNT,
    ClusterObserved,
    DecommissionRequested,
    HostStatus,
)
from shardembed.replication.peer_copies import (
    PeerCopyPhase,
    PeerCopyRequest,
    PeerCopyResult,
    get_attempt_phase,
)

REPORT_METHOD = "peer_report"
# Of the host timeout. With a working metadata store, an election has ended by then.
ELECTION_TIMEOUT_COUNT = 2

logger = logging.getLogger(__name__)


class PeerReport(Struct, frozen=True, kw_only=True):
    heartbeat: Heartbeat
    coordinator_name: str | None  # Of the one that answers its heartbeats.
    has_last_copies: bool  # Whether it is leaving, and its files may be at no other location.
    is_attempt_due: bool  # Whether it polls the other agents, and would request copies.
    attempt_phase: PeerCopyPhase | None  # None unless it requests copies.
    peer_count: int
    lacks_receiver: bool = False  # Whether no receiver has answered its latest poll.
    peer_addresses: tuple[str, ...] = ()  # Some that the caller may not know.


def select_driver_id(reports: Sequence[PeerReport]) -> str | None:
    """Return the one agent that may request copies. A request cancels a receiver's previous one.

    There is none if one coordinator hears all holders and receivers. Otherwise a coordinator's
    agent is preferred, since only it learns of a new head. An agent that reaches no receiver is
    never selected, but waits for the running attempt of another.
    """
    holders = [report for report in reports if report.has_last_copies]
    receivers = [report for report in reports if not report.heartbeat.is_leaving]
    names = {report.coordinator_name for report in (*holders, *receivers)}
    if not holders or (len(names) == 1 and None not in names):
        return None
    ranks = (
        (bool(r.coordinator_name), bool(r.attempt_phase), r.peer_count, r.heartbeat.member.agent_id)
        for r in reports
        if r.is_attempt_due and not r.lacks_receiver and (receivers or r.attempt_phase)
    )
    return max(ranks, default=[None])[-1]


class PeerDecommission:
    """`get_coordinator` returns this agent's own, while its term lasts."""

    def __init__(
        self,
        host: Host,
        heartbeat_client: HeartbeatClient,
        get_coordinator: Callable[[], Coordinator | None],
    ) -> None:
        self.phase: PeerCopyPhase = "pending"  # Of the copies of any agent, at the latest poll.
        self._host = host
        self._client = heartbeat_client
        self._get_coordinator = get_coordinator
        self._addresses = PeerAddresses(host.directory, host.member.address)
        self._initial_head = host.checkpointer.get_inventory().head
        self._replicator: Replicator | None = None
        self._request: PeerCopyRequest | None = None  # That of the latest attempt.
        self._ended_phase: PeerCopyPhase = "pending"  # Of the attempt that the latest repeats.
        # The latest reply with a new status. A coordinator whose control loop is stuck replies too.
        self._status_time, self._contact_time = 0.0, host.clock.get_time()
        self._lacks_receiver = False
        self._peer_contact_times: dict[str, float] = {}  # Of the latest call or reply, by address.
        self._has_reply = threading.Event()
        self._logged_message = ""
        host.control_rpc.register_method(REPORT_METHOD, str, self._handle_report)

    @property
    def is_receiving(self) -> bool:
        """Whether this agent has recently taken files. The next request may be on its way."""
        seconds = time.monotonic() - self._host.checkpointer.piece_copier.peer_copy_time
        return seconds < self._host.timeouts.host_seconds

    def run_attempts(self, ended: threading.Event) -> None:
        host, poll_time, polled_request = self._host, 0.0, None
        while not ended.is_set():
            self._has_reply.wait(host.timeouts.heartbeat_interval_seconds)
            self._has_reply.clear()
            now, request = host.clock.get_time(), self._get_request()
            previous_phase = self._get_attempt_phase()
            self._apply_replies()
            self._update_recent_peers()
            has_changed = request != polled_request or previous_phase != self._get_attempt_phase()
            if self._is_attempt_due() and (now >= poll_time or (request and has_changed)):
                reports, polled_request = self._fetch_reports(), request
                poll_time = now + host.timeouts.get_watch_interval(len(reports))
                self._advance_attempt(reports, request)

    def maintain_addresses(self, metadata: JobMetadata, ended: threading.Event) -> None:
        """Store the known addresses. While the job cannot train, tell absent agents this one's."""
        host, addresses = self._host, self._addresses
        if host.settings.local_agent_count:  # Its disk outlives it.
            return
        timeout = ELECTION_TIMEOUT_COUNT * host.timeouts.host_seconds
        call_time = host.clock.get_time() + timeout
        while not ended.wait(host.timeouts.heartbeat_interval_seconds):
            now, response = host.clock.get_time(), self._get_recent_response()
            if response and response.status.phase == "training":
                min_time = now - host.timeouts.progress_seconds
                addresses.retain_addresses(self._list_current_addresses(), min_time)
            else:
                addresses.add_addresses(self._list_current_addresses())
            addresses.store_addresses()
            coordinator = self._get_coordinator()
            if response and not (coordinator and response.status.phase == "waiting"):
                call_time = now + timeout
            elif now > call_time:
                self._announce_address(metadata, coordinator)
                call_time = host.clock.get_time() + timeout

    def _announce_address(self, metadata: JobMetadata, coordinator: Coordinator | None) -> None:
        """Agents that are cut off from etcd know no agent that has started since."""
        host, connected = self._host, set()
        if coordinator:
            connected = {each.address for each in coordinator.status.hosts}
            with contextlib.suppress(RecoverableError):
                self._addresses.add_addresses(a.address for a in metadata.list_recorded_agents())
        absent = sample_addresses(set(self._addresses.list_addresses()) - connected)
        requests = dict.fromkeys(absent, host.member.address)
        host.control_rpc.start_calls(
            REPORT_METHOD, requests, PeerReport, host.timeouts.probe_seconds
        )

    def _get_recent_response(self) -> HeartbeatResponse | None:
        seconds = self._host.clock.get_time() - self._contact_time
        return (
            self._client.heartbeat_response if seconds < self._host.timeouts.host_seconds else None
        )

    def _list_current_addresses(self) -> list[str]:
        """The replies of a large cluster name few hosts, and its coordinator is no member."""
        hosts = coordinator.status.hosts if (coordinator := self._get_coordinator()) else ()
        return [*self._client.list_peer_addresses(), *(each.address for each in hosts)]

    def _get_request(self) -> PeerCopyRequest | None:
        coordinator = self._get_coordinator()
        return coordinator.peer_copies.request if coordinator else None

    def _apply_replies(self) -> None:
        response = self._client.heartbeat_response
        if response and response.status.time != self._status_time:
            self._status_time, self._contact_time = response.status.time, self._client.contact_time
        if not self._is_attempt_due():  # A coordinator is about to request copies.
            self._end_attempt()
            self.phase, self._lacks_receiver = "pending", False
        elif replicator := self._replicator:
            replicator.advance(replicator.state.cluster, self._host.clock.get_time())

    def _end_attempt(self) -> None:
        replicator, self._replicator = self._replicator, None
        if replicator:
            replicator.stop_copies()

    def _has_last_copies(self) -> bool:
        client = self._client
        return client.is_leaving and client.needs_release and not client.is_disk_expendable

    def _is_attempt_due(self) -> bool:
        timeouts = self._host.timeouts
        seconds = self._host.clock.get_time() - self._contact_time
        timeout = min(ELECTION_TIMEOUT_COUNT * timeouts.host_seconds, timeouts.wait_seconds / 2)
        return self._get_request() is not None or (self._has_last_copies() and seconds > timeout)

    def _get_attempt_phase(self) -> PeerCopyPhase | None:
        replicator = self._replicator
        return get_attempt_phase(replicator.state, self._ended_phase) if replicator else None

    def _handle_report(self, caller_address: str) -> PeerReport:
        self._addresses.record_call(caller_address, self._host.clock.get_time())
        self._update_recent_peers([caller_address])
        return self._build_report()

    def _update_recent_peers(self, addresses: Iterable[str] = ()) -> None:
        """Route calls through `addresses` too. No coordinator may have named them to this agent."""
        host, now = self._host, self._host.clock.get_time()
        self._peer_contact_times.update(dict.fromkeys(addresses, now))
        min_time = now - ELECTION_TIMEOUT_COUNT * host.timeouts.host_seconds
        contacts = self._peer_contact_times.copy().items()
        host.control_rpc.router.recent_peers = [a for a, seconds in contacts if seconds > min_time]

    def _build_report(self) -> PeerReport:
        host, response, now = self._host, self._get_recent_response(), self._host.clock.get_time()
        callers = self._addresses.list_callers(now - host.timeouts.progress_seconds)
        spare_addresses = response.spare_addresses if response else ()
        return PeerReport(
            heartbeat=Heartbeat(
                member=host.member,
                worker_count=host.settings.worker_count,
                known_run=host.get_known_run(),
                is_leaving=self._client.is_leaving,
                disk_blocked_seconds=max(0.0, now - host.status_write_time),
            ),
            coordinator_name=response.status.coordinator if response else None,
            has_last_copies=self._has_last_copies(),
            is_attempt_due=self._is_attempt_due(),
            attempt_phase=self._get_attempt_phase(),
            peer_count=len(self._addresses.list_addresses()),
            lacks_receiver=self._lacks_receiver,
            peer_addresses=(*sample_addresses(callers), *spare_addresses),
        )

    def _is_of_run(self, report: PeerReport) -> bool:
        """Another run with the job's ID would refuse the disks that took this run's head."""
        own_run, head = self._host.checkpointer.run, self._initial_head
        if (known_run := report.heartbeat.known_run) is None:
            return True
        if own_run:
            return known_run.run.run_id == own_run.run_id
        return head is None or is_head_of_run(head, known_run.run)

    def _fetch_reports(self) -> list[PeerReport]:
        """Return this agent's report, and those of the agents that it or they know."""
        reports: dict[str, PeerReport] = {}
        known = {*self._addresses.list_addresses(), *self._list_current_addresses()}
        polled = {self._host.member.address}
        while addresses := known - polled:
            polled |= addresses
            for report in filter(self._is_of_run, self._call_peers(addresses)):
                reports[report.heartbeat.member.agent_id] = report
                known.update(report.peer_addresses)
        self._addresses.add_addresses(each.heartbeat.member.address for each in reports.values())
        reports.pop(self._host.member.agent_id, None)
        beats = [each.heartbeat for each in reports.values()]
        self._update_recent_peers(beat.member.address for beat in beats)
        self._lacks_receiver = self._client.is_leaving and all(beat.is_leaving for beat in beats)
        return [self._build_report(), *reports.values()]

    def _call_peers(self, addresses: set[str]) -> list[PeerReport]:
        host = self._host
        # Copies fill the links, and a receiver that does not answer restarts them.
        timeout = host.timeouts.host_seconds if self._replicator else host.timeouts.probe_seconds
        requests = dict.fromkeys(sorted(addresses), host.member.address)
        calls = host.control_rpc.start_calls(REPORT_METHOD, requests, PeerReport, timeout)
        calls.add_done_callback(lambda _: self._has_reply.set())
        while not calls.done():
            self._has_reply.wait(host.timeouts.heartbeat_interval_seconds)
            self._has_reply.clear()
            self._apply_replies()
        return [reply for reply in calls.result().values() if isinstance(reply, PeerReport)]

    def _advance_attempt(
        self, reports: Sequence[PeerReport], request: PeerCopyRequest | None
    ) -> None:
        driver_id = select_driver_id(reports)
        phases = {each.heartbeat.member.agent_id: each.attempt_phase for each in reports}
        if driver_id == self._host.member.agent_id:
            self._request_copies(reports, request)
            phases[driver_id] = self._get_attempt_phase()
        else:
            self._end_attempt()
        self.phase = (phases[driver_id] or "pending") if driver_id else "no_receiver"
        if request and (coordinator := self._get_coordinator()):
            coordinator.peer_copies.result = PeerCopyResult(request, self.phase)

    def _request_copies(
        self, reports: Sequence[PeerReport], request: PeerCopyRequest | None
    ) -> None:
        timeout, now = self._host.timeouts.host_seconds, self._host.clock.get_time()
        cluster = ClusterObserved(
            tuple(
                HostStatus(
                    beat.member.agent_id,
                    beat.member.address,
                    beat.is_leaving,
                    is_disk_blocked=beat.disk_blocked_seconds > STORAGE_TIMEOUT_COUNT * timeout,
                )
                for beat in (report.heartbeat for report in reports)
            ),
            is_coordinator=False,
            has_shared_storage=bool(self._host.job.commit.url),
            timeout_seconds=timeout,
        )
        replicator = self._replicator or Replicator(self._host.checkpointer, self._has_reply.set)
        self._replicator = replicator
        replicator.advance(cluster, now)
        if (attempt := replicator.state.decommission) and request == self._request:
            if attempt.is_running:
                return
            if attempt.error_message:
                self._log_message(f"cannot take the commit yet: {attempt.error_message}")
                if not attempt.is_retry_due:
                    return
            elif attempt.is_current(cluster.leaving_ids, cluster.remaining_ids):
                self._log_message("have copied the commit")
                return
            else:
                self._log_message("have changed, and copy the commit again")
        is_retry = attempt and attempt.error_message and request == self._request
        self._ended_phase = (
            get_attempt_phase(replicator.state, "pending") if is_retry else "pending"
        )
        self._request = request
        replicator.advance(DecommissionRequested(), now)

    def _log_message(self, message: str) -> None:
        if message != self._logged_message:
            logger.warning("No coordinator can release this host. The remaining hosts %s.", message)
        self._logged_message = message
