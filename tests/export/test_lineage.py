"""Retries of a job whose result is already its warm start, and descendants of withdrawn models."""

import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.reference.trainer import run_reference
from tests.support.jobs import allow_repeats
from tests.support.nights import JobSequence


@pytest.fixture
def nights(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night()
    return nights


def test_retry_changes_nothing_even_after_a_later_night(nights, caplog):
    path = nights.write_job()
    digest = nights.run_job(path)["model_digest"]
    history = describe_history(nights.output_directory)
    shutil.copy(nights.directory / "night-1-train.parquet", nights.directory / "copy.parquet")
    for overrides in (
        [],
        ["data.train=copy.parquet", "commit.interval_steps=3", "plan.packing=true"],
    ):
        assert nights.run_job(path, *overrides)["model_digest"] == digest
        assert describe_history(nights.output_directory) == history
    assert "Nothing was trained" in caplog.text
    later_digest = nights.run_night()["model_digest"]
    nights.run_job(path)
    assert nights.read_published_digest() == later_digest


def test_retry_with_another_output_is_refused(nights):
    nights.run_job(path := nights.write_job())
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_reference(load_job(path), nights.directory / "staging")


def test_retry_with_an_incomplete_copy_in_its_output_is_refused(nights):
    nights.run_job(path := nights.write_job())
    pattern = shutil.ignore_patterns("*.weights.safetensors")
    output = shutil.copytree(nights.output_directory, nights.directory / "copy", ignore=pattern)
    with pytest.raises(InvalidJobError, match="Restore its files"):
        run_reference(load_job(path), output)


def test_new_rows_under_the_same_name_and_footer_are_trained(nights):
    path = nights.write_job(export={"max_log_loss_increase": "off"})
    data_path = nights.directory / "night-1-train.parquet"
    table, digests, footers = pq.read_table(data_path), set(), set()
    for order in (np.arange(len(table)), np.arange(len(table))[::-1]):
        rows = table.set_column(2, "price", table["price"].take(order))
        pq.write_table(rows, data_path, compression="none", use_dictionary=False)
        footers.add(data_path.read_bytes()[-1000:])
        digests.add(nights.run_job(path)["model_digest"])
    assert (len(footers), len(digests)) == (1, 2)


def test_later_stage_may_train_on_the_same_files(nights):
    digest = nights.run_job(path := nights.write_job())["model_digest"]
    assert nights.run_job(path, "training.epochs=2", *allow_repeats())["model_digest"] != digest


def test_retry_does_not_publish_a_withdrawn_model(nights):
    expected = nights.read_published_digest()
    nights.run_job(path := nights.write_job())
    restore_previous_export(nights.output_directory)
    with pytest.raises(InvalidJobError, match="was rolled back"):
        nights.run_job(path)
    assert nights.read_published_digest() == expected


@pytest.mark.parametrize("output_name", ["model", "other"])
def test_rollback_during_training_withholds_the_model(nights, output_name):
    withdrawn = nights.run_night()["model_digest"]

    def roll_back(trainer):
        if trainer.progress.step == 3:
            restore_previous_export(nights.output_directory)

    with pytest.raises(QualityGateError, match=f"descends from the model {withdrawn}"):
        run_reference(load_job(nights.write_job()), nights.directory / output_name, roll_back)
    assert nights.run_night()["model_digest"] == nights.read_published_digest()


def test_distant_descendant_is_withheld_until_its_ancestor_is_restored(nights):
    withdrawn = nights.run_night()["model_digest"]
    run_reference(load_job(nights.write_job()), nights.directory / "branch")
    restore_previous_export(nights.output_directory)
    path = nights.write_job(warm_start={"path": "branch"})
    with pytest.raises(QualityGateError, match="rolled back"):
        nights.run_job(path)
    restore_previous_export(nights.output_directory, withdrawn)
    assert nights.run_job(path)["model_digest"] == nights.read_published_digest()


def test_job_does_not_replace_the_model_of_a_later_job(nights):
    job, digests = load_job(nights.write_job()), []

    def run_later_night(trainer):
        if trainer.progress.step == 3:
            digests.append(nights.run_night()["model_digest"])

    with pytest.raises(QualityGateError, match="published after this job had started"):
        run_reference(job, nights.output_directory, run_later_night)
    assert digests == [nights.read_published_digest()]


def run_promoted_night(nights, job_path, output_name):
    """Train into `output_name`, and copy that output to the warm start's location."""
    run_reference(load_job(job_path), nights.directory / output_name)
    shutil.copytree(nights.directory / output_name, nights.output_directory, dirs_exist_ok=True)


def write_short_jobs(nights, job_count):
    sections = {"export": {"max_log_loss_increase": "off"}}
    return [nights.write_job(sample_count=256, **sections) for _ in range(job_count)]


@pytest.mark.parametrize("output_names", [("first", "second", "third"), ("staging",) * 3])
def test_retry_finds_its_result_in_an_output_without_its_warm_start(nights, output_names, caplog):
    job_paths, output = write_short_jobs(nights, 3), nights.directory / output_names[0]
    for index in range(2):
        run_promoted_night(nights, job_paths[index], output_names[index])
    run_reference(load_job(job_paths[2]), nights.directory / output_names[2])
    expected = describe_history(output)
    summary = run_reference(load_job(job_paths[0]), output)
    assert describe_history(output) == expected and "Nothing was trained" in caplog.text
    assert summary["model_digest"] == expected[0]["model_digest"]


def test_pipeline_with_alternating_outputs_may_repeat_its_files(nights):
    first_path, second_path = write_short_jobs(nights, 2)
    digest = nights.run_job(first_path)["model_digest"]
    run_reference(load_job(second_path), nights.directory / "second")
    repeated = nights.run_job(first_path, "warm_start.path=second", *allow_repeats())
    assert nights.read_published_digest() == repeated["model_digest"] != digest


def test_retry_of_an_earlier_night_into_a_new_output_is_refused(nights):
    job_paths = write_short_jobs(nights, 2)
    for job_path in job_paths:
        run_promoted_night(nights, job_path, job_path.stem)
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_reference(load_job(job_paths[0]), nights.directory / "retry")
