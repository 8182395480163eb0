"""The calls of Python tasks: messages of one frame, and changes to their iteration."""

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.kernels.connections import send_frame
from shardembed.engine.kernels.frames import locate_payload
from shardembed.engine.kernels.send_queues import promote_frames
from shardembed.engine.kernels.state import ENGINE, FRAME, INSTANCE, WORKER, get_node
from shardembed.engine.kernels.tasks import create_frame, get_engine
from shardembed.jit.atomics import acquire_lock, add_atomically, release_lock
from shardembed.jit.compilation import short_kernel
from shardembed.jit.records import view_record
from shardembed.jit.system_calls import call_mempcpy
from shardembed.system.addresses import Address

NO_MESSAGE = -1


@short_kernel
def send_ranges(
    worker_address: Address, node_index: int, offsets: NDArray[np.int64], lengths: NDArray[np.int64]
) -> None:
    """Send a copy of one arena range to each host whose length is not NO_MESSAGE."""
    worker = view_record(worker_address, WORKER)
    for index in range(len(offsets)):
        engine = view_record(worker.engine, ENGINE)
        host = (engine.host_index + 1 + index) % len(offsets)
        if lengths[host] != NO_MESSAGE:
            frame = create_frame(worker, lengths[host], 0, 1)
            call_mempcpy(locate_payload(frame), engine.base + offsets[host], lengths[host])
            if not send_frame(worker, frame, node_index, host):
                raise RuntimeError("a node did not expect a message from its own host")


@short_kernel
def promote_messages(worker_address: Address, node_index: int, iteration: int) -> None:
    worker = view_record(worker_address, WORKER)
    promote_frames(worker, get_node(view_record(worker.engine, ENGINE), node_index), iteration)


@short_kernel
def list_ranges(
    instance_address: Address, offsets: NDArray[np.int64], lengths: NDArray[np.int64]
) -> int:
    """Write the arena range of each source's message. Return a source with two, or -1."""
    address = view_record(instance_address, INSTANCE).frames if len(offsets) else 0
    while address:
        frame = view_record(address, FRAME)
        if offsets[frame.source]:
            return int(np.int64(frame.source))
        offsets[frame.source] = locate_payload(frame) - get_engine(instance_address).base
        lengths[frame.source], address = frame.byte_count, frame.next
    return -1


@short_kernel
def raise_arrival_times(instance_address: Address, times: NDArray[np.int64]) -> None:
    """Raise the element of each source to the arrival time of its last frame."""
    address = view_record(instance_address, INSTANCE).frames if len(times) else 0
    while address:
        frame = view_record(address, FRAME)
        times[frame.source], address = max(times[frame.source], frame.priority), frame.next


@short_kernel
def add_to_field(engine_address: Address, address: Address, value: int) -> None:
    """Add to a field of a slot or an instance."""
    if value:
        engine = view_record(engine_address, ENGINE)
        acquire_lock(engine.scheduler_lock)
        add_atomically(address, value)
        release_lock(engine.scheduler_lock)
