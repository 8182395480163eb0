"""Whether `model.loss` learns from the labels. One with in-batch negatives may ignore them."""

import torch
from torch import Tensor

from shardembed.errors import InvalidJobError
from shardembed.models.output_types import record_loss_arguments
from shardembed.models.runner import DenseRunner
from shardembed.models.user_code import report_model_errors


@torch.enable_grad()
def detect_label_usage(runner: DenseRunner) -> bool:
    """Return whether inverted labels change the loss of a fixed micro-batch."""
    if (loss_function := runner.loss_function) is None:
        return True

    def compute_loss(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        copies = {
            name: value.clone() if isinstance(value, Tensor) else value
            for name, value in outputs.items()
        }
        with torch.random.fork_rng(devices=[]), report_model_errors("model.loss"):
            return loss_function(copies, labels)

    for outputs, labels in record_loss_arguments(runner, loss_function):
        inverted = {name: 1 - values for name, values in labels.items()}
        try:
            if not torch.equal(compute_loss(outputs, labels), compute_loss(outputs, inverted)):
                return True
        except InvalidJobError:  # The loss does not accept these labels.
            return True
    return False
