"""When the launcher names an agent's failure, and when it stops restarting that agent."""

import pytest

from shardembed.launcher.agent_failures import AgentFailures
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.status import HostStatus, JobStatus

WAIT_SECONDS = 100
FAILURE = Outcome(exit_status=2, message="output is not writable.", is_job_ended=False)


def report_status(failures, now, phase="training", step=1, names=("a",)):
    hosts = tuple(HostStatus(name=n, address="", host_index=0, worker_count=1) for n in names)
    status = JobStatus(job_id="job", time=now, phase=phase, step=step, hosts=hosts)
    failures.record_status(status, set(names), now)


@pytest.fixture
def failures():
    failures = AgentFailures(WAIT_SECONDS, 0)
    report_status(failures, 1000)
    return failures


@pytest.mark.parametrize(("is_input_error", "expected_status"), [(False, 75), (True, 2)])
def test_failed_restarts_end_at_the_wait_timeout(failures, is_input_error, expected_status):
    outcome = Outcome(exit_status=2, message="cause.", is_input_error=is_input_error)
    failures.record_exit("a", outcome)
    report_status(failures, 1050, "waiting")
    failures.record_exit("a", outcome)
    assert "of a, which exited: cause" in failures.describe_wait(1050)
    assert failures.find_outcome(True, 1100) is None
    assert failures.find_outcome(False, 1101) is None
    result = failures.find_outcome(True, 1101)
    assert result.exit_status == expected_status and "cause" in result.message


def test_successful_restart_ends_the_failure(failures):
    failures.record_exit("a", FAILURE)
    report_status(failures, 1010, "restoring")
    report_status(failures, 1020, "waiting")
    assert failures.describe_wait(1020) is None
    assert failures.find_outcome(True, 5000) is None


def test_job_that_works_without_the_agent_is_not_ended(failures):
    for now in range(1001, 2000, 30):
        failures.record_exit("b", FAILURE)
        report_status(failures, now, "exporting")
        assert failures.describe_wait(now) is None
        assert failures.find_outcome(True, now) is None


@pytest.mark.parametrize("has_progress", [False, True])
def test_repeated_kills_end_only_a_job_without_progress(failures, has_progress):
    outcomes = []
    for index in range(1, 6):
        now = 1000 + 200 * index
        report_status(failures, now, "exporting", step=1 + index * has_progress)
        failures.record_exit("a", None)
        outcomes.append(failures.find_outcome(True, now + 2))
    expected = [None] * 4 + [None if has_progress else 75]
    assert [outcome and outcome.exit_status for outcome in outcomes] == expected
