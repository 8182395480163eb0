"""The summary after a signal has the last commit, also on a host that has not restored it."""

from unittest.mock import Mock

import pytest

from shardembed.cluster.agent.supervisor import Supervisor
from shardembed.config.run_record import RunRecord
from shardembed.telemetry.status import JobStatus
from tests.cluster.test_reported_steps import delete_records

COMMIT_KEYS = ("committed_step", "committed_samples", "model_digest")


@pytest.mark.parametrize("command_name", ["train", "agent"])
def test_signal_before_the_restore_reports_the_last_commit(harness, etcd, command_name):
    def start_command():
        if command_name == "train":
            return harness.start_train(1)
        return harness.start_agent("a", etcd, 1)

    harness.write_job(200, commit={"url": str(harness.directory / "commits"), "interval_steps": 2})
    harness.add_step_delay()
    command = start_command()
    harness.wait_for_event("step_committed", lambda event: event["step"] > 0)
    command.process.terminate()
    expected = command.get_summary(75)
    assert expected["committed_step"] > 0

    harness.faults.add_rule("coordinator", "cluster.control_loop", "block")
    command = start_command()
    harness.wait_for_fault("coordinator")
    command.process.terminate()
    summary = command.get_summary(75)
    assert [summary[key] for key in COMMIT_KEYS] == [expected[key] for key in COMMIT_KEYS]


def test_signal_before_the_restore_reports_a_commit_that_only_the_url_has(harness, etcd):
    harness.write_job(8, commit={"url": str(harness.directory / "commits")})
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    delete_records(etcd)
    agent = harness.start_agent("b", etcd, 2)
    harness.wait_for_event("coordinator_elected", host="b")
    agent.process.terminate()
    assert agent.get_summary(75)["committed_step"] == 4


def build_head(step):
    if step is None:
        return None
    return Mock(run_id="run", step=step, sample_count=32 * step, model_digest=f"digest-{step}")


@pytest.mark.parametrize(
    ("confirmed_step", "initial_step", "status_step", "expected"),
    [
        (None, None, None, (None, 0, None)),
        (None, 4, None, (4, 128, "digest-4")),
        (None, 4, 4, (4, 128, "digest-4")),
        (None, None, 4, (4, None, "digest-4")),
        (None, 4, 8, (8, None, "digest-8")),
        (12, 4, 8, (12, 384, "digest-12")),
    ],
    ids=["new_job", "new_host", "restarted_host", "unread_store", "spare", "member"],
)
def test_summary_has_the_latest_known_commit(confirmed_step, initial_step, status_step, expected):
    supervisor = Mock(_initial_head=build_head(initial_step))
    supervisor._host.checkpointer.run = RunRecord(run_id="run")
    supervisor._find_reported_commit = lambda: Supervisor._find_reported_commit(supervisor)
    supervisor._host.checkpointer.confirmed_head = build_head(confirmed_step)
    supervisor.get_status.return_value = supervisor._status = JobStatus(
        job_id="job",
        run_id="run",
        time=0,
        committed_step=status_step,
        model_digest=f"digest-{status_step}",
    )
    summary = Supervisor._build_signal_outcome(supervisor).summary
    assert tuple(getattr(summary, key) for key in COMMIT_KEYS) == expected
