import math

import numpy as np
import pytest
import torch

from shardembed.errors import InvalidJobError
from shardembed.models.execution.module_state import allocate_dense_values
from shardembed.models.preflight.description import describe_model
from shardembed.numerics.dense_sums import DenseSums, round_dense_sums
from tests.support.models import compute_gradients, create_runner, draw_micro_batch, get_tensor

MODELS = [
    *({"model": {"name": name}} for name in ("deepfm", "mlp", "dlrm", "dcn_v2")),
    {"factory": "NormalizedModel"},
]
TWO_LABELS = {"label": ["click", "purchase"]}


def check_equal(first, second):
    for first_value, second_value in zip(first, second, strict=True):
        assert np.asarray(first_value).tobytes() == np.asarray(second_value).tobytes()


def copy_with_offset(array, offset):
    result = np.empty(array.size + offset, array.dtype)[offset:].reshape(array.shape)
    result[...] = array
    return result


@pytest.mark.parametrize("pooling", ["sum", "mean"])
@pytest.mark.parametrize("options", MODELS, ids=str)
def test_bits_depend_on_neither_addresses_nor_earlier_micro_batches(tmp_path, options, pooling):
    tables = [
        {"name": name, "num_embeddings": 9, "embedding_dim": 20, "pooling": pooling}
        for name in "abc"
    ]
    runner = create_runner(tmp_path, tables=tables, **options)
    batch, vectors = draw_micro_batch(runner, 19)
    expected = compute_gradients(runner, batch, vectors)
    for offset in (1, 2, 3, 5, 8):
        compute_gradients(runner, *draw_micro_batch(runner, offset, seed=offset), step=offset)
        runner.predict_logits(batch, vectors)
        runner.bind_values(copy_with_offset(runner.get_initial_values(), offset))
        moved = type(batch)(*(copy_with_offset(array, offset) for array in batch[:6]))
        inputs = copy_with_offset(vectors, offset)
        output = inputs if offset % 2 else copy_with_offset(vectors * np.nan, offset)
        check_equal(compute_gradients(runner, moved, inputs, gradient_output=output), expected)
        check_equal([output], [expected[1]])


@pytest.mark.parametrize("options", MODELS, ids=str)
@pytest.mark.parametrize("lengths", [[[0]] * 4, [[2]] * 4, [[0, 0], [1, 0], [0, 0], [0, 0]]])
def test_single_samples_and_empty_features_give_finite_gradients(tmp_path, options, lengths):
    runner = create_runner(tmp_path, **options)
    batch, vectors = draw_micro_batch(runner, lengths=lengths)
    loss, vector_gradients, sums = compute_gradients(runner, batch, vectors)
    assert loss > 0 and np.isfinite(vector_gradients).all() and np.isfinite(sums).all()
    assert runner.predict_logits(batch, vectors).shape == (len(lengths[0]), 1)


@pytest.mark.parametrize("offset", [0, 1])
@pytest.mark.parametrize("options", MODELS, ids=str)
def test_bound_values_are_read_on_each_use_and_never_written(tmp_path, options, offset):
    runner = create_runner(tmp_path, **options)
    initial = runner.get_initial_values()
    values = copy_with_offset(initial, offset) if offset else allocate_dense_values(len(initial))
    values[:] = initial
    runner.bind_values(values)
    inputs = draw_micro_batch(runner)
    loss = compute_gradients(runner, *inputs)[0]
    describe_model(runner)
    assert np.array_equal(values, initial)
    values *= 2
    assert compute_gradients(runner, *inputs)[0] != loss


def test_dropout_depends_on_seed_step_and_micro_batch(tmp_path):
    runner = create_runner(tmp_path / "first", "NormalizedModel")
    other = create_runner(tmp_path / "second", "NormalizedModel", seed=2)
    other.bind_values(runner.get_initial_values())
    inputs = draw_micro_batch(runner)
    keys = [(runner, 0, 0), (runner, 1, 0), (runner, 0, 1), (other, 0, 0)]
    assert len({compute_gradients(owner, *inputs, *key)[0] for owner, *key in keys}) == 4
    check_equal([runner.predict_logits(*inputs)], [other.predict_logits(*inputs)])


def test_batch_normalization_reports_its_change(tmp_path):
    runner = create_runner(tmp_path, "NormalizedModel")
    captured = []
    runner.module.first.register_forward_hook(lambda *arguments: captured.append(arguments[2]))
    for _ in range(2):
        sums = compute_gradients(runner, *draw_micro_batch(runner))[2]
        change = get_tensor(runner, "normalization.running_mean").read(sums)
        np.testing.assert_allclose(change, 0.1 * captured[-1].detach().mean(0), atol=1e-7)
        assert get_tensor(runner, "normalization.num_batches_tracked").read(sums) == 1
    sums = compute_gradients(runner, *draw_micro_batch(runner, 1))[2]
    assert not sums[runner.layout.buffer_row_start :].any()


def test_batch_normalization_without_running_statistics_accepts_one_sample(tmp_path):
    model = {"kwargs": {"track_running_stats": False}}
    runner = create_runner(tmp_path, "NormalizedModel", model)
    assert math.isfinite(compute_gradients(runner, *draw_micro_batch(runner, 1))[0])


def test_tied_unused_and_constant_tensors(tmp_path):
    runner = create_runner(tmp_path, "MixedTensorsModel")
    layout, values = describe_model(runner).layout, runner.get_initial_values()
    assert np.isfinite(values).all()
    assert get_tensor(runner, "left.weight").aliases == ("right.weight",)
    assert runner.module.left.weight is runner.module.right.weight
    constants = [
        item.name for item in layout.tensors if item.row_start >= layout.constant_row_start
    ]
    assert sorted(constants) == ["floor", "frozen", "hash_seed"]
    assert get_tensor(runner, "hash_seed").read(values).tolist() == [2**62 + 1]
    assert np.isneginf(get_tensor(runner, "floor").read(values)).all()
    for _ in range(2):
        sums = compute_gradients(runner, *draw_micro_batch(runner))[2]
        assert get_tensor(runner, "call_count").read(sums) == 1
        assert get_tensor(runner, "left.weight").read(sums).any()
        assert not get_tensor(runner, "unused.weight").read(sums).any()
        assert not sums[layout.constant_row_start :].any()


@pytest.mark.parametrize("factory", [None, "NamedOutputsModel"])
def test_custom_loss_receives_named_outputs_and_is_weighted(tmp_path, factory):
    model = {"loss": "tests.support.models:compute_squared_error", "raw_outputs": []}
    runner = create_runner(tmp_path, factory, model, data=TWO_LABELS)
    batch, vectors = draw_micro_batch(runner)
    logits = runner.predict_logits(batch, vectors)
    penalties = logits[:, 0] ** 2 * (factory is not None)
    expected = (((logits - batch.labels) ** 2).sum(1) + penalties) @ batch.sample_weights
    loss, gradients, _ = compute_gradients(runner, batch, vectors)
    assert loss == pytest.approx(expected, rel=1e-5)
    losses = [
        compute_gradients(runner, batch, vectors + np.float32(distance) * gradients)[0]
        for distance in (-0.003, 0.003)
    ]
    assert (losses[1] - losses[0]) / 0.006 == pytest.approx(gradients @ gradients, rel=0.02)


def test_outputs_are_matched_to_labels_by_name(tmp_path):
    named = create_runner(tmp_path / "named", "NamedOutputsModel", data=TWO_LABELS)
    plain = create_runner(tmp_path / "plain", "LinearModel", data=TWO_LABELS)
    inputs = draw_micro_batch(named)
    check_equal(compute_gradients(named, *inputs), compute_gradients(plain, *inputs))
    misnamed = create_runner(tmp_path / "other", "NamedOutputsModel", data={"label": ["a", "b"]})
    with pytest.raises(InvalidJobError, match=r"no output for data\.label 'a'"):
        describe_model(misnamed)


@pytest.mark.parametrize("options", MODELS, ids=str)
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_input_is_reported(tmp_path, options, value):
    runner = create_runner(tmp_path, **options)
    batch, vectors = draw_micro_batch(runner)
    vectors[3] = value
    result = runner.train_micro_batch(batch, vectors, 0, 0)
    is_non_finite = np.zeros(1 + len(runner.layout.tensors), bool)
    sums = DenseSums.create_zeros(runner.layout.row_count, 1)
    runner.accumulate_gradients(batch, result, sums, is_non_finite)
    assert is_non_finite[1:].any()


@pytest.mark.parametrize("options", MODELS, ids=str)
def test_dense_sums_are_exact_in_any_order(tmp_path, options):
    runner, inputs = create_runner(tmp_path, **options), []
    for index, weight in enumerate(np.float32([1, 1e-24, 1e12, 1e-12])):
        batch, vectors = draw_micro_batch(runner, seed=index)
        inputs.append((batch._replace(sample_weights=weight * batch.sample_weights), vectors))
    parts = [compute_gradients(runner, *inputs[index], 0, index)[2].ravel() for index in range(4)]
    expected = [math.fsum(column) for column in np.transpose(parts).tolist()]
    is_non_finite = np.zeros(1 + len(runner.layout.tensors), bool)
    for order in ([0, 1, 2, 3], [2, 0, 3, 1]):
        sums = DenseSums.create_zeros(runner.layout.row_count, len(order))
        for index in order:
            result = runner.train_micro_batch(*inputs[index], 0, index)
            runner.accumulate_gradients(inputs[index][0], result, sums, is_non_finite)
        assert round_dense_sums(sums).ravel().tolist() == expected
    assert not is_non_finite.any()


def test_training_ignores_the_callers_gradient_mode(tmp_path):
    runner = create_runner(tmp_path, "LinearModel")
    expected = compute_gradients(runner, *draw_micro_batch(runner))
    with torch.no_grad():
        check_equal(compute_gradients(runner, *draw_micro_batch(runner)), expected)
