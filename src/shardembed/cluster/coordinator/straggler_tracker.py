"""Turns suspicions that persist into stragglers. See journal/stragglers.md."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.straggler_detection import Suspicion
from shardembed.telemetry.resource_usage import Resource, Straggler

# A second of suspicion scores the decimal logarithm of the slowdown, up to this slowdown. One long
# fsync looks like an unlimited slowdown, so a disk takes longer to reach a score.
MAX_SCORED_SLOWDOWNS: dict[Resource, float] = {"cpu": 10, "link": 10, "disk": 5, "input": 10}
SCORE_DECREASE_PER_SECOND = 0.25
REPORT_SCORE, ACTION_SCORE = 4.0, 10.0
# A new plan uses the measured speed of a CPU, so that must not come from a short disturbance.
MIN_CPU_ACTION_SECONDS = 20.0
# The links of restarted hosts were up to 5 times slower for 20 s, which cost less than a removal.
MIN_LINK_ACTION_SECONDS, SEVERE_LINK_SLOWDOWN = 60.0, 6.0
# A straggler is then treated as healthy again. The time doubles whenever it turns out not to be.
MIN_PENALTY_SECONDS = 300.0
# The penalty of a disk that stalled ends after this part of it, if the disk is fast again.
STALL_PENALTY_FRACTION = 0.1


class Evidence(NamedTuple):
    score: float = 0.0
    suspect_seconds: float = 0.0
    log_slowdown_integral: float = 0.0

    @property
    def mean_slowdown(self) -> float:
        return math.exp(self.log_slowdown_integral / self.suspect_seconds)


def add_suspicion(evidence: Evidence, suspicion: Suspicion, seconds: float) -> Evidence:
    scored_slowdown = min(suspicion.slowdown, MAX_SCORED_SLOWDOWNS[suspicion.resource])
    return Evidence(
        min(evidence.score + seconds * math.log10(scored_slowdown), ACTION_SCORE),
        evidence.suspect_seconds + seconds,
        evidence.log_slowdown_integral + seconds * math.log(suspicion.slowdown),
    )


def is_action_due(resource: Resource, evidence: Evidence) -> bool:
    """A slow reader is only reported: its successor would usually read from the same storage."""
    min_seconds = MIN_CPU_ACTION_SECONDS if resource == "cpu" else 0.0
    if resource == "link" and evidence.mean_slowdown < SEVERE_LINK_SLOWDOWN:
        min_seconds = MIN_LINK_ACTION_SECONDS
    is_measured = evidence.suspect_seconds >= min_seconds
    return evidence.score >= ACTION_SCORE and is_measured and resource != "input"


class StragglerTracker:
    """Safety does not depend on this state. A new coordinator takes it from the last status."""

    def __init__(self, stragglers: Iterable[Straggler] = ()) -> None:
        # By agent ID, so a restarted agent counts as healthy.
        self.penalized = {each.agent_id: each for each in stragglers if each.expiry_time}
        self._reported: dict[tuple[str, Resource], Straggler] = {}
        self._evidence: dict[tuple[str, Resource], Evidence] = {}
        self._penalty_counts = Counter(self.penalized.keys())

    def list_stragglers(self) -> tuple[Straggler, ...]:
        """Return one entry per host, slowest first."""
        by_agent = {each.agent_id: each for each in self._reported.values()} | self.penalized
        return tuple(sorted(by_agent.values(), key=lambda each: -each.slowdown))

    def get_speed_factor(self, agent_id: str) -> float:
        return straggler.speed_factor if (straggler := self.penalized.get(agent_id)) else 1.0

    def clear_evidence(self) -> None:
        """The next generation has another plan, to which slowdowns are relative."""
        self._evidence, self._reported = {}, {}

    def record_suspects(
        self, suspects: Sequence[tuple[Heartbeat, Suspicion]], seconds: float, unix_time: float
    ) -> list[Straggler]:
        """Record `seconds` of training, and return the hosts that are newly reported or penalized.

        Each heartbeat has the description with which the running generation was planned.
        """
        previous, changed = self._evidence, []
        decrease = seconds * SCORE_DECREASE_PER_SECOND
        self._evidence = {
            key: evidence._replace(score=evidence.score - decrease)
            for key, evidence in previous.items()
            if evidence.score > decrease
        }
        for heartbeat, suspicion in suspects:
            agent_id, resource = key = heartbeat.member.agent_id, suspicion.resource
            evidence = add_suspicion(previous.get(key, Evidence()), suspicion, seconds)
            self._evidence[key], slowdown = evidence, evidence.mean_slowdown
            if resource == "cpu" and heartbeat.description:
                slowdown /= heartbeat.description.speed_factor
            straggler = Straggler(
                agent_id=agent_id, name=heartbeat.member.name, resource=resource, slowdown=slowdown
            )
            if is_action_due(resource, evidence):
                del self._evidence[key]
                changed += self._penalize_host(straggler, unix_time)
            elif evidence.score >= REPORT_SCORE and agent_id not in self.penalized:
                changed += [] if key in self._reported else [straggler]
                self._reported[key] = straggler
        self._reported = {
            key: self._reported[key] for key in self._reported.keys() & self._evidence
        }
        return changed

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
