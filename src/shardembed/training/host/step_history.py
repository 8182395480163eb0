"""What a host must remember to undo its unfinished steps. See journal/design/commit-on-failure.md.

Let S be the lowest number of steps that any host has finished. An update of step t waits until
every host has marked its rows for t, which each does only after it has finished t - 1. So no host
has written an update of a step after S, and none has recorded the moves of a step after S + 1.
"""

import copy
from collections import deque

import numpy as np
from numpy.typing import NDArray

from shardembed.config.progress import TrainingProgress
from shardembed.storage.pre_images import NO_SLOTS, PreImageLog
from shardembed.storage.slots import SLOT_REUSE_STEP_COUNT, SlotChanges


class StepHistory:
    """It outlives the workers. The rows must be those after `progress.step` steps."""

    def __init__(
        self, pre_images: PreImageLog, progress: TrainingProgress, saves_rows: bool
    ) -> None:
        self._pre_images, self._saves_rows = pre_images, saves_rows
        self._progress = {progress.step: progress}
        self._moves: deque[tuple[int, SlotChanges]] = deque(maxlen=SLOT_REUSE_STEP_COUNT - 1)
        pre_images.clear_steps()

    def begin_step(self, row_counts: NDArray[np.int64], changes: SlotChanges | None) -> None:
        """Precede the marking of the next step, which updates `row_counts` rows of each shard."""
        filled_slots = changes.filled_slots if changes else NO_SLOTS
        self._pre_images.prepare_step(self._saves_rows, row_counts, filled_slots)
        if changes:  # Not if `prepare_step` has raised, since they are then never recorded.
            self._moves.append((max(self._progress), copy.deepcopy(changes)))

    def record_progress(self, progress: TrainingProgress) -> None:
        """All updates of the first `progress.step` steps have been applied on this host."""
        self._progress[progress.step] = progress
        self._progress.pop(progress.step - 2, None)

    def get_finished_step_count(self) -> int:
        return max(self._progress)

    def list_reachable_progress(self) -> list[TrainingProgress]:
        """Return the states to which `undo_steps` can return. No worker may be running."""
        can_undo = self._pre_images.can_undo_step
        return [progress for step, progress in self._progress.items() if can_undo(step)]

    def undo_steps(self, progress: TrainingProgress) -> list[SlotChanges]:
        """Undo the updates after `progress`. Return the moves after it, the latest first.

        `progress.step` must be S, since only then are the slots that those moves vacated intact.
        """
        self._pre_images.undo_step(progress.step)
        moves = [changes for step, changes in reversed(self._moves) if step >= progress.step]
        self._progress = {progress.step: progress}
        self._moves.clear()
        return moves
