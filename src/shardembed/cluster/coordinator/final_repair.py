"""Repairs the last commit on its members if all agents are leaving, since their disks are kept.

Leaving members refuse the copies of a commit, which would delay it and the hand-over.
"""

from collections.abc import Sequence
from concurrent.futures import Future

from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.decisions import Decision, PublishOutcome, Wait
from shardembed.cluster.coordinator.early_repair import repair_latest_commit
from shardembed.cluster.coordinator.hand_over import select_blocked_addresses
from shardembed.cluster.coordinator.observation import Observation, Policy
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


def select_final_addresses(
    observation: Observation, policy: Policy, connected: Sequence[Heartbeat]
) -> list[str]:
    """Return the members of the last generation, unless it or a hand-over needs the links."""
    if policy.has_shared_storage or policy.fixed_agent_count or observation.generation:
        return []
    if not all(beat.is_leaving for beat in connected):
        return []
    numbers = {b.member.address: b.generation.number for b in connected if b.generation}
    last_number = max(numbers.values(), default=0)
    return [address for address, number in numbers.items() if number == last_number]


class FinalRepair:
    """One attempt per set of members. What it leaves undone is repaired at the next start."""

    def __init__(self, checkpointer: HostCheckpointer) -> None:
        self._checkpointer = checkpointer
        self._cancellation = Cancellation()
        self._addresses: list[str] = []
        self._attempt: tuple[PieceTransfer, Future[None]] | None = None

    def delay_outcome(
        self,
        decision: Decision,
        observation: Observation,
        policy: Policy,
        connected: Sequence[Heartbeat],
    ) -> Decision:
        """The repair also uses a wait for the lost host, which may outlast the notice."""
        addresses = select_final_addresses(observation, policy, connected)
        if addresses != self._addresses:
            self.cancel()
            self._addresses = addresses
        is_ending, hand_over = isinstance(decision, PublishOutcome), observation.hand_over
        is_busy = observation.unconnected_agent_count or (hand_over and hand_over.is_running)
        is_idle = isinstance(decision, Wait) and not is_busy
        if self._attempt is None and len(addresses) > 1 and (is_ending or is_idle):
            self._cancellation = cancellation = Cancellation()
            timeout = policy.timeouts.host_seconds
            transfer = PieceTransfer(
                self._checkpointer, addresses, (), timeout, cancellation, includes_leaving=True
            )
            arguments = (self._checkpointer, transfer, cancellation)
            self._attempt = transfer, start_thread("final-repair", repair_latest_commit, *arguments)
        if self._attempt is None or self._attempt[1].done():
            return decision
        blocked_addresses = select_blocked_addresses(connected, policy.timeouts.host_seconds)
        self._attempt[0].avoid_receivers(blocked_addresses, ())
        return Wait("the repair of the last commit's redundancy") if is_ending else decision

    def cancel(self) -> None:
        if self._attempt and not self._attempt[1].done():
            self._cancellation.cancel()
            start_thread("final-repair", self._attempt[0].stop_receivers)
        self._attempt = None
