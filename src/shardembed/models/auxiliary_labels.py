"""Fixed values for the other labels, while `model.loss` is probed for the output of one label.

Such auxiliary labels may be weights, offsets or categories. The default values, multiples of 0 and
1, can cause a division by zero, imitate a regression target, or select no sample.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from shardembed.models.determinism import draw_values
from shardembed.models.loss import LossFunction
from shardembed.models.loss_slopes import LossArguments, compute_term_gradients

# For masks such as `domain == 2` and `seconds > 30`.
MASK_VALUES = (*range(2, 17), 1000)
# No error has its minimum here, and no loss on the labels 0 and 1 is symmetric around it.
PROBE_OUTPUT = 0.37
COMPARISON_NAMES = ("eq", "ne", "isin", "contains")
MAX_CATEGORY_COUNT = 256


class CategoryRecorder(TorchFunctionMode):
    """Collects the values that each label is compared with, as in `labels["domain"] == 77`."""

    def __init__(self, labels: dict[str, Tensor]) -> None:
        super().__init__()
        # A label is identified by its values, because the loss may cast or reshape it.
        self.labels = {name: values.tolist() for name, values in labels.items()}
        self.values: dict[str, set[float]] = {name: set() for name in labels}

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__name__", "").strip("_") in COMPARISON_NAMES:
            with contextlib.suppress(RuntimeError, TypeError, ValueError):  # A non-numeric operand.
                tensors = (torch.as_tensor(each, dtype=torch.float64) for each in args)
                operands = [each.flatten().tolist() for each in tensors]
                for name, values in self.labels.items():
                    if values in operands:
                        self.values[name].update(*operands)
        return func(*args, **kwargs or {})


def find_compared_categories(
    loss_function: LossFunction, call: LossArguments, names: list[str]
) -> list[tuple[str, float]]:
    """Pair the labels `names` with the integers that they are tested for, beyond MASK_VALUES."""
    outputs, labels = (
        {key: each.clone() if isinstance(each, Tensor) else each for key, each in values.items()}
        for values in call
    )
    recorder = CategoryRecorder(labels)
    with contextlib.suppress(Exception, SystemExit), torch.enable_grad(), recorder:
        loss_function(outputs, labels)
    return sorted(
        (name, value)
        for name in names
        for value in recorder.values[name].difference((0, 1), MASK_VALUES)
        if value % 1 == 0
    )[:MAX_CATEGORY_COUNT]


def bind_labels(loss_function: LossFunction, fixed_labels: dict[str, Tensor]) -> LossFunction:
    def compute_loss(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
        copies = {key: values.clone() for key, values in fixed_labels.items()}
        return loss_function(outputs, labels | copies)

    return compute_loss


def build_category_labels(draws: Tensor, category: float) -> Tensor:
    """Map half of the uniform `draws` to `category`, and the others to 0 and 1."""
    return torch.where(draws < 0.5, category, (draws < 0.75).float())


def iterate_candidate_labels(names: list[str], sample_count: int) -> Iterator[dict[str, Tensor]]:
    ones = torch.ones(sample_count)
    for value in (1, 0.5, 0):
        yield dict.fromkeys(names, value * ones)
    for name in names:  # One probability beside binary masks.
        yield dict.fromkeys(names, ones) | {name: 0.5 * ones}
    draws = torch.tensor(draw_values(len(names) * sample_count, 2)).reshape(-1, sample_count)
    for value in MASK_VALUES:
        yield dict(zip(names, build_category_labels(draws, value), strict=True))


def count_active_terms(
    name: str, loss_function: LossFunction, calls: list[LossArguments]
) -> list[int]:
    """Count the terms with a finite, nonzero gradient for the output `name`, per label scale."""
    points = [(scale, (PROBE_OUTPUT, PROBE_OUTPUT), False) for scale in (1.0, 1e3)]
    counts = torch.zeros(len(points), dtype=torch.int64)
    for gradients in compute_term_gradients(name, loss_function, calls, points)[0].values():
        counts += gradients.isfinite().all(1) & gradients.any(1)
    return counts.tolist()


def bind_auxiliary_labels(
    name: str, loss_function: LossFunction, calls: list[LossArguments]
) -> LossFunction:
    """Fix all labels but `name` at the first candidate values that give the most active terms."""
    labels = calls[0][1]
    names = [key for key in labels if key != name]
    sample_count = len(labels[name])

    def count_terms(candidate: dict[str, Tensor]) -> list[int]:
        return count_active_terms(name, bind_labels(loss_function, candidate), calls)

    best = max(iterate_candidate_labels(names, sample_count), key=count_terms)
    draws = torch.tensor(draw_values(sample_count, 3))
    # The same mask can also require 0 in another label, which `best` may lack.
    columns = torch.tensor(draw_values(len(names) * sample_count, 2)).reshape(-1, sample_count)
    binary_labels = dict(zip(names, columns.round(), strict=True))
    # A category is valid only for the label that is compared with it: -1 is an invalid weight.
    candidates = [
        other_labels | {key: build_category_labels(draws, category)}
        for key, category in find_compared_categories(loss_function, calls[0], names)
        for other_labels in (best, binary_labels)
    ]
    return bind_labels(loss_function, max([best, *candidates], key=count_terms))
