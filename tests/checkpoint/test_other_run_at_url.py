"""Hosts leave before a generation has refused their job at a `commit.url` that has another run."""

from types import SimpleNamespace

import msgspec
import pytest

from shardembed.checkpoint import coordinator
from shardembed.cluster.agent.departure import is_head_at_url
from shardembed.cluster.coordinator.absent_holders import is_commit_restorable
from shardembed.cluster.coordinator.unrelated_histories import exclude_unrelated_histories
from shardembed.export.provenance import Provenance, ProvenanceSection
from tests.checkpoint.test_hand_over import hand_over_files
from tests.checkpoint.test_receiver_histories import check_commit
from tests.support.checkpoints import CheckpointCluster, Host, build_job


def train_run(cluster, numbers, commit_count, start_time):
    provenance = Provenance("", None, start_time)
    cluster.cluster_state = msgspec.msgpack.encode(ProvenanceSection(provenance))
    cluster.begin_generation(numbers)
    cluster.train(commit_count, fraction=1.0)


@pytest.fixture(params=["0.4.0", "0.4.1"])
def other_run(request, cluster, tmp_path, monkeypatch):
    """Hosts 0 and 1 have the commit of `cluster`. They and the empty host 2 now have the URL."""
    if request.param == "0.4.0":
        monkeypatch.setattr(coordinator, "create_history_id", lambda origin_hash: "")
    job = build_job(url=str(tmp_path / "url"))
    with CheckpointCluster(tmp_path / "other", job, seed=1) as other:
        train_run(other, [0], 4, start_time=1.0)
    train_run(cluster, [0, 1], 1, start_time=2.0)
    cluster.stop_hosts(0, 1)
    for number in range(3):
        cluster.hosts[number] = Host(job, cluster.layouts, tmp_path / f"host-{number}")


def test_hand_over_does_not_select_another_run_at_commit_url(cluster, other_run):
    view = hand_over_files(cluster, [0, 1], [2])
    check_commit([cluster.hosts[2].directory], cluster.head)
    assert view.has_copied_all


def test_other_run_does_not_make_a_disk_expendable(cluster, other_run):
    assert not is_head_at_url(cluster.hosts[0].checkpointer)


def test_other_run_does_not_replace_the_absent_hosts_of_a_stopped_job(cluster, other_run):
    spare = cluster.hosts[2]
    assert not is_commit_restorable(spare.checkpointer, cluster.head, [spare.server.address], 60)


@pytest.mark.parametrize("start_time", [1.0, 2.0])
def test_shorter_history_is_archived_if_it_has_another_start(cluster, monkeypatch, start_time):
    monkeypatch.setattr(coordinator, "create_history_id", lambda origin_hash: "")
    train_run(cluster, [0], 4, start_time=1.0)
    with CheckpointCluster(cluster.directory, seed=1) as other:
        train_run(other, [1], 1, start_time)
        checkpointers = [cluster.hosts[0].checkpointer, other.hosts[1].checkpointer]
        inventories = [each.get_inventory() for each in checkpointers]
        host = SimpleNamespace(checkpointer=checkpointers[0])
        inventories = exclude_unrelated_histories(host, cluster.head, inventories)
    assert [each.is_unrelated for each in inventories] == [False, start_time != 1.0]
