"""Agents with empty disks that reach an emptied etcd before the members of the running job."""

import os
import signal
from types import SimpleNamespace

import pytest

from shardembed.cluster.common.host import Host
from shardembed.config.loader import load_job
from shardembed.config.run_record import RunRecord
from shardembed.reference.trainer import run_reference
from shardembed.replication.runs import KnownRun, find_longer_run
from shardembed.telemetry.status import read_latest_status
from tests.support.candidates import read_index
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


@pytest.mark.parametrize(
    ("run_id", "logged_step", "expected_step"), [("own", 4, 4), ("own", 0, 0), ("other", 4, 0)]
)
def test_member_knows_its_logged_step_before_a_heartbeat_response_has_it(
    run_id, logged_step, expected_step
):
    checkpointer = SimpleNamespace(
        run=RunRecord(run_id="own"),
        reported_step=0,
        logged_step=logged_step,
        confirmed_head=SimpleNamespace(run_id=run_id, step=4),
    )
    known = Host.get_known_run(SimpleNamespace(checkpointer=checkpointer))
    assert known.reported_step == expected_step


def test_trained_new_run_yields_to_running_members_with_a_later_step(harness, etcd):
    harness.write_job(410, commit={"interval_steps": 50})
    harness.add_step_barrier(404)
    harness.faults.add_rule("trained", "cluster.step", "delay", step=52, after_rule="emptied")
    harness.faults.add_rule(
        "delay", "cluster.step", "delay", is_repeated=True, after_rule="trained"
    )
    harness.faults.add_rule(
        "waits", "cluster.control_loop", "extend_restart_timeout", after_rule="emptied"
    )
    members = {name: harness.start_agent(name, etcd, 3) for name in "abc"}
    harness.wait_for_fault("barrier")
    for name in members:
        harness.wait_for_event("step_committed", step=400, host=name)
    for member in members.values():
        member.process.send_signal(signal.SIGSTOP)
    first_name = harness.get_coordinator_name()
    delete_records(etcd)
    harness.faults.mark_fired("emptied")
    newcomer = harness.start_agent("d", etcd, 1)
    harness.wait_for_event("step_committed", step=50, host="d")
    members[first_name].process.send_signal(signal.SIGCONT)
    wait_until(
        lambda: "more of its members" in newcomer.stderr or members[first_name].process.poll(),
        "the decision on the first member",
    )
    assert members[first_name].process.poll() is None
    for member in members.values():
        member.process.send_signal(signal.SIGCONT)
    harness.faults.release("barrier")
    assert "of another run" in newcomer.wait_for_exit(2).stderr
    harness.faults.release("delay")
    for member in members.values():
        harness.check_result(member)


@pytest.mark.parametrize(
    ("host_count", "agent_count", "step", "fingerprint", "is_replaced"),
    [
        (1, 1, 4, "job", True),
        (3, 2, 4, "job", False),  # They could restore their commit, but not train.
        (3, 3, 4, "job", True),
        (9, 5, 4, "job", False),
        (9, 6, 4, "job", True),
        (9, 9, 2304, "job", False),
        (9, 9, 4, "other job", False),
        (9, 9, 4, "", False),  # That of `resume --from-commit`.
    ],
)
def test_longer_run_needs_the_same_job_and_enough_members(
    host_count, agent_count, step, fingerprint, is_replaced
):
    earlier = KnownRun(RunRecord(run_id="earlier", job_fingerprint="job"), 2304)
    run = RunRecord(run_id="new", job_fingerprint=fingerprint)
    longer = find_longer_run(run, step, [(earlier, host_count)] * agent_count)
    assert longer == (earlier if is_replaced else None)


def test_trained_new_run_yields_to_a_member_that_was_restarted_with_more_steps(harness, etcd):
    harness.write_job(410, commit={"interval_steps": 50})
    harness.start_agent("a", etcd, 1, "--set", "training.max_steps=50").wait_for_exit(0)
    harness.add_step_barrier(404)
    harness.faults.add_rule("trained", "cluster.step", "delay", step=52, after_rule="emptied")
    harness.faults.add_rule(
        "delay", "cluster.step", "delay", is_repeated=True, after_rule="trained"
    )
    member = harness.start_agent("a", etcd, 1)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=400)
    member.process.send_signal(signal.SIGSTOP)
    delete_records(etcd)
    harness.faults.mark_fired("emptied")
    newcomer = harness.start_agent("b", etcd, 1)
    harness.wait_for_event("step_committed", step=50, host="b")
    member.process.send_signal(signal.SIGCONT)
    harness.faults.release("barrier")
    wait_until(lambda: newcomer.process.poll() or member.process.poll(), "the refusal of a disk")
    assert member.process.poll() in (None, 0), member.stderr
    assert "of another run" in newcomer.wait_for_exit(2).stderr
    harness.faults.release("delay")
    harness.check_result(member)


def test_trained_new_run_does_not_yield_to_a_longer_one_from_another_warm_start(harness, etcd):
    harness.write_job(410, commit={"interval_steps": 50})
    directory = harness.directory / "warm-start"

    def publish_warm_start(step_count):
        run_reference(load_job(harness.job_path, [f"training.max_steps={step_count}"]), directory)

    settings = (f"warm_start.path={directory}", "data.allow_repeated_files=true")
    options = [f"--set={each}" for each in (*settings, "training.run_name=night")]
    harness.add_step_barrier(404)
    harness.faults.add_rule("trained", "cluster.step", "delay", step=52, after_rule="emptied")
    harness.faults.add_rule(
        "delay", "cluster.step", "delay", is_repeated=True, after_rule="trained"
    )
    publish_warm_start(1)
    member = harness.start_agent("a", etcd, 1, *options)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=400)
    member.process.send_signal(signal.SIGSTOP)
    delete_records(etcd)
    harness.faults.mark_fired("emptied")
    publish_warm_start(2)
    newcomer = harness.start_agent("b", etcd, 1, *options)
    harness.wait_for_event("step_committed", step=50, host="b")
    member.process.send_signal(signal.SIGCONT)
    harness.faults.release("barrier")
    wait_until(lambda: newcomer.process.poll() or member.process.poll(), "the refusal of a disk")
    assert newcomer.process.poll() in (None, 0), newcomer.stderr
    assert "of another run" in member.wait_for_exit(2).stderr
    harness.faults.release("delay")
    newcomer.wait_for_exit(0)
    ancestor = read_index(harness.output_directory).provenance.ancestors[0]
    assert ancestor.model_digest == read_index(directory).model_digest
