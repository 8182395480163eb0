"""Which of two models of an output is the later one, and which job is the retry of which."""

import errno
import shutil
import threading
import time

import pytest

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError, QualityGateError, RecoverableError, ShardembedError
from shardembed.export.lineage import run
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import InvalidExportError
from shardembed.export_format.location import LocationUnavailableError
from shardembed.outages import get_exit_status
from shardembed.reference.trainer import run_reference
from tests.export.test_run_keys import DEADLINE, check_refused
from tests.support.candidates import (
    offer_result,
    publish_other_weights,
    read_index,
    train_unpublished,
)
from tests.support.jobs import allow_repeats
from tests.support.nights import JobSequence

ZERO_STEPS = ("training.max_steps=0", "export.max_log_loss_increase=off")
OTHER_TRANSFORM = "data.dense_transform=signed_log1p"


@pytest.fixture
def nights(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night()
    return nights


def export_commit_at(nights, job_path, step):
    """Publish step `step` as `shardembed export` would, and return the job's complete export."""
    index = train_unpublished(nights, job_path, "complete")
    publish_other_weights(nights, index, "exported_commit", step, end_reason=None)
    return index


@pytest.mark.parametrize("point", ["export.write", "export.rename"])
def test_rollback_just_before_the_swap_withholds_the_descendant(nights, fault_handlers, point):
    expected = nights.read_published_digest()
    nights.run_night()

    def roll_back(name, file_name="", **context):
        if name == point and file_name.endswith("index.pending"):
            fault_handlers.clear()
            restore_previous_export(nights.output_directory)

    fault_handlers.append(roll_back)
    with pytest.raises(QualityGateError, match="rolled back"):
        nights.run_night()
    assert nights.read_published_digest() == expected
    assert len(list(nights.output_directory.glob("*.weights.safetensors"))) == 2


@pytest.mark.parametrize("warm_start", [None, {"path": "base"}])
def test_rollback_of_an_unrelated_model_does_not_withhold_a_run(nights, warm_start):
    run_reference(load_job(nights.write_job(warm_start=None)), nights.directory / "base")
    nights.run_night()
    index = train_unpublished(nights, nights.write_job(warm_start=warm_start), "candidate")
    restore_previous_export(nights.output_directory)
    assert offer_result(nights, index).is_publishable


@pytest.mark.parametrize("is_deleted", [False, True])
def test_warm_start_must_be_readable_at_the_end(nights, is_deleted):
    nights.run_night()  # A rollback needs an earlier export.

    def damage_warm_start(trainer):
        if trainer.progress.step == 3:
            (nights.output_directory / "model.json").unlink()
            if is_deleted:
                shutil.rmtree(nights.output_directory)
            else:
                (nights.output_directory / "model.json").mkdir()

    arguments = (load_job(nights.write_job()), nights.directory / "other", damage_warm_start)
    if is_deleted:
        with pytest.raises(LocationUnavailableError, match="moved or deleted"):
            run_reference(*arguments)
    else:
        with pytest.raises(
            QualityGateError, match="unknown whether its warm start was rolled back"
        ):
            run_reference(*arguments)


def train_through_outage_of_the_warm_start(nights, monkeypatch, output):
    read_file = ExportDirectory.read_file

    def fail_at_warm_start(directory, name):
        if directory.url == str(nights.output_directory):
            raise OSError(errno.EIO, "Input/output error")
        return read_file(directory, name)

    def begin_outage(trainer):
        monkeypatch.setattr(ExportDirectory, "read_file", fail_at_warm_start)

    run_reference(load_job(nights.write_job()), output, begin_outage)


def test_outage_of_the_warm_start_delays_the_publication(nights, monkeypatch):
    nights.run_night()  # A rollback needs an earlier export.
    output = nights.directory / "other"
    with pytest.raises(ShardembedError, match=r"cannot read .*/model/model\.json") as raised:
        train_through_outage_of_the_warm_start(nights, monkeypatch, output)
    assert get_exit_status(raised.value) == 75 and not (output / "model.json").exists()


def test_publication_does_not_need_the_storage_of_an_oldest_warm_start(nights, monkeypatch):
    train_through_outage_of_the_warm_start(nights, monkeypatch, nights.directory / "other")
    assert (nights.directory / "other/model.json").exists()


def test_publication_does_not_await_a_silent_storage_of_an_oldest_warm_start(nights, monkeypatch):
    read_file, release = ExportDirectory.read_file, threading.Event()

    def block_at_warm_start(directory, name):
        if directory.url == str(nights.output_directory):
            release.wait()
        return read_file(directory, name)

    def begin_outage(trainer):
        monkeypatch.setattr(ExportDirectory, "read_file", block_at_warm_start)

    monkeypatch.setattr(run, "OPTIONAL_READ_TIMEOUT_SECONDS", 0.01)
    try:
        run_reference(load_job(nights.write_job()), nights.directory / "other", begin_outage)
    finally:
        release.set()
    assert (nights.directory / "other/model.json").exists()


def test_no_rollback_withdraws_the_oldest_export(nights):
    digest = nights.read_published_digest()
    with pytest.raises(InvalidExportError, match="no previous export"):
        restore_previous_export(nights.output_directory)
    for target in (None, nights.run_night()["model_digest"], digest):
        restore_previous_export(nights.output_directory, target)
        states = {each["model_digest"]: each for each in describe_history(nights.output_directory)}
        assert states[digest]["state"] != "withdrawn"


def test_eviction_of_the_warm_start_during_its_load_is_resumable(nights, monkeypatch):
    other_path, path = nights.write_job(export={"keep_count": 1}), nights.write_job()
    read_verified = ExportDirectory.read_verified

    def publish_before_read(*arguments):
        monkeypatch.undo()
        nights.run_job(other_path)
        return read_verified(*arguments)

    monkeypatch.setattr(ExportDirectory, "read_verified", publish_before_read)
    with pytest.raises(RecoverableError, match="was replaced while the job read it"):
        nights.run_job(path)
    assert nights.run_job(path)["model_digest"] == nights.read_published_digest()


def test_descendant_of_a_withdrawn_change_of_settings_is_withheld(nights):
    nights.run_job(nights.write_job(), *ZERO_STEPS, OTHER_TRANSFORM)

    def roll_back(trainer):
        if trainer.progress.step == 3:
            restore_previous_export(nights.output_directory)

    job = load_job(nights.write_job(), [OTHER_TRANSFORM])
    with pytest.raises(QualityGateError, match="rolled back"):
        run_reference(job, nights.output_directory, roll_back)
    assert nights.run_night()["model_digest"] == nights.read_published_digest()


def test_job_without_steps_may_return_to_earlier_settings(nights):
    path = nights.write_job()
    for transform in ("signed_log1p", "none", "signed_log1p"):
        nights.run_job(path, *ZERO_STEPS, f"data.dense_transform={transform}")
        assert read_index(nights.output_directory).job.data.dense_transform == transform
    history = describe_history(nights.output_directory)
    nights.run_job(path, *ZERO_STEPS, OTHER_TRANSFORM)
    assert describe_history(nights.output_directory) == history


def test_retry_does_not_take_a_partial_export_for_its_result(nights):
    index = export_commit_at(nights, path := nights.write_job(), step=5)
    with pytest.raises(InvalidJobError, match="is an export of step 5 of a run"):
        nights.run_job(path)
    nights.run_night()
    with pytest.raises(InvalidJobError, match="continues an export of step 5"):
        nights.run_job(path)
    restore_previous_export(nights.output_directory)
    restore_previous_export(nights.output_directory)
    assert nights.run_job(path)["model_digest"] == index.model_digest
    assert nights.read_published_digest() == index.model_digest


def test_export_of_an_early_commit_does_not_block_the_final_model(nights):
    index = export_commit_at(nights, nights.write_job(), step=5)
    assert offer_result(nights, index).is_publishable


def test_retry_with_a_late_file_is_refused(nights):
    path, pattern = nights.write_job(), "data.train=night-[12]-train.parquet"
    digest = nights.run_job(path, pattern)["model_digest"]
    late_path = nights.write_job()
    with pytest.raises(InvalidJobError, match=r"new files only, or start from the export before"):
        nights.run_job(path, pattern)
    assert nights.read_published_digest() == digest
    restore_previous_export(nights.output_directory)
    assert nights.run_job(path, pattern)["committed_samples"] == 12000
    # A sliding window leaves out a file of its warm start.
    nights.write_job()
    summary = nights.run_job(late_path, "data.train=night-[23]-train.parquet", *allow_repeats())
    assert summary["model_digest"] == nights.read_published_digest()


@pytest.mark.parametrize("warm_start", [{"path": "model"}, {"path": "base"}])
def test_job_replaces_the_model_of_an_earlier_job_with_a_fast_clock(nights, warm_start):
    shutil.copytree(nights.output_directory, nights.directory / "base")
    fast_time = time.time() + 7200
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(time, "time", lambda: fast_time)
        nights.run_night()
    assert nights.run_night(warm_start=warm_start)["model_digest"] == nights.read_published_digest()


def test_rerun_never_replaces_the_successor_of_its_result(nights):
    index = read_index(nights.output_directory)
    for _ in range(4):  # The first export is evicted.
        nights.run_night(warm_start=None)
        decision = offer_result(nights, index)
        assert (decision.is_publishable, decision.exit_status) == (False, 3)


def test_retry_without_a_warm_start_does_not_replace_its_descendant(nights):
    expected = nights.run_night()["model_digest"]
    nights.run_job(nights.directory / "night-0.toml")
    assert nights.read_published_digest() == expected


def test_second_of_two_overlapping_warm_starts_is_withheld(nights):
    earlier_job, later_path, indexes = load_job(nights.write_job()), nights.write_job(), []

    def run_later_job(trainer):
        if trainer.progress.step == 3:
            indexes.append(train_unpublished(nights, later_path, "later"))

    run_reference(earlier_job, nights.output_directory, run_later_job)
    assert offer_result(nights, indexes[0]).exit_status == 3
    restore_previous_export(nights.output_directory)
    assert offer_result(nights, indexes[0]).is_publishable


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_further_steps_before_the_same_deadline_do_not_publish_again(nights, is_withdrawn):
    nights.run_night(training=DEADLINE)
    index = read_index(nights.output_directory)
    assert offer_result(nights, index, model_digest="0" * 16).is_publishable
    assert not offer_result(nights, index, model_digest="0" * 16, committed_step=9).is_publishable
    if is_withdrawn:
        restore_previous_export(nights.output_directory)
    else:
        nights.run_night(warm_start=None)
    decision = offer_result(nights, index, model_digest="0" * 16)
    assert (decision.is_publishable, decision.exit_status) == (False, 3)


def test_second_result_under_one_deadline_replaces_the_first(nights):
    expected, output = nights.read_published_digest(), nights.output_directory
    nights.run_night(training=DEADLINE)
    index = read_index(output)
    descendant = train_unpublished(nights, nights.write_job(), "descendant")
    digest = publish_other_weights(nights, index, "deadline")
    assert restore_previous_export(output)["model_digest"] == expected
    assert not offer_result(nights, descendant).is_publishable
    restore_previous_export(output, digest)
    assert offer_result(nights, descendant).is_publishable


@pytest.mark.parametrize(("path", "exit_status"), [("model", 0), ("base", 3)])
def test_short_job_replaces_only_the_model_that_it_began_as(nights, path, exit_status):
    base_job = load_job(nights.directory / "night-0.toml", ["training.max_steps=0"])
    run_reference(base_job, nights.directory / "base")
    index = train_unpublished(nights, nights.write_job(warm_start={"path": path}), "short")
    decision = offer_result(nights, index, planned_step_count=100_000, stop_reason="deadline")
    assert decision.exit_status == exit_status


@pytest.mark.parametrize("warm_start", [None, {"path": "model"}])
def test_corrected_raw_outputs_are_published_after_a_rollback(tmp_path, warm_start):
    nights = JobSequence(
        tmp_path,
        model={"loss": "nightly_model:compute_masked_loss", "raw_outputs": []},
        data={"label": ["label", "purchase"]},
        export={"max_log_loss_increase": "off"},
    )
    first_digest = nights.run_night(sample_count=256)["model_digest"]
    path = nights.write_job(sample_count=256, warm_start=warm_start)
    wrong, corrected = 'model.raw_outputs=["purchase"]', "model.raw_outputs=[]"
    digest = nights.run_job(path, wrong)["model_digest"]
    restore_previous_export(nights.output_directory)
    check_refused(nights, path, wrong)
    nights.run_job(path, corrected)
    check_refused(nights, path, wrong)
    index = read_index(nights.output_directory)
    assert (index.model_digest, index.dense_layout.raw_labels) == (digest, ())
    restore_previous_export(nights.output_directory)
    for setting in (wrong, corrected):
        check_refused(nights, path, setting)
        assert nights.read_published_digest() == first_digest


def test_rerun_does_not_replace_the_result_of_a_copy_of_its_state_with_more_steps(tmp_path):
    nights = JobSequence(tmp_path)
    job_path = nights.write_job()
    nights.run_job(job_path)
    shorter = read_index(nights.output_directory)
    publish_other_weights(nights, shorter, "completed", run_key="more steps")
    assert not offer_result(nights, shorter).is_publishable


@pytest.mark.parametrize(
    ("is_copy", "step", "exit_status"), [(True, 46, 0), (True, 48, 3), (False, 46, 3)]
)
def test_job_replaces_a_shorter_copy_of_itself(nights, is_copy, step, exit_status):
    index = train_unpublished(nights, nights.write_job(), "original")
    start_time = index.provenance.start_time if is_copy else time.time()
    publish_other_weights(nights, index, "max_steps", step, run_key="other", start_time=start_time)
    decision = offer_result(nights, index)
    assert (decision.is_publishable, decision.exit_status) == (not exit_status, exit_status)
