"""A last commit that advances slowly does not delay the copies of the leaving hosts' files."""

import pytest

from tests.cluster.test_preemption import (
    OPTIONS,
    check_no_replay,
    delete_disks,
    destroy_host,
    finish_job,
    send_notice,
)


@pytest.mark.parametrize("notice_end", ["before_last_commit", "after_last_commit", "after_exit"])
def test_commit_survives_three_leaving_hosts_while_the_fourth_writes_slowly(
    harness, etcd, notice_end
):
    faults = harness.faults
    harness.write_job(40, commit={"interval_steps": 8})
    harness.add_step_barrier(10)
    faults.add_rule("copied", "cluster.commit_protected", "delay")
    # The last commit has sequence 2. It advances, so that no stall ends the generation.
    options = {"path": "state/a/commits", "after_rule": "barrier", "is_repeated": True}
    faults.add_rule("slow", "commit.create", "delay_commit_2", **options)
    if notice_end == "after_last_commit":
        faults.add_rule("hand-over", "cluster.decommission", "block")
    agents = {"a": harness.start_agent("a", etcd, 4, *OPTIONS)}
    harness.wait_for_event("coordinator_elected")
    agents |= {name: harness.start_agent(name, etcd, 4, *OPTIONS) for name in "bcd"}
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=8)
    leaving = send_notice(agents, "bcd")
    harness.wait_for_event("stop_requested")
    faults.release("barrier")
    harness.wait_for_fault("copied")
    assert harness.read_events("step_committed")[-1]["step"] == 8
    if notice_end != "before_last_commit":
        faults.release("slow")
    if notice_end == "after_last_commit":
        harness.wait_for_fault("hand-over")
    elif notice_end == "after_exit":
        delete_disks(harness, leaving)
    for name in list(leaving):
        destroy_host(harness, leaving, name)
    for name in ("slow", "hand-over"):
        faults.release(name)
    finish_job(harness, etcd, agents, "ef")
    if notice_end != "before_last_commit":
        check_no_replay(harness)
