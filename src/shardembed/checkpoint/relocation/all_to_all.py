"""An all-to-all among the agents of a generation, before their workers are connected."""

import threading
from collections.abc import Sequence

from msgspec import Struct

from shardembed.checkpoint.files import Bytes
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.checkpoint.redundancy.remote import WRITE_TIMEOUT_SECONDS
from shardembed.errors import PeerError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads
from shardembed.transport.methods import call_bulk_method, register_bulk_method
from shardembed.transport.server import Server

MESSAGE_METHOD = "checkpoint.message"
THREAD_COUNT = 8


class MessageHeader(Struct, frozen=True):
    generation: int
    name: str
    source_index: int


class AllToAll:
    def __init__(self, server: Server, locations: Locations) -> None:
        self._locations = locations
        self._lock = threading.Lock()
        self._generation = -1
        self._messages: dict[str, dict[int, Bytes]] = {}
        self._cancellation = Cancellation()
        register_bulk_method(server, MESSAGE_METHOD, MessageHeader, self._handle_message)

    def set_generation(self, generation: int) -> None:
        """Accept the messages of `generation` only."""
        with self._lock:
            self._generation, self._messages = generation, {}

    def exchange_messages(
        self,
        header: MessageHeader,
        addresses: Sequence[str],
        messages: Sequence[Bytes],
        cancellation: Cancellation,
    ) -> list[Bytes]:
        """Send `messages[i]` to `addresses[i]`, and return the message from each address."""

        def send_message(distance: int) -> None:
            index = (header.source_index + distance) % len(addresses)
            request = (addresses[index], MESSAGE_METHOD, header, messages[index])
            # The probes of a large cluster omit most pairs, and a link can break after them.
            client = self._locations.find_route(addresses[index]).client
            call_bulk_method(client, *request, None, WRITE_TIMEOUT_SECONDS)

        self._cancellation = cancellation
        received = self._store_message(header, messages[header.source_index])
        map_in_threads(send_message, range(1, len(addresses)), THREAD_COUNT, cancellation)
        cancellation.wait_until(lambda: len(received) == len(addresses))
        return [received.pop(index) for index in range(len(addresses))]

    def _store_message(self, header: MessageHeader, content: Bytes) -> dict[int, Bytes]:
        with self._lock:
            if header.generation != self._generation:
                raise PeerError(f"{header} is not of the generation {self._generation}")
            received = self._messages.setdefault(header.name, {})
            received[header.source_index] = content
        self._cancellation.notify()
        return received

    def _handle_message(self, header: MessageHeader, payload: memoryview) -> tuple[None, Bytes]:
        self._store_message(header, bytes(payload))
        return None, b""
