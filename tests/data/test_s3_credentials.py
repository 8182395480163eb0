"""Credentials that change while a job runs."""

import os

import pytest

from shardembed.data.s3_session import create_session


def write_credentials(path, access_key):
    path.write_text(f"[default]\naws_access_key_id={access_key}\naws_secret_access_key=secret\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="boto3 reads the file only once")
def test_client_uses_a_rotated_credentials_file(tmp_path, monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path := tmp_path / "credentials"))
    write_credentials(path, "FIRST")
    client = create_session().client("s3", "us-east-1", endpoint_url="http://127.0.0.1:1")
    write_credentials(path, "SECOND")
    # Signing a URL sends no request.
    assert "SECOND" in client.generate_presigned_url("get_object", {"Bucket": "abc", "Key": "a"})
