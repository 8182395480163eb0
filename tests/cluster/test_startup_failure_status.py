"""`status` after all agents have failed before their first generation."""

import json

import pytest

from tests.support.clusters import JOB_ID


@pytest.mark.parametrize("uses_etcd", [False, True])
def test_status_shows_a_startup_failure(harness, etcd, uses_etcd):
    harness.write_job(4)
    harness.start_agent("a", etcd, 1, "--set", "data.train=absent").wait_for_exit(2)
    options = ("--state-dir", harness.state_directory / "a")
    if uses_etcd:
        options = ("--etcd", etcd.urls[0], "--job-id", JOB_ID)
    status = json.loads(harness.start_command("status", "--json", *options).wait_for_exit().stdout)
    assert status["phase"] == "failed"
    assert "No input file matches" in status["waiting_for"]
    harness.check_result(harness.start_agent("a", etcd, 1))
