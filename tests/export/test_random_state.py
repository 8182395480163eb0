"""A loaded model leaves the caller's generator alone, unless its scores are random."""

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch

import shardembed
from shardembed.models.runner import DenseRunner
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job

DROPOUT = "dense = nn.functional.dropout(dense, training={})"


def load_warm_model(directory, forward, model=None):
    run_reference(create_model_job(directory, "", forward, model=model), directory / "model")
    model, rows = shardembed.load_model(directory / "model"), pq.read_table(directory / "eval")
    return model, rows, model.predict(rows)


@pytest.mark.parametrize("model", [{}, {"factory": None, "name": "dlrm"}])
def test_draws_during_a_prediction_continue_the_callers_sequence(tmp_path, monkeypatch, model):
    model, rows, _ = load_warm_model(tmp_path, DROPOUT.format("self.training"), model)
    draws, run_forward = [], DenseRunner.run_forward

    def draw_and_run_forward(*arguments):  # As another thread would.
        draws.append(torch.rand(1).item())
        return run_forward(*arguments)

    monkeypatch.setattr(DenseRunner, "run_forward", draw_and_run_forward)
    torch.manual_seed(0)
    for _ in range(2):
        model.predict(rows)
    torch.manual_seed(0)
    assert draws and draws == [torch.rand(1).item() for _ in draws]


def test_random_scores_are_repeatable(tmp_path):
    model, rows, expected = load_warm_model(tmp_path, DROPOUT.format(True))
    for seed in range(2):
        state = torch.manual_seed(seed).get_state()
        np.testing.assert_array_equal(model.predict(rows), expected)
        assert torch.equal(torch.get_rng_state(), state)
