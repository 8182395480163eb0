"""The task kernels that copy replicated rows from their owners to all hosts.

The installing node is the one after the publishing node.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.kernels.connections import broadcast_frame
from shardembed.engine.kernels.frames import locate_payload
from shardembed.engine.kernels.heap import free_block
from shardembed.engine.kernels.state import FRAME, INSTANCE, TASK_FINISHED, WORKER
from shardembed.engine.kernels.tasks import (
    create_frame,
    get_engine,
    get_node_index,
    locate_argument,
    locate_settings,
)
from shardembed.exchange.replica_differences import (
    get_decoded_size,
    get_difference_capacity,
    read_differences,
    write_differences,
)
from shardembed.exchange.replica_kernels import (
    RUNNING_CHECKSUM,
    get_replica_message_size,
    install_replica_message,
    install_valid_message,
    write_replica_message,
)
from shardembed.exchange.task_arguments import COPY_LIST, view_array
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, locate_record, view_element, view_record
from shardembed.system.addresses import Address

# `replicas` and `running_checksum`, which has one record per worker, are arena offsets.
PUBLICATION = define_record(
    "argument", "replicas", "replica_float_count", "running_checksum", "has_differences"
)
FLOATS_PER_TASK = 2**15


@inline_kernel
def get_copy_list(instance: int) -> Record:
    argument = view_record(locate_settings(instance), PUBLICATION).argument
    return view_record(locate_argument(instance, argument), COPY_LIST)


@inline_kernel
def view_replicas(instance: int) -> NDArray[np.float32]:
    settings = view_record(locate_settings(instance), PUBLICATION)
    return view_array(instance, settings.replicas, np.float32)[: settings.replica_float_count]


@kernel
def count_publish_tasks(instance: int) -> int:
    return 1 + get_copy_list(instance).float_count // FLOATS_PER_TASK


@kernel
def publish_replicas(worker_address: Address) -> int:
    """Send the current values of a range of the listed rows to every host, this one too."""
    worker = view_record(worker_address, WORKER)
    instance, engine = worker.instance, get_engine(worker.instance)
    rows, task_count = get_copy_list(instance), view_record(instance, INSTANCE).task_count
    start = rows.copy_count * worker.task // task_count
    stop = rows.copy_count * (worker.task + 1) // task_count
    sources = view_array(instance, rows.sources, np.int64)[start:stop]
    copies = view_array(instance, rows.copies, np.int64)[start:stop]
    if view_record(locate_settings(instance), PUBLICATION).has_differences:
        frame = create_frame(worker, get_difference_capacity(copies), worker.task, task_count)
        frame.byte_count = write_differences(
            engine.base, sources, copies, view_replicas(instance), locate_payload(frame)
        )
    else:
        frame = create_frame(worker, get_replica_message_size(copies), worker.task, task_count)
        write_replica_message(engine.base, sources, copies, locate_payload(frame) - engine.base)
    is_delivered = broadcast_frame(worker, frame, get_node_index(instance) + 1)
    return TASK_FINISHED if is_delivered else ~engine.host_index


@kernel
def count_install_tasks(instance: int) -> int:
    address, byte_count = view_record(instance, INSTANCE).frames, 0
    while address:
        frame = view_record(address, FRAME)
        address, byte_count = frame.next, byte_count + frame.byte_count
    return min(1 + byte_count // (4 * FLOATS_PER_TASK), view_record(instance, INSTANCE).frame_count)


@inline_kernel
def install_differences(
    worker: Record,
    message: int,
    length: int,
    running_address: Address,
    replicas: NDArray[np.float32],
) -> bool:
    """Decode to a separate block, since only an install of values can be repeated after a kill."""
    engine, byte_count = (
        get_engine(worker.instance),
        get_decoded_size(message, length, len(replicas)),
    )
    if byte_count < 0:
        return False
    block = create_frame(worker, byte_count, 0, 1)
    values = locate_payload(block)
    checksum_change = read_differences(message, replicas, values)
    install_valid_message(engine.base, values, checksum_change, running_address, replicas)
    free_block(engine, locate_record(block))
    return True


@kernel
def install_replicas(worker_address: Address) -> int:
    """Apply a range of the received frames. Fail with the host of an invalid one."""
    worker = view_record(worker_address, WORKER)
    instance, base = view_record(worker.instance, INSTANCE), get_engine(worker.instance).base
    settings, address = view_record(locate_settings(worker.instance), PUBLICATION), instance.frames
    replicas = view_replicas(worker.instance)
    running = locate_record(
        view_element(base + settings.running_checksum, worker.index, RUNNING_CHECKSUM)
    )
    for index in range(instance.frame_count * (worker.task + 1) // instance.task_count):
        frame = view_record(address, FRAME)
        address = frame.next
        if index >= instance.frame_count * worker.task // instance.task_count:
            message, length = locate_payload(frame), int(np.int64(frame.byte_count))
            if settings.has_differences:
                is_valid = install_differences(worker, message, length, running, replicas)
            else:
                is_valid = install_replica_message(base, message, length, running, replicas)
            if not is_valid:
                return ~int(np.int64(frame.source))
    return TASK_FINISHED
