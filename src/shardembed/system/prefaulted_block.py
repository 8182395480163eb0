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
from shardembed.system.prefault_process import CHUNK_BYTES as CHUNK_BYTES
from shardembed.system.prefault_process import PrefaultProcess

# A process with a low priority may need much longer for its chunks on a busy machine.
PAUSE_TIMEOUT_SECONDS = 0.25


class PrefaultedBlock:
    """Its methods are thread-safe. From `close` until `reopen`, they have no effect."""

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
            if not (self._is_closed or self._unused):
                self._reserve_range(byte_count)

    def reopen(self, byte_count: int) -> None:
        """Undo `close`, with a range of at least `byte_count` bytes. An open block is unchanged."""
        with self._condition:
            if self._is_closed:
                self._is_closed, self._start = False, self._unused.start
                self._next_chunk = self._start
                if len(self._unused) < byte_count:
                    self._reserve_range(byte_count)

    def populate_pages(
        self,
        byte_count: int,
        may_continue: Callable[[], bool],
        thread_count: int = 1,
        niceness: int = 0,
    ) -> None:
        """Fault in the first `byte_count` bytes while `may_continue`. Callers share the chunks.

        If its process cannot start or is killed, the pages are faulted in when they are needed.
        """
        if not (may_continue() and self._has_chunk(byte_count)):
            return
        pending_count = 0
        try:
            process = PrefaultProcess(self._arena, thread_count, niceness)
            with contextlib.closing(process):
                while True:
                    is_allowed = may_continue()
                    while is_allowed and pending_count <= thread_count:
                        if not (chunk := self._begin_chunk(byte_count, not pending_count)):
                            break
                        pending_count += 1
                        process.request_chunk(chunk)
                    if not pending_count:
                        return
                    self._end_chunks(1, process.receive_chunk())
                    pending_count -= 1
        except OSError:
            self._end_chunks(pending_count, None)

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
        """As `Arena.reserve`, but take a large block from the prefaulted memory.

        A smaller one would waste much of its last huge page.
        """
        block_size = round_up(byte_count + PADDING_BYTES, HUGE_PAGE_BYTES)
        with self._condition:
            if not self._is_closed and CHUNK_BYTES <= block_size < len(self._unused):
                return self._split_block(block_size)
        return self._arena.reserve(byte_count)

    def close(self) -> None:
        """Return the unused pages to the operating system."""
        with self._condition:
            if not self._is_closed:
                self._is_closed = True
                self._release_unused_pages()

    def _reserve_range(self, byte_count: int) -> None:
        if byte_count >= CHUNK_BYTES:
            offset = self._arena.reserve(byte_count + HUGE_PAGE_BYTES)
            self._unused = range(offset, offset + byte_count + HUGE_PAGE_BYTES)
            self._arena.free(self._split_block(HUGE_PAGE_BYTES - offset % HUGE_PAGE_BYTES))
            self._start = self._next_chunk = self._unused.start

    def _has_chunk(self, byte_count: int) -> bool:
        stop = min(self._start + byte_count, self._unused.stop)
        return not self._is_closed and self._next_chunk + CHUNK_BYTES <= stop

    def _begin_chunk(self, byte_count: int, may_wait: bool) -> int | None:
        """Return the offset of the next chunk within the first `byte_count` bytes, if any."""
        with self._condition:
            self._condition.wait_for(lambda: not (self._pause_count and may_wait))
            if self._pause_count or not self._has_chunk(byte_count):
                return None
            self._next_chunk += CHUNK_BYTES
            self._running_chunk_count += 1
            return self._next_chunk - CHUNK_BYTES

    def _end_chunks(self, count: int, populated_offset: ArenaOffset | None) -> None:
        with self._condition:
            self._running_chunk_count -= count
            self._condition.notify_all()
            if self._is_closed:  # `close` has not waited for them.
                self._release_unused_pages()
            elif populated_offset:
                self._arena.record_populated_pages(populated_offset, CHUNK_BYTES)

    def _release_unused_pages(self) -> None:
        self._arena.release_range(ArenaOffset(self._unused.start), len(self._unused))

    def _split_block(self, byte_count: int) -> ArenaOffset:
        offset, self._unused = ArenaOffset(self._unused.start), self._unused[byte_count:]
        self._arena.split_block(offset, byte_count)
        return offset
