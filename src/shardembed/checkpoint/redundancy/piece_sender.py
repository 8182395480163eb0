"""Writes one piece of a file in its own thread, and attributes errors to a disk or a link."""

import contextlib
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from shardembed.checkpoint.errors import CommitWriteError, CorruptFileError
from shardembed.checkpoint.files import Bytes, FileStore, PieceWriter
from shardembed.checkpoint.format.records import Piece
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.errors import PeerError
from shardembed.system.cancellation import Cancellation
from shardembed.transport.rpc import UnreachableError

# Per piece, so that producing, sending and writing overlap.
MAX_PENDING_BLOCK_COUNT = 2
LINK_CHECK_SECONDS = 2.0
# An operation is stalled after that time and this multiple of the slowest that has ended.
STALL_FACTOR = 2


class DiskError(CommitWriteError):
    def __init__(self, address: str, name: str, error: Exception) -> None:
        super().__init__(f"cannot write the commit file {name} at {address}: {error}")
        self.address: str = address


class LinkError(PeerError):
    """A call to `address` has failed. Unless `is_link_broken`, a new connection may work."""

    def __init__(self, message: str, address: str, is_link_broken: bool) -> None:
        super().__init__(message)
        self.address, self.is_link_broken = address, is_link_broken


@contextlib.contextmanager
def attribute_disk_errors(piece: Piece) -> Iterator[None]:
    try:
        yield
    except (OSError, CorruptFileError) as error:
        raise DiskError(piece.address, piece.name, error) from error


class PieceSender:
    """Writes one piece in its own thread. As a context manager, it discards the piece on error."""

    def __init__(
        self,
        store: FileStore,
        piece: Piece,
        cancellation: Cancellation,
        locations: Locations | None = None,
        on_failure: Callable[[], None] = lambda: None,
    ) -> None:
        self._piece, self.address = piece, piece.address
        self._locations = locations  # Those of a `store` that may be another host's.
        self._on_failure = on_failure
        self._cancellation = cancellation
        self._executor = ThreadPoolExecutor(1, "commit-send")
        self._pending: deque[Future[None]] = deque()
        self._has_stopped = False
        self._start_time = math.inf  # Of the running operation.
        self.operation_seconds = 0.0  # Of the latest one that has ended.
        with attribute_disk_errors(piece):
            self.writer = PieceWriter(store, piece.name)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type | None, *details: object) -> None:
        if error_type or self._has_stopped:
            self._has_stopped = True
            self._executor.submit(self.writer.discard)
        self._executor.shutdown(wait=False)

    @property
    def pending_count(self) -> int:
        return len(self._pending)

    def append(self, content: Bytes) -> None:
        self.begin_append(content)
        self.wait(MAX_PENDING_BLOCK_COUNT)

    def begin_append(self, content: Bytes, on_written: Callable[[], object] = bool) -> None:
        """`on_written` runs in the sender's thread, when `content` may be overwritten."""

        def append_content() -> None:
            self.writer.append(content)
            on_written()

        self._submit_operation(append_content)

    def begin_finish(self) -> None:
        self._submit_operation(self.writer.finish)

    def wait(self, max_pending_count: int = 0) -> None:
        while len(self._pending) > max_pending_count:
            self.wait_for_operation()

    def check_operations(self, usual_seconds: float) -> None:
        """Raise the error of an operation that has ended. Wait only for one that is stalled.

        On a slow link, every operation can take LINK_CHECK_SECONDS.
        """
        min_time = time.monotonic() - LINK_CHECK_SECONDS - STALL_FACTOR * usual_seconds
        while self._pending and (self._pending[0].done() or self._start_time < min_time):
            self.wait_for_operation(is_stalled=True)

    def wait_for_operation(
        self, is_unneeded: Callable[[], bool] = bool, is_stalled: bool = False
    ) -> None:
        """Return when the oldest operation has ended, or `is_unneeded` is true after a `notify`.

        No step may use this link, and then nothing else would notice that it is broken.
        """
        operation = self._pending[0]
        if self._locations is None or (operation.done() and not operation.exception()):
            self._cancellation.wait_until(operation.done)
            return self._pending.popleft().result()
        timeout = 0.0 if is_stalled else LINK_CHECK_SECONDS
        with self._locations.track_write(self.address):
            while True:
                self._cancellation.wait_until(lambda: operation.done() or is_unneeded(), timeout)
                error = operation.exception() if (is_done := operation.done()) else None
                if not is_done and is_unneeded():
                    return None
                is_suspect = not is_done or isinstance(error, PeerError)
                if is_suspect and self._locations.is_link_broken(self.address):
                    raise LinkError(f"the link to {self.address} is broken", self.address, True)
                if isinstance(error, UnreachableError):
                    raise LinkError(str(error), self.address, False) from error
                if is_done:
                    return self._pending.popleft().result()
                timeout = LINK_CHECK_SECONDS

    def _submit_operation(self, function: Callable[[], None]) -> None:
        def run() -> None:
            if not self._has_stopped:
                self._start_time = time.monotonic()
                try:
                    with attribute_disk_errors(self._piece):
                        function()
                except BaseException:
                    self._has_stopped = True
                    self._on_failure()
                    raise
                self.operation_seconds = time.monotonic() - self._start_time
                self._start_time = math.inf

        self._pending.append(operation := self._executor.submit(run))
        operation.add_done_callback(lambda _: self._cancellation.notify())
