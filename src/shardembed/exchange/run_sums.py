"""The task kernels that add the gradients of repeated bags, once for all rows of each run.

Sum `i` becomes reference `i` of the step's received gradients, so messages and updates read it like
one of those. See journal/design/repeated-bags.md.
"""

from shardembed.engine.kernels.heap import allocate_block
from shardembed.engine.kernels.state import (
    INSTANCE,
    SLOT,
    TASK_FINISHED,
    WORKER,
    set_task_resumable,
)
from shardembed.engine.kernels.tasks import locate_settings
from shardembed.exchange.row_tasks import select_task_sums
from shardembed.exchange.sums.messages import (
    CAPACITY_EXCEEDED,
    Encoding,
    encode_sums,
    locate_vectors,
)
from shardembed.jit.compilation import kernel
from shardembed.jit.records import define_record, locate_field, view_record
from shardembed.system.addresses import Address

# It begins like `row_tasks.ROW_GROUP`.
RUN_GROUP = define_record("argument", "group", "is_packed", "min_bit_count")


@kernel
def sum_run_gradients(worker_address: Address) -> int:
    worker = view_record(worker_address, WORKER)
    settings = view_record(locate_settings(worker.instance), RUN_GROUP)
    slot = view_record(view_record(worker.instance, INSTANCE).slot, SLOT)
    base, scratch, sums, references, start, stop = select_task_sums(worker)
    encoding = Encoding(settings.is_packed != 0, settings.min_bit_count, 0 * start, start >= 0)
    capacity = 2 * (stop - start) + 4 * (sums.targets[stop] - sums.targets[start])
    byte_count = CAPACITY_EXCEEDED
    while byte_count == CAPACITY_EXCEEDED:
        block = allocate_block(worker.engine, capacity, locate_field(slot, "blocks"))
        if not block:
            raise MemoryError("the heap of the workers is full")
        set_task_resumable(worker, True)
        work = (base, scratch, sums, references, start, stop)
        byte_count, capacity = encode_sums(*work, block, capacity, encoding), 2 * capacity
        set_task_resumable(worker, False)
    vectors = (sums.widths[start:stop], references[start:stop], encoding.is_gradient)
    locate_vectors(base, block - base, byte_count, *vectors)
    return TASK_FINISHED
