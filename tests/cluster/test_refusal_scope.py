"""A refusal ends all agents of the refused job, and no agent of another or a corrected one."""

import contextlib
import shutil
from types import SimpleNamespace

import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.cluster.common.late_agents import keeps_stored_outcome, recall_failure
from shardembed.cluster.common.resume import hash_warm_start
from shardembed.config.job import WarmStartConfig
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.status import read_latest_status
from tests.support.clusters import JOB_ID, wait_until


@pytest.mark.parametrize(
    ("fingerprints", "expected_status"),
    [(("refused",), 2), (("job file",), 2), ((), 75), (("corrected",), 75)],
)
def test_timeout_repeats_a_refusal_only_to_the_refused_job(fingerprints, expected_status):
    refusal = Outcome(
        exit_status=2, settings_hash="same", refused_fingerprints=("refused", "job file")
    )
    timeout = Outcome(exit_status=75)
    outcome = recall_failure(timeout, refusal, "same", fingerprints)
    assert outcome.exit_status == expected_status
    assert outcome.applies_to(fingerprints)
    is_kept = keeps_stored_outcome(timeout, refusal, "same", True, fingerprints)
    assert is_kept == (expected_status == 2)


@pytest.mark.parametrize(
    ("base_directory", "path", "dense_tensors", "is_refused"),
    [
        ("/b/job", "/b/job/tuesday", "auto", True),
        ("/b/job", "/a/job/tuesday", "auto", True),
        ("/a/job", "/a/job/monday", "auto", False),
        ("/b/job", "/b/job/monday", "auto", False),
        ("/a/job", "/a/job/tuesday", "initialize", False),
    ],
)
def test_refused_warm_start_is_recognized_by_either_path(
    base_directory, path, dense_tensors, is_refused
):
    def hash_job(base_directory, **fields):
        job = SimpleNamespace(base_directory=base_directory, warm_start=WarmStartConfig(**fields))
        return hash_warm_start(job, "job")

    refusal = Outcome(exit_status=2, refused_fingerprints=hash_job("/a/job", path="/a/job/tuesday"))
    fingerprints = ("job", *hash_job(base_directory, path=path, dense_tensors=dense_tensors))
    assert refusal.applies_to(fingerprints) == is_refused


def interrupt_after_commit(harness, etcd):
    harness.write_job(400)
    harness.add_step_delay()
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("step_committed", step=4)
    agent.process.terminate()
    agent.wait_for_exit(75)


def test_corrected_job_ends_with_the_status_of_the_wait_timeout(harness, etcd):
    interrupt_after_commit(harness, etcd)
    path = min((harness.job_path.parent / "train").glob("*.parquet"))
    added_path = shutil.copy(path, path.with_name("added.parquet"))
    assert "added.parquet" in harness.start_agent("a", etcd, 1).wait_for_exit(2).stderr
    added_path.unlink()
    for agent in [harness.start_agent(name, etcd, 3, "--wait-timeout=10") for name in "ab"]:
        assert "added.parquet" not in agent.wait_for_exit(75).stderr


def test_refused_warm_start_ends_the_hosts_at_all_mount_paths(harness, etcd):
    interrupt_after_commit(harness, etcd)
    agents = []
    for name in "abc":
        root = shutil.copytree(harness.job_path.parent, harness.directory / f"mount-{name}")
        job_path = root / harness.job_path.name
        job_path.write_text(job_path.read_text() + '\n[warm_start]\npath = "export"\n')
        agents.append(harness.start_agent(name, etcd, 3, job_path=job_path))
    for agent in agents:
        assert "in the last commit it is unset" in agent.wait_for_exit(2).stderr


def test_refusal_does_not_end_an_agent_without_workers(harness, etcd):
    interrupt_after_commit(harness, etcd)
    server = harness.start_agent("server", etcd, 1, "--workers=0")
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        wait_until(JobMetadata(store, JOB_ID).list_members, "the agent without workers")
    path = min((harness.job_path.parent / "train").glob("*.parquet"))
    for setting in (f"data.train={path}", "seed=9"):
        harness.start_agent("a", etcd, 1, f"--set={setting}").wait_for_exit(2)
    harness.faults.release("delay")
    for agent in (harness.start_agent("a", etcd, 1), server):
        harness.check_result(agent)


def test_refusal_does_not_end_an_agent_without_workers_that_has_seen_training(harness, etcd):
    harness.write_job(400)
    harness.add_step_delay()
    agent = harness.start_agent("a", etcd, 1)
    server = harness.start_agent("server", etcd, 1, "--workers=0")
    harness.wait_for_event("agent_started", host="server")

    def has_reported_commit():
        status = read_latest_status([harness.state_directory / "server"])
        return status and status.phase == "training" and status.committed_step

    wait_until(has_reported_commit, "a commit in the status of the agent without workers")
    agent.kill()
    path = min((harness.job_path.parent / "train").glob("*.parquet"))
    added_path = shutil.copy(path, path.with_name("added.parquet"))
    assert "added.parquet" in harness.start_agent("a", etcd, 1).wait_for_exit(2).stderr
    added_path.unlink()
    harness.faults.release("delay")
    for agent in (harness.start_agent("a", etcd, 1), server):
        harness.check_result(agent)
