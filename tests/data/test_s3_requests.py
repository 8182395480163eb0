"""The requests that reach an S3 endpoint with a private certificate authority."""

import base64
import hashlib
import http.server
import ssl
import subprocess
import threading

import pytest

from shardembed.checkpoint.object_store import open_store
from shardembed.errors import InvalidJobError
from shardembed.export_format.directory import ExportDirectory
from shardembed.filesystems.s3 import upload as s3_upload
from shardembed.outages import is_outage

REPLY = b"<Result><UploadId>1</UploadId></Result>"


class RecordingHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def record_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path, self.headers, body))
        self.send_response(200)
        self.send_header("ETag", "1")
        self.send_header("Content-Length", str(len(REPLY)))
        self.end_headers()
        self.wfile.write(REPLY * (self.command != "HEAD"))

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = record_request

    def log_message(self, *arguments):
        pass


@pytest.fixture
def requests(tmp_path, monkeypatch):
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=test"
    command += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=tmp_path, capture_output=True, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "ca.pem", tmp_path / "key.pem")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RecordingHandler) as server:
        server.socket, server.requests = context.wrap_socket(server.socket, server_side=True), []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name, value in {
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL_S3": f"127.0.0.1:{server.server_port}",  # Without a scheme.
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_CA_BUNDLE": str(tmp_path / "ca.pem"),
            "no_proxy": "127.0.0.1",
        }.items():
            monkeypatch.setenv(name, value)
        yield server.requests
        server.shutdown()


def test_writes_have_checksums_and_change_no_directory_key(requests, monkeypatch):
    monkeypatch.setattr(s3_upload, "MIN_PART_BYTES", 4)
    store, directory = open_store("s3://bucket/commits"), ExportDirectory("s3://bucket/model")
    store.publish_file("a", b"1")
    store.publish_file("b", b"123456")
    store.delete_file("a")
    directory.write_file("c", b"2")
    directory.rename("c", "d")
    directory.delete("d")
    writes = [request for request in requests if request[0] == "PUT"]
    names = [path.partition("?")[0].rpartition("/")[2] for _, path, _, _ in writes]
    assert names == ["a", "b", "b", "c", "d"]
    for _, _, headers, body in writes[:-1]:
        assert base64.b64decode(headers["Content-MD5"]) == hashlib.md5(body).digest()
    assert writes[-1][2]["x-amz-checksum-algorithm"]
    assert [path[-1] for method, path, _, _ in requests if method == "DELETE"] == ["a", "c", "d"]


def test_private_authority_needs_aws_ca_bundle(requests, monkeypatch):
    assert ExportDirectory("s3://bucket/model").read_file("a") == REPLY
    monkeypatch.delenv("AWS_CA_BUNDLE")
    directory = ExportDirectory("s3://bucket/model")
    for operation in (lambda: directory.read_file("a"), lambda: directory.write_file("a", b"")):
        with pytest.raises(OSError, match=r"(?i)certificate") as raised:
            operation()
        assert not is_outage(raised.value)
    monkeypatch.setenv("AWS_CA_BUNDLE", "absent.pem")
    with pytest.raises(InvalidJobError, match="AWS_CA_BUNDLE"):
        ExportDirectory("s3://bucket/model")
