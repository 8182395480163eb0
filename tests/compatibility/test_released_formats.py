"""The state directory and the export that release 0.1.0 wrote remain readable.

The archive has a `deepfm` job of 6 steps, and the results of that release for
`train job.toml --hosts 4 --state-dir state --output model --set training.max_steps=3`.
Never regenerate it.
"""

import contextlib
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from tests.support.clusters import JobHarness

COMMITTED_DIGEST = "dafaa21d0d31135e"
# The result of that release's `reference` command.
FINAL_DIGEST = "3651aee8d61dd899"


@pytest.fixture
def release(tmp_path):
    with tarfile.open(Path(__file__).with_name("release-0.1.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        yield harness


@pytest.mark.parametrize("location", ["state", "model"])
def test_files_are_intact(release, location):
    result = release.start_command("verify", release.directory / location, "--json").get_summary()
    assert (result["step"], result["model_digest"]) == (3, COMMITTED_DIGEST)


@pytest.mark.parametrize("lost_hosts", [(), (0, 2)])
def test_training_resumes_from_the_commit(release, lost_hosts):
    shutil.rmtree(release.output_directory)
    for index in lost_hosts:
        shutil.rmtree(release.state_directory / f"host-{index}")
    summary = release.start_train(3).get_summary()
    assert (summary["committed_step"], summary["model_digest"]) == (6, FINAL_DIGEST)
    assert release.read_events("training_started")[-1]["step"] == 3


def test_export_predicts_like_a_new_export_of_the_commit(release):
    new_directory = release.directory / "new-model"
    command = release.start_command("export", release.state_directory, "--output", new_directory)
    command.wait_for_exit()
    samples = pq.read_table(release.directory / "train")
    old, new = (
        shardembed.load_model(directory).predict(samples)
        for directory in (release.output_directory, new_directory)
    )
    assert len(np.unique(old)) > 1
    assert old.tobytes() == new.tobytes()
