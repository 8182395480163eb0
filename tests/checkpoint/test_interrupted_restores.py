"""A restore continues from the rows that an interrupted one has loaded."""

import itertools
import threading
from collections import Counter

import pytest
from msgspec.structs import replace

from shardembed.checkpoint import chunk_reads, restore
from shardembed.checkpoint.activity import ActivityCounter
from shardembed.checkpoint.relocation import slot_loader, slot_map
from shardembed.checkpoint.snapshot import tracker
from shardembed.errors import AbortedError
from shardembed.storage.shards import ShardStore
from shardembed.system import threads
from tests.checkpoint.test_relocated_rows import SHAPES, RelocatingCluster
from tests.support.checkpoints import build_job, draw_plan, inject_faults


@pytest.fixture(autouse=True)
def small_tasks(monkeypatch):
    monkeypatch.setattr(tracker, "MAX_CHUNK_SPAN", 16)
    monkeypatch.setattr(slot_map, "BLOCK_SLOT_COUNT", 50)
    monkeypatch.setattr(threads, "BLOCK_ELEMENT_COUNT", 70)
    monkeypatch.setattr(restore, "RANGE_BYTES", 2**11)
    monkeypatch.setattr(chunk_reads, "MAX_COALESCED_CHUNK_COUNT", 2)


def attempt_restore(cluster, numbers, plan, task_count=None, fault_point=None):
    """Abort all hosts after `task_count` tasks of their restores, or at `fault_point`."""
    counter, count_block = itertools.count(), ActivityCounter.count_block
    thread_names = ("ThreadPoolExecutor", "restore")
    lock, is_running = threading.Lock(), True

    def abort_hosts():
        with lock:
            for host in cluster.members if is_running else ():  # Abandoned threads call it later.
                host.checkpointer.rows.abort()

    def count_task(self, *arguments):
        count_block(self, *arguments)
        if threading.current_thread().name.startswith(thread_names) and next(counter) == task_count:
            abort_hosts()

    with (
        pytest.MonkeyPatch.context() as monkeypatch,
        inject_faults(lambda name, **context: name == fault_point and abort_hosts()),
    ):
        monkeypatch.setattr(ActivityCounter, "count_block", count_task)
        try:
            cluster.begin_generation(numbers, plan)
        except AbortedError:
            return False
        finally:
            with lock:
                is_running = False
    return True


def draw_relocated_plan(cluster, host_count):
    plan, rng = draw_plan(cluster.layouts, host_count, cluster.rng), cluster.rng
    if rng.random() < 0.3:
        return plan
    tables = [replace(table, is_relocated=rng.random() < 0.7) for table in plan.embedding_tables]
    pool_row_count = int(rng.choice([1, 10, 100]))
    return replace(
        plan, tables=(*tables, plan.dense_table), relocation_pool_row_count=pool_row_count
    )


def change_plan(cluster, plan):
    """Keep about half of the tables' shards, and perhaps relocate other tables."""
    other = draw_relocated_plan(cluster, plan.host_count)
    tables = [
        replace(table, is_relocated=new.is_relocated) if cluster.rng.random() < 0.6 else new
        for table, new in zip(plan.tables, other.tables, strict=True)
    ]
    return replace(other, tables=tuple(tables))


@pytest.mark.parametrize("seed", range(16))
def test_rows_are_right_after_any_sequence_of_interruptions(tmp_path, seed):
    """Each finished generation compares the digest and every row with the model."""
    job = build_job(SHAPES, weight_dtype="block16" if seed % 4 == 3 else "float32")
    interruption_count = 0
    with RelocatingCluster(tmp_path, job, seed) as cluster:
        rng, numbers = cluster.rng, [0, 1, 2]
        plan = draw_relocated_plan(cluster, 3)
        cluster.begin_generation(numbers, plan)
        for _ in range(10):
            cluster.train(rng.integers(1, 3), rng.random() / 2)
            cluster.update_rows(rng.random() / 2)
            if rng.random() < 0.3:
                cluster.take_snapshot()
                cluster.swap_head()
            if rng.random() < 0.6:  # The first host then misses commits.
                other_plan = plan if rng.random() < 0.5 else draw_relocated_plan(cluster, 3)
                cluster.begin_generation([3, 1, 2], other_plan, spares=[0])
                cluster.train(rng.integers(1, 3), rng.random() / 4)
            if rng.random() < 0.3:
                cluster.stop_hosts(int(rng.choice(numbers)))
            plans = [plan, change_plan(cluster, plan)]
            for _ in range(rng.integers(1, 5)):
                plan = plans[rng.integers(2)]
                point = rng.choice(["restore.slot_map", "restore.permuted", "", ""])
                task_count = int(400 ** rng.random())
                interruption_count += not attempt_restore(cluster, numbers, plan, task_count, point)
            plan = plans[rng.integers(2)]
            cluster.begin_generation(numbers, plan)
    assert interruption_count >= 5


@pytest.mark.parametrize("is_relocated", [False, True])
def test_restore_finishes_although_each_attempt_is_interrupted(tmp_path, monkeypatch, is_relocated):
    """No range is seeded twice, and no stored row is decoded twice."""
    seeded_ranges, decoded_rows = [], []
    initialize_range = ShardStore.initialize_range

    def record_seeding(self, local, start, stop):
        initialize_range(self, local, start, stop)
        seeded_ranges.append((local.shard, start))

    def record_rows(module):
        decode_chunk = module.decode_chunk

        def decode_and_record(layout, entry, content, name, positions):
            decoded_rows.extend((layout.name, position) for position in positions.tolist())
            return decode_chunk(layout, entry, content, name, positions)

        monkeypatch.setattr(module, "decode_chunk", decode_and_record)

    monkeypatch.setattr(slot_loader, "THREAD_COUNT", 1)
    with RelocatingCluster(tmp_path, build_job(((3000, 32),))) as cluster:
        plan = cluster.build_plan(1, tables=range(is_relocated))
        cluster.begin_generation([0], plan)
        cluster.train(2, 0.3)
        cluster.stop_hosts(0)
        monkeypatch.setattr(ShardStore, "initialize_range", record_seeding)
        record_rows(restore)
        record_rows(slot_loader)
        # A whole restore has over 600 tasks, of which about 200 only compare or sum versions.
        attempts = (attempt_restore(cluster, [0], plan, 60 + 50 * index) for index in range(9))
        assert not next(attempts) and any(attempts)
    assert set(Counter(seeded_ranges).values()) == {1}
    # The chunk that is being decoded during an abort may be dropped.
    assert len(set(decoded_rows)) <= len(decoded_rows) <= len(set(decoded_rows)) + 9 * 16
    assert len(decoded_rows) > 1000
