"""The kernel's counters of the sending side of a TCP connection."""

import socket
import struct
from typing import NamedTuple

# tcpi_bytes_acked, tcpi_busy_time and tcpi_rwnd_limited of struct tcp_info, since Linux 4.10.
TCP_INFO_FIELDS = struct.Struct("=120xQ40xQQ")


class SendCounters(NamedTuple):
    # The time with unacknowledged data, except while the receiving process delays it.
    busy_seconds: float
    acknowledged_bytes: int


def read_send_counters(connection: socket.socket) -> SendCounters:
    size = TCP_INFO_FIELDS.size
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, size).ljust(size, b"\0")
    byte_count, busy_microseconds, window_microseconds = TCP_INFO_FIELDS.unpack(info)
    return SendCounters((busy_microseconds - window_microseconds) / 1e6, byte_count)
