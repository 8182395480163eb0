"""Finds the cause when a host's generation stops making progress."""

import random
import time
from collections.abc import Callable

from shardembed.cluster.agent.generation_executor import GenerationExecutor
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import Failure
from shardembed.cluster.common.workers import Workers
from shardembed.outages import suppress_outage

MAX_PINGED_PEER_COUNT = 8
# Workers that get less than this share of a core are blocked or stopped, unless they are runnable.
MIN_CPU_FRACTION = 0.01
HUNG_TASK_STEP_MULTIPLE = 4


class Watchdog:
    """Waiting is never a fault by itself: only an unreachable peer or an idle task is.

    It reports only peers for which `is_peer_heard`. The coordinator may wait for a silent one.
    """

    def __init__(self, host: Host, workers: Workers, is_peer_heard: Callable[[str], bool]) -> None:
        self._is_peer_heard = is_peer_heard
        self._host = host
        self._workers = workers
        self._activity: tuple[GenerationExecutor, int] | None = None
        self._activity_time = self._receiver_check_time = 0.0
        self._cpu_sample: tuple[float, dict[int, float]] | None = None
        self._runnable_pids: set[int] = set()
        # Doubles while tasks are declared hung at one step, since they may wait for something.
        self._hung_task_multiplier = 1
        self._hung_step: int | None = None
        self._stop_times: dict[tuple[int, int], float] = {}

    def check_executor(self, executor: GenerationExecutor) -> None:
        """Abort `executor` if it cannot continue. This may block for a probe timeout."""
        with suppress_outage():  # Each read of /proc needs a descriptor.
            self._run_checks(executor)

    def _run_checks(self, executor: GenerationExecutor) -> None:
        now = self._host.clock.get_time()
        activity = (executor, executor.get_activity_counter())
        if stopped := self._find_stopped_worker(executor, now):
            executor.abort(stopped.message, stopped)
        elif unreachable := self._find_unreachable_receiver():
            executor.abort(unreachable.message, unreachable)
        elif activity != self._activity:
            self._activity, self._activity_time, self._cpu_sample = activity, now, None
        elif now - self._activity_time >= self._host.timeouts.host_seconds / 4:
            self._activity_time = now
            # Peers may still wait for the last frames of a command that has ended here.
            failure = self._find_lost_connection(executor)
            if executor.command_name and not failure:
                failure = self._find_hung_worker(executor, now)
                failure = failure or self._find_unreachable_peer(executor)
            if failure and executor.get_activity_counter() == activity[1]:
                executor.abort(failure.message, failure)

    def _find_stopped_worker(self, executor: GenerationExecutor, now: float) -> Failure | None:
        """A worker that stops between tasks blocks no step, but its core stays unused."""
        workers = self._workers.list_stopped_workers() if executor.command_name else []
        self._stop_times = {worker: self._stop_times.get(worker, now) for worker in workers}
        for (pid, _), stop_time in self._stop_times.items():
            if now - stop_time > self._host.timeouts.host_seconds:
                message = f"worker process {pid} has been stopped for {now - stop_time:.1f} s"
                return Failure(kind="host", message=message)
        return None

    def _find_hung_worker(self, executor: GenerationExecutor, now: float) -> Failure | None:
        trainer = executor.handler.trainer
        task_seconds = trainer.get_activity().task_seconds if trainer else 0.0
        cpu_seconds = self._workers.get_cpu_seconds()
        # Other processes can take a worker's core. An idle one is runnable only while it polls.
        previous_pids, self._runnable_pids = self._runnable_pids, self._workers.get_runnable_pids()
        is_starved = not previous_pids.isdisjoint(self._runnable_pids)
        if not task_seconds or self._cpu_sample is None:
            self._cpu_sample = (now, cpu_seconds)
            return None
        recorder = self._host.recorder
        if self._hung_step != recorder.progress.step:
            self._hung_task_multiplier = 1
        timeout = self._hung_task_multiplier * max(
            0.75 * self._host.timeouts.host_seconds,
            HUNG_TASK_STEP_MULTIPLE * recorder.get_recent_times().step_seconds,
        )
        sample_time, sample_cpu_seconds = self._cpu_sample
        # Idle workers poll, so their sum would hide a hung one on a large host.
        used_seconds = [
            total - sample_cpu_seconds.get(pid, 0) for pid, total in cpu_seconds.items()
        ]
        if max(used_seconds, default=0.0) > MIN_CPU_FRACTION * timeout:
            self._cpu_sample = (now, cpu_seconds)
        elif min(now - sample_time, task_seconds) > timeout and not is_starved:
            self._hung_step = recorder.progress.step
            self._hung_task_multiplier *= 2
            message = f"a worker task has run for {task_seconds:.1f} s without using the CPU"
            return Failure(kind="host", message=message)
        return None

    def _find_lost_connection(self, executor: GenerationExecutor) -> Failure | None:
        mesh = executor.handler.mesh
        addresses = [mesh.addresses[peer] for peer in mesh.list_lost_peers()] if mesh else []
        if (address := next(filter(self._is_peer_heard, addresses), None)) is None:
            return None
        message = f"a connection to {address} drops its packets, although new ones work"
        return Failure(kind="peer", message=message, peer_address=address)

    def _find_unreachable_receiver(self) -> Failure | None:
        """Commits run beside steps and between commands. Their writers first try other routes."""
        interval = self._host.timeouts.host_seconds
        if (now := time.monotonic()) < self._receiver_check_time + interval:
            return None
        self._receiver_check_time = now
        addresses = self._host.checkpointer.locations.list_stalled_addresses()
        return self._ping_peers(addresses) if addresses else None

    def _find_unreachable_peer(self, executor: GenerationExecutor) -> Failure | None:
        # Without a pending exchange, the host may be waiting for a connection or a commit file.
        peers = executor.handler.list_pending_peers() or list(range(len(executor.addresses)))
        return self._ping_peers([executor.addresses[index] for index in peers])

    def _ping_peers(self, addresses: list[str]) -> Failure | None:
        addresses = random.sample(addresses, min(len(addresses), MAX_PINGED_PEER_COUNT))
        timeout = 0.75 * self._host.timeouts.host_seconds
        start_time, start_clock_time = time.monotonic(), self._host.clock.get_time()
        unreachable = self._host.control_rpc.find_unreachable(addresses, timeout)
        unreachable = list(filter(self._is_peer_heard, unreachable))
        running_seconds = self._host.clock.get_time() - start_clock_time
        was_paused = time.monotonic() - start_time > running_seconds + timeout / 2
        if not unreachable or was_paused:
            return None
        message = f"the host at {unreachable[0]} does not answer"
        return Failure(kind="peer", message=message, peer_address=unreachable[0])
