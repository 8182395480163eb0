"""`EarlyHandOver` copies the reported commit while the members' generation continues."""

import errno
import threading
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardembed.cluster.coordinator.early_hand_over import EarlyHandOver
from shardembed.cluster.coordinator.observation import GenerationView
from tests.checkpoint.test_hand_over import check_restore_without
from tests.checkpoint.test_hand_over_storage import TIMEOUT_SECONDS, block_operations
from tests.cluster.test_decisions import POLICY, observe
from tests.support.checkpoints import inject_faults
from tests.support.clusters import wait_until


class EarlyHandOverRun:
    """Runs on the first member. Each observation advances its clock by one second."""

    def __init__(self, cluster, leaving_ids):
        servers = {str(number): host.server for number, host in cluster.hosts.items()}
        registry = SimpleNamespace(
            get_heartbeats=lambda ids: [SimpleNamespace(member=servers[key]) for key in ids]
        )
        member_ids = tuple(str(n) for n, host in cluster.hosts.items() if host in cluster.members)
        self._generation, self._leaving_ids = GenerationView(member_ids), leaving_ids
        self._reported_head, self.written_head = cluster.head, None
        self.changed = threading.Event()
        self._hand_over = EarlyHandOver(cluster.members[0].checkpointer, registry, self.changed.set)
        self._time = 0

    def observe_agents(self, agent_ids, silent_seconds=0):
        """Return the publishable heads. `silent_seconds` applies to the leaving agents."""
        self._time += 1
        fields = {"is_leaving": True, "leaving_seconds": 5, "heartbeat_age_seconds": silent_seconds}
        changes = dict.fromkeys(self._leaving_ids, fields)
        observation = observe(agent_ids, changes, generation=self._generation)
        heads = self._reported_head, self.written_head
        self._hand_over.observe_cluster(observation, POLICY, *heads, self._time)
        return self._hand_over.get_publishable_heads()

    def observe_until(self, agent_ids, is_expected):
        description = "the expected state of the early hand-over"
        wait_until(lambda: is_expected(self.observe_agents(agent_ids)), description)

    def wait_until_publishable(self, agent_ids, head):
        self.observe_until(agent_ids, lambda heads: heads == (head,))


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


@pytest.fixture
def run_with_written_head(cluster, monkeypatch):
    """Host 0 has copied the reported commit, and the next head is not published yet."""
    cluster.begin_generation(range(4))
    cluster.train(fraction=1.0)
    run = EarlyHandOverRun(cluster, "123")
    run.wait_until_publishable("0123", cluster.head)
    monkeypatch.setattr(cluster.coordinator, "confirm_commit", lambda head: None)
    cluster.train(fraction=1.0)
    run.written_head = cluster.head
    run.changed.clear()
    return run


def test_head_is_not_published_after_the_notice_has_ended_its_copies(
    cluster, run_with_written_head
):
    run = run_with_written_head
    cluster.destroy_hosts(1, 2, 3)
    for seconds in range(10):
        heads = run.observe_agents("0123", silent_seconds=seconds)
        assert heads is not None and run.written_head not in heads
        assert run.changed.wait(TIMEOUT_SECONDS)


def test_full_disk_of_the_receiver_does_not_withhold_the_head(run_with_written_head):
    def fail_copy(name, **context):
        if name == "commit.create":
            raise OSError(errno.ENOSPC, "No space left on device")

    with inject_faults(fail_copy):
        run_with_written_head.wait_until_publishable("0123", run_with_written_head.written_head)
