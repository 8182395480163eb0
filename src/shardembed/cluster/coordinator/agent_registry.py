"""The coordinator's view of the agents: heartbeats, counted failures and probes."""

import random
import sys
import threading
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from shardembed.cluster.common.clock import ProcessClock
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.common.rpc import ControlRpcClient, map_concurrently
from shardembed.cluster.coordinator.decisions import AgentView, ProbeResult
from shardembed.errors import PeerError

MIN_BACKOFF_SECONDS = 1.0
MAX_BACKOFF_SECONDS = 30.0
FAILURE_EXPIRY_SECONDS = 600.0
# In a larger cluster each host probes a sample, and every pair that has failed before.
MAX_PROBE_TARGET_COUNT = 32
LARGE_CLUSTER_SAMPLE_COUNT = 4
SWITCH_SECONDS_PER_AGENT = 20e-6


@dataclass
class Contact:
    heartbeat: Heartbeat
    first_time: float
    last_time: float


@dataclass
class FailureCount:
    count: int = 0
    time: float = 0.0
    backoff_seconds: float = 0.0


def lengthen_switch_interval(agent_count: int) -> None:
    """Set the switch interval of a coordinator, which it keeps while it trains.

    Every thread that waits for the GIL wakes once per interval, and a coordinator has one thread
    per agent. See journal/coordination.md.
    """
    sys.setswitchinterval(max(sys.getswitchinterval(), SWITCH_SECONDS_PER_AGENT * agent_count))


class AgentRegistry:
    """`record_heartbeat` is called from server threads, and the rest from the control loop."""

    def __init__(self, clock: ProcessClock, control_rpc: ControlRpcClient) -> None:
        self._clock = clock
        self._control_rpc = control_rpc
        self._lock = threading.Lock()
        self._contacts: dict[str, Contact] = {}
        # By disk ID, which outlives an agent process.
        self._failure_counts: defaultdict[str, FailureCount] = defaultdict(FailureCount)
        self._suspected_addresses: defaultdict[str, set[str]] = defaultdict(set)
        # Agents that failed a probe and have not been members since.
        self.unreachable_ids: set[str] = set()
        # Agents on whose disk a commit has failed.
        self.failed_disk_ids: set[str] = set()

    def record_heartbeat(self, heartbeat: Heartbeat) -> bool:
        """Return whether the heartbeat changes more than counters."""
        now = self._clock.get_time()
        with self._lock:
            previous = self._contacts.get(heartbeat.member.agent_id)
            first_time = previous.first_time if previous else now
            self._contacts[heartbeat.member.agent_id] = Contact(heartbeat, first_time, now)
            if heartbeat.failure and heartbeat.failure.peer_address:
                self._suspect_pair(heartbeat.member.address, heartbeat.failure.peer_address)
        return previous is None or any(
            getattr(heartbeat, name) != getattr(previous.heartbeat, name)
            for name in ("fingerprint", "is_leaving", "failure")
        )

    def get_heartbeat(self, agent_id: str) -> Heartbeat:
        return self._contacts[agent_id].heartbeat

    def has_any_head(self) -> bool:
        with self._lock:
            return any(contact.heartbeat.has_head for contact in self._contacts.values())

    def build_views(self, registered_ids: Collection[str]) -> tuple[AgentView, ...]:
        now = self._clock.get_time()
        with self._lock:
            contacts = list(self._contacts.values())
        newest = {c.heartbeat.member.disk_id: c for c in sorted(contacts, key=get_first_time)}
        views = []
        for contact in contacts:
            heartbeat, member = contact.heartbeat, contact.heartbeat.member
            failure_record = self._failure_counts.get(member.disk_id)
            # An agent sends heartbeats only after it has become the one holder of its disk ID.
            is_replaced = newest[member.disk_id] is not contact
            view = AgentView(
                agent_id=member.agent_id,
                name=member.name,
                worker_count=heartbeat.worker_count,
                fingerprint=heartbeat.fingerprint,
                heartbeat_age_seconds=now
                - contact.last_time
                + is_replaced * FAILURE_EXPIRY_SECONDS,
                age_seconds=now - contact.first_time,
                is_registered=member.agent_id in registered_ids,
                is_leaving=heartbeat.is_leaving,
                has_trained=heartbeat.generation is not None,
                has_failed_disk=member.agent_id in self.failed_disk_ids,
                waiting_for=heartbeat.waiting_for,
                is_backing_off=bool(
                    failure_record and now < failure_record.time + failure_record.backoff_seconds
                ),
            )
            views.append(view)
        return tuple(sorted(views, key=lambda view: (len(view.name), view.name)))

    def count_failure(self, agent_id: str, tolerated_failure_count: int = 0) -> None:
        """Exclude an agent for a time that doubles with each failure after the tolerated ones."""
        now = self._clock.get_time()
        failure_record = self._failure_counts[self.get_heartbeat(agent_id).member.disk_id]
        failure_record.count = (
            failure_record.count + 1 if now < failure_record.time + FAILURE_EXPIRY_SECONDS else 1
        )
        failure_record.time = now
        exponent = min(failure_record.count - tolerated_failure_count, 16) - 1
        backoff_seconds = min(MIN_BACKOFF_SECONDS * 2**exponent, MAX_BACKOFF_SECONDS)
        failure_record.backoff_seconds = backoff_seconds if exponent >= 0 else 0.0

    def decrement_failure_counts(self, agent_ids: Sequence[str]) -> None:
        """The agents have committed new steps together, which cancels one failure of each."""
        for agent_id in agent_ids:
            if failure_record := self._failure_counts.get(
                self.get_heartbeat(agent_id).member.disk_id
            ):
                failure_record.count = max(0, failure_record.count - 1)

    def expire_heartbeat(self, agent_id: str, heartbeat_age_seconds: float) -> None:
        """Treat an agent as disconnected until its next heartbeat."""
        with self._lock:
            contact = self._contacts[agent_id]
            contact.last_time = min(
                contact.last_time, self._clock.get_time() - heartbeat_age_seconds
            )

    def probe_agents(self, agent_ids: Sequence[str], timeout: float) -> ProbeResult:
        """Ask each agent which of the others it cannot connect to."""
        ids_by_address = {self.get_heartbeat(key).member.address: key for key in agent_ids}
        addresses = list(ids_by_address)

        def probe_from(address: str) -> list[str] | None:
            targets = set(addresses)
            if len(addresses) > MAX_PROBE_TARGET_COUNT:
                with self._lock:
                    suspected = list(self._suspected_addresses[address] & targets)
                targets = {*suspected[:MAX_PROBE_TARGET_COUNT]}
                targets.update(random.sample(addresses, LARGE_CLUSTER_SAMPLE_COUNT))
            request = (sorted(targets - {address}), timeout)
            try:
                return self._control_rpc.call(address, "probe", request, list[str], 1.5 * timeout)
            except PeerError:
                return None

        results = dict(zip(addresses, map_concurrently(probe_from, addresses), strict=True))
        pairs = [(source, target) for source in addresses for target in results[source] or ()]
        with self._lock:
            for source, target in pairs:
                self._suspect_pair(source, target)
        return ProbeResult(
            frozenset(agent_ids),
            frozenset(ids_by_address[a] for a in addresses if results[a] is None),
            frozenset((ids_by_address[source], ids_by_address[target]) for source, target in pairs),
        )

    def _suspect_pair(self, first_address: str, second_address: str) -> None:
        self._suspected_addresses[first_address].add(second_address)
        self._suspected_addresses[second_address].add(first_address)


def get_first_time(contact: Contact) -> float:
    return contact.first_time
