"""Runs one host of a job. This module is light, so that the workers start first."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from shardembed.cluster.agent.signals import catch_stop_signals
from shardembed.cluster.agent.state_directory import (
    check_directory_kind,
    load_disk_id,
    lock_directory,
)
from shardembed.cluster.agent.worker_launcher import WorkerLauncher
from shardembed.cluster.common.heap_memory import limit_malloc_arenas
from shardembed.cluster.common.settings import AgentSettings
from shardembed.cluster.common.size_limits import check_min_host_count, check_process_memory
from shardembed.config.job import Job
from shardembed.errors import ShardembedError
from shardembed.faults import FAULT_HANDLER_VARIABLE, load_environment_handlers
from shardembed.metadata.store import MetadataStore
from shardembed.system.garbage_collection import defer_garbage_collection
from shardembed.system.linux import raise_open_file_limit
from shardembed.telemetry.events import (
    AgentStartedEvent,
    AgentStoppedEvent,
    EventLog,
    FaultHandlerLoadedEvent,
    JobFinishedEvent,
)
from shardembed.telemetry.outcome import Outcome, build_error_outcome
from shardembed.telemetry.status import JobStatus


def run_agent(
    job: Job,
    settings: AgentSettings,
    open_store: Callable[[], MetadataStore],
    on_status: Callable[[JobStatus], None] = lambda _: None,
    expands_job: bool = False,
) -> Outcome:
    """Take part in `job` until it ends, or until this host leaves or is refused.

    Set `expands_job` unless `job` is a result of `expand_dense_vectors`.
    """
    check_min_host_count(settings.min_host_count)
    check_process_memory(1, settings.worker_count)
    limit_malloc_arenas()
    directory = Path(settings.state_directory)
    raise_open_file_limit()
    with contextlib.ExitStack() as stack:
        leave_requested = stack.enter_context(catch_stop_signals())
        stack.enter_context(lock_directory(directory))
        check_directory_kind(directory, is_of_agent=True)
        disk_id = load_disk_id(directory, settings.job_id)
        events = EventLog(directory)
        stack.callback(events.flush, settings.timeouts.progress_seconds)
        events.append(AgentStartedEvent(pid=os.getpid()))
        if load_environment_handlers():
            events.append(FaultHandlerLoadedEvent(handler=os.environ[FAULT_HANDLER_VARIABLE]))
        try:
            launcher = None
            if settings.worker_count:
                launcher = WorkerLauncher(job, settings, events, expands_job)
                stack.callback(launcher.close)

            with defer_garbage_collection():
                from shardembed.cluster.agent.cached_files import verify_before_exit
                from shardembed.cluster.agent.supervisor import Supervisor
                from shardembed.cluster.common.host import Host
                from shardembed.cluster.common.job_metadata import JobMetadata

            store = stack.enter_context(contextlib.closing(open_store()))
            metadata = JobMetadata(store, settings.job_id)
            host = stack.enter_context(contextlib.closing(Host(job, settings, disk_id, events)))
            supervisor = Supervisor(host, launcher, metadata, leave_requested, on_status)
            if settings.metrics_address:
                from shardembed.telemetry.monitoring import MonitoringServer

                address = settings.metrics_address
                stack.callback(
                    MonitoringServer(address, supervisor.get_status, supervisor.is_healthy).close
                )
            outcome = supervisor.run()
            if leave_requested.is_set() and not settings.local_agent_count:  # The disk may be lost.
                verify_before_exit(host, supervisor.list_peer_addresses())
        except ShardembedError as error:
            outcome = build_error_outcome(error, is_job_ended=False)
        if outcome.exit_status == 0 and outcome.summary:
            events.append(JobFinishedEvent(summary=outcome.summary.build_document()))
        else:
            events.append(
                AgentStoppedEvent(exit_status=outcome.exit_status, message=outcome.message)
            )
        return outcome
