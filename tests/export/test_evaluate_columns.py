"""`evaluate` on logs that lack the columns on which no score depends."""

import json
import shlex

import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed import load_model
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.jobs import create_job


@pytest.mark.parametrize("column", ["weight", "click"])
def test_suggested_option_evaluates_without_the_column(tmp_path, column):
    data = {"label": ["click", "purchase"], "sample_weight": "weight"}
    run_reference(create_job(tmp_path, data=data), model_path := tmp_path / "model")
    table = pq.read_table(tmp_path / "eval").drop_columns(column)
    pq.write_table(table, path := tmp_path / "traffic.parquet")
    message = run_command("evaluate", model_path, path, expected_status=2).stderr
    options = shlex.split(message.partition("without it, add")[2])
    result = json.loads(run_command("evaluate", model_path, path, "--json", *options).stdout)
    scores = load_model(model_path).predict(table)[:, 1]
    losses = -np.log(np.where(table["purchase"], scores, 1 - scores))
    expected = np.average(losses, weights=table.to_pydict().get("weight"))
    assert result["labels"]["purchase"]["log_loss"] == pytest.approx(expected, rel=1e-5)


def test_inspect_names_the_default_model(tmp_path):
    run_reference(create_job(tmp_path, model={"name": None}), tmp_path / "model")
    assert (
        json.loads(run_command("inspect", tmp_path / "model", "--json").stdout)["model"] == "deepfm"
    )
