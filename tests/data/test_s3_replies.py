"""Conditional writes, repeated requests and silence of an S3-compatible store."""

import contextlib
import errno
import http.server
import socket
import threading

import pytest

from shardembed.errors import InvalidJobError
from shardembed.export.publishing.writer import check_output
from shardembed.export_format.directory import ExportDirectory
from shardembed.filesystems.s3 import upload as s3_upload
from shardembed.outages import get_exit_status

UPLOAD_REPLY = b"<Result><UploadId>1</UploadId></Result>"
TOKEN_HEADER = f"x-amz-meta-{s3_upload.UPLOAD_TOKEN_KEY}"


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def reply_to_request(self):
        self.content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, content, headers = self.server.build_reply(self) or (200, UPLOAD_REPLY, {})
        self.send_response(status)
        for name, value in {"ETag": "1", "Content-Length": len(content), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content * (self.command != "HEAD"))

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = reply_to_request

    def log_message(self, *arguments):
        pass


def build_error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


@pytest.fixture
def server(monkeypatch):
    monkeypatch.setattr(s3_upload, "MIN_PART_BYTES", 4)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name, value in {
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{server.server_port}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "no_proxy": "127.0.0.1",
        }.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.mark.parametrize("reply", [None, build_error(501, "NotImplemented")])
def test_store_without_conditional_writes_is_refused_as_an_output(server, reply):
    server.build_reply = lambda request: reply if "If-Match" in request.headers else None
    with pytest.raises(InvalidJobError, match="does not support PutObject with If-Match") as raised:
        check_output("s3://bucket/model")
    assert get_exit_status(raised.value) == 2


@pytest.mark.parametrize(
    "defect", [None, "ignores_if_none_match", "ignores_if_match", "refuses_if_match"]
)
@pytest.mark.parametrize("is_reply_lost", [False, True])
def test_output_is_accepted_only_if_each_condition_works(server, defect, is_reply_lost):
    """With `is_reply_lost`, the store applies each write, and then the client repeats it."""
    tags = {}

    def apply_conditions(request):
        path, headers = request.path, request.headers
        if request.command in ("GET", "HEAD") and path in tags:
            return 200, tags[path][1], {"ETag": tags[path][0]}
        if request.command != "PUT":
            return None
        for _ in range(1 + is_reply_lost):
            tag = tags.get(path, [None])[0]
            if "If-None-Match" in headers and tag and defect != "ignores_if_none_match":
                return build_error(412, "PreconditionFailed")
            is_match = headers["If-Match"] == tag and defect != "refuses_if_match"
            if "If-Match" in headers and not is_match and defect != "ignores_if_match":
                return build_error(412, "PreconditionFailed")
            tags[path] = f'"{headers["Content-MD5"]}"', request.content
        return 200, b"", {"ETag": tags[path][0]}

    server.build_reply = apply_conditions
    directory = ExportDirectory("s3://bucket/model")
    with pytest.raises(OSError, match="If-Match") if defect else contextlib.nullcontext():
        directory.check_conditional_writes()


@pytest.mark.parametrize(
    "error", [(412, "PreconditionFailed"), (409, "ConditionalRequestConflict"), (404, "NoSuchKey")]
)
def test_refused_condition_is_a_conflict(server, error):
    conditions = []

    def refuse_write(request):
        if request.command == "PUT":
            conditions.append((request.headers["If-Match"], request.headers["If-None-Match"]))
            return build_error(*error)

    server.build_reply, directory = refuse_write, ExportDirectory("s3://bucket/model")
    for expected_content in (UPLOAD_REPLY, None, b"another version"):
        assert not directory.replace_object("model.json", b"new", expected_content)
    assert conditions == [("1", None), (None, "*")]


@pytest.mark.parametrize("is_applied", [False, True])
def test_repeated_completion_succeeds_only_if_the_first_one_was_applied(server, is_applied):
    metadata = {TOKEN_HEADER: "of an earlier upload"}

    def forget_upload(request):
        if TOKEN_HEADER in request.headers and is_applied:
            metadata[TOKEN_HEADER] = request.headers[TOKEN_HEADER]
        if request.command == "POST" and "uploadId" in request.path:
            return build_error(404, "NoSuchUpload")
        return (200, b"", metadata) if request.command == "HEAD" else None

    server.build_reply, directory = forget_upload, ExportDirectory("s3://bucket/model")
    if is_applied:
        directory.write_file("a", b"123456")
    else:
        with pytest.raises(OSError, match="NoSuchUpload"):
            directory.write_file("a", b"123456")


def test_body_is_sent_in_blocks_that_each_have_their_own_timeout(server, monkeypatch):
    sizes, sendall = [], socket.socket.sendall

    def record_size(connection, content):
        sizes.append(len(content))
        sendall(connection, content)

    monkeypatch.setattr(s3_upload, "MIN_PART_BYTES", 2**22)
    monkeypatch.setattr(socket.socket, "sendall", record_size)
    server.build_reply = lambda request: None
    ExportDirectory("s3://bucket/model").write_file("a", bytes(3 * 2**21))
    assert sum(sizes) > 3 * 2**21 and max(sizes) <= 2**18


def test_upload_is_aborted_without_retries_in_an_outage(server):
    abort_paths = []

    def refuse_abort(request):
        if request.command == "DELETE":
            abort_paths.append(request.path)
            return build_error(503, "SlowDown")

    server.build_reply, directory = refuse_abort, ExportDirectory("s3://bucket/model")
    with pytest.raises(OSError, match="injected"), directory.create_file("a") as file:
        file.write(b"123456")
        raise OSError(errno.EIO, "injected")
    assert len(abort_paths) == 1
