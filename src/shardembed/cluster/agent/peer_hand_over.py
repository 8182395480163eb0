"""Copies the files of leaving hosts while no coordinator exists, as in an outage of etcd.

Copies need no authority, since a name always has the same contents. No agent is released.
See journal/bug-hand-over-without-coordinator.md.
"""

import logging
import threading
from collections.abc import Sequence
from concurrent.futures import wait

from msgspec import Struct

from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.hand_over import HandOver

REPORT_METHOD = "peer_report"
# Of the host timeout. With a working metadata store, an election has ended by then.
ELECTION_TIMEOUT_COUNT = 2

logger = logging.getLogger(__name__)


class PeerReport(Struct, frozen=True, kw_only=True):
    heartbeat: Heartbeat
    has_coordinator: bool
    has_last_copies: bool  # Whether it is leaving, and its files may be at no other location.
    has_attempt: bool
    peer_count: int


def select_driver_id(reports: Sequence[PeerReport]) -> str | None:
    """Return the one agent that may request copies. A request cancels a receiver's previous one."""
    holders = [report for report in reports if report.has_last_copies]
    if not holders or any(report.has_coordinator for report in reports):
        return None
    driver = max(holders, key=lambda r: (r.has_attempt, r.peer_count, r.heartbeat.member.agent_id))
    return driver.heartbeat.member.agent_id


class PeerHandOver:
    def __init__(self, host: Host, heartbeat_client: HeartbeatClient) -> None:
        self._host = host
        self._client = heartbeat_client
        self._hand_over: HandOver | None = None
        self._logged_message = ""
        host.control_rpc.register_method(REPORT_METHOD, type(None), lambda _: self._build_report())

    def run_attempts(self, ended: threading.Event) -> None:
        host, client = self._host, self._client
        interval = host.timeouts.heartbeat_interval_seconds
        poll_time = 0.0
        try:
            while not ended.wait(interval):
                now = host.clock.get_time()
                if not self._is_attempt_due():
                    self._cancel_attempt()
                elif now >= poll_time:
                    addresses = client.list_peer_addresses()
                    poll_time = now + host.timeouts.get_watch_interval(len(addresses))
                    self._advance_attempt(self._fetch_reports(addresses))
        finally:
            self._cancel_attempt()

    def _has_last_copies(self) -> bool:
        client = self._client
        return client.is_leaving and client.needs_release and not client.is_disk_expendable

    def _is_attempt_due(self) -> bool:
        seconds = self._host.clock.get_time() - self._client.contact_time
        timeout = ELECTION_TIMEOUT_COUNT * self._host.timeouts.host_seconds
        return self._has_last_copies() and seconds > timeout

    def _build_report(self) -> PeerReport:
        host, client, now = self._host, self._client, self._host.clock.get_time()
        return PeerReport(
            heartbeat=Heartbeat(
                member=host.member,
                worker_count=host.settings.worker_count,
                is_leaving=client.is_leaving,
                disk_blocked_seconds=max(0.0, now - host.status_write_time),
            ),
            has_coordinator=client.heartbeat_response is not None
            and now - client.contact_time < host.timeouts.host_seconds,
            has_last_copies=self._has_last_copies(),
            has_attempt=self._hand_over is not None,
            peer_count=len(client.list_peer_addresses()),
        )

    def _fetch_reports(self, addresses: Sequence[str]) -> list[PeerReport]:
        """Return this agent's report, and those of the `addresses` that answer."""
        host = self._host
        # Copies fill the links, and a receiver that does not answer restarts them.
        timeout = host.timeouts.host_seconds if self._hand_over else host.timeouts.probe_seconds
        requests = dict.fromkeys(addresses)
        calls = host.control_rpc.start_calls(REPORT_METHOD, requests, PeerReport, timeout)
        while wait([calls], host.timeouts.heartbeat_interval_seconds).not_done:
            if not self._is_attempt_due():  # A coordinator is about to request copies.
                self._cancel_attempt()
        replies = [reply for reply in calls.result().values() if isinstance(reply, PeerReport)]
        return [self._build_report(), *replies]

    def _advance_attempt(self, reports: Sequence[PeerReport]) -> None:
        heartbeats = [report.heartbeat for report in reports]
        leaving = [beat.member for beat in heartbeats if beat.is_leaving]
        remaining = [beat.member for beat in heartbeats if not beat.is_leaving]
        if not remaining or select_driver_id(reports) != self._host.member.agent_id:
            self._cancel_attempt()
            return
        if self._hand_over:
            self._hand_over.observe_receivers(heartbeats, ())
            view = self._hand_over.build_view()
            # As on a coordinator, a further signal does not cancel the copies of the first stage.
            receivers = [*remaining, *leaving] if view.is_first_stage else remaining
            is_current = view.remaining_ids <= {member.agent_id for member in receivers}
            is_current &= {m.agent_id for m in leaving} <= view.leaving_ids | view.remaining_ids
            if view.error_message:
                self._log_message(f"cannot take the commit yet: {view.error_message}")
            elif is_current and not view.is_superseded:
                if not view.is_running:
                    self._log_message("have copied the commit")
                return
            else:
                self._log_message("have changed, and copy the commit again")
        self._cancel_attempt()
        self._hand_over = HandOver(self._host, None, leaving, remaining, None, lambda: None)

    def _cancel_attempt(self) -> None:
        if self._hand_over:
            self._hand_over.cancel()
        self._hand_over = None

    def _log_message(self, message: str) -> None:
        if message != self._logged_message:
            logger.warning("No coordinator can release this host. The remaining hosts %s.", message)
        self._logged_message = message
