"""Row-wise Adagrad under column splits: the shards of a row exchange their sums of squares.

The rows of a pooled bag have the same gradient, unless other bags use them too. They form one
*group*, whose sums are computed and sent once. See journal/design/link-bytes.md.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, ROW_KEY_BITS
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges
from shardembed.errors import InvalidMessageError
from shardembed.exchange.late_updates import RowUpdates
from shardembed.exchange.request_messages import Incoming
from shardembed.exchange.routing import Routing
from shardembed.jit.compilation import kernel
from shardembed.system.arena import Scope


@dataclass(frozen=True)
class SplitRowBlock:
    """The column shards of one row block, in column order, of which this host owns at least one."""

    hosts: list[int]
    block_counts: list[int]
    local_indices: list[int]  # Of this host's shards.


class RowGroups(NamedTuple):
    """The groups of some updates, numbered in the order of their first rows."""

    row_groups: NDArray[np.int32]
    # Per row, the index of its group's block sums in the output, or -1 unless it is the first row.
    output_starts: NDArray[np.int64]
    shard_group_counts: NDArray[np.int64]


@kernel
def assign_row_groups(
    updates: RowUpdates,
    gradient_starts: NDArray[np.int64],
    is_grouped: NDArray[np.bool_],
    block_counts: NDArray[np.int64],
    groups: RowGroups,
) -> int:
    """Fill in `groups`, and return the number of block sums.

    Rows share a group if their only gradient is the same one, from a host for which
    `is_grouped[shard, host]` is true. `gradient_starts` are those of each round and channel.
    """
    starts, sources, _, keys = updates.sums
    gradient_hosts = np.full(gradient_starts[-1], -1, np.int32)
    for index in range(len(gradient_starts) - 1):
        for gradient in range(gradient_starts[index], gradient_starts[index + 1]):
            gradient_hosts[gradient] = index % is_grouped.shape[1]
    gradient_groups = np.full(gradient_starts[-1], -1, np.int32)
    group_count = sum_count = 0
    for row in range(updates.stop - updates.start):
        index, group = updates.start + row, group_count
        shard, gradient = keys[index] >> ROW_KEY_BITS, ~sources[starts[index]]
        is_received = gradient >= gradient_starts[0]
        has_one_gradient = starts[index + 1] - starts[index] == 1
        if is_received and has_one_gradient and is_grouped[shard, gradient_hosts[gradient]]:
            if gradient_groups[gradient] < 0:
                gradient_groups[gradient] = group
            group = gradient_groups[gradient]
        is_first = group == group_count
        groups.row_groups[row], groups.output_starts[row] = group, sum_count if is_first else -1
        groups.shard_group_counts[shard] += is_first
        group_count, sum_count = group_count + is_first, sum_count + is_first * block_counts[shard]
    return sum_count


def get_starts(counts: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.cumsum(counts) - counts


class BlockSumLayout:
    """A host's block sums are one [groups, blocks] array per split shard, in shard order."""

    def __init__(self, routing: Routing) -> None:
        self._host_index, self._host_count = routing.host_index, routing.host_count
        row_blocks: defaultdict[tuple[int, int], SplitRowBlock]
        row_blocks = defaultdict(lambda: SplitRowBlock([], [], []))
        local_indices = routing.routes.shards["local_index"]
        for index, (host, shard) in enumerate(routing.plan.iterate_shards()):
            if routing.needs_block_sums(shard.table_index):
                row_block = row_blocks[shard.table_index, shard.position_start]
                row_block.hosts.append(host)
                row_block.block_counts.append(-(-shard.column_count // COLUMN_BLOCK_WIDTH))
                if host == routing.host_index:
                    row_block.local_indices.append(int(local_indices[index]))
        self.is_needed = bool(row_blocks)  # By any host.
        self._row_blocks = [block for block in row_blocks.values() if block.local_indices]
        self.peers = {host for block in self._row_blocks for host in block.hosts}
        self.peers.discard(routing.host_index)
        shards = routing.owned_shards
        is_split = shards["needs_block_sums"]
        self._block_counts = -(-shards["column_count"] // COLUMN_BLOCK_WIDTH) * is_split
        # All owners of a row block must form the same groups. They get the same requests from the
        # other hosts, but each lists its own lookups differently, and relays merge requests.
        self._is_grouped = np.zeros((len(shards), routing.host_count), np.bool_)
        for block in self._row_blocks:
            table = routing.plan.tables[shards["table_index"][block.local_indices[0]]]
            self._is_grouped[block.local_indices] = table.route != "grid"
            self._is_grouped[np.ix_(block.local_indices, block.hosts)] = False

    def group_rows(
        self, updates: RowUpdates, gradients: Incoming, scope: Scope
    ) -> tuple[RowGroups, NDArray[np.float32]]:
        """Return the groups of `updates`, and the array for this host's block sums."""
        groups = RowGroups(
            scope.create_array(np.int32, updates.stop - updates.start),
            scope.create_array(np.int64, updates.stop - updates.start),
            np.zeros(len(self._block_counts), np.int64),
        )
        settings = (gradients.group_starts, self._is_grouped, self._block_counts)
        return groups, scope.create_array(np.float32, assign_row_groups(updates, *settings, groups))

    def write_messages(
        self, output: NDArray[np.float32], groups: RowGroups, scope: Scope
    ) -> Ranges:
        sizes = groups.shard_group_counts * self._block_counts
        starts = get_starts(sizes)
        parts: dict[int, list[NDArray[np.float32]]] = {host: [] for host in self.peers}
        for block in self._row_blocks:
            first, last = block.local_indices[0], block.local_indices[-1]
            for host in self.peers.intersection(block.hosts):
                parts[host].append(output[starts[first] : starts[last] + sizes[last]])
        ranges = Ranges(*np.full((2, self._host_count), NO_MESSAGE))
        for host, arrays in parts.items():
            message = scope.create_array(np.float32, sum(map(len, arrays)))
            np.concatenate(arrays, out=message)
            ranges.offsets[host] = scope.arena.get_offset(message)
            ranges.lengths[host] = message.nbytes
        return ranges

    def add_block_sums(
        self,
        output: NDArray[np.float32],
        received: Ranges,
        groups: RowGroups,
        scope: Scope,
    ) -> NDArray[np.float32]:
        """Return the sum of squares of each updated row of the split shards, in column order."""
        unread = {
            host: scope.arena.get_array(
                received.offsets[host], np.float32, received.lengths[host] // 4
            )
            for host in self.peers
        }
        unread[self._host_index] = output
        totals = [np.empty(0, np.float32)]
        for block in self._row_blocks:
            group_count = groups.shard_group_counts[block.local_indices[0]]
            total = np.zeros(group_count, np.float32)
            for host, block_count in zip(block.hosts, block.block_counts, strict=True):
                size = group_count * block_count
                if len(unread[host]) < size:
                    raise InvalidMessageError(f"host {host} sent too few block sums", host)
                for column in unread[host][:size].reshape(group_count, block_count).T:
                    total += column
                unread[host] = unread[host][size:]
            totals += [total] * len(block.local_indices)
        for host in self.peers:
            if len(unread[host]) or received.lengths[host] % 4:
                raise InvalidMessageError(f"host {host} sent too many block sums", host)
        return scope.copy_array(np.concatenate(totals).take(groups.row_groups))
