import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from shardembed.checkpoint import restorer
from shardembed.checkpoint.snapshot import chunk_batches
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


def test_heartbeat_reads_the_uncommitted_bytes_while_a_snapshot_begins(
    cluster, executor, monkeypatch
):
    cluster.begin_generation(range(1))
    cluster.update_rows(0.6)
    get_bytes, append, results = (
        cluster.members[0].checkpointer.rows.get_uncommitted_bytes,
        np.append,
        [],
    )
    expected = get_bytes()

    def read_bytes_and_append(*arguments):
        results.append(executor.submit(get_bytes).result(timeout=60))
        return append(*arguments)

    with monkeypatch.context() as context:
        context.setattr(np, "append", read_bytes_and_append)  # It extends `live_bytes`.
        cluster.take_snapshot()
    cluster.finish_commit()
    assert expected > 0 and results[0] == expected


@pytest.mark.parametrize("helper_count", [0, 2])
@pytest.mark.parametrize("buffer_bytes", [1, 2**18])
def test_every_step_changes_every_row_during_a_commit(
    tmp_path, monkeypatch, buffer_bytes, helper_count
):
    monkeypatch.setattr(restorer, "get_snapshot_budget", lambda *_: buffer_bytes)
    monkeypatch.setattr(chunk_batches, "MAX_CHUNK_BYTES", 2**18)  # More batches than buffers.
    shapes = (9000, 64), (500, 5), (40, 64), (70, 64)
    with CheckpointCluster(tmp_path, build_job(shapes, "adam")) as cluster:
        cluster.begin_generation(range(2))
        for _ in range(3):
            cluster.update_rows(1.0)
            cluster.take_snapshot(helper_count)
            cluster.update_rows(1.0)
            cluster.finish_commit()
        assert (
            len(cluster.members[0].checkpointer.rows.committer.tracker.buffer) < buffer_bytes + 4096
        )
        cluster.begin_generation(range(2))
        assert cluster.step == 5


def test_update_waits_for_a_full_buffer_until_aborted(
    cluster, monkeypatch, executor, gate, has_waited
):
    monkeypatch.setattr(restorer, "get_snapshot_budget", lambda *_: 4096)
    cluster.begin_generation([0])
    cluster.update_rows(1.0)
    cluster.take_snapshot()
    update = executor.submit(cluster.update_rows, 1.0)
    has_waited.wait()
    assert not update.done()
    cluster.members[0].checkpointer.rows.abort()
    for future in (update, *cluster.futures):
        with pytest.raises(AbortedError):
            future.result()
    cluster.begin_generation([0])  # The writer of the aborted commit is still blocked.
    gate.is_open.set()
    cluster.train()
    cluster.begin_generation([0], is_full=True)


def test_snapshot_awaits_the_confirmation_of_the_previous_commit(tmp_path, executor, has_waited):
    with CheckpointCluster(tmp_path, build_job(((12_000, 128),))) as cluster:
        cluster.begin_generation(range(2))
        cluster.update_rows(1.0)
        cluster.take_snapshot()
        first, second = (member.checkpointer.rows for member in cluster.members)
        assert first.is_commit_running
        next_snapshot = executor.submit(first.take_snapshot, TrainingProgress(step=1))
        has_waited.wait()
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
