"""Retries and rollbacks of jobs and outputs that an earlier release began."""

import contextlib
import tarfile
from pathlib import Path

import pytest

from shardembed.config.loader import load_job
from shardembed.export.directory import ExportDirectory
from shardembed.export.lineage import recover_ancestors
from shardembed.export.rollback import describe_history, restore_previous_export
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness


def extract_release(version, directory):
    with tarfile.open(Path(__file__).with_name(f"release-{version}.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory / "job.toml"


def read_training_hash(directory):
    return ExportDirectory(directory).read_index().provenance.training_hash


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_resumed_job_has_the_training_hash_of_its_retry(tmp_path, version):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = extract_release(version, tmp_path)
        harness.start_train(2).wait_for_exit()
    run_reference(load_job(harness.job_path), tmp_path / "retry")
    assert read_training_hash(tmp_path / "model") == read_training_hash(tmp_path / "retry")
    if version == "0.4.0":
        assert read_training_hash(tmp_path / "final-model") == read_training_hash(
            tmp_path / "retry"
        )


def test_publication_keeps_the_history_and_the_rollback_of_release_0_4(tmp_path):
    job_path, output = extract_release("0.4.0", tmp_path), tmp_path / "nights"
    published, kept, _ = (export["model_digest"] for export in describe_history(output))
    (marker_path,) = output.glob("*.rolled-back")
    digest = run_reference(load_job(job_path, ["seed=5"]), output)["model_digest"]
    assert [each["model_digest"] for each in describe_history(output)] == [digest, published, kept]
    assert marker_path.name in ExportDirectory(output).read_index().publication.marker_names
    for expected in (published, kept):
        assert restore_previous_export(output)["model_digest"] == expected


def test_same_weights_with_the_current_id_rules_are_another_model(tmp_path):
    job_path, output = extract_release("0.4.0", tmp_path), tmp_path / "model"
    (export,) = describe_history(output)
    run_reference(load_job(job_path, ["warm_start.path=model", "training.max_steps=0"]), output)
    assert restore_previous_export(output) == export


def test_warm_start_of_a_commit_without_provenance_is_found_in_the_history(tmp_path):
    job = load_job(extract_release("0.3.0", tmp_path), ["warm_start.path=model"])
    index = ExportDirectory(tmp_path / "model").read_index()
    run_reference(job, tmp_path / "model")
    (ancestor,) = recover_ancestors(job, index.export_id)
    assert ancestor.model_digest == index.model_digest
    assert recover_ancestors(job, "0" * 16) == ()
