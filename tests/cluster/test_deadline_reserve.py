"""The time that `stop_at_deadline` reserves for the final evaluation."""

import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from shardembed.cluster.common.step_recorder import StepRecorder
from shardembed.cluster.coordinator.generation_monitor import GenerationMonitor


@pytest.mark.parametrize(
    ("step_durations", "is_due"),
    [
        ([0.01] * 40 + [45], False),
        ([45], False),
        ([45, 0.01, 0.01], False),
        ([0.01] * 40 + [2] * 32, True),
        ([2] * 3, True),
        (([0.01] * 6 + [9]) * 5, True),
        (([0.01] * 39 + [45]) * 2, True),
    ],
)
def test_only_a_lasting_slowdown_ends_training_early(step_durations, is_due):
    recorder = StepRecorder(MagicMock())
    for seconds in step_durations:
        recorder.record_step(MagicMock(step_seconds=seconds, sample_count=256))
    heartbeat = SimpleNamespace(
        samples_per_second=recorder.get_samples_per_second(),
        sustained_samples_per_second=recorder.get_sustained_samples_per_second(),
    )
    monitor = MagicMock()
    monitor.state.deadline.time, monitor.driver.agent_ids = time.time() + 1800, ("a",)
    monitor._host.get_prepared_job().eval_listing.sample_count = 500_000
    assert (GenerationMonitor._estimate_deadline_seconds(monitor, [heartbeat]) <= 0) == is_due
