"""The coordinator's work queue of file groups that the hosts describe for the listing."""

import statistics
import threading
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from msgspec import Struct

# These bound the size of one call, whatever the number of files.
MAX_REQUESTED_GROUP_COUNT = 2048
MAX_RETURNED_GROUP_COUNT = 64
# A group that advances is assigned again after this many times the duration of the latest ones.
SLOW_GROUP_FACTOR = 3
COMPARED_GROUP_COUNT = 32


class GroupRequest(Struct, frozen=True):
    # The first groups that the host has no result for.
    missing_keys: list[str]
    is_idle: bool
    # The encoded files of the groups that the host has described since its last answered request.
    results: dict[str, bytes] = {}
    # A group with an invalid file. Every host then opens it, and reports the error itself.
    invalid_key: str | None = None
    # The groups of which the host has read something since its last request.
    active_keys: list[str] = []
    # All groups that it is describing, none of which it may get again.
    running_keys: list[str] = []


class GroupReply(Struct, frozen=True):
    results: dict[str, bytes] = {}
    assigned_key: str | None = None


@dataclass
class Assignment:
    start_time: float
    progress_time: float
    count: int = 1  # Of the hosts that have been given the group.


class ListingQueue:
    """Results are deterministic, so a group that is assigned twice only costs time."""

    def __init__(
        self, byte_counts: Mapping[str, int], results: Mapping[str, bytes], timeout: float
    ) -> None:
        """`byte_counts` has the size of each group, by key."""
        self._byte_counts = dict(byte_counts)
        self._results = dict(results)
        self._timeout = timeout
        self._assignments: dict[str, Assignment] = {}  # Of the unfinished groups.
        # The seconds and the bytes of each finished assignment.
        self._durations: list[tuple[float, int]] = []
        self._lock = threading.Lock()

    def add_results(self, results: Mapping[str, bytes]) -> None:
        with self._lock:
            self._results.update(item for item in results.items() if item[0] in self._byte_counts)

    def handle_request(self, request: GroupRequest, now: float) -> GroupReply:
        self.add_results(request.results)
        with self._lock:
            self._update_assignments(request, now)
            finished = [key for key in request.missing_keys if key in self._results]
            results = {key: self._results[key] for key in finished[:MAX_RETURNED_GROUP_COUNT]}
            unfinished = (
                key
                for key in request.missing_keys
                if key not in self._results and key not in request.running_keys
            )
            return GroupReply(
                results, self._assign_group(unfinished, now) if request.is_idle else None
            )

    def _update_assignments(self, request: GroupRequest, now: float) -> None:
        if request.invalid_key:
            self._byte_counts.pop(request.invalid_key, None)
        for key in request.results:
            if (assignment := self._assignments.pop(key, None)) and key in self._byte_counts:
                self._durations.append((now - assignment.start_time, self._byte_counts[key]))
        for key in request.active_keys:
            if key in self._byte_counts and key not in self._results:
                # An earlier coordinator may have assigned it.
                self._assignments.setdefault(key, Assignment(now, now)).progress_time = now

    def _assign_group(self, keys: Iterable[str], now: float) -> str | None:
        assigned_keys = []
        for key in keys:
            if key not in self._byte_counts:  # The host has other files, or its own copy of them.
                return key
            if key not in self._assignments:
                self._assignments[key] = Assignment(now, now)
                return key
            if self._is_stalled(self._assignments[key], now):
                return self._reassign_group(key, now)
            assigned_keys.append(key)
        slow_key = next((key for key in assigned_keys if self._is_slow(key, now)), None)
        return self._reassign_group(slow_key, now) if slow_key else None

    def _reassign_group(self, key: str, now: float) -> str:
        self._assignments[key] = Assignment(now, now, self._assignments[key].count + 1)
        return key

    def _is_stalled(self, assignment: Assignment, now: float) -> bool:
        """The timeout doubles, since the storage may be slow rather than the host lost."""
        return now >= assignment.progress_time + self._timeout * 2.0 ** (assignment.count - 1)

    def _is_slow(self, key: str, now: float) -> bool:
        """The first groups to finish have had the storage to themselves, so most must have."""
        assignment = self._assignments[key]
        seconds = (now - assignment.start_time) / 2.0 ** (assignment.count - 1)
        if seconds < self._timeout or len(self._durations) <= len(self._assignments):
            return False
        expected_seconds = statistics.median(
            duration * max(1, self._byte_counts[key] / max(byte_count, 1))
            for duration, byte_count in self._durations[-COMPARED_GROUP_COUNT:]
        )
        return seconds > SLOW_GROUP_FACTOR * expected_seconds
