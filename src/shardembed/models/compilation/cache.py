"""Stores each program in one file beside the kernel cache. A damaged one costs a compilation."""

import contextlib
import os
import tempfile
from collections.abc import Callable
from pathlib import Path

import msgspec
import xxhash

from shardembed.jit.cache_directory import get_cache_directory
from shardembed.jit.cache_locks import lock_kernel
from shardembed.models.programs.records import CacheEntry

SUFFIX = ".program"
CHECKSUM_BYTES = 16
MAX_CACHE_BYTES = 2**28


def read_entry(path: Path) -> CacheEntry | None:
    try:
        content = path.read_bytes()
    except OSError:
        return None
    checksum, body = content[:CHECKSUM_BYTES], content[CHECKSUM_BYTES:]
    if checksum != xxhash.xxh3_128_digest(path.name.encode() + body):
        return None
    with contextlib.suppress(OSError):
        path.touch()
    return msgspec.msgpack.decode(body, type=CacheEntry)


def write_entry(path: Path, entry: CacheEntry) -> None:
    """Also delete the least recently used entries beyond MAX_CACHE_BYTES."""
    body, byte_count = msgspec.msgpack.encode(entry), 0
    for other in sorted(path.parent.glob(f"*{SUFFIX}"), key=os.path.getmtime, reverse=True):
        if (byte_count := byte_count + other.stat().st_size) > MAX_CACHE_BYTES:
            other.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        temporary_path = Path(directory, "entry")
        temporary_path.write_bytes(xxhash.xxh3_128_digest(path.name.encode() + body) + body)
        temporary_path.replace(path)


def load_entry(key: str, create_entry: Callable[[], CacheEntry]) -> CacheEntry:
    """Of the processes that share the cache, one calls `create_entry` while the others wait."""
    path = get_cache_directory() / f"{key}{SUFFIX}"
    if entry := read_entry(path):
        return entry
    with lock_kernel(path.name, is_cached=False):
        if (entry := read_entry(path)) is None:
            entry = create_entry()
            if entry.is_cacheable:
                with contextlib.suppress(OSError):  # The disk may be full.
                    write_entry(path, entry)
    return entry
