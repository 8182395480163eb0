"""The full copy of a file that is also stored at `commit.url`, and which a commit can omit."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Self

import numpy as np

from shardembed.checkpoint.files import BLOCK_BYTES, Bytes, FileStore, FileWriter
from shardembed.checkpoint.redundancy.byte_queue import BoundedByteQueue
from shardembed.system.cancellation import Cancellation


class CachedCopy:
    """A `FileStore` of one file, and its writer. No write raises an error of the disk.

    One thread writes, and another reads each byte once, in order. After a failed write, the reader
    gets the earlier blocks from `store` and the others from a bounded queue, which slows the writer
    to the speed of the reader. `on_failure` is called before that write returns.

    Another host deletes a file whose write fails, so unless `is_local`, all blocks are queued.
    """

    def __init__(
        self,
        store: FileStore,
        is_local: bool,
        cancellation: Cancellation,
        on_failure: Callable[[], None],
    ) -> None:
        self.has_failed = False
        self._store = store
        self._is_local = is_local
        self._on_failure = on_failure
        self._file: FileWriter | None = None
        self._stored_bytes = 0
        self._queue = BoundedByteQueue(cancellation)

    def create_file(self, name: str) -> Self:
        with self._record_failure():
            self._file = self._store.create_file(name)
        return self

    def append(self, content: Bytes) -> None:
        if (file := self._file) and not self.has_failed:
            with self._record_failure():
                file.append(content)
        # A partial block, which ends the file, is written only by `finish`, and that can fail.
        if self.has_failed or not self._is_local or len(content) % BLOCK_BYTES:
            self._queue.put(content)
        else:
            self._stored_bytes += len(content)

    def finish(self) -> None:
        if (file := self._file) and not self.has_failed:
            with self._record_failure():
                file.finish()

    def discard(self) -> None:
        file, self._file = self._file, None
        if file:
            file.discard()

    def read_range(self, name: str, offset: int, byte_count: int) -> memoryview:
        if offset < self._stored_bytes:
            return self._store.read_range(name, offset, byte_count)
        if self.has_failed:
            self.discard()  # The state directory's other files need the space.
        parts = self._queue.take(byte_count)
        assert parts
        return (parts[0] if len(parts) == 1 else np.concatenate(parts)).data

    @contextmanager
    def _record_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError:
            self.has_failed = True
            self._on_failure()
