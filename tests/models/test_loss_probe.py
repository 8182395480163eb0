"""The terms of `model.loss` that the quality gate compares."""

from unittest.mock import Mock

import pytest
import torch
from torch.nn import functional

from shardembed.models.loss_probe import compute_unpenalized_losses, detect_offset_invariance


def compute_cross_entropy(logits, labels):
    return functional.binary_cross_entropy_with_logits(logits, labels, reduction="none")


def build_loss(expression):
    """`x` is the output of the label `y`. `extra` and `penalty` are additional outputs."""
    functions = {"bce": compute_cross_entropy, "torch": torch, "F": functional}
    return lambda outputs, labels: eval(expression, functions | outputs | {"y": labels["x"]})


def draw_arguments():
    values = torch.rand(4, 64, generator=torch.Generator().manual_seed(0))
    outputs = {"x": 4 * values[0] - 5, "extra": values[1] + 0.5, "penalty": 3 * values[2]}
    return outputs | {"name": "text"}, {"x": values[3].round()}


@pytest.mark.parametrize(
    "penalty", ["penalty", "1e3 * penalty.square().mean()", "penalty * extra", "0 * penalty"]
)
@pytest.mark.parametrize("expression", ["bce(x, y)", "bce(x.mul_(2), y)"])
def test_only_terms_without_labels_and_their_outputs_are_removed(expression, penalty):
    losses = compute_unpenalized_losses(build_loss(f"{expression} + {penalty}"), *draw_arguments())
    torch.testing.assert_close(losses[0], build_loss(expression)(*draw_arguments()))


LOSSES_OF_TWO_OUTPUTS = [
    "bce(x + extra, y)",
    "extra * bce(x, y)",
    "bce(extra, y)",
    "(x - y) ** 2 / extra",
    "-torch.distributions.Normal(x, extra).log_prob(y)",
]


@pytest.mark.parametrize("expression", LOSSES_OF_TWO_OUTPUTS)
def test_loss_with_an_additional_output_in_its_main_term_is_not_compared(expression):
    losses = compute_unpenalized_losses(build_loss(f"{expression} + penalty"), *draw_arguments())
    assert losses.isnan().all()


def test_call_count_does_not_depend_on_the_penalty_count():
    outputs, labels = draw_arguments()
    outputs |= {f"penalty_{index}": outputs["penalty"] for index in range(200)}
    loss_function = Mock(side_effect=build_loss("bce(x, y) + penalty"))
    assert compute_unpenalized_losses(loss_function, outputs, labels).isfinite().all()
    assert loss_function.call_count == 4


def test_likelihood_without_its_normalizer_is_not_compared():
    assert compute_unpenalized_losses(build_loss("extra - y * x"), *draw_arguments()).isnan().all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The penalty is not separated")
@pytest.mark.parametrize(
    "expression",
    [
        "(1 + y) * (bce(x, y) + {})",
        "(x - y) ** 2 - 9 + {}",
        *(f"{loss} + {{}}" for loss in LOSSES_OF_TWO_OUTPUTS),
    ],
)
def test_penalty_is_removed_from_a_weighted_or_negative_loss(expression):
    losses = compute_unpenalized_losses(build_loss(expression.format("penalty")), *draw_arguments())
    torch.testing.assert_close(losses[0], build_loss(expression.format(0))(*draw_arguments()))


PAIRWISE_LOSS = "(y[:, None] * (1 - y) * F.softplus(x - x[:, None])).mean(1)"


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        (f"{PAIRWISE_LOSS} + penalty", True),
        ("-y * x.log_softmax(0)", True),
        (f"{PAIRWISE_LOSS} + 1e-3 * bce(x, y)", False),
        ("bce(x, y)", False),
        ("bce(extra, y)", False),
        ("F.binary_cross_entropy(x, y, reduction='none')", False),
    ],
)
def test_offset_invariance_is_detected(expression, expected):
    assert detect_offset_invariance(build_loss(expression), [draw_arguments()], "x") == expected
