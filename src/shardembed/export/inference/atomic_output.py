"""An output file that appears only when it is complete."""

import contextlib
import posixpath
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from pyarrow import fs

from shardembed.errors import ShardembedError
from shardembed.faults import reach_fault_point
from shardembed.filesystems.file_operations import create_durable_file
from shardembed.filesystems.filesystem import resolve_filesystem
from shardembed.system.durability import create_directory, fsync_directory


@contextlib.contextmanager
def open_atomic_output(url: str) -> Iterator[Any]:
    """Yield a binary stream that replaces the file `url` only if the block succeeds."""
    filesystem, path = resolve_filesystem(url)
    try:
        if filesystem.type_name == "s3":
            with create_durable_file(filesystem, path) as upload:
                yield upload
        else:
            with open_renamed_output(filesystem, path) as stream:
                yield stream
    except OSError as error:
        raise ShardembedError(f"cannot write {url}: {error}") from error


@contextlib.contextmanager
def open_renamed_output(filesystem: fs.FileSystem, path: str) -> Iterator[Any]:
    """Write a temporary file and rename it to `path`. A complete file is never deleted."""
    directory, name = posixpath.split(path)
    temporary_path = f"{directory}/.{name}.{secrets.token_hex(4)}.tmp"
    if is_local := filesystem.type_name == "local":
        create_directory(Path(directory))
    try:
        with create_durable_file(filesystem, temporary_path) as stream:
            yield stream
    except BaseException:
        with contextlib.suppress(OSError):
            filesystem.delete_file(temporary_path)
        raise
    try:
        reach_fault_point("output.rename", path=path)
        filesystem.move(temporary_path, path)
    except OSError as error:
        raise OSError(f"{error}. The complete output is in {temporary_path}") from error
    if is_local:
        fsync_directory(Path(directory))
