"""Durable file operations in the directory of an export, which is local or behind a URL."""

import contextlib
import errno
import os
import secrets
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.fs

from shardembed.config.urls import check_location
from shardembed.data.input_files.patterns import is_percent_encoded, join_url
from shardembed.export_format.file_names import get_file_name
from shardembed.export_format.index import (
    INDEX_FILE_NAME,
    EmptyIndex,
    ExportIndex,
    FileInfo,
    InvalidExportError,
    compute_checksum,
    decode_any_index,
    require_export,
)
from shardembed.faults import reach_fault_point
from shardembed.filesystems.file_operations import (
    OutputStream,
    create_durable_file,
    delete_if_exists,
    list_file_infos,
    list_file_sizes,
    read_file_range,
    write_with_backpressure,
)
from shardembed.filesystems.filesystem import resolve_filesystem
from shardembed.system.durability import create_directory, fsync_directory
from shardembed.system.threads import map_bounded

# An export has 8,000 files per TB, and each deletion is a request.
# See journal/bugs/serial-deletion-of-exports.md.
S3_DELETION_THREAD_COUNT = 32


class OutputFile:
    """A new file that is written sequentially."""

    def __init__(self, name: str, stream: OutputStream) -> None:
        self.name = name
        self.byte_count = 0
        self._stream = stream

    def write(self, content: bytes | memoryview) -> None:
        reach_fault_point("export.write", file_name=self.name, offset=self.byte_count)
        write_with_backpressure(self._stream, content)
        self.byte_count += len(content)


class ExportDirectory:
    """All methods are thread-safe and raise OSError, unless they state otherwise."""

    def __init__(self, url: str | os.PathLike[str]) -> None:
        check_location(os.fspath(url))
        self.url = os.fspath(url).rstrip("/") or "/"
        self.filesystem, self.path = resolve_filesystem(self.url)
        self.is_local = isinstance(self.filesystem, pyarrow.fs.LocalFileSystem)
        self.is_s3 = self.filesystem.type_name == "s3"

    def get_path(self, name: str) -> str:
        return f"{self.path}/{name}"

    def get_url(self, name: str) -> str:
        """A question mark is part of a local path or an S3 key, and otherwise starts a query."""
        if not is_percent_encoded(self.url):
            return join_url(self.url, name)
        location, separator, query = self.url.partition("?")
        return join_url(location.rstrip("/"), name) + separator + query

    def create(self) -> None:
        """Create a local directory durably. An object store needs none."""
        if self.is_local:
            create_directory(Path(self.path), sync_directory)

    @contextlib.contextmanager
    def create_file(self, name: str) -> Iterator[OutputFile]:
        """The contents are durable on exit. The directory entry is durable after `sync`."""
        with create_durable_file(self.filesystem, self.get_path(name)) as stream:
            yield OutputFile(name, stream)
            reach_fault_point("export.fsync", file_name=name)

    def write_file(self, name: str, content: bytes) -> None:
        with self.create_file(name) as file:
            file.write(content)

    def create_empty_file(self, name: str) -> None:
        with contextlib.suppress(FileExistsError):
            self.write_file(name, b"")

    def replace_object(self, name: str, content: bytes, expected_content: bytes | None) -> bool:
        """Write the S3 object only if it has `expected_content`, or for None if it is absent."""
        from shardembed.filesystems.s3.upload import swap_object  # boto3 is slow to import.

        reach_fault_point("export.rename", file_name=name)
        return swap_object(self.get_path(name), content, expected_content)

    def check_conditional_writes(self) -> None:
        """Raise OSError if this is an S3-compatible store on which `replace_object` is unsafe."""
        if not self.is_s3:
            return
        from shardembed.filesystems.s3.upload import has_conditional_writes

        def run_probe() -> bool:
            name = get_file_name(secrets.token_hex(8), "probe.pending")
            is_supported = has_conditional_writes(self.get_path(name))
            self.delete(name)
            return is_supported

        if not (run_probe() or run_probe()):  # Another job's publication can delete a probe.
            raise OSError(
                errno.ENOTSUP,
                "the store does not support PutObject with If-Match and If-None-Match, without "
                "which an older model can overwrite a newer one. Upgrade the store, or use a "
                "shared directory as the output",
            )

    def sync(self) -> None:
        if self.is_local:
            sync_directory(Path(self.path))

    def rename(self, source_name: str, target_name: str) -> None:
        reach_fault_point("export.rename", file_name=source_name)
        self.filesystem.move(self.get_path(source_name), self.get_path(target_name))
        self.sync()

    def delete(self, name: str) -> None:
        reach_fault_point("export.delete", file_name=name)
        delete_if_exists(self.filesystem, self.get_path(name))

    def delete_files(self, names: Iterable[str], on_progress: Callable[[], None]) -> None:
        """Delete in any order. No request is pending after this method has returned or raised."""
        with ThreadPoolExecutor(S3_DELETION_THREAD_COUNT) as executor:
            deletions = (
                map_bounded(executor, self.delete, names, S3_DELETION_THREAD_COUNT)
                if self.is_s3
                else map(self.delete, names)
            )
            for _ in deletions:
                on_progress()

    def list_files(self) -> dict[str, int]:
        """Return the size of each file by name."""
        return list_file_sizes(self.filesystem, self.path)

    def list_write_times(self) -> dict[str, float]:
        """Return the Unix time of the last change of each file, by the clock of the storage."""
        entries = list_file_infos(self.filesystem, self.path)
        return {each.base_name: (each.mtime_ns or 0) / 1e9 for each in entries}

    def has_file(self, name: str) -> bool:
        return self.filesystem.get_file_info(self.get_path(name)).is_file

    def read_file(self, name: str) -> bytes:
        return bytes(read_file_range(self.filesystem, self.get_path(name)))

    def read_file_if_exists(self, name: str) -> bytes | None:
        try:
            return self.read_file(name)
        except (FileNotFoundError, NotADirectoryError):
            return None

    def find_any_index(self, name: str) -> tuple[bytes, ExportIndex | EmptyIndex] | None:
        """Return the bytes and the index in the file `name`, or None if there is no such file.

        Raise InvalidExportError if the file exists, but cannot be read or is not a valid index.
        """
        url, invalid_content = self.get_url(name), None
        while True:
            try:
                content = self.read_file_if_exists(name)
            except OSError as error:
                raise InvalidExportError(f"cannot read {url}: {error}") from error
            try:
                return None if content is None else (content, decode_any_index(content, url))
            except InvalidExportError:
                # Arrow asks for the size first, so it truncates an object that is replaced then.
                if content == invalid_content:
                    raise
                invalid_content = content

    def find_index(self, name: str) -> tuple[bytes, ExportIndex] | None:
        """Do as `find_any_index`, but treat an index without an export as absent."""
        content, index = self.find_any_index(name) or (b"", None)
        return (content, index) if isinstance(index, ExportIndex) else None

    def read_index(self) -> ExportIndex:
        """Raise InvalidExportError unless the directory has a valid index."""
        if found := self.find_any_index(INDEX_FILE_NAME):
            return require_export(found[1], self.url)
        message = f"{self.url} is not a complete export: {INDEX_FILE_NAME} does not exist"
        raise InvalidExportError(message)

    def read_complete_index(self) -> ExportIndex:
        """Also check the sizes of the files, which a concurrent publication may evict."""
        index = self.read_index()
        while True:
            try:
                self.check_file_sizes(index.get_files())
                return index
            except InvalidExportError:
                checked_index, index = index, self.read_index()
                if index == checked_index:
                    raise

    def read_verified(self, name: str, offset: int, byte_count: int, checksum: str) -> memoryview:
        """Read a range. Raise InvalidExportError unless it has `checksum`."""
        try:
            content = read_file_range(self.filesystem, self.get_path(name), offset, byte_count)
        except (OSError, pyarrow.ArrowInvalid) as error:
            raise InvalidExportError(f"cannot read {self.get_url(name)}: {error}") from error
        if (actual := compute_checksum(content)) != checksum:
            raise InvalidExportError(
                f"{self.get_url(name)} is corrupt: bytes {offset} to {offset + byte_count} have "
                f"the checksum {actual}, expected {checksum}"
            )
        return content

    def check_file_sizes(self, files: list[FileInfo]) -> None:
        """Raise InvalidExportError unless each file exists with its recorded size."""
        sizes = self.list_files()
        for file in files:
            if file.name not in sizes:
                raise InvalidExportError(f"{self.get_url(file.name)} does not exist")
            if sizes[file.name] != file.byte_count:
                raise InvalidExportError(
                    f"{self.get_url(file.name)} has {sizes[file.name]} bytes, "
                    f"expected {file.byte_count}"
                )


def sync_directory(path: Path) -> None:
    reach_fault_point("export.fsync_directory", file_name=path.name)
    fsync_directory(path)
