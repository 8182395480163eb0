"""Counts the samples in an agent's memory. See journal/design/memory-budget.md."""

import threading
from collections.abc import Hashable

from shardembed.system.arrow_memory import release_arrow_memory
from shardembed.system.buffer_budget import INPUT_OFFSET, BufferBudget

ALLOCATOR_FACTOR = 1.2  # Arrow's allocator rounds sizes up.
# It also keeps freed pages, which therefore count until they exceed this size and are released.
MAX_RETAINED_BYTES = 2**25


class InputMemory:
    """Draws from `budget` what exceeds `planned_bytes`. Its methods are thread-safe."""

    def __init__(self, budget: BufferBudget, planned_bytes: int) -> None:
        self._budget, self._planned_bytes = budget, planned_bytes
        self._sizes: dict[Hashable, int] = {}
        self._lock = threading.Lock()

    def set_size(self, holder: Hashable, byte_count: int) -> None:
        """Raise WorkerError if `holder` grows to `byte_count` bytes, and the budget lacks them."""
        with self._lock:
            previous_bytes = self._sizes.get(holder, 0)
            total_bytes = sum(self._sizes.values()) - previous_bytes + byte_count
            excess_bytes = int(ALLOCATOR_FACTOR * max(0, total_bytes - self._planned_bytes))
            retained_bytes = self._budget.get_size(INPUT_OFFSET) - excess_bytes
            if byte_count > previous_bytes:
                self._budget.increase_size(INPUT_OFFSET, excess_bytes)
            elif retained_bytes > (MAX_RETAINED_BYTES if total_bytes else 0):
                release_arrow_memory()
                self._budget.decrease_size(INPUT_OFFSET, excess_bytes)
            self._sizes[holder] = byte_count
            if not byte_count:
                del self._sizes[holder]
