"""An output whose `model.json` is read truncated, restored from a backup, or deleted."""

import itertools
import math
import shutil

import pytest
from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.errors import QualityGateError
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportError
from shardembed.reference.trainer import run_reference
from tests.export.test_run_keys import check_refused
from tests.support.exports import write_sharded_export
from tests.support.jobs import create_job
from tests.support.nights import JobSequence


@pytest.fixture
def nights(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night()
    return nights


def run_job_with_truncated_read(job, output, read_index):
    """Roll back within the read `read_index` after training. Return whether that read happened.

    As on S3, the reader gets the new `model.json` with the size of the old one.
    """
    read_file, read_indexes = ExportDirectory.read_file, itertools.count()
    initial_content, truncated_sizes = (output / "model.json").read_bytes(), []

    def read_during_rollback(directory, name):
        content = read_file(directory, name)
        if content != initial_content or next(read_indexes) != read_index:
            return content
        restore_previous_export(output)
        new_content = read_file(directory, name)
        truncated_sizes.append(len(new_content) - len(content))
        return new_content[: len(content)]

    with pytest.MonkeyPatch.context() as monkeypatch:
        try:
            run_reference(
                job,
                output,
                lambda _: monkeypatch.setattr(ExportDirectory, "read_file", read_during_rollback),
            )
        except QualityGateError as error:
            assert "rolled back" in str(error) and truncated_sizes[0] > 0
            return True
    assert not truncated_sizes, "the job published the descendant of a withdrawn model"
    return False


def test_rollback_that_truncates_any_read_of_the_index_withholds_the_descendant(tmp_path):
    nights, original = JobSequence(tmp_path), tmp_path / "original"
    # A long setting makes the first index the longer one, although it has no input baselines.
    export = {"unchecked_columns": ["label"] * 2000}
    expected = nights.run_night(sample_count=256, export=export)["model_digest"]
    options = {"sample_count": 256, "export": {"max_log_loss_increase": "off"}}
    withdrawn = nights.run_night(**options)["model_digest"]
    job, output = load_job(nights.write_job(**options)), nights.output_directory
    shutil.copytree(output, original)
    for read_index in itertools.count():
        if not run_job_with_truncated_read(job, output, read_index):
            break
        states = {each["model_digest"]: each["state"] for each in describe_history(output)}
        assert states == {expected: "published", withdrawn: "withdrawn"}
        shutil.rmtree(output)
        shutil.copytree(original, output)
    assert read_index >= 3  # The check before the upload, the check before the swap, and the swap.


def test_restored_index_keeps_a_later_withdrawal(nights):
    index_path, expected = nights.output_directory / "model.json", nights.read_published_digest()
    backup = index_path.read_bytes()
    nights.run_job(job_path := nights.write_job())
    restore_previous_export(nights.output_directory)
    marker_paths = set(nights.output_directory.glob("*.rolled-back"))
    index_path.write_bytes(backup)
    check_refused(nights, job_path)
    assert nights.read_published_digest() == expected
    assert nights.run_night()["model_digest"] == nights.read_published_digest()
    assert set(nights.output_directory.glob("*.rolled-back")) == marker_paths != set()


def test_outdated_marker_file_does_not_withdraw_a_restored_model(nights):
    digest = nights.run_night()["model_digest"]
    restore_previous_export(nights.output_directory)
    marker_paths = list(nights.output_directory.glob("*.rolled-back"))
    restore_previous_export(nights.output_directory, digest)
    nights.run_night()
    for path in marker_paths:  # As written by a delayed request of the first rollback.
        path.touch()
    assert restore_previous_export(nights.output_directory)["model_digest"] == digest


@pytest.mark.parametrize("target_indexes", [(2, 5), (1, 4), (0, 3, 5)])
def test_deleted_index_keeps_the_order_around_evicted_withdrawn_exports(tmp_path, target_indexes):
    job, output = create_job(tmp_path, export={"keep_count": 7}), tmp_path / "model"
    digests = [write_sharded_export(output, job, seed).get_digest() for seed in range(6)]
    for target_index in target_indexes:
        restore_previous_export(output, digests[target_index])
    write_sharded_export(output, job, 6)
    (output / "model.json").unlink()
    kept_indexes = sorted({*target_indexes, *range(target_indexes[0])}, reverse=True)
    for kept_index in kept_indexes:
        assert restore_previous_export(output)["model_digest"] == digests[kept_index]


def test_restored_index_keeps_the_second_withdrawal_of_a_model(tmp_path):
    job, output = create_job(tmp_path), tmp_path / "model"
    digests = [write_sharded_export(output, job, seed).get_digest() for seed in range(2)]
    restore_previous_export(output)
    restore_previous_export(output, digests[1])
    write_sharded_export(output, job, 2)
    backup = (output / "model.json").read_bytes()
    restore_previous_export(output, digests[0])
    (output / "model.json").write_bytes(backup)
    assert restore_previous_export(output)["model_digest"] == digests[0]
    assert restore_previous_export(output, digests[1])["model_digest"] == digests[1]
    write_sharded_export(output, job, 3)
    assert restore_previous_export(output)["model_digest"] == digests[1]


def test_restored_index_does_not_revive_the_model_that_it_names(nights):
    index_path, expected = nights.output_directory / "model.json", nights.read_published_digest()
    nights.run_job(job_path := nights.write_job())
    backup = index_path.read_bytes()
    restore_previous_export(nights.output_directory)
    index_path.write_bytes(backup)
    states = [export["state"] for export in describe_history(nights.output_directory)]
    assert states == ["withdrawn", "kept"]
    check_refused(nights, job_path, match="trained on twice")
    with pytest.raises(QualityGateError, match="run `shardembed rollback` again"):
        nights.run_job(next_path := nights.write_job())
    assert restore_previous_export(nights.output_directory)["model_digest"] == expected
    assert nights.run_job(next_path)["model_digest"] == nights.read_published_digest()


def test_unreadable_index_is_not_published(nights):
    history, job = describe_history(nights.output_directory), load_job(nights.write_job())
    job = replace(job, data=replace(job.data, column_defaults={"price": math.nan}))
    with pytest.raises(ExportError, match="the new index is not a valid export index"):
        run_reference(job, nights.output_directory)
    assert describe_history(nights.output_directory) == history
