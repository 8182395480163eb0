"""A lock-free priority queue of task batches in shared memory.

One process adds batches, and workers claim their tasks one at a time. A worker that dies inside a
call leaves no lock behind.
"""

from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import short_kernel

# The columns of a slot. CLAIM is `serial << COUNT_BITS | unclaimed_count`; the serial makes a
# claim fail if the slot was reused after the worker had read it.
CLAIM, PRIORITY, TASK_COUNT, UNFINISHED_COUNT, CALL_START, CALL_STOP = range(6)
SLOT_WORDS = simd.CACHE_LINE_BYTES // 8
COUNT_BITS = 26
COUNT_MASK = 2**COUNT_BITS - 1


@simd.intrinsic
def add_atomically(typing_context: Any, address: Any, value: Any) -> simd.Lowering:
    """Add to the int64 at `address`, and return its previous value."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], arguments[0].type.as_pointer())
        return builder.atomic_rmw("add", pointer, arguments[1], "seq_cst")

    return types.int64(types.int64, types.int64), generate


@simd.intrinsic
def compare_and_swap(typing_context: Any, address: Any, old: Any, new: Any) -> simd.Lowering:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], arguments[0].type.as_pointer())
        return builder.extract_value(builder.cmpxchg(pointer, *arguments[1:], "seq_cst"), 1)

    return types.boolean(types.int64, types.int64, types.int64), generate


@short_kernel
def add_batch(
    slot: NDArray[np.int64], serial: int, priority: int, count: int, start: int, stop: int
) -> None:
    """Publish a batch in `slot`, whose previous batch has finished."""
    slot[PRIORITY], slot[CALL_START], slot[CALL_STOP] = priority, start, stop
    slot[TASK_COUNT] = slot[UNFINISHED_COUNT] = count
    add_atomically(simd.get_address(slot), (serial << COUNT_BITS | count) - slot[CLAIM])


@short_kernel
def claim_task(slots: NDArray[np.int64]) -> tuple[int, int, int, int]:
    """Take the next task of the oldest batch with the lowest priority value.

    Return its slot, its index and the range of its call. The slot is -1 if no task is queued.
    """
    while True:
        best, best_order = -1, (2**62, 0)
        for index in range(len(slots)):
            order = slots[index, PRIORITY], slots[index, CLAIM]
            if not order[1]:  # Slots are used from the first one, so no later one has a batch.
                break
            if order[1] & COUNT_MASK and order < best_order:
                best, best_order = index, order
        if best < 0:
            return -1, 0, 0, 0
        slot, claim = slots[best], best_order[1]
        if compare_and_swap(simd.get_address(slot), claim, claim - 1):
            return best, slot[TASK_COUNT] - (claim & COUNT_MASK), slot[CALL_START], slot[CALL_STOP]


@short_kernel
def finish_task(slots: NDArray[np.int64], index: int) -> bool:
    """Return whether the finished task was the last one of the batch in slot `index`."""
    return add_atomically(simd.get_address(slots[index]) + 8 * UNFINISHED_COUNT, -1) == 1
