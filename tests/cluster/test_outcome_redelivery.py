"""An agent ignores the stored outcome while its own coordinator tries to store another one."""

import contextlib
import queue

from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.telemetry.outcome import Outcome


def test_stored_outcome_is_delivered_until_the_agent_ends(tmp_path):
    member, successor = (MemberRecord(name, name, name, name) for name in "ab")
    expected, outcomes = Outcome(exit_status=75), queue.SimpleQueue()
    with contextlib.closing(EmbeddedStore(tmp_path / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, "job")
        assert metadata.elect_coordinator(metadata.read_state(), successor, store.grant_lease(600))
        assert metadata.publish_outcome(successor, expected)
        callbacks = (lambda: True, lambda: True, lambda _: None, outcomes.put)
        membership = Membership(metadata, member, None, 600, 1, *callbacks)
        with contextlib.closing(membership):
            membership.start(None)
            assert [outcomes.get(timeout=60) for _ in range(2)] == [expected] * 2
