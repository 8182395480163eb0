"""A job without a warm start whose export outlasts the next job."""

from tests.support.nights import JobSequence


def test_slow_export_does_not_replace_a_night_that_started_later(harness):
    nights = JobSequence(harness.directory, warm_start=None)
    harness.job_path = nights.write_job(sample_count=256)
    harness.faults.add_rule("export", "cluster.command", "block", command="Export")
    command = harness.start_train(1)
    harness.wait_for_fault("export")
    expected = nights.run_night(sample_count=256)["model_digest"]
    harness.faults.release("export")
    assert "was not published" in command.wait_for_exit(3).stderr
    assert nights.read_published_digest() == expected
