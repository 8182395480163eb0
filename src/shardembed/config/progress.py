"""The state of a job apart from its tables. Every commit stores it."""

from typing import Any, Literal

from msgspec import Struct

FileOrder = Literal["natural", "lexicographic"]


class TrainingProgress(Struct, frozen=True):
    """Identical on all hosts and in the reference after the same step."""

    # The number of applied steps. The next step to run has this index.
    step: int = 0
    sample_count: int = 0
    # Stored by releases before 0.5.0, like `exponent_limits`. Neither is read.
    gradient_exponents: tuple[int, ...] = ()
    # An exponential moving average of the loss per sample.
    train_loss: float | None = None
    # Per table layout, the steps that Adam's state received before a warm start. Empty if none did.
    adam_step_offsets: tuple[int, ...] = ()
    # The order of the input files, which `step` and `data.eval_fraction` refer to.
    file_order: FileOrder = "natural"
    # A fault interrupted the evaluation that follows `step`, so it precedes the next step.
    is_evaluation_due: bool = False
    exponent_limits: tuple[int, ...] = ()
    # The steps of all ancestors. The clock of a dynamic table is `clock_offset + step`.
    clock_offset: int = 0
    # Per table, those of these steps in which it was frozen and not swept. Empty if all are 0.
    frozen_step_counts: tuple[int, ...] = ()


def migrate_progress(record: dict[str, Any]) -> None:
    """Complete a decoded manifest or export index. Before 0.3.0, day_10 sorted before day_2."""
    if isinstance(progress := record.get("progress"), dict):
        progress.setdefault("file_order", "lexicographic")
