"""A commit of release 0.3.0 with relocated rows, a warm start and a quality gate.

The archive has the results of that release for `reference first.toml --output model`, and then
`train job.toml --hosts 4 --state-dir state --output model --set training.max_steps=3`.
Never regenerate it.
"""

import contextlib
import shutil
import tarfile
from pathlib import Path

import pytest

import shardembed
from tests.support.clusters import JobHarness

FIRST_DIGEST = "4af053a875592ab8"
COMMITTED_DIGEST = "bb8d480e62701aa6"
# The results of that release's `reference job.toml` and `load_model("model").predict`.
FINAL_DIGEST = "98dc0336dc6c4a3d"
REQUEST = {"item": [1, 2, 3, 4], "country": ["NA", "DE", None, "US"]}
COMMITTED_SCORES = [0.4232049, 0.3984212, 0.42592081, 0.39837724]


@pytest.fixture
def release(tmp_path):
    with tarfile.open(Path(__file__).with_name("relocated-0.3.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        yield harness


def test_commit_exports_the_model_of_its_release(release):
    new_directory = release.directory / "new-model"
    command = release.start_command("export", release.state_directory, "--output", new_directory)
    assert command.get_summary()["model_digest"] == COMMITTED_DIGEST
    for directory in (release.output_directory, new_directory):
        assert shardembed.load_model(directory).predict(REQUEST) == pytest.approx(COMMITTED_SCORES)


def test_training_resumes_without_two_disks_and_publishes(release):
    for index in (0, 2):
        shutil.rmtree(release.state_directory / f"host-{index}")
    summary = release.start_train(3).get_summary()
    assert (summary["committed_step"], summary["model_digest"]) == (6, FINAL_DIGEST)
    assert release.read_events("training_started")[-1]["step"] == 3
    assert summary["warm_start_metrics"]["label"]["auc"] == pytest.approx(0.7464574898785425)
    model = shardembed.load_model(release.output_directory)
    assert model.summary["model_digest"] == FINAL_DIGEST
    assert not model.read_rows("country", ["NA"]).any()  # That release read it as null.


def test_previous_export_is_restored(release):
    restored = release.start_command("rollback", release.output_directory).get_summary()
    assert restored["model_digest"] == FIRST_DIGEST
