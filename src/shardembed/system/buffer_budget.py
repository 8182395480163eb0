"""One limit for all of a host's buffers that grow with a step. See journal/design/memory-budget.md.

The first words of the arena are the limit or 0, whether it was exceeded, and the resident size of
each growing block. Each process writes a size and then sums them all, so no lock is needed.
"""

import numpy as np

from shardembed.errors import WorkerError
from shardembed.system.addresses import ArenaOffset

# The virtual size of a growing block. `offset // MAX_BUFFER_BYTES` therefore identifies it.
MAX_BUFFER_BYTES = 2**36
MAX_BUFFER_COUNT = 128
BUDGET_OFFSET = 4096  # Offset 0 means no block.
MAX_BYTES_INDEX, IS_EXCEEDED_INDEX, FIRST_SIZE_INDEX = range(3)
WORD_COUNT = FIRST_SIZE_INDEX + MAX_BUFFER_COUNT + 2
# Stands for the offset of the host's one pre-image log, whose block has another size.
PRE_IMAGE_OFFSET = ArenaOffset(MAX_BUFFER_COUNT * MAX_BUFFER_BYTES)
# Stands for the samples that the agent holds beyond their planned size.
INPUT_OFFSET = ArenaOffset(PRE_IMAGE_OFFSET + MAX_BUFFER_BYTES)


def get_size_index(offset: ArenaOffset) -> int:
    return FIRST_SIZE_INDEX + offset // MAX_BUFFER_BYTES


class BufferBudget:
    """A block counts until its pages are released, also while it is free."""

    def __init__(self, arena_memory: memoryview) -> None:
        self._words = np.ndarray(WORD_COUNT, np.int64, arena_memory, BUDGET_OFFSET)

    @property
    def max_bytes(self) -> int:
        return int(self._words[MAX_BYTES_INDEX]) or MAX_BUFFER_COUNT * MAX_BUFFER_BYTES

    @property
    def is_exceeded(self) -> bool:
        return bool(self._words[IS_EXCEEDED_INDEX])

    def set_limit(self, max_bytes: int) -> None:
        self._words[MAX_BYTES_INDEX], self._words[IS_EXCEEDED_INDEX] = max(1, max_bytes), False

    def count_free_bytes(self) -> int:
        return max(0, self.max_bytes - int(self._words[FIRST_SIZE_INDEX:].sum()))

    def get_size(self, offset: ArenaOffset) -> int:
        return int(self._words[get_size_index(offset)])

    def clear_size(self, offset: ArenaOffset) -> None:
        self.decrease_size(offset, 0)

    def decrease_size(self, offset: ArenaOffset, byte_count: int) -> None:
        self._words[get_size_index(offset)] = byte_count

    def increase_size(self, offset: ArenaOffset, byte_count: int) -> None:
        """Raise WorkerError unless the block at `offset` may have `byte_count` resident bytes."""
        if byte_count <= (previous_bytes := self.get_size(offset)):
            return
        self._words[get_size_index(offset)] = byte_count
        if (
            byte_count <= MAX_BUFFER_BYTES
            and self._words[FIRST_SIZE_INDEX:].sum() <= self.max_bytes
        ):
            return
        self._words[get_size_index(offset)], self._words[IS_EXCEEDED_INDEX] = previous_bytes, True
        raise WorkerError(self.describe_shortage())

    def describe_shortage(self) -> str:
        return (
            f"out of memory: the buffers of a step exceed the {self.max_bytes:,} bytes that this "
            f"host has for them, or one exceeds {MAX_BUFFER_BYTES >> 30} GiB. They grow with the "
            "lengths of bags, the number of distinct IDs, and the terms of exact sums if gradients "
            "differ in magnitude by more than 2^29. If this recurs, use more hosts or more memory, "
            "or rescale extreme sample weights, labels and dense features"
        )
