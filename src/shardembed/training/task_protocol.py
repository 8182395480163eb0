"""How an agent describes tasks to its own workers, over a socket pair that only they share."""

import io
import pickle
import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.storage.arena import ARENA_BYTES, Arena

# The ID of the batch of tasks, the task's index, and the arena range of the pickled call.
TASK_MESSAGE = struct.Struct("<4q")
# The ID of the batch, the task's index and its duration. The pickled result or error follows.
RESULT_HEADER = struct.Struct("<2qd")
MAX_RESULT_BYTES = 2**16

# In a worker, the arena that unpickled arrays refer to.
worker_arenas: list[Arena] = []


def get_arena_array(offset: int, dtype: Any, shape: tuple[int, ...]) -> NDArray[Any]:
    return np.ndarray(shape, dtype, worker_arenas[0].memory, offset)


def serialize_call(arena: Arena, call: object) -> bytes:
    """Pickle `call`. Contiguous arrays in `arena` are passed by reference, others by value."""

    def reduce_array(array: NDArray[Any]) -> Any:
        offset = arena.get_offset(array)
        if not 0 <= offset < ARENA_BYTES:
            return array.__reduce__()
        dtype = array.dtype if array.dtype.names else array.dtype.char
        return get_arena_array, (offset, dtype, array.shape)

    output = io.BytesIO()
    pickler = pickle.Pickler(output, pickle.HIGHEST_PROTOCOL)
    pickler.dispatch_table = {np.ndarray: reduce_array}
    pickler.dump(call)
    return output.getvalue()
