"""A running generation notices the spares that have a commit with more steps than its own."""

import pytest

from shardembed.cluster.common.job_metadata import GenerationRecord, MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator import decisions, longer_histories
from shardembed.cluster.coordinator.generation_state import GenerationState
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import POLICY, list_released, observe
from tests.support.checkpoints import CheckpointCluster, Host

NAMES = "abcdefgh"


@pytest.fixture(autouse=True)
def compare_synchronously(monkeypatch):
    def start_thread(*arguments):
        (task := original(*arguments)).result()
        return task

    original = longer_histories.start_thread
    monkeypatch.setattr(longer_histories, "start_thread", start_thread)


def start_spares(cluster, numbers, step_count=10, origin_hash="origin"):
    """The hosts 0 to 2 train. The hosts 3 to 7 made another history, and `numbers` return."""
    cluster.origin_hash = "origin"
    cluster.begin_generation(range(3))
    cluster.train(2)
    with CheckpointCluster(cluster.directory, seed=1) as other:
        other.origin_hash = origin_hash
        other.begin_generation(range(3, 8))
        for _ in range(step_count):
            other.update_rows(1.0)
        other.commit()
    for number in numbers:
        host = Host(cluster.job, cluster.layouts, cluster.directory / f"host-{number}")
        host.checkpointer.get_inventory()
        cluster.hosts[number] = host
    return longer_histories.LongerHistories(cluster.hosts[0].checkpointer)


def observe_spares(cluster, histories, generation_number=1, is_leaving=False):
    beats = [
        Heartbeat(
            member=MemberRecord(NAMES[n], host.server.address, NAMES[n], NAMES[n]),
            worker_count=int(n < 3),
            head_step=host.checkpointer.head_step,
        )
        for n, host in cluster.hosts.items()
    ]
    changes = {name: {"worker_count": 0, "is_leaving": is_leaving} for name in NAMES[3:]}
    names = [NAMES[n] for n in cluster.hosts]
    observation = observe(names, changes, generation=GenerationView(tuple("abc")))
    generation = GenerationRecord(generation_number, "nonce", 3, 0)
    state = GenerationState(phase="training", generation=generation, head=cluster.head)
    histories.mark_observation(observation, state, beats, 60, 0)
    return histories.mark_observation(observation, state, beats, 60, 0)


@pytest.mark.parametrize("is_leaving", [False, True])
def test_complete_longer_history_ends_one_generation(cluster, is_leaving):
    histories = start_spares(cluster, [3, 4, 5])
    observation = observe_spares(cluster, histories, 1, is_leaving)
    expected = decisions.Stop("the commit of d, e, f has more steps")
    assert (decide_action(observation, POLICY), list_released(observation)) == (expected, "")
    observation = observe_spares(cluster, histories, 2, is_leaving)
    assert decide_action(observation, POLICY) == decisions.Continue()
    assert list_released(observation) == ""


def test_incomplete_longer_history_stops_no_training_and_its_hosts_stay(cluster):
    observation = observe_spares(cluster, start_spares(cluster, [3]), is_leaving=True)
    assert decide_action(observation, POLICY) == decisions.Continue()
    assert list_released(observation) == ""


@pytest.mark.parametrize("fields", [{"step_count": 2}, {"origin_hash": "other"}])
def test_spares_without_more_steps_of_this_job_are_released(cluster, fields):
    histories = start_spares(cluster, [3, 4, 5], **fields)
    observation = observe_spares(cluster, histories, is_leaving=True)
    assert decide_action(observation, POLICY) == decisions.Continue()
    assert list_released(observation) == "def"
