"""The coordinator is lost while etcd is down, and then hosts get SIGTERM and lose their disks."""

import contextlib

import pytest

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.agent.peer_decommission import PeerReport, select_driver_id
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.hosts.responses import select_spare_addresses
from shardembed.errors import ShardembedError
from tests.cluster.test_preemption import (
    OPTIONS,
    delete_disks,
    destroy_host,
    finish_job,
    list_others,
    send_notice,
    start_job,
)
from tests.support.clusters import wait_until


def build_heartbeat(name, is_leaving=False):
    member = MemberRecord(name, f"{name}:1", name, name)
    return Heartbeat(member=member, worker_count=1, is_leaving=is_leaving)


def build_report(name, has_last_copies=True, coordinator_name=None, **fields):
    defaults = {"attempt_phase": None, "peer_count": 4}
    return PeerReport(
        heartbeat=build_heartbeat(name, is_leaving=has_last_copies),
        has_last_copies=has_last_copies,
        coordinator_name=coordinator_name,
        is_attempt_due=coordinator_name == name or (has_last_copies and not coordinator_name),
        **defaults | fields,
    )


@pytest.mark.parametrize(
    ("fields", "expected_id"),
    [
        ({}, "b"),
        ({"peer_count": 5}, "a"),
        ({"attempt_phase": "pending", "peer_count": 3}, "a"),
        ({"has_last_copies": False, "peer_count": 5}, "b"),
        ({"has_last_copies": False, "coordinator_name": "receiver"}, "b"),
        ({"coordinator_name": "a", "peer_count": 3}, "a"),
    ],
)
def test_one_agent_requests_copies_for_holders_without_a_coordinator(fields, expected_id):
    reports = [build_report("a", **fields), build_report("b"), build_report("receiver", False)]
    assert select_driver_id(reports) == select_driver_id(reports[::-1]) == expected_id


@pytest.mark.parametrize(("name", "expected_id"), [("a", None), ("other", "a"), (None, "a")])
def test_no_peer_requests_copies_if_one_coordinator_hears_all_agents(name, expected_id):
    holders = [build_report(each, coordinator_name="a") for each in "ab"]
    assert select_driver_id([*holders, build_report("receiver", False, name)]) == expected_id


def test_replies_of_a_large_cluster_name_the_spares_that_remain():
    members = [build_heartbeat(str(index)) for index in range(100)]
    connected = [*members, build_heartbeat("leaving", is_leaving=True), build_heartbeat("spare")]
    member_ids = {beat.member.agent_id for beat in members}
    assert select_spare_addresses(connected, member_ids) == ("spare:1",)
    assert len(select_spare_addresses(connected, ())) == 16


def wait_for_copies(harness, leaving, remaining_names):
    """Return the step that the disks of `remaining_names` restore with the reference's digest."""

    def open_remaining_commit():
        locations = [str(harness.state_directory / name) for name in remaining_names]
        with contextlib.suppress(ShardembedError, OSError), open_commit(locations) as commit:
            return commit.head.step, verify_commit(commit)["model_digest"]

    wait_until(open_remaining_commit, "a commit that the remaining disks restore")
    wait_until(
        lambda: any("have copied the commit" in agent.stderr for agent in leaving.values()),
        "the end of the copies",
    )
    step, digest = open_remaining_commit()
    assert step >= max(event["step"] for event in harness.read_events("step_committed"))
    assert digest == harness.reference[1][step]
    return step


def end_notice(harness, leaving):
    for name in list(leaving):
        assert leaving[name].process.poll() is None
        destroy_host(harness, leaving, name)


def test_hosts_that_leave_in_two_groups_copy_their_files(harness, etcd):
    agents = start_job(harness, etcd, "abcde", *OPTIONS)
    names = list_others(harness, "abcde")
    etcd.kill_member(0)
    destroy_host(harness, agents, harness.get_coordinator_name())
    for group in (names[:2], names[2:3]):
        leaving = send_notice(agents, group)
        wait_for_copies(harness, leaving, agents)
        end_notice(harness, leaving)
    etcd.start_member(0)
    finish_job(harness, etcd, agents, "fg")


@pytest.mark.parametrize("is_notice_ended", [True, False])
def test_spare_gets_the_head_that_only_etcd_has(harness, etcd, is_notice_ended):
    harness.write_job(24, commit={"interval_steps": 4, "local_snapshot_seconds": 0})
    harness.add_step_barrier(7)
    harness.faults.add_rule(
        "head", "metadata.after_write", "pause", operation="head", after_rule="committed"
    )
    harness.faults.add_rule("committed", "cluster.step", "delay", step=7, host_index=0)
    agents = {name: harness.start_agent(name, etcd, 3, *OPTIONS) for name in "abc"}
    harness.wait_for_event("step_committed", step=4)
    agents["spare"] = harness.start_agent("spare", etcd, 3, "--workers", 0, *OPTIONS)
    for name in "abc":
        path = harness.state_directory / name / "status.json"
        wait_until(lambda path=path: '"spare"' in path.read_text(), "the spare in the status")
    harness.faults.release("barrier")
    harness.wait_for_fault("head")
    etcd.kill_member(0)
    destroy_host(harness, agents, harness.get_coordinator_name())
    leaving = send_notice(agents, sorted(agents.keys() - {"spare"}))
    assert wait_for_copies(harness, leaving, agents) == 4
    if is_notice_ended:
        end_notice(harness, leaving)
    etcd.start_member(0)
    if not is_notice_ended:  # They elect a coordinator, which ends the job.
        delete_disks(harness, leaving)
        agents["spare"].wait_for_exit(75)
        agents["spare"] = harness.start_agent("spare", etcd, 3, "--workers", 0, *OPTIONS)
    finish_job(harness, etcd, agents, "def")
    assert harness.read_events("training_started", host="d")[0]["step"] == 8
