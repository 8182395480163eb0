"""What a cluster publishes after retries, rollbacks, changed features and deadlines."""

import datetime
import json
import shutil
import signal

import numpy as np
import pytest

import shardembed
from shardembed.errors import QualityGateError
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from tests.support.exports import run_command
from tests.support.jobs import REPEAT_OPTIONS
from tests.support.nights import (
    CITY_TABLE,
    ITEM_TABLE,
    MASKED_GATE,
    JobSequence,
)

PAST_DEADLINE = "2020-01-01T06:00:00+00:00"


@pytest.fixture
def nights(harness):
    return JobSequence(harness.directory, commit={"interval_steps": 4})


def interrupt_training(harness, *options):
    """Run the job until SIGTERM after step 2. `add_step_barrier(2)` must have been called."""
    harness.add_step_delay()
    command = harness.start_train(2, *options)
    harness.wait_for_fault("barrier")
    command.process.send_signal(signal.SIGTERM)
    harness.faults.release("barrier")
    command.wait_for_exit(75)


def test_retry_without_state_is_finished(harness, nights):
    nights.run_night()
    harness.job_path = nights.write_job()
    digest = harness.start_train(2).get_summary()["model_digest"]
    history = describe_history(harness.output_directory)
    assert nights.run_job(harness.job_path)["model_digest"] == digest
    # An export of the commit has the job's provenance too.
    run_command("export", harness.state_directory, "--output", harness.output_directory)
    shutil.rmtree(harness.state_directory)
    command = harness.start_train(1)
    assert command.get_summary()["model_digest"] == digest
    assert "Nothing was trained" in command.stderr and not harness.read_events("training_started")
    assert describe_history(harness.output_directory)[1:] == history[1:]


def test_rollback_during_the_export_withholds_the_model_until_it_is_undone(harness, nights):
    expected, withdrawn = (nights.run_night()["model_digest"] for _ in range(2))
    harness.job_path = nights.write_job()
    harness.faults.add_rule("export", "cluster.command", "block", command="Export")
    command = harness.start_train(2)
    harness.wait_for_fault("export")
    restore_previous_export(harness.output_directory)
    harness.faults.release("export")
    assert f"descends from the model {withdrawn}" in command.wait_for_exit(3).stderr
    assert nights.read_published_digest() == expected
    assert len(list(harness.output_directory.glob("*.weights.safetensors"))) == 2
    harness.start_train(1).wait_for_exit(3)
    logs = harness.state_directory.glob("host-*/*.log")
    assert any("may not be published" in path.read_text() for path in logs)
    restore_previous_export(harness.output_directory, withdrawn)
    assert harness.start_train(1).get_summary()["model_digest"] == nights.read_published_digest()


def test_hosts_score_the_export_like_the_reference(harness, nights):
    model = {
        "factory": "nightly_model:Model",
        "loss": "nightly_model:compute_masked_loss",
        "raw_outputs": [],
    }
    nights.sections |= {
        "model": model,
        "data": {"label": ["label", "purchase"]},
        "export": MASKED_GATE,
    }
    nights.run_night()
    corrupt = {"label": np.random.default_rng(0).permutation}
    harness.job_path = nights.write_job(corrupt, False, tables=[ITEM_TABLE, CITY_TABLE])
    with pytest.raises(QualityGateError, match="log loss of label 'label' rose") as expected:
        nights.run_job(harness.job_path)
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=10)
    command = harness.start_train(3)
    summary = command.get_summary(3)
    assert summary["warm_start_metrics"] == expected.value.summary["warm_start_metrics"]
    assert str(expected.value) in command.stderr and summary["recovery_count"] == 1


def test_job_that_cannot_give_a_valid_model_is_refused_before_training(harness, nights):
    harness.job_path = nights.write_job()
    for overrides, message in (
        (
            [
                f"training.deadline={PAST_DEADLINE}",
                "training.stop_at_deadline=true",
                "training.deadline_reserve_seconds=5",
            ],
            "has passed",
        ),
        (["data.train=night-0-*.parquet"], "of data.eval is also in data.train"),
    ):
        options = [f"--set={override}" for override in overrides]
        assert message in harness.start_train(1, *options).wait_for_exit(2).stderr
        assert (
            message in run_command("validate", harness.job_path, *options, expected_status=2).stderr
        )
    assert not harness.read_events("training_started")


@pytest.mark.parametrize("is_warm_start", [False, True])
def test_resume_after_the_deadline_replaces_a_model_only_after_a_warm_start(
    harness, nights, is_warm_start
):
    expected = nights.run_night()["model_digest"]
    options = {} if is_warm_start else {"warm_start": None}
    optimizer = {"sparse": {"lr": 0.001}, "dense": {"name": "adam", "lr": 0.001}}
    harness.job_path = nights.write_job(sample_count=30000, optimizer=optimizer, **options)
    harness.add_step_barrier(2)
    interrupt_training(harness)
    options = (
        f"--set=training.deadline={PAST_DEADLINE}",
        "--set=training.stop_at_deadline=true",
        "--set=training.deadline_reserve_seconds=5",
    )
    command = harness.start_train(2, *options)
    summary = command.get_summary(0 if is_warm_start else 3)
    assert summary["stop_reason"] == "deadline"
    if is_warm_start:
        expected = summary["model_digest"]
        assert "already published" in harness.start_train(1, *options).wait_for_exit().stderr
    else:
        assert "training.deadline ended the job" in command.stderr
    assert nights.read_published_digest() == expected


def test_time_of_day_is_fixed_at_the_first_start(harness, nights, monkeypatch):
    """In the second time zone, the time of day has just passed."""
    now = datetime.datetime.now(datetime.UTC).replace(second=0, microsecond=0)
    deadline = now + datetime.timedelta(hours=1)
    harness.job_path = nights.write_job(training={"deadline": f"{deadline:%H:%M}"})
    harness.add_step_barrier(2)
    monkeypatch.setenv("TZ", "UTC0")
    interrupt_training(harness)
    monkeypatch.setenv("TZ", "EAST-2")
    harness.faults.release("delay")
    harness.start_train(1).wait_for_exit()
    status = json.loads((harness.state_directory / "host-0/status.json").read_text())
    assert status["deadline_time"] == deadline.timestamp()


def test_full_output_ends_the_run_with_status_75(harness, nights):
    harness.job_path = nights.write_job()
    harness.faults.add_rule("full", "export.write", "fill_disk", skip_count=2, is_repeated=True)
    assert "No space left" in harness.start_train(2).wait_for_exit(75).stderr
    harness.faults.release("full")
    command = harness.start_train(2)
    digest = command.get_summary()["model_digest"]
    assert shardembed.load_model(harness.output_directory).summary["model_digest"] == digest
    assert "No quality gate is active" in command.stderr


@pytest.mark.parametrize("max_steps", [0, 2])
def test_retry_that_begins_with_fewer_steps_trains_nothing(harness, nights, max_steps):
    nights.sections["export"] = {"max_log_loss_increase": "off"}
    nights.run_night(sample_count=512)
    harness.job_path = nights.write_job(sample_count=512)
    digests = []
    for is_retry in (False, True):
        shutil.rmtree(harness.state_directory, ignore_errors=True)
        options = (f"--set=training.max_steps={max_steps}", f"--output={harness.directory}/smoke")
        harness.start_train(1, *options).wait_for_exit(2 if is_retry and max_steps else 0)
        command = harness.start_train(1)
        digests.append(command.get_summary()["model_digest"])
        assert ("Nothing was trained" in command.stderr) == is_retry
    assert digests == [nights.read_published_digest()] * 2


def test_resumed_retry_with_a_late_file_publishes_nothing(harness, nights):
    nights.sections["export"] = {"max_log_loss_increase": "off"}
    nights.run_night(sample_count=256)
    data = {"train": "night-[12]-train.parquet"}
    harness.job_path = nights.write_job(sample_count=256, data=data)
    expected_digest = nights.run_job(harness.job_path)["model_digest"]
    nights.write_job(sample_count=256)
    options = ("--set=training.max_steps=0", f"--output={harness.directory}/smoke")
    harness.start_train(1, *options).wait_for_exit()
    command = harness.start_train(1)
    command.process.wait(timeout=300)
    assert nights.read_published_digest() == expected_digest
    assert "trained on twice" in command.wait_for_exit(2).stderr
    assert "trained on twice" in harness.start_train(1).wait_for_exit(2).stderr
    summary = harness.start_train(1, *REPEAT_OPTIONS).get_summary()
    assert summary["committed_samples"] == 512
