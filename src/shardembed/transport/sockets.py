"""Addresses and the options that all TCP connections share."""

import asyncio
import contextlib
import select
import socket
from typing import Any

import psutil

from shardembed.errors import InvalidJobError

KEEPALIVE_SECONDS = 30
KEEPALIVE_COUNT = 9
MIN_PING_BYTES = 2048
MAX_PING_BYTES = 2**16


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not (port.isascii() and port.isdigit()) or int(port) > 65535:
        raise InvalidJobError(f"the address {address!r} is not HOST:PORT with a port up to 65535")
    return host.removeprefix("[").removesuffix("]"), int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def resolve_address(address: str, flags: int = 0) -> tuple[socket.AddressFamily, Any]:
    """Return the family and the socket address of `address`. IPv4 is preferred."""
    candidates = socket.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM, flags=flags)
    family, _, _, _, socket_address = min(candidates, key=lambda entry: entry[0] != socket.AF_INET)
    return family, socket_address


async def resolve_in_event_loop(address: str) -> tuple[socket.AddressFamily, Any]:
    """Like `resolve_address`, but a query to a name server does not block the event loop."""
    with contextlib.suppress(socket.gaierror):
        return resolve_address(address, socket.AI_NUMERICHOST)
    return await asyncio.to_thread(resolve_address, address)


def is_machine_name(host: str) -> bool:
    """Return whether other hosts may resolve `host` to another address than this machine does."""
    with contextlib.suppress(socket.gaierror):
        socket.getaddrinfo(host, None, flags=socket.AI_NUMERICHOST)
        return False
    return "localhost" not in host.lower()


def configure_socket(connection: socket.socket) -> None:
    """Call this before `connect`, or on a listener, whose connections inherit the options."""
    # BBR leaves the link idle between the bursts of an all-to-all. Replacing it on an established
    # connection would keep its pacing, which costs a timer interrupt per packet. Reno is always
    # available. See journal/design/mesh-transport.md.
    if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Keepalive releases the idle connections of a host that lost power.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    set_keepalive(connection)


def set_keepalive(
    connection: socket.socket, seconds: int = KEEPALIVE_SECONDS, count: int = KEEPALIVE_COUNT
) -> None:
    """Probe an idle connection every `seconds`, and fail it after `count` unanswered probes."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, count)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, seconds)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, seconds)


def build_ping_payload() -> bytes:
    """A ping fills a frame, since a wrong MTU drops only large packets."""
    mtus = [each.mtu for name, each in psutil.net_if_stats().items() if name != "lo"]
    return bytes(min(max([MIN_PING_BYTES, *mtus]), MAX_PING_BYTES))


def is_readable(connection: socket.socket, timeout: float = 0.0) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(1000 * timeout))


def interrupt_socket(connection: socket.socket) -> None:
    """Fail the calls of other threads on `connection`. Its owner still closes it."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
