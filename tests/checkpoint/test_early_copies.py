"""`EarlyHandOver` copies the reported commit while the members' generation continues."""

import threading
from dataclasses import replace
from types import SimpleNamespace

from shardembed.cluster.coordinator.early_hand_over import EarlyHandOver
from shardembed.cluster.coordinator.observation import GenerationView
from tests.checkpoint.test_hand_over import check_restore_without
from tests.checkpoint.test_hand_over_storage import TIMEOUT_SECONDS, block_operations
from tests.cluster.test_decisions import POLICY, observe


def test_coordinator_with_a_blocked_disk_requests_copies_without_the_metadata_store(cluster):
    cluster.begin_generation(range(5))
    cluster.train(fraction=1.0)
    members = {str(number): host.server for number, host in cluster.hosts.items()}
    registry = SimpleNamespace(
        get_heartbeats=lambda ids: [SimpleNamespace(member=members[key]) for key in ids]
    )
    changes = {key: {"is_leaving": True, "leaving_seconds": 5} for key in "234"}
    changes["0"] = {"has_recent_disk_stall": True}
    observation = observe(members, changes, generation=GenerationView(tuple(members)))
    ended = threading.Event()
    hand_over = EarlyHandOver(cluster.hosts[0].checkpointer, registry, ended.set)
    with block_operations("commit.create", "host-0"):
        hand_over.observe_cluster(observation, POLICY, cluster.head, None, 0)
        assert hand_over.get_publishable_heads() == ()
        assert ended.wait(TIMEOUT_SECONDS)
    hand_over.observe_cluster(observation, POLICY, cluster.head, None, 0)
    assert hand_over.get_publishable_heads() == (cluster.head,)

    # Without a receiver, no commit waits.
    agents = tuple(replace(agent, has_recent_disk_stall=True) for agent in observation.agents)
    hand_over.observe_cluster(replace(observation, agents=agents), POLICY, cluster.head, None, 0)
    assert hand_over.get_publishable_heads() is None
    check_restore_without(cluster, [0, 2, 3, 4])
