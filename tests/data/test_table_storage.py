"""Tables have the outage rules and the S3 settings of plain files."""

import contextlib
import http.server
import json
import os
import sqlite3
import ssl
import subprocess
import threading

import deltalake
import pytest
from pyiceberg.utils.config import Config

from shardembed.config.table_source import TableSource
from shardembed.data.warehouse.tables import pin_source, read_table_files
from shardembed.errors import ShardembedError
from shardembed.outages import get_exit_status
from tests.support.scripted_s3 import start_scripted_s3
from tests.support.warehouse import create_rows


def add_content_length(reply):
    reply.headers.setdefault("Content-Length", str(len(reply.body)))


@pytest.fixture
def delta_server(tmp_path):
    deltalake.write_deltalake(tmp_path / "click logs é", create_rows(1, 0), partition_by=["dt"])
    with start_scripted_s3() as server:
        paths = [path for path in tmp_path.rglob("*") if path.is_file()]
        server.objects = {str(path.relative_to(tmp_path)): path.read_bytes() for path in paths}
        server.source = TableSource(format="delta", url="s3://bucket/click logs é")
        server.alter_reply = add_content_length
        yield server


def get_listing_status(source):
    read_table_files.cache_clear()
    try:
        assert len(read_table_files(pin_source(source))) == 1
    except ShardembedError as error:
        return get_exit_status(error)
    return 0


@pytest.mark.parametrize(("status", "exit_status"), [(503, 75), (429, 75), (403, 2)])
@pytest.mark.parametrize("suffix", ["_last_checkpoint", ".json"])
def test_delta_failure_is_classified_by_its_own_request(delta_server, status, exit_status, suffix):
    assert get_listing_status(delta_server.source) == 0

    def fail_request(reply):
        if reply.key.endswith(suffix):
            reply.set_error(status, "Failure")
        add_content_length(reply)

    delta_server.alter_reply = fail_request
    assert get_listing_status(delta_server.source) == exit_status


def test_delta_trusts_the_ca_bundle(delta_server, tmp_path, monkeypatch):
    for options in (
        "-subj /CN=ca -keyout ca.key -out ca.pem",
        "-subj /CN=server -keyout server.key -out server.pem -CA ca.pem -CAkey ca.key "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ):
        command = f"openssl req -x509 -newkey rsa:2048 -nodes -days 2 {options}"
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "server.pem", tmp_path / "server.key")
    accept = delta_server.get_request

    def accept_tls():
        connection, address = accept()
        return context.wrap_socket(connection, server_side=True), address

    delta_server.get_request = accept_tls
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", os.environ["AWS_ENDPOINT_URL"].replace("p:", "ps:"))
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "ca.pem"))
    assert get_listing_status(delta_server.source) == 0
    monkeypatch.delenv("AWS_CA_BUNDLE")
    assert get_listing_status(delta_server.source) == 2


class CatalogHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        status = self.server.status
        body = json.dumps({"error": {"message": "Failure", "type": "Failure", "code": status}})
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *arguments):
        pass


def test_rest_catalog_has_the_outage_statuses_of_s3(monkeypatch):
    source = TableSource(format="iceberg", catalog="remote", table="ads.clicks")
    with http.server.HTTPServer(("127.0.0.1", 0), CatalogHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        monkeypatch.setenv("PYICEBERG_CATALOG__REMOTE__URI", url)
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        monkeypatch.setattr("pyiceberg.catalog._ENV_CONFIG", Config())
        for server.status, expected in {408: 75, 429: 75, 503: 75, 403: 2, 404: 2}.items():
            assert get_listing_status(source) == expected, server.status
        server.shutdown()


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_locked_sql_catalog_is_an_outage(create_writer, tmp_path, monkeypatch):
    source = TableSource(**create_writer().source)
    name, path = f"PYICEBERG_CATALOG__{source.catalog.upper()}__URI", tmp_path / "catalog.db"
    for uri, expected in {f"{path}?timeout=0": 75, f"{tmp_path}/missing/catalog.db": 2}.items():
        monkeypatch.setenv(name, f"sqlite:///{uri}")
        monkeypatch.setattr("pyiceberg.catalog._ENV_CONFIG", Config())
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.execute("BEGIN EXCLUSIVE")
            assert get_listing_status(source) == expected
