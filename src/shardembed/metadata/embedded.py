"""The metadata store of a cluster on one machine: an SQLite file that all agents open."""

import marshal
import os
import socket
import sqlite3
import subprocess
import sys
import threading
import time
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from shardembed.errors import ShardembedError
from shardembed.metadata import sqlite_process
from shardembed.metadata.sqlite_lock import kill_lock_holder
from shardembed.metadata.store import (
    Entry,
    LeaseExpiredError,
    MetadataUnavailableError,
    check_transaction,
)

POLL_SECONDS = 0.02
BUSY_RETRY_SECONDS = 0.005


class EmbeddedStore:
    """A MetadataStore. Its transactions run in a separate process: see `sqlite_process`."""

    def __init__(self, path: str | os.PathLike[str], timeout: float = 30.0) -> None:
        self._path = Path(path).absolute()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._timeout = timeout
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._is_closed = False

    def get(self, key: str) -> Entry | None:
        row = self._call_database("get", key)
        return Entry(*row) if row else None

    def list_prefix(self, prefix: str) -> dict[str, Entry]:
        return {key: Entry(*row) for key, *row in self._call_database("list_prefix", prefix)}

    def get_revision(self) -> int:
        return self._call_database("get_revision")

    def get_term(self) -> int:
        return 0

    def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        deletes: Collection[str] = (),
        lease: int | None = None,
    ) -> bool:
        check_transaction(comparisons, puts, deletes)
        result = self._call_database("transact", dict(comparisons), dict(puts), [*deletes], lease)
        if result is None:
            raise LeaseExpiredError(f"lease {lease} has expired")
        return result

    def grant_lease(self, seconds: float) -> int:
        return self._call_database("grant_lease", seconds)

    def renew_lease(self, lease: int) -> float:
        return self._call_database("renew_lease", lease)

    def revoke_lease(self, lease: int) -> None:
        self._call_database("revoke_lease", lease)

    def wait_for_change(self, prefix: str, revision: int, timeout: float) -> bool:
        deadline = time.monotonic() + timeout
        while not self._call_database("has_changed", prefix, revision):
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                return False
            time.sleep(min(POLL_SECONDS, remaining_seconds))
        return True

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._disconnect_process()

    def _call_database(self, method: str, *arguments: Any) -> Any:
        deadline = time.monotonic() + self._timeout
        while True:
            error, result = self._send_request(marshal.dumps((method, arguments)))
            if error is None:
                return result
            code, message = error
            if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CANTOPEN):
                raise ShardembedError(f"cannot read the metadata file {self._path}: {message}")
            # SQLite does not wait for the lock while concurrent clients create the database.
            if code != sqlite3.SQLITE_BUSY or time.monotonic() > deadline:
                if code == sqlite3.SQLITE_BUSY:  # Freezing a cgroup also stops its SQLite process.
                    kill_lock_holder(self._path)
                raise MetadataUnavailableError(f"metadata file {self._path}: {message}")
            time.sleep(BUSY_RETRY_SECONDS)

    def _send_request(self, request: bytes) -> Any:
        with self._lock:
            if self._is_closed:
                raise MetadataUnavailableError(f"the store of {self._path} is closed")
            try:
                self._socket = self._socket or self._start_process()
                self._socket.sendall(request)
                with self._socket.makefile("rb") as reply_stream:
                    return marshal.load(reply_stream)
            except (OSError, EOFError, subprocess.CalledProcessError) as error:
                self._disconnect_process()
                raise MetadataUnavailableError(f"metadata file {self._path}: {error}") from error
            except BaseException:
                self._disconnect_process()  # The unread reply must not answer the next request.
                raise

    def _start_process(self) -> socket.socket:
        client_socket, process_socket = socket.socketpair()
        with process_socket:
            subprocess.run(
                [sys.executable, "-IS", sqlite_process.__file__, self._path, f"{self._timeout}"],
                stdin=process_socket.fileno(),
                stdout=process_socket.fileno(),
                start_new_session=True,
                check=True,
            )
        client_socket.settimeout(2 * self._timeout)
        return client_socket

    def _disconnect_process(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None
