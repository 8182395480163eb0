"""Passes the reports of a running generation to the detection of stragglers and to its review."""

import math
import time
from collections.abc import Sequence

from msgspec.structs import replace

from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.generation_monitor import GenerationMonitor
from shardembed.cluster.coordinator.straggler_detection import HostLoad, Suspicion, find_suspects
from shardembed.cluster.coordinator.straggler_tracker import StragglerTracker
from shardembed.config.host_grid import HostGrid
from shardembed.planner.cost.estimate import HostEstimate
from shardembed.telemetry.events import EventLog, StragglerFoundEvent

CHECK_INTERVAL_SECONDS = 0.5
# One long step is evidence for at most this time, unless the previous step was long too.
MAX_EVIDENCE_SECONDS = 1.0


def build_host_load(heartbeat: Heartbeat, estimate: HostEstimate) -> HostLoad:
    assert heartbeat.description
    worker_count, times = heartbeat.worker_count, heartbeat.times
    core_count = heartbeat.description.core_count or worker_count
    return HostLoad(
        usage=heartbeat.usage,
        embedding_seconds=estimate.embedding_seconds / min(worker_count, core_count),
        dense_seconds=estimate.dense_seconds / min(worker_count, core_count),
        worker_count=worker_count,
        core_count=core_count,
        read_fraction=times.read_seconds / (times.step_seconds or 1.0),
        is_committing=heartbeat.is_commit_running,
    )


class StragglerMonitor:
    def __init__(self, tracker: StragglerTracker, events: EventLog) -> None:
        self._tracker, self._events = tracker, events
        self._check_time = -math.inf
        self._evidence_time: float | None = None
        self._previous_seconds = 0.0
        self._step = 0

    def check_generation(self, monitor: GenerationMonitor | None, now: float) -> None:
        if monitor is None or monitor.state.phase != "training":
            self._tracker.clear_evidence()
            self._step, self._evidence_time = 0, None
            return
        if now - self._check_time < CHECK_INTERVAL_SECONDS:
            return
        self._check_time = now
        heartbeats = monitor.get_heartbeats()
        steps = [beat.progress.step for beat in heartbeats if beat.progress]
        if len(steps) < len(monitor.driver.agent_ids):
            return
        has_advanced = min(steps) > max(self._step, monitor.state.start_step)
        self._step = min(steps)
        if has_advanced:
            agent_ids = monitor.driver.agent_ids
            monitor.planning.review_steps(
                heartbeats, [*map(self._tracker.get_speed_factor, agent_ids)]
            )
        assert monitor.state.estimate
        loads = [*map(build_host_load, heartbeats, monitor.state.estimate.hosts)]
        if any(table.route == "grid" for table in monitor.planning.get_plan().embedding_tables):
            for index in HostGrid(len(loads)).get_incomplete_row_hosts():
                loads[index] = loads[index]._replace(is_in_incomplete_row=True)
        suspects = find_suspects(loads)
        if not has_advanced:
            # While hosts wait, their loads show nothing. But they may be waiting for a disk.
            suspects = {index: each for index, each in suspects.items() if each.resource == "disk"}
        if has_advanced or suspects:
            descriptions = monitor.planning.get_descriptions()
            members = [replace(heartbeats[i], description=descriptions[i]) for i in suspects]
            self._record_suspects(list(zip(members, suspects.values(), strict=True)), now)

    def _record_suspects(self, suspects: Sequence[tuple[Heartbeat, Suspicion]], now: float) -> None:
        elapsed_seconds = CHECK_INTERVAL_SECONDS
        if self._evidence_time is not None:
            elapsed_seconds = now - self._evidence_time
        seconds = min(elapsed_seconds, max(self._previous_seconds, MAX_EVIDENCE_SECONDS))
        self._evidence_time, self._previous_seconds = now, elapsed_seconds
        for straggler in self._tracker.record_suspects(suspects, seconds, time.time()):
            if straggler.is_degraded:
                event = StragglerFoundEvent(
                    name=straggler.name,
                    resource=straggler.resource,
                    slowdown=straggler.slowdown,
                    expiry_time=straggler.expiry_time,
                )
                self._events.append(event)
