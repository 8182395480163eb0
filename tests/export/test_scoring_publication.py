"""A model that is published while the input is listed is scored on its own listing."""

import pyarrow.parquet as pq
import pytest

from shardembed.export.inference import scoring
from shardembed.export.inference.model import load_model
from shardembed.export.inference.predictions import write_predictions
from tests.support.nights import JobSequence


@pytest.fixture
def nights(tmp_path, monkeypatch):
    """Night 1 is published after the first listing."""
    nights, list_input = JobSequence(tmp_path), scoring.list_input
    nights.run_night()

    def list_then_publish(*arguments):
        listed = list_input(*arguments)
        if nights.night_count == 1:
            nights.run_night()
        return listed

    monkeypatch.setattr(scoring, "list_input", list_then_publish)
    return nights


def test_evaluation_reads_the_holdout_of_the_scored_export(nights):
    request = scoring.ScoringRequest(str(nights.output_directory), [], has_labels=True)
    log_loss = scoring.evaluate_files(request).log_loss
    assert log_loss == load_model(nights.output_directory).summary["eval_log_loss"]


def test_predictions_are_those_of_one_export(nights, tmp_path):
    request = scoring.ScoringRequest(str(nights.output_directory), [], has_labels=False)
    write_predictions(request, str(tmp_path / "scores.parquet"))
    holdout = pq.read_table(tmp_path / "night-1-eval.parquet")
    expected = load_model(nights.output_directory).predict(holdout)
    assert pq.read_table(tmp_path / "scores.parquet")[-1].to_pylist() == expected.tolist()
