"""Separates the updated rows that the next step reads from those that can wait."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS
from shardembed.exchange.owner import OwnerIndex
from shardembed.exchange.requester import create_sum_list
from shardembed.exchange.sums.lists import HEADER_BITS, SumList
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.codec import FLOAT32_HEADER
from shardembed.system.arena import Scope


class RowUpdates(NamedTuple):
    """The sums from `start` to `stop` of `sums`, sorted by shard and row."""

    sums: SumList
    start: int
    stop: int
    shard_row_counts: NDArray[np.int64]  # Undefined for the shards of other groups.


class DividedUpdates(NamedTuple):
    urgent: RowUpdates
    late: RowUpdates
    # Saves this host's own gradients of `late`, which the next step's model overwrites. Its targets
    # index the floats of the whole arena.
    copies: SumList


@inline_kernel
def append_sum(sums: SumList, index: int, output: SumList, count: int) -> None:
    start, stop, position = sums.starts[index], sums.starts[index + 1], output.starts[count]
    for offset in range(stop - start):
        output.sources[position + offset] = sums.sources[start + offset]
    output.starts[count + 1] = position + stop - start
    output.widths[count], output.targets[count] = sums.widths[index], sums.targets[index]


@kernel
def divide_sums(
    updates: RowUpdates, next_keys: NDArray[np.int64], urgent: SumList, late: SumList
) -> NDArray[np.int64]:
    """Copy each sum to `urgent` if its row is in the sorted `next_keys`, and otherwise to `late`.

    Return the number of urgent rows of each shard.
    """
    sums, row_counts = updates.sums, np.zeros(len(updates.shard_row_counts), np.int64)
    urgent.starts[0] = late.starts[0] = position = urgent_count = 0
    for index in range(updates.start, updates.stop):
        key = sums.targets[index]
        while position < len(next_keys) and next_keys[position] < key:
            position += 1
        if position < len(next_keys) and next_keys[position] == key:
            append_sum(sums, index, urgent, urgent_count)
            row_counts[key >> ROW_KEY_BITS] += 1
            urgent_count += 1
        else:
            append_sum(sums, index, late, index - updates.start - urgent_count)
    return row_counts


def redirect_local_sources(updates: RowUpdates, scope: Scope) -> SumList:
    """Make `updates` read copies of its sources outside messages. Return the list of copies."""
    sums = updates.sums
    positions = np.flatnonzero(sums.sources[: sums.starts[updates.stop]] >= 0)
    # All rows of a bag have the same source.
    sources, firsts, indices = np.unique(sums.sources[positions], True, True)
    widths = sums.widths[sums.starts[: updates.stop].searchsorted(positions[firsts], "right") - 1]
    stops = widths.cumsum(dtype=np.int64)
    values = scope.create_array(np.float32, int(widths.sum(dtype=np.int64)))
    targets = scope.arena.get_offset(values) // 4 + stops - widths
    sums.sources[positions] = (4 * targets << HEADER_BITS | FLOAT32_HEADER)[indices]
    starts = np.arange(len(sources) + 1, dtype=np.int32)
    arrays: list[NDArray] = [starts, sources, widths, targets]
    return SumList(*map(scope.copy_array, arrays))


def select_split_updates(owner: OwnerIndex) -> RowUpdates:
    """Return the updates that need block sums."""
    start, stop = owner.updates.group_starts[-2:].tolist()
    return RowUpdates(owner.updates.sums, start, stop, owner.shard_row_counts)


def divide_updates(updates: RowUpdates, next_updates: RowUpdates, scope: Scope) -> DividedUpdates:
    """All column shards of a row divide it alike, since they get the same requests."""
    sums, start, stop, shard_row_counts = updates
    sizes = (stop - start, int(sums.starts[stop] - sums.starts[start]))
    urgent, late = create_sum_list(scope, *sizes), create_sum_list(scope, *sizes)
    next_keys = next_updates.sums.targets[next_updates.start : next_updates.stop]
    urgent_counts = divide_sums(updates, next_keys, urgent, late)
    urgent_count = int(urgent_counts.sum())
    late_updates = RowUpdates(late, 0, sizes[0] - urgent_count, shard_row_counts - urgent_counts)
    return DividedUpdates(
        RowUpdates(urgent, 0, urgent_count, urgent_counts),
        late_updates,
        redirect_local_sources(late_updates, scope),
    )
