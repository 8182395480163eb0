"""A receiver replies to an append before its write has ended."""

import errno
import threading

import pytest

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.files import BLOCK_BYTES
from shardembed.checkpoint.format.names import FileName, get_job_tag
from shardembed.checkpoint.redundancy.remote import FileRequest, FileService
from shardembed.system.threads import start_thread
from tests.support.checkpoints import JOB_ID, inject_faults

JOB_TAG = get_job_tag(JOB_ID)
NAME = FileName(JOB_TAG, 0, 1, "h0").extend_uniquely("full")
BLOCK = memoryview(bytes(range(256)) * (BLOCK_BYTES // 256))


@pytest.fixture
def service(tmp_path):
    service = FileService(CommitDirectory(tmp_path), JOB_TAG, lambda: None)
    service.set_generation(1)
    return service


@pytest.mark.parametrize("operation", ["append", "finish"])
def test_failed_write_fails_the_next_request_and_deletes_the_file(tmp_path, service, operation):
    errors = [OSError(errno.EIO, "injected")]

    def fail_first_write(name, **context):
        if name == "commit.write" and errors:
            raise errors.pop()

    with inject_faults(fail_first_write):
        service.handle_request(FileRequest("append", NAME), BLOCK)
        result, _ = service.handle_request(FileRequest(operation, NAME, len(BLOCK)), BLOCK[:0])
    assert "injected" in result.error_message
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("operation", ["read", "finish", "discard"])
def test_request_waits_for_the_running_write(tmp_path, service, operation):
    is_released = threading.Event()
    with inject_faults(lambda name, **_: name == "commit.write" and is_released.wait()):
        service.handle_request(FileRequest("append", NAME), BLOCK)
        offset = len(BLOCK) if operation == "finish" else 0
        request = FileRequest(operation, NAME, offset, len(BLOCK))
        reply = start_thread("request", service.handle_request, request, BLOCK[:0])
        try:
            with pytest.raises(TimeoutError):
                reply.result(0.1)
        finally:
            is_released.set()
        result, content = reply.result()
    assert result.error_message is None
    assert content == (BLOCK if operation == "read" else b"")
    stored = [path.read_bytes() for path in tmp_path.iterdir()]
    assert stored == ([] if operation == "discard" else [BLOCK])
