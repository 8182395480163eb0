"""The compilation options of all kernels."""

import functools
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import xxhash

Function = TypeVar("Function", bound=Callable[..., Any])

PACKAGE_DIRECTORY = Path(__file__).parent.parent
IMPORT_PATTERN = re.compile(r"^from shardembed\.([\w.]+) import (\([^)]*|.*)", re.MULTILINE)


@functools.cache
def hash_inlined_sources(path: Path) -> str:
    """Return a hash of `path` and of the package's files that it imports, directly or not."""
    source = path.read_text()
    hashes: list[str] = []
    for module_name, names in IMPORT_PATTERN.findall(source):
        module = PACKAGE_DIRECTORY.joinpath(*module_name.split("."))
        candidates = [module, *(module / name for name in re.findall(r"\w+", names))]
        paths = (candidate.with_suffix(".py") for candidate in candidates)
        hashes += map(hash_inlined_sources, filter(Path.is_file, paths))
    return xxhash.xxh3_64_hexdigest("".join([source, *hashes]).encode())


def kernel(function: Function, releases_gil: bool = True) -> Function:
    """Compile `function` with IEEE semantics, without the GIL, and cache it on disk."""
    dispatcher: Any = numba.njit(nogil=releases_gil, cache=True, error_model="numpy")(function)
    # Numba compares only the kernel's own file, so after an upgrade it would load machine code that
    # inlines an old function or constant of another file. It has no public setting for this.
    index_file = dispatcher._cache._cache_file
    index_file._source_stamp = hash_inlined_sources(Path(function.__code__.co_filename))
    return cast(Function, dispatcher)


def short_kernel(function: Function) -> Function:
    """Compile a `function` that runs for less time than it would take to get the GIL back."""
    return kernel(function, releases_gil=False)


def inline_kernel(function: Callable[..., Any]) -> Callable[..., Any]:
    """Compile a small `function` that LLVM inlines into the kernels that call it.

    Numba checks its calls. Unlike a type checker, it treats NumPy and Python scalars alike.
    """
    return numba.njit(forceinline=True, error_model="numpy")(function)
