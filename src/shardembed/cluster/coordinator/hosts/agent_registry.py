"""The coordinator's view of the agents: heartbeats and counted failures."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from shardembed.cluster.common.clock import ProcessClock
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.hosts.probes import select_suspected
from shardembed.cluster.coordinator.observation import AgentView, ProbeResult
from shardembed.cluster.coordinator.port_probes import PortProbes
from shardembed.cluster.coordinator.stragglers.straggler_tracker import (
    StragglerTracker,
    compute_start_slowdowns,
)

MIN_BACKOFF_SECONDS = 1.0
MAX_BACKOFF_SECONDS = 30.0
FAILURE_EXPIRY_SECONDS = 600.0
# An excluded agent with fewer broken links still serves its commit files.
MIN_UNREACHABLE_FRACTION = 1 / 32


@dataclass
class Contact:
    heartbeat: Heartbeat
    first_time: float
    last_time: float
    return_time: float = -math.inf
    port_probes: PortProbes | None = None  # While the agent is silent.


@dataclass
class FailureCount:
    count: int = 0
    worker_fault_count: int = 0  # The part of `count` that `count_worker_fault` has added.
    time: float = 0.0
    backoff_seconds: float = 0.0


class AgentRegistry:
    def __init__(self, clock: ProcessClock) -> None:
        self._clock = clock
        self._contacts: dict[str, Contact] = {}
        # By disk ID, which outlives an agent process.
        self._failure_counts: defaultdict[str, FailureCount] = defaultdict(FailureCount)
        # For each address, those with which a connection has failed.
        self.suspected_addresses: defaultdict[str, frozenset[str]] = defaultdict(frozenset)
        # The pairs of addresses for which a probe has failed.
        self.broken_pairs: frozenset[tuple[str, ...]] = frozenset()
        # See `Observation`.
        self.broken_links: frozenset[tuple[str, str]] = frozenset()
        # Agents that many others could not reach in a probe, and that have not been members since.
        self.unreachable_ids: set[str] = set()
        # By agent ID, the broken link for which it is left out, until it is a member again.
        self.link_errors: dict[str, str] = {}
        self.stragglers = StragglerTracker()

    @property
    def agent_count(self) -> int:
        return len(self._contacts)

    def record_heartbeat(self, heartbeat: Heartbeat, time: float) -> bool:
        """Return whether the heartbeat changes more than counters."""
        previous = self._contacts.get(heartbeat.member.agent_id)
        if previous and heartbeat.sequence < previous.heartbeat.sequence:
            return False  # A direct heartbeat has arrived before this relayed one.
        first_time = previous.first_time if previous else time
        return_time = previous.return_time if previous else -math.inf
        if previous and previous.port_probes:
            return_time = time
        contact = Contact(heartbeat, first_time, time, return_time)
        self._contacts[heartbeat.member.agent_id] = contact
        if heartbeat.failure and heartbeat.failure.peer_address:
            self._suspect_pair(heartbeat.member.address, heartbeat.failure.peer_address)
        return previous is None or any(
            getattr(heartbeat, name) != getattr(previous.heartbeat, name)
            for name in ("fingerprint", "is_leaving", "failure", "training_index")
        )

    def record_silence(self, agent_id: str, probe_seconds: float) -> None:
        """`agent_id` is a member whose heartbeats are overdue."""
        contact = self._contacts[agent_id]
        if contact.port_probes is None:
            contact.port_probes = PortProbes(contact.heartbeat.member.address, probe_seconds)
        contact.port_probes.advance(self._clock.get_time())

    def get_heartbeat(self, agent_id: str) -> Heartbeat:
        return self._contacts[agent_id].heartbeat

    def get_heartbeats(self, agent_ids: Iterable[str]) -> tuple[Heartbeat, ...]:
        return tuple(map(self.get_heartbeat, agent_ids))

    def has_any_head(self) -> bool:
        return any(contact.heartbeat.has_head for contact in self._contacts.values())

    def get_latest_host_indices(self) -> dict[str, int]:
        """Return, by disk ID, the indices of the agents that report the highest generation.

        A restarted agent reports none, and has the index of its local snapshot.
        """
        beats = [contact.heartbeat for contact in self._contacts.values()]
        number = max((beat.snapshot_generation for beat in beats), default=0)
        indices = {
            beat.member.disk_id: beat.snapshot_index
            for beat in beats
            if beat.generation is None and beat.snapshot_generation == number > 0
        }
        return indices | {b.member.disk_id: b.host_index for b in self._list_latest_members()}

    def list_live_ids(self) -> tuple[str, ...]:
        """Return the members of the highest generation, if it may have steps left to commit.

        Only the heartbeat that reported the fault is current, so one member with steps suffices.
        """
        beats = self._list_latest_members()
        if not any(beat.has_live_state for beat in beats):
            return ()
        if not (beats[0].generation and len(beats) == beats[0].generation.host_count):
            return ()
        return tuple(beat.member.agent_id for beat in sorted(beats, key=lambda b: b.host_index))

    def build_views(
        self,
        registered_ids: Collection[str],
        commit_indices: Mapping[str, int],
        now: float,
    ) -> tuple[AgentView, ...]:
        contacts = self._contacts.values()
        newest = {c.heartbeat.member.disk_id: c for c in sorted(contacts, key=get_first_time)}
        cpu_slowdowns = self.stragglers.estimate_slowdowns([c.heartbeat for c in contacts])
        start_slowdowns = compute_start_slowdowns([c.heartbeat for c in contacts])
        views = []
        for contact in contacts:
            heartbeat, member = contact.heartbeat, contact.heartbeat.member
            failure_record = self._failure_counts.get(member.disk_id)
            # An agent sends heartbeats only after it has registered its disk ID, which is unique.
            is_replaced = newest[member.disk_id] is not contact
            view = AgentView(
                agent_id=member.agent_id,
                name=member.name,
                address=member.address,
                disk_blocked_seconds=heartbeat.disk_blocked_seconds,
                worker_count=heartbeat.worker_count,
                fingerprint=heartbeat.fingerprint,
                heartbeat_age_seconds=now
                - contact.last_time
                + is_replaced * FAILURE_EXPIRY_SECONDS,
                age_seconds=now - contact.first_time,
                is_registered=member.agent_id in registered_ids,
                is_replaced=is_replaced,
                is_leaving=heartbeat.is_leaving,
                leaving_seconds=heartbeat.leaving_seconds,
                needs_release=heartbeat.needs_release,
                has_detour=heartbeat.has_detour,
                is_disk_expendable=heartbeat.is_disk_expendable,
                has_trained=heartbeat.generation is not None,
                has_head=heartbeat.has_commit,
                exclusion_reason=self.link_errors.get(member.agent_id, ""),
                is_commit_member=member.disk_id in commit_indices,
                commit_index=commit_indices.get(member.disk_id),
                returned_seconds=now - contact.return_time,
                is_port_open=contact.port_probes.result if contact.port_probes else None,
                is_unresponsive=bool(
                    contact.port_probes and contact.port_probes.result is not False
                ),
                snapshot_generation=heartbeat.snapshot_generation,
                snapshot_seconds=heartbeat.snapshot_seconds,
                is_unreachable=member.agent_id in self.unreachable_ids,
                disk_error=heartbeat.disk_error,
                failure_domain=member.failure_domain,
                straggler=self.stragglers.penalized.get(member.agent_id),
                cpu_slowdown=cpu_slowdowns[member.agent_id],
                start_slowdown=start_slowdowns[member.agent_id],
                waiting_for=heartbeat.waiting_for,
                location=heartbeat.location,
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
        if now >= failure_record.time + FAILURE_EXPIRY_SECONDS:
            failure_record.count = failure_record.worker_fault_count = 0
        failure_record.count += 1
        failure_record.time = now
        excess_count = failure_record.count - tolerated_failure_count
        failure_record.backoff_seconds = compute_backoff_seconds(excess_count)

    def count_worker_fault(self, agent_id: str, tolerated_fault_count: int) -> None:
        """A back-off discards finished steps, so failures of other kinds do not lead to one."""
        self.count_failure(agent_id)
        failure_record = self._failure_counts[self.get_heartbeat(agent_id).member.disk_id]
        failure_record.worker_fault_count += 1
        excess_count = failure_record.worker_fault_count - tolerated_fault_count
        failure_record.backoff_seconds = compute_backoff_seconds(excess_count)

    def extend_backoffs(
        self, agent_ids: Iterable[str], excess_count: int, start_time: float
    ) -> None:
        """Exclude all `agent_ids` until the back-off of `excess_count` after `start_time`."""
        if not (seconds := compute_backoff_seconds(excess_count)):
            return
        end_time = start_time + seconds
        for beat in self.get_heartbeats(agent_ids):
            record = self._failure_counts[beat.member.disk_id]
            record.backoff_seconds = max(record.backoff_seconds, end_time - record.time)

    def decrement_failure_counts(self, agent_ids: Sequence[str]) -> None:
        """The agents have committed new steps together, which cancels one failure of each."""
        for agent_id in agent_ids:
            if failure_record := self._failure_counts.get(
                self.get_heartbeat(agent_id).member.disk_id
            ):
                failure_record.count = max(0, failure_record.count - 1)
                failure_record.worker_fault_count = max(0, failure_record.worker_fault_count - 1)

    def record_exclusion(
        self, agent_ids: Sequence[str], probe: ProbeResult, heartbeat_age_seconds: float
    ) -> None:
        """`agent_ids` failed `probe`. An agent that did not answer it counts as disconnected."""
        for agent_id in agent_ids:
            self.count_failure(agent_id)
        if probe.broken_pairs:
            names = [beat.member.name for beat in self.get_heartbeats(min(probe.broken_pairs))]
            reason = f"the link between {' and '.join(names)} is broken"
            self.link_errors |= dict.fromkeys(set(agent_ids) - probe.failed_ids, reason)
        for pair in sorted(probe.broken_pairs):
            for agent_id, peer_id in itertools.permutations(pair):
                if agent_id in agent_ids:
                    name = self.get_heartbeat(peer_id).member.name
                    self.link_errors[agent_id] = f"its link to {name} is broken"
        degrees = Counter(agent_id for pair in probe.broken_pairs for agent_id in pair)
        self.unreachable_ids.update(
            agent_id
            for agent_id in agent_ids
            if agent_id in probe.failed_ids
            or degrees[agent_id] >= MIN_UNREACHABLE_FRACTION * len(probe.agent_ids)
        )
        expiry_time = self._clock.get_time() - heartbeat_age_seconds
        for contact in map(self._contacts.__getitem__, probe.failed_ids):
            contact.last_time = min(contact.last_time, expiry_time)

    def align_link_backoffs(self) -> None:
        """Let the agents with broken links return together, so that one probe sees all choices."""
        now = self._clock.get_time()
        disk_ids = (beat.member.disk_id for beat in self.get_heartbeats(self.link_errors))
        records = [self._failure_counts[disk_id] for disk_id in disk_ids]
        records = [each for each in records if each.time + each.backoff_seconds > now]
        end_time = min((each.time + each.backoff_seconds for each in records), default=now)
        for record in records:
            record.backoff_seconds = end_time - record.time

    def record_broken_pairs(self, probe: ProbeResult) -> None:
        # A probe has a limit of suspected pairs, which those that work again must not use up.
        addresses = set(self._get_addresses(probe.agent_ids - probe.failed_ids))
        for address in addresses.intersection(self.suspected_addresses):
            suspected = self.suspected_addresses[address]
            self.suspected_addresses[address] -= set(select_suspected(suspected, addresses))
        for pair in probe.broken_pairs:
            self._suspect_pair(*self._get_addresses(pair))
        self.broken_pairs |= set(map(self._get_addresses, probe.broken_pairs))
        probed_ids = probe.agent_ids - probe.failed_ids
        unprobed_links = {pair for pair in self.broken_links if not probed_ids.issuperset(pair)}
        self.broken_links = probe.broken_pairs | unprobed_links

    def _get_addresses(self, agent_ids: Iterable[str]) -> tuple[str, ...]:
        return tuple(beat.member.address for beat in self.get_heartbeats(agent_ids))

    def _list_latest_members(self) -> list[Heartbeat]:
        beats = [contact.heartbeat for contact in self._contacts.values()]
        number = max((beat.generation.number for beat in beats if beat.generation), default=0)
        return [beat for beat in beats if beat.generation and beat.generation.number == number]

    def _suspect_pair(self, *addresses: str) -> None:
        for source, target in itertools.permutations(addresses):
            if target not in self.suspected_addresses[source]:
                self.suspected_addresses[source] |= {target}


def compute_backoff_seconds(excess_count: int) -> float:
    """`excess_count` is the number of failures beyond the tolerated ones."""
    if excess_count <= 0:
        return 0.0
    return min(MIN_BACKOFF_SECONDS * 2.0 ** (min(excess_count, 16) - 1), MAX_BACKOFF_SECONDS)


def get_first_time(contact: Contact) -> float:
    return contact.first_time
