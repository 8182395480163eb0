"""Loads a warm start directly into a host's shards. See journal/design/warm-start.md."""

import contextlib
import itertools
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.export.initialization.rounding import (
    find_changed_rows,
    round_chunk,
    store_rounded_rows,
)
from shardembed.export.initialization.warm_start import WarmStart
from shardembed.faults import reach_fault_point
from shardembed.storage.shards import LocalShard
from shardembed.system.threads import map_lazily

# Receives a shard, and its local rows that are about to be written. Thread-safe.
RowMarker = Callable[[LocalShard, NDArray[np.int64]], None]


def load_warm_start(
    warm_start: WarmStart,
    shards: Sequence[LocalShard],
    mark_rows: RowMarker,
    on_progress: Callable[[], None],
) -> None:
    """`shards` must have their initial values. Rows that keep them are not marked.

    No thread writes to `shards` after this function has returned or raised.
    """

    def load_block(block: tuple[LocalShard, int, int]) -> None:
        local, start, stop = block
        if (chunk := warm_start.read_block(local.shard, start, stop)) is None:
            return
        rows = local.get_local_rows(chunk.row_ids)
        if local.layout.is_block16:
            chunk = chunk._replace(weights=np.array(chunk.weights, order="C"))
            is_changed = round_chunk(local.layout, chunk, warm_start.url)
            mark_rows(local, changed_rows := rows[is_changed])
            local.write_weights(changed_rows, chunk.weights[is_changed])
        else:
            is_changed = find_changed_rows(local.layout, chunk, local.weights, rows, warm_start.url)
            mark_rows(local, changed_rows := rows[is_changed])
            store_rounded_rows(local.layout, chunk.weights, is_changed, local.weights, rows)
        local.state[changed_rows] = chunk.state if is_changed.all() else chunk.state[is_changed]
        reach_fault_point("warm_start.loaded_block")

    warm_start.key_transfer.rebuild_tables(on_progress)
    blocks = (
        (local, *bounds)
        for local in shards
        for bounds in warm_start.iterate_block_ranges(local.shard)
    )
    with contextlib.closing(map_lazily(load_block, blocks)) as results:
        for _ in results:
            on_progress()
    for local in shards:
        key_chunks = warm_start.key_transfer.iterate_chunks(local.shard)
        for chunk in itertools.chain(key_chunks, warm_start.iterate_dense_chunks(local.shard)):
            mark_rows(local, rows := local.get_local_rows(chunk.row_ids))
            local.weights[rows], local.state[rows] = chunk.weights, chunk.state
            on_progress()
