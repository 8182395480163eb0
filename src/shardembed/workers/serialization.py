"""Values that the processes of one host pass to each other. Nothing from a peer is unpickled."""

import functools
import io
import pickle
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.system.arena import ARENA_BYTES, Arena


def view_arena(arena: Arena, *location: Any) -> Arena | NDArray[Any]:
    """Return the array with the shape, type and offset in `location`, or else `arena` itself."""
    return np.ndarray(location[0], location[1], arena.memory, location[2]) if location else arena


class ArenaPickler(pickle.Pickler):
    arena: Arena

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, np.ndarray):
            offset = self.arena.get_offset(value)
            if not (0 <= offset < ARENA_BYTES and value.flags.c_contiguous):
                return value.__reduce__()
            dtype = value.dtype if value.dtype.names else value.dtype.char
            return view_arena, (value.shape, dtype, offset)
        if value is self.arena:
            return view_arena, ()
        # Numba would pickle a kernel's bytecode, and compile it again.
        return value.__qualname__ if hasattr(value, "py_func") else NotImplemented


class ArenaUnpickler(pickle.Unpickler):
    arena: Arena

    def find_class(self, module_name: str, name: str) -> Any:
        value = super().find_class(module_name, name)
        return functools.partial(view_arena, self.arena) if value is view_arena else value


def serialize_value(arena: Arena, value: object) -> bytes:
    """Pickle `value`. Contiguous arrays in `arena` are passed by reference, others by value."""
    output = io.BytesIO()
    pickler = ArenaPickler(output, pickle.HIGHEST_PROTOCOL)
    pickler.arena = arena
    pickler.dump(value)
    return output.getvalue()


def deserialize_value(arena: Arena, content: bytes | memoryview) -> Any:
    unpickler = ArenaUnpickler(io.BytesIO(content))
    unpickler.arena = arena
    return unpickler.load()
