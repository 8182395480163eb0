"""Snapshots on the local disk, and restores from them."""

import errno
import gc
import itertools
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shardembed.checkpoint import local_snapshots, restorer
from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError, LocalSnapshotError
from shardembed.checkpoint.local_snapshots import MAX_ATTEMPT_COUNT, SnapshotContext
from shardembed.cluster.common.live_state import SnapshotOffer, find_local_snapshot
from shardembed.config.progress import TrainingProgress
from shardembed.numerics.digest import format_digest
from tests.checkpoint.test_process_errors import fail_reads
from tests.checkpoint.test_relocated_rows import SHAPES
from tests.checkpoint.test_resume import ResumingCluster
from tests.support.checkpoints import (
    Host,
    build_job,
    check_commit,
    draw_plan,
    flip_byte,
    inject_faults,
)
from tests.support.clusters import wait_until
from tests.support.replication import decommission_hosts

HOST_NUMBERS = (0, 1, 2)


class SnapshotCluster(ResumingCluster):
    def begin_generation(self, numbers, plan, **options):
        self.plan = plan
        super().begin_generation(numbers, plan, **options)

    def list_contexts(self):
        self.models[self.generation, self.step] = self.model.copy()
        progress = TrainingProgress(step=self.step)
        return [
            SnapshotContext(
                generation_nonce=str(self.generation),
                host_index=index,
                fingerprint="",
                plan=self.plan,
                progress=progress,
            )
            for index in range(len(self.members))
        ]

    def begin_local_snapshot(self):
        pairs = zip(self.members, self.list_contexts(), strict=True)
        return [host.checkpointer.rows.take_local_snapshot(context) for host, context in pairs]

    def write_unconfirmed_commit(self):
        for host, context in zip(self.members, self.list_contexts(), strict=True):
            host.checkpointer.rows.take_snapshot(context.progress, context).result()

    def train_locally(self, snapshot_count=1, fraction=0.3):
        for _ in range(snapshot_count):
            self.update_rows(fraction)
            snapshots = [future.result() for future in self.begin_local_snapshot()]
        return snapshots

    def restart_hosts(self, *numbers):
        self.stop_hosts(*numbers)
        for number in numbers:
            self.hosts[number] = Host(self.job, self.layouts, self.directory / f"host-{number}")
        self.members = [self.hosts[number] for number in HOST_NUMBERS]

    def list_snapshots(self):
        return [host.checkpointer.local_snapshots.list_snapshots() for host in self.members]

    def find_snapshot(self):
        offers = [[SnapshotOffer(s.base_id, s.context) for s in c] for c in self.list_snapshots()]
        return find_local_snapshot(offers, self.head)

    def restore_snapshot(self):
        """Load the newest complete snapshot, and compare every row with the model of its step."""
        for host in self.members:
            host.checkpointer.rows.fence_generation()
        state, self.generation = self.find_snapshot(), self.generation + 1
        key, self.plan = (int(state.snapshot_nonce), state.progress.step), state.plan
        inventories = [host.checkpointer.get_inventory() for host in self.members]
        self.coordinator = CommitCoordinator(self.members[0].checkpointer, self.head, inventories)
        addresses = [host.server.address for host in self.members]
        self.coordinator.begin_generation(self.generation, self.plan, addresses)
        digests = [
            host.checkpointer.restorer.restore_local_snapshot(
                self.generation, host.store, self.plan, each
            )
            for host, snapshots in zip(self.members, self.list_snapshots(), strict=True)
            for each in snapshots
            if (each.generation, each.context.progress.step) == key
        ]
        self.model, self.step = self.models[key].copy(), state.progress.step
        assert format_digest(sum(digests)) == self.model.get_digest()
        self.check_rows()

    def list_snapshot_files(self, pattern="*", host="*"):
        return sorted(self.directory.glob(f"host-{host}/snapshots/{pattern}"))


@pytest.fixture
def cluster(tmp_path):
    with SnapshotCluster(tmp_path, build_job(SHAPES)) as cluster:
        cluster.begin_relocation(HOST_NUMBERS)
        cluster.train(2)
        yield cluster


@pytest.mark.parametrize("seed", range(6))
def test_random_snapshots_restarts_and_rollbacks(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(restorer, "get_snapshot_budget", lambda *_: [1, 2**20][seed % 2])
    with SnapshotCluster(tmp_path, build_job(SHAPES), seed) as cluster:
        rng = cluster.rng
        cluster.begin_relocation(HOST_NUMBERS)
        cluster.train()
        for failure in rng.permutation(["running", "rollback", "commit", "repeated", "plan"]):
            if failure == "plan":
                cluster.begin_generation(HOST_NUMBERS, draw_plan(cluster.layouts, 3, rng))
            cluster.train_locally(rng.integers(1, 6), rng.random() / 2)
            stored_step = cluster.step
            cluster.update_rows()
            if failure == "running":
                cluster.begin_local_snapshot()
                cluster.update_rows()
            if failure == "commit":
                cluster.write_unconfirmed_commit()
                stored_step = cluster.step
            if failure == "rollback":
                cluster.begin_relocation(HOST_NUMBERS)
                cluster.update_rows()
            for host in cluster.members:
                host.checkpointer.rows.fence_generation()
            cluster.restart_hosts(*rng.permutation(3)[: rng.integers(4)].tolist())
            cluster.restore_snapshot()
            assert cluster.step >= stored_step
            if failure == "repeated":
                cluster.take_snapshot()
                cluster.restore_snapshot()
            cluster.commit()
            cluster.train(rng.integers(2))
        cluster.destroy_hosts(0, 1)
        cluster.begin_relocation([2])


def test_snapshot_sends_nothing_and_survivors_read_only_rows_that_changed_since(cluster):
    def count_sent_bytes():
        return sum(host.checkpointer.files.activity.sent_bytes for host in cluster.members)

    sent_bytes, commit_files = count_sent_bytes(), cluster.list_files()
    cluster.train_locally(3)
    assert (count_sent_bytes(), cluster.list_files()) == (sent_bytes, commit_files)
    paths = []
    with inject_faults(lambda name, path=None, **_: paths.append(str(path))):
        cluster.restore_snapshot()
    oldest_names = [snapshots[-1].segments[0].name for snapshots in cluster.list_snapshots()]
    assert [sum(name in path for path in paths) for name in oldest_names] == [0, 0, 0]


def test_host_that_lacks_the_newest_snapshot_selects_the_previous_one(cluster):
    cluster.train_locally(3)
    cluster.list_snapshot_files(f"*-s{cluster.step}.record", 1)[0].write_bytes(b"torn")
    cluster.restart_hosts(1)
    cluster.restore_snapshot()
    assert cluster.step == 4


@pytest.mark.parametrize("defect", ["truncated", "deleted", "other index", "attempts", "commit"])
def test_incomplete_or_obsolete_snapshot_is_not_selected(cluster, defect):
    cluster.train_locally()
    assert cluster.find_snapshot()
    (path,) = cluster.list_snapshot_files("*.full", 1)
    if defect == "truncated":
        path.write_bytes(path.read_bytes()[:-1])
    elif defect == "deleted":
        path.unlink()
    elif defect == "other index":
        cluster.members.reverse()
    elif defect == "attempts":
        for _ in range(MAX_ATTEMPT_COUNT):
            cluster.restore_snapshot()
    else:
        cluster.train()
        cluster.restart_hosts(*HOST_NUMBERS)
        assert not cluster.list_snapshot_files()
    assert cluster.find_snapshot() is None


@pytest.mark.parametrize("difference", ["base", "generation", "host count"])
def test_parts_of_different_states_are_not_combined(cluster, difference):
    cluster.train_locally()
    offers = [[SnapshotOffer(s.base_id, s.context)] for (s,) in cluster.list_snapshots()]
    assert find_local_snapshot(offers, cluster.head)
    (last,) = offers.pop()
    if difference == "base":
        offers.append([replace(last, base_id=(cluster.head.step, "another digest"))])
    elif difference == "generation":
        offers.append([replace(last, context=replace(last.context, generation_nonce="other"))])
    assert find_local_snapshot(offers, cluster.head) is None


def test_host_whose_rows_may_be_corrupt_deletes_its_snapshots(cluster):
    cluster.train_locally()
    cluster.members[1].checkpointer.restorer.discard_rows()
    assert [len(snapshots) for snapshots in cluster.list_snapshots()] == [1, 0, 1]
    assert not cluster.list_snapshot_files(host=1)


@pytest.mark.parametrize("is_running", [False, True])
def test_commit_after_a_resume_from_memory_has_the_rows_of_the_snapshots(cluster, is_running):
    cluster.train_locally(2)
    cluster.update_rows()
    if is_running:
        cluster.begin_local_snapshot()
    cluster.resume_generation(cluster.plan, cluster.mark_unfinished_steps(2))
    cluster.commit()
    cluster.destroy_hosts(0, 1)
    cluster.begin_relocation([2], is_full=True)  # This compares all rows.


@pytest.mark.parametrize("offset", [50, -30])
def test_corrupt_snapshot_is_deleted_and_the_commit_is_restored(cluster, offset):
    cluster.train_locally()
    flip_byte(cluster.list_snapshot_files("*.full", 1)[0], offset)
    cluster.restart_hosts(1)
    with pytest.raises(LocalSnapshotError, match="wrong checksum"):
        cluster.restore_snapshot()
    assert cluster.find_snapshot() is None
    cluster.begin_relocation(HOST_NUMBERS)
    assert cluster.step == 2


def test_lack_of_descriptors_deletes_no_snapshot(cluster):
    cluster.train_locally()
    paths = cluster.list_snapshot_files("*.full", 1)
    cluster.restart_hosts(1)
    with fail_reads(errno.EMFILE, paths[0].name), pytest.raises(CommitUnavailableError):
        cluster.restore_snapshot()
    assert cluster.find_snapshot()
    store = cluster.members[1].checkpointer.local_snapshots
    job_tag = cluster.members[1].checkpointer.job_tag
    with fail_reads(errno.EMFILE), pytest.raises(OSError, match="Too many open files"):
        local_snapshots.LocalSnapshotStore(store.directory.path.parent, job_tag, 1)


def test_rows_with_another_digest_are_refused(cluster):
    cluster.train_locally()
    cluster.members[1].checkpointer.rows.get_committer().tracker.row_hashes[:] += 1
    with pytest.raises(LocalSnapshotError, match="digest"):
        cluster.restore_snapshot()
    cluster.begin_relocation(HOST_NUMBERS)


@pytest.mark.parametrize("point", ["create", "write", "fsync", "fsync_directory", "rename"])
def test_failed_disk_loses_only_that_snapshot(cluster, point):
    def fill_disk(name, path="", **_):
        if name == f"commit.{point}" and "host-1/snapshots" in str(path):
            raise OSError(errno.ENOSPC, "No space left on device")

    cluster.train_locally(2)
    with inject_faults(fill_disk):
        assert [bool(each) for each in cluster.train_locally()] == [True, False, True]
    cluster.train_locally()
    cluster.restart_hosts(1)
    cluster.restore_snapshot()
    assert cluster.step == 6
    cluster.commit()


def test_failed_snapshot_closes_its_file(cluster, request):
    """The space of a deleted file is freed only then, and the next commit needs it."""

    def fill_disk(name, path="", **_):
        if name == "commit.write" and "snapshots" in str(path):
            raise OSError(errno.ENOSPC, "No space left on device")

    def list_open_files():
        descriptors = Path("/proc/self/fd").iterdir()
        return [path for path in descriptors if "/snapshots/" in str(path.resolve())]

    gc.disable()
    request.addfinalizer(gc.enable)
    with inject_faults(fill_disk):
        assert cluster.train_locally() == [None] * 3
    wait_until(lambda: not list_open_files(), "the closing of the snapshots' files")


def test_snapshots_yield_their_disk_space_to_a_commit(cluster, monkeypatch):
    cluster.train_locally(2)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=100))
    cluster.take_snapshot()
    cluster.swap_head()
    assert not cluster.list_snapshot_files("*.full")
    cluster.coordinator.confirm_commit(cluster.head)
    assert cluster.train_locally() == [None] * 3
    assert not cluster.list_snapshot_files()
    cluster.commit()


def test_disk_use_is_bounded(cluster):
    def count_bytes():
        snapshots = itertools.chain(*cluster.list_snapshots())
        sizes = {item.name: item.row_bytes for each in snapshots for item in each.segments}
        assert sizes.keys() == {path.name for path in cluster.list_snapshot_files("*.full")}
        return sum(sizes.values())

    cluster.train_locally(1, 1.0)
    full_bytes = count_bytes()
    for fraction in [0.3] * 12 + [0.02] * 24:
        cluster.train_locally(1, fraction)
        assert count_bytes() <= 3 * full_bytes
        assert len(cluster.list_snapshot_files(f"*{local_snapshots.RECORD_SUFFIX}")) == 2 * 3


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT])
@pytest.mark.parametrize("point_name", ["commit.create", "commit.write"])
@pytest.mark.parametrize("operation", ["hand_over", "commit"])
def test_commit_files_take_the_space_of_snapshots(cluster, operation, point_name, error_number):
    def fill_disk(name, path=None, **context):
        is_commit_file = name == point_name and path.parts[-3:-1] == ("host-0", "commits")
        if is_commit_file and any(cluster.directory.glob("host-0/snapshots/*")):
            raise OSError(error_number, "the snapshots have the remaining space")

    cluster.train_locally(2)
    if operation == "commit":
        with inject_faults(fill_disk):
            cluster.train()
    else:
        for path in cluster.list_files("*-h[12]-*", 0):
            path.unlink()
        with inject_faults(fill_disk):
            assert decommission_hosts(cluster, [1, 2], [0]).error_message is None
    check_commit([cluster.directory / "host-0"], cluster.head)
