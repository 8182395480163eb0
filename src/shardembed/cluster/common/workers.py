"""The worker processes of one host. They start before the agent imports its heavy libraries."""

import contextlib
from collections.abc import Callable
from typing import TypeVar

import psutil

from shardembed.config.job import Job
from shardembed.errors import WorkerError
from shardembed.models.layout import ModelDescription
from shardembed.system.arena import Arena
from shardembed.system.prefaulted_block import PrefaultedBlock
from shardembed.telemetry.events import EventLog, WorkerStartedEvent
from shardembed.workers.pool import WorkerPool

START_ATTEMPT_COUNT = 3

Result = TypeVar("Result")


class Workers:
    def __init__(self, job: Job, worker_count: int, events: EventLog) -> None:
        """The workers wait for `pool.set_job`."""
        self.arena = Arena()
        self.prefaulted = PrefaultedBlock(self.arena)
        self.pool = WorkerPool(
            job,
            self.arena,
            worker_count,
            lambda pid: events.append(WorkerStartedEvent(pid=pid)),
            awaits_job=True,
        )

    def describe_model(self) -> ModelDescription:
        """Wait until all workers have started. Replace those that exit meanwhile."""
        return self._retry_call(self.pool.describe_model)

    def select_execution(self, sample_count: int) -> str:
        return self._retry_call(lambda: self.pool.select_execution(sample_count))

    def _retry_call(self, function: Callable[[], Result]) -> Result:
        for _ in range(START_ATTEMPT_COUNT - 1):
            try:
                return function()
            except WorkerError:
                self.pool.fence_workers()
        return function()

    def get_cpu_seconds(self) -> dict[int, float]:
        """Return the CPU time of each worker that is alive, by process ID."""
        seconds = {}
        for pid in self.pool.get_worker_pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                times = psutil.Process(pid).cpu_times()
                seconds[pid] = times.user + times.system
        return seconds

    def get_runnable_pids(self) -> set[int]:
        """Return the workers whose main thread is running or waits for a core."""
        pids = set()
        for pid in self.pool.get_worker_pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                if psutil.Process(pid).status() == psutil.STATUS_RUNNING:
                    pids.add(pid)
        return pids

    def list_stopped_workers(self) -> list[tuple[int, int]]:
        """Return the PID and the context switch count of each worker that a signal has stopped."""
        workers = []
        for pid in self.pool.get_worker_pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                if (process := psutil.Process(pid)).status() == psutil.STATUS_STOPPED:
                    workers.append((pid, sum(process.num_ctx_switches())))
        return workers
