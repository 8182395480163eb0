"""Builds the status of a job from the coordinator's state."""

import heapq
import time
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.generation.generation_monitor import GenerationMonitor
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.redundancy.policy import LossTolerance
from shardembed.replication.events import STORAGE_TIMEOUT_COUNT
from shardembed.telemetry.dynamic_tables import select_fullest_tables
from shardembed.telemetry.resource_usage import Straggler
from shardembed.telemetry.status import HostStatus, JobStatus, StepTimes

MAX_SHARED_HOST_COUNT = MAX_SHARED_TABLE_COUNT = 16


def name_blocked_member(waiting_for: str, members: Iterable[Heartbeat]) -> str:
    """A generation that needs a member with a blocked disk continues until the progress timeout."""
    reasons = (
        f"{beat.member.name}: {beat.waiting_for}"
        for beat in members
        if beat.fingerprint is None and beat.waiting_for
    )
    return "; ".join(filter(None, [waiting_for, next(reasons, "")]))


def measure_connected_tolerance(
    host: Host, head: CommitHead, connected: Sequence[Heartbeat]
) -> LossTolerance | None:
    """Count the pieces of which the latest checks of their hosts have found no defect."""
    domains = {beat.member.address: beat.member.failure_domain for beat in connected}
    timeout = STORAGE_TIMEOUT_COUNT * host.timeouts.host_seconds
    readable = [
        b for b in connected if not b.is_disk_unreadable and b.disk_blocked_seconds < timeout
    ]
    instance_ids = {beat.member.address: beat.member.agent_id for beat in readable}
    unverified = frozenset(
        (b.member.address, name) for b in readable for name in b.unverified_pieces
    )
    tracker = host.checkpointer.tolerance_tracker
    return tracker.measure_tolerance(head, domains, instance_ids, unverified)


def build_job_status(
    host: Host,
    connected: Sequence[Heartbeat],
    monitor: GenerationMonitor | None,
    state: GenerationState | None,
    head: CommitHead | None,
    waiting_for: str,
    stragglers: tuple[Straggler, ...],
    exclusion_reasons: Mapping[str, str],
) -> JobStatus:
    """`monitor` has the running generation. `state` is of the latest one, running or not."""
    generation = state.generation if state else None
    agent_ids = monitor.driver.agent_ids if monitor else ()
    indices = {agent_id: index for index, agent_id in enumerate(agent_ids)}
    hosts = [
        HostStatus(
            name=heartbeat.member.name,
            address=heartbeat.member.address,
            host_index=indices.get(heartbeat.member.agent_id),
            worker_count=heartbeat.worker_count,
            times=heartbeat.times if heartbeat.member.agent_id in indices else StepTimes(),
            waiting_for=exclusion_reasons.get(heartbeat.member.agent_id, heartbeat.waiting_for),
            failure_domain=heartbeat.member.failure_domain,
        )
        for heartbeat in connected
    ]
    training = [
        heartbeat
        for heartbeat in connected
        if monitor and heartbeat.progress and heartbeat.generation == generation
    ]
    latest = max(training, key=lambda h: h.progress.step if h.progress else 0, default=None)
    progress = latest.progress if latest else None
    step = progress.step if progress else head.step if head else 0
    step_count = host.prepared.step_count if host.prepared else 0
    step_seconds = latest.times.step_seconds if latest else 0.0
    if monitor and monitor.state.is_waiting_for_store and not waiting_for:
        waiting_for = "the metadata store"
    members = (beat for beat in connected if beat.member.agent_id in indices)
    waiting_for = name_blocked_member(waiting_for, members)
    request = monitor.driver.request if monitor else None
    evaluations = [heartbeat.evaluations for heartbeat in connected if heartbeat.evaluations]
    return JobStatus(
        job_id=host.settings.job_id,
        run_id=host.checkpointer.run.run_id if host.checkpointer.run else "",
        time=time.time(),
        phase=monitor.state.phase if monitor else "waiting",
        waiting_for=waiting_for,
        coordinator=host.member.name,
        generation=generation.number if generation else 0,
        host_count=len(indices),
        spare_count=sum(status.host_index is None for status in hosts),
        step=step,
        step_count=step_count,
        sample_count=progress.sample_count if progress else head.sample_count if head else 0,
        train_loss=progress.train_loss if progress else None,
        samples_per_second=latest.samples_per_second if latest else 0.0,
        remaining_seconds=max(0, step_count - step) * step_seconds if step_seconds else None,
        deadline_time=host.deadline_time,
        committed_step=head.step if head else None,
        commit_time=head.time if head else None,
        model_digest=head.model_digest if head else None,
        loss_tolerance=measure_connected_tolerance(host, head, connected) if head else None,
        recovery_count=generation.recovery_count if generation else 0,
        recovery_reason=request.pause_reason if request and request.is_recovery else "",
        evaluations=max(evaluations, key=lambda events: events[-1].time, default=()),
        dynamic_tables=state.reported_tables if state and state.reported_head == head else {},
        slow_hosts=tuple(each.name for each in stragglers if each.is_degraded),
        stragglers=stragglers,
        hosts=tuple(hosts),
    )


def shorten_status(status: JobStatus) -> JobStatus:
    """Keep only the busiest hosts and fullest tables, so that a heartbeat reply is bounded."""
    if len(status.dynamic_tables) > MAX_SHARED_TABLE_COUNT:
        tables = select_fullest_tables(status.dynamic_tables, MAX_SHARED_TABLE_COUNT)
        status = msgspec.structs.replace(status, dynamic_tables=tables)
    if len(status.hosts) <= MAX_SHARED_HOST_COUNT:
        return status
    hosts = heapq.nlargest(MAX_SHARED_HOST_COUNT, status.hosts, lambda h: h.times.own_seconds)
    slow_hosts = status.slow_hosts[:MAX_SHARED_HOST_COUNT]
    return msgspec.structs.replace(
        status,
        hosts=tuple(hosts),
        slow_hosts=slow_hosts,
        stragglers=status.stragglers[:MAX_SHARED_HOST_COUNT],
    )
