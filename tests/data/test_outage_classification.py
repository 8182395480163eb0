"""Which errors of files and of S3 count as an outage."""

import errno
import http.server
import os
import threading

import pytest

from shardembed.data.input_files.files import InputUnavailableError, translate_read_errors
from shardembed.errors import InvalidInputError, PeerError
from shardembed.export_format.directory import ExportDirectory
from shardembed.outages import is_outage


class StatusHandler(http.server.BaseHTTPRequestHandler):
    def send_status(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(self.server.status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_HEAD = do_POST = do_PUT = send_status

    def log_message(self, *arguments):
        pass


@pytest.fixture
def server(monkeypatch):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler) as server:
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


@pytest.mark.parametrize(
    ("status", "is_expected"), [(408, True), (429, True), (502, True), (400, False), (403, False)]
)
def test_reads_and_writes_of_s3_classify_a_status_alike(server, status, is_expected):
    server.status = status
    directory = ExportDirectory("s3://bucket/model")
    for operation in (lambda: directory.read_file("a"), lambda: directory.write_file("a", b"1")):
        with pytest.raises(OSError) as raised:
            operation()
        assert is_outage(raised.value) == is_expected, raised.value


@pytest.mark.parametrize(
    ("name", "error_type"),
    [
        *(
            (name, InputUnavailableError)
            for name in ("ENOTCONN", "ECONNABORTED", "ECONNRESET", "EHOSTDOWN", "EHOSTUNREACH")
        ),
        *((name, InvalidInputError) for name in ("EACCES", "ENOENT", "EISDIR")),
    ],
)
def test_disconnected_mount_is_an_outage(name, error_type):
    number = getattr(errno, name)
    with pytest.raises(error_type), translate_read_errors("/mnt/input/day.parquet"):
        raise OSError(number, os.strerror(number))


def test_broken_connection_to_a_host_is_no_outage_of_storage():
    error = PeerError("the host closed the connection")
    error.__cause__ = OSError(errno.ECONNRESET, os.strerror(errno.ECONNRESET))
    assert not is_outage(error)
