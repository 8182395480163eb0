"""The time that `stop_at_deadline` reserves for the final evaluation."""

import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from shardembed.cluster.common.step_recorder import StepRecorder
from shardembed.cluster.coordinator.generation_monitor import GenerationMonitor
from shardembed.config.progress import TrainingProgress
from shardembed.training.hooks import StepReport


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
        (([0.01] * 300 + [45]) * 2, False),
        (([0.01] * 300 + [45]) * 3, False),
        ([0.01] * 2000 + [45, 45], False),
        ([0.01] * 5000 + [2] * 32, True),
        ([0.01] * 5000 + ([0.01] * 6 + [9]) * 4, True),
        ([0.01] * 5000 + ([45] + [0.01] * 39) * 3, True),
        (([1500] + [0.01] * 1499) * 2, True),
    ],
)
def test_only_a_lasting_slowdown_ends_training_early(step_durations, is_due):
    recorder = StepRecorder(MagicMock())
    for seconds in step_durations:
        recorder.record_step(StepReport(TrainingProgress(), 256, seconds, *[0] * 8))
    heartbeat = SimpleNamespace(
        samples_per_second=recorder.get_samples_per_second(),
        sustained_samples_per_second=recorder.get_sustained_samples_per_second(),
    )
    monitor = MagicMock()
    monitor.state.deadline.time, monitor.driver.agent_ids = time.time() + 1800, ("a",)
    monitor._host.get_prepared_job().eval_listing.sample_count = 500_000
    assert (GenerationMonitor._estimate_deadline_seconds(monitor, [heartbeat]) <= 0) == is_due
