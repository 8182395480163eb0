"""A coordinator whose own agents cannot take the files of leaving hosts asks for others.

Its agent then polls every known address, and copies to the agents that follow another coordinator
or none. Until that has ended, the coordinator neither publishes a head nor ends the job.
"""

import dataclasses
from typing import Literal, NamedTuple

from shardembed.checkpoint.format.records import CommitHead
from shardembed.replication.events import ClusterObserved
from shardembed.replication.state import ReplicationState

# "pending" until a poll has found no receiver, or the copies have ended.
PeerCopyPhase = Literal["pending", "no_receiver", "failed", "complete"]


class PeerCopyRequest(NamedTuple):
    holder_ids: frozenset[str]
    heads: tuple[CommitHead | None, ...]  # The stored and the pending one.


class PeerCopyResult(NamedTuple):
    request: PeerCopyRequest
    phase: PeerCopyPhase


def get_attempt_phase(state: ReplicationState, previous: PeerCopyPhase) -> PeerCopyPhase:
    """Attempts that repeat a failed one are pending only while they copy."""
    if (attempt := state.decommission) is None:
        return "pending"
    if not attempt.is_running:
        return "failed" if attempt.error_message and not attempt.has_copied_all else "complete"
    requests = (record.running for record in state.records.values())
    return "pending" if any(each and each.request.copies for each in requests) else previous


class PeerCopies:
    """The control loop calls `annotate_event`. Another thread answers `request` with `result`."""

    def __init__(self) -> None:
        self.request: PeerCopyRequest | None = None
        self.result: PeerCopyResult | None = None
        self.delays_exit = False

    def annotate_event(self, event: ClusterObserved, state: ReplicationState) -> ClusterObserved:
        holder_ids = frozenset(
            host.agent_id for host in event.hosts if host.is_leaving and not host.is_disk_expendable
        )
        attempt = state.decommission
        has_failed = state.failure_count or (attempt and attempt.error_message)
        has_receiver = any(not (host.is_leaving or host.is_disk_blocked) for host in event.hosts)
        if not (holder_ids and (self.request or has_failed or not has_receiver)):
            self.request, self.result, self.delays_exit = None, None, False
            return event
        pending_head = event.generation.pending_head if event.generation else None
        self.request = PeerCopyRequest(holder_ids, (event.head, pending_head))
        phase = self._get_phase(self.request)
        self.delays_exit = phase in ("pending", "failed")
        # The receivers may have the stored commit although the attempt has failed.
        is_withheld = phase == "failed" and pending_head is not None
        return dataclasses.replace(event, awaits_peer_copies=phase == "pending" or is_withheld)

    def _get_phase(self, request: PeerCopyRequest) -> PeerCopyPhase:
        if (result := self.result) is None or not request.holder_ids <= result.request.holder_ids:
            return "pending"
        is_current = result.request.heads == request.heads or result.phase == "no_receiver"
        return result.phase if is_current else "pending"
