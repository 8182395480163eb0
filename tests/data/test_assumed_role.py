"""A role whose `source_profile` gets new keys. One loopback server stands in for STS and S3."""

import datetime
import http.server
import os
import threading
import time

import botocore.exceptions
import pytest

from shardembed.filesystems.s3.session import create_session, register_key_reload

ROLE_SECONDS = 5
ROLE_CONFIG = "[default]\nrole_arn=arn:aws:iam::123456789012:role/test\nsource_profile=source\n"
ROLE_RESPONSE = (
    "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE{}</AccessKeyId>"
    "<SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>"
    "<Expiration>{}</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>"
)
DENIAL_RESPONSE = "<ErrorResponse><Error><Code>InvalidClientTokenId</Code></Error></ErrorResponse>"


class RoleHandler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.send_response(200)
        self.end_headers()

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        is_valid = f"Credential={self.server.access_key}/" in self.headers["Authorization"]
        expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=ROLE_SECONDS)
        self.send_response(200 if is_valid else 403)
        self.end_headers()
        body = ROLE_RESPONSE.format(self.server.access_key, expiry.isoformat())
        self.wfile.write((body if is_valid else DENIAL_RESPONSE).encode())


@pytest.fixture
def role_server(tmp_path, monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    (tmp_path / "config").write_text(ROLE_CONFIG)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_DEFAULT_REGION", "us-east-1")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with http.server.HTTPServer(("127.0.0.1", 0), RoleHandler) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_role_is_renewed_with_the_rotated_keys_of_its_source_profile(tmp_path, role_server):
    def rotate_keys(access_key):
        role_server.access_key = access_key
        content = f"[source]\naws_access_key_id={access_key}\naws_secret_access_key=secret\n"
        (tmp_path / "credentials").write_text(content)

    rotate_keys("FIRST")
    session = create_session()
    client = register_key_reload(session, session.client("s3"))
    assert session.get_credentials().access_key == "ROLEFIRST"
    rotate_keys("SECOND")
    time.sleep(ROLE_SECONDS)  # The role's credentials expire.
    client.head_bucket(Bucket="bucket")
    assert session.get_credentials().access_key == "ROLESECOND"


@pytest.mark.parametrize("content", ["", "[sour", "[source]\naws_access_key_id=SECOND\n"])
def test_incomplete_source_profile_keeps_the_denial_and_the_keys(tmp_path, role_server, content):
    path = tmp_path / "credentials"
    path.write_text("[source]\naws_access_key_id=FIRST\naws_secret_access_key=secret\n")
    session = create_session()
    client = register_key_reload(session, session.client("s3"))
    role_server.access_key = "SECOND"
    path.write_text(content)
    with pytest.raises(botocore.exceptions.ClientError, match="InvalidClientTokenId"):
        client.head_bucket(Bucket="bucket")
    role_server.access_key = "FIRST"
    assert session.get_credentials()._refresh_using()["access_key"] == "ROLEFIRST"
