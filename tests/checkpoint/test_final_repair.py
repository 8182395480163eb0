"""If all members leave before a commit has repaired a loss, they repair it before they exit."""

import itertools

import pytest

from shardembed.checkpoint.redundancy import piece_copier
from shardembed.cluster.common.job_metadata import GenerationRecord, MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.observation import Observation, Policy
from shardembed.cluster.coordinator.rules.copies import select_final_addresses
from tests.checkpoint.test_decommission import check_restore_without
from tests.checkpoint.test_decommission_storage import block_operations
from tests.support.replication import ReplicationRun


def start_final_repair(cluster):
    cluster.begin_generation(range(5))
    cluster.train(fraction=1.0)
    cluster.destroy_hosts(4)
    cluster.begin_generation(range(4))
    cluster.signal_hosts(*range(4))
    assert not cluster.coordinator.is_redundant
    members = [MemberRecord("", host.server.address, "", "") for host in cluster.members]
    fields = {"worker_count": 1, "is_leaving": True, "generation": GenerationRecord(2, "", 4, 0)}
    beats = [Heartbeat(member=member, **fields) for member in members]
    spare = Heartbeat(member=MemberRecord("s", "s:1", "s", "s"), worker_count=0)
    assert select_final_addresses(Observation("a", ()), Policy(), [*beats, spare]) == ()
    addresses = select_final_addresses(Observation("a", ()), Policy(), beats)
    return ReplicationRun(cluster, range(4), [], head=cluster.head, repair_addresses=addresses)


@pytest.mark.parametrize("lost_numbers", [*itertools.combinations(range(4), 2)])
def test_last_commit_after_a_loss_is_redundant_if_all_members_are_leaving(cluster, lost_numbers):
    run = start_final_repair(cluster)
    run.run_until(lambda: run.state.repaired_addresses)
    check_restore_without(cluster, lost_numbers)


def test_member_with_a_blocked_disk_does_not_delay_the_repair(cluster, monkeypatch):
    monkeypatch.setattr(piece_copier, "STALL_SECONDS", 10_000)
    run = start_final_repair(cluster)
    run.blocked = [3]
    with block_operations("commit.create", "host-3"):
        run.run_until(lambda: run.state.repaired_addresses)
    check_restore_without(cluster, (0, 1))
