"""What task kernels can ask of the engine, and the two kinds of task that every graph has."""

from typing import Any

import numpy as np

from shardembed.engine.kernels.frames import allocate_outgoing_frame
from shardembed.engine.kernels.heap import free_blocks
from shardembed.engine.kernels.polling import AGENT_MESSAGE_BYTES
from shardembed.engine.kernels.state import (
    AGENT_MESSAGE,
    ENGINE,
    FRAME,
    INSTANCE,
    NODE,
    SLOT,
    SLOT_COUNT,
    TASK_DEFERRED,
    TASK_FINISHED,
    WORKER,
    get_instance,
    get_node,
)
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.atomics import acquire_lock, release_lock
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, locate_field, locate_record, view_record
from shardembed.jit.system_calls import call_write
from shardembed.system.addresses import Address

INSTANCE_BYTES = INSTANCE.itemsize


@inline_kernel
def get_engine(instance_address: Address) -> Record:
    slot = view_record(view_record(instance_address, INSTANCE).slot, SLOT)
    return view_record(slot.engine, ENGINE)


@inline_kernel
def get_node_index(instance_address: Address) -> int:
    return view_record(view_record(instance_address, INSTANCE).node, NODE).index


@inline_kernel
def locate_settings(instance_address: Address) -> int:
    return view_record(view_record(instance_address, INSTANCE).node, NODE).settings


@inline_kernel
def locate_argument(instance_address: Address, argument: int) -> int:
    """Return the address of the record that an earlier task of the iteration has set."""
    slot = view_record(view_record(instance_address, INSTANCE).slot, SLOT)
    return load_word(slot.arguments + 8 * argument)


@inline_kernel
def create_frame(worker: Record, capacity: int, frame_index: int, frame_count: int) -> Any:
    """Return frame `frame_index` of a message, with `capacity` bytes and no items."""
    address = allocate_outgoing_frame(worker, capacity)
    if not address:
        raise MemoryError("the heap of the workers is full")
    frame = view_record(address, FRAME)
    frame.frame_count = 0 if frame_index else frame_count
    frame.first_item, frame.item_count, frame.byte_count = 0, 0, capacity
    return frame


@kernel
def request_agent(worker_address: Address) -> int:
    """Pass the task to the agent, whose reply finishes it."""
    worker = view_record(worker_address, WORKER)
    instance = view_record(worker.instance, INSTANCE)
    request = view_record(worker.staging, AGENT_MESSAGE)
    request.node = view_record(instance.node, NODE).index
    request.iteration = view_record(instance.slot, SLOT).iteration
    request.release_time = instance.release_time
    byte_count = call_write(worker.request_pipe, worker.staging, AGENT_MESSAGE_BYTES)
    return TASK_DEFERRED if byte_count > 0 else 0


@kernel
def retire_iteration(worker_address: Address) -> int:
    """Free the memory of an iteration, and give its slot to a later one."""
    worker = view_record(worker_address, WORKER)
    engine, own = view_record(worker.engine, ENGINE), view_record(worker.instance, INSTANCE)
    node, slot = view_record(own.node, NODE), view_record(own.slot, SLOT)
    free_blocks(worker.engine, locate_field(slot, "blocks"))
    if slot.iteration:  # This task still needs its own slot, so it resets the previous one.
        acquire_lock(engine.scheduler_lock)
        for index in range(node.first_node, node.index + 1):
            instance = get_instance(get_node(engine, index), slot.iteration - 1)
            stop = locate_record(instance) + INSTANCE_BYTES
            for address in range(locate_field(instance, "satisfied_count"), stop, 8):
                simd.store(address, np.int64(0))
        previous = view_record(get_instance(node, slot.iteration - 1).slot, SLOT)
        previous.iteration, previous.flags = previous.iteration + SLOT_COUNT, 0
        release_lock(engine.scheduler_lock)
    return TASK_FINISHED
