"""Heads of runs that did not know each other are never ordered by their sequence."""

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.records import CommitHead, Inventory, Piece, StoredFile
from shardembed.checkpoint.histories import is_other_history, select_restored_head
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.piece_copier import COPY_METHOD, CopyRequest, CopyResult
from shardembed.errors import InvalidJobError
from shardembed.transport.methods import call_method
from tests.support.checkpoints import CheckpointCluster, Host, inject_faults


def build_head(history_id, sequence, step, generation=1):
    return CommitHead(
        job_id="job",
        sequence=sequence,
        generation=generation,
        step=step,
        sample_count=step,
        model_digest="",
        time=0,
        manifest=StoredFile(0, 0, 0, (Piece("manifest", ""),)),
        history_id=history_id,
    )


def build_inventory(head, reported_step=None):
    return Inventory(
        address="host:1",
        instance_id="",
        generation=1,
        head=head,
        files={},
        corrupt_files=frozenset(),
        reported_step=head.step if reported_step is None else reported_step,
    )


# Equal IDs: both continue one commit, or an earlier release has made the first commit.
@pytest.mark.parametrize("history_ids", [("a", "b"), ("a", "a"), ("", ""), ("", "b")])
def test_history_with_more_commits_does_not_replace_one_with_more_steps(history_ids):
    longer, shorter = build_head(history_ids[0], 2, 316), build_head(history_ids[1], 9, 26)
    inventories = [build_inventory(shorter), build_inventory(longer)]
    assert select_restored_head(shorter, shorter, inventories, None) == longer
    assert select_restored_head(longer, longer, inventories[:1], None) == longer
    assert is_other_history(shorter, longer)


def test_unreported_head_of_a_fenced_run_does_not_replace_its_successor():
    late, successor = build_head("a", 2, 400), build_head("a", 3, 350, generation=2)
    inventories = [build_inventory(late, reported_step=200)]
    assert select_restored_head(late, None, inventories, successor) == successor
    assert not is_other_history(late, successor)


@pytest.mark.parametrize("head", [None, build_head("a", 1, 10)])
def test_no_head_is_selected_below_a_step_that_a_spare_has_seen(head):
    with pytest.raises(CommitUnavailableError, match="host:1 has seen step 20 reported"):
        select_restored_head(head, head, [build_inventory(None, reported_step=20)], None)


@pytest.mark.parametrize(
    ("own", "shared"),
    [
        (build_head("a", 1, 600), build_head("b", 12, 60)),
        (build_head("a", 12, 600), build_head("b", 1, 60)),
        (build_head("a", 1, 60), build_head("b", 12, 600)),
        (build_head("", 1, 600), build_head("", 12, 60)),
    ],
)
def test_url_with_another_history_is_refused(own, shared):
    with pytest.raises(InvalidJobError, match="Use another commit"):
        select_restored_head(own, own, [build_inventory(own)], shared, "url")
    assert select_restored_head(None, None, [], shared, "url") == shared


@pytest.fixture(params=[1, 5])
def other_head(cluster, tmp_path, request):
    """The directories of the hosts 3 to 5 have a history with fewer steps than `cluster`."""
    with CheckpointCluster(tmp_path, seed=1) as other:
        other.begin_generation([3, 4, 5])
        other.train()
        for _ in range(request.param - 1):
            other.commit()
    cluster.begin_generation(range(3))
    cluster.train(2)
    return other.head


def check_archives(cluster, head):
    locations = [str(path) for path in cluster.directory.glob("host-*/commits/history-*")]
    with open_commit(locations) as commit:
        assert (commit.head, verify_commit(commit)["problems"]) == (head, [])


def test_hosts_of_another_history_join_and_keep_its_files(cluster, other_head):
    cluster.begin_generation(range(5), spares=[5])
    cluster.train(6, fraction=1.0)
    cluster.destroy_hosts(0, 1)
    cluster.begin_generation(range(2, 6))
    check_archives(cluster, other_head)


def test_interrupted_move_of_another_history_is_completed(cluster, other_head):
    def fail_sync(name, path=None, **context):
        if name == "commit.fsync_directory" and path.name.startswith("history-"):
            raise OSError("injected")

    with inject_faults(fail_sync):
        cluster.begin_generation(range(3), spares=[3, 4, 5])
    cluster.train(6, fraction=1.0)
    cluster.begin_generation(range(6))
    check_archives(cluster, other_head)


def send_copy_request(host, head):
    request = CopyRequest([], [], head, head.sequence)
    return call_method(host.client, host.server.address, COPY_METHOD, request, CopyResult, 60)


def test_host_of_a_longer_or_running_history_takes_no_copies(cluster, other_head):
    cluster.hosts[3] = idle = Host(cluster.job, cluster.layouts, cluster.directory / "host-3")
    for host, head in (
        (idle, replace(cluster.head, step=other_head.step - 1)),
        (cluster.hosts[0], replace(other_head, step=cluster.head.step + 1)),
    ):
        assert "another history" in send_copy_request(host, head).error_message
    assert idle.checkpointer.get_inventory().head == other_head
    assert cluster.hosts[0].checkpointer.get_inventory().head == cluster.head


def test_idle_host_archives_a_shorter_history_and_takes_copies(cluster, other_head):
    for index in (3, 4, 5):
        directory = cluster.directory / f"host-{index}"
        cluster.hosts[index] = host = Host(cluster.job, cluster.layouts, directory)
        assert send_copy_request(host, cluster.head).error_message is None
        assert host.checkpointer.get_inventory().head == cluster.head
    check_archives(cluster, other_head)
