"""Password authentication at etcd's default bcrypt cost."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from shardembed.metadata import etcd_gateway, etcd_tokens
from shardembed.metadata.etcd import EtcdStore
from shardembed.metadata.etcd_tokens import AttemptError, TokenCache
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.outages import draw_backoff_seconds
from tests.support.etcd import start_etcd

CLIENT_COUNT = 16
DEFAULT_BCRYPT_COST = 10


def test_each_client_authenticates_once_although_its_calls_time_out(tmp_path, monkeypatch):
    paths, handle_request = [], httpx.HTTPTransport.handle_request

    def record_request(transport, request):
        paths.append(request.url.path)
        return handle_request(transport, request)

    def read_revision(store):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            with contextlib.suppress(MetadataUnavailableError):
                return store.get_revision()
        return None

    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(
            start_etcd(tmp_path, 1, [f"--bcrypt-cost={DEFAULT_BCRYPT_COST}"])
        )
        etcd.post_request("auth/user/add", {"name": "root", "password": "secret"})
        etcd.post_request("auth/user/grant", {"user": "root", "role": "root"})
        etcd.post_request("auth/enable", {})
        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", record_request)
        # Shorter than one hash, as the default is on an etcd with hundreds of new clients.
        monkeypatch.setattr(etcd_gateway, "FIRST_ATTEMPT_SECONDS", 0.02)
        stores = [EtcdStore(etcd.urls, None, ("root", "secret"), 0.2) for _ in range(CLIENT_COUNT)]
        for store in stores:
            stack.callback(store.close)
        with ThreadPoolExecutor(2 * CLIENT_COUNT) as executor:
            assert all(executor.map(read_revision, 2 * stores))
    assert paths.count("/v3/auth/authenticate") == CLIENT_COUNT


def test_failed_authentications_back_off(monkeypatch):
    failure_counts = []

    def refuse_request(url):
        raise AttemptError("request timed out", may_have_applied=True)

    monkeypatch.setattr(
        etcd_tokens, "draw_backoff_seconds", lambda n: failure_counts.append(n) or 0
    )
    cache = TokenCache(refuse_request)
    for _ in range(4):
        with pytest.raises(AttemptError, match="timed out") as error:
            cache.get_token("endpoint", 60)
        assert not error.value.may_have_applied
    assert failure_counts == [1, 2, 3]


def test_rejection_of_an_old_token_keeps_the_new_one():
    tokens = iter(["old", "new", "unexpected"])
    cache = TokenCache(lambda _: next(tokens))
    assert cache.get_token("endpoint", 60) == "old"
    for _ in range(2):
        cache.invalidate_token("old")
        assert cache.get_token("endpoint", 60) == "new"


@pytest.mark.parametrize(("failure_count", "limit"), [(1, 0.5), (3, 2), (5000, 10)])
def test_backoff_is_exponential_and_bounded_with_jitter(failure_count, limit):
    delays = {draw_backoff_seconds(failure_count) for _ in range(20)}
    assert limit / 2 <= min(delays) < max(delays) <= limit
