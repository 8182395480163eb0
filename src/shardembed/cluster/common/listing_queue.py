"""The coordinator's work queue of file groups that the hosts describe for the listing."""

import threading
from collections.abc import Iterable, Mapping

from msgspec import Struct

# These bound the size of one call, whatever the number of files.
MAX_REQUESTED_GROUP_COUNT = 2048
MAX_RETURNED_GROUP_COUNT = 64


class GroupRequest(Struct, frozen=True):
    # The first groups that the host has no result for.
    missing_keys: list[str]
    is_idle: bool
    # The encoded files of the groups that the host has described since its last answered request.
    results: dict[str, bytes] = {}
    # A group with an invalid file. Every host then opens it, and reports the error itself.
    invalid_key: str | None = None


class GroupReply(Struct, frozen=True):
    results: dict[str, bytes] = {}
    assigned_key: str | None = None


class ListingQueue:
    """Results are deterministic, so a group that is assigned twice only costs time."""

    def __init__(self, keys: Iterable[str], results: Mapping[str, bytes], timeout: float) -> None:
        self._keys = set(keys)
        self._results = dict(results)
        self._timeout = timeout
        # By key: the time at which the group is assigned again, and the number of assignments.
        self._assignments: dict[str, tuple[float, int]] = {}
        self._lock = threading.Lock()

    def add_results(self, results: Mapping[str, bytes]) -> None:
        with self._lock:
            self._results.update(item for item in results.items() if item[0] in self._keys)

    def handle_request(self, request: GroupRequest, now: float) -> GroupReply:
        self.add_results(request.results)
        with self._lock:
            if request.invalid_key:
                self._keys.discard(request.invalid_key)
            finished = [key for key in request.missing_keys if key in self._results]
            results = {key: self._results[key] for key in finished[:MAX_RETURNED_GROUP_COUNT]}
            unfinished = (key for key in request.missing_keys if key not in self._results)
            return GroupReply(
                results, self._assign_group(unfinished, now) if request.is_idle else None
            )

    def _assign_group(self, keys: Iterable[str], now: float) -> str | None:
        for key in keys:
            if key not in self._keys:  # The host has other files, or its own copy of them.
                return key
            expiry_time, count = self._assignments.get(key, (now, 0))
            if now >= expiry_time:
                # The timeout doubles, since the group may be large rather than its host lost.
                self._assignments[key] = (now + self._timeout * 2**count, count + 1)
                return key
        return None
