"""The inner node and the leaf of the heartbeat tree. See journal/design/coordination.md."""

import threading
from collections.abc import Callable

import msgspec

from shardembed.cluster.common.clock import ProcessClock
from shardembed.cluster.common.messages import AgedHeartbeat, Heartbeat, HeartbeatResponse
from shardembed.errors import PeerError
from shardembed.faults import reach_fault_point


class LateCoordinatorError(PeerError):
    """The relay has buffered the heartbeat, and the coordinator has received its last call."""


class HeartbeatRelay:
    """Buffers other agents' heartbeats, and answers with this agent's latest response.

    `is_coordinator_late` returns whether the link to the coordinator works without a reply.
    """

    def __init__(
        self, clock: ProcessClock, is_coordinator_late: Callable[[], bool] = lambda: False
    ) -> None:
        self._clock = clock
        self._is_coordinator_late = is_coordinator_late
        self._lock = threading.Lock()
        self._heartbeats: dict[str, tuple[Heartbeat, float]] = {}
        # The ID of the coordinator, its response, and the time at which that expires.
        self._cache: tuple[str, HeartbeatResponse, float] | None = None

    def handle_heartbeat(self, coordinator_id: str, heartbeat: Heartbeat) -> HeartbeatResponse:
        reach_fault_point("cluster.relay")
        cache, now = self._cache, self._clock.get_time()
        if (
            cache is None
            or cache[0] != coordinator_id
            or cache[1].outcome  # The coordinator waits until each agent has fetched it.
            or (now > cache[2] and not self._is_coordinator_late())
        ):
            raise PeerError(f"the relay has no recent response of the coordinator {coordinator_id}")
        with self._lock:
            self._heartbeats[heartbeat.member.agent_id] = heartbeat, now
        if now > cache[2]:
            raise LateCoordinatorError(f"the coordinator {coordinator_id} has not answered in time")
        return cache[1]

    def take_heartbeats(self) -> list[AgedHeartbeat]:
        with self._lock:
            entries, self._heartbeats = self._heartbeats.values(), {}
        now = self._clock.get_time()
        return [AgedHeartbeat(heartbeat, now - receive_time) for heartbeat, receive_time in entries]

    def set_response(self, coordinator_id: str, response: HeartbeatResponse, ttl: float) -> None:
        expiry_time = self._clock.get_time() + ttl
        self._cache = coordinator_id, msgspec.structs.replace(response, recipient=None), expiry_time


class HeartbeatSender:
    """Bypasses a relay that fails, unless the coordinator is only late.

    Otherwise one delay would multiply its calls, and their timeouts would keep it overloaded.
    """

    def __init__(self) -> None:
        self._has_direct_response = False  # To the previous heartbeat.

    def send_heartbeat(
        self,
        call_relay: Callable[[], HeartbeatResponse] | None,
        call_coordinator: Callable[[], HeartbeatResponse],
    ) -> HeartbeatResponse:
        may_bypass, self._has_direct_response = self._has_direct_response, False
        if call_relay:
            try:
                return call_relay()
            except PeerError as error:
                if isinstance(error, LateCoordinatorError) and not may_bypass:
                    raise
        response = call_coordinator()
        self._has_direct_response = True
        return response
