"""The FTRL kernel against Algorithm 1 of McMahan et al., 2013, in float64."""

import numpy as np
import pytest

from shardembed.config.loader import build_job
from shardembed.config.tables import build_table_layouts
from shardembed.errors import NumericError
from shardembed.numerics.optimizers import apply_row_gradients

ROW_COUNT = 50


def create_table(width, name="ftrl", **settings):
    """Return a layout, its weights and its state."""
    table = {"name": "a", "num_embeddings": ROW_COUNT, "embedding_dim": width}
    table["optimizer"] = {"name": name, "lr": 0.1} | settings
    layout = build_table_layouts(build_job({"data": {"train": "a"}, "tables": [table]}, "/"), 1)[0]
    widths = (width, layout.get_state_width(width))
    return layout, *(np.zeros((ROW_COUNT, each), np.float32) for each in widths)


@pytest.mark.parametrize("width", [1, 17, 128])
def test_weights_and_their_exact_zeros_equal_the_published_algorithm(width):
    alpha, beta, l1, l2, rng = 0.1, 1.0, 3.0, 0.5, np.random.default_rng(width)
    layout, weights, state = create_table(width, eps=beta, l1=l1, l2=l2)
    z, n, expected = np.zeros((3, ROW_COUNT, width))
    for step in range(2000):
        rows = np.unique((ROW_COUNT * rng.random(10) ** 4).astype(np.int64))
        gradient = expected[rows] + rng.standard_normal((len(rows), width))
        sigma = (np.sqrt(n[rows] + gradient**2) - np.sqrt(n[rows])) / alpha
        z[rows] += gradient - sigma * expected[rows]
        n[rows] += gradient**2
        expected = -(z - np.sign(z) * l1) / ((beta + np.sqrt(n)) / alpha + l2) * (abs(z) > l1)
        apply_row_gradients(layout, step, 1, 1, weights, state, rows, gradient)
    np.testing.assert_allclose(weights, expected, rtol=0, atol=1e-6)
    np.testing.assert_array_equal(weights == 0, expected == 0)
    assert 0.1 < np.mean(weights == 0) < 0.9
    assert not any(np.signbit(array[array == 0]).any() for array in (weights, state))


@pytest.mark.parametrize("rate_factor", [1.0, 0.0])
def test_zero_state_continues_from_loaded_weights_as_adagrad_does(rate_factor):
    results, rows = [], np.arange(ROW_COUNT)
    for name in ("ftrl", "adagrad"):
        layout, weights, state = create_table(20, name, initial_accumulator_value=0.1)
        weights[:] = 0.5
        for step, gradient in enumerate(np.random.default_rng(0).normal(0, 0.01, (5, 50, 20))):
            apply_row_gradients(
                layout, step, 1, rate_factor / (1 + step), weights, state, rows, gradient
            )
        results.append(weights)
    np.testing.assert_allclose(*results, rtol=3e-7)
    assert (results[0] == 0.5).all() == (rate_factor == 0)


@pytest.mark.parametrize("gradient", [np.nan, 1e30])
def test_state_that_is_not_finite_is_reported(gradient):
    layout, weights, state = create_table(3, l1=1.0)
    with pytest.raises(NumericError, match="table 'a'"):
        apply_row_gradients(
            layout, 0, 1, 1, weights, state, np.arange(1), np.full((1, 3), gradient)
        )
