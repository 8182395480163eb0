"""Delivers a host's results of training, also to the successor of a lost coordinator."""

import asyncio
import threading
from collections import deque
from concurrent.futures import Future

import msgspec

from shardembed.cluster.common.host import Host
from shardembed.cluster.common.messages import ResultHeader
from shardembed.errors import PeerError
from shardembed.transport.event_loop import start_coroutine

# A successor needs the parts of the stored head and of the next commit, and the result of `Train`.
RETAINED_RESULT_COUNT = 3
RETRY_SECONDS = 1.0


class ResultSender:
    """A result may arrive several times, so a key must occur only once in a generation."""

    def __init__(self, host: Host, host_index: int, generation_id: str, address: str) -> None:
        self._host, self._host_index = host, host_index
        self._lock = threading.Lock()
        self._destination: tuple[str, str] | None = generation_id, address
        self._results: deque[tuple[str, bytes]] = deque(maxlen=RETAINED_RESULT_COUNT)
        self._deliveries: list[Future[None]] = []

    def submit_result(self, key: str, result: object) -> None:
        with self._lock:
            self._results.append((key, msgspec.msgpack.encode(result)))
            self._start_delivery(*self._results[-1])

    def redirect_results(self, generation_id: str, address: str) -> None:
        """Send the retained and all later results to the coordinator at `address`."""
        with self._lock:
            self._set_destination(self._destination and (generation_id, address))

    def close(self) -> None:
        with self._lock:
            self._set_destination(None)

    def _set_destination(self, destination: tuple[str, str] | None) -> None:
        self._destination = destination
        for delivery in self._deliveries:
            delivery.cancel()
        for key, content in self._results:
            self._start_delivery(key, content)

    def _start_delivery(self, key: str, content: bytes) -> None:
        self._deliveries = [delivery for delivery in self._deliveries if not delivery.done()]
        if self._destination:
            generation_id, address = self._destination
            request = ResultHeader(generation_id, key, self._host_index), content
            self._deliveries.append(start_coroutine(self._deliver_result(address, request)))

    async def _deliver_result(self, address: str, request: tuple[ResultHeader, bytes]) -> None:
        control_rpc, timeout = self._host.control_rpc, self._host.timeouts.host_seconds
        while True:
            try:
                return await control_rpc.call_async(address, "result", request, None, timeout)
            except PeerError:
                await asyncio.sleep(RETRY_SECONDS)
