"""The task kernels that send and receive the vectors of one all-to-all.

Each frame has a range of the vectors for one host: their 2-byte headers, and then their values.
The receiving node is the one after the sending node.
"""

import numpy as np

from shardembed.engine.kernels.connections import send_frame
from shardembed.engine.kernels.frames import locate_payload
from shardembed.engine.kernels.heap import free_block
from shardembed.engine.kernels.state import (
    FRAME,
    INSTANCE,
    TASK_FINISHED,
    WORKER,
    set_task_resumable,
)
from shardembed.engine.kernels.tasks import (
    create_frame,
    get_engine,
    get_node_index,
    locate_settings,
)
from shardembed.exchange.sums.lists import SumList, get_task_range
from shardembed.exchange.sums.messages import (
    CAPACITY_EXCEEDED,
    Encoding,
    encode_sums,
    locate_vectors,
)
from shardembed.exchange.task_arguments import (
    TASK_COST,
    get_cost,
    get_group_range,
    get_vector_lists,
    view_array,
    view_sums,
)
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, locate_record, view_record
from shardembed.numerics.rows import mix_bits
from shardembed.system.addresses import Address

ALL_TO_ALL = define_record(
    "argument",
    "first_group",  # That of host 0.
    "peers",  # The destinations, in the order in which they are served.
    "peer_count",
    "frame_bytes",  # Before packing.
    "min_frame_count",
    *Encoding._fields,
)


@inline_kernel
def get_all_to_all(instance: int) -> Record:
    return view_record(locate_settings(instance), ALL_TO_ALL)


@inline_kernel
def count_frames(settings: Record, sums: SumList, start: int, stop: int) -> int:
    byte_count = 4 * (sums.targets[stop] - sums.targets[start])
    count = max(get_cost(sums, start, stop) // TASK_COST, byte_count // settings.frame_bytes) + 1
    return max(count, settings.min_frame_count)


@inline_kernel
def count_peer_sets(instance: int, settings: Record, lists: Record) -> int:
    """A task sends one frame to each peer of a set. Sets are larger where messages are small."""
    host_count = get_engine(instance).host_count
    start, stop = get_group_range(instance, lists.group_starts, settings.first_group, host_count)
    return min(count_frames(settings, view_sums(instance, lists), start, stop), settings.peer_count)


@kernel
def count_send_tasks(instance: int) -> int:
    settings, frame_count = get_all_to_all(instance), 0
    lists = get_vector_lists(instance, settings.argument)
    for host in range(get_engine(instance).host_count):
        start, stop = get_group_range(instance, lists.group_starts, settings.first_group + host, 1)
        host_frame_count = count_frames(settings, view_sums(instance, lists), start, stop)
        frame_count = max(frame_count, host_frame_count)
    return frame_count * count_peer_sets(instance, settings, lists)


@kernel
def send_vectors(worker_address: Address) -> int:
    worker = view_record(worker_address, WORKER)
    instance, engine = worker.instance, get_engine(worker.instance)
    settings = get_all_to_all(instance)
    lists = get_vector_lists(instance, settings.argument)
    sums, references = view_sums(instance, lists), view_array(instance, lists.references, np.int64)
    set_count, peer_count = count_peer_sets(instance, settings, lists), settings.peer_count
    encoding = Encoding(
        settings.is_packed != 0,
        settings.min_bit_count,
        settings.row_bit_count,
        settings.is_gradient != 0,
    )
    frame_index, set_index = divmod(worker.task, set_count)
    first_peer = max(set_index * peer_count // set_count, load_word(worker.task_progress))
    for index in range(first_peer, (set_index + 1) * peer_count // set_count):
        simd.store(worker.task_progress, np.int64(index))
        set_task_resumable(worker, True)
        peer = view_array(instance, settings.peers, np.int64)[index]
        first, last = get_group_range(instance, lists.group_starts, settings.first_group + peer, 1)
        frame_count = count_frames(settings, sums, first, last)
        if frame_index >= frame_count:
            continue
        start, stop = get_task_range(sums.starts, first, last, frame_index, frame_count)
        capacity = 2 * (stop - start) + 4 * (sums.targets[stop] - sums.targets[start])
        work = (engine.base, worker.scratch, sums, references, start, stop)
        while True:
            frame = create_frame(worker, capacity, frame_index, frame_count)
            byte_count = encode_sums(*work, locate_payload(frame), capacity, encoding)
            if byte_count != CAPACITY_EXCEEDED:
                break
            free_block(engine, locate_record(frame))
            capacity *= 2
        frame.first_item, frame.item_count = start - first, stop - start
        frame.byte_count = byte_count
        set_task_resumable(worker, False)
        send_frame(worker, frame, get_node_index(instance) + 1, peer)
    return TASK_FINISHED


@kernel
def count_single_task(instance: int) -> int:
    return 1


@kernel
def receive_vectors(worker_address: Address) -> int:
    """Point the references at the received vectors. Fail with the host of an invalid message."""
    instance = view_record(worker_address, WORKER).instance
    settings, engine = get_all_to_all(instance), get_engine(instance)
    lists = get_vector_lists(instance, settings.argument)
    widths = view_array(instance, lists.incoming_widths, np.int16)
    references = view_array(instance, lists.references, np.int64)
    bounds = view_array(instance, lists.incoming_group_starts, np.int64)[settings.first_group :]
    # The terms of a host cancel only if its frames cover its range without a gap or an overlap.
    coverage = np.zeros(engine.host_count, np.uint64)
    address = view_record(instance, INSTANCE).frames
    while address:
        frame = view_record(address, FRAME)
        host, address = np.int64(frame.source), frame.next
        start = bounds[host] + frame.first_item
        stop, offset = start + frame.item_count, locate_payload(frame) - engine.base
        if stop > bounds[host + 1] or not locate_vectors(
            engine.base,
            offset,
            frame.byte_count,
            widths[start:stop],
            references[start:stop],
            settings.is_gradient != 0,
        ):
            return ~int(host)
        coverage[host] += mix_bits(np.uint64(stop)) - mix_bits(np.uint64(start))
    for index in range(engine.host_count):
        start, stop = bounds[index], bounds[index + 1]
        if coverage[index] != mix_bits(np.uint64(stop)) - mix_bits(np.uint64(start)):
            return ~index
    return TASK_FINISHED
