"""Which outputs of a model are logits, and which are raw values. See journal/serving-safety.md."""

import torch
from torch import Tensor

from shardembed.models.determinism import MAX_SYNTHETIC_SAMPLE_COUNT, create_synthetic_input
from shardembed.models.loss import LossFunction
from shardembed.models.runner import DenseRunner

# Both lie outside [0, 1]. A loss on logits moves them outward, and a loss on raw values inward.
NEGATIVE_OUTPUT, POSITIVE_OUTPUT = -0.25, 1.25
MIN_SAMPLE_COUNT = 64

LossArguments = tuple[dict[str, Tensor], dict[str, Tensor]]


def find_raw_labels(runner: DenseRunner) -> tuple[str, ...]:
    """Return the labels whose output is served without a sigmoid."""
    job, loss_function = runner.job, runner.loss_function
    if job.model.raw_outputs is not None or loss_function is None:
        return job.model.raw_outputs or ()
    calls = record_loss_arguments(runner, loss_function)
    return tuple(
        name for name in job.data.label_names if not is_logit_output(name, loss_function, calls)
    )


def record_loss_arguments(runner: DenseRunner, loss_function: LossFunction) -> list[LossArguments]:
    """Return the arguments of the loss on fixed micro-batches, with any additional outputs."""
    calls: list[LossArguments] = []

    def record_call(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        calls.append((dict(outputs), {name: values.clone() for name, values in labels.items()}))
        return torch.zeros(sample_count)

    training = runner.job.training
    sample_count = min(training.micro_batch_size, training.batch_size, MAX_SYNTHETIC_SAMPLE_COUNT)
    runner.loss_function = record_call
    try:
        for key in range(0, MIN_SAMPLE_COUNT, sample_count):
            runner.train_micro_batch(*create_synthetic_input(runner.spec, sample_count, key), 0, 0)
    finally:
        runner.loss_function = loss_function
    return calls


def is_logit_output(name: str, loss_function: LossFunction, calls: list[LossArguments]) -> bool:
    # The derivative of the loss for an outward move of the outputs, for the labels 0 and 1.
    slopes = torch.zeros(2)
    for outputs, labels in calls:
        is_positive = labels[name] == 1
        moves = torch.zeros(2, requires_grad=True)
        with torch.enable_grad():
            trial = torch.where(is_positive, POSITIVE_OUTPUT + moves[1], NEGATIVE_OUTPUT - moves[0])
            label_copies = {key: values.clone() for key, values in labels.items()}
            try:
                loss = loss_function(outputs | {name: trial}, label_copies).sum()
            except (AssertionError, RuntimeError, ValueError):
                return False  # A loss on logits accepts every finite output.
            slopes += torch.autograd.grad(loss + 0 * moves.sum(), moves)[0]
    return bool((slopes <= 0).all())
