"""The life cycle of one generation on one host: its command queue, adoption, abort and release."""

import contextlib
import queue
import threading
from collections.abc import Callable
from concurrent.futures import wait

import msgspec

from shardembed.cluster.agent.command_handler import CommandHandler
from shardembed.cluster.agent.result_sender import ResultSender
from shardembed.cluster.common.failures import classify_error
from shardembed.cluster.common.host import Host, PreparedJob
from shardembed.cluster.common.job_metadata import GenerationRecord
from shardembed.cluster.common.messages import (
    Adopt,
    Begin,
    Command,
    Failure,
    ResultHeader,
    Train,
)
from shardembed.errors import AbortedError, PeerError, WorkerError
from shardembed.faults import reach_fault_point
from shardembed.outages import suppress_outage
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import (
    TrainingPausedEvent,
)
from shardembed.training.host.host_trainer import HostTrainer


class GenerationExecutor:
    def __init__(
        self,
        host: Host,
        prepared: PreparedJob,
        begin: Begin,
        previous: "GenerationExecutor | None",
        on_failure: Callable[[], None],
    ) -> None:
        self._host = host
        self._previous = previous
        self._on_failure = on_failure
        self._coordinator_address = begin.coordinator_address
        self._commands: queue.SimpleQueue[Command | None] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._abort_time = 0.0
        self._cancellation = Cancellation()
        self._is_replacing_workers = False
        self._owns_resources = False
        self.addresses = begin.addresses
        self.host_index = begin.addresses.index(host.member.address)
        self._results = ResultSender(
            host, self.host_index, begin.generation.generation_id, begin.coordinator_address
        )
        self._last_command: Command = begin
        self.failure: Failure | None = None
        self.command_name: str | None = None
        self._needs_recovery = False
        self.handler = CommandHandler(
            host,
            prepared,
            begin,
            self._lock,
            self._cancellation,
            self._results,
            self.abort_with_error,
        )
        self._commands.put(begin)
        self._thread = threading.Thread(target=self._run_generation, name="executor", daemon=True)
        self._thread.start()

    @property
    def generation(self) -> GenerationRecord:
        return self.handler.generation

    @property
    def is_aborted(self) -> bool:
        return self._cancellation.canceled.is_set()

    @property
    def has_live_state(self) -> bool:
        """Whether this host has finished steps that no commit has, and may still commit them."""
        if previous := self._previous:
            return previous.has_live_state
        live_rows, checkpointer = self.handler.live_rows, self._host.checkpointer
        if not (live_rows and checkpointer.confirmed_head):
            return False
        is_ahead = live_rows.history.get_finished_step_count() > checkpointer.confirmed_head.step
        return is_ahead and bool(checkpointer.rows.list_resumable_commits())

    @property
    def is_adoptable(self) -> bool:
        """Without steps, a new generation loses nothing, and decides again why the job ends."""
        command = self._last_command
        return isinstance(command, Train) and command.runs_steps and not self.is_aborted

    def follow_successor(self, command: Adopt) -> None:
        """From now on, the commands of earlier terms have another `generation_id`."""
        own, adopted = self.generation, command.generation
        if not self.is_adoptable or adopted.nonce != own.nonce or adopted.term <= own.term:
            raise PeerError(f"{self._host.member.name} cannot continue in {adopted.generation_id}")
        self._coordinator_address = command.coordinator_address
        self.handler.generation = adopted
        self._results.redirect_results(adopted.generation_id, command.coordinator_address)
        # No commit could finish since the loss, and the next periodic one may be minutes away.
        if self.handler.host_index == 0 and not self._host.checkpointer.rows.is_commit_running:
            self.handler.hooks.requested_commit_count = self.handler.hooks.commit_count + 1

    def enqueue_command(self, command: Command) -> None:
        self._last_command = command
        self._commands.put(command)

    def get_activity_counter(self) -> int:
        trainer = self.handler.trainer
        counter = self.handler.completed_work_count + (
            trainer.get_activity().counter if trainer else 0
        )
        if self.command_name != "Train":
            counter += self._host.checkpointer.files.activity.block_count
        return counter

    @property
    def is_replacing_workers(self) -> bool:
        previous = self._previous
        return previous.is_replacing_workers if previous else self._is_replacing_workers

    def get_stuck_seconds(self) -> float:
        """Return how long this generation, or the one that it waits for, has ignored its abort."""
        if previous := self._previous:
            return previous.get_stuck_seconds()
        is_stuck = self.is_aborted and self._thread.is_alive()
        return self._host.clock.get_time() - self._abort_time if is_stuck else 0.0

    def abort(self, reason: str | None, failure: Failure | None = None) -> None:
        """End the generation on this host, from any thread. Only the first call has an effect."""
        with self._lock:
            if self.is_aborted:
                return
            self.failure = failure
            self._abort_time = self._host.clock.get_time()
            self._cancellation.cancel(
                AbortedError(f"generation {self.generation.number} has ended")
            )
            if reason is not None and (failure or self.handler.has_unfinished_work):
                self._needs_recovery = True
                step = self._host.recorder.progress.step
                self._host.events.append(
                    TrainingPausedEvent(reason=reason, step=step, is_fault=True)
                )
            if failure:
                self._on_failure()
            self._results.close()
            if self.handler.trainer:
                self.handler.trainer.abort()
            if self._owns_resources:
                self._host.checkpointer.rows.abort()
            if self.handler.mesh:
                self._end_connections(self.handler.mesh.abort, self.handler.trainer)
            self._commands.put(None)

    def abort_with_error(self, error: Exception) -> None:
        if not self.is_aborted:
            failure = classify_error(error, self.addresses)
            self.abort(failure.message, failure)

    def join(self, timeout: float | None = None) -> None:
        """Return when no worker or thread of this generation can write to shared memory."""
        self._thread.join(timeout)

    def _run_generation(self) -> None:
        if self._previous:
            self._previous.join()
            self.handler.live_rows, self._previous = self._previous.handler.live_rows, None
        try:
            self._run_commands()
        finally:
            self.handler.release_shards()

    def _run_commands(self) -> None:
        try:
            with self._lock:
                self._cancellation.raise_if_canceled()
                self._owns_resources = True
            if not self._host.preloader.is_loading:
                self.handler.acquire_shards()
            while command := self._commands.get():
                self._cancellation.raise_if_canceled()
                self.command_name = name = type(command).__name__
                reach_fault_point("cluster.command", command=name, host_index=self.host_index)
                self._submit_result(name, self.handler.run_command(command))
                self.command_name = None
        except Exception as error:
            self.abort_with_error(error)
        self.command_name = None
        self._release_resources()

    def _release_resources(self) -> None:
        handler = self.handler
        handler.engine_starter.join()
        wait(filter(None, [handler.early_evaluation]))
        with self._lock:  # Wait for an `abort` in another thread.
            trainer, mesh, handler.trainer, handler.mesh = handler.trainer, handler.mesh, None, None
        self._host.checkpointer.rows.fence_generation()
        if trainer:
            self._is_replacing_workers = True
            trainer.close()
            is_corrupt = self.failure and self.failure.kind in ("corruption", "fatal")
            if is_corrupt or trainer.has_corrupt_replicas:
                handler.live_rows = None
            handler.discard_rows_after_crash()
        if mesh:
            self._end_connections(mesh.close, trainer)
        if trainer and self._needs_recovery:
            # The old workers are gone in either case. The next generation tries again.
            with contextlib.suppress(WorkerError), suppress_outage():
                handler.prepared.workers.pool.fence_workers()

    def _end_connections(self, end: Callable[[], None], trainer: HostTrainer | None) -> None:
        """Delay `end` on a training host, so that its peers learn the cause from the coordinator.

        Otherwise they would report a closed connection first.
        """
        if trainer is None:
            return end()
        timer = threading.Timer(self._host.timeouts.probe_seconds, end)
        timer.daemon = True
        timer.start()

    def _submit_result(self, key: str, result: object) -> None:
        self.handler.record_work()
        if key == Train.__name__:
            return self._results.submit_result(key, result)
        header = ResultHeader(self.generation.generation_id, key, self.host_index)
        request = (header, msgspec.msgpack.encode(result))
        arguments = (self._coordinator_address, "result", request, None)
        # A hung coordinator never replies, and the next generation waits for this one to end.
        call = start_thread(
            "result", self._host.control_rpc.call, *arguments, self._host.timeouts.progress_seconds
        )
        self._cancellation.get_result(call)
