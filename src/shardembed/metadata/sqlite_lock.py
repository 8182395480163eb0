"""Releases the write lock of the metadata file when the process that holds it is frozen."""

import contextlib
import fcntl
import os
import struct
from pathlib import Path

import psutil

from shardembed.metadata import sqlite_process

# See https://www.sqlite.org/walformat.html#locks.
WAL_WRITE_LOCK_OFFSET = 120
FILE_LOCK = struct.Struct("hhqqi4x")  # struct flock


def kill_lock_holder(path: Path) -> None:
    """Its transaction is applied whole or not at all, and its client starts another process.

    The caller must have no SQLite connection to `path`, whose locks closing the file would end.
    """
    with contextlib.suppress(OSError, psutil.Error), open(f"{path}-shm", "rb") as file:
        query = FILE_LOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, WAL_WRITE_LOCK_OFFSET, 1, 0)
        lock_type, *_, pid = FILE_LOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, query))
        if lock_type != fcntl.F_UNLCK and pid > 0:
            holder = psutil.Process(pid)
            if sqlite_process.__file__ in holder.cmdline():
                holder.kill()
