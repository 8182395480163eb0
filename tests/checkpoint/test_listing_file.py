"""A long listing is stored once per generation, with the redundancy of the other files."""

from concurrent.futures import wait

import pytest

from shardembed.checkpoint.branching import copy_commit
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.reader import open_commit
from tests.checkpoint.test_redundancy import BrokenLinkClient
from tests.support.checkpoints import CheckpointCluster, build_job, check_commit, flip_byte
from tests.support.replication import decommission_hosts

LISTING = b"part-00000.parquet" * 2**17


@pytest.fixture(params=["disks", "url"])
def cluster(tmp_path, request):
    job = build_job(url=str(tmp_path / "shared") if request.param == "url" else None)
    with CheckpointCluster(tmp_path / "state", job) as cluster:
        cluster.listing = LISTING
        cluster.begin_generation(range(5))
        cluster.train()
        yield cluster


def read_listing(location, job_id=None):
    with open_commit([str(location)], job_id) as commit:
        return commit.manifest.listing


def test_commits_share_one_file_until_the_generation_ends(cluster):
    file = cluster.coordinator.manifest.listing_file
    cluster.train(3)
    assert cluster.coordinator.manifest.listing_file == file
    assert max(file.byte_count, cluster.head.manifest.byte_count) < len(LISTING) / 100
    check_commit([cluster.directory], cluster.head)
    assert read_listing(cluster.directory) == LISTING

    cluster.destroy_hosts(0, 1)
    cluster.begin_generation([2, 3, 4])
    assert cluster.coordinator.manifest.listing == LISTING
    cluster.train()
    assert cluster.coordinator.is_redundant
    assert cluster.list_files(f"{file.name.rpartition('.')[0]}*") == []
    assert cluster.list_unreferenced_files() == []


def test_next_commit_replaces_a_file_with_a_lost_piece(cluster):
    file, url = cluster.coordinator.manifest.listing_file, cluster.job.commit.url
    if url:
        open_store(url).delete_file(file.pieces[-1].name)
    else:
        flip_byte(*cluster.list_files(file.pieces[-1].name), 0)
        for host in cluster.members:
            host.checkpointer.maintainer.verify_files()
    cluster.train()
    assert cluster.coordinator.manifest.listing_file.name != file.name
    assert read_listing(url or cluster.directory) == LISTING


@pytest.mark.parametrize("cluster", ["disks"], indirect=True)
def test_leaving_hosts_hand_over_the_file(cluster):
    cluster.train()
    assert decommission_hosts(cluster, [0, 1, 2], [3, 4]).error_message is None
    cluster.destroy_hosts(0, 1, 2)
    assert read_listing(cluster.directory) == LISTING


@pytest.mark.parametrize("cluster", ["url"], indirect=True)
def test_copy_of_a_commit_has_its_own_file(cluster):
    url = cluster.job.commit.url
    with open_commit([url]) as commit:
        copy_commit(commit, store := open_store(url), "copy", cluster.job)
        store.delete_file(commit.manifest.listing_file.pieces[-1].name)
    assert read_listing(url, "copy") == LISTING


@pytest.mark.parametrize("cluster", ["disks"], indirect=True)
def test_coordinator_writes_the_file_through_a_detour(cluster):
    cluster.begin_generation(range(3))
    cluster.take_snapshot()
    wait(cluster.futures)
    locations, address = cluster.hosts[0].checkpointer.locations, cluster.members[1].server.address
    locations.client = BrokenLinkClient(locations.client, address, True)
    cluster.finish_commit()
    file = cluster.coordinator.manifest.listing_file
    assert address in {piece.address for piece in file.pieces}
