"""The contract of MetadataStore, on both implementations."""

import contextlib
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from shardembed.errors import ShardembedError
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.metadata.etcd import PAGE_ENTRY_COUNT, EtcdStore
from shardembed.metadata.store import (
    MAX_OPERATION_COUNT,
    MAX_TRANSACTION_BYTES,
    LeaseExpiredError,
    MetadataUnavailableError,
)
from tests.support.etcd import start_etcd


@pytest.fixture(scope="module", params=["embedded", "etcd"])
def open_store(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("store")
    if request.param == "embedded":
        yield lambda: contextlib.closing(EmbeddedStore(directory / "metadata.sqlite"))
    else:
        with start_etcd(directory) as cluster:
            yield lambda: contextlib.closing(EtcdStore(cluster.urls))


@pytest.fixture
def store(open_store):
    with open_store() as store:
        yield store


@pytest.fixture
def key():
    return f"/{secrets.token_hex(8)}/"


def test_transaction_applies_only_if_all_comparisons_hold(store, key):
    other_key = key + "other"
    assert store.get(key) is None
    assert store.transact({key: 0}, {key: b"", other_key: bytes(range(256))})
    first = store.get(key)
    assert first.value == b""
    assert store.get(other_key) == (bytes(range(256)), first.revision)
    assert not store.transact({key: first.revision, other_key: 0}, {key: b"lost"}, [other_key])
    assert store.transact({key: first.revision}, {})
    assert store.transact({key: first.revision}, {key: b"second"}, [other_key, key + "absent"])
    assert not store.transact({key: first.revision}, {})
    assert store.list_prefix(key) == {key: (b"second", first.revision + 1)}
    assert store.transact({other_key: 0}, {other_key: b"again"})
    assert store.get(other_key).revision == store.get_revision() == first.revision + 2


def test_prefix_is_literal_and_listing_has_all_pages(store, key):
    prefix = key + "a%_é"
    keys = [f"{prefix}{index:05}" for index in range(2 * PAGE_ENTRY_COUNT + 1)]
    for start in range(0, len(keys), MAX_OPERATION_COUNT):
        store.transact({}, dict.fromkeys(keys[start : start + MAX_OPERATION_COUNT], b"value"))
    store.transact({}, dict.fromkeys([key + "abcé0", key + "A%_é0", key + "a%_ê"], b"other"))
    assert list(store.list_prefix(prefix)) == keys
    assert store.list_prefix("").keys() > set(keys)


def test_concurrent_clients_lose_no_increment(open_store, store, key):
    def increment_counter(_):
        with open_store() as client:
            for _ in range(10):
                while True:
                    value, revision = client.get(key) or (b"0", 0)
                    if client.transact({key: revision}, {key: b"%d" % (int(value) + 1)}):
                        break

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment_counter, range(4)))
    assert store.get(key).value == b"40"


def test_revoking_a_lease_deletes_only_its_current_keys(store, key):
    lease = store.grant_lease(600)
    store.transact({}, {key + "leased": b"1", key + "rewritten": b"1"}, lease=lease)
    store.transact({}, {key + "rewritten": b"2"})
    assert store.renew_lease(lease)
    store.revoke_lease(lease)
    store.revoke_lease(lease)
    assert not store.renew_lease(lease)
    with pytest.raises(LeaseExpiredError):
        store.transact({}, {key + "late": b"1"}, [key + "rewritten"], lease)
    assert list(store.list_prefix(key)) == [key + "rewritten"]


def test_lease_expires_without_renewal(store, key):
    lease = store.grant_lease(2)
    store.transact({}, {key: b"member"}, lease=lease)
    assert store.wait_for_change(key, store.get_revision(), 60)
    assert store.get(key) is None
    assert not store.renew_lease(lease)


def test_wait_reports_past_and_future_changes_under_the_prefix(store, key):
    revision = store.get_revision()
    store.transact({}, {key + "b": b""})
    assert not store.wait_for_change(key + "a", revision, 0.3)
    assert store.wait_for_change(key, revision, 60)
    revision = store.get_revision()
    assert not store.wait_for_change(key, revision, 0.1)
    timer = threading.Timer(0.05, store.transact, ({}, {}, [key + "b"]))
    timer.start()
    assert store.wait_for_change(key, revision, 60)
    timer.join()


def test_transaction_limits_are_the_same(store, key):
    value = bytes(MAX_TRANSACTION_BYTES - len(key))
    assert store.transact({}, {key: value})
    assert store.get(key).value == value
    with pytest.raises(ShardembedError, match="limits"):
        store.transact({}, {key: value + b"x"})
    with pytest.raises(ShardembedError, match="129 operations"):
        store.transact({}, {f"{key}{index}": b"" for index in range(MAX_OPERATION_COUNT + 1)})


def test_closed_store_is_unavailable(store, key):
    store.close()
    with pytest.raises(MetadataUnavailableError):
        store.get(key)
