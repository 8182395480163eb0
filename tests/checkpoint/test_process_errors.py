"""A process that lacks descriptors or memory learns nothing about a stored file."""

import contextlib
import errno
import os
import resource
import socket
import threading

import pytest
from msgspec.structs import replace

from shardembed.checkpoint import reader
from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitUnavailableError, CommitWriteError
from shardembed.checkpoint.files import publish_payload
from shardembed.checkpoint.inspection import locate_head, verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy import maintenance
from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, PieceCopy
from shardembed.errors import InvalidInputError, PeerError, RecoverableError
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.inspection import has_model
from shardembed.outages import get_exit_status
from shardembed.transport.rpc import RpcClient
from tests.checkpoint.test_redundancy import check_two_host_tolerance, fail_disk
from tests.support.checkpoints import JOB_ID, CheckpointCluster, inject_faults

ERROR_NUMBERS = [errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EINTR, errno.EAGAIN]


def fail_reads(error_number, suffix=""):
    def raise_error(name, path=None, **context):
        if name == "commit.read" and str(path).endswith(suffix):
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


@pytest.mark.parametrize("error_number", [errno.EMFILE, errno.ENFILE])
def test_location_with_an_unread_head_is_not_skipped(cluster, error_number):
    """The skipped location has another run, with as many commits."""
    with CheckpointCluster(cluster.directory, seed=1) as other:
        other.begin_generation([9])
        other.train()
    cluster.begin_generation([0])
    cluster.train()
    (head_path,) = cluster.list_files("*head*", 9)
    with (
        fail_reads(error_number, str(head_path)),
        pytest.raises(InvalidInputError, match="cannot read a head") as error,
        open_commit([str(cluster.directory)]),
    ):
        pass
    assert get_exit_status(error.value) == 75


@pytest.mark.parametrize("operation", ["check_single_run", "locate_head", "pin"])
def test_reader_draws_no_conclusion_from_a_failed_call(cluster, checkpointers, operation):
    with open_commit([str(cluster.directory)]) as commit:
        stores, names = list(commit.stores.values()), cluster.list_files()
        point, function = {
            "check_single_run": ("read", lambda: reader.check_single_run(stores, commit.head)),
            "locate_head": ("read", lambda: locate_head(commit)),
            "pin": ("create", lambda: reader.CommitPin(stores, 0).close()),
        }[operation]
        with (
            fail_disk(1, f"commit.{point}", errno.EMFILE),
            pytest.raises((OSError, InvalidInputError), match="injected"),
        ):
            function()
        assert cluster.list_files() == names


def test_unlisted_location_is_not_replaced_by_its_subdirectory(tmp_path, monkeypatch):
    def raise_error(*arguments):
        raise OSError(errno.EMFILE, "Too many open files")

    (tmp_path / "other-job" / "commits").mkdir(parents=True)
    monkeypatch.setattr(CommitDirectory, "list_files", raise_error)
    with pytest.raises(OSError, match="Too many open files"):
        reader.find_stores(tmp_path)


def test_pin_outlasts_a_failed_renewal(tmp_path, monkeypatch):
    attempts = threading.Semaphore(0)

    def fail_renewal(name, **context):
        if name == "commit.create" and threading.current_thread().name == "commit-pin":
            attempts.release()
            raise OSError(errno.EMFILE, "injected")

    monkeypatch.setattr(reader, "PIN_SECONDS", 0.03)
    publish_payload(directory := CommitDirectory(tmp_path), "piece", b"rows")
    with inject_faults(fail_renewal), contextlib.closing(reader.CommitPin([directory], 0)):
        assert attempts.acquire(timeout=60) and attempts.acquire(timeout=60)
        assert len(list(tmp_path.glob("pin-*"))) == 1


def list_piece_addresses(cluster, host_index):
    return [piece.address for piece in cluster.host_commits[host_index].segment.file.pieces]


@pytest.mark.parametrize(("error_number", "is_excluded"), [(errno.EMFILE, 0), (errno.EIO, 1)])
def test_failed_stripe_excludes_only_a_failed_disk(cluster, error_number, is_excluded):
    cluster.begin_generation(range(4))
    address = cluster.members[2].server.address
    with fail_disk(2, "commit.create", error_number, "*-h0-*"):
        cluster.train()
    assert address not in list_piece_addresses(cluster, 0)
    check_two_host_tolerance(cluster, range(4))
    cluster.train()
    assert (address not in list_piece_addresses(cluster, 0)) == is_excluded


@pytest.mark.parametrize("pattern", ["*-h0-*.full", "*-h0-*"])
def test_failed_commit_excludes_no_disk(cluster, pattern):
    """The full copy has failed, or so many stripes that no disk is left for them."""
    cluster.begin_generation(range(4))
    with contextlib.ExitStack() as stack, pytest.raises(CommitWriteError, match="injected"):
        for number in [0] if pattern.endswith("full") else [1, 2]:
            stack.enter_context(fail_disk(number, "commit.create", errno.EMFILE, pattern))
        cluster.train()
    cluster.begin_generation(range(4))
    cluster.train()
    addresses = list_piece_addresses(cluster, 0)
    assert len(addresses) == 4 and addresses[0] == cluster.members[0].server.address


def test_failed_creation_of_a_socket_is_no_broken_link(checkpointers, monkeypatch):
    def raise_error(*arguments):
        raise OSError(errno.EMFILE, "Too many open files")

    locations = checkpointers[0].locations
    with contextlib.closing(RpcClient(JOB_ID, None)) as locations.router:
        monkeypatch.setattr(socket, "create_connection", raise_error)
        assert not locations.is_link_broken(checkpointers[1].locations.address)
