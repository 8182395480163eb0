"""A head is stored and reported at `commit.url` only if its files are there."""

import errno
import os
import shutil
import types

import psutil
import pytest

from shardembed.checkpoint.branching import copy_commit
from shardembed.checkpoint.errors import CommitUnavailableError, CommitWriteError
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.shared_location import check_separate_location
from shardembed.errors import InvalidJobError
from shardembed.outages import is_outage
from tests.support.checkpoints import (
    JOB_ID,
    CheckpointCluster,
    build_job,
    flip_byte,
    inject_faults,
    read_latest_head,
)


@pytest.fixture
def url(tmp_path):
    return tmp_path / "shared"


@pytest.fixture
def shared_cluster(tmp_path, url):
    with CheckpointCluster(tmp_path, build_job(url=str(url))) as cluster:
        cluster.begin_generation(range(3))
        cluster.train()
        yield cluster


def restart_with_url(cluster, url):
    cluster.stop_hosts(0, 1, 2)
    cluster.job = build_job(url=url and str(url))
    cluster.begin_generation(range(3))
    cluster.list_files()  # Waits for deletions.


def fail_segment_reads(name, path=None, **context):
    if name == "commit.read" and "-h1-" in path.name:
        raise OSError(errno.EIO, "Input/output error")


@pytest.mark.parametrize("host_index", [0, 2])
def test_commit_fails_if_a_host_writes_to_another_directory(
    shared_cluster, tmp_path, url, host_index
):
    cluster, reported_head = shared_cluster, shared_cluster.head
    cluster.members[host_index].checkpointer.locations.shared_store.path = tmp_path / "unmounted"
    with pytest.raises(CommitWriteError, match=cluster.members[host_index].server.address):
        cluster.train()
    assert cluster.head == read_latest_head(url) == reported_head
    cluster.destroy_hosts(0, 1, 2)
    cluster.begin_generation([3])


def test_emptied_directory_is_filled_again_unless_it_is_on_another_mount(
    shared_cluster, tmp_path, url, monkeypatch
):
    cluster = shared_cluster
    with monkeypatch.context() as patch:
        mounts = [types.SimpleNamespace(mountpoint=os.path.realpath(url))]
        patch.setattr(psutil, "disk_partitions", lambda all: mounts)
        cluster.train()
    cluster.list_files()  # Waits for deletions.
    url.rename(tmp_path / "unmounted")
    with pytest.raises(CommitUnavailableError, match="Mount that file system"):
        cluster.train(fraction=1.0)
    with pytest.raises(CommitUnavailableError, match="Mount that file system") as error:
        cluster.begin_generation(range(3))
    assert is_outage(error.value) and read_latest_head(url) is None
    shutil.rmtree(url)
    (tmp_path / "unmounted").rename(url)
    cluster.begin_generation(range(3))
    cluster.train()
    cluster.list_files()
    shutil.rmtree(url)
    cluster.begin_generation(range(3))
    cluster.commit()
    cluster.destroy_hosts(0, 1, 2)
    cluster.begin_generation([3])


def test_listing_from_a_cache_does_not_fail_the_commit(shared_cluster, url):
    store = shared_cluster.members[0].checkpointer.locations.shared_store
    sizes = store.list_files()
    store.list_files = lambda: sizes
    shared_cluster.train()
    assert read_latest_head(url).step == 2


@pytest.mark.parametrize("previous_name", [None, "previous"])
def test_new_url_gets_no_head_before_its_files(tmp_path, url, previous_name):
    job = build_job(url=previous_name and str(tmp_path / previous_name))
    with CheckpointCluster(tmp_path, job) as cluster:
        cluster.begin_generation(range(3))
        cluster.train()
        restart_with_url(cluster, url)
        assert read_latest_head(url) is None
        assert [host.checkpointer.logged_step for host in cluster.members] == [-1] * 3
        cluster.commit()
        assert [host.checkpointer.logged_step for host in cluster.members] == [1] * 3
        cluster.destroy_hosts(0, 1, 2)
        cluster.begin_generation([3])


def test_earlier_commit_at_the_url_stays_until_a_complete_one_replaces_it(shared_cluster, url):
    cluster, shared_head = shared_cluster, shared_cluster.head
    restart_with_url(cluster, None)
    cluster.train(2)
    restart_with_url(cluster, url)
    with open_commit([str(url)]) as commit:
        assert (commit.head, verify_commit(commit)["problems"]) == (shared_head, [])


@pytest.mark.parametrize("name", ["commits", "snapshots"])
@pytest.mark.parametrize("is_created", [False, True])
def test_url_in_which_the_host_deletes_files_is_refused(tmp_path, name, is_created):
    state_directory = tmp_path / "state"
    (state_directory / (name * is_created)).mkdir(parents=True)
    (tmp_path / "link").symlink_to(state_directory / name)
    for path in (state_directory / name, tmp_path / "link", f"file://{state_directory}/{name}/"):
        with pytest.raises(InvalidJobError, match="Use another directory"):
            check_separate_location(open_store(str(path)), state_directory)
    for path in (state_directory, state_directory / "shared", tmp_path / name):
        check_separate_location(open_store(str(path)), state_directory)


def test_host_refuses_its_commit_directory_as_the_url(tmp_path):
    job = build_job(url=str(tmp_path / "host-0" / "commits"))
    with CheckpointCluster(tmp_path, job) as cluster, pytest.raises(InvalidJobError):
        cluster.begin_generation([0])


def test_read_error_at_the_url_is_an_outage(shared_cluster):
    shared_cluster.destroy_hosts(0, 1, 2)
    with inject_faults(fail_segment_reads), pytest.raises(CommitUnavailableError) as error:
        shared_cluster.begin_generation([3])
    assert is_outage(error.value)
    shared_cluster.begin_generation([3])
    assert not shared_cluster.needs_commit


def test_copy_of_a_commit_needs_no_file_of_the_original(shared_cluster, url):
    shared_cluster.train(2)
    shared_cluster.destroy_hosts(0, 1, 2)
    original_names = os.listdir(url)
    with open_commit([str(url)]) as commit:
        copy_commit(commit, open_store(str(url)), "copy", commit.manifest.job)
    assert read_latest_head(url, JOB_ID) == shared_cluster.head
    for name in original_names:
        (url / name).unlink()
    with open_commit([str(url)]) as commit:
        assert verify_commit(commit)["problems"] == []
        assert commit.head.model_digest == shared_cluster.model.get_digest()


def test_copy_of_a_corrupt_commit_fails_and_leaves_no_file(shared_cluster, url):
    shared_cluster.stop_hosts(0, 1, 2)
    shutil.rmtree(shared_cluster.directory / "host-1")
    flip_byte(next(url.glob("*-h1-*")), 100)
    names = sorted(os.listdir(url))
    with open_commit([str(url)]) as commit, pytest.raises(CommitUnavailableError, match="checksum"):
        copy_commit(commit, open_store(str(url)), "copy", commit.manifest.job)
    assert sorted(os.listdir(url)) == names


def test_s3_url_with_an_empty_component_is_refused(monkeypatch):
    environment = {
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL_S3": "http://127.0.0.1:9",  # No request is sent.
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    with pytest.raises(InvalidJobError, match="empty path component"):
        open_store("s3://bucket//commits")
