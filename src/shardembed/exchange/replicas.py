"""Keeps every host's replicas equal to the owning shards. Replicas never compute an update."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange import replica_kernels
from shardembed.exchange.replica_kernels import WIDTH_BITS, WIDTH_MASK
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import HEADER_BITS
from shardembed.storage.row_keys import RowKeys, build_row_keys
from shardembed.system.addresses import Address
from shardembed.system.arena import Scope

CHECKSUM_RUN_LENGTH = 2**15


class CopyList(NamedTuple):
    """Rows that this host owns and that all hosts replicate."""

    sources: NDArray[np.int64]  # References, as in `exchange.sums.lists`.
    copies: NDArray[np.int64]
    float_count: int


def list_copies(routing: Routing, row_keys: RowKeys, scope: Scope) -> CopyList:
    """Select the replicated rows among `row_keys`."""
    sources, copies = scope.create_array(np.int64, 2, len(row_keys))
    count, float_count = replica_kernels.list_copies(
        routing.routes, routing.owned_shards, row_keys, routing.replica_offset, sources, copies
    )
    return CopyList(sources[:count], copies[:count], float_count)


def list_all_copies(routing: Routing, scope: Scope) -> CopyList:
    keys = [np.empty(0, np.int64)]
    for index, local in enumerate(routing.store.shards):
        table = routing.plan.tables[local.shard.table_index]
        if table.is_replicated:
            keys.append(build_row_keys(index, np.arange(local.shard.row_count)))
        elif table.hot_rows:
            rows = local.get_local_rows(np.array(table.hot_rows, np.int64))
            keys.append(build_row_keys(index, rows[(rows >= 0) & (rows < local.shard.row_count)]))
    return list_copies(routing, RowKeys(np.concatenate(keys)), scope)


def split_copies(rows: CopyList, part_count: int) -> Iterator[CopyList]:
    """Yield consecutive parts, which differ by less than one row from an equal share of floats."""
    float_counts = rows.copies & WIDTH_MASK
    float_counts.cumsum(out=float_counts)
    start = start_float_count = 0
    for part in range(1, part_count + 1):
        stop = int(float_counts.searchsorted(rows.float_count * part // part_count, "right"))
        float_count = int(float_counts[stop - 1]) if stop else 0
        yield CopyList(
            rows.sources[start:stop], rows.copies[start:stop], float_count - start_float_count
        )
        start, start_float_count = stop, float_count


def compute_checksums(routing: Routing, owned: CopyList) -> NDArray[np.uint64]:
    """Return the checksums of the replicated rows that this host owns, of its replicas, and of all
    changes to them. The first values of all hosts add up to each host's second and third values.
    """
    base = routing.store.arena.address
    starts = np.arange(0, len(routing.replicas), CHECKSUM_RUN_LENGTH)
    runs = starts << WIDTH_BITS | np.minimum(CHECKSUM_RUN_LENGTH, len(routing.replicas) - starts)
    owned_checksum = replica_kernels.sum_checksums(base, owned.sources, owned.copies)
    replica_checksum = replica_kernels.sum_checksums(
        base, routing.replica_offset + 4 * starts << HEADER_BITS, runs
    )
    running_checksum = routing.running_checksum["checksum"].view(np.uint64).sum()
    return np.array([owned_checksum, replica_checksum, running_checksum], np.uint64)


def are_replicas_intact(routing: Routing) -> bool:
    """Return whether only installs have ever changed the replicas. No worker may be running."""
    base, records = routing.store.arena.address, routing.running_checksum
    for index in range(len(records)):
        running_address = Address(records[index:].ctypes.data)
        replica_kernels.finish_install(base, running_address, routing.replicas)
    no_rows = CopyList(np.empty(0, np.int64), np.empty(0, np.int64), 0)
    _, replica_checksum, running_checksum = compute_checksums(routing, no_rows)
    return bool(replica_checksum == running_checksum)
