"""The election of the coordinator."""

import contextlib

from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.metadata.embedded import EmbeddedStore
from tests.support.clusters import wait_until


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
