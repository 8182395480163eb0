"""Every kind of S3 request uses the same endpoint, proxy, region and credentials."""

import contextlib
import http.server
import os
import re
import threading

import pytest

from shardembed.checkpoint.object_store import open_store
from shardembed.data.input_files.input_storage import create_handle
from shardembed.errors import InvalidJobError
from shardembed.export_format.directory import ExportDirectory

REQUESTS = {
    "input": lambda: create_handle("s3://bucket/logs/a.csv"),
    "export_read": lambda: ExportDirectory("s3://bucket/model").read_file("a"),
    "export_listing": lambda: ExportDirectory("s3://bucket/model").list_files(),
    "export_write": lambda: ExportDirectory("s3://bucket/model").write_file("a", b""),
    "commit_read": lambda: open_store("s3://bucket/commits").read_range("a", 0, 1),
    "commit_write": lambda: open_store("s3://bucket/commits").publish_file("a", b""),
}


class RecordingHandler(http.server.BaseHTTPRequestHandler):
    def record_request(self):
        match = re.search(r"Credential=(\w+)/\d+/([\w-]+)/", self.headers["Authorization"])
        self.server.signatures.add(match.groups())
        self.send_error(404)

    do_GET = do_HEAD = do_PUT = record_request

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def start_server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RecordingHandler) as server:
        server.signatures, server.url = set(), f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def endpoint(tmp_path, monkeypatch):
    """A server that only the profile `ranking` names."""
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_PROFILE", "ranking")
    with start_server() as server:
        (tmp_path / "config").write_text(
            f"[profile ranking]\nendpoint_url = {server.url}\nregion = eu-west-3\n"
            "aws_access_key_id = profilekey\naws_secret_access_key = secret\n"
        )
        yield server


@pytest.fixture(params=REQUESTS)
def send_request(request):
    def send():
        with pytest.raises(OSError):
            REQUESTS[request.param]()

    return send


def test_profile_selects_the_endpoint_region_and_keys(endpoint, send_request):
    send_request()
    assert endpoint.signatures == {("profilekey", "eu-west-3")}


@pytest.mark.parametrize("no_proxy", ["", "127.0.0.1"])
def test_proxy_variables_apply(endpoint, send_request, monkeypatch, no_proxy):
    with start_server() as proxy:
        monkeypatch.setenv("http_proxy", proxy.url)
        monkeypatch.setenv("no_proxy", no_proxy)
        send_request()
    assert (bool(endpoint.signatures), bool(proxy.signatures)) == (bool(no_proxy), not no_proxy)


@pytest.fixture
def variables(endpoint, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint.url)
    monkeypatch.setenv("AWS_REGION", "us-west-2")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "variablekey")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")


@pytest.mark.parametrize("name", ["AWS_PROFILE", "AWS_MAX_ATTEMPTS", "AWS_CA_BUNDLE"])
def test_empty_variable_is_unset(endpoint, variables, send_request, monkeypatch, name):
    monkeypatch.setenv(name, "")
    send_request()
    assert endpoint.signatures == {("variablekey", "us-west-2")}


@pytest.mark.parametrize("name", REQUESTS)
@pytest.mark.parametrize(
    ("config", "message"),
    [("", r"profile \(ranking\)"), ("[default]\nregion = a\nregion = a\n", "parse config file")],
)
def test_unusable_profile_is_refused(endpoint, variables, tmp_path, name, config, message):
    (tmp_path / "config").write_text(config)
    with pytest.raises(InvalidJobError, match=message):
        REQUESTS[name]()
    assert not endpoint.signatures
