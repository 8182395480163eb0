"""Leaving hosts hand over their files to an agent that their coordinator, if any, does not hear."""

import contextlib

import pytest

from shardembed.checkpoint.format.names import get_job_tag
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.metadata.etcd import EtcdStore
from tests.cluster.test_hand_over_without_coordinator import wait_for_copies
from tests.cluster.test_preemption import OPTIONS, destroy_host, finish_job, send_notice
from tests.support.clusters import JOB_ID, wait_until
from tests.support.s3_outage import start_etcd_proxy

AGENT_OPTIONS = (*OPTIONS, "--max-hosts", 3)


@pytest.fixture
def proxy(etcd):
    with start_etcd_proxy(etcd) as route:
        yield route


def start_members(harness, route):
    harness.write_job(40, commit={"interval_steps": 4, "local_snapshot_seconds": 0})
    harness.add_step_barrier(6)
    members = {name: harness.start_agent(name, route, 3, *AGENT_OPTIONS) for name in "abc"}
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=4)
    return members


def start_spare(harness, route):
    spare = harness.start_agent("spare", route, 3, *AGENT_OPTIONS)
    for name in "abc":
        path = harness.state_directory / name / "status.json"
        wait_until(lambda path=path: '"spare"' in path.read_text(), "the spare in the status")
    return spare


def end_notice_after_copies(harness, members):
    leaving = send_notice(members, list(members))
    wait_for_copies(harness, leaving, ["spare"])
    for name in list(leaving):
        destroy_host(harness, leaving, name)
    harness.faults.release("barrier")


@pytest.mark.parametrize("is_spare_known", [True, False])
def test_members_without_etcd_hand_over_to_a_second_coordinator(
    harness, etcd, proxy, is_spare_known
):
    members = start_members(harness, proxy)
    spare = start_spare(harness, etcd) if is_spare_known else None
    proxy.outage.set()
    spare = spare or harness.start_agent("spare", etcd, 3, *AGENT_OPTIONS)
    harness.wait_for_event("coordinator_elected", host="spare")
    path = harness.state_directory / "a" / "status.json"
    wait_until(lambda: '"spare"' not in path.read_text(), "the first coordinator's host timeout")
    end_notice_after_copies(harness, members)
    finish_job(harness, etcd, {"spare": spare}, "de")


def test_new_coordinator_hands_over_to_a_spare_without_etcd(harness, etcd, proxy):
    members = start_members(harness, etcd)
    spare = start_spare(harness, proxy)
    proxy.outage.set()
    name = harness.get_coordinator_name()
    destroy_host(harness, members, name)
    harness.wait_for_event("coordinator_elected", lambda event: event["host"] != name)
    end_notice_after_copies(harness, members)
    proxy.outage.clear()
    finish_job(harness, etcd, {"spare": spare}, "de")


def test_members_hand_over_while_the_control_loop_is_stuck(harness, etcd):
    harness.faults.add_rule("signal", "cluster.signal_announced", "delay", after_rule="barrier")
    options = {"is_repeated": "process", "after_rule": "signal"}
    harness.faults.add_rule("stuck", "cluster.control_loop", "block", **options)
    members = start_members(harness, etcd)
    start_spare(harness, etcd)
    wait_for_copies(harness, send_notice(members, "abc"), ["spare"])


def test_driver_reads_the_manifest_from_a_peer_if_its_own_disk_blocks(harness, etcd):
    for name in "abc":
        path = f"state/{name}/commits/{get_job_tag(JOB_ID)}-c000001-g1-manifest"
        options = {"is_repeated": True, "after_rule": name}
        harness.faults.add_rule(f"{name}-read", "commit.read", "block", path=path, **options)
        options = {"path": f"state/{name}", "after_rule": f"{name}-read"}
        harness.faults.add_rule(f"{name}-status", "cluster.status_write", "block", **options)
    members = start_members(harness, etcd)
    start_spare(harness, etcd)
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        agent_ids = {m.name: m.agent_id for m in JobMetadata(store, JOB_ID).list_members()}
    etcd.kill_member(0)
    destroy_host(harness, members, harness.get_coordinator_name())
    harness.faults.mark_fired(max(members, key=agent_ids.get))  # The first driver.
    wait_for_copies(harness, send_notice(members, list(members)), ["spare"])


def test_members_that_restart_without_etcd_at_new_addresses_hand_over(harness, etcd):
    """Their wait timeout ends before an election could have."""
    members = start_members(harness, etcd)
    spare = start_spare(harness, etcd)
    etcd.kill_member(0)
    for agent in members.values():
        agent.kill()
    options = (*AGENT_OPTIONS, "--wait-timeout", 6)
    members = {name: harness.start_agent(name, etcd, 3, *options) for name in "abc"}
    wait_until(lambda: len(harness.read_events("agent_started")) == 7, "the restarts")
    leaving = send_notice(members, "abc")
    for agent in leaving.values():
        agent.wait_for_exit(75)
    assert wait_for_copies(harness, leaving, ["spare"]) == 4
    for name in list(leaving):
        destroy_host(harness, leaving, name)
    harness.faults.release("barrier")
    etcd.start_member(0)
    finish_job(harness, etcd, {"spare": spare}, "de")
