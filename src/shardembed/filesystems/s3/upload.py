"""All requests that change S3 objects. See journal/design/serving-safety.md.

Arrow's uploads cannot be aborted, end at 97 GiB, and have no checksum, which Object Lock requires.
Each of its deletions also writes the key of the directory, beyond the rate limit of some stores.
"""

import base64
import contextlib
import hashlib
import io
import secrets
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import botocore.config
import botocore.exceptions

from shardembed.filesystems.s3.client import get_client, split_path, translate_client_errors
from shardembed.outages import is_outage

MIN_PART_BYTES = 10 * 2**20
MAX_PART_BYTES = 5 * 2**30
# Some S3-compatible stores require parts of equal size, so the size grows only after 48 GiB.
EQUAL_PART_COUNT = 5000
PARTS_PER_DOUBLING = 500
UPLOAD_THREAD_COUNT = 3
# The parts that all uploads of a process send in the background, since each holds its memory.
BACKGROUND_PART_SEMAPHORE = threading.BoundedSemaphore(UPLOAD_THREAD_COUNT)
# 412: the condition is false. 409: a concurrent write won. 404: If-Match found no object.
CONFLICT_HTTP_STATUSES = (404, 409, 412)
UPLOAD_TOKEN_KEY = "upload-token"


def get_part_size(part_index: int) -> int:
    doubling_count = max(0, (part_index - EQUAL_PART_COUNT) // PARTS_PER_DOUBLING + 1)
    return min(MIN_PART_BYTES << doubling_count, MAX_PART_BYTES)


def describe_body(content: bytes) -> dict[str, Any]:
    """Content-MD5 is the checksum that all S3-compatible stores accept."""
    digest = hashlib.md5(content, usedforsecurity=False).digest()
    # Bytes would be sent by one `sendall`, whose timeout limits the duration of all of it.
    return {"Body": io.BytesIO(content), "ContentMD5": base64.b64encode(digest).decode()}


@translate_client_errors()
def delete_object(path: str) -> None:
    client = get_client()
    with contextlib.suppress(client.exceptions.NoSuchKey):  # Only some stores report it.
        client.delete_object(**split_path(path))


@translate_client_errors()
def copy_object(source_path: str, target_path: str) -> None:
    get_client().copy_object(
        **split_path(target_path), CopySource=split_path(source_path), ChecksumAlgorithm="CRC32"
    )


def put_object_if(client: Any, path: str, content: bytes, etag: str | None) -> bool:
    """Write the object only if it has `etag`, or for None if it is absent."""
    condition = {"IfNoneMatch": "*"} if etag is None else {"IfMatch": etag}
    try:
        client.put_object(**split_path(path), **describe_body(content), **condition)
    except botocore.exceptions.ClientError as error:
        is_conflict = error.response["ResponseMetadata"]["HTTPStatusCode"] in CONFLICT_HTTP_STATUSES
        if is_conflict and error.response["Error"].get("Code") != "NoSuchBucket":
            return False
        raise
    return True


@translate_client_errors()
def swap_object(path: str, content: bytes, expected_content: bytes | None) -> bool:
    """Write the object only if it has `expected_content`, or for None if it is absent.

    The result is also False if the write was applied, but repeated because its reply was lost.
    """
    client, etag = get_client(), None
    if expected_content is not None:
        try:
            reply = client.get_object(**split_path(path))
        except client.exceptions.NoSuchKey:
            return False
        if reply["Body"].read() != expected_content:
            return False
        etag = reply["ETag"]
    return put_object_if(client, path, content, etag)


@translate_client_errors()
def has_conditional_writes(probe_path: str) -> bool:
    """Some S3-compatible stores ignore or refuse a condition. This creates `probe_path`.

    Only the contents decide, since a write whose reply was lost fails when it is repeated.
    """
    client = get_client()
    try:
        put_object_if(client, probe_path, b"created", None)
        put_object_if(client, probe_path, b"ignores If-None-Match", None)
        put_object_if(client, probe_path, b"ignores If-Match", f'"{"0" * 32}"')
        reply = client.get_object(**split_path(probe_path))
        return reply["Body"].read() == b"created" and (
            put_object_if(client, probe_path, b"replaced", reply["ETag"])
            or client.get_object(**split_path(probe_path))["Body"].read() == b"replaced"
        )
    except client.exceptions.NoSuchKey:
        return False
    except botocore.exceptions.ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] == 501:
            return False
        raise


class S3Upload(io.RawIOBase):
    """A stream that replaces the object `path` atomically in `complete`. Methods raise OSError.

    Closing it before that aborts the upload, and leaves an existing object unchanged. It buffers
    one part, and `getvalue` passes that on without a copy.
    """

    def __init__(self, path: str) -> None:
        self._target = split_path(path)
        self._token = secrets.token_hex(8)
        self._buffer = io.BytesIO()
        self._parts: list[Future[dict[str, Any]]] = []
        self._executor = ThreadPoolExecutor(UPLOAD_THREAD_COUNT)
        with translate_client_errors():
            self._client = get_client()

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if error and is_outage(error):  # Retries of the abort would delay the report of `error`.
            self._client = get_client(is_brief=True)
        self.close()

    def writable(self) -> bool:
        return True

    def write(self, content: Any) -> int:
        view = memoryview(content)
        offset = 0
        while offset < view.nbytes:
            free_bytes = get_part_size(len(self._parts)) - self._buffer.tell()
            offset += (byte_count := self._buffer.write(view.cast("B")[offset:][:free_bytes]))
            if byte_count == free_bytes:
                self._submit_part()
        return view.nbytes

    @translate_client_errors()
    def complete(self) -> None:
        if self._parts:
            if self._buffer.tell():
                self._submit_part()
            parts = [
                {"PartNumber": part_number, "ETag": part.result()["ETag"]}
                for part_number, part in enumerate(self._parts, 1)
            ]
            self._complete_parts(parts)
            del self._target["UploadId"]
        else:
            self._client.put_object(**self._target, **describe_body(self._buffer.getvalue()))
        self.close()

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        if upload_id := self._target.pop("UploadId", None):
            with contextlib.suppress(OSError), translate_client_errors():
                self._client.abort_multipart_upload(**self._target, UploadId=upload_id)
        self._buffer.close()
        super().close()

    def _complete_parts(self, parts: list[dict[str, Any]]) -> None:
        try:
            self._client.complete_multipart_upload(**self._target, MultipartUpload={"Parts": parts})
        except botocore.exceptions.ClientError as error:
            if error.response["Error"].get("Code") != "NoSuchUpload":
                raise
            # The client repeats a completion whose reply was lost.
            reply = self._client.head_object(Bucket=self._target["Bucket"], Key=self._target["Key"])
            metadata = {key.lower(): value for key, value in reply["Metadata"].items()}
            if metadata.get(UPLOAD_TOKEN_KEY) != self._token:
                raise

    @translate_client_errors()
    def _submit_part(self) -> None:
        if not self._parts:
            metadata = {UPLOAD_TOKEN_KEY: self._token}
            reply = self._client.create_multipart_upload(**self._target, Metadata=metadata)
            self._target["UploadId"] = reply["UploadId"]
        if len(self._parts) >= UPLOAD_THREAD_COUNT:
            self._parts[-UPLOAD_THREAD_COUNT].result()
        content, self._buffer = self._buffer.getvalue(), io.BytesIO()
        # Waiting for the semaphore would let an outage of one store block the uploads to another.
        is_background = BACKGROUND_PART_SEMAPHORE.acquire(blocking=False)
        self._parts.append(self._executor.submit(self._upload_part, len(self._parts) + 1, content))
        if is_background:
            self._parts[-1].add_done_callback(lambda _: BACKGROUND_PART_SEMAPHORE.release())
        else:
            self._parts[-1].result()

    def _upload_part(self, number: int, content: bytes) -> dict[str, Any]:
        return self._client.upload_part(**self._target, PartNumber=number, **describe_body(content))
