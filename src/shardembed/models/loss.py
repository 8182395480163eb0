"""The interpretation of a module's outputs, and the loss."""

from collections.abc import Callable, Mapping

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.data.batch import SampleBatch
from shardembed.errors import InvalidJobError
from shardembed.models.kernels.gradients import compute_cross_entropy

# (outputs by name, labels by name) -> the loss of each sample.
LossFunction = Callable[[dict[str, Tensor], dict[str, Tensor]], Tensor]


def describe_value(value: object) -> str:
    return f"shape {list(value.shape)}" if isinstance(value, Tensor) else type(value).__name__


def check_shape(value: object, shape: tuple[int, int], subject: str) -> Tensor:
    """Return `value` as a float32 matrix of `shape`. It may omit dimensions of size 1."""
    shapes = [
        shape[:1] if shape[1] == 1 else shape,
        shape,
        tuple(size for size in shape if size != 1),
    ]
    if not isinstance(value, Tensor) or value.shape not in shapes:
        raise InvalidJobError(
            f"{subject} has {describe_value(value)} for {shape[0]} samples; expected a tensor of "
            f"shape {list(shapes[0])}"
        )
    return value.reshape(shape).float()


def extract_logits(outputs: object, label_names: tuple[str, ...], sample_count: int) -> Tensor:
    """Return [sample_count, label_count] from a tensor, or from a mapping of label names."""
    if not isinstance(outputs, Mapping):
        return check_shape(outputs, (sample_count, len(label_names)), "the model's output")
    if missing := [name for name in label_names if name not in outputs]:
        raise InvalidJobError(
            f"the model has no output for data.label {missing[0]!r}; it returned {list(outputs)}"
        )
    columns = [
        check_shape(outputs[name], (sample_count, 1), f"the model's output {name!r}")
        for name in label_names
    ]
    return torch.cat(columns, dim=1)


def build_loss_arguments(
    outputs: object, batch: SampleBatch, label_names: tuple[str, ...]
) -> tuple[dict[str, Tensor], dict[str, Tensor]]:
    logits = extract_logits(outputs, label_names, batch.sample_count)
    named_outputs = dict(outputs) if isinstance(outputs, Mapping) else {}
    named_outputs.update(zip(label_names, logits.unbind(1), strict=True))
    return named_outputs, dict(zip(label_names, map(torch.tensor, batch.labels.T), strict=True))


def compute_sample_losses(
    outputs: object, batch: SampleBatch, label_names: tuple[str, ...], loss_function: LossFunction
) -> Tensor:
    """Return the unweighted values of `model.loss`, with the shape [sample_count, 1]."""
    arguments = build_loss_arguments(outputs, batch, label_names)
    subject = 'the result of model.loss, which must use reduction="none",'
    return check_shape(loss_function(*arguments), (batch.sample_count, 1), subject)


def compute_default_loss(
    logits: NDArray[np.float32], batch: SampleBatch
) -> tuple[float, NDArray[np.float32]]:
    """Return the summed binary cross-entropy of all labels, and its gradient for `logits`."""
    gradients = np.empty(logits.shape, np.float32)
    logits = np.ascontiguousarray(logits)
    return compute_cross_entropy(logits, batch.labels, batch.sample_weights, gradients), gradients


def backpropagate_loss(
    outputs: object,
    batch: SampleBatch,
    label_names: tuple[str, ...],
    loss_function: LossFunction | None,
) -> float:
    """Run autograd from the loss of `outputs`, and return the loss."""
    if loss_function is None:
        root = extract_logits(outputs, label_names, batch.sample_count)
        loss_sum, gradients = compute_default_loss(root.detach().numpy(), batch)
        # A scalar root avoids torch's shape check of `gradient`, which imports SymPy (0.4 s).
        root = (root * torch.tensor(gradients)).sum()
    else:
        losses = compute_sample_losses(outputs, batch, label_names, loss_function)
        root = (losses * torch.tensor(batch.sample_weights[:, None])).sum()
        loss_sum = root.item()
    if root.requires_grad:
        root.backward()
    return loss_sum
