"""An agent that cannot reach the coordinator stores whether it could replace it."""

import contextlib

import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.cluster.common.membership import Membership
from shardembed.metadata.embedded import EmbeddedStore
from tests.cluster.test_member_choice import InMemoryNetwork, build_member
from tests.support.clusters import wait_until


@pytest.mark.parametrize("change", ["isolation", "signal"])
def test_only_a_reachable_agent_without_a_signal_is_a_candidate(tmp_path, change):
    network, member = InMemoryNetwork(5, is_silent=False), build_member("0")
    network.blocked_pairs.add(("0", "1"))
    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata, lease = JobMetadata(store, "job"), store.grant_lease(600)
        for name in "1234":
            metadata.register_member(build_member(name), lease)
        assert metadata.elect_coordinator(metadata.read_state(), build_member("1"), lease)
        arguments = (network.control_clients["0"], 2, 0.1, lambda: True, lambda: True, id, print)
        with contextlib.closing(Membership(metadata, member, *arguments)) as membership:
            membership.start(None)
            wait_until(lambda: metadata.list_candidate_ids() == {member.agent_id}, "the candidacy")
            if change == "signal":
                membership.leave_requested.set()
            else:
                network.blocked_pairs.update(("0", peer) for peer in "234")
            wait_until(lambda: not metadata.list_candidate_ids(), "its withdrawal")
