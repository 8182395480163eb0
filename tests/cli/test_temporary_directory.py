"""Commands on a read-only root file system, where no temporary directory is writable."""

import json

import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.jobs import write_job


@pytest.fixture
def no_temporary_directory(tmp_path, monkeypatch):
    """Permissions do not stop root, so each new interpreter gets no candidate directory."""
    (directory := tmp_path / "site").mkdir()
    source = "import tempfile\ntempfile._candidate_tempdir_list = list\n"
    (directory / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")


def test_scoring_needs_no_temporary_directory(tmp_path, no_temporary_directory):
    model_path, eval_path = tmp_path / "model", tmp_path / "job" / "eval"
    run_reference(load_job(write_job(tmp_path / "job")), model_path)
    model = shardembed.load_model(model_path)
    result = json.loads(run_command("evaluate", model_path, "--json").stdout)
    assert result["labels"]["label"]["log_loss"] == model.summary["eval_log_loss"]
    run_command("predict", model_path, eval_path, "--output", tmp_path / "scores.parquet")
    expected = model.predict(pq.read_table(eval_path)).tolist()
    assert pq.read_table(tmp_path / "scores.parquet")[-1].to_pylist() == expected


def test_demo_names_the_remedy(no_temporary_directory):
    assert "--directory" in run_command("demo", expected_status=2).stderr
