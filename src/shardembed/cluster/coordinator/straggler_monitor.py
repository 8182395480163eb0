"""Passes the reports of a running generation to the detection of stragglers."""

import time

from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.generation_monitor import GenerationMonitor
from shardembed.cluster.coordinator.straggler_detection import HostLoad, find_suspects
from shardembed.cluster.coordinator.straggler_tracker import StragglerTracker
from shardembed.planner.cost.estimate import HostEstimate
from shardembed.telemetry.events import EventLog, StragglerFoundEvent

CHECK_INTERVAL_SECONDS = 0.5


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
    )


class StragglerMonitor:
    def __init__(self, tracker: StragglerTracker, events: EventLog) -> None:
        self._tracker, self._events = tracker, events
        self._check_time = 0.0

    def check_generation(self, monitor: GenerationMonitor | None, now: float) -> None:
        if monitor is None or monitor.state.phase != "training":
            self._tracker.clear_evidence()
            return
        if (seconds := now - self._check_time) < CHECK_INTERVAL_SECONDS:
            return
        self._check_time = now
        heartbeats, members = monitor.get_heartbeats(), monitor.driver.request.members
        if sum(beat.progress is not None for beat in heartbeats) < len(members):
            return
        assert monitor.state.estimate
        loads = list(map(build_host_load, heartbeats, monitor.state.estimate.hosts))
        suspects = [(members[index], each) for index, each in find_suspects(loads).items()]
        seconds = min(seconds, 2 * CHECK_INTERVAL_SECONDS)
        for straggler in self._tracker.record_suspects(suspects, seconds, time.time()):
            if straggler.is_degraded:
                event = StragglerFoundEvent(
                    name=straggler.name,
                    resource=straggler.resource,
                    slowdown=straggler.slowdown,
                    expiry_time=straggler.expiry_time,
                )
                self._events.append(event)
