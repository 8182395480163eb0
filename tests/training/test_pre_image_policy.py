import pytest

from shardembed.config.progress import TrainingProgress
from shardembed.training.hooks import StepReport
from shardembed.training.pre_image_policy import PreImagePolicy

STEP_BYTES = 10**8


def create_report(step_seconds, compute_seconds):
    return StepReport(TrainingProgress(), 1, step_seconds, 0, compute_seconds, 0, 0, 0, 0, 0, 0)


@pytest.mark.parametrize(
    ("setting", "step_seconds", "byte_count", "expected"),
    [
        ("auto", 0.1, STEP_BYTES, False),
        ("auto", 0.1, STEP_BYTES // 10, True),
        ("auto", 0.4, STEP_BYTES, True),
        (True, 0.1, STEP_BYTES, True),
        (False, 0.4, 0, False),
    ],
)
def test_rows_are_saved_while_that_is_nearly_free(setting, step_seconds, byte_count, expected):
    policy = PreImagePolicy(setting, worker_count=3)
    assert policy.should_save(byte_count) == bool(setting)
    for _ in range(5):
        policy.record_step(create_report(step_seconds, 0.09))
    policy.record_step(create_report(30, 0.09))  # One stall changes nothing.
    assert policy.should_save(byte_count) == expected
