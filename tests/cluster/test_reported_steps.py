"""What is reported as committed, and that no generation starts below it without etcd's records."""

import contextlib
import os
import signal

import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.launcher.control import fetch_status
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.status import read_latest_status
from tests.support.clusters import JOB_ID, TOKEN, wait_until
from tests.support.job_control import delete_records, resume_from_disk


def read_committed_step(harness, name):
    status = read_latest_status([harness.state_directory / name])
    return status and status.committed_step


def test_status_omits_a_head_that_only_etcd_has(harness, etcd):
    harness.write_job(12)
    harness.faults.add_rule("crash", "metadata.after_write", "kill", operation="head", skip_count=2)
    harness.start_agent("a", etcd, 1).wait_for_exit(-signal.SIGKILL)
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        assert JobMetadata(store, JOB_ID).read_state().head.step == 8
        assert fetch_status(store, JOB_ID, TOKEN).committed_step == 4
        spare = harness.start_agent("b", etcd, 1)
        harness.wait_for_event("waiting", lambda event: "cannot be restored" in event["reason"])
        assert fetch_status(store, JOB_ID, TOKEN).committed_step == 4
    harness.check_result(harness.start_agent("a", etcd, 1))
    harness.check_result(spare)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_late_spare_waits_for_the_members_after_etcd_is_emptied(harness, etcd, is_restarted):
    harness.write_job(12)
    harness.add_step_barrier(6)
    options = (1, "--max-hosts", 1)
    member = harness.start_agent("a", etcd, *options)
    harness.wait_for_fault("barrier")
    spare = harness.start_agent("b", etcd, *options)
    wait_until(lambda: read_committed_step(harness, "b") == 4, "the spare's status")
    os.kill(spare.process.pid, signal.SIGSTOP)
    member.kill()
    if is_restarted:
        spare.kill()
    delete_records(etcd)
    if is_restarted:
        spare = harness.start_agent("b", etcd, *options)
    os.kill(spare.process.pid, signal.SIGCONT)
    wait_until(
        lambda: "step 4 reported" in spare.stderr or harness.read_events("training_started")[1:],
        "the spare's decision",
    )
    assert len(harness.read_events("training_started")) == 1
    harness.faults.release("barrier")
    member = harness.start_agent("a", etcd, *options)
    if is_restarted:  # No running agent has the run.
        resume_from_disk(harness, etcd)
    harness.check_result(member)
    harness.check_result(spare)


def test_resumed_job_logs_no_commit_that_needs_the_old_machine(harness, etcd):
    harness.write_job(12)
    harness.start_agent("old", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    old = harness.start_agent("old", etcd, 1, "--workers", 0)
    harness.check_result(harness.start_agent("new", etcd, 1))
    old.wait_for_exit()
    (start,) = harness.read_events("training_started", host="new")
    assert harness.read_events("step_committed", host="new")[0]["time"] > start["time"]
