"""The election of the coordinator."""

import contextlib

import pytest

from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.metadata.embedded import EmbeddedStore
from tests.support.clusters import wait_until
from tests.support.control_network import InMemoryNetwork


def test_agent_that_resigned_finds_its_successor_despite_a_late_heartbeat_reply(tmp_path):
    member = MemberRecord("first", "127.0.0.1:1", "disk-1", "agent-1")
    successor = MemberRecord("second", "127.0.0.1:2", "disk-2", "agent-2")
    coordinators, outcomes = [], []

    def record_coordinator(coordinator):
        if coordinator is None:
            membership.report_heartbeat(is_answered=True, has_lease=True)
        coordinators.append(coordinator)

    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, "job")
        membership = Membership(
            metadata,
            member,
            InMemoryNetwork(1).control_clients["0"],
            600,
            1,
            lambda: True,
            lambda: True,
            record_coordinator,
            outcomes.append,
        )
        with contextlib.closing(membership):
            membership.start(None)
            wait_until(lambda: member in coordinators, "the election")
            membership.delay_candidacy()
            metadata.resign_coordinator(metadata.read_state())
            wait_until(lambda: None in coordinators, "the deletion of the coordinator key")
            assert metadata.elect_coordinator(
                metadata.read_state(), successor, store.grant_lease(600)
            )
            wait_until(lambda: successor in coordinators, "the successor")
    assert not outcomes


@pytest.mark.parametrize("is_inbound", [False, True])
def test_agent_is_elected_only_when_most_others_reach_it(tmp_path, is_inbound):
    network = InMemoryNetwork(7, is_silent=False)
    members = [MemberRecord(name, name, name, name) for name in network.control_clients]
    pairs = [(peer, "0") if is_inbound else ("0", peer) for peer in "1234"]
    network.blocked_pairs.update(pairs)
    coordinators, outcomes = [], []
    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, "job")
        for member in members[1:]:
            metadata.register_member(member, store.grant_lease(600))
        callbacks = (lambda: True, lambda: True, coordinators.append, outcomes.append)
        membership = Membership(
            metadata, members[0], network.control_clients["0"], 4, 1, *callbacks
        )
        with contextlib.closing(membership):
            membership.start(None)
            wait_until(lambda: membership.is_isolated or coordinators, "the first attempt")
            assert metadata.read_state().coordinator is None
            network.blocked_pairs.remove(pairs[0])
            wait_until(lambda: members[0] in coordinators, "the election")
    assert not outcomes
