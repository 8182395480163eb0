"""A job of release 0.5.0 on a text file keeps that release's rules for the inputs of transforms.

For `scalars` and `lists`, the archive has the results of that release for
`train job.toml --hosts 1 --state-dir state --output model --set training.max_steps=3` and
`predict model clicks.csv --output scores.csv`. Never regenerate it.
"""

import contextlib
import tarfile
from pathlib import Path

import numpy as np
import pytest

from shardembed.data.dense_vectors import load_expanded_job
from shardembed.export.inference.scoring import ScoringRequest, score_files
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.model_identity import has_other_id_notations
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness

# The results of that release's `reference` command.
FINAL_DIGESTS = {"scalars": "8df1e46f2847b948", "lists": "5c44c88f00375e60"}


def extract_job(directory, name):
    with tarfile.open(Path(__file__).with_name("text-cells-0.5.0.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory / name


def score_training_file(directory):
    request = ScoringRequest(str(directory / "model"), [str(directory / "clicks.csv")], False)
    return 1 / (1 + np.exp(-np.concatenate([each.logits[:, 0] for each in score_files(request)])))


@pytest.mark.parametrize("name", FINAL_DIGESTS)
def test_export_and_resumed_job_keep_their_rules(tmp_path, name):
    directory = extract_job(tmp_path, name)
    expected = np.loadtxt(directory / "scores.csv", skiprows=1)
    np.testing.assert_allclose(score_training_file(directory), expected, atol=1e-6)
    with contextlib.closing(JobHarness(directory)) as harness:
        harness.job_path = directory / "job.toml"
        summary = harness.start_train(2).get_summary()
        assert harness.read_events("training_started")[0]["step"] == 3
    assert summary["model_digest"] == FINAL_DIGESTS[name]
    assert ExportDirectory(directory / "model").read_index().job.data.cell_rules == "unrecorded"
    new_summary = run_reference(load_expanded_job(directory / "job.toml"), None)
    assert new_summary["model_digest"] != FINAL_DIGESTS[name]


def test_serving_export_has_the_rules_of_its_model(tmp_path):
    directory = extract_job(tmp_path, "lists")
    run_reference(load_expanded_job(directory / "job.toml"), directory / "new")
    for name, version, default_count in (("model", 4, 1), ("new", 7, 3)):
        write_serving_export(directory / name, directory / f"{name}-serving")
        model = ServingModel(directory / f"{name}-serving")
        assert model.index["format"] == f"shardembed-serving-{version}"
        # The cross with a null string has one default, or one for each item.
        scores = model.predict({"item": ["1|2|3", ["null"] * default_count], "country": ["", "DE"]})
        assert scores[0].item() == pytest.approx(scores[1].item(), abs=1e-6)


def test_export_with_the_earlier_rules_is_no_duplicate_of_a_new_one(tmp_path):
    directory = extract_job(tmp_path, "lists")
    job = load_expanded_job(directory / "job.toml")
    assert has_other_id_notations(job, ExportDirectory(directory / "model").read_index().job)
    assert not has_other_id_notations(job, job)
