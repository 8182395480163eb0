"""A directory that had a loadable export keeps one, whatever interrupts its replacement."""

import errno
import itertools
import os
import shutil
import stat
import threading

import numpy as np
import pytest

from shardembed.export.inference.model import load_model
from shardembed.export.publishing import writer
from shardembed.export.publishing.rollback import restore_previous_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportError, InvalidExportError
from shardembed.export_format.inspection import verify_export
from tests.support.exports import (
    draw_model_values,
    publish_parts,
    write_host_parts,
    write_sharded_export,
)
from tests.support.jobs import create_job

TABLES = [{"name": "item", "num_embeddings": 20, "embedding_dim": 4}]
FAULT_POINTS = {
    f"export.{name}" for name in ("write", "fsync", "fsync_directory", "rename", "delete")
}


class Crash(BaseException):
    pass


class DiskModel:
    """Records what fsync made durable, to build the directories that a power loss can leave."""

    def __init__(self, directory):
        self.directory = directory
        self.contents = {}  # By name. A rename is followed through the inode.
        self.names_by_inode = {}
        for path in directory.iterdir():
            self.record_file(path)
        self.durable_entries = self.list_entries()

    def record_file(self, path):
        self.names_by_inode[path.stat().st_ino] = path.name
        self.contents[path.name] = path.read_bytes()

    def list_entries(self):
        """Return the durable contents of each current entry."""
        entries = {}
        for path in self.directory.iterdir():
            is_index = path.name == "model.json" or path.suffix == ".previous"
            name = self.names_by_inode.get(path.stat().st_ino) if is_index else path.name
            entries[path.name] = self.contents.get(name, b"")
        return entries

    def record_fsync(self, descriptor):
        status = os.fstat(descriptor)
        if not stat.S_ISDIR(status.st_mode):
            paths = self.directory.iterdir()
            self.record_file(next(path for path in paths if path.stat().st_ino == status.st_ino))
        elif status.st_ino == self.directory.stat().st_ino:
            self.durable_entries = self.list_entries()

    def iterate_outcomes(self):
        """Unsynced changes of the index and of the other entries persist independently."""
        versions = (self.durable_entries, self.list_entries())
        for index_version, file_version in itertools.product(versions, repeat=2):
            yield {name: data for name, data in file_version.items() if name != "model.json"} | {
                name: data for name, data in index_version.items() if name == "model.json"
            }


def read_digest(directory):
    """Return None if there is no export. A published but incomplete one raises."""
    if (directory / "model.json").exists():
        return verify_export(directory)["model_digest"]
    with pytest.raises(InvalidExportError, match="not a complete export"):
        load_model(directory)
    return None


def check_old_export_survives(directory, old_digest):
    if read_digest(directory) != old_digest:
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(os, "fsync", lambda descriptor: None)
            restore_previous_export(directory)
        assert read_digest(directory) == old_digest


def restore_files(directory, entries):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for name, content in entries.items():
        (directory / name).write_bytes(content)


@pytest.mark.parametrize("has_old_export", [False, True])
@pytest.mark.parametrize("error_type", [Crash, OSError])
def test_failure_at_every_fault_point(
    tmp_path, monkeypatch, fault_handlers, has_old_export, error_type
):
    job = create_job(tmp_path, tables=TABLES, export={"keep_count": 2})
    directory = tmp_path / "model"
    monkeypatch.setattr(writer, "WRITER_THREAD_COUNT", 1)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    directory.mkdir()
    old_digest, retained_file_count = None, 0
    if has_old_export:
        write_sharded_export(directory, job, 3)
        old_digest = write_sharded_export(directory, job, 1).get_digest()
        retained_file_count = verify_export(directory)["file_count"] + 2
    old_files = {path.name: path.read_bytes() for path in directory.iterdir()}
    values = draw_model_values(job, np.random.default_rng(2))
    reached_names = []

    def export_values():
        parts = write_host_parts(directory, values, np.random.default_rng(0), host_count=2)
        publish_parts(directory, values, parts)

    def fail(name, **context):
        reached_names.append(name)
        if len(reached_names) > fault_index:
            raise error_type(errno.ENOSPC, "No space left on device")

    for fault_index in itertools.count():
        restore_files(directory, old_files)
        disk = DiskModel(directory)
        monkeypatch.setattr(os, "fsync", disk.record_fsync)
        reached_names.clear()
        fault_handlers.append(fail)
        try:
            export_values()
        except (Crash, ExportError):
            allowed_digests = {old_digest, values.get_digest()}
        else:
            assert len(reached_names) == fault_index
            allowed_digests = {values.get_digest()}
        fault_handlers.clear()
        assert read_digest(directory) in allowed_digests
        for entries in disk.iterate_outcomes():
            restore_files(tmp_path / "recovered", entries)
            assert read_digest(tmp_path / "recovered") in allowed_digests, reached_names[-1]
            if has_old_export:
                check_old_export_survives(tmp_path / "recovered", old_digest)
        export_values()
        report = verify_export(directory)
        assert report["model_digest"] == values.get_digest()
        # The old export is retained, with a copy of its index.
        assert len(list(directory.iterdir())) == report["file_count"] + 1 + retained_file_count
        if has_old_export:
            check_old_export_survives(directory, old_digest)
        if len(allowed_digests) == 1:
            break
    assert set(reached_names) == FAULT_POINTS - (set() if has_old_export else {"export.delete"})


class Scheduler:
    """Runs one thread at a time, and switches at random at each file operation."""

    def __init__(self, rng, check_invariant):
        self.rng, self.check_invariant = rng, check_invariant
        self.main_semaphore = threading.Semaphore(0)
        self.semaphores = {}

    def yield_control(self, *arguments, **context):
        if semaphore := self.semaphores.get(threading.current_thread()):
            self.main_semaphore.release()
            semaphore.acquire()

    def run_task(self, function):
        self.semaphores[threading.current_thread()].acquire()
        try:
            function()
        finally:
            del self.semaphores[threading.current_thread()]
            self.main_semaphore.release()

    def run_all(self, functions):
        for function in functions:
            thread = threading.Thread(target=self.run_task, args=(function,), daemon=True)
            self.semaphores[thread] = threading.Semaphore(0)
            thread.start()
        choice = 0
        while self.semaphores:
            if self.rng.random() < 0.25:
                choice = self.rng.integers(len(functions))
            list(self.semaphores.values())[choice % len(self.semaphores)].release()
            self.main_semaphore.acquire()
            self.check_invariant()


def test_concurrent_publishers_never_break_the_export(tmp_path, monkeypatch, fault_handlers):
    """A paused coordinator can continue its publication during that of its successor."""
    job, directory = create_job(tmp_path, tables=TABLES), tmp_path / "model"
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    values, rng = write_sharded_export(directory, job), np.random.default_rng(0)
    export = ExportDirectory(directory)
    scheduler = Scheduler(rng, lambda: export.check_file_sizes(export.read_index().get_files()))
    fault_handlers.append(scheduler.yield_control)
    list_files = ExportDirectory.list_files
    monkeypatch.setattr(
        ExportDirectory, "list_files", lambda self: scheduler.yield_control() or list_files(self)
    )
    outcomes = []

    def create_publisher():
        parts = write_host_parts(directory, values, rng, host_count=1)

        def publish():
            try:
                publish_parts(directory, values, parts)
                outcomes.append("published")
            except ExportError:
                outcomes.append("superseded")

        return publish

    for _ in range(100):
        first, second = create_publisher(), create_publisher()
        scheduler.run_all([first, second, first])
    assert len(outcomes) == 300 and set(outcomes) == {"published", "superseded"}
    assert read_digest(directory) == values.get_digest()


def test_replacement_keeps_foreign_files_and_loaded_models(tmp_path):
    job, directory = create_job(tmp_path, tables=TABLES), tmp_path / "model"
    old_values = write_sharded_export(directory, job, seed=1)
    old_model = load_model(directory)
    foreign_paths = [directory / "notes.txt", directory / "export-mine.safetensors"]
    for path in foreign_paths:
        path.write_text("keep")
    new_values = write_sharded_export(directory, job, seed=2)
    assert all(path.exists() for path in foreign_paths)
    np.testing.assert_array_equal(old_model.read_rows("item", range(20)), old_values.weights[0])
    assert read_digest(directory) == new_values.get_digest()


def test_corruption_while_writing_is_detected(tmp_path, fault_handlers):
    def corrupt_header(name, file_name, **context):
        if name == "export.fsync":
            with open(tmp_path / "model" / file_name, "r+b") as file:
                file.write(b"corrupt")

    fault_handlers.append(corrupt_header)
    table = {"name": "item", "num_embeddings": 5000, "embedding_dim": 32}
    with pytest.raises(ExportError, match="is corrupt"):
        write_sharded_export(tmp_path / "model", create_job(tmp_path, tables=[table]))
    assert read_digest(tmp_path / "model") is None
