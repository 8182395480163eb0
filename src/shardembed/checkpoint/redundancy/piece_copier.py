"""Copies pieces from other hosts into this host's directory, under their own names.

Readers locate pieces by name, so such a copy counts without a new manifest. A lost stripe is
rebuilt under its name too. See journal/design/piece-repair.md.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Collection
from concurrent.futures import wait

from msgspec import Struct

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import BLOCK_BYTES, Bytes, FileStore, verify_file
from shardembed.checkpoint.format.names import HEAD_LABEL, parse_file_name
from shardembed.checkpoint.format.records import CommitHead, Count, StoredFile
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.checkpoint.redundancy.maintenance import FileMaintainer
from shardembed.checkpoint.redundancy.piece_download import PieceDownload
from shardembed.checkpoint.redundancy.rebuild import rebuild_piece
from shardembed.checkpoint.redundancy.remote import READ_TIMEOUT_SECONDS
from shardembed.checkpoint.redundancy.retention import delete_files, select_job_files, write_head
from shardembed.checkpoint.redundancy.stripes import get_piece_size
from shardembed.errors import PeerError, RecoverableError
from shardembed.outages import is_process_error
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads, start_thread

COPY_METHOD = "checkpoint.copy"
INVENTORY_METHOD = "checkpoint.inventory"
# A piece is read, verified and written block by block, so it takes several to fill a link.
THREAD_COUNT = 8
# The further reads of a piece that has a large part of a request's bytes.
MAX_READ_AHEAD_COUNT = 3
# Each thread holds three large blocks.
REBUILD_THREAD_COUNT = 2
# A source that does not answer must fail its read first, so that the result names it.
STALL_SECONDS = READ_TIMEOUT_SECONDS + 5.0
# For how long a link may be idle before its slow copies are suspended.
MIN_IDLE_SECONDS = 1.0
MIN_RATE_FRACTION = 0.25
# For how long the unfinished pieces of an urgent request are kept for a later one.
RESUME_TIMEOUT_SECONDS = 30.0
POLL_SECONDS = 0.25


class PieceCopy(Struct, frozen=True):
    name: str
    size: Count
    source_address: str


class StripeRebuild(Struct, frozen=True):
    """Computes a stripe, or the full copy, from the pieces at the addresses in `file`."""

    file: StoredFile
    piece_index: Count

    def __post_init__(self) -> None:
        if not self.piece_index < len(self.file.pieces):
            raise ValueError(f"{self.file.name} has no stripe {self.piece_index}")

    def build_copy(self, address: str) -> PieceCopy:
        """Describe the stripe after it has been rebuilt at `address`."""
        index = self.piece_index
        return PieceCopy(self.file.pieces[index].name, get_piece_size(self.file, index), address)


class CopyRequest(Struct, frozen=True):
    copies: list[PieceCopy]
    rebuilds: list[StripeRebuild]
    # The commit that the pieces belong to. The receiver stores it too.
    head: CommitHead | None
    # The views of commits up to this one do not list the copies.
    sequence: Count
    # Pieces of the receiver, whose checksums it verifies.
    checks: list[PieceCopy] = []
    includes_leaving: bool = False  # Whether a receiver that is leaving accepts the request.
    # The predicted rate of `copies`, if they are urgent.
    expected_bytes_per_second: float = 0.0
    # The copies that have an untried substitute, and the time after which the others have one too.
    replaceable_names: frozenset[str] = frozenset()
    retry_seconds: float = math.inf
    abandoned_names: list[str] = []  # Of a commit that can no longer be stored. Deleted first.
    # Whether it bypasses the receiver's coordinator. Neither kind of request cancels the other.
    is_from_peer: bool = False

    def choose_read_ahead_count(self, copy: PieceCopy) -> int:
        """`RateMonitor` assumes that an urgent copy has one block in flight."""
        if self.expected_bytes_per_second or copy.size <= MAX_READ_AHEAD_COUNT * BLOCK_BYTES:
            return 0
        total_bytes = sum(each.size for each in self.copies)
        return min(THREAD_COUNT * copy.size // total_bytes, MAX_READ_AHEAD_COUNT)


class CopyResult(Struct, frozen=True):
    # The copies and checks whose source is missing or corrupt.
    unreadable_copies: list[PieceCopy] = []
    # By address, the error of each source that this host reaches on no route.
    source_errors: dict[str, str] = {}
    # Set if this host's disk has failed, or the copies have stalled.
    error_message: str | None = None
    is_leaving: bool = False  # Whether that is the cause of the error.
    is_canceled: bool = False  # Whether another request has replaced this one.
    # The running copies and their received bytes, if the request was suspended for its rate.
    slow_copies: tuple[tuple[PieceCopy, Count], ...] = ()


class RateMonitor:
    """Detects that a request receives less than MIN_RATE_FRACTION of its predicted rate."""

    def __init__(self, request: CopyRequest) -> None:
        self._request = request
        self._min_rate = MIN_RATE_FRACTION * request.expected_bytes_per_second
        self._max_lead_bytes = 0.0  # Ahead of `_min_rate`. Earlier fast copies hide no slow one.

    def is_suspension_due(
        self, running: Collection[PieceCopy], seconds: float, byte_count: int, margin_bytes: int = 0
    ) -> bool:
        """`byte_count` bytes, and up to `margin_bytes` more, have arrived within `seconds`."""
        lead_bytes = byte_count - seconds * self._min_rate
        self._max_lead_bytes = max(self._max_lead_bytes, lead_bytes)
        missed_bytes = self._max_lead_bytes - lead_bytes - margin_bytes
        is_due = seconds > self._request.retry_seconds
        return missed_bytes > MIN_IDLE_SECONDS * self._min_rate and any(
            is_due or copy.name in self._request.replaceable_names for copy in running
        )


class CopyProgress:
    """The bytes that one request has received."""

    def __init__(self, request: CopyRequest) -> None:
        self._monitor, self._start_time = RateMonitor(request), time.monotonic()
        self.running: set[PieceCopy] = set()
        # Each download, and the bytes that earlier requests have received for it.
        self.downloads: dict[PieceCopy, tuple[PieceDownload, int]] = {}

    def select_slow_copies(self) -> tuple[tuple[PieceCopy, int], ...]:
        """Return `CopyResult.slow_copies`."""
        downloads, seconds = self.downloads.copy(), time.monotonic() - self._start_time
        sizes = {
            c: downloads[c][0].byte_count if c in downloads else 0 for c in self.running.copy()
        }
        byte_count = sum(each.byte_count - earlier for each, earlier in downloads.values())
        # Each download may have received almost a block that it has not counted yet.
        margin_bytes = sum(min(copy.size - size, BLOCK_BYTES) for copy, size in sizes.items())
        is_due = self._monitor.is_suspension_due(sizes, seconds, byte_count, margin_bytes)
        return tuple(sizes.items()) if is_due else ()


class PieceCopier:
    """A request cancels the previous of its kind, and fails after STALL_SECONDS of no progress."""

    def __init__(
        self,
        job_tag: str,
        locations: Locations,
        maintainer: FileMaintainer,
        report_activity: Callable[[], object],
    ) -> None:
        self._job_tag = job_tag
        self._locations = locations
        self._maintainer = maintainer
        self._report_activity = report_activity
        self._cancellations = {False: Cancellation(), True: Cancellation()}  # By `is_from_peer`.
        self.peer_copy_time = -math.inf  # When a request of a peer was last seen running.
        self._downloads: dict[PieceCopy, PieceDownload] = {}
        self._download_lock = threading.Lock()
        self._activity_time = 0.0
        self._is_closed = False

    def close(self) -> None:
        """Refuse further copies, because this host is leaving."""
        self._is_closed = True
        for cancellation in self._cancellations.values():
            cancellation.cancel()

    def has_pieces(self) -> bool:
        """A directory that cannot be listed may have some."""
        try:
            names = select_job_files(self._locations.directory.list_files(), self._job_tag)
        except OSError:
            return True
        return any(name.label != HEAD_LABEL for name in names.values())

    def handle_request(self, request: CopyRequest) -> CopyResult:
        pieces = [piece for rebuild in request.rebuilds for piece in rebuild.file.pieces]
        copies = [*request.copies, *request.checks]
        names = [copy.name for copy in copies] + [piece.name for piece in pieces]
        for name in names + request.abandoned_names:
            if (parsed := parse_file_name(name)) is None or parsed.job_tag != self._job_tag:
                raise PeerError(f"{name!r} is not a commit file of this job")
        self._cancellations[request.is_from_peer].cancel()
        self._cancellations[request.is_from_peer] = cancellation = Cancellation()
        if self._is_closed and not request.includes_leaving:
            return CopyResult(
                error_message=f"{self._locations.address} is leaving", is_leaving=True
            )
        self._activity_time = time.monotonic()
        progress = CopyProgress(request)
        task = start_thread("piece-copy", self._copy_pieces, request, progress, cancellation)
        try:
            while wait([task], POLL_SECONDS).not_done:
                if request.is_from_peer:
                    self.peer_copy_time = time.monotonic()
                if slow_copies := progress.select_slow_copies():
                    cancellation.cancel()
                    return CopyResult(slow_copies=slow_copies)
                if time.monotonic() - self._activity_time > STALL_SECONDS:
                    raise PeerError(f"no byte was copied for {STALL_SECONDS:g} s")
            return task.result()
        except (OSError, RecoverableError) as error:
            if cancellation is not self._cancellations[request.is_from_peer]:
                return CopyResult(is_canceled=True)
            cancellation.cancel()
            return CopyResult(
                error_message=f"{self._locations.address}: {error}", is_leaving=self._is_closed
            )

    def _copy_pieces(
        self, request: CopyRequest, progress: CopyProgress, cancellation: Cancellation
    ) -> CopyResult:
        self._maintainer.retain_files(request.sequence)
        with contextlib.suppress(OSError):  # The copies may fit anyway.
            delete_files(self._locations.directory, request.abandoned_names, self._record_activity)
        map_in_threads(
            lambda rebuild: self._rebuild_stripe(rebuild, cancellation),
            request.rebuilds,
            REBUILD_THREAD_COUNT,
            cancellation,
        )
        result = CopyResult()
        sources: dict[str, FileStore] = {}

        def copy_piece(copy: PieceCopy) -> None:
            if (address := copy.source_address) in result.source_errors:
                return
            progress.running.add(copy)
            if address not in sources:
                sources[address] = self._locations.find_source(address)
                self._record_activity()
            download = self._start_download(copy, sources[address], request, cancellation)
            progress.downloads[copy] = download, download.byte_count
            try:
                if cancellation.get_result(download.result):
                    self._maintainer.clear_corruption(copy.name)
                else:
                    result.unreadable_copies.append(copy)
            except PeerError as error:
                result.source_errors[address] = f"{self._locations.address}: {address}: {error}"
                self._record_activity()
            progress.running.discard(copy)

        def check_piece(piece: PieceCopy) -> None:
            if not self._check_piece(piece, cancellation):
                result.unreadable_copies.append(piece)

        map_in_threads(copy_piece, request.copies, THREAD_COUNT, cancellation)
        map_in_threads(check_piece, request.checks, THREAD_COUNT, cancellation)
        if request.head:
            write_head(self._locations.directory, request.head)
        return result

    def _check_piece(self, piece: PieceCopy, cancellation: Cancellation) -> bool:
        """Return whether this host's `piece` is intact."""

        def count_block(_: Bytes) -> None:
            cancellation.raise_if_canceled()
            self._record_activity()

        try:
            verify_file(self._locations.directory, piece.name, piece.size, count_block)
        except (OSError, CorruptFileError) as error:
            if is_process_error(error):
                raise
            self._maintainer.report_corruption(piece.name)
            return False
        self._maintainer.clear_corruption(piece.name)
        return True

    def _start_download(
        self, copy: PieceCopy, source: FileStore, request: CopyRequest, cancellation: Cancellation
    ) -> PieceDownload:
        """Resume the download of an earlier request, if there is one."""
        with self._download_lock:
            cancellation.raise_if_canceled()
            self._downloads = {c: d for c, d in self._downloads.items() if not d.result.done()}
            if not (copy in self._downloads and self._downloads[copy].resume(cancellation)):
                self._downloads[copy] = PieceDownload(
                    copy.name,
                    copy.size,
                    source,
                    self._locations.directory,
                    cancellation,
                    RESUME_TIMEOUT_SECONDS if request.expected_bytes_per_second else 0,
                    self._record_activity,
                    request.choose_read_ahead_count(copy),
                )
            return self._downloads[copy]

    def _rebuild_stripe(self, rebuild: StripeRebuild, cancellation: Cancellation) -> None:
        def report_progress() -> None:
            cancellation.raise_if_canceled()
            self._record_activity()

        file, index, maintainer = rebuild.file, rebuild.piece_index, self._maintainer
        rebuild_piece(file, index, self._locations, maintainer.report_corruption, report_progress)
        maintainer.clear_corruption(file.pieces[index].name)

    def _record_activity(self) -> None:
        self._activity_time = time.monotonic()
        self._report_activity()
