"""A crash at every fault point of commit, compaction, repair, restore and deletion.

One run records the disks at each point, as a killed process and as a power loss would leave them.
"""

import os
import stat
import threading
from pathlib import Path

import pytest

from shardembed.checkpoint.errors import CommitUnavailableError, CorruptFileError
from shardembed.checkpoint.inspection import iterate_restored_shards
from shardembed.checkpoint.reader import StoredCommit, find_head
from shardembed.checkpoint.redundancy.retention import get_proven_sequence, select_job_files
from tests.support.checkpoints import JOB_ID, CheckpointCluster, build_job, inject_faults


class MemoryStore:
    def __init__(self, location, files):
        self.location = location
        self.files = files

    def list_files(self):
        return {name: len(content) for name, content in self.files.items()}

    def read_range(self, name, offset, byte_count):
        if offset + byte_count > len(self.files[name]):
            raise CorruptFileError(f"{name} is truncated")
        return memoryview(self.files[name])[offset : offset + byte_count]


def identify_contents(status):
    return status.st_ino, status.st_mtime_ns, status.st_size


class CrashRecorder:
    """A file survives a power loss if it was fsynced, and then its directory. Deletions persist."""

    def __init__(self, cluster, monkeypatch, ignored_type=None):
        self.cluster = cluster
        self.reported_head = None
        self.point_names = set()
        self.images = {}
        self._lock = threading.Lock()
        self._synced_contents = set()
        self._synced_paths = set()
        self._ignored_type = ignored_type
        monkeypatch.setattr(os, "fsync", self._record_fsync)

    def _record_fsync(self, descriptor):
        status = os.fstat(descriptor)
        with self._lock:
            if stat.S_IFMT(status.st_mode) == self._ignored_type:
                return
            if stat.S_ISDIR(status.st_mode):
                self._synced_paths.update(
                    Path(os.readlink(f"/proc/self/fd/{descriptor}")).iterdir()
                )
            else:
                self._synced_contents.add(identify_contents(status))

    def record_images(self, name, **context):
        if not name.startswith("commit."):
            return
        with self._lock:
            self.point_names.add(name)
            head, reported_head = self.cluster.head, self.reported_head
            killed, powered_off = {}, {}
            for path in self.cluster.directory.glob("*/commits/*"):
                try:
                    with open(path, "rb") as file:
                        status, killed[path] = os.fstat(file.fileno()), file.read()
                except FileNotFoundError:
                    continue
                if {path, path.parent} <= self._synced_paths:
                    is_synced = identify_contents(status) in self._synced_contents
                    powered_off[path] = killed[path] if is_synced else b""
            for files in (killed, powered_off):
                sizes = frozenset((path, len(content)) for path, content in files.items())
                self.images[sizes, head, reported_head] = files


def record_history(directory, monkeypatch, host_count, ignored_type=None):
    with CheckpointCluster(directory, build_job(((40, 16),))) as cluster:
        recorder = CrashRecorder(cluster, monkeypatch, ignored_type)
        with inject_faults(recorder.record_images):
            cluster.begin_generation(range(host_count))
            for fraction in (1.0, 0.8, 0.8):
                cluster.train(fraction=fraction)
                recorder.reported_head = cluster.head
            assert all(segment.sequence for segment in cluster.coordinator.manifest.segments)
            cluster.update_rows()
            cluster.take_snapshot()
            cluster.swap_head()
            cluster.begin_generation(range(host_count))
            cluster.update_rows()
            cluster.take_snapshot()
            for future in cluster.futures:
                future.result()
            cluster.begin_generation(range(max(1, host_count - 1)))
            cluster.train()
            recorder.reported_head = cluster.head
            cluster.list_files()
            recorder.record_images("commit.end")
    return recorder


def build_stores(files, lost_hosts=()):
    directories = {}
    for path, content in files.items():
        if path.parts[-3] not in [f"host-{number}" for number in lost_hosts]:
            directories.setdefault(str(path.parent), {})[path.name] = content
    return [MemoryStore(location, contents) for location, contents in directories.items()]


def check_images(recorder, host_count):
    restored = set()
    for index, ((_, head, reported_head), files) in enumerate(recorder.images.items()):
        lost_hosts = (index % 4, index // 4 % 4) if host_count == 4 else ()
        stores = build_stores(files, lost_hosts)
        heads = [head]
        if reported_head:
            heads.append(find_head(stores, JOB_ID))
            assert heads[-1] and heads[-1].sequence >= reported_head.sequence
        for candidate in filter(None, heads):
            commit = StoredCommit(stores, candidate)
            sizes = [
                commit.listings.get(p.address, {}).get(p.name)
                for f in commit.files
                for p in f.pieces
            ]
            if (key := (candidate, *sizes)) not in restored:
                restored.add(key)
                assert list(iterate_restored_shards(commit))  # It checks the model digest.
        if head:
            # No crash leaves files that make the head in the metadata store look outdated.
            assert find_proven_sequence(files) <= head.sequence


def find_proven_sequence(files):
    return get_proven_sequence(select_job_files((path.name for path in files), None).values())


@pytest.mark.parametrize("host_count", [1, 2, 4])
def test_every_crash_leaves_the_head_restorable(tmp_path, monkeypatch, host_count):
    recorder = record_history(tmp_path, monkeypatch, host_count)
    operations = {"create", "write", "fsync", "fsync_directory", "rename", "read", "delete"}
    assert {f"commit.{operation}" for operation in operations} <= recorder.point_names
    assert len(recorder.images) > 30 * host_count
    check_images(recorder, host_count)


@pytest.mark.parametrize("ignored_type", [stat.S_IFREG, stat.S_IFDIR])
def test_missing_fsync_is_detected(tmp_path, monkeypatch, ignored_type):
    recorder = record_history(tmp_path, monkeypatch, 1, ignored_type)
    with pytest.raises((CommitUnavailableError, AssertionError)):
        check_images(recorder, 1)


def test_job_continues_from_a_sample_of_crash_images(tmp_path, monkeypatch):
    recorder = record_history(tmp_path / "run", monkeypatch, 3)
    for index, ((_, head, _), files) in enumerate(list(recorder.images.items())[::25]):
        with CheckpointCluster(tmp_path / f"image-{index}", recorder.cluster.job) as cluster:
            for path, content in files.items():
                target = cluster.directory / path.relative_to(recorder.cluster.directory)
                target.parent.mkdir(parents=True, exist_ok=True)
                target.write_bytes(content)
            cluster.head, cluster.generation = head, recorder.cluster.generation
            cluster.committed_model = recorder.cluster.models.get(head, cluster.model)
            cluster.begin_generation(range(3))
            cluster.train()
            assert cluster.list_unreferenced_files() == []
