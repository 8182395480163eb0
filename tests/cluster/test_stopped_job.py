"""A stopped job admits agents, and does not end, while another may have files to hand over."""

import contextlib
import os
import signal
import socket
import threading
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import stopped_job
from shardembed.cluster.agent.stopped_job import DeferredRefusal
from shardembed.cluster.common.job_metadata import AgentRecord, JobMetadata, JobState, MemberRecord
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.hosts.stop_confirmation import StopConfirmation
from shardembed.cluster.coordinator.rules.stopping import confirm_stop
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot, StoreWatcher
from shardembed.errors import JobStoppedError
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.outcome import Outcome
from tests.cluster.test_decisions import POLICY, observe
from tests.cluster.test_preemption import send_notice, start_job
from tests.cluster.test_preemption_at_the_end import (
    check_receiver_has_commit,
    start_agent,
    wait_for_reason,
)
from tests.cluster.test_run_outcomes import start_control_command
from tests.cluster.test_stop_confirmation import STOP_END
from tests.support.checkpoints import CheckpointCluster
from tests.support.clusters import JOB_ID, wait_until
from tests.support.replication import ReplicationRun

MEMBER = MemberRecord("a", "a:1", "a", "restarted")


@pytest.fixture
def metadata(tmp_path):
    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, JOB_ID)
        assert metadata.elect_coordinator(metadata.read_state(), MEMBER, store.grant_lease(600))
        yield metadata


def raise_generation(metadata, addresses):
    arguments = (1, len(addresses), True, False, threading.Event(), addresses)
    return metadata.raise_generation(MEMBER, *arguments)[0]


def register_expired_agent(metadata, name, address, has_commit_files=True):
    metadata.store_agent_record(
        AgentRecord(name, address, name, name, has_commit_files=has_commit_files)
    )


@pytest.mark.parametrize("role", ["first member", "second member", "spare"])
def test_agent_without_a_lease_defers_the_refusal_while_its_port_is_open(metadata, role):
    host = SimpleNamespace(member=MEMBER, settings=SimpleNamespace(job_id="j"), timeouts=Timeouts())
    refusal = DeferredRefusal(host, metadata)
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{server.getsockname()[1]}"
        members = {"first member": [address], "second member": [MEMBER.address, address]}
        raise_generation(metadata, members.get(role, [MEMBER.address]))
        if role == "spare":
            register_expired_agent(metadata, "spare", address)
        metadata.request_stop()
        with pytest.raises(JobStoppedError):
            refusal.admit_agent(metadata.read_state())
        server.listen()
        refusal.admit_agent(metadata.read_state())
    assert refusal.convert_outcome(Outcome(exit_status=75)).exit_status == 4


def build_refusal_with_silent_agent(metadata, monkeypatch, member_addresses, has_commit_files=True):
    """The machine of the recorded agent at silent:1 answers no probe."""
    monkeypatch.setattr(stopped_job, "probe_ports", lambda addresses, _: [None] * len(addresses))
    raise_generation(metadata, member_addresses)
    register_expired_agent(metadata, "silent", "silent:1", has_commit_files)
    metadata.request_stop()
    host = SimpleNamespace(member=MEMBER, settings=SimpleNamespace(job_id="j"), timeouts=Timeouts())
    return DeferredRefusal(host, metadata)


@pytest.mark.parametrize("member_address", ["silent:1", MEMBER.address])
def test_silent_agent_with_files_defers_the_refusal(metadata, monkeypatch, member_address):
    refusal = build_refusal_with_silent_agent(metadata, monkeypatch, [member_address])
    refusal.admit_agent(metadata.read_state())
    assert refusal.convert_outcome(Outcome(exit_status=75)).exit_status == 4


def test_vanished_spare_without_files_does_not_defer_the_refusal(metadata, monkeypatch):
    refusal = build_refusal_with_silent_agent(metadata, monkeypatch, [MEMBER.address], False)
    with pytest.raises(JobStoppedError):
        refusal.admit_agent(metadata.read_state())


def test_generation_of_a_large_cluster_names_few_members(metadata):
    addresses = [f"host-{index}:1" for index in range(1000)]
    assert raise_generation(metadata, addresses).member_addresses == tuple(addresses[::125])


def test_record_of_an_expired_agent_lasts_until_a_later_generation_commits(metadata, tmp_path):
    def commit_generation():
        cluster.begin_generation([0])
        cluster.train()
        generation = raise_generation(metadata, [MEMBER.address])
        assert generation.number == cluster.head.generation
        metadata.publish_record(generation, "reported_head", cluster.head, threading.Event())

    metadata.register_member(MEMBER, metadata.store.grant_lease(600))
    record = AgentRecord("a", "a:1", "a", "restarted")
    metadata.store_agent_record(record)
    register_expired_agent(metadata, "paused", "paused:1")
    snapshots = []
    with CheckpointCluster(tmp_path) as cluster:
        commit_generation()
        with contextlib.closing(StoreWatcher(metadata, snapshots.append)):
            wait_until(lambda: len(snapshots) > 1, "two snapshots")
            assert len(metadata.list_recorded_agents()) == 2
            commit_generation()
            wait_until(lambda: metadata.list_recorded_agents() == [record], "the deletion")


@pytest.mark.parametrize(("connected_count", "is_restorable"), [(1, False), (3, True)])
def test_stop_waits_only_for_absent_agents_with_last_copies(
    tmp_path, connected_count, is_restorable
):
    with CheckpointCluster(tmp_path) as cluster:
        cluster.begin_generation(range(5))
        cluster.train(fraction=1.0)
        agents = [
            MemberRecord(str(n), host.server.address, str(n), str(n))
            for n, host in cluster.hosts.items()
        ]
        state = JobState(None, None, cluster.head, None, {"stop": 5})
        snapshot = StoreSnapshot(state, frozenset(), tuple(agents))
        names = [agent.name for agent in agents[:connected_count]]
        changes = {agent.name: {"address": agent.address} for agent in agents}
        observation = observe(names, changes, is_stop_requested=True)
        confirmation = StopConfirmation(None, "")
        fields = {"head": cluster.head, "checks_restorability": True}
        run = ReplicationRun(cluster, [], range(connected_count), **fields)

        def find_delay(now):
            run.observe_cluster()
            view = confirmation.build_view(snapshot, observation, POLICY, True, now)
            changed = replace(observation, stop=view, is_restorable=run.state.is_restorable)
            decision = confirm_stop(STOP_END, changed, POLICY)
            return None if decision == STOP_END else decision

        assert "the absent host" in find_delay(0).reason
        if is_restorable:
            wait_until(lambda: find_delay(0) is None, "the check of the commit")
        else:
            wait_until(lambda: find_delay(119), "the probes of the open ports")
            run.run_until(lambda: run.state.retry_time < float("inf"))
            assert find_delay(119)
            assert find_delay(120) is None


def test_restarted_agent_takes_the_files_of_paused_hosts_after_a_stop(harness, etcd):
    agents = start_job(harness, etcd, "bc")
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        metadata = JobMetadata(store, JOB_ID)
        for agent in agents.values():
            os.kill(agent.process.pid, signal.SIGSTOP)
        # They handle the signal when they continue, so no coordinator has heard of it.
        leaving = send_notice(agents, "bc")
        wait_until(lambda: not metadata.list_members(), "the expiry of the leases")
        # A member that has exited proves that no step runs.
        assert metadata.elect_coordinator(metadata.read_state(), MEMBER, store.grant_lease(600))
        with socket.socket() as closed_port:
            closed_port.bind(("127.0.0.1", 0))
            raise_generation(metadata, [f"127.0.0.1:{closed_port.getsockname()[1]}"])
            metadata.resign_coordinator(metadata.read_state())
            metadata.request_stop()
            receiver = start_agent(harness, etcd, "receiver")
            wait_for_reason(harness, "the absent host", leaving | {"receiver": receiver})
            stop = start_control_command(harness, etcd, "stop")
            for agent in leaving.values():
                os.kill(agent.process.pid, signal.SIGCONT)
            receiver.wait_for_exit(4)
        check_receiver_has_commit(harness, leaving, 75)
        stop.wait_for_exit()
        assert not metadata.list_members()
