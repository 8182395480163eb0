"""The owner side of row relocation: where rows go, and when they all return for a commit."""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.owner import check_message, check_messages
from shardembed.exchange.relocation import location_kernels
from shardembed.exchange.relocation.location_kernels import (
    AT_OWNER,
    ORDER_KIND_COUNT,
    USED_ROW_COLUMN_COUNT,
)
from shardembed.exchange.routing import Routing
from shardembed.jit.records import define_record
from shardembed.system.arena import Scope

# Relocated rows return at this multiple of a step's queries, which adds about a quarter to its
# traffic.
RETURN_RATE = 0.35
# Faster if needed, so that a requested commit is not delayed by more steps than this.
MAX_DRAIN_STEP_COUNT = 200
# A stop returns a step's queries or this many relocated rows per step. All at once would need
# message buffers of three times the size of the relocation pool.
MIN_STOP_RETURN_COUNT = 2**15

# In shared memory, since any worker may plan a step.
DRAIN_STATE = define_record(
    "is_commit_requested", "is_stop_requested", "is_for_deadline", "step_count", "is_last_return"
)


class RowLocationTable:
    """A commit reads only owner shards, so every relocated row returns before a snapshot.

    Steps are planned in order, several steps before they run.
    """

    def __init__(self, routing: Routing, scope: Scope) -> None:
        self._host_count, quota = routing.host_count, routing.pool_quota
        self._location_arrays = location_kernels.LocationArrays(
            owner=routing.host_index,
            slot_bits=routing.pool_slot_bits,
            entries=scope.create_array(np.int32, int(routing.entry_starts[-1]), 2),
            slot_entries=scope.create_array(np.int32, self._host_count, quota),
            free_slots=scope.create_array(np.int32, self._host_count, quota),
            free_counts=scope.copy_array(np.full(self._host_count, quota)),
            counters=scope.copy_array(np.array([1, 0, 0])),
        )
        self._location_arrays.entries[:] = (AT_OWNER, 0)
        self._location_arrays.slot_entries.fill(-1)
        self._location_arrays.free_slots[:] = np.arange(quota)[::-1]
        self._min_stop_return_count = MIN_STOP_RETURN_COUNT
        self._drain = scope.create_zeros(DRAIN_STATE, 1)

    @property
    def is_last_return(self) -> bool:
        """Whether all remaining relocated rows return in the latest planned step."""
        return bool(self._drain[0]["is_last_return"])

    @property
    def relocated_row_count(self) -> int:
        """The rows of this owner that other hosts hold after the latest planned step."""
        return self._location_arrays.free_slots.size - int(self._location_arrays.free_counts.sum())

    def set_requests(self, is_commit_requested: bool, is_stop_requested: bool) -> None:
        """Record what all hosts have agreed on, for the steps that are not planned yet."""
        self._drain["is_commit_requested"] = is_commit_requested
        self._drain["is_stop_requested"] = is_stop_requested

    def plan_step(
        self,
        offsets: NDArray[np.int64],
        lengths: NDArray[np.int64],
        deadline_step_count: int,
        scope: Scope,
    ) -> tuple[NDArray[np.int32], NDArray[np.int64]]:
        """Answer each host's queries. Return the messages and their boundaries.

        A scheduled snapshot follows after `deadline_step_count` steps, this one included.
        """
        check_messages(lengths % 4 != 0, "row queries")
        request_starts = np.concatenate([[0], np.cumsum(lengths // 4)])
        request_count = int(request_starts[-1])
        is_draining, return_count = self._choose_returns(request_count, deadline_step_count)
        self._drain["is_last_return"] = 0 < return_count == self.relocated_row_count
        with scope.create_child() as temporary:
            capacity = request_count + return_count
            used_rows = temporary.create_array(np.int32, capacity, USED_ROW_COLUMN_COUNT)
            request_rows = temporary.create_array(np.int32, request_count)
            count = location_kernels.list_used_rows(
                scope.arena.address,
                self._location_arrays,
                offsets,
                request_starts,
                used_rows,
                request_rows,
            )
            check_message(~count, self._host_count, "row queries")
            count = location_kernels.decide_moves(
                self._location_arrays,
                used_rows,
                count,
                is_draining,
                return_count,
                self.is_last_return,
            )
            header_count = ORDER_KIND_COUNT * self._host_count**2
            messages = scope.create_array(np.int32, header_count + 2 * count + request_count)
            bounds = location_kernels.write_location_messages(
                self._location_arrays, used_rows[:count], request_starts, request_rows, messages
            )
        return messages, bounds

    def _choose_returns(self, request_count: int, deadline_step_count: int) -> tuple[bool, int]:
        """Return whether rows must stay at the owner, and how many return in this step."""
        relocated_row_count, rate = self.relocated_row_count, math.ceil(RETURN_RATE * request_count)
        drain = self._drain[0]
        drain["is_for_deadline"] |= relocated_row_count >= rate * (deadline_step_count - 1)
        if not (drain["is_for_deadline"] or drain["is_commit_requested"]):
            drain["step_count"] = 0
            return False, 0
        drain["is_for_deadline"] &= deadline_step_count > 1
        step_count = min(deadline_step_count, MAX_DRAIN_STEP_COUNT - int(drain["step_count"]))
        if drain["is_stop_requested"]:
            rate = max(request_count, self._min_stop_return_count)
        drain["step_count"] += 1
        return True, min(
            relocated_row_count, max(rate, -(-relocated_row_count // max(step_count, 1)))
        )
