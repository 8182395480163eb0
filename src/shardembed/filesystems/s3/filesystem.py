"""The objects of S3 as files, whose paths are `BUCKET/KEY`."""

from collections.abc import Iterator
from typing import Any

import botocore.exceptions
from pyarrow import fs

from shardembed.filesystems.s3.client import (
    TruncatedReplyError,
    get_client,
    send_request,
    split_path,
    translate_client_errors,
)
from shardembed.filesystems.s3.upload import S3Upload, copy_object, delete_object


def read_object_status(path: str) -> dict[str, Any] | None:
    def request_status(client: Any) -> dict[str, Any] | None:
        try:
            return dict(client.head_object(**split_path(path)))
        except botocore.exceptions.ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] != 404:
                raise
            return None

    return send_request(request_status)


def iterate_listing_pages(directory: str, **arguments: Any) -> Iterator[dict[str, Any]]:
    bucket, _, prefix = f"{directory}/".partition("/")

    def request_page(client: Any) -> dict[str, Any]:
        page = client.list_objects_v2(Bucket=bucket, Prefix=prefix, Delimiter="/", **arguments)
        if "IsTruncated" not in page:
            raise TruncatedReplyError("a page of the listing is empty")
        return dict(page)

    while True:
        yield (page := send_request(request_page))
        if not page["IsTruncated"]:
            return
        if not (token := page.get("NextContinuationToken")):
            raise OSError("The server sent part of a listing without a continuation token")
        arguments["ContinuationToken"] = token


class S3FileSystem:
    """Methods raise OSError. Those that `pyarrow.fs.FileSystem` also has behave like its own."""

    type_name = "s3"

    @translate_client_errors()
    def __init__(self) -> None:
        get_client()  # Invalid settings are reported before the first request.

    def get_file_info(self, target: str | fs.FileSelector) -> Any:
        """Only buckets and objects exist: other directories are neither found nor listed."""
        if isinstance(target, fs.FileSelector):
            bucket = split_path(target.base_dir)["Bucket"]
            return [
                fs.FileInfo(
                    f"{bucket}/{item['Key']}",
                    fs.FileType.File,
                    size=item["Size"],
                    mtime=item.get("LastModified"),
                )
                for page in iterate_listing_pages(target.base_dir)
                for item in page.get("Contents", ())
                if not item["Key"].endswith("/")
            ]
        if "/" not in target:
            send_request(lambda client: client.head_bucket(Bucket=target))
            return fs.FileInfo(target, fs.FileType.Directory)
        if (reply := read_object_status(target)) is None:
            return fs.FileInfo(target, fs.FileType.NotFound)
        return fs.FileInfo(
            target, fs.FileType.File, size=reply["ContentLength"], mtime=reply.get("LastModified")
        )

    def read_range(self, path: str, offset: int, byte_count: int | None) -> bytes:
        """One request reads all bytes, so they belong to one version of the object."""
        if byte_count == 0:
            return self.read_range(path, offset, 1)[:0]  # HTTP has no empty range.
        last_offset = "" if byte_count is None else offset + byte_count - 1
        arguments = {"Range": f"bytes={offset}-{last_offset}"} if offset or byte_count else {}

        def request_range(client: Any) -> bytes:
            try:
                reply = client.get_object(**split_path(path), **arguments)
            except botocore.exceptions.ClientError as error:
                if error.response["ResponseMetadata"]["HTTPStatusCode"] == 416:
                    return b""  # The object ends before `offset`.
                raise
            content: bytes = reply["Body"].read()
            if "ContentLength" not in reply and len(content) != byte_count:
                size = self.get_file_info(path).size
                if offset + len(content) != size:
                    raise TruncatedReplyError(f"{len(content)} bytes at offset {offset} of {size}")
            return content

        return send_request(request_range)

    def start_upload(self, path: str) -> S3Upload:
        return S3Upload(path)

    def delete_file(self, path: str) -> None:
        delete_object(path)

    def move(self, source_path: str, target_path: str) -> None:
        """The target is replaced atomically, and the source is deleted afterwards."""
        copy_object(source_path, target_path)
        delete_object(source_path)
