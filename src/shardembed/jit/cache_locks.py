"""Locks that make one process compile each kernel, of all processes that share a kernel cache.

They are POSIX locks on bytes of one file, so they end with their process and no fork inherits them.
They only save time: a process that cannot get one compiles the kernel itself.
"""

import contextlib
import dataclasses
import fcntl
import functools
import os
import struct
import time
from collections.abc import Iterator

import xxhash

from shardembed.jit.cache_directory import get_cache_directory

POLL_SECONDS = 0.02
# The process that holds a lock may have been stopped.
LOCK_TIMEOUT_SECONDS = 120.0


class KernelUnavailableError(Exception):
    """A kernel is not cached, and `policy` forbids compiling it or waiting for it."""


@dataclasses.dataclass
class CompilationPolicy:
    may_compile: bool = True
    may_wait: bool = True  # For a kernel that another process is compiling.


policy = CompilationPolicy()
held_names: list[str] = []


@functools.cache
def open_lock_file() -> int:
    return os.open(get_cache_directory() / "kernels.lock", os.O_RDWR | os.O_CREAT, 0o666)


def acquire_lock(name: str, operation: int = fcntl.LOCK_EX) -> bool:
    """Return False if another process holds a conflicting lock on `name`."""
    try:
        descriptor = open_lock_file()
        fcntl.lockf(descriptor, operation | fcntl.LOCK_NB, 1, get_lock_offset(name))
    except OSError as error:  # Some network file systems have no locks.
        return not isinstance(error, BlockingIOError)
    return True


def get_lock_offset(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode()) >> 33


@contextlib.contextmanager
def lock_kernel(name: str, is_cached: bool) -> Iterator[None]:
    """Hold a shared lock to load a kernel, or an exclusive one to compile and save it."""
    if not (is_cached or policy.may_compile):
        raise KernelUnavailableError(name)
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    operation = fcntl.LOCK_SH if is_cached else fcntl.LOCK_EX
    while not acquire_lock(name, operation) and time.monotonic() < deadline:
        # A half-compiled caller always waits for its callee.
        if not (policy.may_wait or is_cached or held_names):
            raise KernelUnavailableError(name)
        time.sleep(POLL_SECONDS)
    held_names.append(name)
    try:
        yield
    finally:
        held_names.pop()
        with contextlib.suppress(OSError):
            fcntl.lockf(open_lock_file(), fcntl.LOCK_UN, 1, get_lock_offset(name))


def is_compiling() -> bool:
    """Return whether another process holds an exclusive lock."""
    # A `struct flock` that asks which lock conflicts with a shared lock on the whole file.
    query = struct.pack("hhqqi4x", fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
    try:
        reply = fcntl.fcntl(open_lock_file(), fcntl.F_GETLK, query)
    except OSError:
        return False
    return struct.unpack_from("h", reply)[0] != fcntl.F_UNLCK
