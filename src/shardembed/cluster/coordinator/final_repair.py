"""Repairs the last commit on its members if all agents are leaving, since their disks are kept.

Leaving members refuse the copies of a commit, which would delay it and the hand-over.
"""

import contextlib
from collections.abc import Sequence
from concurrent.futures import Future

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.decisions import Decision, PublishOutcome, Wait
from shardembed.cluster.coordinator.generation_state import GenerationState
from shardembed.cluster.coordinator.observation import Policy
from shardembed.errors import ShardembedError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


class FinalRepair:
    """One attempt. Whatever it leaves undone is part of the next start's first commit."""

    def __init__(self, checkpointer: HostCheckpointer) -> None:
        self._checkpointer = checkpointer
        self._cancellation = Cancellation()
        self._transfer: PieceTransfer | None = None
        self._task: Future[None] | None = None

    def delay_outcome(
        self,
        decision: Decision,
        state: GenerationState | None,
        connected: Sequence[Heartbeat],
        policy: Policy,
    ) -> Decision:
        """`state` is that of the last generation, if it has ended."""
        if not all(beat.is_leaving for beat in connected):
            self.cancel()  # The hand-over needs the links.
            return decision
        if not isinstance(decision, PublishOutcome) or state is None or state.is_redundant:
            return decision
        addresses = [b.member.address for b in connected if b.generation == state.generation]
        is_needed = len(addresses) > 1 and not (
            policy.has_shared_storage or policy.fixed_agent_count
        )
        if self._task is None and is_needed and (head := state.confirmed_head):
            self._transfer = transfer = PieceTransfer(
                self._checkpointer,
                addresses,
                (),
                policy.timeouts.host_seconds,
                self._cancellation,
                includes_leaving=True,
            )
            self._task = start_thread("final-repair", self._repair_files, transfer, head)
        is_running = self._task and not self._task.done()
        return Wait("the repair of the last commit's redundancy") if is_running else decision

    def cancel(self) -> None:
        if self._transfer and self._task and not self._task.done():
            self._cancellation.cancel()
            start_thread("final-repair", self._transfer.stop_receivers)
            self._transfer = None

    def _repair_files(self, transfer: PieceTransfer, head: CommitHead) -> None:
        with contextlib.suppress(ShardembedError):
            transfer.collect_inventories()
            inventories = list(transfer.inventories.values())
            commits = CommitCoordinator(
                self._checkpointer, head, inventories, None, self._cancellation
            )
            transfer.repair_files(commits.list_files(), head)
