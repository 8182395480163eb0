"""An agent whose disk ID is still registered at another address."""

import contextlib
import types

import pytest

from shardembed.cluster.common import membership
from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.errors import InvalidJobError
from shardembed.metadata.etcd import EtcdStore

LEASE_SECONDS = 600


@pytest.mark.parametrize("has_election", [False, True])
def test_lease_that_an_election_extends_does_not_prove_a_copy(etcd, monkeypatch, has_election):
    lease_count = 0

    def advance_clock(_):
        nonlocal lease_count
        lease_count += 1
        if has_election and lease_count == membership.DUPLICATE_LEASE_COUNT:
            etcd.kill_member(0)
            etcd.start_member(0)
            etcd.wait_until_available()
        if lease_count == 2 * membership.DUPLICATE_LEASE_COUNT + 1:
            store.revoke_lease(previous_lease)

    clock = types.SimpleNamespace(
        monotonic=lambda: lease_count * LEASE_SECONDS, sleep=advance_clock
    )
    monkeypatch.setattr(membership, "time", clock)
    previous, restarted = (MemberRecord("a", address, "disk", address) for address in "12")
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        metadata, previous_lease = JobMetadata(store, "job"), store.grant_lease(LEASE_SECONDS)
        metadata.register_member(previous, previous_lease)
        agent = membership.Membership(metadata, restarted, None, LEASE_SECONDS, 1, *[None] * 4)
        refusal = pytest.raises(InvalidJobError, match="it is a copy")
        with contextlib.nullcontext() if has_election else refusal:
            agent._register_member(store.grant_lease(LEASE_SECONDS))
        assert list(metadata.list_members()) == [restarted if has_election else previous]
