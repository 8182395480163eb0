"""The two-hop route: along a row of a square grid of hosts, then along a column."""

import math
from collections.abc import Collection


class HostGrid:
    """Host `h` is in row `h // width` and column `h % width`. The last row may be incomplete.

    `excluded_relays` relay only their own messages. Each column needs another host in a full row.
    """

    def __init__(self, host_count: int, excluded_relays: Collection[int] = ()) -> None:
        self.host_count, self.excluded_relays = host_count, frozenset(excluded_relays)
        self.width = math.isqrt(host_count - 1) + 1
        self._full_row_count = host_count // self.width

    def get_substitutes(self, host_index: int) -> list[int]:
        """Return the hosts that share the sources of `host_index` if it is excluded."""
        hosts = self.get_column_hosts(host_index)[: self._full_row_count]
        return [host for host in hosts if host not in self.excluded_relays]

    def get_column_hosts(self, host_index: int) -> range:
        """Return the destinations of the second hop from `host_index`, itself included."""
        return range(host_index % self.width, self.host_count, self.width)

    def get_incomplete_row_hosts(self) -> range:
        return range(self._full_row_count * self.width, self.host_count)

    def get_relay(self, source: int, destination: int) -> int:
        """Return the host of the destination's column that `source` reaches with its first hop."""
        (row, source_column), column = divmod(source, self.width), destination % self.width
        if row * self.width + column >= self.host_count:
            # The hosts of an incomplete row use different full rows for its missing columns.
            row = source_column % self._full_row_count
        relay = row * self.width + column
        if relay in self.excluded_relays and relay != source:
            substitutes = self.get_substitutes(relay)
            # Neighbors get the same one, which then pools their row blocks.
            return substitutes[
                (source_column * len(substitutes) // self.width + row) % len(substitutes)
            ]
        return relay

    def get_relays(self, source: int) -> list[int]:
        """Return the destination of the first hop from `source` for each column."""
        return [self.get_relay(source, column) for column in range(self.width)]

    def get_sources(self, relay: int) -> list[int]:
        """Return the hosts whose first hop goes to `relay`, itself included."""
        hosts = {relay, *self.excluded_relays.intersection(self.get_column_hosts(relay))}
        sources = sorted(each for host in hosts for each in self._list_default_sources(host))
        if not self.excluded_relays:
            return sources
        return [source for source in sources if self.get_relay(source, relay) == relay]

    def _list_default_sources(self, relay: int) -> list[int]:
        row, column = divmod(relay, self.width)
        sources = list(range(row * self.width, min((row + 1) * self.width, self.host_count)))
        last_row_start = self._full_row_count * self.width
        if last_row_start + column >= self.host_count:
            sources += range(last_row_start + row, self.host_count, self._full_row_count)
        return sources

    def count_relayed_pairs(self, relay: int) -> int:
        """Return the pairs of a source and a destination whose second hop starts at `relay`."""
        return len(self.get_sources(relay)) * (len(self.get_column_hosts(relay)) - 1)

    def get_peers(self, host_index: int) -> set[int]:
        peers = {*self.get_relays(host_index), *self.get_sources(host_index)}
        return peers.union(self.get_column_hosts(host_index)) - {host_index}
