"""Concurrent uploads hold one part each, and a fixed number of further parts."""

import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from shardembed.filesystems.s3 import upload as s3_upload
from tests.support.clusters import wait_until

PART_BYTES, UPLOAD_COUNT, PART_COUNT = 2**20, 4, 8


def test_slow_store_bounds_the_buffered_parts(monkeypatch):
    is_released, blocked_keys, parts = threading.Event(), set(), {}

    def upload_part(**request):
        blocked_keys.add(request["Key"])
        is_released.wait()
        content = request["Body"].read()
        parts[request["Key"], request["PartNumber"]] = (len(content), set(content))
        return {"ETag": "1"}

    def write_object(index):
        with s3_upload.S3Upload(f"bucket/{index}") as upload:
            for part_index in range(PART_COUNT):
                for _ in range(64):
                    upload.write(bytes([part_index]) * (PART_BYTES // 64))
            upload.complete()

    client = mock.MagicMock(upload_part=upload_part)
    monkeypatch.setattr(s3_upload, "MIN_PART_BYTES", PART_BYTES)
    monkeypatch.setattr(s3_upload, "get_client", lambda *_, **__: client)
    tracemalloc.start()
    with ThreadPoolExecutor(UPLOAD_COUNT) as executor:
        futures = [executor.submit(write_object, index) for index in range(UPLOAD_COUNT)]
        try:
            wait_until(lambda: len(blocked_keys) == UPLOAD_COUNT, "a request of each upload")
        finally:
            is_released.set()
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    for future in futures:
        future.result()
    assert parts == {
        (str(index), part_index + 1): (PART_BYTES, {part_index})
        for index in range(UPLOAD_COUNT)
        for part_index in range(PART_COUNT)
    }
    assert peak_bytes < 1.5 * (UPLOAD_COUNT + s3_upload.UPLOAD_THREAD_COUNT + 1) * PART_BYTES
