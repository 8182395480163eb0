"""With `training.stop_at_deadline`, the rollback of a commit that `shardembed export` published."""

import datetime

import pytest

from shardembed.export.publishing.rollback import restore_previous_export
from tests.cluster.test_nightly_publication import interrupt_training
from tests.export.test_run_keys import check_refused
from tests.support.candidates import (
    offer_result,
    publish_other_weights,
    train_unpublished,
)
from tests.support.exports import run_command
from tests.support.nights import JobSequence


@pytest.fixture
def nights(harness):
    nights = JobSequence(harness.directory, export={"max_log_loss_increase": "off"})
    nights.run_night(sample_count=256)
    deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    training = {
        "deadline": deadline.isoformat(timespec="seconds"),
        "stop_at_deadline": True,
        "deadline_reserve_seconds": 5,
    }
    harness.job_path = nights.write_job(training=training)
    return nights


def withdraw_exported_commit(harness):
    run_command("export", harness.state_directory, "--output", harness.output_directory)
    restore_previous_export(harness.output_directory)


def list_publishable_retries(harness, nights):
    """Return each `stop_reason` with which a run of the job publishes other weights."""
    index = train_unpublished(nights, harness.job_path, "retry")
    return [
        reason
        for reason in ("deadline", "completed")
        if offer_result(nights, index, model_digest="other", stop_reason=reason).is_publishable
    ]


def test_rollback_of_a_stopped_job_holds_for_its_retry(harness, nights):
    harness.faults.add_rule("deadline", "cluster.step", "reach_deadline", step=2)
    harness.add_step_delay()
    command = harness.start_train(1, "--output", harness.directory / "other")
    assert command.get_summary()["stop_reason"] == "deadline"
    withdraw_exported_commit(harness)
    assert list_publishable_retries(harness, nights) == []


def test_rollback_of_a_complete_job_holds_for_a_stopped_retry(harness, nights):
    harness.start_train(1, "--output", harness.directory / "other").wait_for_exit()
    withdraw_exported_commit(harness)
    assert list_publishable_retries(harness, nights) == []


def test_rollback_of_an_intermediate_commit_does_not_withhold_the_job(harness, nights):
    harness.add_step_barrier(2)
    interrupt_training(harness)
    withdraw_exported_commit(harness)
    assert list_publishable_retries(harness, nights) == ["deadline", "completed"]


def test_rollback_of_a_commit_without_an_end_reason_holds_for_its_retry(harness, nights):
    index = train_unpublished(nights, harness.job_path, "complete")
    publish_other_weights(nights, index, "exported_commit", 3, end_reason=None, run_key=None)
    restore_previous_export(harness.output_directory)
    assert list_publishable_retries(harness, nights) == []
    check_refused(nights, harness.job_path)
