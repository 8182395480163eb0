"""Passes a file's bytes from its producer to the sender of its stripes, in memory."""

import threading
from collections import deque

import numpy as np

from shardembed.checkpoint.files import ByteArray, Bytes
from shardembed.system.cancellation import Cancellation

# More than one group of stripe units, so that the sender can always continue.
MAX_BUFFERED_BYTES = 2**24


class BoundedByteQueue:
    """A bounded queue of bytes. Once it is closed, the sender reads the full copy instead.

    The queue slows the producer to the speed of the links. That is harmless only while no row is
    updated, so the first update after a snapshot closes it.
    """

    def __init__(self, cancellation: Cancellation) -> None:
        self._cancellation = cancellation
        self._lock = threading.Lock()
        self._blocks: deque[ByteArray] = deque()
        self._buffered_bytes = 0
        self._is_closed = False

    def put(self, content: Bytes) -> None:
        self._cancellation.wait_until(lambda: self._buffered_bytes < MAX_BUFFERED_BYTES)
        with self._lock:
            if not self._is_closed:
                self._blocks.append(np.frombuffer(content, np.uint8))
                self._buffered_bytes += len(content)

    def take(self, byte_count: int) -> list[ByteArray] | None:
        """Return the next bytes, which must have been put, or None if the queue is closed."""
        parts = []
        with self._lock:
            if self._is_closed:
                return None
            self._buffered_bytes -= byte_count
            while byte_count:
                block = self._blocks.popleft()
                if len(block) > byte_count:
                    self._blocks.appendleft(block[byte_count:])
                parts.append(block[:byte_count])
                byte_count -= len(parts[-1])
        self._cancellation.notify()
        return parts

    def close(self) -> None:
        if not self._is_closed:
            with self._lock:
                self._is_closed, self._buffered_bytes = True, 0
                self._blocks.clear()
            self._cancellation.notify()
