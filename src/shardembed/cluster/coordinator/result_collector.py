"""Collects the results that the hosts of one generation send to the coordinator."""

import threading
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import msgspec

from shardembed.errors import AbortedError


class ResultCollector:
    def __init__(self, host_count: int) -> None:
        self._host_count = host_count
        self._condition = threading.Condition()
        self._results: defaultdict[str, dict[int, bytes]] = defaultdict(dict)
        self.aborted = threading.Event()

    def put_result(self, key: str, host_index: int, encoded_result: bytes) -> None:
        with self._condition:
            self._results[key][host_index] = encoded_result
            if self.is_complete(key):
                self._condition.notify_all()

    def is_complete(self, key: str) -> bool:
        return len(self._results.get(key, ())) == self._host_count

    def get_missing_hosts(self) -> list[int]:
        """Return the hosts that have not sent a result which more than half of the hosts have."""
        with self._condition:
            return [
                host_index
                for results in self._results.values()
                if 2 * len(results) > self._host_count
                for host_index in range(self._host_count)
                if host_index not in results
            ]

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        with self._condition:
            self._condition.wait_for(lambda: self.aborted.is_set() or predicate())
        if self.aborted.is_set():
            raise AbortedError("the generation has ended")

    def gather_results(self, key: str, result_type: Any) -> list[Any]:
        """Wait for the result of every host, and return them in the order of the host indices."""
        self.wait_until(lambda: self.is_complete(key))
        with self._condition:
            results = self._results.pop(key)
        decoder = msgspec.msgpack.Decoder(result_type)
        return [decoder.decode(results[index]) for index in range(self._host_count)]

    def abort(self) -> None:
        with self._condition:
            self.aborted.set()
            self._condition.notify_all()
