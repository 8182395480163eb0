"""Runs with one job ID at one `commit.url`, whose heads have no run ID, as up to 0.4.0."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.reader import find_stores, list_heads, open_commit
from shardembed.checkpoint.redundancy.retention import get_head_name, write_head
from shardembed.launcher.local_cluster import METADATA_FILE_NAME
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JobHarness


@pytest.fixture
def other(harness, tmp_path):
    harness.write_job(20)
    with contextlib.closing(JobHarness(tmp_path / "other")) as other:
        other.job_path = harness.job_path
        for job in (harness, other):
            job.use_released_job_id()
        yield other


def start_train(harness, step_count, url=None):
    url_options = [f"--set=commit.url={url}"] if url else []
    options = (f"--set=training.max_steps={step_count}", "--wait-timeout=60", *url_options)
    return harness.start_train(1, *options)


def delete_run_ids(harness):
    for store in find_stores(harness.state_directory):
        for head in list_heads(store, None):
            store.delete_file(get_head_name(head))
            write_head(store, replace(head, run_id="", ancestry=()))
    for path in harness.state_directory.glob(f"{METADATA_FILE_NAME}*"):
        path.unlink()


def read_step(location):
    with open_commit([str(location)]) as commit:
        return commit.head.step


@pytest.mark.parametrize(("step_count", "other_step_count"), [(4, 20), (20, 4)])
def test_other_run_is_refused_and_changes_no_commit(harness, other, step_count, other_step_count):
    url = harness.directory / "url"
    for job, count in ((harness, step_count), (other, other_step_count)):
        start_train(job, count).wait_for_exit()
        delete_run_ids(job)
    start_train(harness, step_count, url).wait_for_exit()
    head = read_latest_head(url)
    assert "of another run" in start_train(other, other_step_count, url).wait_for_exit(2).stderr
    assert read_latest_head(url) == head
    harness.start_command("verify", url).wait_for_exit()
    assert start_train(other, other_step_count).get_summary()["committed_step"] == other_step_count


@pytest.mark.parametrize(("step_count", "other_step_count"), [(4, 12), (12, 4)])
def test_lost_manifest_does_not_merge_two_runs(harness, other, step_count, other_step_count):
    url = harness.directory / "url"
    for job, count in ((harness, step_count), (other, other_step_count)):
        start_train(job, count).wait_for_exit()
        delete_run_ids(job)
    start_train(harness, step_count, url).wait_for_exit()
    for path in (url if step_count == 4 else other.state_directory).rglob("*-manifest-*"):
        path.unlink()
    paths = [*url.glob("*-c0*"), *other.state_directory.glob("*/commits/*-c0*")]
    command = other.start_train(1, f"--set=commit.url={url}")
    command.wait_for_exit(2)
    assert all(path.exists() for path in paths)
    assert "of another run" in command.stderr


def test_reader_of_a_state_directory_ignores_another_run_at_its_url(harness, other):
    url = harness.directory / "url"
    for job, count in ((harness, 4), (other, 20)):
        shutil.rmtree(url, ignore_errors=True)
        start_train(job, count).wait_for_exit()
        delete_run_ids(job)
        start_train(job, count, url).wait_for_exit()
    assert read_step(harness.state_directory) == 4


def test_run_continues_its_successor_and_a_refusal_does_not_store_it(harness, other):
    url = harness.directory / "url"
    start_train(harness, 4).wait_for_exit()
    delete_run_ids(harness)
    start_train(harness, 8, url).wait_for_exit()
    shutil.rmtree(other.state_directory)
    shutil.copytree(harness.state_directory, other.state_directory)
    start_train(other, 16, url).wait_for_exit()
    assert read_step(harness.state_directory) == 16
    assert "already committed" in start_train(harness, 8, url).wait_for_exit(2).stderr
    assert start_train(harness, 8).get_summary()["committed_step"] == 8
    harness.check_result(harness.start_train(1, f"--set=commit.url={url}"))
    assert harness.read_events("training_started")[-1]["step"] == 16


def test_job_without_a_commit_does_not_replace_one_with_another_last_step(harness, other):
    url = harness.directory / "url"
    for each in (None, url):
        start_train(harness, 4, each).wait_for_exit()
    other.faults.add_rule("start", "cluster.control_loop", "block")
    start_train(other, 20)
    other.wait_for_fault("start")
    other.close()
    assert "has no commit" in start_train(other, 20, url).wait_for_exit(2).stderr
    assert read_latest_head(url).step == 4
    shutil.rmtree(harness.state_directory / "host-0")
    assert start_train(harness, 8, url).get_summary()["committed_step"] == 8
