"""Decisions when a disk stall, a storage error or a partition affects several members at once."""

from dataclasses import replace

import pytest

from shardembed.cluster.common.messages import StorageCheck
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.hosts.exclusions import Exclusions
from shardembed.cluster.coordinator.observation import GenerationView, ProbeResult
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_blocked_members import BLOCKED
from tests.cluster.test_decisions import IDS, POLICY, observe
from tests.cluster.test_member_choice import build_heartbeat
from tests.cluster.test_signal_during_outage import observe_outage

URL_POLICY = replace(POLICY, required_host_count=1, has_shared_storage=True)
BLOCKED_REPORT_SECONDS = 15


def is_paused_in_stall(exclusions, blocked_seconds, now=0, policy=POLICY):
    """`blocked_seconds` has the duration of each member's running write of its status file."""
    durations = dict(zip("abcdefgh", blocked_seconds, strict=False))
    changes = {name: BLOCKED for name in durations if durations[name] > BLOCKED_REPORT_SECONDS}
    generation = GenerationView(tuple(durations), stalled_seconds=15)
    observation = observe(durations, changes, generation=generation)
    heartbeats = [build_heartbeat(name, disk_blocked_seconds=durations[name]) for name in durations]
    agents = exclusions.mark_agents(observation.agents, heartbeats, policy, now)
    return isinstance(decide_action(replace(observation, agents=agents), policy), decisions.Pause)


@pytest.mark.parametrize(
    ("blocked_seconds", "policy", "is_pause_expected"),
    [
        ((0, 16, 0, 0.5), POLICY, True),
        ((0, 16, 14.5, 14), POLICY, False),
        ((0, 16, 3, 0), POLICY, False),
        ((0, 16, 14, 0, 0), POLICY, True),
        ((0, 16, 16, 16, 0, 0, 0, 0), POLICY, True),  # The commit survives 3 losses among 8 hosts.
        ((0, 16, 16, 16, 16, 0, 0, 0), POLICY, False),
        ((0, 16, 16, 16, 16, 0, 0, 0), URL_POLICY, True),
        ((0, 16, 16, 16), URL_POLICY, False),  # Most disks stall.
        ((0, 16), URL_POLICY, True),
    ],
)
def test_stall_ends_a_generation_only_if_hosts_with_working_disks_can_recover(
    blocked_seconds, policy, is_pause_expected
):
    assert is_paused_in_stall(Exclusions(), blocked_seconds, policy=policy) == is_pause_expected


def test_last_disk_of_a_common_stall_gets_two_host_timeouts_to_recover():
    exclusions = Exclusions()
    assert not is_paused_in_stall(exclusions, (0, 25, 25, 25), now=100)
    assert not is_paused_in_stall(exclusions, (0, 32, 0, 0), now=107)
    assert is_paused_in_stall(exclusions, (0, 34, 0, 0), now=109)


@pytest.mark.parametrize("leaving_ids", ["d", "cd", "bcd"])
def test_commit_is_not_retried_with_leaving_members_that_alone_cannot_write(leaving_ids):
    heartbeats = [
        build_heartbeat(
            name,
            fingerprint="job",
            is_leaving=name in leaving_ids,
            storage_checks={"commit.url": StorageCheck("read-only" * (name in leaving_ids), 9)},
        )
        for name in IDS
    ]
    observation = observe_outage(leaving_ids)
    agents = Exclusions().mark_agents(observation.agents, heartbeats, URL_POLICY, 0)
    expected = decisions.Decommission()
    assert decide_action(replace(observation, agents=agents), URL_POLICY) == expected


@pytest.mark.parametrize("member_names", ["ade", "abde"])
@pytest.mark.parametrize(
    ("silent_seconds", "is_registered", "is_elected_by_minority", "expected_type"),
    [
        (9, True, False, decisions.Resign),
        (4, True, False, decisions.Wait),  # The leases of lost members have yet to expire.
        (4, False, False, decisions.Start),
        (9, True, True, decisions.Start),
    ],
)
def test_minority_resigns_if_as_many_members_are_cut_off(
    member_names, silent_seconds, is_registered, is_elected_by_minority, expected_type
):
    """The coordinator reaches the hosts a, b and c, but neither d, e nor four spares."""
    changes = {name: {"is_commit_member": True} for name in member_names}
    for name in "de":
        changes[name] |= {"heartbeat_age_seconds": silent_seconds, "is_registered": is_registered}
    observation = observe(
        "abcde",
        changes,
        committed_host_count=len(member_names),
        unconnected_agent_count=4,
        probe=ProbeResult(frozenset("abc")),
        is_elected_by_minority=is_elected_by_minority,
    )
    assert isinstance(decide_action(observation, POLICY), expected_type)
