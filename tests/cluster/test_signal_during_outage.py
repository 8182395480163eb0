"""SIGTERM while an outage of `commit.url` blocks the commit of the finished steps."""

from dataclasses import replace

import pytest

from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import RetryState
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import CLEAN_PROBE, IDS, POLICY, observe

KNOWN_ISSUE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The hand-over releases the leaving member, so its finished steps are replayed.",
)


@pytest.mark.parametrize("leaving_ids", ["abcd", pytest.param("d", marks=KNOWN_ISSUE)])
def test_members_retry_the_commit_of_their_finished_steps(leaving_ids):
    leaving = {"is_leaving": True, "leaving_seconds": 1.0, "is_disk_expendable": True}
    observation = observe(
        changes=dict.fromkeys(leaving_ids, leaving),
        probe=CLEAN_PROBE,
        uncommitted_ids=IDS,
        retry_state=RetryState("commit.url is down", None, frozenset(IDS), 2, is_retry_due=True),
    )
    policy = replace(POLICY, has_shared_storage=True)
    assert decide_action(observation, policy) == decisions.Start(IDS, False)
