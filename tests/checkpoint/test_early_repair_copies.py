"""A commit's repair keeps the copies that began while the job waited for the lost host."""

import threading

import pytest

from shardembed.checkpoint.redundancy.piece_copier import PieceCopier
from shardembed.checkpoint.redundancy.piece_download import PieceDownload
from shardembed.replication.events import RepairRequested
from tests.checkpoint.test_decommission import check_restore_without
from tests.support.replication import ReplicationRun, build_generation


def identify_copy(download, directory):
    return download._name, directory.path


def identify_rebuild(copier, rebuild, cancellation):
    return rebuild.build_copy("").name, copier._locations.directory.path


@pytest.mark.parametrize(
    ("owner", "method_name", "identify_piece"),
    [
        (PieceDownload, "_copy_piece", identify_copy),
        (PieceCopier, "_rebuild_stripe", identify_rebuild),
    ],
)
def test_running_copies_are_not_started_again(
    cluster, monkeypatch, owner, method_name, identify_piece
):
    cluster.begin_generation(range(4))
    cluster.train(fraction=1.0)
    cluster.destroy_hosts(3)
    cluster.begin_generation(range(3))
    downloads, may_copy, copy_piece = [], threading.Event(), getattr(owner, method_name)

    def copy_later(*arguments):
        downloads.append(identify_piece(*arguments))
        may_copy.wait()
        return copy_piece(*arguments)

    monkeypatch.setattr(owner, method_name, copy_later)
    addresses = tuple(host.server.address for host in cluster.members)
    run = ReplicationRun(cluster, (), range(3), head=cluster.head, repair_addresses=addresses)
    run.run_until(lambda: len({path for _, path in downloads}) == 3)
    generation = build_generation(range(3), is_redundant=False)
    run.fields |= {"repair_addresses": (), "generation": generation}
    run.observe_cluster()
    files = tuple(cluster.coordinator.list_files()[1:])
    result = run.replicator.request_repair(
        RepairRequested(1, cluster.head, files, addresses, frozenset())
    )
    records = run.state.records.keys()
    run.run_until(lambda: run.state.repair and all(run.state.records[a].inventory for a in records))
    may_copy.set()
    run.run_until(result.done)
    assert len(downloads) == len(set(downloads))
    check_restore_without(cluster, (0, 1))
