import pytest

from shardembed.training.pre_image_policy import BUDGET_AFTER_FAULT_SECONDS, PreImagePolicy

STEP_BYTES = 6 * 10**7  # Three workers copy them in 5 ms.


@pytest.mark.parametrize(
    ("setting", "step_seconds", "byte_count", "expected"),
    [
        ("auto", 0.14, STEP_BYTES, False),
        ("auto", 0.14, STEP_BYTES // 3, True),
        ("auto", 0.4, STEP_BYTES, True),
        (True, 0.14, STEP_BYTES, True),
        (False, 0.4, 0, False),
    ],
)
def test_rows_are_saved_while_that_is_nearly_free(setting, step_seconds, byte_count, expected):
    policy = PreImagePolicy(setting, worker_count=3, follows_fault=False)
    assert policy.decide_step(byte_count) == bool(setting)
    for seconds in (step_seconds, step_seconds, 30):  # One stall changes nothing.
        policy.record_step(seconds)
    assert policy.decide_step(byte_count) == expected


def test_rows_are_saved_after_a_fault_until_the_budget_is_spent():
    policy = PreImagePolicy("auto", worker_count=3, follows_fault=True)
    policy.record_step(0.14)
    decisions = [policy.decide_step(STEP_BYTES) for _ in range(10_000)]
    assert decisions.index(False) == sum(decisions)
    assert sum(decisions) == pytest.approx(BUDGET_AFTER_FAULT_SECONDS / 0.005, abs=1)
