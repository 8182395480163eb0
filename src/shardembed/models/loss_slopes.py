"""The slopes of each term of `model.loss` for one output, at fixed outputs and labels.

Each term is judged by itself, so its weight does not affect the properties below.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

import torch
from torch import Tensor

from shardembed.models.loss import LossFunction
from shardembed.models.loss_graph import PathKind, Signature, iterate_term_gradients

LossArguments = tuple[dict[str, Tensor], dict[str, Tensor]]

# Labels of 0 and 1 are multiplied by these, to reach branches such as `if (seconds > 30).any()`.
LABEL_SCALES = (1.0, 0.5, 5.0, 20.0, 1e3, 1e6, -1.0)
# The outputs of all samples have one of these values. From a magnitude of 15 on, a sigmoid is
# saturated. The first and the last lie beyond every label.
UNIFORM_OUTPUTS = (-1e15, -30.0, -15.0, -0.25, 0.5, 15.0, 30.0, 1e4, 1e15)
MODERATE_COLUMNS = slice(1, UNIFORM_OUTPUTS.index(30) + 1)
CENTER_COLUMN = UNIFORM_OUTPUTS.index(0.5)
# Outputs for the labels 0 and 1. The first pair lies just outside [0, 1]: a loss on logits moves it
# outward, and a loss on raw values inward.
OUTWARD_OUTPUTS = ((-0.25, 1.25), (-15.0, 15.0), (-30.0, 30.0))
# A sum of gradients below this fraction of their magnitudes is a rounding error.
ROUNDING_TOLERANCE = 1e-4
# The precision of an asymptote, as a fraction of the distance between both.
ASYMPTOTE_TOLERANCE = 0.02


@dataclass(eq=False)
class LossTerm:
    """Slopes are sums over samples. They are NaN where the loss does not accept its arguments."""

    kinds: set[PathKind]
    uses_label: bool
    # [LABEL_SCALES, UNIFORM_OUTPUTS, 2]: the samples with the label 0, and the others.
    slopes: Tensor
    # [LABEL_SCALES, UNIFORM_OUTPUTS]: the sum of the gradients' magnitudes.
    magnitudes: Tensor
    # [OUTWARD_OUTPUTS, 2]: the slope for a move away from 0, for the labels 0 and 1.
    outward_slopes: Tensor

    def get_slopes(self, label_scale: float, output: float) -> Tensor:
        return self.slopes[get_index(label_scale, output)]

    def compute_total_slopes(self) -> Tensor:
        """Return the sums over all samples. Gradients that cancel each other give exactly 0."""
        sums = self.slopes.sum(-1)
        return sums.masked_fill(sums.abs() <= ROUNDING_TOLERANCE * self.magnitudes, 0)

    def has_exponential(self) -> bool:
        return not self.kinds.isdisjoint({"logistic", "exponential"})

    def is_shift_invariant(self) -> bool:
        """Return whether only differences between the samples' outputs matter, as for a ranking."""
        if not self.magnitudes[:, MODERATE_COLUMNS].isfinite().any():
            return False  # It is undefined for the label 0, as `output - label.log()` is.
        return not self.compute_total_slopes()[:, MODERATE_COLUMNS].nan_to_num().any()

    def is_penalty(self) -> bool:
        """Return whether no label reverses a slope, or raises a positive output."""
        if self.kinds == {"logistic"}:
            return False  # It may be a cross-entropy with a low target.
        slopes = self.slopes[torch.tensor(LABEL_SCALES) > 0]
        raises, lowers = (each.any(2).any(0) for each in (slopes < 0, slopes > 0))
        return not (raises[CENTER_COLUMN:].any() or (raises & lowers).any())

    def is_linear(self) -> bool:
        """Return whether the label adds a constant to the slope, as in `-label * output`."""
        effects = (self.slopes - self.slopes[0]).nan_to_num()
        left, right = effects[:, CENTER_COLUMN - 1 : CENTER_COLUMN + 1].unbind(1)
        is_constant = torch.allclose(left, right, rtol=ROUNDING_TOLERANCE, atol=0)
        return is_constant and self.kinds == {"other"} and not self.is_shift_invariant()

    def has_constant_slope(self) -> bool:
        """Return whether the term is linear near the output 0, as `output.exp().log()` is."""
        left, right = self.compute_total_slopes()[0, CENTER_COLUMN - 1 : CENTER_COLUMN + 1]
        return bool((left - right).abs() < ROUNDING_TOLERANCE * right.abs())

    def is_monotonic(self) -> bool:
        """Return whether the slope has one sign for all outputs and all non-negative labels."""
        slopes = self.slopes[torch.tensor(LABEL_SCALES) > 0]
        return not ((slopes < 0).any() and (slopes > 0).any())

    def is_bounded(self) -> bool:
        """Return whether the slope stops growing where a sigmoid saturates."""
        center, near, far = (
            torch.cat([self.get_slopes(1, output) for output in outputs]).abs().max()
            for outputs in ((-0.25, 0.5), (-15, 15), (-30, 30))
        )
        # The slope of `exp` grows by more than 1e6 up to 15, and may be 0 at 30 because of a clamp.
        grows_exponentially = "exponential" in self.kinds and near > 1e6 * center
        return bool(far <= 1.5 * max(near, center) < torch.inf and not grows_exponentially)

    def stops_increase(self) -> bool:
        """For a bounded slope: return whether it stops the rise of the output."""
        tolerance = ASYMPTOTE_TOLERANCE * self.magnitudes[0, CENTER_COLUMN]
        return bool(self.get_slopes(1, 30).sum() >= -tolerance)

    def is_classifier(self) -> bool:
        """Return whether the term by itself is a loss on logits, such as a cross-entropy."""
        is_saturating = self.uses_label and self.has_exponential() and self.is_bounded()
        fits_label = self.get_slopes(1e3, 30)[1] < 0 < self.get_slopes(1e3, 1e4)[1]
        return is_saturating and self.is_outward() and not (fits_label or self.has_moving_minimum())

    def is_always_outward(self) -> bool:
        return not (self.outward_slopes > 0).any()

    def is_outward(self) -> bool:
        negative, positive = self.outward_slopes[0]
        return bool(negative < 0 and positive <= 0)  # A steep sigmoid is saturated at 1.25.

    def is_growing(self) -> bool:
        _, near, far = self.outward_slopes
        return bool((far > 1.5 * near.clamp(min=0) + 1e-3).any())

    def has_minimum_near_label(self) -> bool:
        """For the label 20. No logit is that large."""
        return bool(self.get_slopes(20, 15)[1] < 0 < self.get_slopes(20, 30)[1])

    def has_moving_minimum(self) -> bool:
        """Return whether the label 1,000, unlike 20, has a finite minimum above the output 30."""
        totals, points = self.compute_total_slopes(), ((20, 30), (1e3, 30), (1e3, 1e4))
        small, near, far = (totals[get_index(*point)] for point in points)
        return bool(small > 0 > near and far > 0)

    def is_absolute_error(self) -> bool:
        """Return whether the slope is bounded, and the label 1e6 moves its sign change above 1e4.

        The slope of a loss on logits is constant there, and a quadratic penalty is not bounded.
        """
        points = ((20, 1e4), (1e6, 1e4), (1e6, 1e15))
        small, near, far = (self.get_slopes(*point)[1] for point in points)
        return "logistic" not in self.kinds and bool(near < 0 < far <= 1.5 * small < torch.inf)

    def has_moving_step(self) -> bool:
        """Return whether the label moves the slope's step between two constants, as in log-cosh.

        In a cross-entropy, it changes the ratio of the constants instead.
        """
        rows = self.slopes.transpose(1, 2).flatten(0, 1)
        rows = rows[rows.isfinite().all(1) & rows.any(1)]  # A mask may select no sample.
        heights = rows[:, -1:] - rows[:, :1]
        if len(rows) < 2 or not (heights > 0).all():
            return False
        rows = rows / heights
        is_moving = rows.amax(0) - rows.amin(0) > ASYMPTOTE_TOLERANCE
        is_between = (rows - rows[:, :1] - 0.5).abs() < 0.5 + ASYMPTOTE_TOLERANCE
        return bool(is_between.all() and is_moving.any() and not is_moving[0])


def get_index(label_scale: float, output: float) -> tuple[int, int]:
    return LABEL_SCALES.index(label_scale), UNIFORM_OUTPUTS.index(output)


def add_terms(terms: Collection[LossTerm]) -> LossTerm:
    return LossTerm(
        {kind for each in terms for kind in each.kinds},
        any(each.uses_label for each in terms),
        torch.stack([each.slopes for each in terms]).sum(0),
        torch.stack([each.magnitudes for each in terms]).sum(0),
        torch.stack([each.outward_slopes for each in terms]).sum(0),
    )


def measure_loss_terms(
    name: str, loss_function: LossFunction, calls: list[LossArguments]
) -> list[LossTerm]:
    """Return the terms whose gradient for the output `name` is not always 0."""
    scale_count, uniform_count = len(LABEL_SCALES), len(LABEL_SCALES) * len(UNIFORM_OUTPUTS)
    points = [
        *((scale, (each, each), False) for scale in LABEL_SCALES for each in UNIFORM_OUTPUTS),
        *((scale, (UNIFORM_OUTPUTS[CENTER_COLUMN],) * 2, True) for scale in LABEL_SCALES),
        *((1.0, pair, False) for pair in OUTWARD_OUTPUTS),
    ]
    gradients, kinds = compute_term_gradients(name, loss_function, calls, points)
    is_positive = torch.cat([labels[name] == 1 for _, labels in calls])

    def sum_by_label(values: Tensor) -> Tensor:
        return torch.stack([values[..., mask].sum(-1) for mask in (~is_positive, is_positive)], -1)

    def create_term(signature: Signature, values: Tensor) -> LossTerm:
        uniform, inverted, outward = values.tensor_split([uniform_count, -len(OUTWARD_OUTPUTS)])
        uniform = uniform.unflatten(0, (scale_count, -1))
        change = (uniform[:, CENTER_COLUMN] - inverted).abs()
        return LossTerm(
            kinds[signature],
            bool((change > ROUNDING_TOLERANCE * inverted.abs()).any()),
            sum_by_label(uniform),
            uniform.abs().sum(-1),
            sum_by_label(outward) * torch.tensor([-1, 1]),
        )

    return [create_term(key, each) for key, each in gradients.items() if each.nan_to_num().any()]


@torch.enable_grad()
def compute_term_gradients(
    name: str,
    loss_function: LossFunction,
    calls: list[LossArguments],
    points: list[tuple[float, tuple[float, float], bool]],
) -> tuple[dict[Signature, Tensor], dict[Signature, set[PathKind]]]:
    """Return the gradients of each term, with the shape [point, sample], and its kinds of paths.

    A point has a label scale, the outputs for the labels 0 and 1, and whether to swap those labels.
    """
    shape = (len(points), len(calls), len(calls[0][1][name]))
    gradients: dict[Signature, Tensor] = defaultdict(lambda: torch.zeros(shape).double())
    kinds: dict[Signature, set[PathKind]] = defaultdict(set)
    is_rejected = torch.zeros(shape, dtype=torch.bool)
    for index in itertools.product(range(len(points)), range(len(calls))):
        scale, (low, high), is_inverted = points[index[0]]
        outputs, labels = calls[index[1]]
        label = 1 - labels[name] if is_inverted else labels[name]
        output = torch.where(label == 1, high, low).to(outputs[name].dtype).requires_grad_()
        scaled = {key: values * scale for key, values in (labels | {name: label}).items()}
        try:
            loss = loss_function(outputs | {name: output.clone()}, scaled)
            for signature, term_kinds, gradient in iterate_term_gradients(loss, output):
                gradients[signature][index] += gradient
                kinds[signature] |= term_kinds
        except (Exception, SystemExit):  # These arguments are not those of the job.
            is_rejected[index] = True
    return {
        key: each.masked_fill(is_rejected, torch.nan).flatten(1) for key, each in gradients.items()
    }, kinds
