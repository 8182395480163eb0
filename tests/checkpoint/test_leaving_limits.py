"""Known issues of leaving hosts, each of which needs a second fault."""

import pytest

from shardembed.checkpoint.errors import CommitUnavailableError
from tests.checkpoint.test_hand_over import check_restore_without, hand_over_files
from tests.support.checkpoints import CheckpointCluster, build_job, flip_byte


@pytest.mark.xfail(
    strict=True, raises=CommitUnavailableError, reason="commit.url is checked only by size"
)
def test_leaving_host_hands_over_a_file_that_is_corrupt_at_the_url(tmp_path):
    url = tmp_path / "shared"
    with CheckpointCluster(tmp_path, build_job(url=str(url))) as cluster:
        cluster.begin_generation(range(3))
        cluster.train(fraction=1.0)
        flip_byte(next(url.glob("*-h0-*")), 50)
        assert hand_over_files(cluster, [0], [1, 2]).error_message is None
        check_restore_without(cluster, [0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="leaving members refuse copies")
def test_first_commit_after_a_loss_is_redundant_if_all_members_are_leaving(cluster):
    cluster.begin_generation(range(5))
    cluster.train(fraction=1.0)
    cluster.destroy_hosts(4)
    cluster.begin_generation(range(4))
    for host in cluster.members:
        host.checkpointer.piece_copier.close()
    cluster.train(fraction=0.05)
    assert cluster.coordinator.is_redundant
