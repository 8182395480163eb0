"""The time that `stop_at_deadline` reserves for the final evaluation."""

from types import SimpleNamespace
from unittest.mock import MagicMock, patch

import pytest

from shardembed.cluster.common.step_recorder import StepRecorder
from shardembed.cluster.coordinator.generation_monitor import GenerationMonitor
from shardembed.config.progress import TrainingProgress
from shardembed.training.hooks import StepReport

MISJUDGES_STALLS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="isolated and periodic stalls begin alike"
)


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
        pytest.param([0.01] * 40 + [45, 45], False, marks=MISJUDGES_STALLS),
        pytest.param([0.01] * 5000 + [45] * 3, False, marks=MISJUDGES_STALLS),
        pytest.param([0.01] * 5000 + ([45] + [0.01] * 39) * 2, True, marks=MISJUDGES_STALLS),
    ],
)
def test_only_a_lasting_slowdown_ends_training_early(step_durations, is_due):
    assert (estimate_reserve_seconds(step_durations, 500_000) >= 1800) == is_due


@pytest.mark.parametrize(
    ("step_durations", "eval_sample_count", "expected_seconds"),
    [
        (([9.01] + [0.01] * 99) * 8, 51_200, 43),
        (([9.01] + [0.01] * 99) * 8, 0, 5),
        ([0.1] * 800, 51_200, 25),
        ([0.1] * 800 + [45], 51_200, 25),
    ],
)
def test_reserve_includes_the_initial_waits_for_row_groups(
    step_durations, eval_sample_count, expected_seconds
):
    seconds = estimate_reserve_seconds(step_durations, eval_sample_count)
    assert seconds == pytest.approx(expected_seconds, abs=0.5)


def estimate_reserve_seconds(step_durations, eval_sample_count):
    recorder = StepRecorder(MagicMock())
    for seconds in step_durations:
        recorder.record_step(StepReport(TrainingProgress(), 256, seconds, *[0] * 8))
    heartbeat = SimpleNamespace(
        samples_per_second=recorder.get_samples_per_second(),
        sustained_samples_per_second=recorder.get_sustained_samples_per_second(),
        periodic_wait_seconds=recorder.get_periodic_wait_seconds(),
    )
    monitor = MagicMock()
    monitor.state.deadline.time, monitor.driver.agent_ids = 0, ("a",)
    monitor._host.get_prepared_job().eval_listing.sample_count = eval_sample_count
    with patch(f"{GenerationMonitor.__module__}.time", SimpleNamespace(time=lambda: 0)):
        return -GenerationMonitor._estimate_deadline_seconds(monitor, [heartbeat])
