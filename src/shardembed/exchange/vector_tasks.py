"""The task kernels that send and receive the vectors of one all-to-all.

Each frame has a range of the vectors for one host: their 2-byte headers, and then their values.
"""

import numpy as np
from numpy.typing import NDArray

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
from shardembed.exchange.relay_parts import (
    EARLY_PART,
    FIRST_OPTIONAL_PART,
    LAST_PART,
    MAX_PART_COUNT,
    WHOLE_SHARE,
    assign_complete_sums,
    get_nearby_instance,
    get_part_share,
    has_all_messages,
    select_part,
    view_part_shares,
)
from shardembed.exchange.sums.lists import get_task_range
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
from shardembed.jit.atomics import acquire_lock, release_lock
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, locate_record, view_record
from shardembed.numerics.codec import ABSENT_HEADER
from shardembed.system.addresses import Address

# Which vectors a node receives: all, some, or those that are still missing. In the last two cases,
# the references must have been zero.
ALL_VECTORS, SOME_VECTORS, REMAINING_VECTORS = range(3)
ALL_TO_ALL = define_record(
    "argument",
    "first_group",  # That of host 0.
    "peers",  # The destinations, in the order in which they are served.
    "peer_count",
    "frame_bytes",  # Before packing.
    "min_frame_count",
    "part",  # Of `relay_parts`.
    "min_part_bytes",
    "receiver_distance",  # From this node's index to that of the node which receives the frames.
    "coverage",
    *Encoding._fields,
)


@inline_kernel
def get_all_to_all(instance: int) -> Record:
    return view_record(locate_settings(instance), ALL_TO_ALL)


@inline_kernel
def count_frames(instance: int, settings: Record, start: int, stop: int, part: int) -> int:
    """Return the frames that `part` of the sums in `[start, stop)` needs."""
    lists = get_vector_lists(instance, settings.argument)
    sums = view_sums(instance, lists)
    share = get_part_share(instance, lists, settings.first_group, part)
    if not share or (part >= FIRST_OPTIONAL_PART and start == stop):
        return 0
    cost = get_cost(sums, start, stop) * share // WHOLE_SHARE
    byte_count = 4 * (sums.targets[stop] - sums.targets[start]) * share // WHOLE_SHARE
    count = max(cost // TASK_COST, byte_count // settings.frame_bytes) + 1
    return max(count, settings.min_frame_count)


@inline_kernel
def count_peer_sets(instance: int, settings: Record, lists: Record) -> int:
    """A task sends one frame to each peer of a set. Sets are larger where messages are small."""
    host_count = get_engine(instance).host_count
    start, stop = get_group_range(instance, lists.group_starts, settings.first_group, host_count)
    return min(count_frames(instance, settings, start, stop, settings.part), settings.peer_count)


@kernel
def count_send_tasks(instance: int) -> int:
    settings, frame_count = get_all_to_all(instance), 0
    lists = get_vector_lists(instance, settings.argument)
    set_count = count_peer_sets(instance, settings, lists)
    for index in range(settings.peer_count if set_count else 0):
        group = settings.first_group + view_array(instance, settings.peers, np.int64)[index]
        start, stop = get_group_range(instance, lists.group_starts, group, 1)
        frame_count = max(frame_count, count_frames(instance, settings, start, stop, settings.part))
    return frame_count * set_count


@inline_kernel
def count_message_frames(instance: int, settings: Record, start: int, stop: int) -> int:
    """The last part counts the frames of the optional ones too."""
    if settings.part >= FIRST_OPTIONAL_PART:
        return 0
    count = count_frames(instance, settings, start, stop, settings.part)
    if settings.part == LAST_PART and get_vector_lists(instance, settings.argument).sum_parts:
        for part in range(FIRST_OPTIONAL_PART, MAX_PART_COUNT):
            count += count_frames(instance, settings, start, stop, part)
    return count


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
        frame_count = count_frames(instance, settings, first, last, settings.part)
        if frame_index >= frame_count:
            continue
        start, stop = get_task_range(sums.starts, first, last, frame_index, frame_count)
        selected, first_item = sums, start - first
        if lists.sum_parts:
            sum_parts = view_array(instance, lists.sum_parts, np.uint8)
            selected = select_part(sums, sum_parts, settings.part, start, stop)
            start, stop = 0, stop - start
        capacity = 2 * (stop - start) + 4 * (selected.targets[stop] - selected.targets[start])
        work = (engine.base, worker.scratch, selected, references, start, stop)
        while True:
            frame = create_frame(worker, capacity, frame_index, frame_count)
            byte_count = encode_sums(*work, locate_payload(frame), capacity, encoding)
            if byte_count != CAPACITY_EXCEEDED:
                break
            free_block(engine, locate_record(frame))
            capacity *= 2
        frame.first_item, frame.item_count = first_item, stop - start
        frame.byte_count = byte_count
        # In the last frame, the count tells the receiver that the message is nearly complete.
        is_last = frame_index == frame_count - 1
        frame.frame_count = count_message_frames(instance, settings, first, last) if is_last else 0
        set_task_resumable(worker, False)
        send_frame(worker, frame, get_node_index(instance) + settings.receiver_distance, peer)
    return TASK_FINISHED


@kernel
def count_single_task(instance: int) -> int:
    return 1


@kernel
def locate_frames(instance: int, settings: Record, address: int, counts: NDArray[np.int64]) -> int:
    """Point the references at the vectors of a list of frames, and count those of each host.

    Return the host of an invalid frame, or -1.
    """
    base, lists = get_engine(instance).base, get_vector_lists(instance, settings.argument)
    widths = view_array(instance, lists.incoming_widths, np.int16)
    references = view_array(instance, lists.references, np.int64)
    bounds = view_array(instance, lists.incoming_group_starts, np.int64)[settings.first_group :]
    while address:
        frame = view_record(address, FRAME)
        host, address = int(np.int64(frame.source)), frame.next
        start = bounds[host] + frame.first_item
        stop, offset = start + frame.item_count, locate_payload(frame) - base
        if stop > bounds[host + 1] or not locate_vectors(
            base,
            offset,
            frame.byte_count,
            widths[start:stop],
            references[start:stop],
            settings.is_gradient != 0,
        ):
            return host
        headers, count = view_array(instance, offset, np.uint16), 0
        for index in range(stop - start):
            count += headers[index] != ABSENT_HEADER
        counts[host] += count
    return -1


@kernel
def receive_vectors(worker_address: Address) -> int:
    """Fail with the host of an invalid message."""
    instance = view_record(worker_address, WORKER).instance
    settings, host_count = get_all_to_all(instance), get_engine(instance).host_count
    lists = get_vector_lists(instance, settings.argument)
    references = view_array(instance, lists.references, np.int64)
    bounds = view_array(instance, lists.incoming_group_starts, np.int64)[settings.first_group :]
    if settings.coverage == ALL_VECTORS:
        references[bounds[0] : bounds[host_count]].fill(0)
    counts = np.zeros(host_count, np.int64)
    invalid_host = locate_frames(instance, settings, view_record(instance, INSTANCE).frames, counts)
    if invalid_host >= 0:
        return ~invalid_host
    for host in range(host_count if settings.coverage != SOME_VECTORS else 0):
        expected, located_count = references[bounds[host] : bounds[host + 1]], 0
        for index in range(len(expected)):
            located_count += expected[index] != 0
        if located_count < len(expected) or counts[host] > len(expected):
            return ~host
    return TASK_FINISHED


@kernel
def count_part_choices(instance: int) -> int:
    """No optional part precedes a last one that could be sent at once."""
    settings = get_all_to_all(instance)
    receiver = get_nearby_instance(instance, settings.receiver_distance)
    return int(settings.part == EARLY_PART or not has_all_messages(receiver))


@kernel
def choose_part(worker_address: Address) -> int:
    """Assign the complete sums to a part. The receiver is that of the first hop."""
    worker = view_record(worker_address, WORKER)
    instance, engine = worker.instance, get_engine(worker.instance)
    settings = get_all_to_all(instance)
    lists = get_vector_lists(instance, settings.argument)
    acquire_lock(engine.scheduler_lock)
    frames = get_nearby_instance(instance, settings.receiver_distance).frames
    is_useful = count_part_choices(instance)
    release_lock(engine.scheduler_lock)
    if not is_useful:
        return TASK_FINISHED
    invalid_host = locate_frames(instance, settings, frames, np.zeros(engine.host_count, np.int64))
    if invalid_host >= 0:
        return ~invalid_host
    groups = (lists.group_starts, settings.first_group, engine.host_count)
    start, stop = get_group_range(instance, *groups)
    view_part_shares(instance, lists, settings.first_group)[settings.part] = assign_complete_sums(
        view_sums(instance, lists),
        view_array(instance, lists.references, np.int64),
        view_array(instance, lists.sum_parts, np.uint8),
        start,
        stop,
        settings.part,
        settings.min_part_bytes,
    )
    return TASK_FINISHED
