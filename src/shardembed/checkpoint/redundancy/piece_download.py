"""The copy of one piece, which a later request can resume. See journal/design/replication.md."""

import threading
from collections.abc import Callable

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitWriteError, CorruptFileError
from shardembed.checkpoint.files import Bytes, FileStore, FileWriter, verify_file
from shardembed.outages import is_process_error
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


class PieceDownload:
    """Runs in its own thread. `result` is whether the source's piece was intact.

    Once its requests are canceled, it waits `resume_timeout` seconds for `resume`, and then deletes
    its temporary file. The piece's name appears only with verified contents.
    """

    def __init__(
        self,
        name: str,
        size: int,
        source: FileStore,
        directory: CommitDirectory,
        cancellation: Cancellation,
        resume_timeout: float,
        report_activity: Callable[[], object],
        read_ahead_count: int,
    ) -> None:
        self.byte_count = 0
        self._name, self._size, self._source = name, size, source
        self._cancellations, self._resume_timeout = [cancellation], resume_timeout
        self._report_activity, self._read_ahead_count = report_activity, read_ahead_count
        self._condition, self._has_expired = threading.Condition(), False
        self.result = start_thread("piece-download", self._copy_piece, directory)

    def resume(self, cancellation: Cancellation) -> bool:
        """Continue for the request of `cancellation`. Return False if the download has ended."""
        with self._condition:
            if self._has_expired or self.result.done():
                return False
            self._cancellations = [*self._list_requests(), cancellation]
            self._condition.notify()
            return True

    def _list_requests(self) -> list[Cancellation]:
        return [each for each in self._cancellations if not each.canceled.is_set()]

    def _wait_for_request(self) -> None:
        with self._condition:
            if not self._condition.wait_for(self._list_requests, self._resume_timeout):
                self._has_expired = True
                self._cancellations[-1].raise_if_canceled()

    def _copy_piece(self, directory: CommitDirectory) -> bool:
        try:
            directory.publish_contents(self._name, self._write_contents)
        except CorruptFileError:
            return False
        return True

    def _write_contents(self, file: FileWriter) -> None:
        def append_block(block: Bytes) -> None:
            self._wait_for_request()
            try:
                file.append(block)
            except OSError as error:
                raise CommitWriteError(f"cannot write {self._name}: {error}") from error
            self.byte_count += len(block)
            self._report_activity()

        piece = self._source, self._name, self._size
        try:
            append_block(verify_file(*piece, append_block, self._read_ahead_count))
        except OSError as error:
            if is_process_error(error):
                raise
            raise CorruptFileError(str(error)) from error
