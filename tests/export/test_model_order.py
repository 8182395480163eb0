"""Which of two models of an output is the later one, and which job is the retry of which."""

import errno
import shutil
import threading
import time

import pytest
from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError, QualityGateError, RecoverableError, ShardembedError
from shardembed.export import lineage
from shardembed.export.directory import ExportDirectory
from shardembed.export.index import InvalidExportError
from shardembed.export.rollback import describe_history, restore_previous_export
from shardembed.export.verdict import Candidate, judge_candidate
from shardembed.outages import get_exit_status
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from shardembed.telemetry.summary import Summary
from tests.support.nights import Nights

ZERO_STEPS = ("training.max_steps=0", "export.max_log_loss_increase=off")
OTHER_TRANSFORM = "data.dense_transform=signed_log1p"


@pytest.fixture
def nights(tmp_path):
    nights = Nights(tmp_path)
    nights.run_night()
    return nights


def read_index(directory):
    return ExportDirectory(directory).read_index()


def build_candidate(index, finish_time=None, planned_step_count=47, **summary_fields):
    """Return what a run of the job of `index` would offer."""
    summary = Summary(model_digest=index.model_digest, stop_reason="completed")
    provenance = replace(index.provenance, finish_time=finish_time)
    model = (index.job, index.dense_layout, provenance, replace(summary, **summary_fields))
    return Candidate(*model, None, None, planned_step_count)


def is_publishable(candidate, nights):
    return judge_candidate(candidate, str(nights.output_directory)).is_publishable


def export_commit_at(nights, job_path, step):
    """Publish step `step` as `shardembed export` would, and return the job's complete export."""
    run_reference(load_job(job_path), nights.directory / "complete")
    index = read_index(nights.directory / "complete")
    trainer = ReferenceTrainer(index.job)
    trainer.progress = replace(trainer.progress, step=step)
    trainer.dense_values[0, 0] += 0.5
    summary = Summary(model_digest=trainer.get_digest(), stop_reason="exported_commit")
    trainer.export_model(str(nights.output_directory), summary, index.provenance)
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


@pytest.mark.parametrize("is_deleted", [False, True])
def test_warm_start_must_be_readable_or_absent_at_the_end(nights, is_deleted):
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
        assert run_reference(*arguments)["model_digest"] == read_index(arguments[1]).model_digest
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


NEEDS_LOCATION = pytest.mark.xfail(
    strict=True, raises=ShardembedError, reason="only the warm start's location records a rollback"
)


@pytest.mark.parametrize("earlier_count", [0, pytest.param(1, marks=NEEDS_LOCATION)])
def test_publication_does_not_need_the_storage_of_the_warm_start(
    nights, monkeypatch, earlier_count
):
    for _ in range(earlier_count):
        nights.run_night()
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

    monkeypatch.setattr(lineage, "OPTIONAL_READ_TIMEOUT_SECONDS", 0.01)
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
    with pytest.raises(InvalidJobError, match="is an export of step 5 of the 47 steps"):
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
    assert is_publishable(build_candidate(index, finish_time=time.time() - 60), nights)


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
    summary = nights.run_job(late_path, "data.train=night-[23]-train.parquet")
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
        for finish_time in (None, time.time() + 7200):
            assert not is_publishable(build_candidate(index, finish_time), nights)


def test_retry_without_a_warm_start_does_not_replace_its_descendant(nights):
    expected = nights.run_night()["model_digest"]
    nights.run_job(nights.directory / "night-0.toml")
    assert nights.read_published_digest() == expected


def test_rerun_replaces_the_model_of_an_earlier_job_that_ended_later(nights):
    earlier_job, later_job = load_job(nights.write_job()), load_job(nights.write_job())

    def run_later_job(trainer):
        if trainer.progress.step == 3:
            run_reference(later_job, nights.directory / "later")

    run_reference(earlier_job, nights.output_directory, run_later_job)
    candidate = build_candidate(read_index(nights.directory / "later"), time.time() - 60)
    assert is_publishable(candidate, nights)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_further_steps_before_the_same_deadline_do_not_publish_again(nights, is_withdrawn):
    nights.run_night(
        training={
            "deadline": "2999-01-01T00:00:00",
            "stop_at_deadline": True,
            "deadline_reserve_seconds": 5,
        }
    )
    candidate = build_candidate(read_index(nights.output_directory), model_digest="0" * 16)
    assert is_publishable(candidate, nights)
    if is_withdrawn:
        restore_previous_export(nights.output_directory)
    else:
        nights.run_night(warm_start=None)
    verdict = judge_candidate(candidate, str(nights.output_directory))
    assert (verdict.is_publishable, verdict.exit_status) == (False, 0)


def test_retry_that_ends_at_another_step_does_not_undo_a_rollback(nights):
    nights.run_night(
        training={
            "deadline": "2999-01-01T00:00:00",
            "stop_at_deadline": True,
            "deadline_reserve_seconds": 5,
        }
    )
    index = read_index(nights.output_directory)
    index = replace(index, provenance=replace(index.provenance, start_time=time.time()))
    retry = build_candidate(index, model_digest="0" * 16, stop_reason="deadline", committed_step=40)
    assert is_publishable(retry, nights)
    restore_previous_export(nights.output_directory)
    verdict = judge_candidate(retry, str(nights.output_directory))
    assert not verdict.is_publishable and "rolled back" in verdict.message
    training = replace(index.job.training, deadline="2999-01-02T00:00:00")
    assert is_publishable(retry._replace(job=replace(index.job, training=training)), nights)


def test_second_result_under_one_deadline_replaces_the_first(nights):
    expected, output = nights.read_published_digest(), nights.output_directory
    nights.run_night(
        training={
            "deadline": "2999-01-01T00:00:00",
            "stop_at_deadline": True,
            "deadline_reserve_seconds": 5,
        }
    )
    index = read_index(output)
    run_reference(load_job(nights.write_job()), nights.directory / "descendant")
    descendant = build_candidate(read_index(nights.directory / "descendant"))
    trainer = ReferenceTrainer(index.job)
    trainer.dense_values[0, 0] += 0.5
    summary = Summary(model_digest=trainer.get_digest(), stop_reason="deadline")
    trainer.export_model(str(output), summary, index.provenance)
    assert restore_previous_export(output)["model_digest"] == expected
    assert not is_publishable(descendant, nights)
    restore_previous_export(output, summary.model_digest)
    assert is_publishable(descendant, nights)


@pytest.mark.parametrize(("path", "exit_status"), [("model", 0), ("base", 3)])
def test_short_job_replaces_only_the_model_that_it_began_as(nights, path, exit_status):
    base_job = load_job(nights.directory / "night-0.toml", ["training.max_steps=0"])
    run_reference(base_job, nights.directory / "base")
    run_reference(load_job(nights.write_job(warm_start={"path": path})), nights.directory / "short")
    index = read_index(nights.directory / "short")
    candidate = build_candidate(index, None, 100_000, stop_reason="deadline", committed_step=47)
    assert judge_candidate(candidate, str(nights.output_directory)).exit_status == exit_status


@pytest.mark.parametrize("warm_start", [None, {"path": "model"}])
def test_corrected_raw_outputs_are_published_after_a_rollback(tmp_path, warm_start, caplog):
    nights = Nights(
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
    nights.run_job(path, wrong)
    assert nights.read_published_digest() == first_digest and "was rolled back" in caplog.text
    nights.run_job(path, corrected)
    if warm_start is None:
        nights.run_job(path, wrong)
    index = read_index(nights.output_directory)
    assert (index.model_digest, index.dense_layout.raw_labels) == (digest, ())
    restore_previous_export(nights.output_directory)
    for setting in (wrong, corrected):
        nights.run_job(path, setting)
        assert nights.read_published_digest() == first_digest


def test_rerun_does_not_replace_the_result_of_a_copy_of_its_state_with_more_steps(tmp_path):
    nights = Nights(tmp_path)
    job_path = nights.write_job()
    nights.run_job(job_path)
    shorter = read_index(nights.output_directory)
    trainer = ReferenceTrainer(load_job(job_path, ["training.epochs=3"]))
    summary = Summary(model_digest=trainer.get_digest(), stop_reason="completed")
    provenance = replace(shorter.provenance, training_hash="more steps")
    trainer.export_model(str(nights.output_directory), summary, provenance)
    assert not is_publishable(build_candidate(shorter), nights)


@pytest.mark.parametrize(
    ("is_copy", "step", "exit_status"), [(True, 46, 0), (True, 48, 3), (False, 46, 3)]
)
def test_job_replaces_a_shorter_copy_of_itself(nights, is_copy, step, exit_status):
    run_reference(load_job(nights.write_job()), nights.directory / "original")
    index = read_index(nights.directory / "original")
    trainer = ReferenceTrainer(index.job)
    trainer.progress = replace(trainer.progress, step=step)
    trainer.dense_values[0, 0] += 0.5
    start_time = index.provenance.start_time if is_copy else time.time()
    provenance = replace(index.provenance, training_hash="other steps", start_time=start_time)
    summary = Summary(model_digest=trainer.get_digest(), stop_reason="max_steps")
    output = str(nights.output_directory)
    trainer.export_model(output, summary, provenance.order_after(index.provenance))
    verdict = judge_candidate(build_candidate(index, committed_step=47), output)
    assert (verdict.is_publishable, verdict.exit_status) == (not exit_status, exit_status)
