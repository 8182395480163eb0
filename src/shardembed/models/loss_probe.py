"""What the quality gate needs to know about `model.loss`, from calls on fixed arguments."""

import contextlib
import zlib

import torch
from torch import Tensor

from shardembed.errors import InvalidJobError
from shardembed.models.determinism import (
    create_synthetic_input,
    draw_values,
    get_synthetic_sample_count,
)
from shardembed.models.layout import LossProbe
from shardembed.models.loss import LossFunction
from shardembed.models.runner import DenseRunner
from shardembed.models.user_code import report_model_errors

# Relative to the largest loss of a comparison. It covers float32 rounding in sums over samples.
LOSS_TOLERANCE = 1e-5
PROBE_OFFSETS = (-4.0, 4.0)
MIN_SAMPLE_COUNT = 64

LossArguments = tuple[dict[str, Tensor], dict[str, Tensor]]


def record_loss_arguments(runner: DenseRunner, loss_function: LossFunction) -> list[LossArguments]:
    """Return the arguments of the loss on fixed micro-batches, with any additional outputs."""
    calls: list[LossArguments] = []

    def record_call(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        calls.append((dict(outputs), {name: values.round() for name, values in labels.items()}))
        return torch.zeros(sample_count)

    sample_count = get_synthetic_sample_count(runner.job)
    runner.loss_function = record_call
    try:
        for key in range(0, MIN_SAMPLE_COUNT, sample_count):
            runner.train_micro_batch(*create_synthetic_input(runner.spec, sample_count, key), 0, 0)
    finally:
        runner.loss_function = loss_function
    return calls


@torch.enable_grad()
def probe_loss(runner: DenseRunner) -> LossProbe:
    if (loss_function := runner.loss_function) is None:
        return LossProbe()
    calls = record_loss_arguments(runner, loss_function)
    return LossProbe(
        detect_label_usage(loss_function, calls),
        record_values(loss_function, calls),
        has_additional_outputs=any(outputs.keys() - labels.keys() for outputs, labels in calls),
        offset_invariant_labels=tuple(
            name
            for name in runner.spec.label_names
            if detect_offset_invariance(loss_function, calls, name)
        ),
    )


def copy_tensors(values: dict[str, Tensor]) -> dict[str, Tensor]:
    return {key: each.clone() if isinstance(each, Tensor) else each for key, each in values.items()}


def compute_losses(
    loss_function: LossFunction, outputs: dict[str, Tensor], labels: dict[str, Tensor]
) -> Tensor:
    """The loss may change its arguments, and draw random numbers."""
    with torch.random.fork_rng(devices=[]), report_model_errors("model.loss"):
        torch.default_generator.manual_seed(0)
        return loss_function(copy_tensors(outputs), copy_tensors(labels)).detach().float().flatten()


def detect_label_usage(loss_function: LossFunction, calls: list[LossArguments]) -> bool:
    """Return whether inverted labels change the loss of a fixed micro-batch."""
    for outputs, labels in calls:
        inverted = {name: 1 - values for name, values in labels.items()}
        try:
            losses = [compute_losses(loss_function, outputs, each) for each in (labels, inverted)]
        except (InvalidJobError, SystemExit):  # The loss does not accept these labels.
            return True
        if not torch.equal(*losses):
            return True
    return False


def draw_tensor(name: str, template: Tensor, call_index: int) -> Tensor:
    """Return values in (0, 1). Those of a sample do not depend on the size of the micro-batch."""
    count = template.numel()
    values = draw_values(count * (call_index + 1), zlib.crc32(name.encode()))[count * call_index :]
    return torch.tensor(values).reshape(template.shape).to(template.dtype)


def record_values(loss_function: LossFunction, calls: list[LossArguments]) -> bytes:
    """Return the losses of outputs and labels that depend on neither the model nor the seed."""
    losses = []
    for index, (outputs, labels) in enumerate(calls):
        fixed_outputs = {
            name: draw_tensor(f"output {name}", value, index)
            for name, value in outputs.items()
            if isinstance(value, Tensor) and value.is_floating_point()
        }
        fixed_labels = {
            name: draw_tensor(f"label {name}", value, index).round()
            for name, value in labels.items()
        }
        try:
            losses.append(compute_losses(loss_function, outputs | fixed_outputs, fixed_labels))
        except (InvalidJobError, SystemExit):  # It may need the gradients of the outputs.
            return b""
    return torch.cat(losses)[:MIN_SAMPLE_COUNT].numpy().tobytes()


def is_rounding_error(differences: Tensor, *losses: Tensor) -> bool:
    """Return False if one of `losses` is not finite."""
    magnitude = torch.cat(losses).abs().max()
    return bool(magnitude.isfinite() and differences.abs().max() <= LOSS_TOLERANCE * magnitude)


def detect_offset_invariance(
    loss_function: LossFunction, calls: list[LossArguments], name: str
) -> bool:
    """Return whether the loss reads the output of label `name`, but only its differences."""
    reads_output = False
    for index, (outputs, labels) in enumerate(calls):
        scores = draw_tensor(f"output {name}", outputs[name], index)
        variants = (scores, -scores, *(scores + offset for offset in PROBE_OFFSETS))
        try:
            losses, negated, *shifted = (
                compute_losses(loss_function, outputs | {name: each}, labels) for each in variants
            )
        except (InvalidJobError, SystemExit):  # The loss may require probabilities.
            return False
        if not all(is_rounding_error(each - losses, each, losses) for each in shifted):
            return False
        reads_output |= not is_rounding_error(negated - losses, negated, losses)
    return reads_output


def compute_unpenalized_losses(
    loss_function: LossFunction, outputs: dict[str, Tensor], labels: dict[str, Tensor]
) -> Tensor:
    """Return the losses with all additional outputs set to 0, or NaN unless all are penalties.

    The term of a penalty depends on neither `labels` nor their outputs. The shape is
    [2, sample_count]: row 0 is for the given labels and their outputs, and row 1 for fixed ones.
    """
    fixed_outputs = {name: draw_tensor(f"output {name}", outputs[name], 0) for name in labels}
    fixed_labels = {name: draw_tensor(f"label {name}", labels[name], 0).round() for name in labels}

    def compute_loss_pair(values: dict[str, Tensor]) -> Tensor:
        calls = ((values, labels), (values | fixed_outputs, fixed_labels))
        return torch.stack([compute_losses(loss_function, *call) for call in calls])

    zeros = {
        name: torch.zeros_like(value)
        for name, value in outputs.items()
        if name not in labels and isinstance(value, Tensor) and value.is_floating_point()
    }
    losses = compute_loss_pair(outputs)
    with contextlib.suppress(InvalidJobError, SystemExit):  # The loss may reject the value 0.
        reduced_losses = compute_loss_pair(outputs | zeros)
        term, fixed_term = losses - reduced_losses
        is_separable = is_rounding_error(term - fixed_term, losses, reduced_losses)
        # The normalizer of a likelihood is separable too, and the remainder has no lower bound.
        if is_separable and reduced_losses.min() >= 0:
            return reduced_losses
    return torch.full_like(losses, torch.nan)
