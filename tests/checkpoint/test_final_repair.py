"""If all members leave before a commit has repaired a loss, they repair it before they exit."""

import itertools

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.redundancy import piece_copier
from shardembed.cluster.common.job_metadata import GenerationRecord, MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.decisions import PublishOutcome
from shardembed.cluster.coordinator.final_repair import FinalRepair
from shardembed.cluster.coordinator.observation import Observation, Policy
from tests.checkpoint.test_hand_over import check_restore_without
from tests.checkpoint.test_hand_over_storage import block_operations
from tests.support.clusters import wait_until

IDLE = Observation("a", ())
POLICY = Policy(timeouts=Timeouts(host_seconds=60))


def commit_with_leaving_members(cluster):
    """Return their heartbeats."""
    cluster.begin_generation(range(5))
    cluster.train(fraction=1.0)
    cluster.destroy_hosts(4)
    cluster.begin_generation(range(4))
    for host in cluster.members:
        host.checkpointer.piece_copier.close()
    cluster.train(fraction=0.05)
    assert not cluster.coordinator.is_redundant
    members = [MemberRecord("", host.server.address, "", "") for host in cluster.members]
    fields = {"worker_count": 1, "is_leaving": True, "generation": GenerationRecord(2, "", 4, 0)}
    return [Heartbeat(member=member, **fields) for member in members]


@pytest.mark.parametrize("lost_numbers", [*itertools.combinations(range(4), 2)])
def test_last_commit_after_a_loss_is_redundant_if_all_members_are_leaving(cluster, lost_numbers):
    beats = commit_with_leaving_members(cluster)
    repair, decision = FinalRepair(cluster.members[0].checkpointer), PublishOutcome()
    wait_until(lambda: repair.delay_outcome(decision, IDLE, POLICY, beats) == decision, "the end")
    check_restore_without(cluster, lost_numbers)


def test_no_copy_goes_to_a_leaving_member_while_an_agent_remains(cluster):
    beats = commit_with_leaving_members(cluster)
    beats.append(Heartbeat(member=MemberRecord("s", "s:1", "s", "s"), worker_count=0))
    repair, decision = FinalRepair(cluster.members[0].checkpointer), PublishOutcome()
    assert repair.delay_outcome(decision, IDLE, POLICY, beats) == decision


def test_member_with_a_blocked_disk_does_not_delay_the_repair(cluster, monkeypatch):
    monkeypatch.setattr(piece_copier, "STALL_SECONDS", 10_000)
    beats = commit_with_leaving_members(cluster)
    beats[3] = replace(beats[3], disk_blocked_seconds=3 * POLICY.timeouts.host_seconds)
    repair, decision = FinalRepair(cluster.members[0].checkpointer), PublishOutcome()
    with block_operations("commit.create", "host-3"):
        wait_until(
            lambda: repair.delay_outcome(decision, IDLE, POLICY, beats) == decision, "the end"
        )
    check_restore_without(cluster, (0, 1))
