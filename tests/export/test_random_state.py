"""A loaded model leaves the caller's generator alone, unless its scores are random."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch

import shardembed
from shardembed.export.inference.requests import RequestDecoder
from shardembed.models.execution.runner import DenseRunner
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job

DROPOUT = "dense = nn.functional.dropout(dense, training={})"
ATTENTION = "nn.functional.scaled_dot_product_attention(*[dense[:, None, None]] * 3)"


def load_warm_model(directory, forward, model=None):
    run_reference(create_model_job(directory, "", forward, model=model), directory / "model")
    model, rows = shardembed.load_model(directory / "model"), pq.read_table(directory / "eval")
    return model, rows, model.predict(rows)


@pytest.mark.parametrize(
    ("forward", "model"),
    [
        (DROPOUT.format("self.training"), {}),
        (ATTENTION, {}),
        ("", {"factory": None, "name": "dlrm"}),
    ],
)
def test_draws_during_a_prediction_continue_the_callers_sequence(
    tmp_path, monkeypatch, forward, model
):
    model, rows, expected = load_warm_model(tmp_path, forward, model)
    draws, run_forward = [], DenseRunner.run_forward

    def draw_and_run_forward(*arguments):
        with ThreadPoolExecutor(1) as executor:
            draws.append(executor.submit(torch.rand, 1).result().item())
        return run_forward(*arguments)

    monkeypatch.setattr(DenseRunner, "run_forward", draw_and_run_forward)
    torch.manual_seed(0)
    for _ in range(2):
        np.testing.assert_array_equal(model.predict(rows), expected)
    torch.manual_seed(0)
    assert draws and draws == [torch.rand(1).item() for _ in draws]


def test_first_prediction_of_a_traced_model_repeats_no_draw_of_the_caller(tmp_path, monkeypatch):
    _, rows, expected = load_warm_model(tmp_path, DROPOUT.format("self.training"))
    draws = []

    def draw_before(function):
        def call_function(*arguments, **keywords):
            with ThreadPoolExecutor(1) as executor:
                draws.append(executor.submit(torch.rand, 1).result().item())
            return function(*arguments, **keywords)

        return call_function

    for owner, name in (DenseRunner, "run_forward"), (torch.nn.Module, "eval"):
        monkeypatch.setattr(owner, name, draw_before(getattr(owner, name)))
    torch.manual_seed(0)
    np.testing.assert_array_equal(shardembed.load_model(tmp_path / "model").predict(rows), expected)
    draws.append(torch.rand(1).item())
    torch.manual_seed(0)
    assert len(draws) > 2 and draws == [torch.rand(1).item() for _ in draws]


def test_random_scores_are_repeatable(tmp_path):
    model, rows, expected = load_warm_model(tmp_path, DROPOUT.format(True))
    for seed in range(2):
        state = torch.manual_seed(seed).get_state()
        np.testing.assert_array_equal(model.predict(rows), expected)
        assert torch.equal(torch.get_rng_state(), state)


@pytest.mark.parametrize(
    "forward",
    [
        "dense = torch.where(dense == -9, torch.randn_like(dense), dense)",
        "if (dense == -9).any(): dense = torch.randn_like(dense)",
    ],
)
def test_draws_for_inputs_outside_the_fixed_samples_are_repeatable(tmp_path, forward):
    model, rows, _ = load_warm_model(
        tmp_path, forward, {"execution": "eager"} if "if" in forward else {}
    )
    request = rows.to_pydict() | {"dense_0": [-9.0] * len(rows)}
    expected = shardembed.load_model(tmp_path / "model").predict(request)
    for seed in range(3):
        state = torch.manual_seed(seed).get_state()
        np.testing.assert_array_equal(model.predict(request), expected)
        assert torch.equal(torch.get_rng_state(), state)


@pytest.mark.parametrize("model", [{}, {"factory": None, "name": "mlp"}])
def test_random_loss_is_seeded_in_every_call(tmp_path, model):
    definitions = (
        "def compute_loss(outputs, labels):\n"
        "    return (outputs['label'] - labels['label']) ** 2 * torch.rand(len(labels['label']))"
    )
    model = model | {"loss": "stateful_ranking:compute_loss", "raw_outputs": ["label"]}
    job = create_model_job(tmp_path, definitions=definitions, model=model)
    run_reference(job, tmp_path / "model")
    model = shardembed.load_model(tmp_path / "model")
    (batch,) = RequestDecoder(job).decode_request(pq.read_table(tmp_path / "eval"))
    batch = batch._replace(labels=np.ones((batch.sample_count, 1), np.float32))
    expected = model.predict_logits(
        batch, [lambda outputs, _: torch.rand_like(outputs["label"])[:, None]]
    )
    assert (expected[:, 1] > 0).all()
    for seed in range(2):
        torch.manual_seed(seed)
        np.testing.assert_array_equal(
            model.predict_logits(
                batch, [lambda outputs, _: torch.rand_like(outputs["label"])[:, None]]
            ),
            expected,
        )
