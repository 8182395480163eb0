"""Passes the reports of a running generation to the detection of stragglers and to its review."""

import math
import time
from collections.abc import Sequence
from statistics import median_low

from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.generation.generation_monitor import GenerationMonitor
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.stragglers.straggler_detection import (
    HostLoad,
    measure_slowdowns,
)
from shardembed.cluster.coordinator.stragglers.straggler_tracker import (
    ChangeConditions,
    StragglerTracker,
)
from shardembed.config.host_grid import HostGrid
from shardembed.planner.cluster import HostDescription
from shardembed.planner.cost.estimate import HostEstimate
from shardembed.redundancy.slow_receivers import MAX_RECEIVED_FACTOR
from shardembed.telemetry.events import EventLog, StragglerFoundEvent
from shardembed.telemetry.resource_usage import Straggler
from shardembed.training.balancing.load_control import MAX_DECREASE_FRACTION

CHECK_INTERVAL_SECONDS = 0.5
# One long step is evidence for at most this time, unless the previous step was long too.
MAX_EVIDENCE_SECONDS = 1.0
# A change of members takes this time and a commit. It then takes these steps, or as long as the
# running generation took from its restore to the end of its first step.
CHANGE_SECONDS, CHANGE_STEP_COUNT = 5.0, 4
# The changed rows are committed, loaded by the new member, and copied to restore their redundancy.
CHANGED_ROW_TRANSFER_COUNT = 3
# The stripes of fewer changed bytes per host delay no step.
MIN_REBALANCED_COMMIT_BYTES = 2**25
MIN_SAMPLE_FACTOR = 1 - MAX_DECREASE_FRACTION


def build_host_loads(
    heartbeats: Sequence[Heartbeat],
    descriptions: Sequence[HostDescription],
    estimates: Sequence[HostEstimate],
) -> list[HostLoad]:
    """`descriptions` are those with which the running generation was planned."""
    lookup_ratios = [
        estimate.lookup_count and beat.lookups_per_step / estimate.lookup_count
        for beat, estimate in zip(heartbeats, estimates, strict=True)
    ]
    median_ratio = median_low([*filter(None, lookup_ratios)] or [1.0])
    loads = []
    for beat, description, estimate, lookup_ratio in zip(
        heartbeats, descriptions, estimates, lookup_ratios, strict=True
    ):
        core_count = description.core_count or beat.worker_count
        parallel_count = min(beat.worker_count, core_count)
        load = HostLoad(
            usage=beat.usage,
            embedding_seconds=estimate.embedding_seconds / parallel_count,
            dense_seconds=estimate.dense_seconds / parallel_count,
            speed_factor=description.speed_factor,
            sample_factor=max(lookup_ratio / median_ratio, MIN_SAMPLE_FACTOR)
            if lookup_ratio
            else 1,
            worker_count=beat.worker_count,
            core_count=core_count,
            read_fraction=beat.times.read_seconds / (beat.times.step_seconds or 1.0),
            commit_fraction=beat.times.commit_seconds / (beat.times.step_seconds or 1.0),
            is_committing=beat.is_commit_running,
        )
        loads.append(load)
    return loads


def may_omit_receivers(heartbeats: Sequence[Heartbeat], estimates: Sequence[HostEstimate]) -> bool:
    """Return whether the next commit is large, and each disk has space for additional stripes."""
    if median_low(beat.unconfirmed_bytes for beat in heartbeats) < MIN_REBALANCED_COMMIT_BYTES:
        return False
    limits = [beat.description.disk_bytes if beat.description else None for beat in heartbeats]
    return all(
        limit is None or MAX_RECEIVED_FACTOR * estimate.disk_bytes <= limit
        for limit, estimate in zip(limits, estimates, strict=True)
    )


class StragglerMonitor:
    def __init__(self, tracker: StragglerTracker, events: EventLog) -> None:
        self._tracker, self._events = tracker, events
        self._check_time = -math.inf
        self._evidence_time: float | None = None
        self._previous_seconds = 0.0
        self._step = 0
        self._restore_time: float | None = None  # Until the generation's first step has ended.
        self._start_seconds = 0.0

    def check_generation(
        self,
        monitor: GenerationMonitor | None,
        spares: Sequence[tuple[MemberRecord, float]],
        now: float,
    ) -> None:
        if monitor is None or monitor.state.phase != "training":
            self._step, self._evidence_time = 0, None
            if monitor is None or monitor.state.phase != "restoring":
                self._restore_time = None
            elif self._restore_time is None:
                self._restore_time = now
                self._tracker.update_receiver_slowdowns(())  # The plan may need more disk space.
            return
        if now - self._check_time < CHECK_INTERVAL_SECONDS:
            return
        self._check_time = now
        heartbeats, agent_ids = monitor.get_heartbeats(), monitor.driver.agent_ids
        steps = [beat.progress.step for beat in heartbeats if beat.progress]
        if len(steps) < len(agent_ids):
            return
        has_advanced = min(steps) > max(self._step, monitor.state.start_step)
        self._step = min(steps)
        planning, estimate = monitor.planning, monitor.state.estimate
        if has_advanced:
            if self._restore_time is not None:
                self._start_seconds, self._restore_time = now - self._restore_time, None
            speed_factors = [*map(self._tracker.get_speed_factor, agent_ids)]
            mean_speeds = [*map(self._tracker.get_mean_speed, agent_ids)]
            planning.review_steps(heartbeats, speed_factors, mean_speeds)
        assert estimate
        loads = build_host_loads(heartbeats, planning.get_descriptions(), estimate.hosts)
        plan = planning.get_plan()
        if any(table.route == "grid" for table in plan.embedding_tables):
            for index in (*HostGrid(len(loads)).get_incomplete_row_hosts(), *plan.excluded_relays):
                loads[index] = loads[index]._replace(is_in_incomplete_row=True)
        measurements = measure_slowdowns(loads)
        if not has_advanced:
            # While hosts wait, their loads show nothing. But they may be waiting for a disk.
            measurements = [m for m in measurements if m.resource == "disk" and m.is_suspect]
        if not (has_advanced or measurements):
            return
        members = [beat.member for beat in heartbeats]
        seconds = self._measure_evidence_seconds(now)
        self._report_stragglers(self._tracker.record_measurements(members, measurements, seconds))
        is_allowed = may_omit_receivers(heartbeats, estimate.hosts)
        self._tracker.update_receiver_slowdowns(heartbeats if is_allowed else ())
        step_seconds = max(beat.times.step_seconds for beat in heartbeats)
        conditions = ChangeConditions(
            spares,
            self._predict_pause(monitor.state, heartbeats),
            (planning.get_step_count() - self._step) * step_seconds,
        )
        self._report_stragglers(self._tracker.penalize_hosts(members, conditions, time.time()))

    def _predict_pause(self, state: GenerationState, heartbeats: Sequence[Heartbeat]) -> float:
        """Return the training time that a change of members would cost now."""
        assert state.estimate
        start_seconds = max(CHANGE_STEP_COUNT * state.estimate.step_seconds, self._start_seconds)
        changed_bytes = median_low(beat.unconfirmed_bytes for beat in heartbeats)
        commit_seconds = changed_bytes / (state.link_bytes_per_second or math.inf)
        transfer_seconds = state.transfer_seconds + CHANGED_ROW_TRANSFER_COUNT * commit_seconds
        return CHANGE_SECONDS + start_seconds + transfer_seconds

    def _measure_evidence_seconds(self, now: float) -> float:
        elapsed_seconds = CHECK_INTERVAL_SECONDS
        if self._evidence_time is not None:
            elapsed_seconds = now - self._evidence_time
        seconds = min(elapsed_seconds, max(self._previous_seconds, MAX_EVIDENCE_SECONDS))
        self._evidence_time, self._previous_seconds = now, elapsed_seconds
        return seconds

    def _report_stragglers(self, stragglers: Sequence[Straggler]) -> None:
        for straggler in stragglers:
            if straggler.is_degraded:
                event = StragglerFoundEvent(
                    name=straggler.name,
                    resource=straggler.resource,
                    slowdown=straggler.slowdown,
                    expiry_time=straggler.expiry_time,
                )
                self._events.append(event)
