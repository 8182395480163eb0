"""Commit files at `commit.url`."""

import contextlib
from pathlib import Path

import pyarrow
import pyarrow.fs

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import Bytes, ManagedFileStore
from shardembed.errors import InvalidJobError
from shardembed.faults import reach_fault_point
from shardembed.filesystems.file_operations import (
    delete_if_exists,
    list_file_sizes,
    read_file_range,
    write_with_backpressure,
)
from shardembed.filesystems.filesystem import resolve_filesystem


class ObjectWriter:
    """A new object in a store other than S3."""

    def __init__(self, filesystem: pyarrow.fs.FileSystem, path: str) -> None:
        reach_fault_point("commit.create", path=Path(path))
        self._path = path
        self._stream = filesystem.open_output_stream(path, compression=None)

    def append(self, content: Bytes) -> None:
        reach_fault_point("commit.write", path=Path(self._path))
        # Arrow may keep the buffer until it is uploaded.
        write_with_backpressure(self._stream, bytes(content))

    def finish(self) -> None:
        reach_fault_point("commit.fsync", path=Path(self._path))
        self._stream.close()

    def discard(self) -> None:
        """Arrow cannot abort an upload. The partial object is deleted as an unreferenced file."""
        with contextlib.suppress(OSError):
            self._stream.close()


class S3ObjectWriter:
    """A new S3 object. A host's segment can exceed the size limit of Arrow's stream."""

    def __init__(self, filesystem: pyarrow.fs.FileSystem, path: str) -> None:
        reach_fault_point("commit.create", path=Path(path))
        self._path = path
        self._upload = filesystem.start_upload(path)

    def append(self, content: Bytes) -> None:
        reach_fault_point("commit.write", path=Path(self._path))
        self._upload.write(content)

    def finish(self) -> None:
        reach_fault_point("commit.fsync", path=Path(self._path))
        self._upload.complete()

    def discard(self) -> None:
        self._upload.close()


class ObjectStore:
    """A `ManagedFileStore` whose objects appear atomically and durably when they are closed."""

    def __init__(self, filesystem: pyarrow.fs.FileSystem, path: str, url: str) -> None:
        self.location = url
        self._filesystem = filesystem
        self._path = path

    def create_file(self, name: str) -> ObjectWriter | S3ObjectWriter:
        writer_type = S3ObjectWriter if self._filesystem.type_name == "s3" else ObjectWriter
        return writer_type(self._filesystem, f"{self._path}/{name}")

    def publish_file(self, name: str, content: bytes) -> None:
        file = self.create_file(name)
        try:
            file.append(content)
            file.finish()
        except Exception:
            file.discard()  # It aborts a multipart upload.
            raise

    def read_range(self, name: str, offset: int, byte_count: int) -> memoryview:
        reach_fault_point("commit.read", path=Path(self._path, name))
        content = read_file_range(self._filesystem, f"{self._path}/{name}", offset, byte_count)
        if len(content) < byte_count:
            size = self._filesystem.get_file_info(f"{self._path}/{name}").size
            raise CorruptFileError(
                f"{self.location}/{name} has {size} bytes, not {offset + byte_count}"
            )
        return content

    def list_files(self) -> dict[str, int]:
        return list_file_sizes(self._filesystem, self._path)

    def get_modification_time(self, name: str) -> float | None:
        modification_time = self._filesystem.get_file_info(f"{self._path}/{name}").mtime
        return modification_time.timestamp() if modification_time else None

    def delete_file(self, name: str) -> None:
        reach_fault_point("commit.delete", path=Path(self._path, name))
        delete_if_exists(self._filesystem, f"{self._path}/{name}")


def open_store(url: str) -> ManagedFileStore:
    """Open a path or a URL."""
    filesystem, path = resolve_filesystem(url)
    if isinstance(filesystem, pyarrow.fs.LocalFileSystem):
        return CommitDirectory(Path(path))
    if filesystem.type_name == "s3" and "" in path.split("/"):
        raise InvalidJobError(f"The URL {url} has an empty path component. Remove the extra '/'.")
    return ObjectStore(filesystem, path, url.rstrip("/"))
