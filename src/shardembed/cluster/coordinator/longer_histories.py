"""Finds the agents outside the running generation whose disks have more steps than its head.

A generation compares histories only when it begins, and a spare that arrives begins none.
"""

from collections.abc import Collection, Sequence
from concurrent.futures import Future
from dataclasses import replace
from typing import NamedTuple

from shardembed.checkpoint.format.records import CommitHead, select_latest_head
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.generation_state import GenerationState
from shardembed.cluster.coordinator.observation import Observation
from shardembed.cluster.coordinator.receiver_histories import has_all_files
from shardembed.cluster.coordinator.unrelated_histories import has_same_origin
from shardembed.errors import ShardembedError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


class HistoryComparison(NamedTuple):
    unrelated_addresses: frozenset[str] = frozenset()  # Their commits are of another job.
    is_restorable: bool = False  # Whether the others have a complete commit with more steps.


def compare_histories(
    checkpointer: HostCheckpointer,
    job_head: CommitHead,
    longer_addresses: Collection[str],
    addresses: Sequence[str],
    timeout: float,
) -> HistoryComparison:
    """`addresses` are those of all agents: the members have the manifest of `job_head`."""
    transfer = PieceTransfer(checkpointer, addresses, (), timeout, Cancellation())
    try:
        transfer.collect_inventories()
        inventories = list(transfer.inventories.values())
        heads = {
            each.head
            for each in inventories
            if each.address in longer_addresses and each.head and each.head.step > job_head.step
        }
        unrelated_heads = {
            head
            for head in heads
            if has_same_origin(checkpointer, head, job_head, inventories) is False
        }
        head = select_latest_head(heads - unrelated_heads)
        related = [each for each in inventories if each.head not in unrelated_heads]
        return HistoryComparison(
            frozenset(each.address for each in inventories if each.head in unrelated_heads),
            head is not None and has_all_files(checkpointer, head, related),
        )
    except ShardembedError:
        return HistoryComparison()


class LongerHistories:
    def __init__(self, checkpointer: HostCheckpointer) -> None:
        self._checkpointer = checkpointer
        self._comparison = HistoryComparison()
        self._task: Future[HistoryComparison] | None = None
        self._task_time = 0.0
        self._agent_ids: frozenset[str] = frozenset()
        self._generation_number = 0  # Of the generation that `_comparison` is meant to end.

    def mark_observation(
        self,
        observation: Observation,
        state: GenerationState | None,
        connected: Sequence[Heartbeat],
        timeout: float,
        now: float,
    ) -> Observation:
        """`state` is that of the running generation. Files are compared in the background."""
        generation = observation.generation
        if not (generation and state and state.generation) or state.is_adopting:
            return observation
        head, number = state.head, state.generation.number
        longer = [
            beat.member
            for beat in connected
            if beat.head_step > (head.step if head else 0)
            and beat.member.agent_id not in generation.agent_ids
        ]
        if (agent_ids := frozenset(member.agent_id for member in longer)) != self._agent_ids:
            self._agent_ids, self._task, self._comparison = agent_ids, None, HistoryComparison()
        if not longer:
            return observation
        if not self._comparison.is_restorable:
            if self._task and self._task.done():
                self._comparison, self._generation_number = self._task.result(), number
            is_due = self._task is None or (self._task.done() and now > self._task_time + timeout)
            if is_due and head and state.phase == "training":
                addresses = [beat.member.address for beat in connected]
                longer_addresses = {member.address for member in longer}
                arguments = (self._checkpointer, head, longer_addresses, addresses, timeout)
                self._task = start_thread("longer-histories", compare_histories, *arguments)
                self._task_time = now
        unrelated_addresses = self._comparison.unrelated_addresses
        generation = replace(
            generation,
            longer_history_ids=frozenset(
                member.agent_id for member in longer if member.address not in unrelated_addresses
            ),
            # If the next generation does not choose that history, none is ended for it again.
            is_superseded=self._comparison.is_restorable and number == self._generation_number,
        )
        return replace(observation, generation=generation)
