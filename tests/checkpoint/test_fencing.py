"""Two runs of one job that share `commit.url` but no metadata store."""

import errno
import functools
import shutil

import pytest

from shardembed.checkpoint.errors import CommitUnavailableError, RunSupersededError
from shardembed.checkpoint.fencing import RunFence, acquire_run_token
from shardembed.checkpoint.object_store import open_store
from shardembed.errors import InvalidInputError
from tests.support.checkpoints import (
    JOB_ID,
    CheckpointCluster,
    Host,
    build_job,
    inject_faults,
    read_latest_head,
)


def start_run(cluster, previous=None, head=None):
    store = open_store(cluster.job.commit.url)
    cluster.fence = RunFence(store, JOB_ID, acquire_run_token(store, JOB_ID))
    cluster.fence.register_generation(1)
    cluster.generation = max(cluster.fence.other_generations, default=0)
    cluster.fence.register_generation(cluster.generation + 1)
    if previous:
        assert read_latest_head(cluster.job.commit.url) == head
        cluster.head, cluster.committed_model = head, previous.models[head]
    cluster.begin_generation([0])
    cluster.list_files()  # Waits for deletions.


@pytest.mark.parametrize("successor_commit_count", [0, 1, 2])
def test_latest_head_is_restorable_after_a_late_commit(tmp_path, successor_commit_count):
    job = build_job(url=str(tmp_path / "shared"))
    with (
        CheckpointCluster(tmp_path / "first", job, seed=1) as first,
        CheckpointCluster(tmp_path / "second", job, seed=2) as second,
        CheckpointCluster(tmp_path / "third", job, seed=3) as third,
    ):
        start_run(first)
        first.train(2)
        reported_head = first.head
        first.update_rows(1.0)
        first.take_snapshot()
        first.swap_head()
        start_run(second, first, reported_head)
        second.train(successor_commit_count, fraction=0.1)
        second.list_files()
        with pytest.raises(RunSupersededError):
            first.coordinator.confirm_commit(first.head)
        first.list_files()
        assert first.members[0].checkpointer.confirmed_head == reported_head
        latest = second if successor_commit_count else first
        start_run(third, latest, latest.head)


def cache_listings(store):
    """Like an NFS client, list the directory again only after a change by this client."""
    list_files = store.list_files = functools.cache(store.list_files)

    def invalidate_listing(method, *arguments):
        result = method(*arguments)
        list_files.cache_clear()
        return result

    for name in ("create_file", "publish_file", "delete_file"):
        setattr(store, name, functools.partial(invalidate_listing, getattr(store, name)))
    return store


def test_cached_listings_hide_no_token(tmp_path):
    job = build_job(url=str(tmp_path / "shared"))
    with CheckpointCluster(tmp_path / "first", job) as first:
        first.hosts[0] = host = Host(job, first.layouts, first.directory / "host-0")
        store = cache_listings(host.checkpointer.locations.shared_store)
        first.fence = RunFence(store, JOB_ID, acquire_run_token(store, JOB_ID))
        first.fence.register_generation(1)
        first.begin_generation([0])
        first.train()
        first.update_rows(1.0)
        first.take_snapshot()
        first.swap_head()
        first.list_files()  # Waits for deletions.
        names = set(store.list_files())
        acquire_run_token(open_store(job.commit.url), JOB_ID)
        assert set(store.list_files()) == names
        with pytest.raises(RunSupersededError):
            first.coordinator.confirm_commit(first.head)
        first.list_files()
        assert names <= set(open_store(job.commit.url).list_files())


def test_unreadable_head_is_not_absent(tmp_path):
    def fail_read(name, path=None, **context):
        if name == "commit.read":
            raise OSError(errno.EIO, "Input/output error")

    job = build_job(url=str(tmp_path / "shared"))
    with CheckpointCluster(tmp_path, job) as cluster:
        start_run(cluster)
        cluster.train()
        with inject_faults(fail_read):
            with pytest.raises(InvalidInputError, match="Input/output error"):
                read_latest_head(job.commit.url)
            with pytest.raises(CommitUnavailableError, match="Input/output error"):
                cluster.members[0].checkpointer.files.find_latest_head([])


def test_job_does_not_start_at_step_0_with_an_unlistable_directory(tmp_path):
    (tmp_path / "host-0").mkdir()
    (tmp_path / "host-0" / "commits").symlink_to("commits")
    with (
        CheckpointCluster(tmp_path) as cluster,
        pytest.raises(CommitUnavailableError, match="state directory is unreadable"),
    ):
        cluster.begin_generation([0])


def test_directory_that_fails_blocks_step_0_only_if_it_may_have_a_commit(tmp_path):
    def fail_directory(index):
        path = tmp_path / f"host-{index}" / "commits"
        shutil.rmtree(path, ignore_errors=True)
        path.parent.mkdir(exist_ok=True)
        path.symlink_to("commits")

    with CheckpointCluster(tmp_path) as cluster:
        for index in range(4):
            cluster.hosts[index] = Host(cluster.job, cluster.layouts, tmp_path / f"host-{index}")
            cluster.hosts[index].checkpointer.get_inventory()
        fail_directory(3)
        cluster.begin_generation([0, 1, 2])
        cluster.train()
        assert cluster.head.step == 1
        fail_directory(0)
        assert cluster.hosts[0].checkpointer.get_inventory().may_hide_commit
