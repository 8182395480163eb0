"""Tells a stalled agent from one that has exited: the kernel accepts connections for the first."""

import socket
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import Future

from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.handshake import MAGIC
from shardembed.transport.sockets import resolve_in_event_loop
from shardembed.transport.streams import Stream

# `stop` waits this long for agents that are not registered, if their machine does not answer.
SILENT_AGENT_SECONDS = 30.0
MAX_CONCURRENT_PROBE_COUNT = 128
GREETING_TIMEOUT_SECONDS = 0.5


async def is_other_protocol(stream: Stream) -> bool:
    """Return whether the server's first bytes are not those of an agent. A paused one is silent."""
    reply, expected = bytearray(len(MAGIC)), MAGIC.partition(b"/")[0]  # Of any version.
    stream.set_timeout(GREETING_TIMEOUT_SECONDS)
    try:
        await stream.send_buffers([MAGIC])  # Most protocols reply to an invalid line.
        byte_count = min(await stream.receive_into(memoryview(reply)), len(expected))
    except OSError:
        return False
    finally:
        stream.unregister()
    return reply[:byte_count] != expected[:byte_count]


async def is_port_open(address: str, timeout: float, checks_protocol: bool = False) -> bool | None:
    """Return None if the machine neither accepts nor refuses a connection.

    With `checks_protocol`, the port of a program that answers in another protocol counts as closed.
    """
    try:
        family, socket_address = await resolve_in_event_loop(address)
        with socket.socket(family) as connection:
            stream = Stream(connection)
            stream.set_mode(is_blocking=False, timeout=timeout)
            await stream.connect(socket_address)
            return not (checks_protocol and await is_other_protocol(stream))
    except ConnectionRefusedError:
        return False
    except OSError:
        return None


def probe_ports(addresses: Sequence[str], timeout: float) -> Iterator[bool | None]:
    """Yield `is_port_open` of each address. A caller that stops early saves the other probes."""
    for start in range(0, len(addresses), MAX_CONCURRENT_PROBE_COUNT):
        batch = addresses[start : start + MAX_CONCURRENT_PROBE_COUNT]
        tasks = [
            start_coroutine(is_port_open(each, timeout, checks_protocol=True)) for each in batch
        ]
        yield from (task.result() for task in tasks)


def combine_member_ports(results: Collection[bool | None]) -> bool | None:
    """Return whether the members may run a step, which needs all, or None if none answers."""
    return False if False in results else any(results) or None


class PortProbes:
    """Repeats `is_port_open` in the background, every `timeout` seconds while it is advanced."""

    def __init__(self, address: str, timeout: float) -> None:
        self._address, self._timeout = address, timeout
        self._task: Future[bool | None] | None = None
        self._start_time = 0.0
        self.result: bool | None = None

    def advance(self, now: float) -> None:
        if self._task and self._task.done():
            self.result = self._task.result()
        if self._task is None or (self._task.done() and now - self._start_time > self._timeout):
            self._task = start_coroutine(is_port_open(self._address, self._timeout))
            self._start_time = now
