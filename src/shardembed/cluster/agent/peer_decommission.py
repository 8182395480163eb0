"""Copies the files of leaving hosts while no coordinator exists, as in an outage of etcd.

Copies need no authority, since a name always has the same contents. No agent is released.
See journal/bugs/competing-copy-requests.md#hand-over-without-coordinator.
"""

import logging
import threading
from collections.abc import Sequence

from msgspec import Struct

from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.replication.events import (
    STORAGE_TIMEOUT_COUNT,
    ClusterObserved,
    DecommissionRequested,
    HostStatus,
)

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


class PeerDecommission:
    def __init__(self, host: Host, heartbeat_client: HeartbeatClient) -> None:
        self._host = host
        self._client = heartbeat_client
        self._replicator: Replicator | None = None
        self._has_reply = threading.Event()
        self._logged_message = ""
        host.control_rpc.register_method(REPORT_METHOD, type(None), lambda _: self._build_report())

    def run_attempts(self, ended: threading.Event) -> None:
        host, client = self._host, self._client
        interval = host.timeouts.heartbeat_interval_seconds
        poll_time = 0.0
        while not ended.is_set():
            self._has_reply.wait(interval)
            self._has_reply.clear()
            now = host.clock.get_time()
            self._apply_replies()
            if self._is_attempt_due() and now >= poll_time:
                addresses = client.list_peer_addresses()
                poll_time = now + host.timeouts.get_watch_interval(len(addresses))
                self._advance_attempt(self._fetch_reports(addresses))

    def _apply_replies(self) -> None:
        if not self._is_attempt_due():  # A coordinator is about to request copies.
            self._replicator = None
        elif replicator := self._replicator:
            replicator.advance(replicator.state.cluster, self._host.clock.get_time())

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
            has_attempt=self._replicator is not None,
            peer_count=len(client.list_peer_addresses()),
        )

    def _fetch_reports(self, addresses: Sequence[str]) -> list[PeerReport]:
        """Return this agent's report, and those of the `addresses` that answer."""
        host = self._host
        # Copies fill the links, and a receiver that does not answer restarts them.
        timeout = host.timeouts.host_seconds if self._replicator else host.timeouts.probe_seconds
        requests = dict.fromkeys(addresses)
        calls = host.control_rpc.start_calls(REPORT_METHOD, requests, PeerReport, timeout)
        calls.add_done_callback(lambda _: self._has_reply.set())
        while not calls.done():
            self._has_reply.wait(host.timeouts.heartbeat_interval_seconds)
            self._has_reply.clear()
            self._apply_replies()
        replies = [reply for reply in calls.result().values() if isinstance(reply, PeerReport)]
        return [self._build_report(), *replies]

    def _advance_attempt(self, reports: Sequence[PeerReport]) -> None:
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
        if not cluster.remaining_ids or select_driver_id(reports) != self._host.member.agent_id:
            self._replicator = None
            return
        replicator = self._replicator or Replicator(self._host.checkpointer, self._has_reply.set)
        self._replicator = replicator
        replicator.advance(cluster, now)
        if attempt := replicator.state.decommission:
            if attempt.error_message:
                self._log_message(f"cannot take the commit yet: {attempt.error_message}")
            elif attempt.is_current(cluster.leaving_ids, cluster.remaining_ids):
                if not attempt.is_running:
                    self._log_message("have copied the commit")
                return
            else:
                self._log_message("have changed, and copy the commit again")
        replicator.advance(DecommissionRequested(), now)

    def _log_message(self, message: str) -> None:
        if message != self._logged_message:
            logger.warning("No coordinator can release this host. The remaining hosts %s.", message)
        self._logged_message = message
