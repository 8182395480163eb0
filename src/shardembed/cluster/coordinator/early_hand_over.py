"""Copies the files of leaving hosts while their last commit is overdue, without ending it.

No agent is released. See journal/bug-slow-member-delays-hand-over.md.
"""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import NamedTuple

from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.coordinator.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.hedged_copies import (
    CopiedCommit,
    HedgedCopies,
    prepare_transfer,
)
from shardembed.cluster.coordinator.observation import (
    AgentView,
    Observation,
    Policy,
    select_connected,
)
from shardembed.cluster.coordinator.rules.leaving import select_holders
from shardembed.errors import RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.replication.heads import select_latest_head
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread

# Of `Observation.transfer_seconds`. A commit sends each row at most twice.
COMMIT_TRANSFER_COUNT = 2


def is_early_hand_over_due(observation: Observation, policy: Policy) -> bool:
    """Return whether the commit needs leaving hosts, whose last one takes longer than predicted.

    Before that time, the copies would only take bandwidth from the last commit.
    """
    generation, hand_over = observation.generation, observation.hand_over
    if generation is None or policy.has_shared_storage:
        return False
    holders = select_holders(select_connected(observation, policy))
    member_count = sum(agent.agent_id in generation.agent_ids for agent in holders)
    is_tolerated = member_count < min(REDUNDANT_HOST_COUNT, len(generation.agent_ids))
    if generation.is_redundant and is_tolerated:
        return False
    timeout = policy.timeouts.host_seconds + COMMIT_TRANSFER_COUNT * observation.transfer_seconds
    return any(
        agent.leaving_seconds > timeout
        for agent in holders
        if not (hand_over and agent.agent_id in hand_over.leaving_ids)
    )


def has_silent_member(observation: Observation, seconds: float) -> bool:
    """Return whether a member of the generation has sent no heartbeat in the last `seconds`."""
    agent_ids = {a.agent_id for a in observation.agents if a.heartbeat_age_seconds < seconds}
    generation = observation.generation
    return generation is not None and not agent_ids.issuperset(generation.agent_ids)


def copy_commit(
    checkpointer: HostCheckpointer,
    transfer: PieceTransfer,
    commit: CopiedCommit,
    cancellation: Cancellation,
) -> bool:
    """Return whether the remaining hosts have the files of `commit`."""
    try:
        files = prepare_transfer(checkpointer, transfer, commit, cancellation)
        is_readable = transfer.protect_files(
            files, False, commit.reported_head, commit.head.sequence
        )
    except RecoverableError:
        return False
    reach_fault_point("cluster.early_hand_over", is_readable=is_readable)
    return is_readable


class Attempt(NamedTuple):
    head: CommitHead
    reported_head: CommitHead
    leaving_ids: frozenset[str]
    receiver_ids: frozenset[str]
    start_time: float
    transfer: PieceTransfer
    cancellation: Cancellation
    task: Future[bool]
    hedges: HedgedCopies
    # The receivers of the successful attempts, any of which may have the only copy of a piece.
    holder_ids: frozenset[str]
    failure_time: float = math.inf


class EarlyHandOver:
    """Copies the reported commit, and then each later one before its head replaces that commit."""

    def __init__(
        self, checkpointer: HostCheckpointer, registry: AgentRegistry, on_change: Callable[[], None]
    ) -> None:
        self._checkpointer = checkpointer
        self._registry = registry
        self._on_change = on_change
        self._attempt: Attempt | None = None
        # Of the latest attempt that has succeeded, or has failed while all members were running.
        self._attempted_heads: tuple[CommitHead, ...] = ()

    def get_publishable_heads(self) -> tuple[CommitHead, ...] | None:
        """Return the heads that may replace the reported one, or None if every head may."""
        return self._attempted_heads if self._attempt else None

    def observe_cluster(
        self,
        observation: Observation,
        policy: Policy,
        reported_head: CommitHead | None,
        written_head: CommitHead | None,
        now: float,
    ) -> None:
        timeout, attempt = policy.timeouts.host_seconds, self._attempt
        # A slow link delays heartbeats too, so this timeout is twice that of `select_connected`.
        agents = [agent for agent in observation.agents if agent.heartbeat_age_seconds < timeout]
        receivers = [a for a in agents if not (a.is_leaving or a.has_recent_disk_stall)]
        receiver_ids = frozenset(agent.agent_id for agent in receivers)
        leaving_ids = frozenset(agent.agent_id for agent in select_holders(agents))
        is_due = attempt is not None or is_early_hand_over_due(observation, policy)
        if not (is_due and reported_head and receiver_ids and leaving_ids):
            # The pieces of the withheld head may have been lost with that member.
            if not has_silent_member(observation, timeout):
                self.cancel()
            return
        if attempt and (successful_hedges := attempt.hedges.list_successful_hedges()):
            attempt.cancellation.cancel()
            all_ids = attempt.receiver_ids | receiver_ids
            attempt = attempt._replace(task=successful_hedges[0].task, receiver_ids=all_ids)
        is_done = attempt is not None and attempt.task.done()
        if attempt and is_done and attempt.task.result():
            holder_ids = attempt.holder_ids | attempt.receiver_ids
            attempt = self._attempt = attempt._replace(holder_ids=holder_ids)
        if attempt and not attempt.holder_ids <= receiver_ids:
            attempt, self._attempted_heads = None, ()  # Start again with `reported_head`.
        addresses = self._list_addresses(receiver_ids), self._list_addresses(leaving_ids)
        head = reported_head
        if attempt and is_done:
            if attempt.head != reported_head and not attempt.task.result():
                # If the notice has ended, only `reported_head` has copies. Await later heartbeats.
                failure_time = min(attempt.failure_time, now)
                self._attempt = attempt._replace(failure_time=failure_time)
                if has_silent_member(observation, now - failure_time - timeout / 4):
                    return
            self._attempted_heads = (attempt.head,)
            head = select_latest_head([reported_head, written_head]) or head
            is_current = (attempt.head, attempt.reported_head) == (head, reported_head)
            is_retry_due = not attempt.task.result() and now - attempt.start_time > timeout
            if is_current and leaving_ids <= attempt.leaving_ids and not is_retry_due:
                return
        elif (
            attempt
            and attempt.head.sequence >= head.sequence
            and attempt.receiver_ids & receiver_ids
        ):
            self._avoid_receivers(attempt, receivers)
            attempt.hedges.observe_agents(*addresses, observation.transfer_seconds, now)
            return
        self.cancel()
        commit, cancellation = CopiedCommit(head, reported_head), Cancellation()
        transfer = PieceTransfer(self._checkpointer, *addresses, timeout, cancellation)
        arguments = (self._checkpointer, transfer, commit)
        task = start_thread("early-hand-over", copy_commit, *arguments, cancellation)
        task.add_done_callback(lambda _: self._on_change())
        hedges = HedgedCopies(*arguments, timeout, now, cancellation, self._on_change)
        self._attempt = Attempt(
            head,
            reported_head,
            leaving_ids,
            receiver_ids,
            now,
            transfer,
            cancellation,
            task,
            hedges,
            attempt.holder_ids if attempt else frozenset(),
        )

    def cancel(self) -> None:
        """Send no further request. The next request to a receiver ends its running copies."""
        if self._attempt:
            self._attempt.cancellation.cancel()
        self._attempt = None

    def _avoid_receivers(self, attempt: Attempt, receivers: Sequence[AgentView]) -> None:
        blocked_ids = attempt.receiver_ids - {agent.agent_id for agent in receivers}
        slow_ids = frozenset(agent.agent_id for agent in receivers if agent.delays_commits)
        attempt.transfer.avoid_receivers(*map(self._list_addresses, (blocked_ids, slow_ids)))

    def _list_addresses(self, agent_ids: frozenset[str]) -> list[str]:
        return [beat.member.address for beat in self._registry.get_heartbeats(sorted(agent_ids))]
