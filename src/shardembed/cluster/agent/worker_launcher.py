"""Starts the worker template, and sends it the job once the input's schema has completed that."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from pathlib import Path

from shardembed.cluster.common.prefaulting import start_prefaulting
from shardembed.cluster.common.settings import AgentSettings
from shardembed.cluster.common.workers import Workers
from shardembed.config.job import Job
from shardembed.config.snapshot_pins import list_table_sources
from shardembed.errors import AbortedError
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import EventLog

# The agent's imports wait this long for the first attempt, which they would slow down.
MAX_LAUNCH_WAIT_SECONDS = 2.0

# Takes a job and a progress callback, like `expand_dense_vectors`.
JobExpander = Callable[[Job, Callable[[], None]], Job]


class WorkerLauncher:
    """The agent joins the job meanwhile, so an input outage does not prevent a hand-over."""

    def __init__(
        self, job: Job, settings: AgentSettings, events: EventLog, expands_job: bool
    ) -> None:
        self._job = job
        self._settings = settings
        self._events = events
        self._expand_job: JobExpander = lambda job, _: job
        self._on_progress: Callable[[], None] = lambda: None
        self._lock = threading.Lock()
        self._is_closed = False
        self._workers: Workers | None = None
        self._first_attempt: Future[tuple[Job, Workers]] | None = None
        wait([start_thread("launch", self._create_workers)])  # An attempt raises its error again.
        if expands_job:  # The template's imports run beside this one, which takes a second.
            from shardembed.data.dense_vectors import expand_dense_vectors

            self._expand_job = expand_dense_vectors
        if not list_table_sources(job):  # The hosts first agree on their snapshots.
            self._first_attempt = start_thread("launch", self._run_attempt)
            wait([self._first_attempt], MAX_LAUNCH_WAIT_SECONDS)

    def start_workers(self, job: Job, on_progress: Callable[[], None]) -> tuple[Job, Workers]:
        """Return the expanded job and its workers. Call it again after an error.

        `job` is that of the constructor, with the snapshots of its tables.
        """
        self._job, self._on_progress = job, on_progress
        attempt, self._first_attempt = self._first_attempt, None
        return attempt.result() if attempt else self._run_attempt()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        if self._workers:
            self._workers.pool.close()

    def _create_workers(self) -> Workers:
        with self._lock:
            if self._is_closed:
                raise AbortedError("the agent has ended before the start of its workers")
            if self._workers is None:
                self._workers = Workers(self._job, self._settings.worker_count, self._events)
            return self._workers

    def _run_attempt(self) -> tuple[Job, Workers]:
        job, settings = self._expand_job(self._job, lambda: self._on_progress()), self._settings
        workers = self._create_workers()
        workers.pool.set_job(job)
        has_commits = any(Path(settings.state_directory).glob(f"{COMMIT_DIRECTORY_NAME}/*"))
        start_prefaulting(workers.prefaulted, job, settings, "restart" if has_commits else "launch")
        return job, workers
