"""Lists the input on S3, and reads one version of each object."""

import bisect
import contextlib
import errno
import io
import os
from collections.abc import Callable, Sequence
from typing import Any

import botocore
import botocore.config
import botocore.exceptions
import botocore.parsers
import pyarrow as pa
import xxhash

from shardembed.data.input_files.directories import DirectoryEntry, DirectoryReader
from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.handles import ByteRange, InputHandle
from shardembed.filesystems.s3.client import TruncatedReplyError, send_request, split_path
from shardembed.filesystems.s3.filesystem import iterate_listing_pages, read_object_status
from shardembed.system.threads import map_in_threads

MAX_REQUEST_BYTES = 8 << 20
READ_THREAD_COUNT = 8
# A reply reports progress after this many bytes. All of it can take longer than the host timeout.
PROGRESS_BYTES = 256 << 10


def get_entity_tag(reply: dict[str, Any]) -> str:
    """Stores differ in whether they quote the ETag in a listing, and a proxy may mark it weak."""
    return str(reply.get("ETag", "")).removeprefix("W/").strip('"')


def compute_change_time(reply: dict[str, Any]) -> int:
    """The modification time of an object is in seconds, so two versions can share it."""
    seconds = int(reply["LastModified"].timestamp()) if "LastModified" in reply else 0
    return xxhash.xxh3_64_intdigest(f"{seconds} {get_entity_tag(reply)}".encode()) >> 1


class S3DirectoryReader(DirectoryReader):
    """An object of 0 bytes with the name of a directory is only its marker."""

    def find_entries(self, path: str, includes_directory: bool = True) -> list[DirectoryEntry]:
        entries = []
        if not path.endswith("/") and (reply := read_object_status(path)):
            size = reply["ContentLength"]
            entries = [DirectoryEntry(path, path, "file", size, compute_change_time(reply))]
            if size and not includes_directory:
                return entries
        pages = iterate_listing_pages(path, MaxKeys=1)
        if any(page.get("Contents") or page.get("CommonPrefixes") for page in pages):
            entries.append(DirectoryEntry(path, path, "directory"))
        return drop_markers(entries)

    def list_children(self, directory: str) -> list[DirectoryEntry]:
        bucket, entries = split_path(directory)["Bucket"], []
        for page in iterate_listing_pages(directory):
            for item in page.get("CommonPrefixes", ()):
                path = f"{bucket}/{item['Prefix']}".removesuffix("/")
                entries.append(DirectoryEntry(path, path, "directory"))
            for item in page.get("Contents", ()):
                path = f"{bucket}/{item['Key']}"
                if path.endswith("/"):  # Some stores list subdirectories as keys.
                    entries.append(DirectoryEntry(path[:-1], path[:-1], "directory"))
                else:
                    change_time = compute_change_time(item)
                    entries.append(DirectoryEntry(path, path, "file", item["Size"], change_time))
        return drop_markers([entry for entry in entries if entry.path != directory])


def drop_markers(entries: list[DirectoryEntry]) -> list[DirectoryEntry]:
    directories = {entry.path for entry in entries if entry.kind == "directory"}
    return [
        entry
        for entry in entries
        if entry.kind == "directory" or entry.size or entry.path not in directories
    ]


class S3Handle(InputHandle):
    """Each reply must have the requested length, and the ETag that the object had at first."""

    def read_status(self) -> tuple[int, int]:
        if (reply := read_object_status(self.path)) is None:
            raise FileNotFoundError("The object does not exist")
        self._entity_tag, self._is_replaced = get_entity_tag(reply), False
        return reply["ContentLength"], compute_change_time(reply)

    def has_changed(self) -> bool:
        return self._is_replaced

    def open_file(self, list_ranges: Callable[[], Sequence[ByteRange]] = tuple) -> pa.NativeFile:
        return pa.PythonFile(S3File(self, list_ranges()), "r")

    def read_ranges(self, ranges: Sequence[ByteRange]) -> list[bytes]:
        starts = [range(start, stop, MAX_REQUEST_BYTES) for start, stop in ranges]
        parts = [
            (start, min(start + MAX_REQUEST_BYTES, each.stop)) for each in starts for start in each
        ]
        # An error of storage must not be taken for one of the Parquet column that is being read.
        with translate_read_errors(self.url):
            contents = iter(map_in_threads(self._read_part, parts, READ_THREAD_COUNT))
        return [b"".join([next(contents) for _ in each]) for each in starts]

    def _read_part(self, part: ByteRange) -> bytes:
        start, stop = part

        def request_part(client: Any) -> bytes:
            try:
                reply = client.get_object(
                    **split_path(self.path), Range=f"bytes={start}-{stop - 1}"
                )
            except botocore.exceptions.ClientError as error:
                # The range is beyond the end of a shorter version.
                self._is_replaced |= error.response["ResponseMetadata"]["HTTPStatusCode"] == 416
                raise
            content = self._read_body(reply["Body"])
            if get_entity_tag(reply) not in ("", self._entity_tag):
                self._is_replaced = True
                raise OSError(errno.ESTALE, "The object was replaced while it was read")
            if len(content) != stop - start:
                raise TruncatedReplyError(f"{len(content)} of {stop - start} bytes")
            return content

        return send_request(request_part)

    def _read_body(self, body: Any) -> bytes:
        content = io.BytesIO()
        with contextlib.closing(body):  # `on_progress` may abort the read.
            for block in body.iter_chunks(PROGRESS_BYTES):
                content.write(block)
                self.on_progress()
        return content.getvalue()


class S3File(io.RawIOBase):
    """Arrow serializes the reads of a Python file, so `ranges` are fetched together beforehand."""

    def __init__(self, handle: S3Handle, ranges: Sequence[ByteRange]) -> None:
        self._handle = handle
        self._position = 0
        self._ranges = sorted(ranges)
        self._contents = handle.read_ranges(self._ranges)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._handle.size)[whence]
        return self._position

    def read(self, size: int = -1) -> Any:
        start, remaining = self._position, max(0, self._handle.size - self._position)
        self._position = stop = start + (remaining if size < 0 else min(size, remaining))
        index = bisect.bisect_right(self._ranges, start, key=lambda item: item[0]) - 1
        if index < 0 or stop > self._ranges[index][1]:
            return self._handle.read_ranges([(start, stop)])[0]
        offset = self._ranges[index][0]
        return memoryview(self._contents[index])[start - offset : stop - offset]
