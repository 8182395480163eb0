"""The recent step times that heartbeats carry."""

from shardembed.cluster.common.step_recorder import StepRecorder
from shardembed.config.progress import TrainingProgress
from shardembed.telemetry.events import EventLog, FirstStepFinishedEvent
from shardembed.training.hooks import StepReport


def test_first_step_of_a_generation_leaves_the_means_with_the_second(tmp_path):
    recorder = StepRecorder(events := EventLog(tmp_path))
    for start_step in (0, 40):
        recorder.begin_training(TrainingProgress(step=start_step))
        means = []
        for index, (seconds, read_seconds) in enumerate([(15, 12), (1, 0), (2, 1)], 1):
            progress = TrainingProgress(step=start_step + index)
            recorder.record_step(StepReport(progress, 64, seconds, read_seconds, *[0] * 7))
            times = recorder.get_recent_times()
            means.append((times.step_seconds, times.read_seconds))
        assert means == [(15, 12), (1, 0), (1.5, 0.5)]
    assert recorder.totals.step_seconds == 36
    assert len(list(events.read_events(FirstStepFinishedEvent))) == 2


def test_recent_lookups_are_those_of_the_trained_samples(tmp_path):
    recorder = StepRecorder(EventLog(tmp_path))
    recorder.begin_training(TrainingProgress())
    for step in (1, 2, 3):
        counts = (800, 0, 0, 0)
        report = StepReport(TrainingProgress(step=step), 64, 1, 0, 0, 0, 0, *counts, False, -600)
        recorder.record_step(report)
    assert recorder.get_lookups_per_step() == 200
    assert recorder.totals.lookup_count == 2400
