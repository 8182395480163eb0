"""Evaluation in training and a loaded model compute what PyTorch does after `eval()`."""

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job

ATTRIBUTE = "self.offset = 0"
BUFFER = "self.register_buffer('offset', torch.zeros(1))"
EVAL = "def eval(self):\n    super().eval()\n    {}\n    return self\n"
TRAIN = "def train(self, mode=True):\n    {}\n    return super().train(mode)\n"


@pytest.mark.parametrize(
    ("constructor", "methods"),
    [
        (ATTRIBUTE, EVAL.format("self.offset -= 2")),
        (ATTRIBUTE, EVAL.format("self.offset = -2") + TRAIN.format("self.offset = 0")),
        (ATTRIBUTE, EVAL.format("self.head.bias.data -= 2")),
        (BUFFER, EVAL.format("self.offset -= 2")),
        (BUFFER, TRAIN.format("self.offset.fill_(0 if mode else -2)")),
    ],
)
def test_correction_for_inference_applies_to_metrics_and_scores(tmp_path, constructor, methods):
    results = []
    for name, forward, class_methods in (
        ("plain", "extra = 0 if self.training else -2", ""),
        ("hooks", "extra = self.offset", methods),
    ):
        directory, options = tmp_path / name, {"evaluation": {"interval_steps": 2}}
        job = create_model_job(
            directory, constructor, forward, "", class_methods, job_options=options
        )
        summary = run_reference(job, directory / "model")
        model, rows = shardembed.load_model(directory / "model"), pq.read_table(directory / "eval")
        results.append((summary, [model.predict(rows) for _ in range(2)]))
    (expected, expected_scores), (summary, scores) = results
    assert summary["model_digest"] == expected["model_digest"]
    assert summary["eval_log_loss"] == pytest.approx(expected["eval_log_loss"], rel=1e-5)
    np.testing.assert_allclose(scores, expected_scores, rtol=1e-5)
