"""Replacement clients are found by object ID, which Python reuses."""

import gc
from unittest.mock import Mock

from shardembed.data import filesystem


def test_id_of_a_collected_client_does_not_select_its_replacement(monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    monkeypatch.setattr(filesystem, "get_credentials_change_time", Mock(side_effect=[1, 2]))
    # The cache also drops a client if two threads connect at once. No request is sent.
    client = filesystem.connect_s3.__wrapped__(
        "bucket", "http://localhost", "us-east-1", None, None
    )
    request = Mock(side_effect=[OSError("expired keys"), "result"])
    assert filesystem.call_with_current_keys(client, request) == "result"
    client_id = id(client)
    del client, request
    gc.collect()
    assert client_id not in filesystem.current_s3_clients
