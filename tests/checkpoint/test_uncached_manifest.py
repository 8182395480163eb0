"""State directories lead to `commit.url` even if none of them has a copy of the manifest."""

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.retention import get_head_name, write_head
from shardembed.cluster.agent.state_directory import load_disk_id
from shardembed.errors import InvalidInputError
from tests.support.checkpoints import JOB_ID, CheckpointCluster, build_job


@pytest.fixture
def head(tmp_path):
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(2))
        cluster.train(2)
        load_disk_id(tmp_path / "host-1", JOB_ID)
        return cluster.head


def delete_cached_manifests(directory):
    paths = list(directory.glob("host-*/commits/*-manifest*"))
    assert paths
    for path in paths:
        path.unlink()


def test_commit_is_read_from_the_url_of_its_head(tmp_path, head):
    delete_cached_manifests(tmp_path)
    with open_commit([str(tmp_path / "host-1")]) as commit:
        assert commit.head == head and str(tmp_path / "shared") in commit.stores
        verify_commit(commit)


def test_head_of_an_earlier_release_asks_for_the_url(tmp_path, head):
    for directory in (*tmp_path.glob("host-*/commits"), tmp_path / "shared"):
        (directory / get_head_name(head)).unlink()
        write_head(CommitDirectory(directory), replace(head, commit_url=None))
    locations = [str(tmp_path / f"host-{index}") for index in range(2)]
    with open_commit(locations) as commit:
        assert str(tmp_path / "shared") in commit.stores
    delete_cached_manifests(tmp_path)
    with pytest.raises(InvalidInputError, match=r"Pass commit\.url too"), open_commit(locations):
        pass
    with open_commit([*locations, str(tmp_path / "shared")]) as commit:
        verify_commit(commit)
