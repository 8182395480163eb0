"""How an agent describes tasks to its own workers, through memory and a socket that they share.

The agent adds a batch to the queue and sends wake-up messages. A worker claims tasks until none is
left. It sends a message only for a result that is not None, and for the end of a batch.
"""

import functools
import io
import pickle
import struct
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from shardembed.system.arena import ARENA_BYTES, Arena
from shardembed.workers.task_queue import SLOT_WORDS

Value = TypeVar("Value")

# A step has at most a few batches per round and route.
SLOT_COUNT = 1024
WAKE_MESSAGE = b"\0"
# The slot of a batch. A pickled result or error follows, unless the batch has finished.
RESULT_HEADER = struct.Struct("<q")
MAX_RESULT_BYTES = 2**16
# The start time and the duration of each task follow the pickled call.
TASK_TIMES = struct.Struct("<2d")
SHARED_VALUE_COUNT = 16

# In a worker, the arena that unpickled arrays refer to.
worker_arenas: list[Arena] = []


def get_task_slots(arena: Arena, offset: int) -> NDArray[np.int64]:
    return arena.get_array(offset, np.int64, SLOT_COUNT, SLOT_WORDS)


def get_arena_array(offset: int, dtype: Any, shape: tuple[int, ...]) -> NDArray[Any]:
    return np.ndarray(shape, dtype, worker_arenas[0].memory, offset)


def serialize_value(arena: Arena, value: object) -> bytes:
    """Pickle `value`. Contiguous arrays in `arena` are passed by reference, others by value."""

    def reduce_array(array: Any) -> Any:
        offset = arena.get_offset(array)
        if not 0 <= offset < ARENA_BYTES:
            return array.__reduce__()
        dtype = array.dtype if array.dtype.names else array.dtype.char
        return get_arena_array, (offset, dtype, array.shape)

    output = io.BytesIO()
    pickler = pickle.Pickler(output, pickle.HIGHEST_PROTOCOL)
    pickler.dispatch_table = {np.ndarray: reduce_array}
    pickler.dump(value)
    return output.getvalue()


@functools.lru_cache(SHARED_VALUE_COUNT)
def load_shared_value(content: bytes) -> Any:
    return pickle.loads(content)


class Shared(Generic[Value]):
    """An argument of many batches. It is pickled once, and a task receives `value` itself."""

    def __init__(self, arena: Arena, value: Value) -> None:
        self.value, self._content = value, serialize_value(arena, value)

    def __reduce__(self) -> Any:
        return load_shared_value, (self._content,)
