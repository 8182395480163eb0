"""The kernel's counters of the sending side of a TCP connection."""

import socket
import struct
from collections.abc import Iterable
from typing import NamedTuple

# Of struct tcp_info: total_retrans, bytes_acked, data_segs_out, busy_time and rwnd_limited.
TCP_INFO_FIELDS = struct.Struct("=100xI16xQ28xI8xQQ")


class SendCounters(NamedTuple):
    # The time with unacknowledged data, except while the receiving process delays it.
    busy_seconds: float
    acknowledged_bytes: int
    tcp_segment_count: int  # The kernel counts these two modulo 2**32.
    retransmission_count: int


def read_send_counters(connection: socket.socket) -> SendCounters:
    size = TCP_INFO_FIELDS.size
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, size).ljust(size, b"\0")
    retransmission_count, byte_count, tcp_segment_count, busy_microseconds, window_microseconds = (
        TCP_INFO_FIELDS.unpack(info)
    )
    return SendCounters(
        (busy_microseconds - window_microseconds) / 1e6,
        byte_count,
        tcp_segment_count,
        retransmission_count,
    )


def sum_send_counters(connections: Iterable[socket.socket]) -> SendCounters:
    return SendCounters._make(map(sum, zip(*map(read_send_counters, connections), strict=True)))
