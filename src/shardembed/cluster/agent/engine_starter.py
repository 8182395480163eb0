"""Starts a host's engine while its rows are loaded. See journal/design/planned-changes.md."""

from collections.abc import Callable
from concurrent.futures import Future, wait

from shardembed.checkpoint.relocation.slot_map import PendingSlotMap
from shardembed.config.progress import TrainingProgress
from shardembed.faults import reach_fault_point
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from shardembed.training.host.host_trainer import HostTrainer


class EngineStarter:
    """Its thread waits for other hosts, so that the result of a restore need not."""

    def __init__(
        self,
        create_trainer: Callable[[TrainingProgress], HostTrainer],
        cancellation: Cancellation,
        on_error: Callable[[Exception], None],
    ) -> None:
        self._create_trainer = create_trainer
        self._cancellation, self._on_error = cancellation, on_error
        self._tasks: list[Future[None]] = []
        self._has_rows = False

    def start_engine(self, progress: TrainingProgress, slot_map: PendingSlotMap | None) -> None:
        """Call it once the shards are allocated."""
        self._tasks.append(start_thread("engine", self._run_start, progress, slot_map))

    def report_loaded_rows(self) -> None:
        """Call it once the rows that have replicas are loaded."""
        self._has_rows = True
        self._cancellation.notify()

    def join(self) -> None:
        """Return when the engine has started, or the generation's abort has ended the attempt."""
        wait(self._tasks)

    def _run_start(self, progress: TrainingProgress, slot_map: PendingSlotMap | None) -> None:
        try:
            trainer = self._create_trainer(progress)
            trainer.prepare_engine(progress)
            if slot_map:
                entries = self._cancellation.get_result(slot_map.task).entries
                trainer.load_locations(progress, entries)
            reach_fault_point("restore.prepared")
            self._cancellation.wait_until(lambda: self._has_rows)
            trainer.start_engine(progress)
        except Exception as error:
            self._on_error(error)
