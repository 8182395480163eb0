import pytest

from shardembed.training.pre_image_policy import PreImagePolicy

STEP_BYTES = 6 * 10**7  # Three workers copy them in 5 ms.


@pytest.mark.parametrize(
    ("setting", "step_seconds", "byte_count", "expected"),
    [
        ("auto", 0.14, STEP_BYTES, False),
        ("auto", 0.14, STEP_BYTES // 9, True),
        ("auto", 0.4, STEP_BYTES, False),
        ("auto", 1.2, STEP_BYTES, True),
        (True, 0.14, STEP_BYTES, True),
        (False, 0.4, 0, False),
    ],
)
def test_rows_are_saved_while_that_is_nearly_free(setting, step_seconds, byte_count, expected):
    policy = PreImagePolicy(setting, worker_count=3)
    assert policy.decide_step(byte_count) == bool(setting)
    for seconds in (step_seconds, step_seconds, 30):  # One stall changes nothing.
        policy.record_step(seconds)
    assert policy.decide_step(byte_count) == expected
