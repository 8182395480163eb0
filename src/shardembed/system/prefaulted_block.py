"""Arena memory that is faulted in before the sizes of its blocks are known.

A hypervisor backs a page at its first access, which makes 1.6 GB take 6.3 s instead of 0.2. It also
takes free pages back within seconds. See journal/design/time-to-first-step.md.
"""

import contextlib
import threading
from collections.abc import Callable, Iterator

from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import PADDING_BYTES, Arena, round_up
from shardembed.system.buffers import HUGE_PAGE_BYTES

# A thread populates this much per call. Smaller blocks would waste much of their last huge page.
CHUNK_BYTES = 2**24
# A thread with a low priority may need much longer for its chunk on a busy machine.
PAUSE_TIMEOUT_SECONDS = 0.25


class PrefaultedBlock:
    """Its methods are thread-safe. After `close`, they have no effect."""

    def __init__(self, arena: Arena) -> None:
        self._arena = arena
        self._condition = threading.Condition()
        self._pause_count = self._running_chunk_count = 0
        self._is_closed = False
        self._start = self._next_chunk = 0
        self._unused = range(0)  # One arena block, which is never freed.

    def __reduce__(self) -> tuple[type["PrefaultedBlock"], tuple[Arena]]:
        """Workers receive the shard store, but never allocate."""
        return PrefaultedBlock, (self._arena,)

    def reserve_addresses(self, byte_count: int) -> None:
        """Set the size of the range for `reserve_block`. Only the first call has an effect."""
        with self._condition:
            if self._is_closed or self._unused or byte_count < CHUNK_BYTES:
                return
            offset = self._arena.reserve(byte_count + HUGE_PAGE_BYTES)
            self._unused = range(offset, offset + byte_count + HUGE_PAGE_BYTES)
            self._arena.free(self._split_block(HUGE_PAGE_BYTES - offset % HUGE_PAGE_BYTES))
            self._start = self._next_chunk = self._unused.start

    def populate_pages(self, byte_count: int, may_continue: Callable[[], bool]) -> None:
        """Fault in the first `byte_count` bytes while `may_continue`. Callers share the chunks."""
        while may_continue() and (chunk := self._begin_chunk(byte_count)):
            self._arena.populate_pages(ArenaOffset(chunk), CHUNK_BYTES)
            with self._condition:
                self._running_chunk_count -= 1
                self._condition.notify_all()
            if self._is_closed:  # `close` has not waited for this chunk.
                self._release_unused_pages()

    @contextlib.contextmanager
    def pause_population(self) -> Iterator[None]:
        with self._condition:
            self._pause_count += 1
            self._condition.wait_for(lambda: not self._running_chunk_count, PAUSE_TIMEOUT_SECONDS)
        try:
            yield
        finally:
            with self._condition:
                self._pause_count -= 1
                self._condition.notify_all()

    def reserve_block(self, byte_count: int) -> ArenaOffset:
        """As `Arena.reserve`, but take a large block from the prefaulted memory."""
        block_size = round_up(byte_count + PADDING_BYTES, HUGE_PAGE_BYTES)
        with self._condition:
            if not self._is_closed and CHUNK_BYTES <= block_size < len(self._unused):
                return self._split_block(block_size)
        return self._arena.reserve(byte_count)

    def close(self) -> None:
        """Return the unused pages to the operating system."""
        with self._condition:
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed:
            self._release_unused_pages()

    def _begin_chunk(self, byte_count: int) -> int | None:
        """Return the offset of the next chunk within the first `byte_count` bytes, if any."""
        with self._condition:
            self._condition.wait_for(lambda: not self._pause_count)
            chunk, stop = self._next_chunk, min(self._start + byte_count, self._unused.stop)
            if self._is_closed or chunk + CHUNK_BYTES > stop:
                return None
            self._next_chunk += CHUNK_BYTES
            self._running_chunk_count += 1
            return chunk

    def _release_unused_pages(self) -> None:
        if (byte_count := self._next_chunk - self._unused.start) > 0:
            self._arena.release_range(ArenaOffset(self._unused.start), byte_count)

    def _split_block(self, byte_count: int) -> ArenaOffset:
        offset, self._unused = ArenaOffset(self._unused.start), self._unused[byte_count:]
        self._arena.split_block(offset, byte_count)
        return offset
