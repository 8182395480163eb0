"""The two-hop route: along a row of a square grid of hosts, then along a column.

A message of either hop is a bundle: the int64 length of each payload, then the payloads, each
padded to 8 bytes. Both ends derive from the grid whose payloads these are.
"""

import math
import struct
from collections.abc import Sequence

from shardembed.transport.frames import ProtocolError
from shardembed.transport.transfers import Extent

ALIGNMENT_BYTES = 8
PADDING = memoryview(bytes(ALIGNMENT_BYTES))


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
    lengths = [sum(map(len, views)) for views in payloads]
    bundle = [memoryview(struct.pack(f"<{len(lengths)}q", *lengths))]
    for views, length in zip(payloads, lengths, strict=True):
        bundle += views
        if padding_bytes := -length % ALIGNMENT_BYTES:
            bundle.append(PADDING[:padding_bytes])
    return bundle


def decode_bundle(memory: memoryview, extent: Extent, payload_count: int) -> list[Extent]:
    """Return the extent of each payload of the bundle at `extent` in `memory`."""
    start, byte_count = extent
    offset = start + payload_count * ALIGNMENT_BYTES
    extents = []
    if offset <= start + byte_count:
        for length in struct.unpack_from(f"<{payload_count}Q", memory, start):
            extents.append((offset, length))
            offset += length + -length % ALIGNMENT_BYTES
    if offset != start + byte_count:
        raise ProtocolError(f"a bundle of {payload_count} payloads has {byte_count} bytes")
    return extents
