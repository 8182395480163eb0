"""The performance settings of a mesh. journal/design/mesh-transport.md measures each default."""

import contextlib
import dataclasses
import functools
import socket
import sys
from pathlib import Path

# The offset of tcpi_min_rtt, in microseconds, in the kernel's struct tcp_info.
MIN_ROUND_TRIP_OFFSET = 148
# The send buffer does not limit a connection that is slower than this (25 Gbit/s).
MAX_BYTES_PER_MICROSECOND = 3125
MAX_REQUEST_BYTES_PER_MICROSECOND = 1000  # One thread's calls are not faster.
TCP_NOTSENT_LOWAT = 25  # The socket module of conda-forge's Python lacks it.
QUEUED_BYTES = 3 * 2**18
HOSTS_PER_WINDOW_DIVISOR, MAX_WINDOW_DIVISOR = 16, 4
MAX_CONNECTION_COUNT = 16  # Between two hosts.
SEND_BUFFER_LIMIT_PATH = Path("/proc/sys/net/core/wmem_max")


@dataclasses.dataclass(frozen=True)
class MeshTuning:
    # TCP_NOTSENT_LOWAT: the bytes in a socket that TCP has not sent and that nothing can overtake.
    unsent_bytes: int = 2**19
    # The unacknowledged bytes of a connection, in addition to its bandwidth-delay product. Equal
    # limits keep the link's queue short and give each peer an equal share. None is no limit.
    queued_bytes: int | None = QUEUED_BYTES
    # The bytes of background frames that one of few hosts may have on all its connections together.
    background_bytes: int = 2**22
    # A smaller frame is never held, since its acknowledgment would cost about as much as the frame.
    # It must be positive, and equal on all hosts.
    min_background_bytes: int = 2**15
    # TCP_CONGESTION. Only benchmarks/micro/all_to_all.py sets it, to compare algorithms. None keeps
    # the choice of `configure_socket`.
    congestion_control: str | None = None
    # The connections to each peer that this host dials. None is `count_connections`.
    connection_count: int | None = None

    def get_window_bytes(self, host_count: int) -> int:
        """Return the limit on the background frames of one of `host_count` hosts.

        Those of all peers can queue at one slow receiver. See journal/design/lookahead.md.
        """
        divisor = min(max(host_count // HOSTS_PER_WINDOW_DIVISOR, 1), MAX_WINDOW_DIVISOR)
        return -(-self.background_bytes // divisor)


def count_connections(worker_count: int, peer_count: int) -> int:
    """Return how many connections per peer let the workers make their socket calls concurrently.

    A call locks its socket in both directions. On many hosts, two calls rarely have the same peer.
    """
    return min(max(4 * (worker_count - 1) // max(peer_count, 1), 1), MAX_CONNECTION_COUNT)


def tune_connection(connection: socket.socket, tuning: MeshTuning) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, tuning.unsent_bytes)
    if algorithm := tuning.congestion_control:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
    if tuning.queued_bytes is not None:
        limit_send_buffer(connection, tuning.queued_bytes)


@functools.cache
def read_send_buffer_limit() -> int:
    return int(SEND_BUFFER_LIMIT_PATH.read_text())


def limit_send_buffer(connection: socket.socket, queued_bytes: int = QUEUED_BYTES) -> None:
    """Allow `queued_bytes` more than the bandwidth-delay product of an established connection.

    The round trips of a new connection may all have waited in a queue. A later call corrects that.
    """
    delay_bytes = read_round_trip_microseconds(connection) * MAX_BYTES_PER_MICROSECOND
    set_send_buffer(connection, queued_bytes + delay_bytes)


def limit_request_buffer(connection: socket.socket) -> None:
    """Like `limit_send_buffer`, but equal for all nearby peers, which then get equal rates."""
    delay_bytes = read_round_trip_microseconds(connection) * MAX_REQUEST_BYTES_PER_MICROSECOND
    set_send_buffer(connection, max(QUEUED_BYTES, delay_bytes))


def read_round_trip_microseconds(connection: socket.socket) -> int:
    """Return the lowest recent one."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, MIN_ROUND_TRIP_OFFSET + 4)
    return int.from_bytes(info[MIN_ROUND_TRIP_OFFSET:], sys.byteorder)


def set_send_buffer(connection: socket.socket, buffer_bytes: int) -> None:
    # The kernel doubles SO_SNDBUF, after truncating it to wmem_max. A truncated size could limit
    # the throughput, so automatic sizing then remains in effect.
    with contextlib.suppress(FileNotFoundError):  # Some kernels hide the file in a namespace.
        if buffer_bytes // 2 <= read_send_buffer_limit():
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, buffer_bytes // 2)
