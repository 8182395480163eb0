"""Refuses a model that rejects small micro-batches only if the job has one that it rejects."""

from shardembed.config.job import Job
from shardembed.data.listing import Split, list_dataset
from shardembed.data.reading.schedule import StepSchedule
from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.checks.synthetic_lengths import LABEL_READ_TIMEOUT_SECONDS
from shardembed.models.evaluation.evaluation_mode import select_serving_runner
from shardembed.models.execution.runner import DenseRunner
from shardembed.outages import retry_during_outage


def list_partial_sample_counts(job: Job, split: Split) -> list[int]:
    """Return the sizes of the micro-batches that end a step or an epoch of `split`, unless full."""
    listing = retry_during_outage(
        lambda: list_dataset(job, split), LABEL_READ_TIMEOUT_SECONDS, lambda _: None
    )
    schedule = StepSchedule(job, listing, split)
    steps = (step for step in (0, schedule.steps_per_epoch - 1) if 0 <= step < schedule.step_count)
    counts = {schedule.get_sample_count(step) % schedule.micro_batch_size for step in steps}
    return sorted(counts - {0})


def check_partial_micro_batches(runner: DenseRunner) -> None:
    for split in ("train", "eval"):
        for count in list_partial_sample_counts(runner.job, split):
            inputs = create_synthetic_input(runner.spec, count, key=0)
            try:
                if split == "train":
                    runner.train_micro_batch(*inputs, 0, 0)
                else:
                    select_serving_runner(runner).predict_logits(*inputs)
            except InvalidJobError as error:
                raise InvalidJobError(
                    f"data.{split} has a micro-batch of size {count}, which the model rejects: "
                    f"{error}. Make the model accept it, as with squeeze(-1) for squeeze(), or "
                    "change training.batch_size and training.micro_batch_size."
                ) from error
