"""An agent that joins during slow copies repeats them, and the running ones continue."""

import threading

import pytest

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy import piece_copier
from shardembed.cluster.common.settings import Timeouts
from tests.checkpoint.test_decommission import check_restore_without
from tests.checkpoint.test_decommission_storage import (
    TIMEOUT_SECONDS,
    block_operations,
    is_commit_readable,
)
from tests.checkpoint.test_pending_head import start_protection, write_pending_head
from tests.support.checkpoints import inject_faults
from tests.support.replication import ReplicationRun, decommission_hosts


@pytest.fixture(autouse=True)
def train_members(cluster, monkeypatch):
    monkeypatch.setattr(piece_copier, "STALL_SECONDS", 10 * TIMEOUT_SECONDS)
    cluster.begin_generation(range(4), spares=[4, 5])
    cluster.train(fraction=1.0)


@pytest.mark.parametrize("has_generation", [True, False])
def test_joining_agent_makes_the_commit_readable(cluster, has_generation):
    if has_generation:
        run = start_protection(cluster, range(3), [3], timeout_seconds=4)
    else:
        run = ReplicationRun(cluster, range(3), [3], timeout_seconds=4)
        run.start_decommission()
    blocked = threading.Event()
    with block_operations("commit.create", "host-3", blocked.set):
        run.run_until(blocked.is_set)
        run.remaining = [3, 4]
        run.run_until(lambda: is_commit_readable(cluster, [3, 4]))
        cluster.destroy_hosts(0, 1, 2)
    check_restore_without(cluster, [5])


def test_joining_agent_copies_within_25_seconds_with_the_default_timeout(cluster, monkeypatch):
    # Only `clock_offset` advances the clock of the state machine.
    def advance_with_offset(event, _):
        return advance(event, run.clock_offset)

    run = start_protection(cluster, range(3), [3], timeout_seconds=Timeouts().host_seconds)
    advance, blocked = run.replicator.advance, threading.Event()
    monkeypatch.setattr(run.replicator, "advance", advance_with_offset)
    with block_operations("commit.create", "host-3", blocked.set):
        run.run_until(blocked.is_set)
        run.remaining, run.clock_offset = [3, 4], 25
        run.run_until(lambda: run.state.is_restorable)
        assert is_commit_readable(cluster, [3, 4])


def test_agent_that_joins_after_the_copies_does_not_restart_their_verification(cluster):
    assert decommission_hosts(cluster, range(3), [4]).error_message is None
    run = ReplicationRun(cluster, range(3), [4])
    blocked, unblocked = threading.Event(), threading.Event()

    def block_verification(name, path=None, **context):
        if name == "commit.read" and path.match("host-4/commits/*-h[0-9]*"):
            blocked.set()
            unblocked.wait(TIMEOUT_SECONDS)

    with inject_faults(block_verification):
        run.start_decommission()
        run.run_until(blocked.is_set)
        request = run.state.records[run.addresses[4]].running
        run.remaining, run.clock_offset = [4, 5], 1000
        run.run_until(lambda: run.state.records[run.addresses[5]].inventory)
        assert request.request.checks and run.state.records[run.addresses[4]].running == request
        unblocked.set()
        assert run.finish_decommission().error_message is None


def test_flapping_agent_with_a_blocked_disk_restarts_no_copy(cluster):
    names = {"host-3": [], "host-4": []}
    unblocked = {directory_name: threading.Event() for directory_name in names}

    def block_copy(name, path=None, **context):
        if name == "commit.create" and (directory_name := path.parts[-3]) in names:
            names[directory_name].append(path.name.split(".")[0])
            unblocked[directory_name].wait(TIMEOUT_SECONDS)

    run = start_protection(cluster, range(3), [3])
    with inject_faults(block_copy):
        run.run_until(lambda: names["host-3"])
        run.remaining, run.clock_offset = [3, 4], 60
        run.run_until(lambda: names["host-4"])
        for numbers in [[3], [3, 4]] * 10:
            run.remaining, run.clock_offset = numbers, run.clock_offset + 15
            run.run_until(lambda: run.state.records[run.addresses[4]].inventory)
            assert not run.state.is_restorable
        unblocked["host-3"].set()
        run.run_until(lambda: run.state.is_restorable)
        assert all(len(each) == len(set(each)) for each in names.values())
        unblocked["host-4"].set()
    cluster.stop_hosts(4)
    check_restore_without(cluster, range(3))


@pytest.mark.parametrize("has_pending_head", [False, True])
@pytest.mark.parametrize("initial_numbers", [[3], [3, 4]])
def test_copies_are_repeated_after_their_receiver_is_lost(
    cluster, initial_numbers, has_pending_head
):
    run, reported_head = start_protection(cluster, range(3), initial_numbers), cluster.head
    blocked = threading.Event()
    with block_operations("commit.create", "host-3", blocked.set):
        run.run_until(blocked.is_set)
        run.remaining, run.fields["timeout_seconds"] = [3, 4], 4
        run.run_until(lambda: run.state.is_restorable)
    if has_pending_head:
        write_pending_head(cluster, run)
        run.observe_cluster()
    cluster.destroy_hosts(4)
    run.remaining = [3, 5]
    run.observe_cluster()
    assert not (run.state.is_restorable or run.published_heads)
    run.run_until(lambda: run.published_heads if has_pending_head else run.state.is_restorable)
    assert is_commit_readable(cluster, [3, 5])
    with open_commit([str(cluster.hosts[number].directory) for number in (3, 5)]) as commit:
        assert commit.head == reported_head
        assert verify_commit(commit)["model_digest"] == reported_head.model_digest
