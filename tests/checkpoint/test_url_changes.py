"""The members' disks suffice to move a job to another `commit.url`."""

import shutil
import types

import pytest

from shardembed.checkpoint.errors import CommitUnavailableError
from tests.checkpoint.test_cached_copies import fail_operations
from tests.support.checkpoints import CheckpointCluster, build_job


@pytest.fixture
def shared_cluster(tmp_path):
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "old"))) as cluster:
        cluster.begin_generation(range(3))
        yield cluster


def move_to_new_url(cluster, host_numbers):
    """`begin_generation` compares the restored rows with those that the test has written."""
    cluster.stop_hosts(*cluster.hosts)
    shutil.rmtree(cluster.directory / "old")
    cluster.job = build_job(url=str(cluster.directory / "new"))
    cluster.begin_generation(host_numbers)


def has_written_rows(cluster):
    cluster.commit()
    return any(commit.segment for commit in cluster.host_commits)


@pytest.mark.parametrize("host_numbers", [(0, 1), (0, 1, 3), (3, 4)], ids=str)
@pytest.mark.parametrize("is_spare", [False, True])
def test_commit_restores_the_copies_of_a_former_member(shared_cluster, host_numbers, is_spare):
    shared_cluster.train(fraction=1)
    if not is_spare:
        shared_cluster.destroy_hosts(2)
    shared_cluster.begin_generation(host_numbers)
    assert not shared_cluster.needs_commit
    assert [has_written_rows(shared_cluster) for _ in range(2)] == [True, False]
    move_to_new_url(shared_cluster, host_numbers)


def test_commit_restores_a_copy_that_a_full_disk_has_omitted(shared_cluster, monkeypatch):
    with fail_operations("commit.write"), monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda path: types.SimpleNamespace(free=0))
        shared_cluster.train(fraction=1)
        assert not has_written_rows(shared_cluster)
    assert has_written_rows(shared_cluster)
    move_to_new_url(shared_cluster, range(3))


def test_disk_that_fails_despite_free_space_causes_one_rewrite(shared_cluster):
    with fail_operations("commit.write"):
        shared_cluster.train(fraction=1)
        assert [has_written_rows(shared_cluster) for _ in range(3)] == [True, False, False]


def test_commit_that_needs_the_old_url_names_it(shared_cluster, tmp_path):
    shared_cluster.train(fraction=1)
    shared_cluster.destroy_hosts(2)
    with pytest.raises(CommitUnavailableError, match=f"Its commit.url was {tmp_path / 'old'}"):
        move_to_new_url(shared_cluster, range(2))
