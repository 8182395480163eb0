"""Collects the results that the hosts of one generation send to the coordinator."""

import threading
from collections import defaultdict
from typing import Any

import msgspec

from shardembed.system.cancellation import Cancellation


class ResultCollector:
    def __init__(self, host_count: int, cancellation: Cancellation) -> None:
        """`cancellation` is notified when a key has the results of all hosts."""
        self._host_count = host_count
        self._cancellation = cancellation
        self._lock = threading.Lock()
        self._results: defaultdict[str, dict[int, bytes]] = defaultdict(dict)

    def put_result(self, key: str, host_index: int, encoded_result: bytes) -> None:
        with self._lock:
            self._results[key][host_index] = encoded_result
            is_complete = self.is_complete(key)
        if is_complete:
            self._cancellation.notify()

    def is_complete(self, key: str) -> bool:
        return len(self._results.get(key, ())) == self._host_count

    def get_missing_hosts(self) -> list[int]:
        """Return the hosts that have not sent a result which more than half of the hosts have."""
        with self._lock:
            return [
                host_index
                for results in self._results.values()
                if 2 * len(results) > self._host_count
                for host_index in range(self._host_count)
                if host_index not in results
            ]

    def gather_results(self, key: str, result_type: Any) -> list[Any]:
        """Wait for the result of every host, and return them in the order of the host indices."""
        self._cancellation.wait_until(lambda: self.is_complete(key))
        with self._lock:
            results = self._results.pop(key)
        decoder = msgspec.msgpack.Decoder(result_type)
        return [decoder.decode(results[index]) for index in range(self._host_count)]
