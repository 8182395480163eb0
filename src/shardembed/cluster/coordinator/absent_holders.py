"""Delays the end of a stopped job while an agent that is not connected may have last copies.

Such an agent may have a signal that no running coordinator has heard of. It exits when it reads
the outcome, so the connected agents must stay to take its files.
"""

from collections.abc import Sequence
from concurrent.futures import Future

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import CommitHead, collect_reported_steps
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.piece_transfer import PieceTransfer
from shardembed.cluster.common.job_metadata import list_agent_addresses
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.decisions import Wait
from shardembed.cluster.coordinator.observation import Policy, SilentAgent
from shardembed.cluster.coordinator.port_probes import PortProbes
from shardembed.cluster.coordinator.rules.leaving import is_return_expected
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot
from shardembed.errors import ShardembedError
from shardembed.replication.heads import select_protected_head
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


def is_commit_restorable(
    checkpointer: HostCheckpointer,
    stored_head: CommitHead | None,
    addresses: Sequence[str],
    timeout: float,
) -> bool:
    """Return whether the agents at `addresses` and `commit.url` list all files of the commit."""
    transfer = PieceTransfer(checkpointer, addresses, (), timeout, Cancellation())
    try:
        transfer.collect_inventories()
        inventories = list(transfer.inventories.values())
        steps = collect_reported_steps(inventories, checkpointer.read_shared_head())
        head = select_protected_head(stored_head, steps)
        CommitCoordinator(checkpointer, head, inventories)  # It raises if a file is missing.
        return True
    except ShardembedError:
        return False


class AbsentHolders:
    def __init__(self, checkpointer: HostCheckpointer) -> None:
        self._checkpointer = checkpointer
        self._stop_revision = 0
        # By address, with the time of the first probe.
        self._probes: dict[str, tuple[PortProbes, float]] = {}
        self._check: Future[bool] | None = None
        self._checked_addresses: list[str] = []
        self._check_time = 0.0

    def find_delay(
        self, snapshot: StoreSnapshot, connected: Sequence[Heartbeat], policy: Policy, now: float
    ) -> Wait | None:
        """Return None if the absent agents have exited or timed out, or are not needed."""
        remaining_addresses = [beat.member.address for beat in connected if not beat.is_leaving]
        if policy.fixed_agent_count or not remaining_addresses:
            return None
        if (revision := snapshot.state.revisions["stop"]) != self._stop_revision:
            self._stop_revision, self._probes, self._check = revision, {}, None
        names = list_agent_addresses(snapshot.recorded_agents, snapshot.state)
        for beat in connected:
            names.pop(beat.member.address, None)
            self._probes.pop(beat.member.address, None)
        absent = [self._probe_agent(name, address, policy, now) for address, name in names.items()]
        expected = [a for a in absent if is_return_expected(a, a.silent_seconds, policy)]
        if not expected or self._is_restorable(snapshot, remaining_addresses, policy, now):
            return None
        return Wait(f"the absent host {expected[0].name}, which may have to hand over its files")

    def _probe_agent(self, name: str, address: str, policy: Policy, now: float) -> SilentAgent:
        probes, start_time = self._probes.setdefault(
            address, (PortProbes(address, policy.timeouts.probe_seconds), now)
        )
        probes.advance(now)
        return SilentAgent(name, now - start_time, probes.result, is_leaving=True)

    def _is_restorable(
        self, snapshot: StoreSnapshot, addresses: list[str], policy: Policy, now: float
    ) -> bool:
        """Return False until a check in the background has succeeded."""
        timeouts = policy.timeouts
        if self._check and addresses == self._checked_addresses:
            if not self._check.done():
                return False
            if self._check.result() or now - self._check_time < timeouts.probe_seconds:
                return self._check.result()
        arguments = (self._checkpointer, snapshot.state.head, addresses, timeouts.host_seconds)
        self._check = start_thread("absent-holders", is_commit_restorable, *arguments)
        self._checked_addresses, self._check_time = addresses, now
        return False
