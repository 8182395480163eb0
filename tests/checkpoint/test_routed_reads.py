"""A restore reads through another host if the direct link to a piece is broken."""

from types import SimpleNamespace

import pytest

from tests.checkpoint.test_redundancy import BrokenLinkClient
from tests.checkpoint.test_relocated_rows import SHAPES, RelocatingCluster
from tests.support.checkpoints import build_job


def break_links(cluster, sources, targets):
    """Only `Locations.router` still connects them."""
    for source in sources:
        locations = cluster.hosts[source].checkpointer.locations
        for target in targets:
            address = cluster.hosts[target].server.address
            locations.client = BrokenLinkClient(locations.client, address, True)


@pytest.mark.parametrize(
    ("holders", "members", "sources"),
    [
        pytest.param([0], [1, 2, 3], [2], id="the only holder"),
        pytest.param([0, 1, 2], [3, 4, 5], [3], id="the manifest"),
        pytest.param([0, 1, 2], [3, 4, 5, 6], [4, 5, 6], id="two racks"),
    ],
)
def test_restore_reaches_holders_without_a_direct_link(cluster, holders, members, sources):
    cluster.begin_generation(holders, spares=members)
    cluster.train(2)
    break_links(cluster, sources, holders)
    cluster.begin_generation(members)
    cluster.train()


def test_restore_survives_two_lost_hosts_and_a_broken_link(cluster):
    cluster.begin_generation(range(6))
    cluster.train(fraction=1.0)
    cluster.destroy_hosts(0, 1)
    break_links(cluster, [2], [5])
    cluster.begin_generation([2, 3, 4], is_full=True)


def test_relocated_rows_are_reassigned_without_a_direct_link(tmp_path, monkeypatch):
    with RelocatingCluster(tmp_path, build_job(SHAPES)) as cluster:
        cluster.begin_relocation(range(4))
        cluster.train(3, 0.2)
        source, target, intermediary = (cluster.hosts[number] for number in range(3))
        direct_client = SimpleNamespace(call=source.client.call)
        broken_client = BrokenLinkClient(direct_client, target.server.address, True)
        monkeypatch.setattr(source.client, "call", broken_client.call)
        source.checkpointer.locations.router = intermediary.client
        cluster.begin_relocation(range(3))  # It compares every row with the model.
