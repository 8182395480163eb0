"""`commit.url` for a caller that can do without it, and must not block on it."""

import errno
from collections.abc import Callable
from concurrent.futures import wait
from typing import TypeVar

from shardembed.checkpoint.files import FileWriter, ManagedFileStore
from shardembed.system.threads import start_thread

Result = TypeVar("Result")


class OptionalStore:
    """A read-only `ManagedFileStore` that lists no file once `store` has failed.

    A failure is a listing that raises OSError, or any call that exceeds `timeout` seconds.
    """

    def __init__(self, store: ManagedFileStore, timeout: float) -> None:
        self.location = store.location
        self.error: OSError | None = None
        self._store = store
        self._timeout = timeout

    def list_files(self) -> dict[str, int]:
        try:
            return self._call_store(self._store.list_files)
        except OSError as error:
            self.error = error
            return {}

    def read_range(self, name: str, offset: int, byte_count: int) -> memoryview:
        return self._call_store(lambda: self._store.read_range(name, offset, byte_count))

    def get_modification_time(self, name: str) -> float | None:
        return self._call_store(lambda: self._store.get_modification_time(name))

    def create_file(self, name: str) -> FileWriter:
        raise NotImplementedError

    def publish_file(self, name: str, content: bytes) -> None:
        raise NotImplementedError

    def delete_file(self, name: str) -> None:
        raise NotImplementedError

    def _call_store(self, function: Callable[[], Result]) -> Result:
        if self.error is None:
            task = start_thread("commit-url", function)
            if wait([task], self._timeout).done:
                return task.result()
            message = f"no reply from commit.url for {self._timeout:g} s"
            self.error = TimeoutError(errno.ETIMEDOUT, message)
        raise self.error
