"""Repairs the commit's files while the job waits for an unreachable member and its links are idle.

If that member returns, the next commit deletes the copies. See journal/piece-repair.md.
"""

import contextlib
from collections.abc import Sequence

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.observation import Observation, Policy
from shardembed.cluster.coordinator.rules.returning import is_spare_ready, select_silent_members
from shardembed.errors import RecoverableError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread

# Of the host timeout. A machine whose agent is only stalled has accepted a connection by then.
SILENCE_FRACTION = 0.6


def select_repairing_addresses(
    observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
) -> tuple[str, ...]:
    """Return the members that wait for an unreachable one, if they can protect the files alone."""
    generation, seconds = observation.generation, SILENCE_FRACTION * policy.timeouts.host_seconds
    if generation and is_spare_ready(observation, generation, policy):
        return ()  # Its preload needs the same links, and shortens the pause.
    if generation:
        is_unreachable = generation.phase == "training" and generation.is_redundant
        is_unreachable &= any(
            agent.is_port_open is None and agent.heartbeat_age_seconds > seconds
            for agent in select_silent_members(observation, policy)
        )
    else:  # A new coordinator may be waiting for its predecessor.
        is_unreachable = bool(observation.predecessor and observation.predecessor[1] is None)
        is_unreachable &= observation.term_seconds > policy.timeouts.host_seconds / 4
    if not is_unreachable or policy.has_shared_storage or any(b.is_leaving for b in connected):
        return ()
    addresses = [beat.member.address for beat in connected if beat.training_index is not None]
    return tuple(addresses) if len(addresses) >= REDUNDANT_HOST_COUNT else ()


def repair_latest_commit(
    checkpointer: HostCheckpointer, transfer: PieceTransfer, cancellation: Cancellation
) -> None:
    with contextlib.suppress(RecoverableError):
        transfer.collect_inventories()
        inventories = list(transfer.inventories.values())
        if head := checkpointer.find_latest_head(inventories):
            commits = CommitCoordinator(checkpointer, head, inventories, None, cancellation)
            transfer.repair_files(commits.list_files(), head)


class EarlyRepair:
    """Whatever it leaves undone is part of the next generation's first commit."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._transfer: PieceTransfer | None = None
        self._cancellation = Cancellation()

    def observe_cluster(
        self, observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
    ) -> None:
        host, generation = self._host, observation.generation
        addresses = select_repairing_addresses(observation, policy, connected)
        if addresses and not self._transfer:
            self._cancellation = cancellation = Cancellation()
            timeout = host.timeouts.host_seconds
            self._transfer = PieceTransfer(host.checkpointer, addresses, (), timeout, cancellation)
            arguments = (host.checkpointer, self._transfer, cancellation)
            start_thread("early-repair", repair_latest_commit, *arguments)
        elif not addresses and self._transfer:
            self.cancel()
            if generation and (generation.is_adopting or generation.phase == "training"):
                start_thread("early-repair", self._transfer.stop_receivers)
            self._transfer = None

    def cancel(self) -> None:
        """Send no further request. The running copies continue."""
        self._cancellation.cancel()
