"""Arena memory that is faulted in before the sizes of its blocks are known.

A hypervisor backs a page at its first access, which makes 1.6 GB take 6.3 s instead of 0.2. It also
takes free pages back within seconds. See journal/design/launch-time.md.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator

from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import PADDING_BYTES, Arena, round_up
from shardembed.system.buffers import HUGE_PAGE_BYTES

# Other threads wait for at most one chunk. Smaller blocks would waste much of their last huge page.
CHUNK_BYTES = 2**24


class PrefaultedBlock:
    """Its methods are thread-safe. After `close`, they have no effect."""

    def __init__(self, arena: Arena) -> None:
        self._arena = arena
        self._lock = threading.Lock()
        self._may_populate = threading.Event()
        self._may_populate.set()
        self._is_closed = False
        self._unused: range | None = None  # One arena block.

    def __reduce__(self) -> tuple[type["PrefaultedBlock"], tuple[Arena]]:
        """Workers receive the shard store, but never allocate."""
        return PrefaultedBlock, (self._arena,)

    def populate_pages(self, byte_count: int, is_needed: Callable[[], bool]) -> None:
        """Fault in `byte_count` bytes while `is_needed`. Blocks can take twice as many.

        Only the first call has an effect.
        """
        with self._lock:
            if self._is_closed or self._unused or byte_count < CHUNK_BYTES:
                return
            offset = self._arena.reserve(2 * byte_count + HUGE_PAGE_BYTES)
            self._unused = range(offset, offset + 2 * byte_count + HUGE_PAGE_BYTES)
            self._arena.free(self._split_block(HUGE_PAGE_BYTES - offset % HUGE_PAGE_BYTES))
            start = self._unused.start
        for chunk_start in range(start, start + byte_count - CHUNK_BYTES + 1, CHUNK_BYTES):
            self._may_populate.wait()
            with self._lock:
                if self._is_closed or not is_needed():
                    return
                self._arena.populate_pages(ArenaOffset(chunk_start), CHUNK_BYTES)

    @contextlib.contextmanager
    def pause_population(self) -> Iterator[None]:
        self._may_populate.clear()
        try:
            with self._lock:  # Wait for the current chunk.
                pass
            yield
        finally:
            self._may_populate.set()

    def reserve_block(self, byte_count: int) -> ArenaOffset:
        """As `Arena.reserve`, but take a large block from the prefaulted memory."""
        block_size = round_up(byte_count + PADDING_BYTES, HUGE_PAGE_BYTES)
        with self.pause_population(), self._lock:
            if self._unused and CHUNK_BYTES <= block_size < len(self._unused):
                return self._split_block(block_size)
        return self._arena.reserve(byte_count)

    def close(self) -> None:
        """Return the unused pages to the operating system."""
        with self.pause_population(), self._lock:
            unused, self._unused, self._is_closed = self._unused, None, True
        if unused:
            self._arena.free(ArenaOffset(unused.start))
            self._arena.release_free_memory(keeps_growing_buffers=True)

    def _split_block(self, byte_count: int) -> ArenaOffset:
        assert self._unused
        offset, self._unused = ArenaOffset(self._unused.start), self._unused[byte_count:]
        self._arena.split_block(offset, byte_count)
        return offset
