"""What the quality gate needs to know about `model.loss`, from calls on fixed arguments."""

import zlib

import torch
from torch import Tensor

from shardembed.errors import InvalidJobError
from shardembed.models.determinism import draw_values
from shardembed.models.layout import LossProbe
from shardembed.models.loss import LossFunction
from shardembed.models.output_types import MIN_SAMPLE_COUNT, LossArguments, record_loss_arguments
from shardembed.models.runner import DenseRunner
from shardembed.models.user_code import report_model_errors


@torch.enable_grad()
def probe_loss(runner: DenseRunner) -> LossProbe:
    if (loss_function := runner.loss_function) is None:
        return LossProbe()
    calls = record_loss_arguments(runner, loss_function)
    return LossProbe(
        detect_label_usage(loss_function, calls),
        record_values(loss_function, calls),
        has_additional_outputs=any(outputs.keys() - labels.keys() for outputs, labels in calls),
    )


def compute_losses(
    loss_function: LossFunction, outputs: dict[str, Tensor], labels: dict[str, Tensor]
) -> Tensor:
    """The loss may change its arguments, and draw random numbers."""
    copies = [
        {name: each.clone() if isinstance(each, Tensor) else each for name, each in values.items()}
        for values in (outputs, labels)
    ]
    with torch.random.fork_rng(devices=[]), report_model_errors("model.loss"):
        torch.default_generator.manual_seed(0)
        return loss_function(*copies).detach().float().flatten()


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
