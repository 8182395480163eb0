"""A worker that is killed at an arbitrary instruction leaves rows and replicas recoverable."""

import contextlib
import os
import signal

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.job import MAX_EMBEDDING_DIM
from shardembed.config.tables import build_table_layouts
from shardembed.engine.kernels.state import TASK_PROGRESS_BYTES
from shardembed.exchange import replica_kernels
from shardembed.exchange.replicas import are_replicas_intact, list_all_copies
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums import updates
from shardembed.exchange.sums.lists import HEADER_BITS, SumList
from shardembed.jit.simd import CACHE_LINE_BYTES
from shardembed.numerics import optimizers
from shardembed.numerics.codec import FLOAT32_HEADER, allocate_scratch
from shardembed.storage.pre_images import NO_SLOTS
from shardembed.storage.row_keys import build_row_keys
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Scope
from shardembed.training.optimizer.updates import build_update_rules
from tests.support.checkpoints import build_job, get_shared_arena
from tests.support.hosts import build_plan

ROW_COUNT = 20_000
SHAPES = [(ROW_COUNT, 128), (ROW_COUNT, 5), (ROW_COUNT, 40)]
KILL_COUNT = 10


@contextlib.contextmanager
def create_routing(optimizer, host_count=1, **options):
    job = build_job(SHAPES, optimizer)
    layouts = build_table_layouts(job, 1)
    plan, store = (
        build_plan(layouts, host_count, **options),
        ShardStore(get_shared_arena(), layouts),
    )
    store.apply_plan(plan, 0)
    with Scope(store.arena) as scope:
        yield Routing(job, plan, 0, store, scope), scope
    store.assign_shards(replace(plan, tables=()), 0)


def kill_during(work, has_progressed):
    """Run `work` in a child process, and kill that as soon as `has_progressed()`."""
    if not (pid := os.fork()):
        try:
            work()
        finally:
            os._exit(0)
    while not (has_progressed() or os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
        pass
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)


def copy_rows(store):
    return [np.hstack([local.weights, local.state]) for local in store.shards]


def prepare_updates(routing, scope):
    """Return a function that updates each embedding row in tasks of 1,000, with their results."""
    store, rules = routing.store, build_update_rules(routing, 1, ())
    optimizers.set_step_sizes(rules, 0, 1.0)
    shard_indices = range(len(store.shards) - 1)
    keys = np.concatenate([build_row_keys(i, np.arange(ROW_COUNT)) for i in shard_indices])
    gradient = scope.arena.get_offset(scope.copy_array(np.ones(128, np.float32)))
    sources = np.full(len(keys), gradient << HEADER_BITS | FLOAT32_HEADER)
    work = SumList(np.arange(len(keys) + 1, dtype=np.int32), sources, np.empty(0, "i2"), keys)
    scratch, rest = allocate_scratch(128), (np.ones(2), np.empty(0, "f4"), store.pre_images.offset)

    progress = scope.create_zeros(np.int64, len(keys) // 1000, 1024)

    def update_rows(row_count=ROW_COUNT * 3, is_resumed=False):
        progress[:, 0] *= is_resumed
        results = []
        for index, start in enumerate(range(0, max(row_count, 1), 1000)):
            task = (work, keys[:0], start, min(start + 1000, row_count), rules, *rest)
            addresses = (scope.arena.address, scratch.ctypes.data)
            results.append(updates.update_rows(*addresses, *task, progress[index].ctypes.data))
        return results

    update_rows(0)  # Compiles the kernel before any fork.
    return update_rows


@pytest.mark.parametrize("optimizer", ["sgd", "rowwise_adagrad", "adam"])
def test_interrupted_updates_are_undone(optimizer):
    with create_routing(optimizer) as (routing, scope):
        store, log, rng = routing.store, routing.store.pre_images, np.random.default_rng(0)
        update_rows, row_counts = prepare_updates(routing, scope), np.full(len(store.shards), 1)
        for step in range(KILL_COUNT):
            expected, index, row = copy_rows(store), rng.integers(3), rng.integers(ROW_COUNT)
            log.prepare_step(True, row_counts, NO_SLOTS)
            log.begin_step(step)
            weights, weight = store.shards[index].weights[row], expected[index][row, 0]
            kill_during(update_rows, lambda: weights[0] != weight)  # noqa: B023
            assert weights[0] != weight
            assert not log.can_undo_step(step - 1)
            log.undo_step(step)
            assert all(map(np.array_equal, copy_rows(store), expected))
            log.prepare_step(False, row_counts, NO_SLOTS)
            log.begin_step(step)
            update_rows()
            assert not log.can_undo_step(step)


@pytest.mark.parametrize("optimizer", ["sgd", "rowwise_adagrad"])
def test_resumed_task_reports_a_row_that_is_out_of_range(optimizer):
    with create_routing(optimizer) as (routing, scope):
        update_rows = prepare_updates(routing, scope)
        routing.store.shards[0].weights[10, 0] = np.inf
        assert update_rows(2000) == update_rows(2000, is_resumed=True) == [0, -1]


@pytest.mark.parametrize("optimizer", ["sgd", "rowwise_adagrad", "adam"])
@pytest.mark.parametrize("has_pre_images", [False, True])
def test_interrupted_updates_are_resumed(optimizer, has_pre_images):
    with create_routing(optimizer) as (routing, scope):
        store, log, rng = routing.store, routing.store.pre_images, np.random.default_rng(0)
        update_rows, row_counts = prepare_updates(routing, scope), np.full(len(store.shards), 1)
        for step in range(KILL_COUNT // 2):
            previous, index, row = copy_rows(store), rng.integers(3), rng.integers(ROW_COUNT)
            log.prepare_step(True, row_counts, NO_SLOTS)
            log.begin_step(step)
            update_rows()
            expected = copy_rows(store)
            log.undo_step(step)
            log.prepare_step(has_pre_images, row_counts, NO_SLOTS)
            log.begin_step(step)
            weights, weight = store.shards[index].weights[row], previous[index][row, 0]
            kill_during(update_rows, lambda: weights[0] != weight)  # noqa: B023
            update_rows(is_resumed=True)
            assert all(map(np.array_equal, copy_rows(store), expected))
            if log.can_undo_step(step):
                log.undo_step(step)
                assert has_pre_images and all(map(np.array_equal, copy_rows(store), previous))


def test_progress_has_space_for_the_largest_row():
    assert CACHE_LINE_BYTES + 3 * 4 * MAX_EMBEDDING_DIM <= TASK_PROGRESS_BYTES


def test_rows_that_have_just_moved_are_not_saved():
    options = {"table_options": {"is_relocated": True}, "relocation_pool_row_count": 1}
    with create_routing("rowwise_adagrad", 2, **options) as (routing, scope):
        store, log = routing.store, routing.store.pre_images
        update_rows = prepare_updates(routing, scope)
        for step, filled_slots in enumerate([[3, 7], [4]]):
            expected = copy_rows(store)[0]
            log.prepare_step(True, np.ones(len(store.held_shards), int), np.int32(filled_slots))
            log.begin_step(step)
            update_rows(ROW_COUNT)
            log.undo_step(step)
            changed_rows = np.flatnonzero((copy_rows(store)[0] != expected).any(axis=1))
            assert changed_rows.tolist() == filled_slots


def test_interrupted_replica_install_is_told_from_corruption():
    with create_routing("sgd", table_options={"is_replicated": True}) as (routing, scope):
        arena, replicas, rng = scope.arena, routing.replicas, np.random.default_rng(0)
        sources, copies, _ = list_all_copies(routing, scope)
        message = scope.create_array(np.uint8, replica_kernels.get_replica_message_size(copies))

        def install_message():
            arguments = (message.ctypes.data, len(message), routing.running_checksum.ctypes.data)
            assert replica_kernels.install_replica_message(arena.address, *arguments, replicas)

        for attempt in range(KILL_COUNT):
            for local in routing.store.shards:
                local.weights[:] += 1
            offset = arena.get_offset(message)
            replica_kernels.write_replica_message(arena.address, sources, copies, offset)
            value = replicas[index := rng.integers(len(replicas))]
            if attempt:
                kill_during(install_message, lambda: replicas[index] != value)  # noqa: B023
            else:
                install_message()
            assert replicas[index] != value
            assert are_replicas_intact(routing)
        replicas[0] += 1
        install_message()  # This overwrites the corrupt value.
        assert not are_replicas_intact(routing)
