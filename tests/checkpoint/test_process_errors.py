"""A process that lacks descriptors or memory learns nothing about a stored file."""

import contextlib
import errno
import os
import resource

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.files import publish_payload
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy import maintenance
from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, PieceCopy
from shardembed.errors import PeerError, RecoverableError
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.inspection import has_model
from tests.support.checkpoints import inject_faults

ERROR_NUMBERS = [errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EINTR, errno.EAGAIN]


def fail_reads(error_number, suffix=""):
    def raise_error(name, path=None, **context):
        if name == "commit.read" and path.name.endswith(suffix):
            raise OSError(error_number, os.strerror(error_number))

    return inject_faults(raise_error)


@contextlib.contextmanager
def exhaust_descriptors():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.fixture
def checkpointers(cluster, monkeypatch):
    monkeypatch.setattr(maintenance, "POLL_SECONDS", 600)
    monkeypatch.setattr(maintenance, "UNREADABLE_TIMEOUT_SECONDS", 0)
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    return [member.checkpointer for member in cluster.members]


def get_piece(cluster, host):
    path = cluster.list_files("*-h[0-9]-*", host)[0]
    address = cluster.members[host].checkpointer.locations.address
    return PieceCopy(path.name, path.stat().st_size, address)


def test_descriptor_limit_marks_no_piece_as_corrupt(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "POLL_SECONDS", 600)
    monkeypatch.setattr(maintenance, "UNREADABLE_TIMEOUT_SECONDS", 0)
    directory = CommitDirectory(tmp_path)
    publish_payload(directory, "piece", b"rows")
    with contextlib.closing(maintenance.FileMaintainer(directory)) as maintainer:
        maintainer.set_referenced_files(directory.list_files(), True)
        with exhaust_descriptors():
            maintainer.verify_files()
            with pytest.raises(OSError, match="Too many open files"):
                directory.probe_file("piece")
        assert not maintainer.corrupt_files and not maintainer.is_disk_unreadable
        assert maintainer.list_unverified_files() == {"piece"}
        with fail_reads(errno.EIO):
            maintainer.verify_files()
        assert maintainer.corrupt_files == {"piece"}
        maintainer.verify_files()
        assert not maintainer.list_unverified_files()


def test_failed_reads_mark_no_piece_as_corrupt(cluster, checkpointers):
    with open_commit([str(cluster.directory)]) as commit:
        file = commit.files[-1]
    addresses = [each.locations.address for each in checkpointers]
    file = replace(file, pieces=tuple(piece.move_to(addresses) for piece in file.pieces))
    for error_number in ERROR_NUMBERS:
        with fail_reads(error_number):
            checkpointers[0].maintainer.verify_files()
            with pytest.raises(CommitUnavailableError):
                checkpointers[0].files.create_reader().read_valid_range(file, 0, 1, bool)
        assert not checkpointers[0].maintainer.corrupt_files


@pytest.mark.parametrize("operation", ["check", "remote copy", "local copy"])
def test_failed_request_reports_no_unreadable_piece(cluster, checkpointers, operation):
    piece = get_piece(cluster, int(operation == "remote copy"))
    copies, checks = ([], [piece]) if operation == "check" else ([piece], [])
    for error_number in ERROR_NUMBERS:
        with fail_reads(error_number):
            request = CopyRequest(copies, [], None, 0, checks)
            result = checkpointers[0].piece_copier.handle_request(request)
        assert result.error_message or result.source_errors
        assert not result.unreadable_copies and not checkpointers[0].maintainer.corrupt_files


def test_failed_remote_verification_is_repeated(cluster, checkpointers):
    piece = get_piece(cluster, 1)
    store = checkpointers[0].locations.get_store(piece.source_address)
    with fail_reads(errno.EMFILE), pytest.raises(PeerError, match="Too many open files"):
        store.verify_file(piece.name, piece.size)
    store.verify_file(piece.name, piece.size)


def test_verify_reports_no_damage(cluster, checkpointers):
    with open_commit([str(cluster.directory)]) as commit:
        for error_number in ERROR_NUMBERS:
            with fail_reads(error_number, ".parity"), pytest.raises(RecoverableError):
                verify_commit(commit)


def test_unread_export_does_not_count_as_absent(tmp_path, monkeypatch):
    def raise_error(*arguments):
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    monkeypatch.setattr(ExportDirectory, "read_index", raise_error)
    with pytest.raises(OSError, match="Cannot allocate memory"):
        has_model(tmp_path, "digest")
