"""The operations that commits, exports and predictions share on a PyArrow file system."""

import contextlib
import io
from collections.abc import Callable, Iterator
from typing import IO, TypeAlias, TypeVar

import pyarrow as pa
from pyarrow import fs

from shardembed.data.filesystem import call_with_current_keys
from shardembed.system.durability import fsync_file

OutputStream: TypeAlias = IO[bytes] | io.RawIOBase | pa.NativeFile

FLUSH_INTERVAL_BYTES = 2**25
# Arrow reports this as a failure of the server if S3's error does not fit the buffer of a read.
HIDDEN_ERROR_TEXT = "Failed to flush response stream"

Content = TypeVar("Content")


@contextlib.contextmanager
def create_durable_file(filesystem: fs.FileSystem, path: str) -> Iterator[OutputStream]:
    """Yield a stream whose contents are durable on exit. A local file must not exist yet."""
    if isinstance(filesystem, fs.LocalFileSystem):
        with open(path, "xb") as file:
            yield file
            fsync_file(file)
    elif isinstance(filesystem, fs.S3FileSystem):
        from shardembed.data.s3_upload import S3Upload  # boto3 is slow to import.

        with S3Upload(filesystem, path) as upload:
            yield upload
            upload.complete()
    else:
        with filesystem.open_output_stream(path) as stream:
            yield stream


def read_from_file(
    filesystem: fs.FileSystem, path: str, read: Callable[[pa.NativeFile], Content]
) -> Content:
    """Call `read` with the open file. A failed read of a few bytes raises S3's own error."""

    def read_file(client: fs.FileSystem) -> Content:
        with client.open_input_file(path) as file:
            return read(file)

    try:
        return call_with_current_keys(filesystem, read_file)
    except OSError as error:
        if HIDDEN_ERROR_TEXT not in str(error):
            raise
        hiding_error = error
    # This is outside the handler, because `is_outage` also examines the context of an error.
    from shardembed.data.s3_input import check_object_readable

    check_object_readable(filesystem, path)
    raise hiding_error


def write_with_backpressure(stream: OutputStream, content: bytes | memoryview) -> None:
    """Arrow uploads in the background from an unbounded queue. A flush waits for that queue."""
    stream.write(content)
    if isinstance(stream, pa.NativeFile) and stream.tell() % FLUSH_INTERVAL_BYTES < len(content):
        stream.flush()


def read_file_info(filesystem: fs.FileSystem, path: str) -> fs.FileInfo:
    return call_with_current_keys(filesystem, lambda client: client.get_file_info(path))


def list_file_infos(filesystem: fs.FileSystem, directory: str) -> list[fs.FileInfo]:
    selector = fs.FileSelector(directory, allow_not_found=True)
    entries = call_with_current_keys(filesystem, lambda client: client.get_file_info(selector))
    return [entry for entry in entries if entry.is_file]


def list_file_sizes(filesystem: fs.FileSystem, directory: str) -> dict[str, int]:
    return {entry.base_name: entry.size for entry in list_file_infos(filesystem, directory)}


def delete_if_exists(filesystem: fs.FileSystem, path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        if isinstance(filesystem, fs.S3FileSystem):
            from shardembed.data.s3_upload import delete_object

            delete_object(filesystem, path)
        else:
            filesystem.delete_file(path)


def move_file(filesystem: fs.FileSystem, source_path: str, target_path: str) -> None:
    """Replace the target atomically. On an object store this is a copy and a deletion."""
    if isinstance(filesystem, fs.S3FileSystem):
        from shardembed.data.s3_upload import copy_object

        copy_object(filesystem, source_path, target_path)
        delete_if_exists(filesystem, source_path)
    else:
        filesystem.move(source_path, target_path)
