"""The rounding and the encoding of `weight_dtype = "block16"`, against NumPy."""

import numpy as np
import pytest

from shardembed.config.job import DataConfig, Job, OptimizerConfig, OptimizersConfig, TableConfig
from shardembed.config.tables import build_table_layouts
from shardembed.errors import NumericError
from shardembed.numerics.optimizers import apply_row_gradients
from shardembed.numerics.row_format import decode_block16_rows, encode_weights, round_block16
from shardembed.numerics.rows import initialize_rows

WIDTHS = [1, 9, 10, 16, 17, 33, 100, 128, 160]
QUANTIZATION_STEP = 2.0**-31


def build_layout(width, **settings):
    table = TableConfig(
        name="table", num_embeddings=1000, embedding_dim=width, weight_dtype="block16", **settings
    )
    optimizer = OptimizersConfig(sparse=OptimizerConfig(name="sgd", lr=1.0))
    job = Job(data=DataConfig(train=""), tables=(table,), optimizer=optimizer)
    return build_table_layouts(job, 1)[0]


def compute_spacings(values):
    """Return for each value the least power of two of which its block's maximum is 32767 times."""
    spacings = np.empty(values.shape)
    for start in range(0, values.shape[1], 32):
        maxima = abs(values[:, start : start + 32]).max(axis=1, keepdims=True).astype(np.float64)
        exponents = np.ceil(np.log2(np.maximum(maxima / 32767, QUANTIZATION_STEP)))
        spacings[:, start : start + 32] = 2**exponents
    return spacings


def draw_weights(width, row_count=2000):
    """Each row's maximum is just below a power of two. Some blocks are zero."""
    rng = np.random.default_rng(width)
    values = rng.uniform(-1, 1, (row_count, width))
    values[:, -1] = rng.choice([-1, 1], row_count) * (1 - rng.integers(1, 1024, row_count) * 2**-24)
    values[::7, :32] = 0
    values *= 2.0 ** rng.integers(-34, 8, (row_count, 1))
    return np.rint(values / QUANTIZATION_STEP).astype(np.float32) * np.float32(QUANTIZATION_STEP)


def update_rows(layout, weights, changes, step):
    state, rows = np.empty((len(weights), 0), np.float32), np.arange(len(weights))
    apply_row_gradients(layout, step, 1.0, 1.0, weights, state, rows, -changes)


@pytest.mark.parametrize("width", WIDTHS)
def test_nearest_rounding_is_stored_without_loss(width):
    layout, values = build_layout(width), draw_weights(width)
    spacings = compute_spacings(values)
    expected = (np.floor(values / spacings + 0.5) * spacings + 0.0).astype(np.float32)
    round_block16(layout, values)
    differences = abs(values - expected) / spacings  # Only a near tie may round otherwise.
    assert np.isin(differences, [0, 1]).all() and differences.mean() < 1e-3
    stored = encode_weights(layout, values)
    assert stored.shape[1] == {10: 9, 16: 9, 33: 25, 100: 57, 128: 65, 160: 82}.get(width, width)
    assert not (stored.view(np.uint32) == 2**31).any()  # A move would lose the sign of -0.0.
    if stored is not values:
        decoded = np.empty_like(values)
        decode_block16_rows(stored, np.arange(len(values)), decoded)
        assert decoded.tobytes() == values.tobytes()


@pytest.mark.parametrize("width", WIDTHS)
def test_update_rounds_to_a_neighbor_and_changes_no_rounded_value(width):
    layout, exact = build_layout(width), draw_weights(width)
    weights, spacings = np.zeros_like(exact), compute_spacings(exact)
    update_rows(layout, weights, exact.astype(np.float64), 0)
    assert not np.fmod(weights, spacings).any() and (abs(weights - exact) < spacings).all()
    repeated = weights.copy()
    update_rows(layout, repeated, np.zeros(weights.shape), 1)
    assert repeated.tobytes() == weights.tobytes()


def test_updates_far_below_the_spacing_are_unbiased():
    layout, step_count, change = build_layout(128), 2000, 2.0**-24
    weights = np.random.default_rng(0).uniform(-0.1, 0.1, (16, 128)).astype(np.float32)
    round_block16(layout, weights)
    initial = weights.astype(np.float64)
    assert compute_spacings(weights).min() == 64 * change
    for step in range(step_count):
        update_rows(layout, weights, np.full(weights.shape, change), step)
    ratios = (weights - initial) / (step_count * change)
    # The sum of independent roundings has a standard deviation of 0.18.
    assert abs(ratios.mean() - 1) < 0.015 and 0.15 < ratios.std() < 0.21


@pytest.mark.parametrize("change", [np.nan, np.inf, 300.0])
def test_weight_out_of_range_is_an_error(change):
    with pytest.raises(NumericError, match="table 'table'"):
        update_rows(build_layout(33), np.zeros((1, 33), np.float32), np.full((1, 33), change), 0)


@pytest.mark.parametrize("initializer", ["uniform", "normal", "constant"])
@pytest.mark.parametrize("scale", [0.0, 1e-12, 0.01, 0.99999, 1.0])
def test_seeded_values_need_no_rounding(initializer, scale):
    layout = build_layout(40, initializer=initializer, initializer_scale=scale)
    values = np.empty((1000, 40), np.float32)
    initialize_rows(layout, np.arange(1000), 0, values)
    rounded = values.copy()
    round_block16(layout, rounded)
    assert rounded.tobytes() == values.tobytes()
    expected = scale / 3**0.5 if initializer == "uniform" else scale
    assert np.sqrt((values**2).mean()) == pytest.approx(expected, rel=0.02, abs=1e-10)
