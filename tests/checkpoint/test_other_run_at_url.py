"""Hosts leave before a generation has refused their job at a `commit.url` that has another run."""

import math

import msgspec
import pytest

from shardembed.checkpoint import coordinator
from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.agent.departure import is_head_at_url
from shardembed.export_format.provenance import Provenance, ProvenanceSection
from tests.checkpoint.test_decommission import decommission_hosts
from tests.support.checkpoints import CheckpointCluster, Host, build_job, check_commit
from tests.support.replication import ReplicationRun


def train_run(cluster, numbers, commit_count, start_time):
    provenance = Provenance("", None, start_time)
    cluster.cluster_state = msgspec.msgpack.encode(ProvenanceSection(provenance))
    cluster.begin_generation(numbers)
    cluster.train(commit_count, fraction=1.0)


@pytest.fixture(params=["0.4.0", "current"])
def other_run(request, cluster, tmp_path, monkeypatch):
    """Hosts 0 and 1 have the commit of `cluster`. They and the empty host 2 now have the URL."""
    if request.param == "0.4.0":
        monkeypatch.setattr(
            coordinator,
            "CommitHead",
            lambda **fields: CommitHead(**fields | {"run_id": "", "ancestry": ()}),
        )
    job = build_job(url=str(tmp_path / "url"))
    with CheckpointCluster(tmp_path / "other", job, seed=1) as other:
        train_run(other, [0], 4, start_time=1.0)
    train_run(cluster, [0, 1], 1, start_time=2.0)
    cluster.stop_hosts(0, 1)
    for number in range(3):
        cluster.hosts[number] = Host(job, cluster.layouts, tmp_path / f"host-{number}")


def test_hand_over_does_not_select_another_run_at_commit_url(cluster, other_run):
    view = decommission_hosts(cluster, [0, 1], [2])
    check_commit([cluster.hosts[2].directory], cluster.head)
    # Without a run ID, the later files at the URL could belong to this run.
    assert view.error_message is None if cluster.head.run_id else view.has_copied_all


def test_other_run_does_not_make_a_disk_expendable(cluster, other_run):
    assert not is_head_at_url(cluster.hosts[0].checkpointer)


def test_other_run_does_not_replace_the_absent_hosts_of_a_stopped_job(cluster, other_run):
    run = ReplicationRun(cluster, [], [2], head=cluster.head, checks_restorability=True)
    run.run_until(lambda: run.state.is_restorable or run.state.retry_time < math.inf)
    assert not run.state.is_restorable
