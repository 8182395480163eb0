"""The kernels that send a host's dense sums, in the frames of `exchange.vector_tasks`.

The rows that the host owns or relays itself are sent too, so no later task reads an accumulator.
"""

import numpy as np

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.engine.kernels.connections import send_frame
from shardembed.engine.kernels.frames import locate_payload
from shardembed.engine.kernels.state import TASK_FINISHED, WORKER, set_task_resumable
from shardembed.engine.kernels.tasks import (
    create_frame,
    get_engine,
    get_node_index,
    locate_argument,
    locate_settings,
)
from shardembed.exchange.task_arguments import view_array
from shardembed.jit import simd
from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import define_record, locate_record, view_element, view_record
from shardembed.numerics.codec import (
    ABSENT_HEADER,
    EXPANSION_BIT_COUNT,
    EXPONENT_SHIFT,
    STREAM_PREFETCH_BYTES,
    encode_vector,
    get_encoded_size,
    prefetch_range,
)
from shardembed.numerics.dense_sums import (
    TERM_BYTES,
    Accumulator,
    clear_spills,
    count_terms,
    write_expansion,
)
from shardembed.system.addresses import Address

# Up to a fifth of the dense gradients' rows are zero, since they belong to inactive units.
MIN_DENSE_BIT_COUNT = ABSENT_HEADER + 1

# Frame `index` of the `count` in the message of `part` for `destination`. Its rows begin at
# `first_item` of that message.
DENSE_FRAME = define_record(
    "row_start", "row_stop", "destination", "part", "first_item", "index", "count"
)
# Task `i` sends `frames[task_starts[i] : task_starts[i + 1]]`. Arrays are arena offsets.
DENSE_SENDER = define_record(
    "frames",
    "task_starts",
    "task_count",
    "is_packed",
    "clears_sums",  # Whether the next step adds to term 0. Otherwise it overwrites it.
    "sample_count",  # The argument with the host's number of samples.
    *Accumulator._fields,
)


@kernel
def get_frame_capacity(sums: Accumulator, row_start: int, row_stop: int) -> int:
    byte_count = 0
    for row in range(row_start, row_stop):
        byte_count += 2 + TERM_BYTES * count_terms(sums, row)
    return byte_count


@kernel
def encode_dense_rows(
    sums: Accumulator, row_start: int, row_stop: int, message: int, is_packed: bool
) -> int:
    """Do as `encode_sums` for rows of `sums`, with room for `get_frame_capacity` bytes."""
    target, lanes = message + 2 * (row_stop - row_start), simd.get_wide_lanes()
    for row in range(row_start, row_stop):
        source, term_count = sums.terms + TERM_BYTES * row, count_terms(sums, row)
        prefetch_range(source + STREAM_PREFETCH_BYTES, TERM_BYTES)
        prefetch_range(target + STREAM_PREFETCH_BYTES, 5 * DENSE_ROW_WIDTH)
        if term_count > 1:
            write_expansion(sums, row, term_count, target)
            header = EXPANSION_BIT_COUNT | term_count << EXPONENT_SHIFT
        else:
            header = encode_vector(
                lanes, source, target, DENSE_ROW_WIDTH, is_packed, MIN_DENSE_BIT_COUNT
            )
        simd.store(message + 2 * (row - row_start), np.uint16(header))
        target += get_encoded_size(header, DENSE_ROW_WIDTH)
    return target - message


@inline_kernel
def clear_rows(sums: Accumulator, row_start: int, row_stop: int, clears_first_term: bool) -> None:
    for row in range(row_start, row_stop):
        clear_spills(sums, row)
    if clears_first_term:
        byte_count = TERM_BYTES * (row_stop - row_start)
        view_memory(sums.terms + TERM_BYTES * row_start, byte_count, np.uint8).fill(0)


@kernel
def send_dense_frame(
    worker_address: Address,
    record_address: Address,
    sums: Accumulator,
    first_row: int,
    node_index: int,
    is_packed: bool,
) -> None:
    """Send a DENSE_FRAME from `sums`, whose row 0 is the dense row `first_row`.

    `node_index` is the receiver of part 0, which those of the other parts follow.
    """
    worker, record = view_record(worker_address, WORKER), view_record(record_address, DENSE_FRAME)
    start, stop = record.row_start - first_row, record.row_stop - first_row
    frame = create_frame(worker, get_frame_capacity(sums, start, stop), record.index, record.count)
    frame.byte_count = encode_dense_rows(sums, start, stop, locate_payload(frame), is_packed)
    frame.first_item, frame.item_count = record.first_item, stop - start
    set_task_resumable(worker, False)
    send_frame(worker, frame, node_index + record.part, record.destination)


@kernel
def count_dense_send_tasks(instance: int) -> int:
    return view_record(locate_settings(instance), DENSE_SENDER).task_count


@kernel
def send_dense_sums(worker_address: Address) -> int:
    """Send and clear rows of the shared sums. The receiving nodes are those after this node."""
    worker = view_record(worker_address, WORKER)
    instance, base = worker.instance, get_engine(worker.instance).base
    settings = view_record(locate_settings(instance), DENSE_SENDER)
    sums = Accumulator(
        base + settings.terms,
        base + settings.spill_counts,
        base + settings.is_spilled,
        settings.max_term_count,
        settings.value_count,
    )
    has_samples = load_word(locate_argument(instance, settings.sample_count)) > 0
    is_packed = settings.is_packed != 0 or not has_samples
    task_starts = view_array(instance, settings.task_starts, np.int64)
    first_index = max(task_starts[worker.task], load_word(worker.task_progress))
    for index in range(first_index, task_starts[worker.task + 1]):
        simd.store(worker.task_progress, np.int64(index))
        set_task_resumable(worker, True)
        record = view_element(base + settings.frames, index, DENSE_FRAME)
        if not has_samples:  # No task has overwritten the sums of an earlier step.
            clear_rows(sums, record.row_start, record.row_stop, not settings.clears_sums)
        address, node_index = locate_record(record), get_node_index(instance) + 1
        send_dense_frame(worker_address, address, sums, int(np.int64(0)), node_index, is_packed)
        clear_rows(sums, record.row_start, record.row_stop, settings.clears_sums != 0)
    return TASK_FINISHED
