import contextlib
import os
import subprocess
import sys

import psutil
import pytest

from shardembed.errors import ShardembedError
from shardembed.metadata import sqlite_process
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.metadata.store import MetadataUnavailableError

FROZEN_TRANSACTION_SCRIPT = """
import os, signal, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("BEGIN IMMEDIATE")
connection.execute("UPDATE entries SET value = ''")
os.kill(os.getpid(), signal.SIGSTOP)
"""
WRITER_SCRIPT = """
import itertools, sys
from shardembed.metadata.embedded import EmbeddedStore
store = EmbeddedStore(sys.argv[1])
for index in itertools.count():
    store.transact({}, {"first": b"%d" % index, "second": b"%d" % index})
    print(index, flush=True)
"""


def test_suspended_or_killed_writer_blocks_nobody_and_loses_nothing(tmp_path):
    path = tmp_path / "metadata.sqlite"
    command = [sys.executable, "-c", WRITER_SCRIPT, path]
    with (
        contextlib.closing(EmbeddedStore(path, timeout=10)) as store,
        subprocess.Popen(command, stdout=subprocess.PIPE) as writer,
    ):
        try:
            process = psutil.Process(writer.pid)
            for _ in range(30):
                writer.stdout.readline()
                assert not process.children(recursive=True)
                process.suspend()
                assert store.transact({}, {"other": b""})
                process.resume()
        finally:
            writer.kill()
        confirmed_index = max(map(int, writer.stdout), default=29)
        entries = store.list_prefix("")
    assert entries["first"] == entries["second"]
    assert int(entries["first"].value) >= confirmed_index


def test_lease_from_before_a_reboot_has_expired(tmp_path, monkeypatch):
    database = sqlite_process.Database(str(tmp_path / "metadata.sqlite"), 10)
    monkeypatch.setattr(sqlite_process.time, "monotonic", lambda: 90_000.0)
    database.transact({}, {"member": b""}, [], database.grant_lease(10))
    monkeypatch.setattr(sqlite_process.time, "monotonic", lambda: 30.0)
    database.expire_leases()
    assert database.get("member") is None


def test_slow_transaction_does_not_expire_leases(tmp_path, monkeypatch):
    database = sqlite_process.Database(str(tmp_path / "metadata.sqlite"), 10)
    times = [0.0]
    monkeypatch.setattr(sqlite_process.time, "monotonic", lambda: times.pop(0) if times else 20.0)
    times[:] = [0.0] * 4
    lease = database.grant_lease(5)
    database.transact({}, {"head": b""}, [], None)  # It starts at 0 s and ends at 20 s.
    database.expire_leases()
    assert database.renew_lease(lease)


def test_corrupt_file_is_an_error_that_names_it(tmp_path):
    path = tmp_path / "metadata.sqlite"
    path.write_bytes(b"not a database" * 100)
    with (
        contextlib.closing(EmbeddedStore(path)) as store,
        pytest.raises(ShardembedError, match=f"cannot read the metadata file {path}"),
    ):
        store.get("head")


@pytest.mark.parametrize("is_own_process", [True, False])
def test_lock_of_a_frozen_process_is_released_only_if_it_serves_a_client(tmp_path, is_own_process):
    path = tmp_path / "metadata.sqlite"
    arguments = [path, sqlite_process.__file__ if is_own_process else "the user's program"]
    command = [sys.executable, "-c", FROZEN_TRANSACTION_SCRIPT, *arguments]
    with contextlib.closing(EmbeddedStore(path, timeout=3)) as store:
        store.transact({}, {"key": b"confirmed"})
        with subprocess.Popen(command) as holder:
            try:
                os.waitid(os.P_PID, holder.pid, os.WSTOPPED | os.WNOWAIT)
                with pytest.raises(MetadataUnavailableError):
                    store.transact({}, {"other": b""})
                if is_own_process:
                    assert store.transact({}, {"other": b""})
                    assert store.get("key").value == b"confirmed"
                else:
                    assert holder.poll() is None
            finally:
                holder.kill()


@pytest.mark.xfail(raises=MetadataUnavailableError, strict=True, reason="README.md")
def test_frozen_process_that_survives_sigkill_does_not_block_writes(tmp_path, monkeypatch):
    """A version 1 freezer delays SIGKILL until the cgroup is thawed."""
    monkeypatch.setattr(psutil.Process, "kill", lambda _: None)
    path = tmp_path / "metadata.sqlite"
    command = [sys.executable, "-c", FROZEN_TRANSACTION_SCRIPT, path, sqlite_process.__file__]
    with contextlib.closing(EmbeddedStore(path, timeout=1)) as store:
        store.transact({}, {"key": b"confirmed"})
        with subprocess.Popen(command) as holder:
            try:
                os.waitid(os.P_PID, holder.pid, os.WSTOPPED | os.WNOWAIT)
                with contextlib.suppress(MetadataUnavailableError):
                    store.transact({}, {"other": b""})
                assert store.transact({}, {"other": b""})
            finally:
                holder.kill()
