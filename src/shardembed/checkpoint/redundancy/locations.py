"""The stores that one agent can reach, and the placement of a file's pieces on them."""

import contextlib
import copy
import math
import socket
import time
from collections.abc import Collection, Iterator
from typing import NamedTuple

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.files import FileStore, ManagedFileStore
from shardembed.checkpoint.format.records import SHARED_ADDRESS
from shardembed.checkpoint.redundancy.remote import (
    READ_TIMEOUT_SECONDS,
    FileRequest,
    RemoteDirectory,
)
from shardembed.errors import PeerError
from shardembed.outages import is_process_error
from shardembed.redundancy.groups import MIN_LOSS_COUNT, RedundancyGroup
from shardembed.redundancy.slow_receivers import Slowdowns, select_slow_receivers
from shardembed.transport.rpc import Caller
from shardembed.transport.sockets import build_ping_payload, parse_address

# The fewest members whose commits survive MIN_LOSS_COUNT losses.
REDUNDANT_HOST_COUNT = MIN_LOSS_COUNT + 1
# A failed disk or one behind a broken link gets no piece for this long, unless it is needed.
EXCLUSION_SECONDS = 600
PING_TIMEOUT_SECONDS = 2.0
STALLED_WRITE_SECONDS = 15.0


class PiecePlacement(NamedTuple):
    addresses: tuple[str, ...]  # In the order of `StoredFile.pieces`.
    data_stripe_count: int


class Locations:
    def __init__(
        self,
        address: str,
        directory: CommitDirectory,
        shared_store: ManagedFileStore | None,
        client: Caller,
    ) -> None:
        self.address = address
        self.directory = directory
        self.shared_store = shared_store
        self.client = client
        # For the coordinator's calls, and for reads whose direct link is broken.
        self.router = client
        # The size of the largest failed read or write of `shared_store`, until a probe succeeds.
        self.failed_transfer_bytes = 0
        self._failure_times: dict[str, float] = {}
        self._write_times: dict[tuple[object, str], float] = {}  # The starts of running waits.

    def record_failed_transfer(self, byte_count: int) -> None:
        self.failed_transfer_bytes = max(self.failed_transfer_bytes, byte_count)

    def get_store(self, address: str, read_timeout: float = READ_TIMEOUT_SECONDS) -> FileStore:
        if address == SHARED_ADDRESS and self.shared_store:
            return self.shared_store
        if address == self.address:
            return self.directory
        return RemoteDirectory(self.client, address, read_timeout)

    def route_calls(self) -> "Locations":
        """Return the same locations, with stores that use `router`."""
        locations = copy.copy(self)
        locations.client = self.router
        return locations

    def find_source(self, address: str) -> FileStore:
        return self.find_route(address).get_store(address)

    def find_route(self, address: str) -> "Locations":
        """Return these locations, with `router` if `address` does not answer a direct ping."""
        is_direct = (
            address in (self.address, SHARED_ADDRESS)
            or RemoteDirectory(self.client, address, PING_TIMEOUT_SECONDS).is_reachable()
        )
        return self if is_direct else self.route_calls()

    def is_link_broken(self, address: str) -> bool:
        """Return whether `address` answers only through another host. A silent one may return."""
        if address in (self.address, SHARED_ADDRESS) or self.client is self.router:
            return False
        routed = RemoteDirectory(self.router, address, PING_TIMEOUT_SECONDS)
        # The host may have resumed between the first two pings.
        return (
            not self._can_write(address) and routed.is_reachable() and not self._can_write(address)
        )

    def _can_write(self, address: str) -> bool:
        """A write may need a new connection and full frames, which a small pooled call does not."""
        directory = RemoteDirectory(self.client, address, PING_TIMEOUT_SECONDS)
        try:
            socket.create_connection(parse_address(address), PING_TIMEOUT_SECONDS).close()
            directory.send_request(FileRequest("ping", ""), build_ping_payload())
        except OSError as error:
            return is_process_error(error)  # A process without a socket has not tested the link.
        except PeerError:
            return False
        return True

    @contextlib.contextmanager
    def track_write(self, address: str) -> Iterator[None]:
        key = (object(), address)
        self._write_times[key] = time.monotonic()
        try:
            yield
        finally:
            del self._write_times[key]

    def list_stalled_addresses(self) -> list[str]:
        """Return the other hosts for which a writer still waits after its checks of the link."""
        max_time = time.monotonic() - STALLED_WRITE_SECONDS
        times = list(self._write_times.items())
        addresses = {address for (_, address), start_time in times if start_time < max_time}
        return sorted(addresses - {self.address, SHARED_ADDRESS})

    def exclude_disk(self, address: str) -> None:
        self._failure_times[address] = time.monotonic()

    def choose_placement(
        self,
        group: RedundancyGroup,
        is_striped: bool,
        copy_address: str | None = None,
        slowdowns: Slowdowns | None = None,
        failed_addresses: Collection[str] = (),
    ) -> PiecePlacement:
        """Place the full copy, at `copy_address` if it is already written, and the stripes.

        `failed_addresses` have failed a write of this file, and are the last resort.
        """
        candidates = group.addresses
        required_count = 1 if self.shared_store else group.loss_count + 1
        oldest_time = time.monotonic() - EXCLUSION_SECONDS
        failure_times = {
            address: max(oldest_time, self._failure_times.get(address, oldest_time))
            for address in candidates
        } | dict.fromkeys(failed_addresses, math.inf)
        ordered = sorted(candidates, key=lambda item: (item != copy_address, failure_times[item]))
        usable_count = sum(
            address == copy_address or failure_times[address] == oldest_time for address in ordered
        )
        usable_group = group._replace(addresses=tuple(ordered[:usable_count]))
        if ordered[0] not in (slow := select_slow_receivers(usable_group, slowdowns or {})):
            ordered, usable_count = sorted(ordered, key=slow.__contains__), usable_count - len(slow)
        piece_count = usable_count if is_striped else min(usable_count, group.loss_count + 1)
        addresses = tuple(ordered[: max(required_count, piece_count)])
        if self.shared_store:
            return PiecePlacement((addresses[0], SHARED_ADDRESS), 1)
        # A failed disk or a slow host costs a data stripe, not tolerance.
        data_stripe_count = max(1, len(addresses) - group.loss_count)
        return PiecePlacement(addresses, min(len(addresses) - 1, data_stripe_count))
