"""All requests that change S3 objects. See journal/serving-safety.md.

Arrow's uploads cannot be aborted, end at 97 GiB, and have no checksum, which Object Lock requires.
Each of its deletions also writes the key of the directory, beyond the rate limit of some stores.
"""

import base64
import contextlib
import errno
import functools
import hashlib
import io
import os
import secrets
import threading
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import botocore.config
import botocore.exceptions
from pyarrow import fs

from shardembed.data.filesystem import (
    S3_CONNECT_TIMEOUT_SECONDS,
    S3_REQUEST_TIMEOUT_SECONDS,
    get_s3_endpoint,
)
from shardembed.data.s3_session import create_session, register_key_reload
from shardembed.outages import OUTAGE_HTTP_STATUSES, is_outage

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


@functools.cache
def create_client(region: str, aws_environment: frozenset[tuple[str, str]], is_brief: bool) -> Any:
    """`aws_environment` is only a cache key: boto3 reads the credentials and the CA itself."""
    config = botocore.config.Config(
        connect_timeout=S3_CONNECT_TIMEOUT_SECONDS,
        read_timeout=S3_CONNECT_TIMEOUT_SECONDS if is_brief else S3_REQUEST_TIMEOUT_SECONDS,
        retries={"mode": "standard"} | ({"total_max_attempts": 1} if is_brief else {}),
        request_checksum_calculation="when_required",
    )
    try:
        session = create_session()
        client = session.client("s3", region, endpoint_url=get_s3_endpoint(), config=config)
    except ValueError as error:  # The endpoint is not a valid URL.
        raise OSError(str(error)) from error
    return register_key_reload(session, client)


def get_client(filesystem: fs.S3FileSystem, is_brief: bool = False) -> Any:
    """With `is_brief`, a request is sent once and has a short timeout."""
    environment = frozenset(item for item in os.environ.items() if item[0].startswith("AWS_"))
    return create_client(filesystem.region, environment, is_brief)


def split_path(path: str) -> dict[str, str]:
    bucket, _, key = path.partition("/")
    return {"Bucket": bucket, "Key": key}


def describe_body(content: bytes) -> dict[str, Any]:
    """Content-MD5 is the checksum that all S3-compatible stores accept."""
    digest = hashlib.md5(content, usedforsecurity=False).digest()
    # Bytes would be sent by one `sendall`, whose timeout limits the duration of all of it.
    return {"Body": io.BytesIO(content), "ContentMD5": base64.b64encode(digest).decode()}


@contextlib.contextmanager
def translate_client_errors() -> Iterator[None]:
    """Raise OSError. A transient failure has the error number EIO, which `is_outage` accepts.

    Its message begins like those of Arrow, so one search of the logs finds every outage.
    """
    try:
        yield
    except (botocore.exceptions.ConnectionError, botocore.exceptions.HTTPClientError) as error:
        if "CERTIFICATE_VERIFY_FAILED" in str(error):
            raise OSError(f"{error}. Set AWS_CA_BUNDLE for a private CA") from error
        raise OSError(errno.EIO, f"AWS Error: {error}") from error
    except botocore.exceptions.ClientError as error:
        if error.response["Error"].get("Code") == "NoSuchKey":
            raise FileNotFoundError(str(error)) from error
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        is_timeout = error.response["Error"].get("Code") == "RequestTimeout"
        if status in OUTAGE_HTTP_STATUSES or is_timeout:
            raise OSError(errno.EIO, f"AWS Error: {error}") from error
        raise OSError(str(error)) from error
    except botocore.exceptions.BotoCoreError as error:
        raise OSError(str(error)) from error


@translate_client_errors()
def delete_object(filesystem: fs.S3FileSystem, path: str) -> None:
    get_client(filesystem).delete_object(**split_path(path))


@translate_client_errors()
def copy_object(filesystem: fs.S3FileSystem, source_path: str, target_path: str) -> None:
    get_client(filesystem).copy_object(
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
def swap_object(
    filesystem: fs.S3FileSystem, path: str, content: bytes, expected_content: bytes | None
) -> bool:
    """Write the object only if it has `expected_content`, or for None if it is absent.

    The result is also False if the write was applied, but repeated because its reply was lost.
    """
    client, etag = get_client(filesystem), None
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
def has_conditional_writes(filesystem: fs.S3FileSystem, probe_path: str) -> bool:
    """Some S3-compatible stores ignore the conditions. This creates the object `probe_path`."""
    client = get_client(filesystem)
    try:
        put_object_if(client, probe_path, b"", None)
        return not put_object_if(client, probe_path, b"", f'"{"0" * 32}"')
    except botocore.exceptions.ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] == 501:
            return False
        raise


class S3Upload(io.RawIOBase):
    """A stream that replaces the object `path` atomically in `complete`. Methods raise OSError.

    Closing it before that aborts the upload, and leaves an existing object unchanged. It buffers
    one part, and `getvalue` passes that on without a copy.
    """

    def __init__(self, filesystem: fs.S3FileSystem, path: str) -> None:
        self._filesystem = filesystem
        self._target = split_path(path)
        self._token = secrets.token_hex(8)
        self._buffer = io.BytesIO()
        self._parts: list[Future[dict[str, Any]]] = []
        self._executor = ThreadPoolExecutor(UPLOAD_THREAD_COUNT)
        with translate_client_errors():
            self._client = get_client(filesystem)

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if error and is_outage(error):  # Retries of the abort would delay the report of `error`.
            self._client = get_client(self._filesystem, is_brief=True)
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
