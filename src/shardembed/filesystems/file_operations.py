"""The operations that commits, exports and predictions share on every file system."""

import contextlib
import io
from collections.abc import Iterator
from typing import IO, TypeAlias

import pyarrow as pa
from pyarrow import fs

from shardembed.system.durability import fsync_file

OutputStream: TypeAlias = IO[bytes] | io.RawIOBase | pa.NativeFile

FLUSH_INTERVAL_BYTES = 2**25
DOWNLOAD_BLOCK_BYTES = 2**24


@contextlib.contextmanager
def create_durable_file(filesystem: fs.FileSystem, path: str) -> Iterator[OutputStream]:
    """Yield a stream whose contents are durable on exit. A local file must not exist yet."""
    if isinstance(filesystem, fs.LocalFileSystem):
        with open(path, "xb") as file:
            yield file
            fsync_file(file)
    elif filesystem.type_name == "s3":
        with filesystem.start_upload(path) as upload:
            yield upload
            upload.complete()
    else:
        with filesystem.open_output_stream(path) as stream:
            yield stream


def read_file_range(
    filesystem: fs.FileSystem, path: str, offset: int = 0, byte_count: int | None = None
) -> memoryview:
    """Read up to `byte_count` bytes, or to the end of the file for None."""
    if filesystem.type_name == "s3":
        return memoryview(filesystem.read_range(path, offset, byte_count))
    with filesystem.open_input_file(path) as file:
        file.seek(min(offset, file.size()))
        try:
            content = file.read_buffer(byte_count)
        except OSError as error:
            # Arrow raises FileNotFoundError only if an object is missing when it is opened.
            if filesystem.get_file_info(path).type == fs.FileType.NotFound:
                raise FileNotFoundError(f"{path} was deleted") from error
            raise
    return memoryview(content or b"").cast("B")


def download_file(filesystem: fs.FileSystem, path: str, local_path: str) -> None:
    with open(local_path, "wb") as output:
        while block := read_file_range(filesystem, path, output.tell(), DOWNLOAD_BLOCK_BYTES):
            if output.write(block) < DOWNLOAD_BLOCK_BYTES:
                break


def write_with_backpressure(stream: OutputStream, content: bytes | memoryview) -> None:
    """Arrow uploads in the background from an unbounded queue. A flush waits for that queue."""
    stream.write(content)
    if isinstance(stream, pa.NativeFile) and stream.tell() % FLUSH_INTERVAL_BYTES < len(content):
        stream.flush()


def list_file_infos(filesystem: fs.FileSystem, directory: str) -> list[fs.FileInfo]:
    selector = fs.FileSelector(directory, allow_not_found=True)
    return [entry for entry in filesystem.get_file_info(selector) if entry.is_file]


def list_file_sizes(filesystem: fs.FileSystem, directory: str) -> dict[str, int]:
    return {entry.base_name: entry.size for entry in list_file_infos(filesystem, directory)}


def delete_if_exists(filesystem: fs.FileSystem, path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        filesystem.delete_file(path)
