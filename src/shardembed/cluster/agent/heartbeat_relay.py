"""The inner node of the heartbeat tree. See journal/design/coordination.md."""

import threading

import msgspec

from shardembed.cluster.common.clock import ProcessClock
from shardembed.cluster.common.messages import AgedHeartbeat, Heartbeat, HeartbeatResponse
from shardembed.errors import PeerError
from shardembed.faults import reach_fault_point


class HeartbeatRelay:
    """Buffers other agents' heartbeats, and answers with this agent's latest response.

    An agent whose relay fails or raises sends the same heartbeat to the coordinator.
    """

    def __init__(self, clock: ProcessClock) -> None:
        self._clock = clock
        self._lock = threading.Lock()
        self._heartbeats: dict[str, tuple[Heartbeat, float]] = {}
        # The ID of the coordinator, its response, and the time at which that expires.
        self._cache: tuple[str, HeartbeatResponse, float] | None = None

    def handle_heartbeat(self, coordinator_id: str, heartbeat: Heartbeat) -> HeartbeatResponse:
        reach_fault_point("cluster.relay")
        cache, now = self._cache, self._clock.get_time()
        if cache is None or cache[0] != coordinator_id or now > cache[2]:
            raise PeerError(f"the relay has no recent response of the coordinator {coordinator_id}")
        with self._lock:
            self._heartbeats[heartbeat.member.agent_id] = heartbeat, now
        return cache[1]

    def take_heartbeats(self) -> list[AgedHeartbeat]:
        with self._lock:
            entries, self._heartbeats = self._heartbeats.values(), {}
        now = self._clock.get_time()
        return [AgedHeartbeat(heartbeat, now - receive_time) for heartbeat, receive_time in entries]

    def set_response(self, coordinator_id: str, response: HeartbeatResponse, ttl: float) -> None:
        # The coordinator waits until each agent has fetched an outcome from it.
        expiry_time = -1.0 if response.outcome else self._clock.get_time() + ttl
        self._cache = coordinator_id, msgspec.structs.replace(response, recipient=None), expiry_time
