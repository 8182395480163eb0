"""A process that faults in chunks of an arena. It reads their offsets, and writes each back.

MADV_COLLAPSE holds the caller's `mmap` lock until all cores have responded. In the agent, it made
the imports take 24 s on a host with steal time. See journal/design/time-to-first-step.md.
"""

import os
import subprocess
import sys
import threading

from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import Arena
from shardembed.system.threads import set_niceness

# A thread populates this much per call.
CHUNK_BYTES = 2**24
OFFSET_BYTES = 8


class PrefaultProcess:
    """Its methods raise OSError if the process has exited. It exits when the agent does."""

    def __init__(self, arena: Arena, thread_count: int, niceness: int) -> None:
        arguments = map(str, (arena.descriptor, thread_count, niceness))
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *arguments],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            pass_fds=[arena.descriptor],
            process_group=0,
        )
        assert self._process.stdin and self._process.stdout
        self._requests, self._replies = self._process.stdin, self._process.stdout

    def request_chunk(self, offset: int) -> None:
        self._requests.write(offset.to_bytes(OFFSET_BYTES))

    def receive_chunk(self) -> ArenaOffset:
        """Wait until a requested chunk is resident, and return its offset."""
        if not (reply := self._replies.read(OFFSET_BYTES)):
            raise BrokenPipeError("the prefault process has exited")
        return ArenaOffset(int.from_bytes(reply))

    def close(self) -> None:
        with self._process:
            self._process.kill()


def serve_chunks(arena: Arena) -> None:
    try:
        while request := os.read(0, OFFSET_BYTES):
            arena.populate_pages(ArenaOffset(int.from_bytes(request)), CHUNK_BYTES)
            os.write(1, request)
    finally:
        os._exit(0)


def main() -> None:
    descriptor, thread_count, niceness = map(int, sys.argv[1:])
    set_niceness(niceness)  # The threads inherit it.
    arena = Arena(descriptor)
    for _ in range(thread_count - 1):
        threading.Thread(target=serve_chunks, args=(arena,)).start()
    serve_chunks(arena)


if __name__ == "__main__":
    main()
