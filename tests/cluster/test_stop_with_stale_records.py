"""`stop` and summaries if etcd has a backup's records, no records, or a finished job."""

import contextlib
import http.server
import socket
import socketserver
import threading

import msgspec
import pytest

from shardembed.cluster.agent.commit_reports import read_status_commit
from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.summary import build_summary
from shardembed.errors import RecoverableError, ShardembedError
from shardembed.launcher.control import fetch_status, stop_job
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.outcome import Outcome
from tests.checkpoint.test_runs import build_released_head
from tests.cluster import test_run_outcomes
from tests.cluster.test_reported_steps import delete_records, read_committed_step
from tests.cluster.test_run_outcomes import (
    MEMBER,
    fetch_phase,
    raise_generation,
    start_control_command,
)
from tests.cluster.test_runs_without_id import delete_run_ids
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JOB_ID, TOKEN, wait_until
from tests.support.job_control import resume_from_disk

metadata = test_run_outcomes.metadata


@pytest.fixture
def store(etcd):
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        yield store


@pytest.fixture
def member_port(metadata):
    """The open port of the only member of a run whose outcome is stored."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        raise_generation(metadata, f"127.0.0.1:{server.getsockname()[1]}")
        assert metadata.publish_outcome(MEMBER, Outcome(exit_status=75))
        yield server


def test_startup_wait_that_precedes_the_finish_is_no_new_run(metadata):
    metadata.publish_startup_wait("storage is unavailable", metadata.store.grant_lease(600))
    assert metadata.publish_outcome(MEMBER, Outcome(exit_status=0))
    with pytest.raises(ShardembedError, match="no running agent"):
        stop_job(metadata.store, JOB_ID, 0, requires_agents=False)
    assert not metadata.read_state().is_stop_requested


def test_agents_of_an_unchanged_finished_job_ignore_a_later_stop(harness, etcd):
    harness.write_job(4)
    harness.start_agent("a", etcd, 1).wait_for_exit()
    with harness.fail_job_file_reads():
        agent = harness.start_agent("a", etcd, 1)
        wait_until(lambda: fetch_phase(harness, etcd) == "waiting", "the agent's record")
        start_control_command(harness, etcd, "stop").wait_for_exit()
    harness.check_result(agent)
    assert fetch_phase(harness, etcd) == "finished"
    path = max(harness.job_path.parent.glob("train/*.parquet"))
    path.with_name("z.parquet").write_bytes(path.read_bytes())
    harness.start_agent("a", etcd, 1).wait_for_exit(4)
    assert len(harness.read_events("training_started")) == 1


def test_stop_does_not_trust_an_earlier_outcome_while_the_members_listen(metadata, member_port):
    with pytest.raises(RecoverableError, match="continue to train"):
        stop_job(metadata.store, JOB_ID, 0, requires_agents=False)
    member_port.close()
    assert stop_job(metadata.store, JOB_ID, 0, requires_agents=False) is None


def test_spare_does_not_confirm_a_stop_after_an_earlier_outcome(metadata, member_port):
    def end_job():
        wait_until(lambda: metadata.read_state().is_stop_requested, "the request")
        summary = build_summary(None, "stopped", 0)
        assert metadata.publish_outcome(MEMBER, Outcome(exit_status=75, summary=summary))

    spare = threading.Thread(target=end_job)
    spare.start()
    with pytest.raises(RecoverableError, match="continue to train"):
        stop_job(metadata.store, JOB_ID, 3, requires_agents=False)
    spare.join()


def test_agent_of_another_job_at_a_member_address_does_not_delay_a_stop(metadata, member_port):
    member = MemberRecord("b", metadata.read_state().generation.member_address, "b", "b")
    JobMetadata(metadata.store, "other").register_member(member, metadata.store.grant_lease(600))
    assert stop_job(metadata.store, JOB_ID, 0, requires_agents=False) is None


def test_agent_of_another_job_is_no_member_of_a_crashed_run(metadata):
    with socket.create_server(("127.0.0.1", 0)) as server:
        raise_generation(metadata, address := f"127.0.0.1:{server.getsockname()[1]}")
        other, lease = JobMetadata(metadata.store, "other"), metadata.store.grant_lease(600)
        other.register_member(MemberRecord("b", address, "b", "b"), lease)
        assert stop_job(metadata.store, JOB_ID, 0, requires_agents=False) is None


class GreetingHandler(socketserver.BaseRequestHandler):
    def handle(self):
        self.request.sendall(b"SSH-2.0-OpenSSH_9.2\r\n")


@pytest.mark.parametrize("handler", [http.server.BaseHTTPRequestHandler, GreetingHandler])
def test_program_that_answers_on_the_port_of_a_member_does_not_delay_a_stop(metadata, handler):
    with socketserver.TCPServer(("127.0.0.1", 0), handler) as server:
        raise_generation(metadata, f"127.0.0.1:{server.server_address[1]}")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert stop_job(metadata.store, JOB_ID, 60, requires_agents=False) is None
        finally:
            server.shutdown()


@pytest.mark.xfail(raises=RecoverableError, strict=True, reason="README.md")
def test_silent_program_on_the_port_of_a_member_does_not_delay_a_stop(metadata):
    with socket.create_server(("127.0.0.1", 0)) as server:
        raise_generation(metadata, f"127.0.0.1:{server.getsockname()[1]}")
        assert stop_job(metadata.store, JOB_ID, 0, requires_agents=False) is None


@pytest.mark.parametrize("end", ["stop", "signal"])
def test_end_before_a_generation_keeps_the_reported_commit(harness, etcd, store, end):
    harness.write_job(16)
    for step in (6, 10):
        harness.add_step_barrier(step, f"step-{step}")
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("step_committed", step=4)
    entries = store.list_prefix(JobMetadata(store, JOB_ID).state_prefix)
    harness.faults.release("step-6")
    digest = harness.wait_for_event("step_committed", step=8)["model_digest"]
    agent.kill()
    delete_records(etcd)
    store.transact({}, {key: e.value for key, e in entries.items() if key.endswith("head")})
    # The coordinator has no record of the commit, and a generation needs a third agent.
    agents = [harness.start_agent("b", etcd, 3)]
    harness.wait_for_event("coordinator_elected", host="b")
    agents.append(harness.start_agent("a", etcd, 3))
    wait_until(lambda: len(fetch_status(store, JOB_ID, TOKEN).hosts) == 2, "both heartbeats")
    if end == "stop":
        stop = start_control_command(harness, etcd, "stop")
        assert "Step 8 is committed" in stop.wait_for_exit().stderr
    else:
        for agent in agents:
            agent.process.terminate()
    summary = agents[1].get_summary(75)
    assert (summary["committed_step"], summary["model_digest"]) == (8, digest)
    assert read_committed_step(harness, "a") == 8
    agents[0].wait_for_exit(75)
    if end == "stop":
        assert fetch_status(store, JOB_ID, TOKEN).committed_step == 8


def test_stop_keeps_the_reported_step_of_a_spare(harness, etcd):
    harness.write_job(12)
    harness.add_step_barrier(6)
    options = (1, "--max-hosts", 1)
    member = harness.start_agent("a", etcd, *options)
    harness.wait_for_fault("barrier")
    spare = harness.start_agent("b", etcd, *options)
    wait_until(lambda: read_committed_step(harness, "b") == 4, "the spare's status")
    spare.kill()
    member.kill()
    delete_records(etcd)
    spare = harness.start_agent("b", etcd, *options)
    wait_until(lambda: "step 4 reported" in spare.stderr, "the spare's refusal")
    start_control_command(harness, etcd, "stop").wait_for_exit()
    spare.wait_for_exit(75)
    assert read_status_commit(harness.state_directory / "b").step == 4


@pytest.mark.parametrize("is_member_present", [True, False])
def test_stop_does_not_adopt_the_step_of_another_run(harness, etcd, store, is_member_present):
    harness.write_job(16)
    harness.start_agent("c", etcd, 1, "--set=seed=77").wait_for_exit()
    delete_records(etcd)
    harness.add_step_barrier(6)
    options = (1, "--max-hosts", 1)
    member = harness.start_agent("a", etcd, *options)
    harness.wait_for_fault("barrier")
    spare = harness.start_agent("b", etcd, *options)
    wait_until(lambda: read_committed_step(harness, "b") == 4, "the spare's status")
    spare.kill()
    member.kill()
    delete_records(etcd)
    names = "abc" if is_member_present else "bc"
    election_count = len(harness.read_events("coordinator_elected"))
    agents = [harness.start_agent(name, etcd, 4) for name in names]
    wait_until(lambda: harness.read_events("coordinator_elected")[election_count:], "an election")
    wait_until(lambda: len(fetch_status(store, JOB_ID, TOKEN).hosts) == len(names), "heartbeats")
    stop = start_control_command(harness, etcd, "stop").wait_for_exit()
    for agent in agents:
        agent.wait_for_exit(75)
    assert read_status_commit(harness.state_directory / "b").step == 4
    assert "No step is committed according to etcd" in " ".join(stop.stderr.split())
    steps = {disk.name: disk.step for disk in fetch_status(store, JOB_ID, TOKEN).disks}
    assert steps == ({"a": 4, "c": 16} if is_member_present else {"c": 16})


def test_stop_without_agents_reports_the_step_of_a_backup_as_a_lower_bound(harness, etcd, store):
    harness.write_job(16)
    for step in (6, 10):
        harness.add_step_barrier(step, f"step-{step}")
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("step_committed", step=4)
    entries = store.list_prefix(JobMetadata(store, JOB_ID).state_prefix)
    harness.faults.release("step-6")
    harness.wait_for_event("step_committed", step=8)
    agent.kill()
    delete_records(etcd)
    store.transact({}, {key: entry.value for key, entry in entries.items()})
    stop = start_control_command(harness, etcd, "stop").wait_for_exit()
    assert "min_committed_step = 4" in " ".join(stop.stderr.split())
    assert fetch_status(store, JOB_ID, TOKEN).min_committed_step == 4


def test_stop_reports_no_step_of_a_disk_if_etcd_has_no_run(harness, etcd, store):
    harness.write_job(4)
    harness.start_agent("a", etcd, 1).wait_for_exit()
    delete_records(etcd)
    max(harness.job_path.parent.glob("train/*.parquet")).unlink()
    agent = harness.start_agent("a", etcd, 2)
    wait_until(lambda: harness.read_events("coordinator_elected")[1:], "the second election")
    wait_until(lambda: fetch_status(store, JOB_ID, TOKEN).hosts, "a heartbeat")
    assert stop_job(store, JOB_ID, 60, requires_agents=False) is None
    assert agent.get_summary(75)["committed_step"] is None
    assert read_committed_step(harness, "a") == 4
    commit_id = read_latest_head(harness.state_directory).commit_id
    assert commit_id in start_control_command(harness, etcd, "status").wait_for_exit().stdout
    assert fetch_status(store, JOB_ID, TOKEN).min_committed_step == 0


def test_later_head_without_a_run_id_is_listed_and_not_matched_with_a_backup(harness, etcd, store):
    harness.write_job(12)
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=8").wait_for_exit()
    delete_run_ids(harness)
    delete_records(etcd)
    backup = build_released_head("", sequence=1, step=3)
    store.transact(
        {}, {JobMetadata(store, JOB_ID).state_prefix + "head": msgspec.json.encode(backup)}
    )
    harness.start_agent("a", etcd, 1).wait_for_exit(2)
    stop = start_control_command(harness, etcd, "stop").wait_for_exit()
    assert "min_committed_step = 3" in " ".join(stop.stderr.split())
    assert [disk.step for disk in fetch_status(store, JOB_ID, TOKEN).disks] == [8]
    resume_from_disk(harness, etcd)
    harness.check_result(harness.start_agent("a", etcd, 1))
    assert harness.read_events("training_started")[-1]["step"] == 8
