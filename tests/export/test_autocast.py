"""Scores do not depend on the caller's `torch.autocast` context."""

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch

from shardembed import load_model
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job


@pytest.mark.parametrize("is_serving_export", [False, True])
@pytest.mark.parametrize("model_config", [{}, {"factory": None, "name": "dlrm"}])
def test_scores_are_equal_under_autocast(tmp_path, model_config, is_serving_export):
    path, load = tmp_path / "model", load_model
    run_reference(create_model_job(tmp_path, model=model_config), path)
    if is_serving_export:
        write_serving_export(path, tmp_path / "serving")
        path, load = tmp_path / "serving", ServingModel
    rows = pq.read_table(tmp_path / "eval")
    with torch.autocast("cpu"):
        model = load(path)
        scores = [model.predict(rows) for _ in range(2)]
        assert torch.is_autocast_enabled("cpu")
    expected = load(path).predict(rows)
    for actual in scores:
        np.testing.assert_array_equal(actual, expected)
