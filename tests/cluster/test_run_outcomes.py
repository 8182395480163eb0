"""An outcome or a stop request ends one run, and `stop` and `status` report what happened."""

import contextlib
import datetime
import json
import shutil
import socket
import threading

import pyarrow.parquet
import pytest

import shardembed
from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.errors import InvalidInputError, RecoverableError, ShardembedError
from shardembed.launcher.control import stop_job
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.outcome import Outcome
from tests.support.clusters import JOB_ID, wait_until
from tests.support.job_control import start_control_command

MEMBER = MemberRecord("a", "127.0.0.1:1", "disk", "agent")


@pytest.fixture
def metadata(tmp_path):
    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, JOB_ID)
        assert metadata.elect_coordinator(metadata.read_state(), MEMBER, store.grant_lease(600))
        yield metadata


def raise_generation(metadata, *member_addresses):
    metadata.raise_generation(MEMBER, 1, 1, True, False, threading.Event(), member_addresses)


def fetch_phase(harness, etcd):
    command = start_control_command(harness, etcd, "status", "--json")
    return json.loads(command.wait_for_exit().stdout)["phase"]


@pytest.mark.parametrize("is_request_empty", [False, True])
def test_agent_ignores_the_restored_records_of_all_earlier_runs(metadata, is_request_empty):
    store, backups = metadata.store, []
    if is_request_empty:  # As up to 0.4.0.
        store.transact({}, {metadata.state_prefix + "stop": b""})
        assert metadata.read_state().is_stop_requested
    for exit_status in (0, 75, 2):
        raise_generation(metadata)
        assert metadata.publish_outcome(MEMBER, Outcome(exit_status=exit_status))
        for _ in range(2):
            metadata.request_stop()
            backups.append(store.list_prefix(metadata.state_prefix))
        metadata.clear_stop_request()
    raise_generation(metadata)
    agent, operator = JobMetadata(store, JOB_ID), JobMetadata(store, JOB_ID)
    agent.read_state()
    for backup in backups:
        store.transact({}, {}, list(store.list_prefix(metadata.state_prefix)))
        store.transact({}, {key: entry.value for key, entry in backup.items()})
        state = agent.read_state()
        assert (state.outcome, state.is_stop_requested) == (None, False)
        agent.delete_superseded_records(state)
        assert not JobMetadata(store, JOB_ID).read_state().nonces
        operator.request_stop()
        assert agent.read_state().is_stop_requested


@pytest.mark.parametrize("first_end", ["max_steps", "stop"])
def test_backup_of_an_ended_run_does_not_end_a_later_one(harness, etcd, tmp_path, first_end):
    harness.write_job(300)
    harness.add_step_delay()
    if first_end == "stop":
        agent = harness.start_agent("a", etcd, 1)
        harness.wait_for_event("step_committed")
        start_control_command(harness, etcd, "stop").wait_for_exit()
        agent.wait_for_exit(75)
    else:
        harness.start_agent("a", etcd, 1, "--set=training.max_steps=2").wait_for_exit()
    data_directory, backup_directory = etcd.directory / "member0", tmp_path / "backup"
    etcd.kill_member(0)
    shutil.copytree(data_directory, backup_directory)
    etcd.start_member(0)
    etcd.wait_until_available()
    start_control_command(harness, etcd, "resume").wait_for_exit()
    for is_last_run in (False, True):
        start_count = len(harness.read_events("training_started"))
        agent = harness.start_agent("a", etcd, 1)
        wait_until(lambda n=start_count: harness.read_events("training_started")[n:], "a start")
        if not is_last_run:
            agent.process.terminate()
            agent.wait_for_exit(75)
    etcd.kill_member(0)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    if first_end == "stop":  # The restarted agent is the first to read the backup.
        agent.kill()
        agent = harness.start_agent("a", etcd, 1)
    etcd.start_member(0)
    harness.faults.release("delay")
    harness.check_result(agent)


def test_stop_does_not_take_expired_leases_for_the_end_of_the_job(metadata):
    with socket.create_server(("127.0.0.1", 0)) as agent_port:
        raise_generation(metadata, f"127.0.0.1:{agent_port.getsockname()[1]}")
        with pytest.raises(RecoverableError, match="continue to train"):
            stop_job(metadata.store, JOB_ID, 0, requires_agents=False)
        assert metadata.read_state().is_stop_requested
    assert stop_job(metadata.store, JOB_ID, 0, requires_agents=False) is None


@pytest.mark.parametrize(("exit_status", "phase"), [(0, "finished"), (2, "failed"), (3, "failed")])
def test_stop_reports_a_job_that_reached_its_own_end(metadata, exit_status, phase):
    def end_job():
        wait_until(lambda: metadata.read_state().is_stop_requested, "the request")
        assert metadata.publish_outcome(MEMBER, Outcome(exit_status=exit_status))

    metadata.register_member(MEMBER, metadata.store.grant_lease(600))
    coordinator = threading.Thread(target=end_job)
    coordinator.start()
    with pytest.raises(ShardembedError, match=f"{phase} before the stop"):
        stop_job(metadata.store, JOB_ID, 400, requires_agents=False)
    coordinator.join()


@pytest.mark.parametrize("phase", ["evaluating", "exporting"])
def test_stop_after_the_last_step_publishes_nothing(harness, etcd, phase):
    harness.write_job(4)
    harness.faults.add_rule("phase", "cluster.phase", "block", phase=phase)
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_fault("phase")
    stop = start_control_command(harness, etcd, "stop")
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        wait_until(lambda: JobMetadata(store, JOB_ID).read_state().is_stop_requested, "the request")
    harness.faults.release("phase")
    assert "Step 4 is committed" in stop.wait_for_exit().stderr
    assert agent.get_summary(75)["stop_reason"] == "stopped"
    assert not (harness.output_directory / "model.json").exists()
    start_control_command(harness, etcd, "resume").wait_for_exit()
    harness.check_result(harness.start_agent("a", etcd, 1))


def test_late_agents_leave_a_finished_job_finished(harness, etcd):
    harness.write_job(4)
    url = f"--set=commit.url={harness.directory / 'commits'}"
    harness.check_result(harness.start_agent("a", etcd, 1, url))
    # Without the listing, the agent cannot tell whether the job has changed.
    harness.faults.add_rule("start", "cluster.listing", "block", is_repeated=True)
    signaled = harness.start_agent("b", etcd, 1, url)
    harness.wait_for_event("waiting", host="b")
    signaled.process.terminate()
    signaled.wait_for_exit(75)
    assert fetch_phase(harness, etcd) == "finished"
    harness.check_result(harness.start_agent("c", etcd, 1, url, "--workers=0", "--wait-timeout=8"))
    assert fetch_phase(harness, etcd) == "finished"


def test_late_agent_gets_the_result_of_a_deadline(harness, etcd):
    def get_options(hour_count):
        deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=hour_count)
        text = deadline.isoformat(timespec="seconds")
        return (
            "--set=training.stop_at_deadline=true",
            "--set=training.deadline_reserve_seconds=5",
            f'--set=training.deadline="{text}"',
        )

    harness.write_job(300)
    harness.add_step_delay()
    harness.faults.add_rule("deadline", "cluster.step", "reach_deadline", step=2)
    options = get_options(1)
    expected = harness.start_agent("a", etcd, 1, *options).get_summary()
    assert expected["stop_reason"] == "deadline"
    summary = harness.start_agent("b", etcd, 2, *options, "--wait-timeout=120").get_summary()
    assert summary["model_digest"] == expected["model_digest"]
    assert fetch_phase(harness, etcd) == "finished"
    harness.faults.release("delay")
    harness.check_result(harness.start_agent("a", etcd, 1, *get_options(2)))


def test_late_agent_leaves_a_failed_job_failed(harness, etcd):
    harness.write_job()
    harness.faults.add_rule("nan", "worker.gradients", "corrupt_gradients", step=10)
    cause = harness.start_agent("a", etcd, 1).wait_for_exit(1).stderr.split()[-3:]
    for options in (["--workers=0"], []):
        late = harness.start_agent("b", etcd, 1, "--wait-timeout=6", *options).wait_for_exit(1)
        assert " ".join(cause) in " ".join(late.stderr.split())
        assert fetch_phase(harness, etcd) == "failed"
    harness.check_result(harness.start_agent("a", etcd, 1))


@pytest.mark.parametrize("method", ["stop", "signal"])
def test_last_commit_outlasts_an_outage_of_commit_url(harness, etcd, method):
    harness.write_job(300, commit={"interval_steps": 1000, "url": str(harness.directory / "url")})
    harness.add_step_delay()
    harness.faults.add_rule("step", "cluster.step", "delay", step=3)
    harness.faults.add_rule(
        "outage", "commit.create", "fail_io", path="/url/", after_rule="step", is_repeated=True
    )
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_fault("step")
    stop = start_control_command(harness, etcd, "stop") if method == "stop" else None
    if method == "signal":
        agent.process.terminate()
    harness.wait_for_event("waiting", lambda event: "the last commit" in event["reason"])
    harness.faults.release("outage")
    step = agent.get_summary(75)["committed_step"]
    assert step >= 3
    assert stop is None or f"Step {step} is committed" in stop.wait_for_exit().stderr
    harness.check_history()


def test_stop_fails_if_no_disk_takes_its_commit(harness, etcd):
    harness.write_job(300, commit={"interval_steps": 1000})
    harness.add_step_delay()
    harness.faults.add_rule("step", "cluster.step", "delay", step=3)
    harness.faults.add_rule(
        "full", "commit.create", "fill_disk", path="/commits/", after_rule="step", is_repeated=True
    )
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_fault("step")
    for command in (start_control_command(harness, etcd, "stop"), agent):
        assert "could not be committed" in " ".join(command.wait_for_exit(75).stderr.split())


def test_python_train_raises_the_documented_error_for_an_invalid_row(harness):
    harness.write_job(8, eval_sample_count=0)
    path = sorted(harness.job_path.parent.glob("train/*.parquet"))[-1]
    table = pyarrow.parquet.read_table(path)
    labels = pyarrow.array([float("nan")] * len(table))
    pyarrow.parquet.write_table(
        table.set_column(table.column_names.index("label"), "label", labels), path
    )
    with pytest.raises(InvalidInputError, match=path.name):
        shardembed.train(shardembed.load_job(harness.job_path), state_dir=harness.state_directory)
