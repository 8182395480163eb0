"""Atomic operations on the int64 at an address, and a lock for processes that share memory."""

from typing import Any

from numba import types

from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import Lowering, intrinsic
from shardembed.jit.system_calls import call_sem_post, call_sem_trywait, call_sem_wait
from shardembed.system.addresses import Address

# A lock is a POSIX semaphore, alone in its cache line.
LOCK_BYTES = 64
# Several microseconds. A lock held for longer means a preempted thread, so the caller sleeps.
LOCK_ATTEMPT_COUNT = 2000


@intrinsic
def add_atomically(typing_context: Any, address: Any, value: Any) -> Lowering:
    """Add `value`, and return the previous value."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], arguments[0].type.as_pointer())
        return builder.atomic_rmw("add", pointer, arguments[1], "seq_cst")

    return types.int64(types.int64, types.int64), generate


@intrinsic
def store_in_order(typing_context: Any, address: Any, value: Any) -> Lowering:
    """Store `value` after all earlier accesses of this thread and before all later ones.

    The order holds for whoever reads the memory after the thread was killed. It costs no barrier.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], arguments[1].type.as_pointer())
        builder.fence("seq_cst", "singlethread")
        builder.store_atomic(arguments[1], pointer, "monotonic", 8)
        builder.fence("seq_cst", "singlethread")

    return types.void(types.int64, types.int64), generate


@inline_kernel
def acquire_lock(address: Address) -> None:
    for _ in range(LOCK_ATTEMPT_COUNT):
        if call_sem_trywait(address) == 0:
            return
    while call_sem_wait(address):  # A signal interrupted the call.
        pass


@inline_kernel
def release_lock(address: Address) -> None:
    call_sem_post(address)
