"""A paced commit has the same contents, and never makes training or the coordinator wait."""

import math
import time

import pytest

from shardembed.checkpoint import pacing, restorer
from shardembed.checkpoint.pacing import CommitPace, CommitPacer
from shardembed.config.progress import TrainingProgress
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads, start_thread
from tests.support.checkpoints import CheckpointCluster, build_job


class SimulatedClock(Cancellation):
    now = 100.0

    def monotonic(self):
        return self.now

    def wait_until(self, predicate, timeout):
        self.now += timeout


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(pacing, "time", clock := SimulatedClock())
    return clock


def test_bytes_pass_at_the_rate_until_the_pace_expires(clock):
    pacer = CommitPacer(clock)
    pacer.pace, pacer.packing_ratio = CommitPace(math.inf, 1000, 2, expiry_time=150), 1.25
    for _ in range(10):
        pacer.wait_for_link(1600)
    assert clock.now == 100 + 10 * 2 - 1  # Half a step of credit.
    for _ in range(100):
        pacer.wait_for_link(1600)
    assert (clock.now, pacer.send_wait_seconds) == (150, 50)


@pytest.mark.parametrize(
    ("rate", "expected_bytes"), [(1e3, 2**18), (3e7, 2**20), (1e9, 2**22), (math.inf, 2**22)]
)
def test_burst_is_a_part_of_the_bytes_of_a_step(rate, expected_bytes):
    pacer = CommitPacer(Cancellation())
    pacer.pace = CommitPace(math.inf, rate, 0.1, time.monotonic() + 1000)
    assert pacer.get_burst_bytes(2**22) == expected_bytes


def begin_paced_commit(cluster, monkeypatch, pace):
    """The pace applies from the first row, and does not expire."""
    cluster.begin_generation(range(4))
    cluster.update_rows(1.0)
    for member in cluster.members:
        member.checkpointer.rows.set_pace(pace._replace(expiry_time=time.monotonic() + 3600))
    with monkeypatch.context() as patch:
        patch.setattr(CommitPacer, "remove_limits", lambda self: None)
        cluster.take_snapshot()


def test_stripes_that_are_sent_in_bursts_restore_a_lost_host(tmp_path, monkeypatch):
    monkeypatch.setattr(pacing, "MIN_BURST_BYTES", 2**12)
    with CheckpointCluster(tmp_path, build_job(((9000, 64),))) as cluster:
        begin_paced_commit(cluster, monkeypatch, CommitPace(math.inf, 1e9, 1e-6))
        cluster.finish_commit()
        cluster.destroy_hosts(0, 1)
        cluster.begin_generation(range(2, 5))
        assert cluster.step == 1


def test_update_that_needs_the_buffer_ends_the_pace_of_the_sweep(tmp_path, monkeypatch):
    monkeypatch.setattr(restorer, "get_snapshot_budget", lambda *_: 1)
    with CheckpointCluster(tmp_path) as cluster:
        begin_paced_commit(cluster, monkeypatch, CommitPace(sweep_bytes_per_second=1e-3))
        cluster.update_rows(1.0)
        cluster.finish_commit()


def test_next_snapshot_ends_the_pace_of_the_running_commit(tmp_path, monkeypatch):
    with CheckpointCluster(tmp_path) as cluster:
        begin_paced_commit(cluster, monkeypatch, CommitPace(1e-3, 1e-3))
        assert not any(future.done() for future in cluster.futures)
        snapshots = start_thread(
            "steps",
            map_in_threads,
            lambda member: member.checkpointer.rows.take_snapshot(
                TrainingProgress(step=2)
            ).result(),
            cluster.members,
            4,
        )
        cluster.finish_commit()
        assert [commit.sequence for commit in snapshots.result()] == [1] * 4
