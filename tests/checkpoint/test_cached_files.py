"""A leaving host replaces the corrupt files at `commit.url` from its cache before it exits."""

import errno
import threading

import pyarrow.fs
import pytest

from shardembed.checkpoint.object_store import ObjectStore
from shardembed.cluster.agent import cached_files
from shardembed.cluster.common.settings import Timeouts
from tests.checkpoint.test_decommission import check_restore_without, decommission_hosts
from tests.support.checkpoints import CheckpointCluster, build_job, flip_byte, inject_faults


@pytest.fixture
def cluster(tmp_path):
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(3))
        cluster.train(fraction=1.0)
        cluster.list_files()
        yield cluster


def run_exit_check(cluster, host_seconds=60):
    timeouts = Timeouts(host_seconds=host_seconds)
    cached_files.repair_shared_files(cluster.hosts[0].checkpointer, timeouts)


@pytest.mark.parametrize("is_object_store", [False, True])
@pytest.mark.parametrize("pattern", ["*-h0-*", "*-manifest-*"])
def test_leaving_host_replaces_a_file_that_is_corrupt_at_the_url(cluster, pattern, is_object_store):
    url = cluster.directory / "shared"
    if is_object_store:
        store = ObjectStore(pyarrow.fs.LocalFileSystem(), str(url), str(url))
        cluster.hosts[0].checkpointer.locations.shared_store = store
    contents = {path: path.read_bytes() for path in url.iterdir()}
    flip_byte(next(url.glob(pattern)), 50)
    assert decommission_hosts(cluster, [0], [1, 2]).error_message is None
    run_exit_check(cluster)
    assert {path: path.read_bytes() for path in url.iterdir()} == contents
    check_restore_without(cluster, [0])


def test_host_stays_until_the_corrupt_file_can_be_replaced(cluster, monkeypatch):
    errors = [OSError(errno.ENOSPC, "No space left on device")] * 3

    def fail_write(name, path=None, **context):
        if name == "commit.write" and errors:
            raise errors.pop()

    monkeypatch.setattr(cached_files, "RETRY_SECONDS", 0)
    flip_byte(next(cluster.directory.glob("shared/*-h0-*")), 50)
    with inject_faults(fail_write):
        run_exit_check(cluster)
    assert not errors
    check_restore_without(cluster, [0])


@pytest.mark.parametrize("is_url_corrupt", [False, True])
def test_corrupt_cached_copy_replaces_nothing(cluster, is_url_corrupt):
    path = next(cluster.directory.glob("shared/*-h0-*"))
    if is_url_corrupt:
        flip_byte(path, 50)
    expected = path.read_bytes()
    flip_byte(cluster.list_files("*-h0-*", 0)[0], 60)
    run_exit_check(cluster)
    assert path.read_bytes() == expected


def test_hung_url_does_not_block_the_exit(cluster, caplog):
    unblocked = threading.Event()

    def block_read(name, path=None, **context):
        if name == "commit.read" and "shared" in path.parts:
            unblocked.wait()

    with inject_faults(block_read):
        try:
            run_exit_check(cluster, host_seconds=0.1)
        finally:
            unblocked.set()
    assert "has not advanced" in caplog.text
