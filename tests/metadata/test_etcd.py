import contextlib
import shutil
import subprocess

import httpx
import pytest

from shardembed.errors import InvalidJobError
from shardembed.metadata import etcd
from shardembed.metadata.etcd import EtcdStore, EtcdTls, decode_entries, encode_prefix_range
from shardembed.metadata.store import MetadataUnavailableError
from tests.support.etcd import EtcdCluster, start_etcd


def open_store(urls, timeout=30, **options):
    return contextlib.closing(EtcdStore(urls, timeout=timeout, **options))


def test_store_survives_a_paused_and_a_killed_leader_but_not_a_lost_majority(tmp_path):
    with start_etcd(tmp_path, 3) as cluster:
        for apply_fault in (cluster.pause_member, cluster.kill_member):
            leader = cluster.get_leader_index()
            with open_store(cluster.urls[leader:] + cluster.urls[:leader]) as store:
                lease = store.grant_lease(600)
                store.transact({}, {"key": b"before"}, lease=lease)
                apply_fault(leader)
                assert store.renew_lease(lease)
                assert store.transact({"key": store.get("key").revision}, {"key": b"after"})
            if leader in cluster.processes:
                cluster.resume_member(leader)
        cluster.kill_member(min(cluster.processes))
        with open_store(cluster.urls, timeout=1) as store:
            for call in (lambda: store.get("key"), lambda: store.transact({"absent": 0}, {})):
                with pytest.raises(MetadataUnavailableError):
                    call()
        cluster.start_member(leader)
        with open_store(cluster.urls) as store:
            assert store.get("key").value == b"after"


def test_write_with_a_lost_reply_is_not_repeated(tmp_path, monkeypatch):
    handle_request = httpx.HTTPTransport.handle_request

    def lose_reply(transport, request):
        monkeypatch.undo()
        handle_request(transport, request).read()
        raise httpx.ReadError("connection reset")

    with start_etcd(tmp_path) as cluster, open_store(cluster.urls) as store:
        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lose_reply)
        # A repeated transaction would return False although the first one was applied.
        with pytest.raises(MetadataUnavailableError):
            store.transact({"head": 0}, {"head": b"applied"})
        assert store.get("head").value == b"applied"


def test_wait_reports_a_compacted_revision(tmp_path):
    with start_etcd(tmp_path) as cluster, open_store(cluster.urls) as store:
        for _ in range(3):
            store.transact({}, {"other": b""})
        cluster.post_request("kv/compaction", {"revision": store.get_revision()})
        assert store.wait_for_change("key", 1, 30)


def test_authentication_with_a_role_for_one_prefix(tmp_path):
    with start_etcd(tmp_path) as cluster:
        for name in ("root", "trainer"):
            cluster.post_request("auth/user/add", {"name": name, "password": "secret"})
            cluster.post_request("auth/role/add", {"name": name})
            cluster.post_request("auth/user/grant", {"user": name, "role": name})
        permission = {"permType": "READWRITE", **encode_prefix_range("/jobs/")}
        cluster.post_request("auth/role/grant", {"name": "trainer", "perm": permission})
        cluster.post_request("auth/enable", {})
        with open_store(cluster.urls, auth=("trainer", "secret")) as store:
            revision, lease = store.get_revision(), store.grant_lease(600)
            assert store.transact({"/jobs/a": 0}, {"/jobs/a": b"1"}, lease=lease)
            assert store.wait_for_change("/jobs/", revision, 30)
            store._gateway._tokens._token = "expired.1"
            assert store.transact({}, {"/jobs/b": b"2"})
            assert store.renew_lease(lease)
            with pytest.raises(InvalidJobError, match="permission denied"):
                store.get("/other")
        for auth, reason in ((None, "user name is empty"), (("trainer", "wrong"), "password")):
            with (
                open_store(cluster.urls, auth=auth) as store,
                pytest.raises(InvalidJobError, match=reason),
            ):
                store.get("/jobs/a")


def create_certificate(directory, url):
    """The certificate is its own authority."""
    directory.mkdir()
    certificate, key = str(directory / "certificate.pem"), str(directory / "key.pem")
    command = "openssl req -x509 -nodes -newkey rsa:2048 -subj /CN=test -addext"
    name = f"subjectAltName=IP:{httpx.URL(url).host}"
    subprocess.run([*command.split(), name, "-out", certificate, "-keyout", key], check=True)
    return certificate, key


def start_tls_member(cluster, certificate, key):
    options = [f"--cert-file={certificate}", f"--key-file={key}", "--client-cert-auth"]
    cluster.start_member(0, [*options, f"--trusted-ca-file={certificate}"])


def test_renewed_tls_files_are_used(tmp_path):
    with contextlib.closing(EtcdCluster(tmp_path, 1)) as cluster:
        cluster.urls = [cluster.urls[0].replace("http", "https")]
        certificate, key = create_certificate(tmp_path / "client", cluster.urls[0])
        new_certificate, new_key = create_certificate(tmp_path / "new", cluster.urls[0])
        start_tls_member(cluster, certificate, key)
        with open_store(cluster.urls, tls=EtcdTls(certificate, certificate, key)) as store:
            assert store.transact({"key": store.get("key") or 0}, {"key": b"value"})
            cluster.kill_member(0)
            start_tls_member(cluster, new_certificate, new_key)
            new_tls = EtcdTls(new_certificate, new_certificate, new_key)
            with open_store(cluster.urls, tls=new_tls) as new_store:
                assert new_store.get("key")
            shutil.copy(new_key, key)  # It does not match the old certificate.
            with pytest.MonkeyPatch.context() as monkeypatch:
                monkeypatch.setattr(store._gateway, "_timeout", 1)
                with pytest.raises(MetadataUnavailableError):
                    store.get("key")
            shutil.copy(new_certificate, certificate)
            assert store.get("key").value == b"value"


def test_disabled_gateway_is_named(tmp_path):
    with contextlib.closing(EtcdCluster(tmp_path, 1)) as cluster:
        cluster.start_member(0, ["--enable-grpc-gateway=false"])
        with (
            open_store(cluster.urls) as store,
            pytest.raises(InvalidJobError, match="enable-grpc-gateway"),
        ):
            store.get("key")


def test_mutual_tls(tmp_path):
    with contextlib.closing(EtcdCluster(tmp_path, 1)) as cluster:
        cluster.urls = [cluster.urls[0].replace("http", "https")]
        certificate, key = create_certificate(tmp_path / "tls", cluster.urls[0])
        start_tls_member(cluster, certificate, key)
        with open_store(cluster.urls, tls=EtcdTls(certificate, certificate, key)) as store:
            assert store.transact({"key": store.get("key") or 0}, {"key": b"value"})
        with open_store(cluster.urls) as store, pytest.raises(InvalidJobError, match="certificate"):
            store.get("key")
        with (
            open_store(cluster.urls, timeout=0.5, tls=EtcdTls(certificate)) as store,
            pytest.raises(MetadataUnavailableError),
        ):
            store.get("key")


@pytest.mark.parametrize(
    ("urls", "tls"),
    [
        ([], None),
        ([""], None),
        (["ftp://127.0.0.1:1"], None),
        (["127.0.0.1:port"], None),
        *(([url], None) for url in ("s3://", "http://a..b:1", "127.0.0.1:99999", "a/\udcff")),
        (["http://127.0.0.1:1"], EtcdTls("ca.pem")),
        (["https://127.0.0.1:1"], EtcdTls("missing.pem")),
    ],
)
def test_invalid_settings_are_refused_before_any_request(urls, tls):
    with pytest.raises(InvalidJobError, match="etcd"):
        EtcdStore(urls, tls)


@pytest.mark.parametrize(("status_code", "grpc_code"), [(503, 14), (400, 9)])
def test_learner_is_skipped(tmp_path, monkeypatch, status_code, grpc_code):
    handle_request = httpx.HTTPTransport.handle_request
    refusal = {"code": grpc_code, "message": "etcdserver: rpc not supported for learner"}

    def refuse_as_learner(transport, request):
        if request.url.host == "learner.invalid":
            return httpx.Response(status_code, stream=httpx.Response(200, json=refusal).stream)
        return handle_request(transport, request)

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", refuse_as_learner)
    with start_etcd(tmp_path) as cluster:
        for call in (
            lambda store: store.transact({"key": 0}, {"key": b"value"}),
            lambda store: store.get("key").value == b"value",
            lambda store: store.grant_lease(600),
            lambda store: any(store.wait_for_change("key", 0, 30) for _ in range(2)),
        ):
            with open_store(["http://learner.invalid:2379", *cluster.urls]) as store:
                assert call(store)


@pytest.fixture
def frequent_compactions(monkeypatch):
    """They run in the calling thread, so that a test can check their result."""
    monkeypatch.setattr(etcd, "COMPACTION_INTERVAL_REVISIONS", 5, raising=False)
    monkeypatch.setattr(etcd, "RETAINED_REVISION_COUNT", 5, raising=False)
    monkeypatch.setattr(etcd, "start_thread", lambda _, call, *args: call(*args), raising=False)


def test_writes_of_several_times_the_space_quota_succeed(tmp_path, frequent_compactions):
    options = [f"--quota-backend-bytes={16 * 2**20}", "--backend-batch-limit=1"]
    with start_etcd(tmp_path, options=options) as cluster, open_store(cluster.urls) as store:
        store.transact({}, {"/shardembed/earlier-job/state/head": b"head"})
        for _ in range(400):
            assert store.transact({}, {"/shardembed/job/state/head": bytes(100_000)})
        assert store.get("/shardembed/earlier-job/state/head").value == b"head"


@pytest.mark.xfail(raises=MetadataUnavailableError, strict=True, reason="README.md")
def test_writes_beyond_the_space_quota_of_a_shared_etcd_succeed(tmp_path, frequent_compactions):
    options = [f"--quota-backend-bytes={2**20}", "--backend-batch-limit=1"]
    with start_etcd(tmp_path, options=options) as cluster, open_store(cluster.urls) as store:
        store.transact({}, {"/other": b"first"})
        for _ in range(400):
            assert store.transact({}, {"/shardembed/job/state/head": bytes(10_000)})


def test_history_is_kept_if_another_application_has_a_key(tmp_path, frequent_compactions):
    with start_etcd(tmp_path) as cluster, open_store(cluster.urls) as store:
        store.transact({}, {"/other": b"first"})
        request = {**encode_prefix_range("/other"), "revision": store.get_revision()}
        for _ in range(30):
            store.transact({}, {"/other": b"later", "/shardembed/job/state/head": b"head"})
        assert decode_entries(cluster.post_request("kv/range", request))["/other"].value == b"first"
