"""With `commit.url`, the copy on a host's disk is a cache, without which a commit succeeds."""

import errno
from collections import Counter

import numpy as np
import pytest

from shardembed.checkpoint.errors import CommitWriteError
from shardembed.checkpoint.files import TRAILER
from shardembed.checkpoint.format.names import FileName
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.writer import TARGET_BLOCK_BYTES
from shardembed.redundancy.groups import RedundancyGroup
from shardembed.system.threads import start_thread
from tests.checkpoint.test_early_segments import request_commit
from tests.support.checkpoints import CheckpointCluster, build_job, inject_faults

TIMEOUT_SECONDS = 120


@pytest.fixture
def shared_cluster(tmp_path):
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(2))
        yield cluster


def fail_operations(point, success_count=0, directory_name="commits"):
    """Fail the fault point `point` of each file after `success_count` calls."""
    call_counts = Counter()

    def fail_operation(name, path=None, **context):
        if name == point and directory_name in path.parts:
            call_counts[path] += 1
            if call_counts[path] > success_count:
                raise OSError(errno.ENOSPC, "injected")

    return inject_faults(fail_operation)


def write_content(cluster, content, copy_host_index=0, is_training=False):
    checkpointer = cluster.members[0].checkpointer
    name = FileName(checkpointer.job_tag, 0, cluster.generation, "h0")
    group = RedundancyGroup((cluster.members[copy_host_index].server.address,), 0)
    writer = checkpointer.files.create_writer(name, group, checkpointer.rows.cancellation)
    if is_training:
        writer.byte_queue.close()
    early_files = []
    task = start_thread(
        "write", writer.write_file, lambda stream: stream.append(content), early_files.append
    )
    return task.result(TIMEOUT_SECONDS), early_files


@pytest.mark.parametrize(
    ("copy_host_index", "is_training"), [(0, False), (0, True), (1, False)], ids=str
)
@pytest.mark.parametrize(
    ("point", "success_count", "tail_bytes"),
    [
        ("commit.create", 0, 1000),
        ("commit.write", 0, 1000),
        ("commit.write", 3, 1000),
        ("commit.write", 6, 1000),
        ("commit.write", 6, 2**20 + 1000),
        ("commit.fsync", 0, 1000),
        ("commit.fsync", 0, 0),
    ],
)
def test_url_gets_all_bytes_if_the_cache_fails(
    shared_cluster, tmp_path, point, success_count, tail_bytes, copy_host_index, is_training
):
    content = np.random.default_rng(0).bytes(6 * TARGET_BLOCK_BYTES + tail_bytes)
    with fail_operations(point, success_count):
        file, early_files = write_content(shared_cluster, content, copy_host_index, is_training)
    assert [piece.is_missing for piece in file.pieces] == [True, False]
    path = tmp_path / "shared" / file.pieces[1].name
    is_equal = path.read_bytes()[: -TRAILER.size] == content
    path.unlink()
    assert is_equal
    assert early_files == [file]
    assert shared_cluster.list_files() == []


def test_write_fails_if_the_cache_and_the_url_fail(shared_cluster):
    with (
        fail_operations("commit.write", 1),
        fail_operations("commit.write", 2, "shared"),
        pytest.raises(CommitWriteError, match=r"commit\.url"),
    ):
        write_content(shared_cluster, bytes(8 * TARGET_BLOCK_BYTES))


def test_commits_succeed_while_all_disks_are_full(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.train()
    with fail_operations("commit.write"):
        cluster.train(2)
        assert not cluster.needs_commit
        cluster.update_rows()
        parts = request_commit(cluster)
        cluster.finish_commit()
        assert all(part.segment in cluster.coordinator.manifest.segments for part in parts)
        cluster.begin_generation(range(3), is_full=True)  # This compares all rows.
        cluster.train()
    cluster.train()
    assert len(cluster.list_files(f"*-c{cluster.head.sequence:06}-*full*")) == 4
    cluster.destroy_hosts(0, 1, 2)
    with open_commit([str(tmp_path / "shared")]) as commit:
        assert verify_commit(commit)["problems"] == []
    cluster.begin_generation([3])
