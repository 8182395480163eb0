"""Copies pieces from other hosts into this host's directory, under their own names.

Readers locate pieces by name, so such a copy counts without a new manifest.
"""

import time
from concurrent.futures import wait

from msgspec import Struct

from shardembed.checkpoint.errors import CommitWriteError, CorruptFileError
from shardembed.checkpoint.files import Bytes, FileWriter, verify_file
from shardembed.checkpoint.format.names import HEAD_LABEL, parse_file_name
from shardembed.checkpoint.format.records import CommitHead, Count
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.checkpoint.redundancy.maintenance import FileMaintainer
from shardembed.checkpoint.redundancy.retention import select_job_files, write_head
from shardembed.errors import PeerError, RecoverableError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads, start_thread

# A piece is read, verified and written block by block, so it takes several to fill a link.
THREAD_COUNT = 8


class PieceCopy(Struct, frozen=True):
    name: str
    size: Count
    source_address: str


class CopyRequest(Struct, frozen=True):
    copies: list[PieceCopy]
    # The commit that the pieces belong to. The receiver stores it too.
    head: CommitHead | None
    # The views of commits up to this one do not list the copies.
    sequence: Count


class CopyResult(Struct, frozen=True):
    # The copies whose source is missing or corrupt.
    unreadable_copies: list[PieceCopy] = []
    # Set if this host's disk or one of its connections has failed.
    error_message: str | None = None


class PieceCopier:
    """A request cancels the previous one, and fails after `stall_seconds` without progress."""

    def __init__(
        self, job_tag: str, locations: Locations, maintainer: FileMaintainer, stall_seconds: float
    ) -> None:
        self._job_tag = job_tag
        self._locations = locations
        self._maintainer = maintainer
        self._stall_seconds = stall_seconds
        self._cancellation = Cancellation()
        self._activity_time = 0.0
        self._is_closed = False

    def close(self) -> None:
        """Refuse further copies, because this host is leaving."""
        self._is_closed = True
        self._cancellation.cancel()

    def has_pieces(self) -> bool:
        try:
            names = select_job_files(self._locations.directory.list_files(), self._job_tag)
        except OSError:
            return False
        return any(name.label != HEAD_LABEL for name in names.values())

    def handle_request(self, request: CopyRequest) -> CopyResult:
        for copy in request.copies:
            if (name := parse_file_name(copy.name)) is None or name.job_tag != self._job_tag:
                raise PeerError(f"{copy.name!r} is not a commit file of this job")
        self._cancellation.cancel()
        self._cancellation = cancellation = Cancellation()
        if self._is_closed:
            return CopyResult(error_message=f"{self._locations.address} is leaving")
        self._activity_time = time.monotonic()
        task = start_thread("piece-copy", self._copy_pieces, request, cancellation)
        try:
            while wait([task], self._stall_seconds / 4).not_done:
                if time.monotonic() - self._activity_time > self._stall_seconds:
                    raise PeerError(f"no byte was copied for {self._stall_seconds:g} s")
            return CopyResult(task.result())
        except (OSError, RecoverableError) as error:
            cancellation.cancel()
            return CopyResult(error_message=f"{self._locations.address}: {error}")

    def _copy_pieces(self, request: CopyRequest, cancellation: Cancellation) -> list[PieceCopy]:
        self._maintainer.retain_files(request.sequence)
        results = map_in_threads(
            lambda copy: self._copy_piece(copy, cancellation),
            request.copies,
            THREAD_COUNT,
            cancellation,
        )
        if request.head:
            write_head(self._locations.directory, request.head)
        return [
            copy for copy, is_intact in zip(request.copies, results, strict=True) if not is_intact
        ]

    def _copy_piece(self, copy: PieceCopy, cancellation: Cancellation) -> bool:
        """Return whether the source is intact. The name appears only with verified contents."""
        source = self._locations.get_store(copy.source_address)

        def write_contents(file: FileWriter) -> None:
            def append_block(block: Bytes) -> None:
                cancellation.raise_if_canceled()
                try:
                    file.append(block)
                except OSError as error:
                    raise CommitWriteError(f"cannot write {copy.name}: {error}") from error
                self._activity_time = time.monotonic()

            try:
                append_block(verify_file(source, copy.name, copy.size, append_block))
            except OSError as error:
                raise CorruptFileError(str(error)) from error

        try:
            self._locations.directory.publish_contents(copy.name, write_contents)
        except CorruptFileError:
            return False
        return True
