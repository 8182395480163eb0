"""Durable files in a local or shared directory. Every write, fsync and rename is a fault point."""

import contextlib
import errno
import fcntl
import io
import os
import secrets
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import BLOCK_BYTES, ByteArray, ByteRange, Bytes
from shardembed.faults import reach_fault_point
from shardembed.outages import is_process_error
from shardembed.system.arena import round_up
from shardembed.system.buffers import acquire_buffer
from shardembed.system.disk_meter import disk_meter
from shardembed.system.durability import create_directory, fsync_directory, fsync_file

# Direct I/O needs addresses, offsets and sizes that are multiples of this.
ALIGNMENT_BYTES = 4096

Result = TypeVar("Result")


def set_direct_io(descriptor: int, is_direct: bool) -> None:
    """Bypass the page cache, which can halve the write rate. See journal/design/commit-files.md."""
    with contextlib.suppress(OSError):  # Some file systems have no direct I/O.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT if is_direct else 0)


def open_private_file(path: str, flags: int) -> int:
    """An `opener` that gives other users no access. The umask determines that of the group."""
    return os.open(path, flags, 0o660)


def sync_directory(path: Path) -> None:
    with disk_meter.measure_operation():
        reach_fault_point("commit.fsync_directory", path=path)
        fsync_directory(path)


class DurableFile:
    """A new file. Its whole blocks can be read as soon as `append` has returned."""

    def __init__(self, path: Path, release_space: Callable[[], bool] = bool) -> None:
        self._path, self._release_space = path, release_space
        self._file = self._retry_if_full(self._open_file)
        self._buffer = acquire_buffer(BLOCK_BYTES)
        self._buffered_count = 0
        set_direct_io(self._file.fileno(), True)

    def append(self, content: Bytes) -> None:
        remaining = np.frombuffer(content, np.uint8)
        while len(remaining):
            count = min(len(remaining), BLOCK_BYTES - self._buffered_count)
            if count == BLOCK_BYTES and remaining.ctypes.data % ALIGNMENT_BYTES == 0:
                count = len(remaining) - len(remaining) % BLOCK_BYTES
                self._write(remaining[:count])
            else:
                self._buffer[self._buffered_count :][:count] = remaining[:count]
                self._buffered_count = (self._buffered_count + count) % BLOCK_BYTES
                if self._buffered_count == 0:
                    self._write(self._buffer)
            remaining = remaining[count:]

    def finish(self) -> None:
        set_direct_io(self._file.fileno(), False)
        self._write(self._buffer[: self._buffered_count])
        with disk_meter.measure_operation():
            reach_fault_point("commit.fsync", path=self._path)
            fsync_file(self._file)
        reach_fault_point("commit.synced", path=self._path)
        self._file.close()
        sync_directory(self._path.parent)

    def discard(self) -> None:
        with contextlib.suppress(OSError):
            self._file.close()
        with contextlib.suppress(OSError):
            self._path.unlink()

    def _write(self, content: ByteArray) -> None:
        with disk_meter.measure_operation(len(content)):
            self._retry_if_full(lambda: reach_fault_point("commit.write", path=self._path))
            while len(content):
                content = content[self._retry_if_full(partial(self._file.write, content.data)) :]

    def _open_file(self) -> io.FileIO:
        create_directory(self._path.parent, sync_directory)
        reach_fault_point("commit.create", path=self._path)
        return open(self._path, "xb", buffering=0, opener=open_private_file)

    def _retry_if_full(self, operation: Callable[[], Result]) -> Result:
        """A creation or a write that fails for lack of space has had no effect."""
        try:
            return operation()
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self._release_space():
                raise
        return operation()


class CommitDirectory:
    """A `ManagedFileStore`. The directory is created by the first write.

    If the disk is full, `release_space` deletes dispensable files, and returns whether it had any.
    """

    def __init__(self, path: Path, release_space: Callable[[], bool] = bool) -> None:
        self.path = path
        self._release_space = release_space
        self.location = str(path)

    def create_file(self, name: str) -> DurableFile:
        return DurableFile(self.path / name, self._release_space)

    def publish_file(self, name: str, content: bytes) -> None:
        self.publish_contents(name, lambda file: file.append(content))

    def publish_contents(self, name: str, write_contents: Callable[[DurableFile], None]) -> None:
        """Like `publish_file`, for a file that is written in parts."""
        temporary_name = f"{name}.{secrets.token_hex(4)}.tmp"
        file = self.create_file(temporary_name)
        try:
            write_contents(file)
            file.finish()
            reach_fault_point("commit.rename", path=self.path / name)
            os.rename(self.path / temporary_name, self.path / name)
        except Exception:
            file.discard()
            raise
        sync_directory(self.path)

    def read_range(self, name: str, offset: int, byte_count: int) -> memoryview:
        return self.read_ranges(name, [(offset, byte_count)])

    def read_ranges(self, name: str, ranges: Sequence[ByteRange]) -> memoryview:
        """Return the concatenation of `ranges`."""
        path = self.path / name
        reach_fault_point("commit.read", path=path)
        with open(path, "rb", buffering=0) as file:
            end = max(offset + byte_count for offset, byte_count in ranges)
            if end > (size := os.fstat(file.fileno()).st_size):
                raise CorruptFileError(f"{path} has {size} bytes, not {end}")
            # Each range is read to the next aligned address, and moved to the end of the previous.
            start = stop = ranges[0][0] % ALIGNMENT_BYTES
            capacity = round_up(start + sum(count for _, count in ranges), ALIGNMENT_BYTES)
            buffer = acquire_buffer(capacity + 2 * ALIGNMENT_BYTES * (len(ranges) > 1)).data
            set_direct_io(file.fileno(), True)
            for index, (offset, byte_count) in enumerate(ranges):
                skipped_count = offset % ALIGNMENT_BYTES
                target = buffer[round_up(stop, ALIGNMENT_BYTES) if index else 0 :]
                target = target[: round_up(skipped_count + byte_count, ALIGNMENT_BYTES)]
                read_count = os.preadv(file.fileno(), [target], offset - skipped_count)
                if read_count < skipped_count + byte_count:
                    raise CorruptFileError(f"{path} ends before byte {offset + byte_count}")
                if index:
                    buffer[stop : stop + byte_count] = target[skipped_count:][:byte_count]
                stop += byte_count
        return buffer[start:stop]

    def probe_file(self, name: str) -> bool:
        """Return False if the disk fails to read the file's first block, and not if it is gone."""
        try:
            with open(self.path / name, "rb", buffering=0) as file:
                set_direct_io(file.fileno(), True)
                os.preadv(file.fileno(), [acquire_buffer(ALIGNMENT_BYTES).data], 0)
        except OSError as error:
            if is_process_error(error):
                raise
            return isinstance(error, FileNotFoundError)
        return True

    def list_files(self) -> dict[str, int]:
        sizes = {}
        with contextlib.suppress(FileNotFoundError), os.scandir(self.path) as entries:
            for entry in entries:
                with contextlib.suppress(FileNotFoundError):  # Deleted after the listing.
                    if entry.is_file():
                        sizes[entry.name] = entry.stat().st_size
        return sizes

    def get_modification_time(self, name: str) -> float | None:
        with contextlib.suppress(FileNotFoundError):
            return (self.path / name).stat().st_mtime
        return None

    def delete_file(self, name: str) -> None:
        reach_fault_point("commit.delete", path=self.path / name)
        (self.path / name).unlink(missing_ok=True)
