import numpy as np
import pytest

from shardembed.config.progress import TrainingProgress
from shardembed.errors import NumericError
from shardembed.numerics.gradient_exponents import (
    MIN_EXPONENT,
    adapt_exponents,
    advance_progress,
    get_initial_exponents,
    round_loss,
)

TENSOR_NAMES = ["head.weight"]


def test_accepted_quantization_steps_are_exact_and_precise_after_at_most_one_redo():
    rng = np.random.default_rng(0)
    exponents = get_initial_exponents(len(TENSOR_NAMES))
    for step in range(2000):
        magnitudes = 2.0 ** rng.uniform(-149, 127, 2) * (rng.random(2) < 0.9)
        count = int(rng.integers(1, 5000))
        decision = adapt_exponents(exponents, magnitudes, count, step, TENSOR_NAMES)
        if decision.must_redo:
            exponents = decision.exponents
            decision = adapt_exponents(exponents, magnitudes, count, step, TENSOR_NAMES)
        assert not decision.must_redo
        for magnitude, exponent in zip(magnitudes, exponents, strict=True):
            quantization_units = magnitude * count / 2.0**exponent
            assert quantization_units <= 2**51
            assert quantization_units >= 2**33 or magnitude == 0 or exponent == MIN_EXPONENT
        exponents = decision.exponents


def test_exponent_rises_at_once_and_falls_by_one():
    assert adapt_exponents((-40, -40), np.array([2.0**8, 2.0**-4]), 1, 0, TENSOR_NAMES) == (
        False,
        (-35, -41),
    )
    assert adapt_exponents((-40, -7), np.zeros(2), 1, 0, TENSOR_NAMES) == (False, (-40, -7))


@pytest.mark.parametrize(
    ("magnitudes", "name"), [([np.inf, 1], "embedding"), ([1, np.nan], "'head.weight'")]
)
def test_non_finite_magnitude_names_tensor_and_step(magnitudes, name):
    with pytest.raises(NumericError, match=f"step 12.*{name}"):
        adapt_exponents((-40, -40), np.array(magnitudes), 1, 12, TENSOR_NAMES)


def test_rounded_losses_add_exactly():
    losses = [round_loss(loss) for loss in np.random.default_rng(0).uniform(0, 100, 1000)]
    assert sum(losses) == sum(sorted(losses)) == sum(losses[:77]) + sum(losses[77:])


def test_progress_weights_the_loss_by_samples():
    progress = advance_progress(TrainingProgress(adam_step_offsets=(3,)), 99, 99.0, (-1, -2))
    assert progress == TrainingProgress(1, 99, (-1, -2), 1.0, (3,))
    assert advance_progress(progress, 1, 101.0, (-1, -2)).train_loss == pytest.approx(2.0)
    with pytest.raises(NumericError, match="step 1"):
        advance_progress(progress, 1, np.inf, (-1, -2))
