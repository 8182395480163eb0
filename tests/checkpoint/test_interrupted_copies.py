"""The files that a killed copy of a commit leaves at `commit.url`."""

import os
import time

import pytest

from shardembed.checkpoint.branching import copy_commit, write_copy
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.names import get_job_tag
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.reader import ALL_SEQUENCES, open_commit
from shardembed.checkpoint.redundancy.retention import PIN_SECONDS, create_pin
from tests.support.checkpoints import CheckpointCluster, build_job, inject_faults

COPY_JOB_ID = "copy"


@pytest.fixture
def url(tmp_path):
    return tmp_path / "shared"


@pytest.fixture
def shared_cluster(tmp_path, url):
    with CheckpointCluster(tmp_path / "state", build_job(url=str(url))) as cluster:
        cluster.begin_generation(range(2))
        cluster.train()
        yield cluster


def list_copied_files(url):
    return sorted(url.glob(f"{get_job_tag(COPY_JOB_ID)}-*"))


def interrupt_before_the_head(name, path=None, **context):
    if name == "commit.create" and "-head" in path.name:
        raise InterruptedError


@pytest.mark.parametrize("state", ["interrupted", "recent", "pinned", "complete"])
def test_only_an_interrupted_copy_is_deleted(shared_cluster, url, state):
    with open_commit([str(url)]) as commit:
        arguments = (commit, open_store(str(url)), COPY_JOB_ID, shared_cluster.job)
        if state == "complete":
            write_copy(*arguments)
        else:
            with pytest.raises(InterruptedError), inject_faults(interrupt_before_the_head):
                write_copy(*arguments)
    paths = list_copied_files(url)
    assert paths
    for path in paths * (state != "recent"):
        os.utime(path, (time.time() - 2 * PIN_SECONDS,) * 2)
    if state == "pinned":
        create_pin(open_store(str(url)), ALL_SEQUENCES)
    shared_cluster.train()
    shared_cluster.list_files()  # Waits for the deletions.
    assert list_copied_files(url) == ([] if state == "interrupted" else paths)


def test_copy_whose_file_was_deleted_gets_no_head(shared_cluster, url):
    def delete_segment(name, path=None, **context):
        if name == "commit.create" and "manifest" in path.name:
            list_copied_files(url)[0].unlink()

    with (
        open_commit([str(url)]) as commit,
        inject_faults(delete_segment),
        pytest.raises(CommitUnavailableError, match="deleted during the copy"),
    ):
        copy_commit(commit, open_store(str(url)), COPY_JOB_ID, shared_cluster.job)
    assert list_copied_files(url) == []
