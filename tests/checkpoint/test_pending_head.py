"""While the members' generation continues, the stored commit is copied, and then the next one."""

import dataclasses
import errno
import threading

import pytest

from tests.checkpoint.test_decommission import check_restore_without
from tests.checkpoint.test_decommission_storage import block_operations, is_commit_readable
from tests.checkpoint.test_redundancy import fail_disk
from tests.support.clusters import wait_until
from tests.support.replication import ReplicationRun, build_generation


def start_protection(cluster, leaving, remaining, **fields):
    generation = build_generation(n for n, host in cluster.hosts.items() if host in cluster.members)
    fields |= {"head": cluster.head, "generation": generation}
    return ReplicationRun(cluster, leaving, remaining, **fields)


def write_pending_head(cluster, run, fraction=1.0):
    cluster.update_rows(fraction)
    cluster.take_snapshot()
    cluster.swap_head()
    generation = run.fields["generation"]
    run.fields["generation"] = dataclasses.replace(generation, pending_head=cluster.head)


def test_coordinator_with_a_blocked_disk_requests_copies_without_the_metadata_store(cluster):
    cluster.begin_generation(range(5))
    cluster.train(fraction=1.0)
    run = start_protection(cluster, [], [0, 1])
    run.leaving, run.blocked = [2, 3, 4], [0]
    with block_operations("commit.create", "host-0"):
        run.observe_cluster()
        assert run.state.is_commit_suspended
        run.run_until(lambda: run.state.is_restorable)
    assert not run.state.is_commit_suspended and run.state.fence_request_id is None
    check_restore_without(cluster, [0, 2, 3, 4])


@pytest.fixture
def protected_run(cluster):
    """Host 0 has copied the stored commit."""
    cluster.begin_generation(range(4))
    cluster.train(fraction=1.0)
    run = start_protection(cluster, [1, 2, 3], [0])
    run.run_until(lambda: run.state.is_restorable)
    return run


@pytest.mark.parametrize("fraction", [0.05, 1.0])
def test_confirmation_of_a_published_head_deletes_none_of_its_copies(
    cluster, protected_run, fraction
):
    write_pending_head(cluster, protected_run, fraction)
    protected_run.run_until(lambda: protected_run.published_heads == [cluster.head])
    cluster.coordinator.confirm_commit(cluster.head)
    check_restore_without(cluster, [1, 2, 3])


def test_head_is_not_published_after_the_notice_has_ended_its_copies(cluster, protected_run):
    run = protected_run
    write_pending_head(cluster, run)
    cluster.destroy_hosts(1, 2, 3)
    for leaving in ([1, 2, 3], []):
        run.leaving = leaving
        run.run_until(lambda: run.state.pending_error)
    assert not run.published_heads


def test_full_disk_of_the_receiver_ends_the_wait_and_keeps_the_protected_commit(
    cluster, protected_run
):
    stored = cluster.head, cluster.committed_model
    write_pending_head(cluster, protected_run)
    with fail_disk(0, "commit.create", errno.ENOSPC):
        protected_run.run_until(lambda: protected_run.state.pending_error)
    assert not protected_run.published_heads
    cluster.head, cluster.committed_model = stored
    check_restore_without(cluster, [1, 2, 3])


def test_full_disk_does_not_withhold_the_head_if_no_commit_is_protected(cluster):
    cluster.begin_generation(range(4))
    cluster.train(fraction=1.0)
    run = start_protection(cluster, [1, 2, 3], [0])
    write_pending_head(cluster, run)
    with fail_disk(0, "commit.create", errno.ENOSPC):
        run.run_until(lambda: run.published_heads == [cluster.head])


def test_slow_copy_withholds_the_head_until_the_remaining_host_can_read_it(cluster, protected_run):
    run, blocked = protected_run, threading.Event()
    write_pending_head(cluster, run)
    with block_operations("commit.create", "host-0", blocked.set):
        run.run_until(blocked.is_set)
        run.clock_offset = 1000
        run.observe_cluster()
        assert run.state.is_restorable and not run.published_heads
    run.run_until(lambda: run.published_heads)
    assert is_commit_readable(cluster, [0])


def test_suspended_commit_writes_its_full_copy_but_sends_no_byte(cluster):
    cluster.begin_generation(range(4))
    cluster.update_rows(1.0)
    checkpointer = cluster.members[0].checkpointer
    checkpointer.files.suspension.set_duration(600)
    cluster.take_snapshot()
    for future in cluster.futures[1:]:
        future.result()
    wait_until(lambda: checkpointer.rows.get_committer()._early_segment.segment, "the full copy")
    assert not cluster.futures[0].done() and checkpointer.files.activity.sent_bytes == 0
    checkpointer.files.suspension.set_duration(0)
    cluster.finish_commit()
    check_restore_without(cluster, [0, 1])
