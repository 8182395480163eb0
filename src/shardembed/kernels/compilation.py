"""The compilation options of all kernels."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import xxhash

Function = TypeVar("Function", bound=Callable[..., Any])


@functools.cache
def hash_inlined_sources() -> str:
    """Return a hash of every file whose functions or constants a kernel can inline."""
    directory = Path(__file__).parent
    paths = [*sorted(directory.glob("*.py")), directory.parent / "config" / "tables.py"]
    return xxhash.xxh3_64_hexdigest(b"".join(path.read_bytes() for path in paths))


def kernel(function: Function) -> Function:
    """Compile `function` with IEEE semantics, without the GIL, and cache it on disk."""
    dispatcher: Any = numba.njit(nogil=True, cache=True, error_model="numpy")(function)
    # Numba compares only the kernel's own file, so after an upgrade it would load machine code that
    # inlines an old function or constant of another file. It has no public setting for this.
    index_file = dispatcher._cache._cache_file
    index_file._source_stamp = (index_file._source_stamp, hash_inlined_sources())
    return cast(Function, dispatcher)


def inline_kernel(function: Callable[..., Any]) -> Callable[..., Any]:
    """Compile a small `function` that LLVM inlines into the kernels that call it.

    Numba checks its calls. Unlike a type checker, it treats NumPy and Python scalars alike.
    """
    return numba.njit(forceinline=True, error_model="numpy")(function)
