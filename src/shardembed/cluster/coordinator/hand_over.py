"""Makes the latest commit independent of the hosts that are leaving. See journal/hand-over.md."""

import contextlib
import math
import time
from collections.abc import Callable, Sequence

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.records import (
    CommitHead,
    Inventory,
    StoredFile,
    get_next_sequence,
    select_latest_head,
)
from shardembed.checkpoint.histories import get_origin_hash, is_other_history
from shardembed.checkpoint.optional_store import OptionalStore
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.hedged_copies import CopiedCommit, HedgedCopies
from shardembed.cluster.coordinator.observation import AgentView, HandOverView
from shardembed.cluster.coordinator.receiver_histories import (
    protect_archived_pieces,
    separate_histories,
)
from shardembed.cluster.coordinator.unrelated_histories import read_related_shared_head
from shardembed.errors import RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import FilesHandedOverEvent

# Of the host timeout. The copies wait this long for `commit.url`, or for a write of a receiver.
STORAGE_TIMEOUT_COUNT = 2


def select_blocked_addresses(heartbeats: Sequence[Heartbeat], host_seconds: float) -> set[str]:
    timeout = STORAGE_TIMEOUT_COUNT * host_seconds
    return {beat.member.address for beat in heartbeats if beat.disk_blocked_seconds > timeout}


def select_protected_head(
    job_head: CommitHead | None,
    leaving_heads: Sequence[CommitHead],
    inventories: Sequence[Inventory],
    shared_head: CommitHead | None,
) -> CommitHead | None:
    """Return the latest head of one history, which is that of `job_head` or of a leaving host.

    A history that only remaining hosts have may be of another job, whatever its step.
    """
    heads = [shared_head, *(each.head for each in inventories)]
    own_head = select_latest_head([job_head, *leaving_heads])
    if job_head is None or own_head is None:
        return select_latest_head(heads)
    is_job_leaving = any(each.history_id == job_head.history_id for each in leaving_heads)
    is_same_origin = get_origin_hash(own_head) == get_origin_hash(job_head) != ""
    if own_head.history_id == job_head.history_id or (is_job_leaving and not is_same_origin):
        own_head = job_head
    # Two histories that continue one commit have its ID. See `select_restored_head`.
    history = (i for i in inventories if i.head and i.head.history_id == own_head.history_id)
    min_step = min(own_head.step, max((each.reported_step for each in history), default=-1))
    return select_latest_head(
        each
        for each in (own_head, *heads)
        if each and each.history_id == own_head.history_id and each.step >= min_step
    )


class HandOver:
    """One attempt, in its own thread, while no generation runs.

    It succeeds only if the remaining hosts have verified and retained pieces that restore the head,
    and no earlier generation can replace that head any more. `proposed_head` is the last one that
    this coordinator tried to store. Without `metadata`, this host is not the coordinator: an
    attempt makes the same copies, but its success proves nothing.
    """

    def __init__(
        self,
        host: Host,
        metadata: JobMetadata | None,
        leaving: Sequence[MemberRecord],
        remaining: Sequence[MemberRecord],
        proposed_head: CommitHead | None,
        on_change: Callable[[], None],
    ) -> None:
        self._host = host
        self._metadata = metadata
        self._leaving, self._remaining = leaving, remaining
        self._proposed_head = proposed_head
        self._cancellation = Cancellation()
        self._checkpointer = host.checkpointer
        self._shared_store: OptionalStore | None = None
        if store := host.checkpointer.locations.shared_store:
            # Without the URL, the remaining hosts need every file on their own disks.
            timeout = STORAGE_TIMEOUT_COUNT * host.timeouts.host_seconds
            self._shared_store = OptionalStore(store, timeout)
            self._checkpointer = host.checkpointer.replace_shared_store(self._shared_store)
        self._transfer = PieceTransfer(
            self._checkpointer,
            [member.address for member in remaining],
            [member.address for member in leaving],
            host.timeouts.host_seconds,
            self._cancellation,
        )
        self._end_time = math.inf
        self._is_first_stage, self._has_copied_all = True, False
        self._hedges: HedgedCopies | None = None
        self._on_change = on_change
        self._task = start_thread("hand-over", self._run)
        self._task.add_done_callback(self._record_end)

    def cancel(self) -> None:
        self._cancellation.cancel()

    def observe_receivers(
        self,
        heartbeats: Sequence[Heartbeat],
        agents: Sequence[AgentView],
        transfer_seconds: float = 0.0,
    ) -> None:
        """Keep a host with a blocked disk or a slow link from delaying the copies of the others."""
        if not self._task.done():
            slow_ids = {agent.agent_id for agent in agents if agent.delays_commits}
            blocked = select_blocked_addresses(heartbeats, self._host.timeouts.host_seconds)
            self._transfer.avoid_receivers(
                blocked,
                {member.address for member in self._remaining if member.agent_id in slow_ids},
            )
            if self._hedges and self._is_first_stage:
                leaving = {beat.member.address for beat in heartbeats if beat.is_leaving}
                remaining = sorted({beat.member.address for beat in heartbeats} - leaving - blocked)
                now = self._host.clock.get_time()
                self._hedges.observe_agents(remaining, leaving, transfer_seconds, now)

    def build_view(self) -> HandOverView:
        """Raises an error of the attempt that is not recoverable."""
        is_running, error_message = not self._task.done(), None
        try:
            if not is_running:
                self._task.result()
        except RecoverableError as error:
            error_message = str(error)
            if self._shared_store and self._shared_store.error:
                error_message += f" (cannot read commit.url: {self._shared_store.error})"
        is_first_stage = is_running and self._is_first_stage
        hedges = self._hedges.list_successful_hedges() if self._hedges and is_first_stage else []
        return HandOverView(
            leaving_ids=frozenset(member.agent_id for member in self._leaving),
            remaining_ids=frozenset(member.agent_id for member in self._remaining),
            is_running=is_running,
            error_message=error_message,
            ended_seconds=max(0.0, self._host.clock.get_time() - self._end_time),
            is_first_stage=is_first_stage,
            # Once the commit is readable, a hedge copies no byte, so further joins restart nothing.
            is_superseded=any(hedge.transfer.copied_bytes for hedge in hedges),
            has_copied_all=error_message is not None and self._has_copied_all,
        )

    def _record_end(self, _: object) -> None:
        self._end_time = self._host.clock.get_time()
        self._on_change()

    def _run(self) -> None:
        host, start_time = self._host, time.monotonic()
        if self._metadata is None:
            self._protect_commits(None, None)
            return
        reach_fault_point("cluster.hand_over")
        try:
            stored_head = self._metadata.fence_generation(host.member, self._cancellation.canceled)
        except MetadataUnavailableError:
            # The notice is running. Either head can be the stored one when the store returns.
            try:
                self._protect_commits(None, self._proposed_head)
            finally:
                self._has_copied_all = False  # A newer head may still appear.
            raise
        self._protect_commits(stored_head, None)
        names = [member.name for member in self._leaving]
        seconds = time.monotonic() - start_time
        host.events.append(FilesHandedOverEvent(names, self._transfer.copied_bytes, seconds))

    def _protect_commits(
        self, stored_head: CommitHead | None, proposed_head: CommitHead | None
    ) -> None:
        """Make the commits readable first, in case the notice ends, and then redundant."""
        transfer = self._transfer
        transfer.collect_inventories()
        leaving_heads = self._list_heads(self._leaving)
        job_head = stored_head or max(leaving_heads, key=lambda head: head.time, default=None)
        has_omitted_history = self._separate_histories(job_head, stored_head is not None)
        leaving_heads = self._list_heads(self._leaving)
        inventories = list(transfer.inventories.values())
        own_head = select_protected_head(job_head, leaving_heads, inventories, None)
        shared_head = self._read_shared_head(own_head)
        head = select_protected_head(job_head, leaving_heads, inventories, shared_head)
        # A receiver holds one history. Only an abandoned one with fewer steps needs no copy.
        has_unprotected_history = has_omitted_history or any(
            each.history_id != head.history_id
            and (each.step > head.step or each.history_id == job_head.history_id)
            for each in leaving_heads
            if head and job_head
        )
        sequence = max(0, get_next_sequence(select_latest_head([head, proposed_head])) - 1)
        if head:
            is_head_stored = stored_head is not None and stored_head.history_id == head.history_id
            self._hedges = HedgedCopies(
                self._checkpointer,
                transfer,
                CopiedCommit(head, head, is_head_stored),
                self._host.timeouts.host_seconds,
                self._host.clock.get_time(),
                self._cancellation,
                self._on_change,
            )
        transfer.retain_files(sequence)
        try:
            files = self._list_files(head)
            if proposed_head and proposed_head.sequence == get_next_sequence(head):
                with contextlib.suppress(CommitUnavailableError):
                    files = list({*files, *self._list_files(proposed_head)})
            for tolerates_loss in (False, True) if files else ():
                is_readable = transfer.protect_files(files, tolerates_loss, head, sequence)
                if not is_readable or (head and not self._has_remaining_head(head)):
                    errors = transfer.describe_errors()
                    raise CommitUnavailableError(f"the remaining hosts lack commit files: {errors}")
                self._is_first_stage = False
                self._on_change()
        except CommitUnavailableError:
            # The absent hosts may return, and their pieces may then suffice only with these.
            is_complete = transfer.copy_all_pieces(head, sequence)
            is_complete &= not has_unprotected_history
            self._has_copied_all = is_complete and (not head or self._has_remaining_head(head))
            raise
        # The lost coordinator may have stored the next head, which no host knows.
        next_sequence = get_next_sequence(head)
        if self._metadata is None and not transfer.copy_all_pieces(head, sequence, next_sequence):
            errors = transfer.describe_errors()
            raise CommitUnavailableError(f"the remaining hosts lack the next commit: {errors}")
        if has_unprotected_history:
            raise CommitUnavailableError(
                "a leaving host has the commits of another history of this job, which were not "
                "copied to the remaining hosts"
            )

    def _separate_histories(self, job_head: CommitHead | None, is_head_stored: bool) -> bool:
        """Return whether the transfer omits a history or a required archive of a leaving host."""
        if job_head is None:
            return False
        heads = [h for h in self._list_heads(self._leaving) if h.history_id == job_head.history_id]
        if not heads:
            return False
        # A metadata store that was restored from a backup has an earlier head than the hosts.
        head = select_latest_head([job_head, *(h for h in heads if h.time > job_head.time)])
        assert head
        addresses = {member.address for member in self._remaining}
        timeout = self._host.timeouts.host_seconds
        are_archives_protected = protect_archived_pieces(
            self._checkpointer, self._transfer, head, timeout, self._cancellation
        )
        omitted_addresses = separate_histories(
            self._checkpointer, self._transfer, head, is_head_stored, addresses
        )
        return not (are_archives_protected and addresses.issuperset(omitted_addresses))

    def _read_shared_head(self, own_head: CommitHead | None) -> CommitHead | None:
        inventories = list(self._transfer.inventories.values())
        with contextlib.suppress(CommitUnavailableError):
            return read_related_shared_head(self._checkpointer, own_head, inventories)
        return None

    def _list_heads(self, members: Sequence[MemberRecord]) -> list[CommitHead]:
        inventories = (self._transfer.inventories.get(each.address) for each in members)
        return [each.head for each in inventories if each and each.head]

    def _list_files(self, head: CommitHead | None) -> list[StoredFile]:
        checkpointer, inventories = self._checkpointer, [*self._transfer.inventories.values()]
        commits = CommitCoordinator(checkpointer, head, inventories, None, self._cancellation)
        return commits.list_files()

    def _has_remaining_head(self, head: CommitHead) -> bool:
        heads = [*self._list_heads(self._remaining), self._read_shared_head(head)]
        own_heads = (each for each in heads if not is_other_history(each, head))
        return select_latest_head(own_heads) == head
