"""`training.deadline_reserve_seconds` alone decides when `stop_at_deadline` ends training."""

import datetime
import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from shardembed.cluster.coordinator.generation.generation_monitor import GenerationMonitor
from shardembed.config.job import TrainingConfig
from shardembed.errors import InvalidJobError
from tests.support.jobs import write_job


def test_reserve_is_required(tmp_path):
    with pytest.raises(InvalidJobError, match=r"Add `deadline_reserve_seconds = \d+` to"):
        write_job(tmp_path, training={"deadline": "06:00", "stop_at_deadline": True})


@pytest.mark.parametrize(("stops", "expected_seconds"), [(True, 1200), (False, float("inf"))])
def test_stop_time_depends_on_no_measurement(stops, expected_seconds):
    monitor = SimpleNamespace(state=MagicMock(), _host=SimpleNamespace(job=SimpleNamespace()))
    monitor.state.deadline.time = time.time() + 1800
    monitor._host.job.training = TrainingConfig(
        stop_at_deadline=stops, deadline_reserve_seconds=600
    )
    seconds = GenerationMonitor._get_deadline_seconds(monitor)
    assert seconds == pytest.approx(expected_seconds, abs=60)


@pytest.mark.parametrize(("remaining_seconds", "is_late"), [(3000, False), (-100, True)])
def test_job_within_its_reserve_reports_the_time_that_it_needed(
    harness, remaining_seconds, is_late
):
    deadline_time = time.time() + remaining_seconds
    text = datetime.datetime.fromtimestamp(deadline_time, datetime.UTC).isoformat()
    settings = (f'deadline="{text}"', "stop_at_deadline=true", "deadline_reserve_seconds=3600")
    options = [f"--set=training.{setting}" for setting in settings]
    harness.write_job(200)
    harness.add_step_delay()
    assert "has passed" in harness.start_train(1, *options).wait_for_exit(2).stderr
    command = harness.start_train(1)
    harness.wait_for_event("step_committed")
    command.kill()
    min_seconds = time.time() - deadline_time + 3600
    summary = (command := harness.start_train(1, *options)).get_summary()
    assert (summary["stop_reason"], summary["is_late"]) == ("deadline", is_late)
    assert (
        min_seconds < summary["deadline_reserve_used_seconds"] < time.time() - deadline_time + 3600
    )
    assert ("s after training.deadline" in command.stderr) == is_late
    assert summary["model_digest"] in (harness.output_directory / "model.json").read_text()
