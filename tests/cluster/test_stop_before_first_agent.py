"""`stop` is stored for a job ID that no agent has used, but is not reported as a stopped job."""

from tests.cluster.test_run_outcomes import start_control_command


def test_first_agent_is_refused_until_resume(harness, etcd):
    harness.write_job(4)
    for _ in range(2):  # The ID may be mistyped, so the stored request must not confirm a repeat.
        stop = start_control_command(harness, etcd, "stop").wait_for_exit(1)
        assert "has no running agent" in stop.stderr
    assert "shardembed resume" in harness.start_agent("a", etcd, 1).wait_for_exit(4).stderr
    assert not harness.read_events("training_started")
    start_control_command(harness, etcd, "resume").wait_for_exit()
    harness.check_result(harness.start_agent("a", etcd, 1))
