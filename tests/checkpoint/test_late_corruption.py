"""Pieces and disks that fail just before or during a commit, and a returning host's disk space."""

import errno
import itertools

import pytest

from shardembed.checkpoint.errors import CommitWriteError
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from tests.checkpoint.test_decommission import decommission_hosts
from tests.checkpoint.test_redundancy import CORRUPTIONS, check_two_host_tolerance, fail_disk
from tests.checkpoint.test_repair import SURVIVORS, check_repaired
from tests.support.checkpoints import CheckpointCluster, Host, build_job, inject_faults


@pytest.mark.parametrize("corruption", CORRUPTIONS)
@pytest.mark.parametrize("host_count", [2, 3, 4, 6])
def test_first_commit_after_a_running_host_lost_its_pieces_is_redundant(
    cluster, host_count, corruption
):
    cluster.begin_generation(range(host_count))
    cluster.train(fraction=1.0)
    for path in cluster.list_files("*-h[0-9]*", 1):
        CORRUPTIONS[corruption](path)
    if corruption == "corrupt":  # Each commit checks the sizes itself.
        cluster.members[1].checkpointer.maintainer.verify_files()
    cluster.train(fraction=0.02)
    assert not cluster.needs_commit
    cluster.list_files()
    for kept in itertools.combinations(range(host_count), max(1, host_count - 2)):
        with open_commit([str(cluster.directory / f"host-{number}") for number in kept]) as commit:
            assert verify_commit(commit)["model_digest"] == cluster.model.get_digest()
    cluster.train(fraction=0.02)
    assert not cluster.needs_commit


def test_lost_pieces_are_copied_although_an_earlier_repair_failed(cluster):
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    for path in cluster.list_files("*-h0-*", 1):
        path.unlink()
    with fail_disk(1, "commit.write", errno.ENOSPC, "*-h0-*.tmp"):
        with pytest.raises(CommitWriteError, match="cannot restore the loss tolerance"):
            cluster.commit()
        cluster.begin_generation(range(3))
        cluster.commit()
    check_two_host_tolerance(cluster, range(3))
    for path in cluster.list_files("*-h0-*", 2):
        path.unlink()
    cluster.commit()
    check_two_host_tolerance(cluster, range(3))


@pytest.mark.parametrize("corruption", CORRUPTIONS)
@pytest.mark.parametrize("stripe", ["1of4", "parity"])
def test_repair_ends_if_a_stripe_is_found_corrupt_while_it_runs(tmp_path, corruption, stripe):
    requests = itertools.count()

    def corrupt_stripe(name, **context):
        if name == "commit.pieces_copied":
            index = next(requests)
            assert index < 10 * len(SURVIVORS), "the repair does not end"
            if index == 0:
                CORRUPTIONS[corruption](cluster.list_files(f"*-h0-*.{stripe}")[0])
                for host in cluster.members:
                    host.checkpointer.maintainer.verify_files()

    with CheckpointCluster(tmp_path, build_job(((3000, 64),))) as cluster:
        cluster.begin_generation(range(6))
        cluster.train(fraction=1.0)
        cluster.destroy_hosts(2)
        cluster.begin_generation(SURVIVORS)
        with inject_faults(corrupt_stripe):
            cluster.commit()
            check_two_host_tolerance(cluster, SURVIVORS)
            cluster.commit()
        check_repaired(cluster, SURVIVORS)


@pytest.mark.parametrize("follows_hand_over", [False, True])
def test_returning_host_deletes_its_obsolete_files_before_a_commit(cluster, follows_hand_over):
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    obsolete_paths = cluster.list_files(host=2)
    cluster.stop_hosts(2)
    cluster.begin_generation([0, 1, 3])
    cluster.train(fraction=1.0)
    if follows_hand_over:  # It makes the remaining hosts retain their files.
        cluster.hosts[2] = Host(cluster.job, cluster.layouts, cluster.directory / "host-2")
        assert decommission_hosts(cluster, [3], range(3)).error_message is None
    else:
        cluster.destroy_hosts(3)
    kept_paths = cluster.list_files(host="[01]")
    cluster.begin_generation(range(3))
    assert set(cluster.list_files()).isdisjoint(obsolete_paths)
    assert cluster.list_files(host="[01]") == kept_paths


@pytest.mark.parametrize("failing_write_index", [0, 2])
def test_failed_write_of_a_large_file_ends_a_commit_without_steps(tmp_path, failing_write_index):
    """No update closes the queue between the writer of the full copy and that of the stripes."""
    indices = itertools.count()

    def fill_disk(name, path=None, **context):
        is_copy = name == "commit.write" and path.match("*-h0-*.full")
        if is_copy and next(indices) == failing_write_index:
            raise OSError(errno.ENOSPC, "injected")

    with CheckpointCluster(tmp_path, build_job(((280_000, 128),))) as cluster:
        cluster.begin_generation(range(2))
        cluster.update_rows(1.0)
        with inject_faults(fill_disk):
            cluster.take_snapshot()
            with pytest.raises(CommitWriteError, match="injected"):
                cluster.futures[0].result(timeout=60)
