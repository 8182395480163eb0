"""A job with enough lookups measures its hosts before the first plan, and only then."""

import pytest


def write_long_job(harness):
    options = {"sample_counts": (512,), "max_bag_length": 1000, "eval_sample_count": 20}
    harness.write_job(training={"epochs": 14, "batch_size": 256}, **options)


def list_kernel_times(harness):
    events = sorted(harness.read_events("plan_chosen"), key=lambda event: event["time"])
    return [event["kernel_times"] for event in events]


def test_a_recovery_reuses_the_measurements(harness):
    write_long_job(harness)
    harness.faults.add_rule("crash", "worker.gradients", "kill", step=10)
    assert harness.check_result(harness.start_train(2))["recovery_count"] == 1
    first, second = list_kernel_times(harness)
    assert first == second and first["model_seconds"] > 0


@pytest.mark.parametrize(
    ("point", "context"),
    [
        ("worker.task", {"task": "time_worker"}),
        ("cluster.command", {"command": "MeasureKernels", "host_index": 1}),
    ],
    ids=["worker", "host"],
)
def test_a_crash_during_the_measurement_repeats_it(harness, point, context):
    write_long_job(harness)
    harness.faults.add_rule("crash", point, "kill", **context)
    harness.check_result(harness.start_train(3))
    assert harness.faults.has_fired("crash")
    assert list_kernel_times(harness)[0]["model_seconds"] > 0


def test_a_short_job_measures_no_kernel(harness):
    harness.write_job(4)
    harness.check_result(harness.start_train(1))
    assert list_kernel_times(harness) == [None]
