"""The state and the operations that all parts of one coordinator share."""

import contextlib
import queue
import time
from collections.abc import Sequence

from shardembed.checkpoint.format.ancestry import is_head_of_run, select_latest_head
from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import (
    GenerationRecord,
    JobMetadata,
)
from shardembed.cluster.common.membership import Membership
from shardembed.cluster.common.messages import (
    AgedMember,
)
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.hosts.silent_agents import SilentAgentTracker
from shardembed.cluster.coordinator.plans.planning import Planning
from shardembed.cluster.coordinator.port_probes import PortProbes
from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.cluster.coordinator.state import (
    ControlEvent,
    CoordinatorState,
)
from shardembed.cluster.coordinator.store_watcher import StoreWatcher
from shardembed.cluster.coordinator.stragglers.straggler_tracker import StragglerTracker
from shardembed.config.run_record import RunRecord
from shardembed.errors import RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.replication.commands import LogDecommission, PublishHead, RefuseDisk
from shardembed.replication.events import Event
from shardembed.replication.peer_copies import PeerCopies
from shardembed.replication.runs import KnownRun
from shardembed.telemetry.events import (
    FilesHandedOverEvent,
)
from shardembed.telemetry.resource_usage import Straggler

# A pass takes time in proportion to the agents, so a large cluster has fewer.
PAUSE_SECONDS_PER_AGENT = 0.0002
# For this many host timeouts, reads of the store may fail while the lease is being renewed.
STORE_READ_TIMEOUT_COUNT = 4


class Term:
    """The time from an agent's election until `close`.

    Other threads may put `events`, read the scalar attributes, and call `resign` and `close`.
    """

    def __init__(
        self,
        host: Host,
        metadata: JobMetadata,
        membership: Membership,
        planning: Planning,
        settings_hash: str,
        stragglers: tuple[Straggler, ...],
        predecessor_cost: tuple[str, float] | None,
        receivers: Sequence[AgedMember],
    ) -> None:
        self.host = host
        self.metadata = metadata
        self.membership = membership
        self.planning = planning
        self.settings_hash = settings_hash
        self.events: queue.SimpleQueue[ControlEvent] = queue.SimpleQueue()
        self.known_run: KnownRun | None = None
        # The stored one at the previous pass. Empty before the first pass.
        self._seen_generations: list[GenerationRecord | None] = []
        self.is_closed = self.is_delivering_outcome = False
        self.tick_time = now = host.clock.get_time()  # The start of the latest pass.
        self.state = CoordinatorState(AgentRegistry(host.clock), now, now)
        if predecessor_cost:
            address, seconds = predecessor_cost
            self.state.predecessor = (seconds, PortProbes(address, host.timeouts.probe_seconds))
        self.stragglers = self.state.registry.stragglers = StragglerTracker(stragglers)
        self.silent_agents = SilentAgentTracker(self.state.registry, receivers, now)
        self.peer_copies = PeerCopies()
        self.replicator = Replicator(
            host.checkpointer,
            self.request_pass,
            lambda canceled: metadata.fence_generation(host.member, canceled),
        )
        self._watcher = StoreWatcher(metadata, self.events.put)

    def is_superseded(self) -> bool:
        """Return whether another coordinator has stored a generation since this term began.

        An agent whose lease has expired can win a later election without having seen its successor.
        """
        assert self.state.snapshot
        stored = self.state.snapshot.state.generation
        previous, self._seen_generations = self._seen_generations, [stored]
        if not previous or stored is None or stored in previous:
            return False
        # An older one is that of a restored backup, which the next generation replaces.
        is_older = any(each and stored.number < each.number for each in previous)
        return not is_older and stored not in self.metadata.proposed_generations

    def request_pass(self) -> None:
        self.events.put(None)

    def resign(self) -> None:
        """Let another agent take over."""
        try:
            state = self.metadata.read_state()
            self.membership.delay_candidacy()
            if state.coordinator == self.host.member:
                self.metadata.resign_coordinator(state)
        except RecoverableError:  # The small renewals of the lease may still succeed.
            self.membership.abandon_lease()
            self.membership.delay_candidacy()
        self.close()

    def close(self) -> None:
        self.is_delivering_outcome = False
        self.is_closed = True
        self._watcher.close()
        self.request_pass()

    def receive_events(self) -> None:
        """Apply events until a pass is due and the queue is empty."""
        start_time = time.monotonic()
        deadline = start_time + self.host.timeouts.heartbeat_interval_seconds / 2
        earliest_time = start_time + PAUSE_SECONDS_PER_AGENT * self.state.registry.agent_count
        with contextlib.suppress(queue.Empty):
            while True:
                event = self.events.get(timeout=max(0.0, deadline - time.monotonic()))
                if self.state.apply_event(event, self.host.clock.get_time()):
                    deadline = min(deadline, earliest_time)

    def advance_replication(self, event: Event) -> None:
        state = self.state
        for command in self.replicator.advance(event, self.tick_time):
            match command:
                case PublishHead(head) if state.monitor:
                    state.monitor.driver.allow_publication(head)
                case RefuseDisk(address, message):
                    self.host.refuse_disks({address: message})
                case LogDecommission(agent_ids, copied_bytes, seconds):
                    names = sorted(b.member.name for b in state.registry.get_heartbeats(agent_ids))
                    self.host.events.append(FilesHandedOverEvent(names, copied_bytes, seconds))
        if self.replicator.state.is_restorable:
            reach_fault_point("cluster.commit_protected")

    def get_head(self) -> CommitHead | None:
        """Return the latest head that may be reported. The store's snapshot may lag behind."""
        monitor, snapshot = self.state.last_monitor, self.state.snapshot
        heads = [monitor.state.reported_head if monitor else None]
        heads.append(snapshot.state.reported_head if snapshot else None)
        checkpointer = self.host.checkpointer  # The store may have been emptied.
        if (head := checkpointer.confirmed_head) and head.step <= checkpointer.logged_step:
            heads.append(head)
        run = self.get_run()
        return select_latest_head(h for h in heads if h and run and is_head_of_run(h, run))

    def get_run(self) -> RunRecord | None:
        """The store may have been emptied, and its snapshot may lag behind."""
        snapshot = self.state.snapshot
        return (snapshot.state.run if snapshot else None) or self.host.checkpointer.run
