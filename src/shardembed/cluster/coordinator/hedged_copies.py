"""Repeats the pending copies of a slow hand-over on agents that are not among its receivers.

See journal/bug-early-hand-over-ignores-replacement.md.
"""

import math
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Future
from typing import NamedTuple

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import CommitHead, StoredFile
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.errors import RecoverableError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread

# Each hedge takes bandwidth of the sources from the primary transfer.
MAX_RUNNING_HEDGE_COUNT = 2


class CopiedCommit(NamedTuple):
    """The receivers copy the files of `head`, and store `reported_head`."""

    head: CommitHead
    reported_head: CommitHead


def prepare_transfer(
    checkpointer: HostCheckpointer,
    transfer: PieceTransfer,
    commit: CopiedCommit,
    cancellation: Cancellation,
) -> list[StoredFile]:
    """Collect the inventories and return the files of `commit`."""
    transfer.collect_inventories()
    inventories = list(transfer.inventories.values())
    commits = CommitCoordinator(checkpointer, commit.head, inventories, None, cancellation)
    return commits.list_files()


class Hedge(NamedTuple):
    start_time: float
    transfer: PieceTransfer
    task: Future[bool]


class HedgedCopies:
    """Each hedge makes `commit` readable with one agent that `primary_transfer` does not use.

    A copy request cancels the previous one of its receiver, so a hedge sends none to another agent.
    It therefore verifies no piece that they have, and its success releases no host.
    """

    def __init__(
        self,
        checkpointer: HostCheckpointer,
        primary_transfer: PieceTransfer,
        commit: CopiedCommit,
        timeout: float,
        start_time: float,
        cancellation: Cancellation,
        on_change: Callable[[], None],
    ) -> None:
        self._checkpointer = checkpointer
        self._primary_transfer = primary_transfer
        self._commit = commit
        self._timeout = timeout
        self._latest_start_time = start_time
        self._cancellation = cancellation
        self._on_change = on_change
        self._hedges: dict[str, Hedge] = {}  # The latest one by the address of its receiver.

    def list_successful_hedges(self) -> list[Hedge]:
        return [each for each in self._hedges.values() if each.task.done() and each.task.result()]

    def observe_agents(
        self,
        remaining_addresses: Sequence[str],
        leaving_addresses: Collection[str],
        transfer_seconds: float,
        now: float,
    ) -> None:
        """Start a hedge if the latest transfer exceeds `Observation.transfer_seconds`."""
        hedges = {a: self._hedges[a] for a in remaining_addresses if a in self._hedges}
        running_addresses = {address for address, each in hedges.items() if not each.task.done()}
        start_times = {
            address: hedges[address].start_time if address in hedges else -math.inf
            for address in remaining_addresses
            if not (address in running_addresses or self._primary_transfer.uses_receiver(address))
        }
        is_due = now - self._latest_start_time > transfer_seconds + self._timeout / 2
        if not (is_due and start_times and len(running_addresses) < MAX_RUNNING_HEDGE_COUNT):
            return
        address = min(start_times, key=start_times.__getitem__)
        addresses = remaining_addresses, leaving_addresses
        transfer = PieceTransfer(self._checkpointer, *addresses, self._timeout, self._cancellation)
        task = start_thread("hedged-copy", self._copy_commit, transfer, address)
        self._hedges[address], self._latest_start_time = Hedge(now, transfer, task), now
        task.add_done_callback(lambda _: self._on_change())

    def _copy_commit(self, transfer: PieceTransfer, address: str) -> bool:
        commit = self._commit
        try:
            files = prepare_transfer(self._checkpointer, transfer, commit, self._cancellation)
            return transfer.copy_files(files, address, commit.reported_head, commit.head.sequence)
        except RecoverableError:
            return False
