"""Commit files on other hosts: the RPC methods of a storage host, and their client."""

import contextlib
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Literal

from msgspec import Struct

from shardembed.checkpoint.directory import CommitDirectory, DurableFile
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import BLOCK_BYTES, STORE_ERRORS, ByteRange, Bytes, verify_file
from shardembed.checkpoint.format.names import parse_file_name
from shardembed.checkpoint.format.records import Count
from shardembed.checkpoint.redundancy.stripes import MAX_TRANSFER_BYTES
from shardembed.errors import PeerError
from shardembed.outages import find_process_error_number
from shardembed.system.threads import start_thread
from shardembed.transport.methods import (
    call_bulk_method,
)
from shardembed.transport.rpc import Caller

FILE_METHOD = "checkpoint.file"
# The cluster detects a hung member sooner, and aborts the generation. A slow disk is no failure.
WRITE_TIMEOUT_SECONDS = 120
READ_TIMEOUT_SECONDS = 20
# For the first attempt of a restore, which can use other pieces instead.
FAST_READ_TIMEOUT_SECONDS = 2
# With more incoming files, the others use the link while one is written, without a second thread.
MAX_WRITE_BEHIND_FILE_COUNT = 7


class FileRequest(Struct, frozen=True, array_like=True):
    operation: Literal["append", "finish", "discard", "read", "verify", "ping"]
    name: str
    offset: Count = 0
    byte_count: Count = 0
    # If set, a read returns the concatenation of these, which has `byte_count` bytes.
    ranges: tuple[tuple[Count, Count], ...] = ()


class DiskResult(Struct, frozen=True):
    """The reply of every checkpoint method. An error of the disk is no failure of the call."""

    error_message: str | None = None
    process_error_number: int | None = None  # Set if a write failed, but not because of the disk.


class IncomingFile:
    """Writes a block while the next one arrives, so that the link does not wait for the disk.

    The error of a write is raised by every later call. Only `wait_for_write` needs no `lock`.
    """

    def __init__(self, file: DurableFile) -> None:
        self.byte_count = 0
        self.lock = threading.Lock()
        self._file = file
        self._write: Future[None] | None = None

    def wait_for_write(self) -> None:
        if self._write:
            self._write.result()

    def append(self, content: memoryview, may_return_early: bool) -> None:
        self.wait_for_write()
        if len(content) < BLOCK_BYTES or not may_return_early:
            self._file.append(content)
        else:
            self._write = start_thread("commit-receive", self._file.append, content)
        self.byte_count += len(content)

    def finish(self) -> None:
        self.wait_for_write()
        self._file.finish()

    def discard(self) -> None:
        if self._write:
            self._write.exception()  # Waits, since the descriptor is in use.
        self._file.discard()


class FileService:
    """Serves this host's files, and stores the pieces of other hosts."""

    def __init__(
        self, directory: CommitDirectory, job_tag: str, report_activity: Callable[[], object]
    ) -> None:
        self._directory = directory
        self._job_tag = job_tag
        self._report_activity = report_activity
        self._lock = threading.Lock()
        self._generation = -1
        self._incoming: dict[str, IncomingFile] = {}
        # By name. Every member of a generation may ask for the same piece.
        self._verifications: dict[str, Future[bytes]] = {}

    def set_generation(self, generation: int) -> None:
        """Accept writes of `generation` only, and discard the unfinished files of others."""
        with self._lock:
            self._generation, self._verifications = generation, {}
            names = list(self._incoming)
        for name in names:
            self._discard_file(name)

    def handle_request(self, request: FileRequest, payload: memoryview) -> tuple[DiskResult, Bytes]:
        if request.operation == "ping":
            return DiskResult(), b""
        name = parse_file_name(request.name)
        ranges = request.ranges or ((request.offset, request.byte_count),)
        is_too_large = request.operation != "verify" and (
            sum(byte_count for _, byte_count in ranges) > MAX_TRANSFER_BYTES
        )
        if name is None or name.job_tag != self._job_tag or is_too_large:
            raise PeerError(f"invalid file request: {request}")
        content: Bytes = b""
        try:
            if request.operation == "read":
                if incoming := self._incoming.get(request.name):  # Its writer reads it back.
                    incoming.wait_for_write()
                content = self._directory.read_ranges(request.name, ranges)
            elif request.operation == "verify":
                self._verify_file(request.name, request.byte_count)
            elif request.operation == "discard":
                self._discard_file(request.name)
            else:
                self._write_file(request, name.generation, payload)
        except (OSError, CorruptFileError) as error:
            error_number = find_process_error_number(error)
            if request.operation in ("read", "verify") and error_number:
                with self._lock:
                    self._verifications.pop(request.name, None)
                # The caller takes a `DiskResult` as evidence that the piece is corrupt.
                raise PeerError(f"cannot read {request.name}: {error}") from error
            return DiskResult(str(error) or repr(error), error_number), b""
        self._report_activity()
        return DiskResult(), content

    def _verify_file(self, name: str, size: int) -> None:
        arguments = self._directory, name, size, lambda _: self._report_activity()
        with self._lock:
            if name not in self._verifications:
                self._verifications[name] = start_thread("commit-check", verify_file, *arguments)
            verification = self._verifications[name]
        verification.result()

    def _write_file(self, request: FileRequest, generation: int, payload: memoryview) -> None:
        with self._lock:
            if generation != self._generation:
                raise PeerError(f"{request.name} is not of the generation {self._generation}")
            incoming = self._incoming.get(request.name)
        if incoming is None and request.offset == 0:
            incoming = IncomingFile(self._directory.create_file(request.name))
            with self._lock:
                self._incoming[request.name] = incoming
        if incoming is None:
            raise PeerError(f"{request.name} is not open")
        try:
            with incoming.lock:
                if self._incoming.get(request.name) is not incoming:
                    raise PeerError(f"{request.name} was discarded")
                if request.offset != incoming.byte_count:
                    raise PeerError(f"{request.name} has {incoming.byte_count} bytes: {request}")
                incoming.append(payload, len(self._incoming) <= MAX_WRITE_BEHIND_FILE_COUNT)
                if request.operation == "finish":
                    incoming.finish()
                    with self._lock:
                        self._incoming.pop(request.name, None)
        except OSError:
            self._discard_file(request.name)
            raise

    def _discard_file(self, name: str) -> None:
        with self._lock:
            incoming = self._incoming.pop(name, None)
        if incoming:
            with incoming.lock:
                incoming.discard()


class RemoteDirectory:
    """A `FileStore`. It raises OSError for the remote disk, and PeerError for the network."""

    def __init__(self, client: Caller, address: str, read_timeout: float) -> None:
        self._client = client
        self._read_timeout = read_timeout
        self._address = address

    def create_file(self, name: str) -> "RemoteFile":
        return RemoteFile(self, name)

    def read_range(self, name: str, offset: int, byte_count: int) -> memoryview:
        return self.read_ranges(name, [(offset, byte_count)])

    def read_ranges(self, name: str, ranges: Sequence[ByteRange]) -> memoryview:
        """Return the concatenation of `ranges`."""
        byte_count = sum(count for _, count in ranges)
        content = self.send_request(FileRequest("read", name, 0, byte_count, tuple(ranges)))
        if len(content) != byte_count:
            raise PeerError(f"{self._address} sent {len(content)} of {byte_count} bytes of {name}")
        return content

    def verify_file(self, name: str, size: int) -> None:
        """Let the other host compare its file with the checksum in the trailer."""
        self.send_request(FileRequest("verify", name, 0, size))

    def is_reachable(self) -> bool:
        try:
            self.send_request(FileRequest("ping", ""))
        except PeerError:
            return False
        return True

    def send_request(self, request: FileRequest, payload: Bytes = b"") -> memoryview:
        is_read = request.operation in ("read", "ping")
        timeout = self._read_timeout if is_read else WRITE_TIMEOUT_SECONDS
        result, content = call_bulk_method(
            self._client, self._address, FILE_METHOD, request, payload, DiskResult, timeout
        )
        if result.error_message:
            number = result.process_error_number
            cause = OSError(number, os.strerror(number)) if number else None
            raise OSError(f"{self._address}: {result.error_message}") from cause
        return content


class RemoteFile:
    def __init__(self, directory: RemoteDirectory, name: str) -> None:
        self._directory = directory
        self._name = name
        self._byte_count = 0

    def append(self, content: Bytes) -> None:
        for start in range(0, len(content), MAX_TRANSFER_BYTES):
            block = memoryview(content)[start : start + MAX_TRANSFER_BYTES]
            self._directory.send_request(FileRequest("append", self._name, self._byte_count), block)
            self._byte_count += len(block)

    def finish(self) -> None:
        self._directory.send_request(FileRequest("finish", self._name, self._byte_count))

    def discard(self) -> None:
        with contextlib.suppress(*STORE_ERRORS):
            self._directory.send_request(FileRequest("discard", self._name))
