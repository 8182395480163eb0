"""Counts the dependencies and messages of each instance, and hands out the tasks of ready ones."""

import numpy as np

from shardembed.engine.kernels.heap import adopt_block
from shardembed.engine.kernels.queues import get_first_item, insert_item, remove_first_item
from shardembed.engine.kernels.state import (
    EDGE,
    ENGINE,
    INSTANCE,
    NODE,
    PRIORITIES_PER_ITERATION,
    SLOT,
    SLOT_COUNT,
    WORKER,
    get_instance,
    get_node,
    set_task_resumable,
)
from shardembed.jit import simd
from shardembed.jit.atomics import acquire_lock, release_lock
from shardembed.jit.checked_calls import call_checked_function
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, locate_field, locate_record, view_record
from shardembed.jit.system_calls import call_eventfd_write
from shardembed.system.addresses import Address

EDGE_BYTES = EDGE.itemsize
ITERATION_MASK = 2**32 - 1


@inline_kernel
def release_if_ready(worker: Record, instance: Record, finished: int) -> int:
    """Queue the tasks of a ready instance. Return the list `finished`, with it if it has none."""
    node = view_record(instance.node, NODE)
    if (
        instance.release_time
        or instance.satisfied_count < node.dependency_count
        or instance.source_count < node.source_count
        or instance.missing_frame_count
    ):
        return finished
    instance.release_time = worker.start_time
    instance.task_count += node.task_count
    if node.count_function:
        instance.task_count = call_checked_function(node.count_function, locate_record(instance))
    if not instance.task_count:
        instance.next = finished
        return locate_record(instance)
    iteration = view_record(instance.slot, SLOT).iteration
    instance.priority = iteration * PRIORITIES_PER_ITERATION + node.priority
    insert_item(view_record(worker.engine, ENGINE).ready_instances, locate_record(instance))
    return finished


@inline_kernel
def release_successors(worker: Record, instance: Record, source_count: int, finished: int) -> int:
    """Follow the edges that have this `source_count`. Return as `release_if_ready`."""
    node, slot = view_record(instance.node, NODE), view_record(instance.slot, SLOT)
    for address in range(node.edge_start, node.edge_stop, EDGE_BYTES):
        edge = view_record(address, EDGE)
        if slot.flags & edge.flag_mask == edge.flag_value and edge.source_count == source_count:
            target = view_record(edge.target, NODE)
            successor = get_instance(target, slot.iteration + edge.distance)
            successor.satisfied_count += 1
            finished = release_if_ready(worker, successor, finished)
    return finished


@kernel
def follow_edges(worker: Record, finished: int) -> None:
    """Release the successors of the list `finished`. The caller holds the scheduler's lock."""
    while finished:
        instance = view_record(finished, INSTANCE)
        finished = release_successors(worker, instance, 0, instance.next)


@kernel
def release_first_instances(worker_address: Address) -> int:
    worker = view_record(worker_address, WORKER)
    engine = view_record(worker.engine, ENGINE)
    acquire_lock(engine.scheduler_lock)
    for iteration in range(SLOT_COUNT):
        for index in range(engine.node_count):
            instance = get_instance(get_node(engine, index), iteration)
            follow_edges(worker, release_if_ready(worker, instance, 0))
    release_lock(engine.scheduler_lock)
    return 0


@inline_kernel
def finish_task(worker: Record, instance: Record, nanoseconds: int) -> None:
    engine = view_record(worker.engine, ENGINE)
    acquire_lock(engine.scheduler_lock)
    view_record(instance.node, NODE).nanoseconds += nanoseconds
    engine.finished_task_count += 1
    instance.finished_count += 1
    if instance.finished_count == instance.task_count:
        instance.next = 0
        follow_edges(worker, locate_record(instance))
    release_lock(engine.scheduler_lock)


@inline_kernel
def deliver_frame(worker: Record, frame: Record) -> bool:
    """Give a frame to its instance, which frees it. Return False if none expects it."""
    engine = view_record(worker.engine, ENGINE)
    instance = get_instance(get_node(engine, frame.node), frame.iteration)
    slot = view_record(instance.slot, SLOT)
    acquire_lock(engine.scheduler_lock)
    is_expected = slot.iteration & ITERATION_MASK == frame.iteration and not instance.release_time
    if is_expected:
        adopt_block(engine, locate_field(slot, "blocks"), locate_record(frame))
        frame.next, instance.frames = instance.frames, locate_record(frame)
        frame.priority = worker.start_time
        instance.frame_count += 1
        instance.source_count += frame.frame_count > 0
        instance.missing_frame_count += frame.frame_count - 1
        finished = release_if_ready(worker, instance, 0)
        if frame.frame_count and instance.source_count > 0:
            finished = release_successors(worker, instance, instance.source_count, finished)
        follow_edges(worker, finished)
    release_lock(engine.scheduler_lock)
    return is_expected


@inline_kernel
def wake_worker(worker: Record) -> None:
    """Wake one sleeping worker if a task is ready. It wakes the next when it claims a task."""
    engine = view_record(worker.engine, ENGINE)
    if engine.sleeping_count and get_first_item(engine.ready_instances):
        call_eventfd_write(worker.wake_event, 1)


@inline_kernel
def claim_task(worker: Record, will_sleep: bool) -> bool:
    """Claim the most urgent task. If there is none and `will_sleep`, count the worker as asleep."""
    engine = view_record(worker.engine, ENGINE)
    if not (will_sleep or get_first_item(engine.ready_instances)):
        return False
    acquire_lock(engine.scheduler_lock)
    worker.instance = get_first_item(engine.ready_instances)
    if worker.instance:
        instance = view_record(worker.instance, INSTANCE)
        worker.task = instance.claimed_count
        instance.claimed_count += 1
        if instance.claimed_count == instance.task_count:
            remove_first_item(engine.ready_instances)
    else:
        engine.sleeping_count += will_sleep
    simd.store(worker.task_progress, np.int64(0))
    set_task_resumable(worker, worker.instance != 0)
    release_lock(engine.scheduler_lock)
    wake_worker(worker)
    return worker.instance != 0


@inline_kernel
def end_sleep(engine: Record) -> None:
    acquire_lock(engine.scheduler_lock)
    engine.sleeping_count -= 1
    release_lock(engine.scheduler_lock)
