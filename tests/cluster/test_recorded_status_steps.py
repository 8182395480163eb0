"""Which steps in the status file of a directory without a head are reports of a commit."""

from shardembed.cluster.agent.commit_reports import read_status_commit
from tests.cluster.test_reported_steps import delete_records, read_committed_step
from tests.support.clusters import wait_until
from tests.support.nights import JobSequence


def test_retry_that_trained_nothing_can_be_repeated(harness):
    nights = JobSequence(harness.directory)
    nights.run_night()
    harness.job_path = nights.write_job()
    digest = nights.run_job(harness.job_path)["model_digest"]
    for _ in range(2):
        command = harness.start_train(1)
        assert command.get_summary()["model_digest"] == digest
        assert "Nothing was trained" in command.stderr


def test_spare_keeps_the_reported_step_through_two_restarts(harness, etcd):
    harness.write_job(12)
    harness.add_step_barrier(6)
    options = (1, "--max-hosts", 1)
    member = harness.start_agent("a", etcd, *options)
    harness.wait_for_fault("barrier")
    spare = harness.start_agent("b", etcd, *options)
    wait_until(lambda: read_committed_step(harness, "b") == 4, "the spare's status")
    spare.kill()
    member.kill()
    delete_records(etcd)
    for _ in range(2):
        spare = harness.start_agent("b", etcd, *options)
        wait_until(
            lambda spare=spare: (
                "step 4 reported" in spare.stderr or harness.read_events("training_started")[1:]
            ),
            "the spare's decision",
        )
        spare.kill()
        assert len(harness.read_events("training_started")) == 1
        assert read_committed_step(harness, "b") == 4


def test_late_agent_records_the_commit_of_the_finished_job(harness, etcd):
    harness.write_job(8)
    for name in "ab":
        assert harness.start_agent(name, etcd, 1).get_summary()["committed_step"] == 8
    assert read_status_commit(harness.state_directory / "b").step == 8
