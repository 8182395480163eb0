"""The interpretation of a module's outputs, and the loss."""

from collections.abc import Callable, Mapping

import torch
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits

from shardembed.data.batch import SampleBatch
from shardembed.errors import InvalidJobError

# (outputs by name, labels by name) -> the loss of each sample.
LossFunction = Callable[[dict[str, Tensor], dict[str, Tensor]], Tensor]


def describe_value(value: object) -> str:
    return f"shape {list(value.shape)}" if isinstance(value, Tensor) else type(value).__name__


def check_shape(value: object, shape: tuple[int, int], subject: str) -> Tensor:
    """Return `value` as a float32 matrix of `shape`. A single column may be given as a vector."""
    shapes = [shape[:1], shape] if shape[1] == 1 else [shape]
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


def compute_loss_sum(
    outputs: object,
    batch: SampleBatch,
    label_names: tuple[str, ...],
    loss_function: LossFunction | None,
) -> Tensor:
    """Return the sum of each sample's loss times its weight."""
    logits = extract_logits(outputs, label_names, batch.sample_count)
    labels, weights = torch.tensor(batch.labels), torch.tensor(batch.sample_weights[:, None])
    if loss_function is None:
        return binary_cross_entropy_with_logits(logits, labels, weights, reduction="sum")
    named_outputs = dict(outputs) if isinstance(outputs, Mapping) else {}
    named_outputs.update(zip(label_names, logits.unbind(1), strict=True))
    losses = loss_function(named_outputs, dict(zip(label_names, labels.unbind(1), strict=True)))
    subject = 'the result of model.loss, which must use reduction="none",'
    return (check_shape(losses, (batch.sample_count, 1), subject) * weights).sum()
