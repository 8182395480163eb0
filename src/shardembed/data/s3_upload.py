"""Streaming uploads to S3 of any size that S3 accepts. See journal/serving-safety.md.

Arrow's stream cannot be aborted, and its 10,000 parts of a fixed 10 MiB end at 97 GiB.
"""

import contextlib
import errno
import functools
import io
import os
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import boto3
import botocore.config
import botocore.exceptions
from pyarrow import fs

from shardembed.data.filesystem import S3_CONNECT_TIMEOUT_SECONDS, S3_REQUEST_TIMEOUT_SECONDS

MIN_PART_BYTES = 10 * 2**20
MAX_PART_BYTES = 5 * 2**30
# Some S3-compatible stores require parts of equal size, so the size grows only after 48 GiB.
EQUAL_PART_COUNT = 5000
PARTS_PER_DOUBLING = 500
UPLOAD_THREAD_COUNT = 3


def get_part_size(part_index: int) -> int:
    doubling_count = max(0, (part_index - EQUAL_PART_COUNT) // PARTS_PER_DOUBLING + 1)
    return min(MIN_PART_BYTES << doubling_count, MAX_PART_BYTES)


@functools.cache
def create_client(region: str, aws_environment: frozenset[tuple[str, str]]) -> Any:
    """`aws_environment` is only a cache key: boto3 reads the endpoint and credentials itself."""
    config = botocore.config.Config(
        connect_timeout=S3_CONNECT_TIMEOUT_SECONDS,
        read_timeout=S3_REQUEST_TIMEOUT_SECONDS,
        retries={"mode": "standard"},
        request_checksum_calculation="when_required",
    )
    return boto3.Session().client("s3", region_name=region, config=config)


@contextlib.contextmanager
def translate_client_errors() -> Iterator[None]:
    """Raise OSError. A transient failure has the error number EIO, which `is_outage` accepts."""
    try:
        yield
    except (botocore.exceptions.ConnectionError, botocore.exceptions.HTTPClientError) as error:
        raise OSError(errno.EIO, str(error)) from error
    except botocore.exceptions.ClientError as error:
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        is_timeout = error.response["Error"].get("Code") == "RequestTimeout"
        if status >= 500 or status == 429 or is_timeout:
            raise OSError(errno.EIO, str(error)) from error
        raise OSError(str(error)) from error
    except botocore.exceptions.BotoCoreError as error:
        raise OSError(str(error)) from error


class S3Upload(io.RawIOBase):
    """A stream that replaces the object `path` atomically in `complete`. Methods raise OSError.

    Closing it before that aborts the upload, and leaves an existing object unchanged.
    """

    def __init__(self, filesystem: fs.S3FileSystem, path: str) -> None:
        bucket, _, key = path.partition("/")
        self._target = {"Bucket": bucket, "Key": key}
        self._buffer = bytearray()
        self._parts: list[Future[dict[str, Any]]] = []
        self._executor = ThreadPoolExecutor(UPLOAD_THREAD_COUNT)
        environment = frozenset(item for item in os.environ.items() if item[0].startswith("AWS_"))
        with translate_client_errors():
            self._client = create_client(filesystem.region, environment)

    def writable(self) -> bool:
        return True

    def write(self, content: Any) -> int:
        view = memoryview(content)
        self._buffer += view
        while len(self._buffer) >= (part_size := get_part_size(len(self._parts))):
            self._submit_part(self._buffer[:part_size])
            del self._buffer[:part_size]
        return view.nbytes

    @translate_client_errors()
    def complete(self) -> None:
        if self._parts:
            if self._buffer:
                self._submit_part(self._buffer)
            parts = [
                {"PartNumber": part_number, "ETag": part.result()["ETag"]}
                for part_number, part in enumerate(self._parts, 1)
            ]
            self._client.complete_multipart_upload(**self._target, MultipartUpload={"Parts": parts})
            del self._target["UploadId"]
        else:
            self._client.put_object(**self._target, Body=self._buffer)
        self.close()

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        if upload_id := self._target.pop("UploadId", None):
            with contextlib.suppress(OSError), translate_client_errors():
                self._client.abort_multipart_upload(**self._target, UploadId=upload_id)
        super().close()

    @translate_client_errors()
    def _submit_part(self, content: bytearray) -> None:
        if not self._parts:
            reply = self._client.create_multipart_upload(**self._target)
            self._target["UploadId"] = reply["UploadId"]
        if len(self._parts) >= UPLOAD_THREAD_COUNT:
            self._parts[-UPLOAD_THREAD_COUNT].result()
        arguments = {**self._target, "PartNumber": len(self._parts) + 1, "Body": content}
        self._parts.append(self._executor.submit(self._client.upload_part, **arguments))
