"""The values that a host's rows had before the latest step.

See journal/design/commit-on-failure.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.faults import reach_fault_point
from shardembed.jit.compilation import load_kernel
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.storage.pre_image_kernels import (
    BLOCK,
    ENTRY_BYTES,
    LOGGED_SHARD,
    PRE_IMAGE_LOG,
    restore_block,
)
from shardembed.storage.slots import SlotLayout
from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import Scope
from shardembed.system.buffer_budget import MAX_BUFFER_BYTES, PRE_IMAGE_OFFSET

NO_STEP = -1
# A step with more update tasks, of over 1,000 gradients each, cannot be undone.
MAX_BLOCK_COUNT = 2**16
NO_SLOTS = np.empty(0, np.int32)

ShardArrays = tuple[NDArray[np.float32], NDArray[np.float32]]


def load_pre_image_kernels() -> None:
    load_kernel(restore_block, 0, 0, 0)


class PreImageLog:
    """In shared memory. `shards` has the weights and the state of each held shard.

    For each step the agent calls `prepare_step`, then a worker calls `begin_step`, and then the
    update tasks save their rows.
    """

    def __init__(
        self, scope: Scope, shards: Sequence[ShardArrays], slots: SlotLayout | None
    ) -> None:
        arena = self._arena = scope.arena
        self._filled_flags = scope.create_zeros(np.uint8, slots.local_slot_count if slots else 0)
        self._filled_slots = NO_SLOTS
        table = scope.create_zeros(LOGGED_SHARD, len(shards))
        table["weights"] = [arena.get_offset(weights) for weights, _ in shards]
        table["weight_width"] = [weights.shape[1] for weights, _ in shards]
        table["state"] = [arena.get_offset(state) for _, state in shards]
        table["state_width"] = [state.shape[1] for _, state in shards]
        for index, start in slots.local_starts.items() if slots else ():
            table["filled_flags"][index] = arena.get_offset(self._filled_flags) + start
        widths = np.array(
            [table["weight_width"], table["state_width"] * (table["state_width"] > 1)]
        )
        self._row_bytes = ENTRY_BYTES + CACHE_LINE_BYTES * -(-widths // LANE_COUNT).sum(axis=0)
        row_counts = np.array([len(weights) for weights, _ in shards], np.int64)
        block_capacity = min(int(row_counts.sum()), MAX_BLOCK_COUNT)
        self._blocks = scope.create_zeros(BLOCK, block_capacity)
        # The rows are resident only as far as steps have used them.
        byte_count = int(self._row_bytes @ row_counts) + block_capacity * CACHE_LINE_BYTES
        self._start, self._reserved_bytes = arena.reserve(byte_count), byte_count
        scope.add_blocks([self._start])
        arena.budget.clear_size(PRE_IMAGE_OFFSET)  # The previous log's pages have been released.
        # A step that needs more saves no row. The other is the most that a step has requested.
        self._max_bytes, self._requested_bytes = MAX_BUFFER_BYTES, 0
        self._is_next_step_enabled = scope.create_zeros(np.int64, 1)
        self._header = header = scope.create_zeros(PRE_IMAGE_LOG, 1)
        header["shards"], header["blocks"] = arena.get_offset(table), arena.get_offset(self._blocks)
        header["block_capacity"], header["step"] = block_capacity, NO_STEP
        header["stop_offset"] = self._start + byte_count
        self.offset: ArenaOffset = arena.get_offset(header)

    def prepare_step(
        self, is_enabled: bool, row_counts: NDArray[np.int64], filled_slots: NDArray[np.int32]
    ) -> None:
        """`row_counts` has the rows that the step updates in each shard. No update is running.

        Raise WorkerError if they exceed the host's budget. The earlier steps can then be committed.
        """
        byte_count = self.estimate_bytes(row_counts, filled_slots)
        is_enabled = is_enabled and byte_count <= self._max_bytes
        self._is_next_step_enabled[0] = is_enabled
        if not is_enabled:
            return
        self._requested_bytes = max(self._requested_bytes, byte_count)
        self._arena.budget.increase_size(PRE_IMAGE_OFFSET, byte_count)
        self._arena.populate_pages(self._start, byte_count)
        self._filled_flags[self._filled_slots] = 0
        self._filled_slots = filled_slots.copy()
        self._filled_flags[filled_slots] = 1

    def reduce_limit(self) -> None:
        """Leave more of an exceeded budget to the buffers without which no step can run."""
        if self._requested_bytes:
            self._max_bytes, self._requested_bytes = self._requested_bytes // 2, 0

    def estimate_bytes(self, row_counts: NDArray[np.int64], filled_slots: NDArray[np.int32]) -> int:
        """Return the size of the rows that a step would save."""
        saved_fraction = 1 - len(filled_slots) / max(1, row_counts.sum())
        return int(saved_fraction * (self._row_bytes @ row_counts))

    def begin_step(self, step: int) -> None:
        """Discard the rows of the previous step, which all hosts have finished."""
        header = self._header
        self._blocks["row_count"][: header["block_count"][0]] = 0
        header["block_count"], header["free_offset"] = 0, self._start
        header["is_enabled"] = self._is_next_step_enabled
        header["step"] = step

    def can_undo_step(self, step: int) -> bool:
        """Return whether `undo_step(step)` gives each row the value that it had before `step`."""
        header = self._header[0]
        return bool(header["step"] < step or (header["step"] == step and header["is_enabled"]))

    def undo_step(self, step: int) -> None:
        """Undo those updates of `step` that have begun. No worker may be running."""
        assert self.can_undo_step(step)
        header = self._header[0]
        for block_index in range(header["block_count"] if header["step"] == step else 0):
            reach_fault_point("undo.block", step=step)
            restore_block(self._arena.address, self.offset, block_index)
        self.clear_steps()

    def clear_steps(self) -> None:
        """Record that no update has begun since the rows were loaded or undone."""
        self._header["step"] = NO_STEP
        if self._arena.budget.get_size(PRE_IMAGE_OFFSET) > self._max_bytes:
            self._arena.release_range(self._start, self._reserved_bytes)
            self._arena.budget.clear_size(PRE_IMAGE_OFFSET)
