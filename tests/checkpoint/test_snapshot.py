import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from shardembed.checkpoint import committer, host
from shardembed.checkpoint.redundancy import writer as distribution
from shardembed.config.progress import TrainingProgress
from shardembed.errors import AbortedError
from shardembed.system.cancellation import Cancellation
from tests.support.checkpoints import CheckpointCluster, build_job


@pytest.fixture
def has_waited(monkeypatch):
    """Is set when a thread of `executor` begins to wait."""
    event, wait_until = threading.Event(), Cancellation.wait_until

    def record_wait(self, *arguments):
        if threading.current_thread().name.startswith("training"):
            event.set()
        wait_until(self, *arguments)

    monkeypatch.setattr(Cancellation, "wait_until", record_wait)
    return event


@pytest.fixture
def executor():
    with ThreadPoolExecutor(1, "training") as executor:
        yield executor


def test_rows_updated_before_the_sweep_are_saved_as_of_the_snapshot(cluster, gate):
    cluster.begin_generation(range(3))
    cluster.update_rows(0.6)
    cluster.take_snapshot()
    cluster.update_rows(0.5)
    cluster.update_rows(1.0)
    gate.is_open.set()
    cluster.finish_commit()
    cluster.begin_generation(range(3))
    assert cluster.step == 1


@pytest.mark.parametrize("buffer_bytes", [1, 2**18])
def test_every_step_changes_every_row_during_a_commit(tmp_path, monkeypatch, buffer_bytes):
    monkeypatch.setattr(host, "get_snapshot_budget", lambda *_: buffer_bytes)
    with CheckpointCluster(tmp_path, build_job(((9000, 64), (500, 5)), "adam")) as cluster:
        cluster.begin_generation(range(2))
        for _ in range(3):
            cluster.update_rows(1.0)
            cluster.take_snapshot()
            cluster.update_rows(1.0)
            cluster.finish_commit()
        assert len(cluster.members[0].checkpointer._committer.tracker.buffer) < buffer_bytes + 4096
        cluster.begin_generation(range(2))
        assert cluster.step == 5


def test_update_waits_for_a_full_buffer_until_aborted(
    cluster, monkeypatch, executor, gate, has_waited
):
    monkeypatch.setattr(host, "get_snapshot_budget", lambda *_: 4096)
    cluster.begin_generation([0])
    cluster.update_rows(1.0)
    cluster.take_snapshot()
    update = executor.submit(cluster.update_rows, 1.0)
    has_waited.wait()
    assert not update.done()
    cluster.members[0].checkpointer.abort()
    for future in (update, *cluster.futures):
        with pytest.raises(AbortedError):
            future.result()
    cluster.begin_generation([0])  # The writer of the aborted commit is still blocked.
    gate.is_open.set()
    cluster.train()
    cluster.begin_generation([0], is_full=True)


def test_snapshot_removes_the_rate_limit_and_awaits_the_previous_commit(
    tmp_path, monkeypatch, executor, has_waited
):
    monkeypatch.setattr(distribution, "MIN_BYTES_PER_SECOND", 1)
    with CheckpointCluster(tmp_path, build_job(((12_000, 128),))) as cluster:
        cluster.begin_generation(range(2))
        cluster.update_rows(1.0)
        cluster.take_snapshot(duration_seconds=1e6)
        first, second = (member.checkpointer for member in cluster.members)
        assert first.is_commit_running
        next_snapshot = executor.submit(first.take_snapshot, TrainingProgress(step=1))
        has_waited.wait()
        cluster.futures[0].result()
        assert not cluster.futures[1].done()
        second.remove_rate_limit()
        cluster.swap_head()
        assert not next_snapshot.done()
        cluster.coordinator.confirm_commit(cluster.head)
        assert next_snapshot.result().result().sequence == 1
        assert not second.is_commit_running


@pytest.mark.parametrize("is_committed", [False, True])
def test_changes_are_kept_until_their_commit_is_confirmed(cluster, is_committed):
    cluster.begin_generation(range(3))
    cluster.train()
    cluster.update_rows()
    cluster.take_snapshot()
    for future in cluster.futures:
        future.result()
    if is_committed:
        cluster.swap_head()
    cluster.update_rows()
    cluster.begin_generation(range(3))
    assert cluster.step == 1 + is_committed
    cluster.train()
    cluster.begin_generation(range(3), is_full=True)


@pytest.mark.parametrize("reason", ["no rate limit", "full buffer"])
def test_paused_sweep_resumes_when_training_needs_it(tmp_path, monkeypatch, reason):
    monkeypatch.setattr(committer, "MAX_SWEEP_CPU_FRACTION", 1e-12)
    monkeypatch.setattr(host, "get_snapshot_budget", lambda *_: 2**20)
    is_paused, wait_until = threading.Event(), Cancellation.wait_until

    def record_pause(self, predicate, timeout=None):
        if predicate.__name__ == "is_urgent":
            is_paused.set()
        wait_until(self, predicate, timeout)

    monkeypatch.setattr(Cancellation, "wait_until", record_pause)
    with CheckpointCluster(tmp_path, build_job(((20_000, 128),))) as cluster:
        cluster.begin_generation([0])
        cluster.update_rows(1.0)
        cluster.take_snapshot(duration_seconds=1e6)
        is_paused.wait()
        assert not cluster.futures[0].done()
        if reason == "full buffer":
            cluster.update_rows(1.0)
        cluster.members[0].checkpointer.remove_rate_limit()
        cluster.finish_commit()
        cluster.begin_generation([0])
        assert cluster.step == 1
