"""`status` names an outage that blocks a run before any of its agents has joined."""

import contextlib

import httpx
import pytest
from pyarrow import fs

from shardembed.cluster.agent.startup_status import (
    publish_startup_waits,
    report_startup_waits,
    serve_startup_metrics,
)
from shardembed.cluster.agent.state_directory import lock_directory
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.launcher.control import fetch_status, read_directory_status
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.monitoring import MonitoringServer
from shardembed.telemetry.status import JobStatus, read_latest_status, write_status
from tests.cluster.test_storage_outages import wait_for_outage_report
from tests.support.clusters import JOB_ID, TOKEN, wait_until
from tests.support.etcd import reserve_addresses
from tests.support.s3 import connect_arrow_client, start_s3
from tests.support.s3_outage import start_outage_proxy


def test_status_names_an_input_outage_at_the_launch(harness, etcd, tmp_path):
    harness.write_job(8)
    with start_s3(tmp_path / "s3") as bucket_url, start_outage_proxy() as outage:
        filesystem, path = connect_arrow_client(url := f"{bucket_url}/train")
        source = str(harness.job_path.parent / "train")
        fs.copy_files(source, path, destination_filesystem=filesystem)
        outage.set()
        option, train_directory = f"--set=data.train={url}", tmp_path / "train-state"
        train_options = ("--state-dir", train_directory, "--output", tmp_path / "train-model")
        commands = {
            harness.state_directory / "a": harness.start_agent("a", etcd, 1, option),
            train_directory: harness.start_train(1, option, *train_options),
        }
        for directory, command in commands.items():
            wait_for_outage_report(command)
            wait_until((directory / "status.json").exists, "a status")
            status = read_directory_status(directory)
            assert status.phase == "waiting" and url in status.waiting_for
        outage.clear()
        for directory, command in commands.items():
            assert command.get_summary()["model_digest"] == harness.reference[0]["model_digest"]
            assert read_directory_status(directory).phase == "finished"


@pytest.mark.parametrize("program", ["agent", "train"])
def test_metrics_and_etcd_answer_during_an_outage_at_the_launch(harness, etcd, tmp_path, program):
    harness.write_job(8)
    harness.add_step_barrier(4)
    with (
        start_s3(tmp_path / "s3") as bucket_url,
        start_outage_proxy() as outage,
        contextlib.closing(EtcdStore(etcd.urls)) as store,
    ):
        filesystem, path = connect_arrow_client(url := f"{bucket_url}/train")
        source = str(harness.job_path.parent / "train")
        fs.copy_files(source, path, destination_filesystem=filesystem)
        outage.set()
        [address] = reserve_addresses(1)
        options = (f"--set=data.train={url}", "--metrics-address", address)
        if program == "agent":
            command = harness.start_agent("a", etcd, 1, *options)
        else:
            command = harness.start_train(1, *options)
        wait_for_outage_report(command)
        with httpx.Client(base_url=f"http://{address}", trust_env=False, timeout=60) as client:
            assert client.get("/healthz").status_code == (200 if program == "agent" else 503)
            assert 'phase="waiting"} 1.0' in client.get("/metrics").text
            if program == "agent":  # It has joined the job, and is its coordinator.
                status = fetch_status(store, JOB_ID, TOKEN)
                assert status.phase == "waiting" and url in status.waiting_for
            outage.clear()
            harness.wait_for_fault("barrier")
            wait_until(lambda: client.get("/healthz").status_code == 200, "a healthy job")
        assert JobMetadata(store, JOB_ID).list_startup_waits() == []
        harness.faults.release("barrier")
        assert command.get_summary()["model_digest"] == harness.reference[0]["model_digest"]


def test_metrics_and_etcd_answer_during_an_outage_of_the_job_file(harness, etcd):
    harness.write_job(8)
    [address] = reserve_addresses(1)
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        with harness.fail_job_file_reads():
            command = harness.start_agent("a", etcd, 1, "--metrics-address", address)
            wait_until(JobMetadata(store, JOB_ID).list_startup_waits, "the agent's record")
            assert httpx.get(f"http://{address}/healthz", trust_env=False).status_code == 503
            status = fetch_status(store, JOB_ID, None)
            assert status.phase == "waiting" and str(harness.job_path) in status.waiting_for
        harness.check_result(command)
        assert JobMetadata(store, JOB_ID).list_startup_waits() == []


def test_record_of_a_wait_is_redacted_and_outlives_an_expired_lease(etcd):
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        metadata = JobMetadata(store, "job")
        with publish_startup_waits(lambda: EtcdStore(etcd.urls), "job") as publish_wait:
            publish_wait("hdfs://user:secret@host/input is unavailable")
            [reason] = wait_until(metadata.list_startup_waits, "a record")
            assert "host/input" in reason and "secret" not in reason
            [key] = store.list_prefix(metadata.startup_wait_prefix)
            store.revoke_lease(int(key.rpartition("/")[2]))
            assert wait_until(metadata.list_startup_waits, "another record") == [reason]
            metadata.request_stop()
            assert fetch_status(store, "job", None).phase == "stopped"
        assert metadata.list_startup_waits() == []


def test_used_metrics_address_is_left_to_the_server_of_the_run():
    with (
        contextlib.closing(MonitoringServer("127.0.0.1:0", None, lambda: True)) as server,
        serve_startup_metrics(server.address, "job"),
    ):
        assert httpx.get(f"http://{server.address}/healthz", trust_env=False).status_code == 200


def test_status_is_renewed_and_keeps_the_reported_step(tmp_path):
    write_status(tmp_path, JobStatus(job_id="job", time=1, phase="stopped", committed_step=7))
    with report_startup_waits(tmp_path, "job", lock_directory(tmp_path)) as report_wait:
        report_wait("cause")
        wait_until(lambda: read_latest_status([tmp_path]).time > 1, "a status")
        first = read_latest_status([tmp_path])
        wait_until(lambda: read_latest_status([tmp_path]).time > first.time, "its renewal")
    assert (first.phase, first.waiting_for, first.committed_step) == ("waiting", "cause", 7)
    with lock_directory(tmp_path):
        pass


@pytest.mark.parametrize(("is_locked", "job_id"), [(True, "job"), (False, "other")])
def test_status_of_another_run_is_kept(tmp_path, is_locked, job_id):
    write_status(tmp_path, status := JobStatus(job_id="job", time=1, phase="training"))
    with (
        lock_directory(tmp_path if is_locked else tmp_path / "unused"),
        report_startup_waits(tmp_path, job_id, lock_directory(tmp_path)) as report_wait,
    ):
        report_wait("cause")
    assert read_latest_status([tmp_path]) == status
