"""Row-wise Adagrad under column splits: the shards of a row exchange their sums of squares."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges
from shardembed.errors import InvalidMessageError
from shardembed.exchange.routing import Routing
from shardembed.system.arena import Scope


@dataclass(frozen=True)
class SplitRowBlock:
    """The column shards of one row block, in column order, of which this host owns at least one."""

    hosts: list[int]
    block_counts: list[int]
    local_indices: list[int]  # Of this host's shards.


def get_starts(counts: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.cumsum(counts) - counts


class BlockSumLayout:
    """A host's block sums are one [rows, blocks] array per split shard, in shard order."""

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
        self._is_split = shards["needs_block_sums"]
        self._block_counts = -(-shards["column_count"] // COLUMN_BLOCK_WIDTH) * self._is_split

    def create_output(
        self, shard_row_counts: NDArray[np.int64], scope: Scope
    ) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
        """Return the array for this host's block sums, and where those of each row begin."""
        row_widths = np.repeat(self._block_counts, shard_row_counts * self._is_split)
        output = scope.create_array(np.float32, int(row_widths.sum()))
        return output, scope.copy_array(get_starts(row_widths))

    def write_messages(
        self, output: NDArray[np.float32], shard_row_counts: NDArray[np.int64], scope: Scope
    ) -> Ranges:
        sizes = shard_row_counts * self._block_counts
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
        shard_row_counts: NDArray[np.int64],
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
            row_count = shard_row_counts[block.local_indices[0]]
            total = np.zeros(row_count, np.float32)
            for host, block_count in zip(block.hosts, block.block_counts, strict=True):
                size = row_count * block_count
                if len(unread[host]) < size:
                    raise InvalidMessageError(f"host {host} sent too few block sums", host)
                for column in unread[host][:size].reshape(row_count, block_count).T:
                    total += column
                unread[host] = unread[host][size:]
            totals += [total] * len(block.local_indices)
        for host in self.peers:
            if len(unread[host]) or received.lengths[host] % 4:
                raise InvalidMessageError(f"host {host} sent too many block sums", host)
        return scope.copy_array(np.concatenate(totals))
