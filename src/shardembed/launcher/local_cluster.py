"""Runs a cluster on one machine: one agent process per host, on the embedded metadata store."""

import contextlib
import os
import re
import secrets
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec import Struct, structs

from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.agent.signals import catch_stop_signals
from shardembed.cluster.agent.startup_status import report_startup_waits, serve_startup_metrics
from shardembed.cluster.agent.state_directory import (
    LOCAL_JOB_ID,
    check_directory_kind,
    create_local_job_id,
    describe_full_disk,
    describe_read_only_disk,
    load_disk_id,
    lock_directory,
    read_identity,
)
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.cluster.common.settings import AgentSettings, Timeouts
from shardembed.cluster.common.size_limits import check_process_memory
from shardembed.config.job import Job
from shardembed.config.snapshot_pins import list_table_sources
from shardembed.data.dense_vectors import expand_dense_vectors
from shardembed.errors import RESUMABLE_EXIT_STATUS, InvalidJobError, RecoverableError
from shardembed.launcher.agent_failures import AgentFailures
from shardembed.launcher.host_process import LocalHost
from shardembed.launcher.local_agent import LaunchRequest
from shardembed.launcher.stop_request import watch_stop_request
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.outages import retry_during_outage
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME, IDENTITY_FILE_NAME
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.status import JobStatus, read_latest_status, write_status
from shardembed.telemetry.tracking import CLOSE_TIMEOUT_SECONDS

METADATA_FILE_NAME = "metadata.sqlite"
POLL_SECONDS = 0.02
STATUS_SECONDS = 0.25
# Agents on a full disk cannot write their status. After this time the launcher checks the disk.
DISK_CHECK_DELAY_SECONDS = 1.0
# After the job has ended, an agent that has not exited in this time is hung.
EXIT_TIMEOUT_SECONDS = 5.0
# A crashed agent is restarted, but not if it has never started this many times in a row.
MAX_START_COUNT_BEFORE_TRAINING = 5


class LocalCluster(Struct, frozen=True, kw_only=True):
    host_count: int
    worker_count: int
    state_directory: Path
    output: str | None = None
    # Puts the hosts in network namespaces with throttled links.
    link_bytes_per_second: float | None = None
    pins_cores: bool = False
    metrics_address: str | None = None
    timeouts: Timeouts = Timeouts()


def list_host_directories(state_directory: Path) -> list[Path]:
    paths = state_directory.glob("host-*")
    return sorted(path for path in paths if re.fullmatch(r"host-\d+", path.name) and path.is_dir())


def read_job_id(state_directory: Path) -> str | None:
    """Return the ID of the job that has run in `state_directory`."""
    for directory in (state_directory, *list_host_directories(state_directory)):
        if identity := read_identity(directory):
            return identity.job_id
    return None


def check_shared_job_id(url: str, state_directory: Path) -> None:
    """Without a commit of its own, a job of an earlier release would continue any with its ID."""
    from shardembed.launcher.job_ids import list_committed_job_ids

    with contextlib.closing(EmbeddedStore(state_directory / METADATA_FILE_NAME)) as store:
        run = JobMetadata(store, LOCAL_JOB_ID).read_state().run
    if not (
        run or list_committed_job_ids(state_directory)
    ) and LOCAL_JOB_ID in list_committed_job_ids(url):
        raise InvalidJobError(
            f"{state_directory} has no commit, and commit.url {url} has a job with its ID "
            f"{LOCAL_JOB_ID!r}. Use a new state directory."
        )


def has_commit(state_directory: Path, job_id: str, url: str) -> bool:
    """The metadata also shows a commit whose storage is absent."""
    from shardembed.launcher.job_ids import list_committed_job_ids

    with contextlib.closing(EmbeddedStore(state_directory / METADATA_FILE_NAME)) as store:
        if JobMetadata(store, job_id).read_state().head:
            return True
    has_files = any(state_directory.glob(f"host-*/{COMMIT_DIRECTORY_NAME}/*"))
    return has_files or job_id in list_committed_job_ids(url)


def acquire_job_id(
    job: Job,
    state_directory: Path,
    stack: contextlib.ExitStack,
    cores: Sequence[int] = (),
    output: str | None = None,
) -> tuple[str, tuple[int, str] | None]:
    """Return the job ID, reserved until `stack` closes, and the run's token at `commit.url`."""
    job_id, run_token = read_job_id(state_directory), None
    if job_id is None and list_host_directories(state_directory):
        from shardembed.launcher.job_ids import list_committed_job_ids

        job_id = min(list_committed_job_ids(state_directory), default=None)
    if url := job.commit.url:
        from shardembed.launcher.job_ids import JobLease, choose_job_id, list_committed_job_ids

        if job_id == LOCAL_JOB_ID:
            check_shared_job_id(url, state_directory)
        elif job_id and not has_commit(state_directory, job_id, url):
            # A launch that was refused or interrupted must not hide the commit of this job.
            chosen_id = choose_job_id(job, url, cores, output)
            if chosen_id in list_committed_job_ids(url):
                for directory in (*list_host_directories(state_directory), state_directory):
                    (directory / IDENTITY_FILE_NAME).unlink(missing_ok=True)
                job_id = chosen_id
        job_id = job_id or choose_job_id(job, url, cores, output)
        run_token = stack.enter_context(JobLease(url, job_id, state_directory).acquire_lease())
    job_id = job_id or create_local_job_id()
    load_disk_id(state_directory, job_id)
    return job_id, run_token


def read_resumed_head(job: Job, job_id: str, state_directory: Path) -> CommitHead | None:
    """Return the head at `commit.url`, unless the hosts have files. They learn it only later."""
    if not job.commit.url or any(state_directory.glob(f"host-*/{COMMIT_DIRECTORY_NAME}/*")):
        return None
    from shardembed.checkpoint.object_store import open_store
    from shardembed.checkpoint.reader import find_head

    return find_head([open_store(job.commit.url)], job_id)


def assign_cores(cluster: LocalCluster) -> list[tuple[int, ...]]:
    cores, count = sorted(os.sched_getaffinity(0)), cluster.worker_count
    if not cluster.pins_cores:
        return [()] * cluster.host_count
    if cluster.host_count * count > len(cores):
        raise InvalidJobError(
            f"--pin-cores needs {cluster.host_count * count} cores for {cluster.host_count} hosts "
            f"of {count} workers, but this process may use only {len(cores)}."
        )
    return [tuple(cores[i * count : (i + 1) * count]) for i in range(cluster.host_count)]


def create_hosts(
    job: Job,
    job_id: str,
    run_token: tuple[int, str] | None,
    cluster: LocalCluster,
    stack: contextlib.ExitStack,
) -> list[LocalHost]:
    """The directories of an earlier, larger cluster get agents that only serve their files."""
    state_directory = cluster.state_directory.absolute()
    names = [f"host-{index}" for index in range(cluster.host_count)]
    names += [p.name for p in list_host_directories(state_directory) if p.name not in names]
    networks: list[tuple[str, Sequence[str]]] = [("127.0.0.1", ())] * len(names)
    if cluster.link_bytes_per_second:
        from shardembed.launcher.namespaces import create_test_hosts

        namespaces = create_test_hosts(len(names), 8 * cluster.link_bytes_per_second)
        networks = [(host.address, host.command_prefix) for host in stack.enter_context(namespaces)]
    cores, token = assign_cores(cluster), secrets.token_hex(16)
    hosts = []
    for index, (name, (address, command_prefix)) in enumerate(zip(names, networks, strict=True)):
        is_training = index < cluster.host_count
        settings = AgentSettings(
            job_id=job_id,
            run_token=run_token,
            name=name,
            address=f"{address}:0",
            state_directory=str(state_directory / name),
            worker_count=cluster.worker_count if is_training else 0,
            min_host_count=cluster.host_count,
            output=cluster.output,
            token=token,
            timeouts=cluster.timeouts,
            local_agent_count=len(names),
            link_bytes_per_second=cluster.link_bytes_per_second,
        )
        metadata_path = str(state_directory / METADATA_FILE_NAME)
        request = LaunchRequest(job, settings, metadata_path, cores[index] if is_training else ())
        hosts.append(LocalHost(request, command_prefix))
        stack.callback(hosts[-1].kill_agent)
    return hosts


class Launcher:
    """Restarts agents that die. Everything else is the agents' own recovery."""

    def __init__(
        self,
        cluster: LocalCluster,
        hosts: list[LocalHost],
        metadata: JobMetadata,
        on_status: Callable[[JobStatus], None],
        shared_head: CommitHead | None = None,
    ) -> None:
        """`shared_head` is that of `commit.url`, if the state directory has no commit."""
        self._shared_head = shared_head
        self._cluster = cluster
        self._hosts = hosts
        self._metadata = metadata
        self._on_status = on_status
        self._launch_time = time.time()
        self._status_time = 0.0
        self._writable_time = time.monotonic()
        self._failures = AgentFailures(cluster.timeouts.wait_seconds, time.monotonic())
        self._has_trained = False
        self._is_stopping = False
        self._stop_outcome = Outcome(
            exit_status=RESUMABLE_EXIT_STATUS, message="Interrupted before training began."
        )
        self.status = JobStatus(job_id=metadata.job_id, time=0.0, waiting_for="agents to start")
        self._agent_status = self.status

    def run(self, stop_requested: threading.Event) -> Outcome:
        self._write_status(structs.replace(self.status, time=self._launch_time))
        outcome = self._supervise_hosts(stop_requested)
        status = structs.replace(
            self.status, time=time.time(), phase=outcome.phase, waiting_for=outcome.message
        )
        if (
            (head := self._shared_head)
            and status.phase == "stopped"
            and status.committed_step is None
        ):
            status = structs.replace(
                status,
                step=head.step,
                committed_step=head.step,
                commit_time=head.time,
                model_digest=head.model_digest,
            )
        self._write_status(status)
        self._on_status(status)
        return outcome

    def _write_status(self, status: JobStatus) -> None:
        """Describe the job while no agent runs."""
        with contextlib.suppress(OSError):  # The disk may be full.
            write_status(self._cluster.state_directory, status)

    def _supervise_hosts(self, stop_requested: threading.Event) -> Outcome:
        for host in self._hosts:
            host.start_agent()
        while True:
            time.sleep(POLL_SECONDS)
            if stop_requested.is_set() and not self._is_stopping:
                self._is_stopping = True
                for host in self._hosts:
                    if host.process:
                        host.process.terminate()
            for host in self._hosts:
                if outcome := self._supervise_host(host):
                    if outcome.is_job_ended:
                        self._wait_for_agents()
                    self._update_status()
                    return outcome
            if self._is_stopping and not any(host.process for host in self._hosts):
                return self._stop_outcome
            if time.monotonic() - self._status_time >= STATUS_SECONDS:
                self._update_status()
                # On a full disk, the commit that a signal requests cannot succeed.
                timeouts = self._cluster.timeouts
                timeout = timeouts.host_seconds if self._is_stopping else timeouts.wait_seconds
                if self._status_time - self._writable_time > timeout:
                    message = (
                        f"Gave up after {timeout:g} s of waiting for {self.status.waiting_for}."
                    )
                    return Outcome(exit_status=RESUMABLE_EXIT_STATUS, message=message)
                is_restarting = not self._is_stopping and not all(h.process for h in self._hosts)
                if outcome := self._failures.find_outcome(is_restarting, self._status_time):
                    return outcome

    def is_healthy(self) -> bool:
        """Only a coordinator advances the time of a status. Agents relay it within a timeout."""
        return time.time() - self.status.time < 2 * self._cluster.timeouts.host_seconds

    def _supervise_host(self, host: LocalHost) -> Outcome | None:
        """Return the outcome of the run if the agent of `host` has determined it."""
        if host.process is None:
            if not self._is_stopping and time.monotonic() >= host.restart_time:
                host.start_agent()
            return None
        if host.process.poll() is None:
            return None
        outcome = host.collect_outcome()
        if outcome and outcome.is_job_ended:
            return outcome
        if outcome and outcome.summary:  # The agent left after a signal.
            self._stop_outcome = outcome
        elif not self._has_trained and not self._is_stopping:
            if outcome:
                return outcome
            if host.start_count >= MAX_START_COUNT_BEFORE_TRAINING:
                message = f"Signals ended the agent of {host.name} {host.start_count} times."
                return Outcome(exit_status=1, message=message, is_job_ended=False)
        if not self._is_stopping:
            self._update_status()
            if self._has_trained and self._stop_outcome.summary is None:
                message = "Interrupted while the agents were restarting."
                self._stop_outcome = structs.replace(self._stop_outcome, message=message)
            self._failures.record_exit(host.name, None if outcome and outcome.summary else outcome)
            self._status_time = 0.0  # The timeout is checked before the restart.
        with contextlib.suppress(RecoverableError):  # Otherwise its lease expires.
            self._metadata.remove_member(host.name)
        return None

    def _wait_for_agents(self) -> None:
        """With `[tracking]`, the coordinator stores the outcome before it exits."""
        exit_deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
        self._update_status()
        for host in self._hosts:
            is_tracking = host.has_tracking and host.name == self.status.coordinator
            deadline = exit_deadline + CLOSE_TIMEOUT_SECONDS * is_tracking
            # An agent that was restarted after the job ended would wait for the next run.
            if host.process and (host.start_count == 1 or is_tracking):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    host.process.wait(max(0.0, deadline - time.monotonic()))
        for host in self._hosts:  # A later status of theirs would hide the launcher's last one.
            host.kill_agent()

    def _read_agent_status(self) -> JobStatus | None:
        """An agent that restarts as the job ends has a later status, which describes no run."""
        statuses = (read_latest_status([host.directory]) for host in self._hosts)
        ended = [s for s in statuses if s and s.has_ended and s.time >= self._launch_time]
        if ended:
            return max(ended, key=lambda status: (len(status.evaluations), status.time))
        return read_latest_status(host.directory for host in self._hosts)

    def _update_status(self) -> None:
        self._status_time = time.monotonic()
        status = self._read_agent_status()
        if status and status.time >= self._launch_time:
            self._agent_status = status
            self._has_trained |= status.phase not in ("waiting", "planning", "restoring")
        status, directory, reason = self._agent_status, self._cluster.state_directory, None
        running_names = {host.name for host in self._hosts if host.process}
        self._failures.record_status(status, running_names, self._status_time)
        if time.time() - status.time > DISK_CHECK_DELAY_SECONDS:
            reason = describe_full_disk(directory) or describe_read_only_disk(directory)
        if reason is None:
            self._writable_time = self._status_time
            reason = self._failures.describe_wait(self._status_time)
            if reason and status.phase == "waiting" and status.waiting_for:
                reason = f"{status.waiting_for}, after {reason}"
        if reason:
            status = structs.replace(
                status,
                phase="waiting",
                waiting_for=reason,
                samples_per_second=0.0,
                remaining_seconds=None,
            )
            self._write_status(structs.replace(status, time=time.time()))
        self.status = status
        self._on_status(status)


def store_launch_end(directory: Path, message: str) -> None:
    """Replace the status of a run that has ended while it waited to start its agents."""
    with contextlib.suppress(OSError):
        if (status := read_latest_status([directory])) and status.phase == "waiting":
            status = structs.replace(status, time=time.time(), phase="stopped", waiting_for=message)
            write_status(directory, status)


def run_local_cluster(
    job: Job, cluster: LocalCluster, on_status: Callable[[JobStatus], None] = lambda _: None
) -> Outcome:
    """Train `job`, or resume it from the state directory on any number of hosts."""
    if cluster.host_count < 1 or cluster.worker_count < 1:
        raise InvalidJobError(
            f"hosts ({cluster.host_count}) and workers_per_host ({cluster.worker_count}) must be "
            "at least 1."
        )
    check_process_memory(cluster.host_count, cluster.worker_count)
    with contextlib.ExitStack() as stack:
        stop_requested = stack.enter_context(catch_stop_signals())
        stack.enter_context(lock_directory(cluster.state_directory))
        check_directory_kind(cluster.state_directory, is_of_agent=False)
        if reason := describe_full_disk(cluster.state_directory):
            raise RecoverableError(f"The job needs {reason}.")
        stack.enter_context(watch_stop_request(cluster.state_directory, stop_requested))

        def report_wait(reason: str) -> None:
            on_status(JobStatus(job_id="", time=0.0, waiting_for=reason))
            store_wait(reason)

        retry_arguments = (cluster.timeouts.wait_seconds, report_wait, stop_requested)
        directory = cluster.state_directory
        initial_job_id = read_job_id(directory) or ""
        try:
            with (
                serve_startup_metrics(cluster.metrics_address, initial_job_id),
                report_startup_waits(directory, None, contextlib.nullcontext()) as store_wait,
            ):
                if not list_table_sources(job):  # The agents expand it in their snapshot.
                    job = retry_during_outage(lambda: expand_dense_vectors(job), *retry_arguments)
                job_id, run_token = retry_during_outage(
                    lambda: acquire_job_id(
                        job, directory, stack, assign_cores(cluster)[0], cluster.output
                    ),
                    *retry_arguments,
                )
                shared_head = retry_during_outage(
                    lambda: read_resumed_head(job, job_id, directory), *retry_arguments
                )
        except RecoverableError as error:
            store_launch_end(directory, str(error))
            raise
        store = EmbeddedStore(cluster.state_directory / METADATA_FILE_NAME)
        metadata = JobMetadata(stack.enter_context(contextlib.closing(store)), job_id)
        metadata.clear_requests()
        hosts = create_hosts(job, job_id, run_token, cluster, stack)
        launcher = Launcher(cluster, hosts, metadata, on_status, shared_head)
        if cluster.metrics_address:
            from shardembed.telemetry.monitoring import MonitoringServer

            server = MonitoringServer(
                cluster.metrics_address, lambda: launcher.status, launcher.is_healthy
            )
            stack.callback(server.close)
        return launcher.run(stop_requested)
