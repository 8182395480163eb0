"""The process that runs the SQLite transactions of one EmbeddedStore.

A client that is suspended inside a transaction would hold the database lock and block all other
clients. This process holds the lock instead, and never waits for its client while it does.
It is run as a script and imports only the standard library, so that it starts in milliseconds.
See journal/design/embedded-store.md.
"""

import contextlib
import marshal
import os
import sqlite3
import sys
import time
from collections.abc import Iterator
from typing import Any

SCHEMA = """
BEGIN IMMEDIATE;
-- A deleted key remains with a NULL value, so that has_changed detects the deletion.
CREATE TABLE IF NOT EXISTS entries (
    key TEXT PRIMARY KEY, value BLOB, revision INTEGER NOT NULL, lease INTEGER);
CREATE TABLE IF NOT EXISTS leases (
    id INTEGER PRIMARY KEY AUTOINCREMENT, seconds REAL NOT NULL, renewal_time REAL NOT NULL);
CREATE INDEX IF NOT EXISTS entries_by_revision ON entries (revision);
COMMIT;
"""
# The monotonic clock restarts at boot, so a renewal time in the future also means expiry.
EXPIRED_LEASES_QUERY = "SELECT id FROM leases WHERE abs(? - renewal_time) > seconds"
HISTORY_REVISION_COUNT = 10_000
SLOW_TRANSACTION_SECONDS = 0.1


class Database:
    def __init__(self, path: str, timeout: float) -> None:
        self._connection = sqlite3.connect(path, timeout=timeout, isolation_level=None)
        self._execute = self._connection.execute
        self._execute("PRAGMA journal_mode = WAL")
        self._connection.executescript(SCHEMA)

    def get(self, key: str) -> tuple[bytes, int] | None:
        query = "SELECT value, revision FROM entries WHERE key = ? AND value IS NOT NULL"
        return self._execute(query, (key,)).fetchone()

    def list_prefix(self, prefix: str) -> list[tuple[str, bytes, int]]:
        return self._execute(
            "SELECT key, value, revision FROM entries "
            "WHERE substr(key, 1, length(?1)) = ?1 AND value IS NOT NULL ORDER BY key",
            (prefix,),
        ).fetchall()

    def get_revision(self) -> int:
        return self._execute("SELECT coalesce(max(revision), 0) FROM entries").fetchone()[0]

    def has_changed(self, prefix: str, revision: int) -> bool:
        query = "SELECT 1 FROM entries WHERE revision > ?2 AND substr(key, 1, length(?1)) = ?1"
        is_compacted = revision < self.get_revision() - HISTORY_REVISION_COUNT
        return is_compacted or bool(self._execute(query, (prefix, revision)).fetchall())

    def transact(
        self,
        comparisons: dict[str, int],
        puts: dict[str, bytes],
        deletes: list[str],
        lease: int | None,
    ) -> bool | None:
        """Return None if the comparisons hold but `lease` does not exist."""
        with self._lock_database(is_durable=True):
            for key, expected_revision in comparisons.items():
                if (self.get(key) or (b"", 0))[1] != expected_revision:
                    return False
            lease_query = "SELECT 1 FROM leases WHERE id = ?"
            if puts and lease is not None and not self._execute(lease_query, (lease,)).fetchall():
                return None
            revision = self.get_revision() + 1
            rows = [(key, value, revision, lease) for key, value in puts.items()]
            rows += [(key, None, revision, None) for key in deletes if self.get(key)]  # type: ignore
            self._connection.executemany("REPLACE INTO entries VALUES (?, ?, ?, ?)", rows)
            self._execute(
                "DELETE FROM entries WHERE value IS NULL AND revision < ?",
                (revision - HISTORY_REVISION_COUNT,),
            )
            return True

    def grant_lease(self, seconds: float) -> int | None:
        with self._lock_database(is_durable=True):
            statement = "INSERT INTO leases VALUES (NULL, ?, ?)"
            return self._execute(statement, (seconds, time.monotonic())).lastrowid

    def renew_lease(self, lease: int) -> float:
        with self._lock_database(is_durable=False):
            statement = "UPDATE leases SET renewal_time = ? WHERE id = ?"
            self._execute(statement, (time.monotonic(), lease))
            row = self._execute("SELECT seconds FROM leases WHERE id = ?", (lease,)).fetchone()
            return row[0] if row else 0.0

    def revoke_lease(self, lease: int) -> None:
        with self._lock_database(is_durable=True):
            self._delete_lease(lease)

    def expire_leases(self) -> None:
        if self._execute(EXPIRED_LEASES_QUERY, (time.monotonic(),)).fetchall():
            with self._lock_database(is_durable=True):
                for (lease,) in self._execute(EXPIRED_LEASES_QUERY, (time.monotonic(),)).fetchall():
                    self._delete_lease(lease)

    def _delete_lease(self, lease: int) -> None:
        self._execute("DELETE FROM leases WHERE id = ?", (lease,))
        self._execute(
            "UPDATE entries SET value = NULL, lease = NULL, revision = ? WHERE lease = ?",
            (self.get_revision() + 1, lease),
        )

    @contextlib.contextmanager
    def _lock_database(self, is_durable: bool) -> Iterator[None]:
        self._execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'NORMAL'}")
        self._execute("BEGIN IMMEDIATE")
        start_time = time.monotonic()
        with self._connection:
            yield
        end_time = time.monotonic()
        if end_time - start_time > SLOW_TRANSACTION_SECONDS:
            # A slow fsync blocked all renewals, so its duration does not count against a lease.
            self._execute("PRAGMA synchronous = NORMAL")
            self._execute(
                "UPDATE leases SET renewal_time = renewal_time + ? WHERE renewal_time <= ?",
                (end_time - start_time, start_time),
            )


def serve_requests(path: str, timeout: float) -> None:
    """Answer each `(method, arguments)` on stdin with `(error, result)` on stdout, until EOF."""
    database = None
    with contextlib.suppress(EOFError, ConnectionError):
        while True:
            method, arguments = marshal.load(sys.stdin.buffer)
            reply: Any
            try:
                database = database or Database(path, timeout)
                database.expire_leases()
                reply = (None, getattr(database, method)(*arguments))
            except sqlite3.Error as error:
                reply = ((getattr(error, "sqlite_errorcode", 0) & 0xFF, str(error)), None)
            marshal.dump(reply, sys.stdout.buffer)
            sys.stdout.buffer.flush()


if __name__ == "__main__":
    # Leave the client's process tree, so that suspending that tree does not suspend this process.
    if os.fork() == 0:
        serve_requests(sys.argv[1], float(sys.argv[2]))
    os._exit(0)
