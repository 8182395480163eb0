"""Collects a file's bytes in large aligned blocks, which are written and sent without a copy."""

from collections.abc import Callable

import numpy as np

from shardembed.checkpoint.files import ByteArray, Bytes
from shardembed.checkpoint.format.chunks import MAX_ENCODED_BYTES
from shardembed.system.buffers import acquire_buffer


class BlockStream:
    """Passes blocks of `block_bytes` to `consume`, which may keep them. The last one is shorter."""

    def __init__(self, block_bytes: int, consume: Callable[[memoryview], None]) -> None:
        self.byte_count = 0
        self._block_bytes = block_bytes
        self._consume = consume
        self._buffer = acquire_buffer(block_bytes + MAX_ENCODED_BYTES)

    def get_free_space(self) -> ByteArray:
        """Return the memory of the next MAX_ENCODED_BYTES bytes, to be filled before `advance`."""
        return self._buffer[self.byte_count % self._block_bytes :][:MAX_ENCODED_BYTES]

    def advance(self, byte_count: int) -> None:
        stop = self.byte_count % self._block_bytes + byte_count
        self.byte_count += byte_count
        while stop >= self._block_bytes:
            full, self._buffer = self._buffer, acquire_buffer(len(self._buffer))
            stop -= self._block_bytes
            self._buffer[:stop] = full[self._block_bytes :][:stop]
            self._consume(full[: self._block_bytes].data)

    def append(self, content: Bytes) -> None:
        for start in range(0, len(content), MAX_ENCODED_BYTES):
            part = np.frombuffer(content, np.uint8)[start : start + MAX_ENCODED_BYTES]
            self.get_free_space()[: len(part)] = part
            self.advance(len(part))

    def finish(self) -> None:
        if stop := self.byte_count % self._block_bytes:
            self._consume(self._buffer[:stop].data)
