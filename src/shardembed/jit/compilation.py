"""The compilation options of all kernels."""

import ast
import contextlib
import functools
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar, cast

import llvmlite.binding
import numba
import xxhash
from numba.core.compiler_lock import global_compiler_lock

from shardembed.jit.cache_directory import create_temporary_cache_directory
from shardembed.jit.cache_files import KernelCache
from shardembed.jit.cache_locks import KernelUnavailableError, lock_kernel, policy

Function = TypeVar("Function", bound=Callable[..., Any])

PACKAGE_DIRECTORY = Path(__file__).parent.parent
IMPORT_PATTERN = re.compile(rb"(?:from +[\w.]+ +|)import +(?:\([^)]*\)|(?:\\\n|[^;\n])*)")

# Numba inlines a callee's IR after LLVM has prepared it for code generation. By default, that pass
# may turn `address + offset` into a pointer that is based on `offset`. If the caller then proves
# that `offset` is 0, LLVM deletes the access as one to a null pointer, and the result is wrong.
# See journal/design/kernel-compilation.md.
llvmlite.binding.set_option("shardembed", "-addr-sink-using-gep=false")


def iterate_imported_modules(source: bytes) -> Iterator[str]:
    """Yield each dotted name that `source` imports. Parsing whole files took 0.5 s per process."""
    for statement in IMPORT_PATTERN.findall(source):
        with contextlib.suppress(SyntaxError):  # The word is in a comment or a string.
            match ast.parse(statement).body[0]:
                case ast.Import(names=names):
                    yield from (alias.name for alias in names)
                case ast.ImportFrom(module=module, names=names, level=level):
                    package = "." * level + (module or "")
                    yield package
                    yield from (package + "." * bool(module) + alias.name for alias in names)


@functools.cache
def find_module_sources(module: str, directory: Path | None) -> list[Path]:
    """Return the package's file for `module`, if any. A relative name is that of `directory`."""
    name = module.lstrip(".")
    root = (
        (directory / "_").parents[len(module) - len(name) - 1]
        if directory
        else PACKAGE_DIRECTORY.parent
    )
    path = root.joinpath(*name.split("."))
    if not path.is_relative_to(PACKAGE_DIRECTORY):
        return []
    return [each for each in (path.with_suffix(".py"), path / "__init__.py") if each.is_file()]


@functools.cache
def read_source(path: Path) -> tuple[bytes, set[Path]]:
    """Return the hash of the file `path`, and the package's files that it imports directly."""
    source = path.read_bytes()
    return xxhash.xxh3_64_digest(source), {
        imported_path
        for module in iterate_imported_modules(source)
        for imported_path in find_module_sources(module, path.parent if module[0] == "." else None)
    }


def find_imported_sources(path: Path) -> set[Path]:
    """Return `path` and the package's files that it imports, directly or not."""
    paths, pending_paths = set[Path](), {path}
    while pending_paths:
        paths.add(current_path := pending_paths.pop())
        pending_paths |= read_source(current_path)[1] - paths
    return paths


@functools.cache
def hash_inlined_sources(path: Path) -> str:
    paths = sorted(find_imported_sources(path))
    return xxhash.xxh3_64_hexdigest(b"".join(read_source(each)[0] for each in paths))


def compile_with_lock(dispatcher: Any, signature: Any) -> Any:
    """Do as `dispatcher.compile`, but load the result of a process that is already compiling."""
    with global_compiler_lock:
        if signature in dispatcher.overloads:
            return dispatcher.overloads[signature].entry_point
        cache = dispatcher._cache
        key = cache._index_key(signature, dispatcher.targetctx.codegen())
        name = f"{dispatcher.py_func.__module__}.{dispatcher.py_func.__qualname__}"
        with lock_kernel(name, key in cache._cache_file._load_index()):
            return type(dispatcher).compile(dispatcher, signature)


def kernel(function: Function, releases_gil: bool = True) -> Function:
    """Compile `function` with IEEE semantics, without the GIL, and cache it on disk."""
    dispatcher: Any = numba.njit(nogil=releases_gil, error_model="numpy")(function)
    # Numba compares only the kernel's own file, so after an upgrade it would load machine code that
    # inlines an old function or constant of another file.
    source_hash = hash_inlined_sources(Path(function.__code__.co_filename))
    source_stamp = source_hash, bool(cast(Any, numba.config).BOUNDSCHECK)
    try:
        dispatcher._cache = KernelCache(function, source_stamp)
    except RuntimeError:  # Neither the package nor the home directory is writable.
        cast(Any, numba.config).CACHE_DIR = create_temporary_cache_directory()
        dispatcher._cache = KernelCache(function, source_stamp)
    dispatcher.compile = functools.partial(compile_with_lock, dispatcher)
    return cast(Function, dispatcher)


def short_kernel(function: Function) -> Function:
    """Compile a `function` that runs for less time than it would take to get the GIL back."""
    return kernel(function, releases_gil=False)


def inline_kernel(function: Callable[..., Any]) -> Callable[..., Any]:
    """Compile a small `function` that LLVM inlines into the kernels that call it.

    Numba checks its calls. Unlike a type checker, it treats NumPy and Python scalars alike.
    """
    return numba.njit(forceinline=True, no_cfunc_wrapper=True, error_model="numpy")(function)  # type: ignore[call-overload]


def load_kernel(function: Callable[..., Any], *arguments: Any) -> None:
    """Compile or load the code that a call with `arguments` would run, without calling it."""
    # No later call depends on this one, so a process that may not wait continues with the next.
    with (
        contextlib.nullcontext() if policy.may_wait else contextlib.suppress(KernelUnavailableError)
    ):
        cast(Any, function).compile(tuple(map(numba.typeof, arguments)))
