"""Makes the latest commit independent of the hosts that are leaving. See journal/hand-over.md."""

import contextlib
import math
import time
from collections.abc import Callable, Sequence

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.records import (
    CommitHead,
    StoredFile,
    collect_reported_steps,
    get_next_sequence,
)
from shardembed.checkpoint.optional_store import OptionalStore
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.hedged_copies import CopiedCommit, HedgedCopies
from shardembed.cluster.coordinator.observation import AgentView, HandOverView
from shardembed.errors import RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.replication.heads import (
    is_ancestor,
    is_conflicting,
    select_latest_head,
    select_protected_head,
)
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import FilesHandedOverEvent

# Of the host timeout. The copies wait this long for `commit.url`, or for a write of a receiver.
STORAGE_TIMEOUT_COUNT = 2


def select_blocked_addresses(heartbeats: Sequence[Heartbeat], host_seconds: float) -> set[str]:
    timeout = STORAGE_TIMEOUT_COUNT * host_seconds
    return {beat.member.address for beat in heartbeats if beat.disk_blocked_seconds > timeout}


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
        job_head = stored_head or select_latest_head(leaving_heads)
        steps = collect_reported_steps(transfer.inventories.values(), self._read_shared_head())
        head = select_protected_head(job_head, steps)
        has_other_run = any(is_conflicting(each, head) for each in leaving_heads)
        sequence = max(0, get_next_sequence(select_latest_head([head, proposed_head])) - 1)
        if head:
            self._hedges = HedgedCopies(
                self._checkpointer,
                transfer,
                CopiedCommit(head, head),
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
            is_complete &= not has_other_run
            self._has_copied_all = is_complete and (not head or self._has_remaining_head(head))
            raise
        # The lost coordinator may have stored the next head, which no host knows.
        next_sequence = get_next_sequence(head)
        if self._metadata is None and not transfer.copy_all_pieces(head, sequence, next_sequence):
            errors = transfer.describe_errors()
            raise CommitUnavailableError(f"the remaining hosts lack the next commit: {errors}")
        if has_other_run:
            raise CommitUnavailableError(
                "a leaving host has the commits of another run, which were not "
                "copied to the remaining hosts"
            )

    def _read_shared_head(self) -> CommitHead | None:
        with contextlib.suppress(CommitUnavailableError):
            return self._checkpointer.read_shared_head()
        return None

    def _list_heads(self, members: Sequence[MemberRecord]) -> list[CommitHead]:
        inventories = (self._transfer.inventories.get(each.address) for each in members)
        return [each.head for each in inventories if each and each.head]

    def _list_files(self, head: CommitHead | None) -> list[StoredFile]:
        checkpointer, inventories = self._checkpointer, [*self._transfer.inventories.values()]
        commits = CommitCoordinator(checkpointer, head, inventories, None, self._cancellation)
        return commits.list_files()

    def _has_remaining_head(self, head: CommitHead) -> bool:
        heads = [*self._list_heads(self._remaining), self._read_shared_head()]
        return (
            select_latest_head(each for each in heads if each and is_ancestor(head, each)) == head
        )
