"""The slope of `model.loss` when one output of all samples has the same value.

A ranking term depends only on differences between samples, so it adds nothing to this slope.
"""

import re
from collections.abc import Sequence

import torch
from torch import Tensor

from shardembed.models.loss import LossFunction

LossArguments = tuple[dict[str, Tensor], dict[str, Tensor]]

# The labels of 0 and 1 of a micro-batch are multiplied by each of these.
SLOPE_LABEL_SCALES = (0.0, 1.0, 5.0, 1e3)
# Beyond this magnitude, far from all of those labels, a slope has reached its asymptote.
ASYMPTOTIC_OUTPUT = 2.0**14
# A sum of gradients below this fraction of their magnitudes is a rounding error.
ROUNDING_TOLERANCE = 1e-5
# The precision of an asymptote, as a fraction of the distance between both.
ASYMPTOTE_TOLERANCE = 0.02


def compute_gradient_without(
    patterns: Sequence[re.Pattern[str]], loss: Tensor, output: Tensor
) -> Tensor:
    """Return the gradient of `output` along the paths that have no operation of `patterns`."""

    def block_gradients(
        gradients: tuple[Tensor | None, ...], _: object
    ) -> tuple[Tensor | None, ...]:
        return tuple(each if each is None else torch.zeros_like(each) for each in gradients)

    root = loss + 0 * output.sum()
    pending, visited = [root.grad_fn], set()
    while pending:
        if (node := pending.pop()) and node not in visited:
            visited.add(node)
            if any(pattern.match(node.name()) for pattern in patterns):
                node.register_hook(block_gradients)
            pending += [child for child, _ in node.next_functions]
    return torch.autograd.grad(root, output)[0]


def sum_gradients(gradients: Tensor) -> Tensor:
    """Sum the last dimension. Gradients that cancel each other give exactly 0."""
    sums = gradients.sum(-1)
    return sums.masked_fill(sums.abs() < ROUNDING_TOLERANCE * gradients.abs().sum(-1), 0)


def is_label_dependent(slopes: Tensor) -> bool:
    """`slopes` has one row per label scale."""
    slopes = slopes[slopes.isfinite().all(1)]
    return not torch.allclose(slopes, slopes[:1], rtol=ROUNDING_TOLERANCE, atol=0)


class SlopeProbe:
    """Results have the shape [label scale, value], and NaN where the loss refuses its arguments."""

    def __init__(self, name: str, loss_function: LossFunction, calls: list[LossArguments]) -> None:
        self._name = name
        self._loss_function = loss_function
        self._calls = calls

    def compute_slopes(
        self, values: Sequence[float], blocked: Sequence[re.Pattern[str]] = ()
    ) -> Tensor:
        """Omit the paths that have an operation of `blocked`."""
        return sum_gradients(self._compute_gradients(values, blocked))

    def compute_slopes_through(
        self, values: Sequence[float], patterns: Sequence[re.Pattern[str]]
    ) -> Tensor:
        """Include only the paths that have an operation of `patterns`."""
        total, others = (self._compute_gradients(values, each) for each in ((), patterns))
        return sum_gradients(torch.cat([total, -others], -1))

    def compute_label_slope(self, label: float, value: float) -> float:
        """Return the slope if each sample has `label`."""
        gradients = [
            self._compute_gradient(outputs, labels, 0 * labels[self._name] + label, value, ())
            for outputs, labels in self._calls
        ]
        return float(sum_gradients(torch.cat(gradients)))

    def _compute_gradients(
        self, values: Sequence[float], blocked: Sequence[re.Pattern[str]]
    ) -> Tensor:
        gradients = [
            self._compute_gradient(outputs, labels, scale * labels[self._name], value, blocked)
            for scale in SLOPE_LABEL_SCALES
            for value in values
            for outputs, labels in self._calls
        ]
        return torch.cat(gradients).reshape(len(SLOPE_LABEL_SCALES), len(values), -1)

    @torch.enable_grad()
    def _compute_gradient(
        self,
        outputs: dict[str, Tensor],
        labels: dict[str, Tensor],
        label: Tensor,
        value: float,
        blocked: Sequence[re.Pattern[str]],
    ) -> Tensor:
        output = torch.full_like(outputs[self._name], value, requires_grad=True)
        labels = {key: each.clone() for key, each in labels.items()} | {self._name: label}
        try:
            loss = self._loss_function(outputs | {self._name: output.clone()}, labels).sum()
            return compute_gradient_without(blocked, loss, output).flatten().double()
        except Exception:  # These arguments are not those of the job, so any error is possible.
            return torch.full((output.numel(),), torch.nan, dtype=torch.float64)


def has_finite_minimum(probe: SlopeProbe) -> bool:
    """Return whether the loss rises on both sides of a value that the label sets."""
    if not is_label_dependent(probe.compute_slopes([0.0])):
        return False
    lower, upper = probe.compute_slopes([-ASYMPTOTIC_OUTPUT, ASYMPTOTIC_OUTPUT]).T
    is_used = (lower.abs() + upper.abs()) > 0  # A mask may select no sample.
    return bool(is_used.any() and ((lower < 0) & (upper > 0))[is_used].all())


def is_smooth_absolute_error(probe: SlopeProbe) -> bool:
    """Return whether the label moves the slope's step between two constants, as in log-cosh.

    In a cross-entropy, it changes the ratio of the constants instead.
    """
    values = [factor * ASYMPTOTIC_OUTPUT for factor in (-2, -1, 1, 2)] + [0.0, 10.0]
    slopes = probe.compute_slopes(values)
    # A quadratic penalty adds a multiple of the output.
    penalties = (slopes[:, 3:4] - slopes[:, 2:3]) / ASYMPTOTIC_OUTPUT * torch.tensor(values)
    slopes = sum_gradients(torch.stack([slopes, -penalties], -1))
    # The loss may multiply the largest label to a value beyond ASYMPTOTIC_OUTPUT.
    return has_moving_step(slopes) or has_moving_step(slopes[:-1])


def has_moving_step(slopes: Tensor) -> bool:
    """The columns are two values on each asymptote, and then values between those."""
    slopes = slopes[slopes.isfinite().all(1) & slopes[:, :4].any(1)]  # A mask may select no sample.
    lower, upper = slopes[:, 1:2], slopes[:, 2:3]
    if len(slopes) < 2 or not ((lower < 0) & (upper > 0)).all():
        return False
    slopes = slopes / (upper - lower)
    ranges = slopes.amax(0) - slopes.amin(0)
    is_between_asymptotes = (slopes - slopes[:, 1:2] - 0.5).abs() < 0.5 + ASYMPTOTE_TOLERANCE
    return bool(
        is_between_asymptotes.all()
        and (ranges[:4] < ASYMPTOTE_TOLERANCE).all()
        and (ranges[4:] > ASYMPTOTE_TOLERANCE).any()
    )


def exceeds_logistic_range(probe: SlopeProbe, saturated_output: float) -> bool:
    """Return whether the label moves the slope further than that of a cross-entropy can move."""

    def compute_intercept(label: float, value: float) -> float:  # It omits a quadratic penalty.
        near, far = (probe.compute_label_slope(label, each) for each in (value, 2 * value))
        return 2 * near - far

    upper = compute_intercept(0, saturated_output)
    label_effect = upper - compute_intercept(1, saturated_output)
    logistic_range = abs(upper - compute_intercept(0, -saturated_output))
    return logistic_range > 0 and label_effect > (1 + ASYMPTOTE_TOLERANCE) * logistic_range
