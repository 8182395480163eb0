"""All requests that list or read input on S3. See journal/bug-s3-truncated-reply-without-length.md.

Arrow takes a truncated reply for a complete one, hides ETags and keys with an empty component, and
reports a denied read of a few bytes as a failure of the server.
"""

import bisect
import errno
import functools
import io
import os
import ssl
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

import botocore
import botocore.config
import botocore.exceptions
import botocore.parsers
import pyarrow as pa
import xxhash
from pyarrow import fs

from shardembed.data.directories import DirectoryEntry, DirectoryReader
from shardembed.data.files import translate_read_errors
from shardembed.data.filesystem import (
    S3_CONNECT_TIMEOUT_SECONDS,
    S3_REQUEST_TIMEOUT_SECONDS,
    get_s3_endpoint,
)
from shardembed.data.handles import ByteRange, InputHandle
from shardembed.data.s3_session import create_reading_session, register_key_reload
from shardembed.data.s3_upload import split_path, translate_client_errors
from shardembed.system.threads import map_in_threads

MAX_REQUEST_BYTES = 8 << 20
READ_THREAD_COUNT = 8
MAX_CONNECTION_COUNT = 64
MAX_REQUEST_ATTEMPT_COUNT = 3

Reply = TypeVar("Reply")


class TruncatedReplyError(Exception):
    """A reply without Content-Length has ended early."""


TRUNCATION_ERRORS = (
    TruncatedReplyError,
    botocore.exceptions.IncompleteReadError,
    botocore.exceptions.ResponseStreamingError,
    botocore.parsers.ResponseParserError,
)


@functools.cache
def create_reading_client(region: str, aws_environment: frozenset[tuple[str, str]]) -> Any:
    """Like Arrow's client, it reads public buckets, trusts the system's CAs and uses no proxy."""
    session = create_reading_session()
    config = botocore.config.Config(
        connect_timeout=S3_CONNECT_TIMEOUT_SECONDS,
        read_timeout=S3_REQUEST_TIMEOUT_SECONDS,
        retries={"mode": "standard"},
        max_pool_connections=MAX_CONNECTION_COUNT,
        proxies={},
        # Some stores send the checksum of the whole object with a range of it.
        response_checksum_validation="when_required",
        signature_version=None if session.get_credentials() else botocore.UNSIGNED,
    )
    ca_file = dict(aws_environment).get("AWS_CA_BUNDLE") or ssl.get_default_verify_paths().cafile
    try:
        client = session.client(
            "s3", region, endpoint_url=get_s3_endpoint(), verify=ca_file, config=config
        )
    except ValueError as error:  # The endpoint is not a valid URL.
        raise OSError(str(error)) from error
    return register_key_reload(session, client)


@translate_client_errors()
def send_request(filesystem: fs.S3FileSystem, request: Callable[[Any], Reply]) -> Reply:
    """Call `request` with a client. boto3 retries other failures, but not a truncated body."""
    environment = frozenset(item for item in os.environ.items() if item[0].startswith("AWS_"))
    client = create_reading_client(filesystem.region, environment)
    for _ in range(MAX_REQUEST_ATTEMPT_COUNT):
        try:
            return request(client)
        except TRUNCATION_ERRORS as error:
            message = f"AWS Error: the reply is truncated: {error}"
    raise OSError(errno.EIO, message)


def get_entity_tag(reply: dict[str, Any]) -> str:
    """Stores differ in whether they quote the ETag in a listing, and a proxy may mark it weak."""
    return str(reply.get("ETag", "")).removeprefix("W/").strip('"')


def compute_change_time(reply: dict[str, Any]) -> int:
    """The modification time of an object is in seconds, so two versions can share it."""
    seconds = int(reply["LastModified"].timestamp()) if "LastModified" in reply else 0
    return xxhash.xxh3_64_intdigest(f"{seconds} {get_entity_tag(reply)}".encode()) >> 1


def read_object_status(filesystem: fs.S3FileSystem, path: str) -> dict[str, Any] | None:
    def request_status(client: Any) -> dict[str, Any] | None:
        try:
            return dict(client.head_object(**split_path(path)))
        except botocore.exceptions.ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] != 404:
                raise
            return None

    return send_request(filesystem, request_status)


def check_object_readable(filesystem: fs.S3FileSystem, path: str) -> None:
    arguments = {**split_path(path), "Range": "bytes=0-0"}
    send_request(filesystem, lambda client: client.get_object(**arguments)["Body"].close())


class S3DirectoryReader(DirectoryReader):
    """An object of 0 bytes with the name of a directory is only its marker."""

    def find_entries(self, path: str, includes_directory: bool = True) -> list[DirectoryEntry]:
        entries = []
        if not path.endswith("/") and (reply := read_object_status(self.filesystem, path)):
            size = reply["ContentLength"]
            entries = [DirectoryEntry(path, path, "file", size, compute_change_time(reply))]
            if size and not includes_directory:
                return entries
        pages = self._iterate_pages(path, MaxKeys=1)
        if any(page.get("Contents") or page.get("CommonPrefixes") for page in pages):
            entries.append(DirectoryEntry(path, path, "directory"))
        return drop_markers(entries)

    def list_children(self, directory: str) -> list[DirectoryEntry]:
        bucket, entries = split_path(directory)["Bucket"], []
        for page in self._iterate_pages(directory):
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

    def _iterate_pages(self, directory: str, **arguments: Any) -> Iterator[dict[str, Any]]:
        bucket, _, prefix = f"{directory}/".partition("/")

        def request_page(client: Any) -> dict[str, Any]:
            page = client.list_objects_v2(Bucket=bucket, Prefix=prefix, Delimiter="/", **arguments)
            if "IsTruncated" not in page:
                raise TruncatedReplyError("a page of the listing is empty")
            return dict(page)

        while True:
            yield (page := send_request(self.filesystem, request_page))
            if not page["IsTruncated"]:
                return
            if not (token := page.get("NextContinuationToken")):
                raise OSError("The server sent part of a listing without a continuation token")
            arguments["ContinuationToken"] = token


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
        if (reply := read_object_status(self.filesystem, self.path)) is None:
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
            content = bytes(reply["Body"].read())
            if get_entity_tag(reply) not in ("", self._entity_tag):
                self._is_replaced = True
                raise OSError(errno.ESTALE, "The object was replaced while it was read")
            if len(content) != stop - start:
                raise TruncatedReplyError(f"{len(content)} of {stop - start} bytes")
            return content

        content = send_request(self.filesystem, request_part)
        self.on_progress()
        return content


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
