"""Agents with empty disks that reach an emptied etcd before the members of the running job."""

import os
import signal

import pytest

from shardembed.config.run_record import RunRecord
from shardembed.replication.runs import KnownRun, find_superseding_run
from shardembed.telemetry.status import read_latest_status
from tests.support.clusters import wait_until
from tests.support.job_control import delete_records


def pause_member(harness, etcd):
    """Return a member that has reported step 4, and does not know that etcd is empty."""
    harness.add_step_barrier(6)
    member = harness.start_agent("a", etcd, 1)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=4)
    os.kill(member.process.pid, signal.SIGSTOP)
    delete_records(etcd)
    harness.faults.mark_fired("emptied")
    return member


def is_waiting_for_store(harness, name):
    status = read_latest_status([harness.state_directory / name])
    return status and "the metadata store" in status.waiting_for


def test_agent_that_started_during_an_outage_waits_for_the_members(harness, etcd):
    harness.write_job(12)
    member = pause_member(harness, etcd)
    etcd.kill_member(0)
    newcomer = harness.start_agent("b", etcd, 1)
    wait_until(lambda: is_waiting_for_store(harness, "b"), "the outage in the status")
    etcd.start_member(0)
    wait_until(
        lambda: "etcd is empty" in newcomer.stderr or harness.read_events("training_started")[1:],
        "the newcomer's decision",
    )
    os.kill(member.process.pid, signal.SIGCONT)
    harness.faults.release("barrier")
    harness.check_result(member)
    harness.check_result(newcomer)
    assert all(event["step"] >= 4 for event in harness.read_events("training_started")[1:])


@pytest.mark.parametrize("has_commit", [False, True])
def test_run_without_a_trained_commit_yields_to_that_of_a_running_member(harness, etcd, has_commit):
    harness.write_job(12)
    point, context = (
        ("metadata.after_write", {"operation": "reported_head"})
        if has_commit
        else ("cluster.phase", {"phase": "restoring"})
    )
    harness.faults.add_rule("new-run", point, "block", after_rule="emptied", **context)
    member = pause_member(harness, etcd)
    newcomer = harness.start_agent("b", etcd, 1)
    harness.wait_for_fault("new-run")
    os.kill(member.process.pid, signal.SIGCONT)
    harness.faults.release("barrier")
    harness.check_result(member)
    assert all(
        event["step"] >= 4 for event in harness.read_events("training_started", host="a")[1:]
    )
    if has_commit:
        assert "of step 0 of another run" in newcomer.wait_for_exit(2).stderr
    else:
        harness.check_result(newcomer)


@pytest.mark.xfail(strict=True, reason="a new run is final once it has committed a trained step")
def test_trained_new_run_yields_to_a_running_member_with_a_later_step():
    new_run, earlier_run = (RunRecord(run_id=name, job_fingerprint="job") for name in "ab")
    assert find_superseding_run(new_run, 4, [KnownRun(earlier_run, 2304)])
