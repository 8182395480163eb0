"""Loads the keys of an earlier model into a key directory of any capacity."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import TableConfig
from shardembed.numerics.key_directory.buckets import (
    COUNTER_START,
    ENTRY_START,
    ENTRY_WIDTH,
    NO_ROW,
    USAGE_START,
    WAY_COUNT,
    Buckets,
    compute_tags,
    list_keys,
    select_buckets,
)


def list_source_buckets(target_buckets: range, target_count: int, source_count: int) -> range:
    """Return those of a table's `source_count` buckets with keys for some of its `target_count`."""
    start = target_buckets.start * source_count // target_count
    return range(start, -(-target_buckets.stop * source_count // target_count))


def load_buckets(
    source: Buckets,
    target: Buckets,
    clock: int,
    table: TableConfig,
    source_count: int | None = None,
    target_start: int = 0,
) -> NDArray[np.int64]:
    """Overwrite `target` with the keys that have not expired at `clock`, and no usage counts.

    Return the source row of each of its rows, or NO_ROW. With another capacity, the most recent
    keys get the first ways, and the admission counters are cleared.

    For a part of `table`, `target` begins at the bucket `target_start`, and `source` has its
    `list_source_buckets` of the earlier table's `source_count`.
    """
    target_count, source_count = table.row_count // WAY_COUNT, source_count or len(source)
    target_range = range(target_start, target_start + len(target))
    source_start = list_source_buckets(target_range, target_count, source_count).start
    rows, keys, timestamps = list_keys(source)
    buckets = select_buckets(keys, target_count) - target_start
    is_loaded = (buckets >= 0) & (buckets < len(target))
    if table.ttl_steps and not table.frozen:
        is_loaded &= timestamps.astype(np.int64) > clock - table.ttl_steps
    loaded = np.flatnonzero(is_loaded)
    target.fill(0)
    if source_count == target_count:
        ways = rows[loaded] % WAY_COUNT
        if table.admission_threshold > 1 and source.shape[1] == target.shape[1]:
            target[:, COUNTER_START:] = source[:, COUNTER_START:]
    else:
        order = np.argsort(buckets[loaded] << 32 | ~timestamps[loaded], kind="stable")
        loaded = loaded[order]
        ways = np.arange(len(loaded)) - np.searchsorted(buckets[loaded], buckets[loaded])
        loaded, ways = loaded[ways < WAY_COUNT], ways[ways < WAY_COUNT]
    buckets, keys = buckets[loaded], keys[loaded]
    target.view(np.uint8)[:, : 4 * USAGE_START][buckets, ways] = compute_tags(keys)
    for word, values in enumerate((keys & 0xFFFFFFFF, keys >> 32 & 0xFFFFFFFF, timestamps[loaded])):
        target[buckets, ENTRY_START + ENTRY_WIDTH * ways + word] = values
    source_rows = np.full(len(target) * WAY_COUNT, NO_ROW)
    source_rows[buckets * WAY_COUNT + ways] = rows[loaded] + source_start * WAY_COUNT
    return source_rows
