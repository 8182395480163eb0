"""A client outlives a restore, an upgrade and a reconfiguration of etcd."""

import contextlib
import os
import shutil
import subprocess

import httpx
import pytest

from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.errors import InvalidJobError
from shardembed.metadata.etcd import EtcdStore
from shardembed.metadata.store import MetadataUnavailableError
from tests.support.clusters import wait_until
from tests.support.control_network import InMemoryNetwork
from tests.support.etcd import start_etcd

AUTH = ("root", "secret")


def test_token_from_before_a_restore_is_replaced(tmp_path):
    def run_etcdctl(*arguments):
        command = ["etcdctl", f"--endpoints={etcd.urls[0]}", "--user=root:secret", *arguments]
        subprocess.run(command, env=os.environ | {"ETCDCTL_API": "3"}, check=True)

    with start_etcd(tmp_path) as etcd, contextlib.closing(EtcdStore(etcd.urls, auth=AUTH)) as store:
        for _ in range(100):  # A simple token contains the Raft index, which a restore resets.
            etcd.post_request("kv/put", {"key": "a2V5", "value": "MQ=="})
        etcd.post_request("auth/user/add", {"name": "root", "password": "secret"})
        etcd.post_request("auth/user/grant", {"user": "root", "role": "root"})
        etcd.post_request("auth/enable", {})
        assert store.get("key").value == b"1"
        run_etcdctl("snapshot", "save", tmp_path / "backup")
        etcd.kill_member(0)
        shutil.rmtree(tmp_path / "member0")
        run_etcdctl(
            *("snapshot", "restore", tmp_path / "backup", "--name=member0"),
            *(f"--data-dir={tmp_path}/member0", f"--initial-cluster=member0={etcd.peer_urls[0]}"),
            f"--initial-advertise-peer-urls={etcd.peer_urls[0]}",
        )
        etcd.start_member(0)
        entry = None
        for _ in range(5):
            with contextlib.suppress(MetadataUnavailableError):
                entry = entry or store.get("key")
        assert entry.value == b"1"


@pytest.mark.parametrize(
    ("message", "has_written", "is_transient"),
    [
        ("etcdserver: not capable", False, True),
        ("etcdserver: authentication is not enabled", True, True),
        ("etcdserver: authentication is not enabled", False, False),
    ],
)
def test_refusal_is_final_only_before_the_first_write(
    monkeypatch, message, has_written, is_transient
):
    success = httpx.Response(200, json={"header": {"revision": "1"}, "succeeded": True})
    responses = [
        *[success] * has_written,
        httpx.Response(400, json={"code": 9, "message": message}),
    ]
    responses.append(httpx.Response(200, content=success.content))
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda *_: responses.pop(0))
    with contextlib.closing(EtcdStore(["http://127.0.0.1:1"])) as store:
        if has_written:
            assert store.transact({}, {"key": b"1"})
        with contextlib.nullcontext() if is_transient else pytest.raises(InvalidJobError):
            assert store.transact({}, {"key": b"2"})


def test_restarted_agent_waits_for_a_lease_that_etcd_has_lengthened(tmp_path):
    """etcd grants no lease below 1.5 election timeouts."""
    old, new = (MemberRecord("host", f"127.0.0.1:{port}", "disk", str(port)) for port in (1, 2))
    options = ["--election-timeout=4000", "--heartbeat-interval=400"]
    outcomes = []
    with (
        start_etcd(tmp_path, 1, options) as etcd,
        contextlib.closing(EtcdStore(etcd.urls)) as store,
    ):
        metadata = JobMetadata(store, "job")
        metadata.register_member(old, store.grant_lease(1))
        client = InMemoryNetwork(1).control_clients["0"]
        callbacks = (lambda: True, lambda: False, lambda _: None, outcomes.append)
        membership = Membership(metadata, new, client, 1, 1, *callbacks)
        with contextlib.closing(membership):
            membership.start(None)
            wait_until(lambda: outcomes or new in metadata.list_members(), "the registration")
    assert outcomes == []
