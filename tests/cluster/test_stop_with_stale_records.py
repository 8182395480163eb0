"""`stop` and summaries if etcd has a backup's records, no records, or a finished job."""

import contextlib
import socket
import threading

import msgspec
import pytest
from msgspec.structs import replace

from shardembed.cluster.agent.commit_reports import is_same_run, read_status_commit
from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.summary import build_summary
from shardembed.errors import RecoverableError, ShardembedError
from shardembed.launcher.control import fetch_status, stop_job
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.outcome import Outcome
from tests.checkpoint.test_histories import build_head
from tests.cluster import test_run_outcomes
from tests.cluster.test_reported_steps import delete_records, read_committed_step
from tests.cluster.test_run_outcomes import (
    MEMBER,
    fetch_phase,
    raise_generation,
    start_control_command,
)
from tests.cluster.test_runs_without_history_id import delete_history_ids
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JOB_ID, TOKEN, wait_until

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


@pytest.mark.xfail(strict=True, raises=RecoverableError, reason="any open port counts as a member")
def test_unrelated_listener_at_a_member_address_does_not_delay_a_stop(metadata, member_port):
    assert stop_job(metadata.store, JOB_ID, 0, requires_agents=False) is None


@pytest.mark.parametrize(("end", "has_backup"), [("stop", True), ("stop", False), ("signal", True)])
def test_end_before_a_generation_keeps_the_reported_commit(harness, etcd, store, end, has_backup):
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
    if has_backup:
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
    if is_member_present:
        assert "Step 4 is committed" in stop.stderr
        assert agents[0].get_summary(75)["committed_step"] == 4
        assert fetch_status(store, JOB_ID, TOKEN).committed_step == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`stop` reads only etcd")
def test_stop_without_agents_reports_the_step_after_the_backup(harness, etcd, store):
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
    assert stop_job(store, JOB_ID, 60, requires_agents=False) == 8


COMPARES_NO_INPUT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a generation compares the input"
)


@pytest.mark.parametrize(
    ("difference", "expected_step"),
    [("seed", None), ("arithmetic", 4), pytest.param("input", None, marks=COMPARES_NO_INPUT)],
)
def test_stop_ignores_a_disk_with_other_settings(harness, etcd, store, difference, expected_step):
    harness.write_job(4)
    harness.start_agent("a", etcd, 1).wait_for_exit()
    delete_records(etcd)
    settings = {"seed": ["seed=77"], "arithmetic": ["training.portable_arithmetic=true"]}
    if difference == "input":
        max(harness.job_path.parent.glob("train/*.parquet")).unlink()
    agent = harness.start_agent("a", etcd, 2, *(f"--set={s}" for s in settings.get(difference, ())))
    wait_until(lambda: harness.read_events("coordinator_elected")[1:], "the second election")
    wait_until(lambda: fetch_status(store, JOB_ID, TOKEN).hosts, "a heartbeat")
    assert stop_job(store, JOB_ID, 60, requires_agents=False) == expected_step
    assert agent.get_summary(75)["committed_step"] == expected_step
    assert read_committed_step(harness, "a") == 4


@pytest.mark.parametrize("is_backup_upgraded", [False, True])
def test_stop_of_a_job_without_a_history_id_reports_a_later_step_than_the_backup(
    harness, etcd, store, is_backup_upgraded
):
    harness.write_job(8)
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    head = replace(read_latest_head(harness.state_directory), history_id="")
    delete_history_ids(harness)
    backup = head if is_backup_upgraded else read_latest_head(harness.state_directory)
    delete_records(etcd)
    harness.start_agent("a", etcd, 1).wait_for_exit()
    delete_records(etcd)
    key = JobMetadata(store, JOB_ID).state_prefix + "head"
    store.transact({}, {key: msgspec.json.encode(backup)})
    harness.start_agent("a", etcd, 2)
    wait_until(lambda: harness.read_events("coordinator_elected")[2:], "the third election")
    wait_until(lambda: fetch_status(store, JOB_ID, TOKEN).hosts, "a heartbeat")
    assert stop_job(store, JOB_ID, 60, requires_agents=False) == 8


NO_START_TIME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the manifest has the start time in 0.4.0"
)


@pytest.mark.parametrize("has_manifest", [True, pytest.param(False, marks=NO_START_TIME)])
def test_stop_reports_the_step_of_a_released_head_on_a_host_that_joined_after_the_backup(
    harness, etcd, store, has_manifest
):
    harness.write_job(8)
    harness.start_agent("a", etcd, 1).wait_for_exit()
    delete_history_ids(harness)
    delete_records(etcd)
    # The event log of the host has no commit of step 3.
    backup = replace(read_latest_head(harness.state_directory), sequence=1, step=3)
    if not has_manifest:
        for path in harness.state_directory.rglob("*-manifest-*"):
            path.unlink()
    key = JobMetadata(store, JOB_ID).state_prefix + "head"
    store.transact({}, {key: msgspec.json.encode(backup)})
    harness.start_agent("a", etcd, 2)
    wait_until(lambda: harness.read_events("coordinator_elected")[1:], "the second election")
    wait_until(lambda: fetch_status(store, JOB_ID, TOKEN).hosts, "a heartbeat")
    assert stop_job(store, JOB_ID, 60, requires_agents=False) == 8


@pytest.mark.parametrize(
    ("start_time", "stored_start_time", "logged_digests", "expected"),
    [
        (10, 10, {}, True),
        (15, 10, {}, False),
        (None, None, {4: "job"}, True),
        (15, None, {4: "other"}, False),
        (10, None, {}, True),
        (25, None, {}, False),
        (None, None, {}, False),
    ],
)
def test_heads_without_a_history_id_need_evidence_of_one_run(
    start_time, stored_start_time, logged_digests, expected
):
    stored = replace(
        build_head("", 1, 4), time=20, start_time=stored_start_time, model_digest="job"
    )
    head = replace(build_head("", 2, 8), time=30, start_time=start_time)
    assert is_same_run(head, stored, logged_digests) == expected
