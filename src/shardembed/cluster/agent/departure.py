"""When an agent that has received a signal may exit. Its disk may be deleted afterwards."""

import threading
from collections.abc import Callable

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.ancestry import is_ancestor
from shardembed.checkpoint.format.records import SHARED_ADDRESS, get_next_sequence
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.intact_pieces import locate_intact_pieces
from shardembed.checkpoint.redundancy.retention import get_proven_sequence, select_job_files
from shardembed.checkpoint.redundancy.tolerance import is_readable
from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.host import Host
from shardembed.errors import RESUMABLE_EXIT_STATUS, ShardembedError
from shardembed.telemetry.outcome import Outcome

POLL_SECONDS = 2.0
# The time for the heartbeat that tells the coordinator not to expect this agent back.
ANNOUNCEMENT_SECONDS = 0.25


def is_head_at_url(checkpointer: HostCheckpointer) -> bool:
    """Return whether `commit.url` alone restores a commit that is as new as any on this disk."""
    inventory = checkpointer.get_inventory()
    try:
        head = checkpointer.files.read_shared_head()
        files = CommitCoordinator(checkpointer, head, []).list_files()
        listings = {SHARED_ADDRESS: checkpointer.files.list_shared_files()}
    except ShardembedError:
        return False
    names = select_job_files(inventory.files, checkpointer.job_tag).values()
    return (
        head is not None
        and all(map(is_readable, locate_intact_pieces(files, listings)))
        and (inventory.head is None or is_ancestor(inventory.head, head))
        and get_proven_sequence(names) < get_next_sequence(head)
    )


class Departure:
    """After the signal, only `find_outcome` and the end of the whole job end the agent.

    The coordinator ends a job only after `rules.leaving.find_exit_delay` has allowed it.
    """

    def __init__(
        self,
        host: Host,
        heartbeat_client: HeartbeatClient,
        leave_requested: threading.Event,
        has_peer_copies: Callable[[], bool] = bool,
    ) -> None:
        self._has_peer_copies = has_peer_copies
        self._host = host
        self._heartbeat_client = heartbeat_client
        self._leave_requested = leave_requested
        self._deferred_outcome: Outcome | None = None

    def announce_signal(self, is_coordinating: Callable[[], bool], ended: threading.Event) -> None:
        """Wait for the signal, and report it at once, since the job may be about to end."""
        host, client = self._host, self._heartbeat_client
        while not self._leave_requested.wait(POLL_SECONDS):
            if ended.is_set():
                return
        host.checkpointer.piece_copier.close()
        is_working = client.executor is not None or is_coordinating()
        client.is_disk_expendable = bool(host.settings.local_agent_count)
        has_files = not client.is_disk_expendable and host.checkpointer.piece_copier.has_pieces()
        client.needs_release = is_working or has_files
        client.leave_time = host.clock.get_time()
        client.request_heartbeat()
        while host.job.commit.url and client.needs_release and not client.is_disk_expendable:
            if is_head_at_url(host.checkpointer):
                client.is_disk_expendable, client.needs_release = True, is_working
                client.request_heartbeat()
            elif ended.wait(POLL_SECONDS):
                return

    def is_outcome_refuted(self, outcome: Outcome) -> bool:
        """A coordinator that hears only leaving agents takes them for all that can train."""
        settings = self._host.settings
        is_signal = outcome.summary is not None and outcome.summary.stop_reason == "signal"
        can_continue = settings.worker_count > 0 and not settings.local_agent_count
        return is_signal and can_continue and not self._leave_requested.is_set()

    def defer_outcome(self, outcome: Outcome) -> bool:
        """Return whether `outcome` must wait, because the job continues and may need this disk."""
        if outcome.is_job_ended or not self._leave_requested.is_set():
            return False
        self._deferred_outcome = self._deferred_outcome or outcome
        return True

    def find_outcome(self, now: float, build_outcome: Callable[[], Outcome]) -> Outcome | None:
        """Return None while the agent must stay. `build_outcome` gives that of the signal."""
        client, timeouts = self._heartbeat_client, self._host.timeouts
        if client.leave_time is None:
            return None
        deferred, state = self._deferred_outcome, client.recipient_state
        leaving_seconds, disconnected_seconds = now - client.leave_time, now - client.contact_time
        if state and state.may_leave:
            is_error = deferred and deferred.exit_status != RESUMABLE_EXIT_STATUS
            return deferred if is_error else build_outcome()
        if not client.needs_release:
            may_exit = leaving_seconds > ANNOUNCEMENT_SECONDS
        elif client.is_disk_expendable:
            may_exit = deferred is not None or disconnected_seconds > 2 * timeouts.host_seconds
            may_exit |= leaving_seconds > timeouts.wait_seconds
        else:  # Without a coordinator for this long, the agents that it can reach have exited too.
            may_exit = min(leaving_seconds, disconnected_seconds) > timeouts.wait_seconds
            may_exit &= not self._has_peer_copies()
        return (deferred or build_outcome()) if may_exit else None
