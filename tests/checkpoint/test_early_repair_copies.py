"""A commit's repair keeps the copies that began while the job waited for the lost host."""

import threading

from shardembed.checkpoint.redundancy.piece_download import PieceDownload
from shardembed.replication.events import RepairRequested
from tests.checkpoint.test_decommission import check_restore_without
from tests.support.replication import ReplicationRun, build_generation


def test_running_copies_are_not_started_again(cluster, monkeypatch):
    cluster.begin_generation(range(4))
    cluster.train(fraction=1.0)
    cluster.destroy_hosts(3)
    cluster.begin_generation(range(3))
    downloads, may_copy, copy_piece = [], threading.Event(), PieceDownload._copy_piece

    def copy_later(download, directory):
        downloads.append((download._name, directory.path))
        may_copy.wait()
        return copy_piece(download, directory)

    monkeypatch.setattr(PieceDownload, "_copy_piece", copy_later)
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
