"""The two-hop route: along a row of a square grid of hosts, then along a column.

A message of either hop is a bundle: the int64 length of each payload, then the payloads, each
padded to 8 bytes. Both ends derive from the grid whose payloads these are.
"""

import itertools
import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.transport.frames import ProtocolError
from shardembed.transport.transfers import Extent

ALIGNMENT_BYTES = 8
PADDING = memoryview(bytes(ALIGNMENT_BYTES))
NO_VIEWS: list[memoryview] = []

# The flat buffers for each destination host.
Messages = dict[int, list[memoryview]]


class Bundle(NamedTuple):
    # The arena offset of each payload, and then that of the end of the bundle.
    offsets: list[int]
    lengths: tuple[int, ...]


class HostGrid:
    """Host `h` is in row `h // width` and column `h % width`. The last row may be incomplete."""

    def __init__(self, host_count: int) -> None:
        self.host_count = host_count
        self.width = math.isqrt(host_count - 1) + 1
        self._full_row_count = host_count // self.width

    def get_column_hosts(self, host_index: int) -> range:
        """Return the destinations of the second hop from `host_index`, itself included."""
        return range(host_index % self.width, self.host_count, self.width)

    def get_relays(self, source: int) -> list[int]:
        """Return the destination of the first hop from `source` for each column."""
        row, source_column = divmod(source, self.width)
        # The hosts of an incomplete row use different full rows for its missing columns.
        substitute_row = source_column % self._full_row_count
        return [
            (row if row * self.width + column < self.host_count else substitute_row) * self.width
            + column
            for column in range(self.width)
        ]

    def get_sources(self, relay: int) -> list[int]:
        """Return the hosts whose first hop goes to `relay`, itself included."""
        row, column = divmod(relay, self.width)
        sources = list(range(row * self.width, min((row + 1) * self.width, self.host_count)))
        last_row_start = self._full_row_count * self.width
        if last_row_start + column >= self.host_count:
            sources += range(last_row_start + row, self.host_count, self._full_row_count)
        return sources

    def get_peers(self, host_index: int) -> set[int]:
        peers = {*self.get_relays(host_index), *self.get_sources(host_index)}
        return peers.union(self.get_column_hosts(host_index)) - {host_index}


def encode_bundle(payloads: Sequence[list[memoryview]]) -> list[memoryview]:
    bundle, lengths = [PADDING], []
    for views in payloads:
        lengths.append(length := len(views[0]) if len(views) == 1 else sum(map(len, views)))
        bundle += views
        if length % ALIGNMENT_BYTES:
            bundle.append(PADDING[length % ALIGNMENT_BYTES :])
    bundle[0] = encode_lengths(lengths)
    return bundle


def encode_lengths(lengths: Sequence[int]) -> memoryview:
    return memoryview(struct.pack(f"<{len(lengths)}Q", *lengths))


def decode_bundle(memory: memoryview, extent: Extent, payload_count: int) -> Bundle:
    start, byte_count = extent
    header_bytes = payload_count * ALIGNMENT_BYTES
    if header_bytes <= byte_count:
        lengths = struct.unpack_from(f"<{payload_count}Q", memory, start)
        padded_lengths = [length + -length % ALIGNMENT_BYTES for length in lengths]
        offsets = list(itertools.accumulate(padded_lengths, initial=start + header_bytes))
        if offsets[-1] == start + byte_count:
            return Bundle(offsets, lengths)
    raise ProtocolError(f"a bundle of {payload_count} payloads has {byte_count} bytes")


class GridRelay:
    """Builds and reads the messages of one host. It has no state that changes."""

    def __init__(self, host_index: int, host_count: int, memory: memoryview) -> None:
        grid = HostGrid(host_count)
        self._host_index = host_index
        self._host_count = host_count
        self._memory = memory
        self._row = host_index // grid.width
        self.peers = grid.get_peers(host_index)
        self.row_sources = grid.get_sources(host_index)
        self.column_hosts = grid.get_column_hosts(host_index)
        self._destinations_by_relay = {
            relay: grid.get_column_hosts(relay)
            for relay in grid.get_relays(host_index)
            if relay != host_index
        }
        self._sources_by_relay = {relay: grid.get_sources(relay) for relay in self.column_hosts}

    def encode_row_messages(self, payloads: Messages) -> Messages:
        return {
            relay: encode_bundle([payloads.get(host, NO_VIEWS) for host in destinations])
            for relay, destinations in self._destinations_by_relay.items()
        }

    def decode_row_message(self, source: int, extent: Extent) -> Bundle:
        return decode_bundle(self._memory, extent, len(self.column_hosts))

    def decode_column_message(self, relay: int, extent: Extent) -> Bundle:
        return decode_bundle(self._memory, extent, len(self._sources_by_relay[relay]))

    def encode_column_messages(
        self, payloads: Messages, row_bundles: dict[int, Bundle]
    ) -> Messages:
        """Regroup the relayed payloads, with their padding, and this host's by destination."""
        memory = self._memory
        bundles = [row_bundles[host] for host in self.row_sources if host != self._host_index]
        own_position = self.row_sources.index(self._host_index)
        messages = {}
        for row, destination in enumerate(self.column_hosts):
            if destination != self._host_index:
                views = [memory[offsets[row] : offsets[row + 1]] for offsets, _ in bundles]
                lengths = [bundle_lengths[row] for _, bundle_lengths in bundles]
                own_views = payloads.get(destination, NO_VIEWS)
                views[own_position:own_position] = encode_bundle([own_views])[1:]
                lengths.insert(own_position, sum(map(len, own_views)))
                messages[destination] = [encode_lengths(lengths), *views]
        return messages

    def locate_payloads(
        self, row_bundles: dict[int, Bundle], column_bundles: dict[int, Bundle]
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the offset and the length of the payload from each host."""
        sources = list(row_bundles)
        offsets = [bundle.offsets[self._row] for bundle in row_bundles.values()]
        lengths = [bundle.lengths[self._row] for bundle in row_bundles.values()]
        for relay, bundle in column_bundles.items():
            sources += self._sources_by_relay[relay]
            offsets += bundle.offsets[:-1]
            lengths += bundle.lengths
        extents = np.zeros((2, self._host_count), np.int64)
        extents[:, sources] = offsets, lengths
        return extents[0], extents[1]
