"""Turns suspicions that persist into stragglers. See journal/design/stragglers.md."""

import math
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.stragglers.straggler_detection import (
    MIN_SLOWDOWNS,
    SlowdownMeasurement,
)
from shardembed.cluster.coordinator.stragglers.straggler_policy import (
    HostSpeed,
    decide_reaction,
    is_removable,
)
from shardembed.telemetry.resource_usage import Resource, Straggler

# A second of suspicion scores the decimal logarithm of the slowdown, up to this slowdown. One long
# fsync looks like an unlimited slowdown, so a disk takes longer to reach a score.
MAX_SCORED_SLOWDOWNS: dict[Resource, float] = {"cpu": 10, "link": 10, "disk": 5, "input": 10}
SCORE_DECREASE_PER_SECOND = 0.25
# Many hosts must have the action's score at once, so one that has reached it keeps it for a while.
REPORT_SCORE, ACTION_SCORE, MAX_SCORE = 4.0, 10.0, 11.0
AVERAGE_SECONDS = 10.0
# The CPU slowdowns of this many checks show their variation. They fit MIN_CPU_ACTION_SECONDS.
RECENT_CHECK_COUNT = 20
# A new plan uses the measured speed of a CPU, so that must not come from a short disturbance.
MIN_CPU_ACTION_SECONDS = 20.0
# The links of restarted hosts were up to 5 times slower for 20 s, which cost less than a removal.
MIN_LINK_ACTION_SECONDS, SEVERE_LINK_SLOWDOWN = 60.0, 6.0
# A straggler is then treated as healthy again. The time doubles whenever it turns out not to be.
MIN_PENALTY_SECONDS = 300.0
# The penalty of a disk that stalled ends after this part of it, if the disk is fast again.
STALL_PENALTY_FRACTION = 0.1
# Each change of members within this time counts its pause again for the next one.
CHANGE_MEMORY_SECONDS = 600.0
# A slow reader is only reported: its successor would usually read from the same storage.
ACTION_RESOURCES: tuple[Resource, ...] = ("disk", "link", "cpu")
# From these slowdowns, a host may get no stripes. Steal time delays every packet, whereas a slower
# processor usually still fills its link. See journal/design/stripe-transfer.md.
MIN_STEAL_SLOWDOWN = 1.45
MIN_RECEIVER_SLOWDOWNS: dict[Resource, float] = {"cpu": 3.0, "link": 2.0, "disk": 2.0}
MAX_SLOW_RECEIVER_COUNT = 64  # Every heartbeat's response has them.


class Evidence(NamedTuple):
    score: float = 0.0
    suspect_seconds: float = 0.0
    # Moving averages over the time in which the resource was suspect, and over all time.
    suspect_log_slowdown: float = 0.0
    busy_fraction: float = 0.0
    log_slowdown: float = 0.0

    @property
    def mean_slowdown(self) -> float:
        return math.exp(self.suspect_log_slowdown)


def update_evidence(
    evidence: Evidence, measurement: SlowdownMeasurement | None, seconds: float
) -> Evidence:
    score, suspect_seconds, suspect_log_slowdown, busy_fraction, log_slowdown = evidence
    measured = math.log(measurement.slowdown) if measurement else 0.0
    weight = -math.expm1(-seconds / AVERAGE_SECONDS)
    log_slowdown += weight * (measured - log_slowdown)
    if measurement and measurement.is_suspect:
        scored_slowdown = min(measurement.slowdown, MAX_SCORED_SLOWDOWNS[measurement.resource])
        score = min(score + seconds * math.log10(scored_slowdown), MAX_SCORE)
        suspect_seconds += seconds
        weight = max(weight, seconds / suspect_seconds)
        suspect_log_slowdown += weight * (measured - suspect_log_slowdown)
        busy_fraction += weight * (measurement.busy_fraction - busy_fraction)
    elif (score := score - seconds * SCORE_DECREASE_PER_SECOND) <= 0:
        score = suspect_seconds = 0.0
    return Evidence(score, suspect_seconds, suspect_log_slowdown, busy_fraction, log_slowdown)


def is_action_due(resource: Resource, evidence: Evidence) -> bool:
    min_seconds = MIN_CPU_ACTION_SECONDS if resource == "cpu" else 0.0
    if resource == "link" and evidence.mean_slowdown < SEVERE_LINK_SLOWDOWN:
        min_seconds = MIN_LINK_ACTION_SECONDS
    return evidence.score >= ACTION_SCORE and evidence.suspect_seconds >= min_seconds


def build_host_speed(resource: Resource, evidence: Evidence) -> HostSpeed:
    if is_action_due(resource, evidence):
        return HostSpeed(evidence.mean_slowdown, evidence.busy_fraction, evidence.suspect_seconds)
    is_reported = resource == "cpu" and evidence.score >= REPORT_SCORE
    return HostSpeed(math.exp(evidence.log_slowdown), is_reported=is_reported)


def compute_start_slowdowns(heartbeats: Sequence[Heartbeat]) -> dict[str, float]:
    """Return each agent's `start_seconds` relative to the median. Most have exactly 1.

    A start shows slow page faults and system calls, which the CPU probe does not. It can also be
    slow because of an empty cache, so it only decides which agents become members.
    """
    median_seconds = median_low([*filter(None, (b.start_seconds for b in heartbeats))] or [1])
    ratios = {beat.member.agent_id: beat.start_seconds / median_seconds for beat in heartbeats}
    return {key: each if each >= MIN_SLOWDOWNS["cpu"] else 1.0 for key, each in ratios.items()}


class ChangeConditions(NamedTuple):
    """What a change of members would cost, and which hosts it could use."""

    spares: Sequence[tuple[MemberRecord, float]] = ()  # Unpenalized, each with its CPU slowdown.
    pause_seconds: float = 0.0
    remaining_seconds: float = math.inf  # Of training.


class StragglerTracker:
    """Safety does not depend on this state. A new coordinator takes it from the last status.

    Slowdowns do not depend on the plan, so the evidence is kept across generations.
    """

    def __init__(self, stragglers: Iterable[Straggler] = ()) -> None:
        # By agent ID, so a restarted agent counts as healthy.
        self.penalized = {each.agent_id: each for each in stragglers if each.expiry_time}
        self._reported: dict[tuple[str, Resource], Straggler] = {}
        self._evidence: dict[tuple[str, Resource], Evidence] = {}
        self._recent_cpu_slowdowns: deque[dict[str, float]] = deque(maxlen=RECENT_CHECK_COUNT)
        self._penalty_counts = Counter(self.penalized.keys())
        self._change_times: list[float] = []
        # By address, for `select_slow_receivers`. It is replaced and never mutated.
        self.receiver_slowdowns: dict[str, float] = {}

    def list_stragglers(self) -> tuple[Straggler, ...]:
        """Return one entry per host, slowest first."""
        by_agent = {each.agent_id: each for each in self._reported.values()} | self.penalized
        return tuple(sorted(by_agent.values(), key=lambda each: -each.slowdown))

    def get_speed_factor(self, agent_id: str) -> float:
        return straggler.speed_factor if (straggler := self.penalized.get(agent_id)) else 1.0

    def get_mean_speed(self, agent_id: str) -> float:
        """Return the recent speed of a member's CPU, relative to the median. It is at most 1."""
        return math.exp(-self._evidence.get((agent_id, "cpu"), Evidence()).log_slowdown)

    def update_receiver_slowdowns(self, heartbeats: Sequence[Heartbeat]) -> None:
        """Keep the slowest of the members `heartbeats`, each with its greatest slowdown."""
        addresses = {beat.member.agent_id: beat.member.address for beat in heartbeats}
        median_slowdown = median_low([beat.usage.steal_slowdown for beat in heartbeats] or [1])
        candidates = [
            (slowdown, beat.member.address)
            for beat in heartbeats
            if (slowdown := beat.usage.steal_slowdown / median_slowdown) >= MIN_STEAL_SLOWDOWN
        ]
        candidates += [
            (slowdown, addresses[agent_id])
            for (agent_id, resource), evidence in self._evidence.items()
            for slowdown in [math.exp(evidence.log_slowdown)]
            if agent_id in addresses and slowdown >= MIN_RECEIVER_SLOWDOWNS.get(resource, math.inf)
        ]
        slowest = sorted(candidates)[-MAX_SLOW_RECEIVER_COUNT:]
        self.receiver_slowdowns = {address: round(slowdown, 1) for slowdown, address in slowest}

    def estimate_slowdowns(self, heartbeats: Sequence[Heartbeat]) -> dict[str, float]:
        """Return how suitable each agent's CPU is for a new member. Most have exactly 1."""
        median_seconds = median_low(
            [*filter(None, (b.cpu_probe_seconds for b in heartbeats))] or [1]
        )
        slowdowns = {}
        for beat in heartbeats:
            agent_id, slowdown = beat.member.agent_id, beat.cpu_probe_seconds / median_seconds
            if straggler := self.penalized.get(agent_id):
                slowdown = straggler.slowdown
            elif agent_id in self._penalty_counts:  # The probe does not see every cause.
                slowdown = max(slowdown, MIN_SLOWDOWNS["cpu"])
            slowdowns[agent_id] = slowdown if slowdown >= MIN_SLOWDOWNS["cpu"] else 1.0
        return slowdowns

    def record_measurements(
        self,
        members: Sequence[MemberRecord],
        measurements: Iterable[SlowdownMeasurement],
        seconds: float,
    ) -> list[Straggler]:
        """Record `seconds` of training, and return the hosts that are newly reported."""
        measured = {(members[m.host_index].agent_id, m.resource): m for m in measurements}
        if cpus := {key[0]: m.slowdown for key, m in measured.items() if m.resource == "cpu"}:
            self._recent_cpu_slowdowns.append(cpus)
        # The evidence of a healthy resource is dropped once its slowdown is below 1%.
        self._evidence = {
            key: evidence
            for key in self._evidence | measured
            for previous in [self._evidence.get(key, Evidence())]
            for evidence in [update_evidence(previous, measured.get(key), seconds)]
            if key in measured or evidence.score or evidence.log_slowdown > 0.01
        }
        previous_keys, changed = set(self._reported), []
        self._reported = {
            key: each
            for key, each in self._reported.items()
            if self._evidence.get(key, Evidence()).score and key[0] not in self.penalized
        }
        for key, measurement in measured.items():
            if self._evidence[key].score >= REPORT_SCORE and key[0] not in self.penalized:
                member = members[measurement.host_index]
                self._reported[key] = self._build_straggler(member, measurement.resource)
                changed += [] if key in previous_keys else [self._reported[key]]
        return changed

    def penalize_hosts(
        self, members: Sequence[MemberRecord], conditions: ChangeConditions, unix_time: float
    ) -> list[Straggler]:
        """Apply `decide_reaction` to each resource, and return the penalties that are new."""
        due_resources = {key[1] for key, e in self._evidence.items() if is_action_due(key[1], e)}
        changed = []
        for resource in filter(due_resources.__contains__, ACTION_RESOURCES):
            changed += self._react_to_resource(resource, members, conditions, unix_time)
        return changed

    def _react_to_resource(
        self,
        resource: Resource,
        members: Sequence[MemberRecord],
        conditions: ChangeConditions,
        unix_time: float,
    ) -> list[Straggler]:
        # One that is required has been chosen too, and must not be chosen at every check.
        leaving_ids = {key for key, each in self.penalized.items() if not each.is_retained}
        staying = [member for member in members if member.agent_id not in leaving_ids]
        spares = dict(conditions.spares)
        useless = [each for each in spares if is_removable("cpu", spares[each], len(members))]
        slowdowns = sorted(slowdown for each, slowdown in spares.items() if each not in useless)
        slowdowns = slowdowns[len(members) - len(staying) :]
        self._change_times = [
            t for t in self._change_times if t > unix_time - CHANGE_MEMORY_SECONDS
        ]
        reaction = decide_reaction(
            resource,
            [self._build_speed(member.agent_id, resource) for member in staying],
            slowdowns if resource == "cpu" else [1.0] * len(slowdowns),
            conditions.pause_seconds * (1 + len(self._change_times)),
            # The last commit waits for a disk too.
            math.inf if resource == "disk" else conditions.remaining_seconds,
        )
        stragglers = [self._build_straggler(staying[i], resource) for i in reaction.leaving_indices]
        if stragglers:
            self._change_times.append(unix_time)
            stragglers += [
                Straggler(agent_id=m.agent_id, name=m.name, resource="cpu", slowdown=spares[m])
                for m in useless
            ]
        for index in reaction.relieved_indices:
            straggler = replace(self._build_straggler(staying[index], resource), is_retained=True)
            previous = self.penalized.get(straggler.agent_id)
            if not previous or straggler.slowdown > MIN_SLOWDOWNS["cpu"] * previous.slowdown:
                stragglers.append(straggler)
        return [new for each in stragglers for new in self._penalize_host(each, unix_time)]

    def _build_speed(self, agent_id: str, resource: Resource) -> HostSpeed:
        speed = build_host_speed(resource, self._evidence.get((agent_id, resource), Evidence()))
        # The rate of a link or disk is unknown while it is not saturated.
        checks = self._recent_cpu_slowdowns if resource == "cpu" else ()
        return speed._replace(recent_slowdowns=[each.get(agent_id, 1.0) for each in checks])

    def _build_straggler(self, member: MemberRecord, resource: Resource) -> Straggler:
        slowdown = self._evidence[member.agent_id, resource].mean_slowdown
        return Straggler(
            agent_id=member.agent_id, name=member.name, resource=resource, slowdown=slowdown
        )

    def remove_expired(self, unix_time: float) -> None:
        self.penalized = {
            agent_id: straggler
            for agent_id, straggler in self.penalized.items()
            if (straggler.expiry_time or 0.0) > unix_time
        }

    def remove_recovered(self, heartbeats: Iterable[Heartbeat], unix_time: float) -> None:
        for agent_id in (beat.member.agent_id for beat in heartbeats if beat.is_disk_fast):
            straggler = self.penalized.get(agent_id)
            if straggler and straggler.may_have_stalled:
                skipped_seconds = (1 - STALL_PENALTY_FRACTION) * self._get_penalty_seconds(agent_id)
                if unix_time > (straggler.expiry_time or 0.0) - skipped_seconds:
                    del self.penalized[agent_id]

    def mark_required(self) -> None:
        """The job cannot run without the penalized hosts."""
        self.penalized = {
            agent_id: replace(each, is_required=True) for agent_id, each in self.penalized.items()
        }

    def _get_penalty_seconds(self, agent_id: str) -> float:
        return MIN_PENALTY_SECONDS * 2 ** (self._penalty_counts[agent_id] - 1)

    def _penalize_host(self, straggler: Straggler, unix_time: float) -> list[Straggler]:
        agent_id, previous = straggler.agent_id, self.penalized.get(straggler.agent_id)
        self._penalty_counts[agent_id] += previous is None
        self.penalized[agent_id] = replace(
            straggler,
            expiry_time=unix_time + self._get_penalty_seconds(agent_id),
            is_required=previous is not None and previous.is_required,
        )
        is_known = previous and previous.is_degraded and previous.resource == straggler.resource
        return [] if is_known else [self.penalized[agent_id]]
