"""Limits the free memory that the agent's allocators keep, which no plan accounts for."""

from shardembed.system.arrow_memory import release_arrow_memory
from shardembed.system.buffers import release_free_buffers
from shardembed.system.linux import libc, trim_heap

M_ARENA_MAX = -8
MAX_ARENA_COUNT = 2


def limit_malloc_arenas() -> None:
    """Call it before the agent starts its threads.

    Each generation has new threads, which glibc spreads over 8 arenas per core. Every arena keeps
    the free memory at its end, which other arenas cannot reuse and `malloc_trim` does not release.
    """
    if mallopt := getattr(libc, "mallopt", None):  # Only glibc has it.
        mallopt(M_ARENA_MAX, MAX_ARENA_COUNT)


def release_heap_memory() -> None:
    """Planning, restores and repairs leave up to 500 MB in the allocators."""
    release_free_buffers()
    release_arrow_memory()
    trim_heap()
