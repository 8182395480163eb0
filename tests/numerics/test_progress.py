from fractions import Fraction

import numpy as np
import pytest

from shardembed.config.progress import TrainingProgress
from shardembed.errors import NumericError
from shardembed.numerics.gradients import check_finite_gradients
from shardembed.numerics.progress import advance_progress, round_loss, sum_losses


@pytest.mark.parametrize(
    ("is_non_finite", "name"), [([True, False], "embedding"), ([False, True], "'head.weight'")]
)
def test_non_finite_gradient_names_tensor_and_step(is_non_finite, name):
    with pytest.raises(NumericError, match=f"step 12.*{name}"):
        check_finite_gradients(np.array(is_non_finite), 12, ["head.weight"])


def test_rounded_losses_add_exactly():
    losses = [round_loss(loss) for loss in np.random.default_rng(0).uniform(0, 100, 1000)]
    assert sum(losses) == sum(sorted(losses)) == sum(losses[:77]) + sum(losses[77:])


def test_progress_weights_the_loss_by_samples():
    stored = TrainingProgress(
        gradient_exponents=(-1,), adam_step_offsets=(3,), exponent_limits=(2,)
    )
    progress = advance_progress(stored, 99, 99.0)
    assert progress == TrainingProgress(1, 99, (), 1.0, (3,))
    assert advance_progress(progress, 1, 101.0).train_loss == pytest.approx(2.0)
    with pytest.raises(NumericError, match="step 1"):
        advance_progress(progress, 1, np.inf)


def test_loss_terms_are_exact_over_the_range_of_float64():
    rng = np.random.default_rng(0)
    losses = [round_loss(rng.uniform(-1, 1) * 2.0**exponent) for exponent in range(-20, 1004)]
    terms = sum_losses(np.array([sum_losses(np.array(losses[host::3])) for host in range(3)]))
    expected = sum(map(Fraction, losses))
    assert (sum(map(Fraction, terms)), terms[0]) == (expected, float(expected))
    assert np.isnan(sum_losses(np.array([np.inf, -np.inf]))[0])
