"""A slow hand-over also copies the commit to agents that are not among its receivers."""

import threading

import pytest

from shardembed.checkpoint.redundancy import piece_copier
from tests.checkpoint.test_early_copies import EarlyHandOverRun
from tests.checkpoint.test_hand_over import check_restore_without
from tests.checkpoint.test_hand_over_storage import TIMEOUT_SECONDS, HandOverRun, block_operations
from tests.support.checkpoints import check_commit, inject_faults


@pytest.fixture(autouse=True)
def train_members(cluster, monkeypatch):
    monkeypatch.setattr(piece_copier, "STALL_SECONDS", 10 * TIMEOUT_SECONDS)
    cluster.begin_generation(range(4), spares=[4, 5])
    cluster.train(fraction=1.0)


def test_early_hand_over_uses_an_agent_that_joins_during_it(cluster):
    run = EarlyHandOverRun(cluster, "012")
    with block_operations("commit.create", "host-3"):
        assert run.observe_agents("0123") == ()
        run.wait_until_publishable("01234", cluster.head)
        cluster.destroy_hosts(0, 1, 2)
    check_restore_without(cluster, [5])


def test_joining_agent_copies_within_25_seconds_of_the_early_hand_over(cluster):
    run, started = EarlyHandOverRun(cluster, "012"), threading.Event()

    def block_first_receiver(name, path=None, **context):
        if name == "commit.create" and "host-4" in path.parts:
            started.set()
        elif name == "commit.create":
            started.wait(TIMEOUT_SECONDS)

    with inject_faults(block_first_receiver):
        for agent_ids in ["0123"] * 25 + ["01234"]:
            run.observe_agents(agent_ids)
        assert started.wait(TIMEOUT_SECONDS)
        run.wait_until_publishable("01234", cluster.head)


def test_hand_over_is_superseded_once_a_joining_agent_has_the_commit(cluster):
    run = HandOverRun(cluster, range(3), [3], host_seconds=4)
    with block_operations("commit.create", "host-3"):
        run.observe_until(range(5), lambda view: view.is_superseded)
        cluster.destroy_hosts(0, 1, 2)
    check_restore_without(cluster, [5])


def test_agent_that_joins_after_the_copies_does_not_restart_their_verification(cluster):
    assert HandOverRun(cluster, range(3), [4]).wait_for_view().error_message is None
    run = HandOverRun(cluster, range(3), [4], host_seconds=4)
    unblocked = threading.Event()

    def block_verification(name, path=None, **context):
        if name == "commit.read" and path.match("host-4/commits/*-h[0-9]*"):
            unblocked.wait(TIMEOUT_SECONDS)

    with inject_faults(block_verification):
        view = run.observe_until([0, 1, 2, 4, 5], lambda _: run.has_changed())
        assert view.is_first_stage and not view.is_superseded
        unblocked.set()
        assert run.wait_for_view().error_message is None


def test_flapping_agent_with_a_blocked_disk_restarts_no_copy(cluster):
    names = {"host-3": [], "host-4": []}
    unblocked = {directory_name: threading.Event() for directory_name in names}

    def block_copy(name, path=None, **context):
        if name == "commit.create" and (directory_name := path.parts[-3]) in names:
            names[directory_name].append(path.name.split(".")[0])
            unblocked[directory_name].wait(TIMEOUT_SECONDS)

    run = EarlyHandOverRun(cluster, "012")
    with inject_faults(block_copy):
        run.observe_until("0123", lambda _: names["host-3"])
        run.observe_until("01234", lambda _: names["host-4"])
        for agent_ids in ["0123", "01234"] * 10:
            assert run.observe_agents(agent_ids) == ()
        unblocked["host-3"].set()
        run.wait_until_publishable("01234", cluster.head)
        assert all(len(each) == len(set(each)) for each in names.values())
        unblocked["host-4"].set()
    cluster.stop_hosts(4)
    check_restore_without(cluster, range(3))


@pytest.mark.parametrize("has_written_head", [False, True])
@pytest.mark.parametrize("initial_ids", ["0123", "01234"])
def test_early_hand_over_is_repeated_after_its_receiver_is_lost(
    cluster, monkeypatch, initial_ids, has_written_head
):
    run, reported_head = EarlyHandOverRun(cluster, "012"), cluster.head
    with block_operations("commit.create", "host-3"):
        run.observe_agents(initial_ids)
        if "4" not in initial_ids:  # A hedge makes the copies.
            run.wait_until_publishable("01234", reported_head)
    run.wait_until_publishable("01234", reported_head)
    if has_written_head:
        monkeypatch.setattr(cluster.coordinator, "confirm_commit", lambda head: None)
        cluster.train(fraction=1.0)
        run.written_head = cluster.head
        assert run.observe_agents("01234") == (reported_head,)
    cluster.destroy_hosts(4)
    assert run.observe_agents("01235") == ()
    run.wait_until_publishable("01235", reported_head)
    run.wait_until_publishable("01235", cluster.head)
    check_commit([cluster.hosts[number].directory for number in (3, 5)], reported_head)
