"""Detects a connection whose packets are dropped without a reset, while new connections work.

A NAT or firewall entry may have expired, or one of several paths may have failed. A timeout cannot
tell that from a silent host, for which the job waits. See journal/design/failure-detection.md.
"""

import contextlib
import socket
import struct
from typing import Any, NamedTuple

TCP_ESTABLISHED, TCP_SYN_SENT = 1, 2
# Of struct tcp_info: state, retransmits, probes and bytes_acked.
TCP_INFO_FIELDS = struct.Struct("=BxBB116xQ")
# The fifth retransmission is sent after 6.2 s. A lossy link rarely drops that many in a row.
MIN_TIMEOUT_COUNT = 5


class TcpState(NamedTuple):
    is_established: bool
    timeout_count: int  # The consecutive retransmissions or probes without an acknowledgment.
    acknowledged_bytes: int


def read_tcp_state(connection: socket.socket) -> TcpState:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_FIELDS.size)
    fields = TCP_INFO_FIELDS.unpack(info.ljust(TCP_INFO_FIELDS.size, b"\0"))
    state, retransmission_count, probe_count, acknowledged_bytes = fields
    if state not in (TCP_ESTABLISHED, TCP_SYN_SENT):
        return TcpState(False, 0, acknowledged_bytes)
    return TcpState(
        state == TCP_ESTABLISHED, retransmission_count + probe_count, acknowledged_bytes
    )


class LossDetector:
    """`socket_address` is the port of the agent at the other end of `connection`."""

    def __init__(self, connection: socket.socket, socket_address: Any) -> None:
        self._connection, self._socket_address = connection, socket_address
        self._probe: socket.socket | None = None
        # The state of `connection` since which every new connection has succeeded.
        self._first_state: TcpState | None = None

    def is_lost(self) -> bool:
        """Call this about once a second while `connection` is stalled. It does not block.

        The backoff of TCP outlasts a partition, so only a later retransmission is evidence.
        """
        is_reachable = self._probe is not None and read_tcp_state(self._probe).is_established
        self.close()
        state, first = read_tcp_state(self._connection), self._first_state
        if not (is_reachable and state.timeout_count):
            first = None
        elif first is None or first.acknowledged_bytes != state.acknowledged_bytes:
            first = state
        self._first_state = first
        if first and state.timeout_count >= max(first.timeout_count + 1, MIN_TIMEOUT_COUNT):
            return True
        if state.timeout_count:
            with contextlib.suppress(OSError):  # Without a descriptor, the next call tries again.
                self._probe = socket.socket(self._connection.family)
                self._probe.setblocking(False)
                self._probe.connect_ex(self._socket_address)
        return False

    def close(self) -> None:
        if self._probe:
            self._probe.close()
        self._probe = None
