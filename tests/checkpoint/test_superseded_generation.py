"""A coordinator that was paused begins its generation after its successor has committed."""

import pytest

from shardembed.checkpoint.coordinator import CommitCoordinator
from tests.support.checkpoints import CheckpointCluster, build_job, build_row_wise_plan


def read_successor_files(cluster):
    paths = [*cluster.list_files(host="[123]"), *cluster.directory.glob("url/**/*")]
    return {path: path.read_bytes() for path in paths if path.is_file()}


@pytest.mark.parametrize("has_url", [False, True])
@pytest.mark.parametrize("commit_count", [1, 3])
def test_late_start_keeps_the_files_of_the_successor(tmp_path, has_url, commit_count):
    job = build_job(url=str(tmp_path / "url")) if has_url else build_job()
    with CheckpointCluster(tmp_path, job) as cluster:
        cluster.begin_generation(range(4))
        cluster.train(2)
        cluster.list_files()  # Waits for deletions.
        inventories = [host.checkpointer.get_inventory() for host in cluster.members]
        paused_host = cluster.hosts.pop(0)
        paused_host.checkpointer.rows.fence_generation()
        superseded = CommitCoordinator(paused_host.checkpointer, cluster.head, inventories)
        cluster.generation = superseded_number = cluster.generation + 1
        try:
            cluster.begin_generation([1, 2, 3])
            cluster.train(commit_count)
        finally:
            cluster.hosts[0] = paused_host
        files = read_successor_files(cluster)

        # The other hosts refuse the generation. As its spares, they do not stop it early.
        plan = build_row_wise_plan(cluster.layouts, 1)
        superseded.begin_generation(superseded_number, plan, [paused_host.server.address])
        assert paused_host.checkpointer.get_inventory().generation == superseded_number
        assert files.items() <= read_successor_files(cluster).items()
        cluster.begin_generation(range(4), is_full=True)  # It compares every row with the model.
