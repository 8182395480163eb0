"""The compilation options of all kernels."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def kernel(function: Function) -> Function:
    """Compile `function` with IEEE semantics, without the GIL, and cache it on disk."""
    return cast(Function, numba.njit(nogil=True, cache=True, error_model="numpy")(function))


def inline_kernel(function: Callable[..., Any]) -> Callable[..., Any]:
    """Compile a small `function` that LLVM inlines into the kernels that call it.

    Numba checks its calls. Unlike a type checker, it treats NumPy and Python scalars alike.
    """
    return numba.njit(forceinline=True, error_model="numpy")(function)
