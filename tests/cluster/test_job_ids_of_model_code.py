"""`train` jobs at one `commit.url` that differ only in their model's code."""

import contextlib

import pytest

from shardembed.config.loader import load_job
from shardembed.launcher.job_ids import choose_job_id
from shardembed.launcher.local_cluster import read_job_id
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JobHarness

MODEL_SOURCE = """
import os

import torch


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.ones(1))
        self.scale = float(os.environ.get("MODEL_SCALE", 1))
        # Stands for the last bits of another CPU type.
        self.rounding = torch.tensor(1 + 1e-6 * ("OTHER_CPU" in os.environ))

    def forward(self, dense, embeddings):
        return dense.sum(1) * self.weight * self.scale * self.rounding


def build_model(spec):
    return Model()
"""
OTHER_SOURCE = MODEL_SOURCE.replace("sum(1)", "mean(1)")
LOSS_SOURCE = """
import os

WEIGHT = float(os.environ.get("LOSS_WEIGHT", 1))


def compute_loss(outputs, labels):
    return WEIGHT * (outputs["label"] - labels["label"]) ** 2
"""


@pytest.fixture
def source_path(harness):
    """The model's file, of a job that has finished."""
    commit = {"url": str(harness.directory / "shared")}
    harness.write_job(8, commit=commit, model={"factory": "shared_url_model:build_model"})
    path = harness.job_path.with_name("shared_url_model.py")
    path.write_text(MODEL_SOURCE)
    harness.start_train(1).wait_for_exit()
    return path


def choose_new_job_id(harness, *overrides):
    job = load_job(harness.job_path, list(overrides))
    return choose_job_id(job, job.commit.url)


def test_job_with_other_code_trains_under_its_own_id(harness, source_path, tmp_path):
    source_path.write_text(OTHER_SOURCE)
    with contextlib.closing(JobHarness(tmp_path / "other")) as other:
        other.job_path = harness.job_path
        other.check_result(other.start_train(1))
    job_ids = [read_job_id(each.state_directory) for each in (harness, other)]
    heads = [read_latest_head(harness.directory / "shared", job_id) for job_id in job_ids]
    assert heads[0].model_digest != heads[1].model_digest
    for source, job_id in zip((f"# A comment.{MODEL_SOURCE}", OTHER_SOURCE), job_ids, strict=True):
        source_path.write_text(source)
        assert choose_new_job_id(harness) == job_id


def test_other_constant_is_another_job_but_other_rounding_is_not(harness, source_path, monkeypatch):
    """A host with other rounding is refused later, with the remedy, and keeps the job's steps."""
    monkeypatch.setenv("OTHER_CPU", "1")
    assert choose_new_job_id(harness) == read_job_id(harness.state_directory)
    monkeypatch.setenv("MODEL_SCALE", "2")
    job_id = choose_new_job_id(harness, "training.epochs=2")
    assert read_latest_head(harness.directory / "shared", job_id) is None


def test_other_constant_of_the_loss_is_another_job(harness, monkeypatch):
    commit = {"url": str(harness.directory / "shared")}
    harness.write_job(
        8, commit=commit, model={"name": "mlp", "loss": "url_loss:compute_loss", "raw_outputs": []}
    )
    harness.job_path.with_name("url_loss.py").write_text(LOSS_SOURCE)
    harness.start_train(1).wait_for_exit()
    assert choose_new_job_id(harness) == read_job_id(harness.state_directory)
    monkeypatch.setenv("LOSS_WEIGHT", "2")
    assert choose_new_job_id(harness) != read_job_id(harness.state_directory)


def test_model_is_described_on_the_cores_of_a_host(harness, tmp_path):
    commit = {"url": str(harness.directory / "shared")}
    harness.write_job(8, commit=commit, model={"factory": "pinned_model:build_model"})
    source = MODEL_SOURCE.replace(
        'os.environ.get("MODEL_SCALE", 1)', "len(os.sched_getaffinity(0))"
    )
    harness.job_path.with_name("pinned_model.py").write_text(source)
    for directory in (harness.state_directory, tmp_path / "new"):
        harness.start_train(1, "--pin-cores", "--state-dir", directory).wait_for_exit()
    assert read_job_id(tmp_path / "new") == read_job_id(harness.state_directory)
