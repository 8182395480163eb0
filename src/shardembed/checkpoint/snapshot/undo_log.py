"""The committed values of changed rows, in memory. A rollback that finds all reads no file."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.chunk_kernels import PREFETCH_DISTANCE, copy_words
from shardembed.checkpoint.snapshot.dirty_rows import SnapshotArrays, prefetch_row
from shardembed.config.tables import ROW_KEY_BITS
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

ROW_MASK = (1 << ROW_KEY_BITS) - 1


class SavedRows(NamedTuple):
    """The rows that one step wrote first since the latest snapshot."""

    keys: NDArray[np.int64]
    versions: NDArray[np.int32]
    values: NDArray[np.float32]  # The weights and then the optimizer state of each row.
    # Counts the floats of all laps of the ring buffer.
    start_offset: int


@kernel
def select_clean_rows(
    arrays: SnapshotArrays, keys: NDArray[np.int64], dirty_version: int
) -> tuple[NDArray[np.int64], NDArray[np.int32], int]:
    """Return the keys and versions of the rows without `dirty_version`, and their float count."""
    clean_keys, versions = np.empty_like(keys), np.empty(len(keys), np.int32)
    count = float_count = 0
    for key in keys:
        shard = arrays.shards[key >> ROW_KEY_BITS]
        version = arrays.versions[shard["row_offset"] + (key & ROW_MASK)]
        clean_keys[count], versions[count] = key, version
        count += version != dirty_version
        float_count += (version != dirty_version) * (shard["weight_width"] + shard["state_width"])
    return clean_keys[:count].copy(), versions[:count].copy(), float_count


@inline_kernel
def transfer_words(log_address: int, row_address: int, count: int, is_save: bool) -> int:
    if is_save:
        copy_words(log_address, row_address, count)
    else:
        copy_words(row_address, log_address, count)
    return log_address + 4 * count


@kernel
def transfer_rows(
    shards: NDArray[np.void], saved: SavedRows, is_selected: NDArray[np.bool_], is_save: bool
) -> None:
    """Copy the selected rows from `shards` to `saved.values`, or back."""
    keys, address = saved.keys, simd.get_address(saved.values)
    for index in range(len(keys)):
        key = keys[min(index + PREFETCH_DISTANCE, len(keys) - 1)]
        prefetch_row(shards[key >> ROW_KEY_BITS], key & ROW_MASK)
        shard, row = shards[keys[index] >> ROW_KEY_BITS], keys[index] & ROW_MASK
        width, state_width = shard["weight_width"], shard["state_width"]
        weights = shard["weight_address"] + 4 * row * width
        state = shard["state_address"] + 4 * row * state_width
        if is_selected[index]:
            transfer_words(
                transfer_words(address, weights, width, is_save), state, state_width, is_save
            )
        address += 4 * (width + state_width)


class UndoLog:
    """A ring buffer. A row that does not fit is not saved, and a rollback reads it from a file."""

    def __init__(self, storage: NDArray[np.float32]) -> None:
        self.storage = storage
        self._entries: list[SavedRows] = []
        # The entries from before the running snapshot.
        self._snapshot_entry_count = 0
        self._offset = 0

    def save_rows(
        self, arrays: SnapshotArrays, keys: NDArray[np.int64], dirty_version: int
    ) -> None:
        """Call this before the rows are marked dirty."""
        if not (capacity := len(self.storage)):
            return
        keys, versions, float_count = select_clean_rows(arrays, keys, dirty_version)
        start = self._offset
        if start % capacity + float_count > capacity:
            start += -start % capacity
        oldest_offset = self._entries[0].start_offset if self._entries else start
        if len(keys) and start + float_count - oldest_offset <= capacity:
            saved = SavedRows(keys, versions, self.storage[start % capacity :][:float_count], start)
            transfer_rows(arrays.shards, saved, np.ones(len(keys), np.bool_), True)
            self._entries.append(saved)
            self._offset = start + float_count

    def begin_snapshot(self) -> None:
        self._snapshot_entry_count = len(self._entries)

    def confirm_snapshot(self, is_pending: NDArray[np.bool_], written_version: int) -> None:
        del self._entries[: self._snapshot_entry_count]
        for saved in self._entries:
            saved.versions[is_pending[saved.versions]] = written_version

    def restore_rows(
        self, arrays: SnapshotArrays, committed_versions: list[int]
    ) -> NDArray[np.bool_]:
        """Restore the saved values and versions that are committed. Return a mask of those rows."""
        is_committed = np.zeros(len(arrays.is_pending), np.bool_)
        is_committed[committed_versions] = True
        is_restored = np.zeros(len(arrays.versions), np.bool_)

        def restore_entry(saved: SavedRows) -> None:
            is_selected = is_committed[saved.versions]
            transfer_rows(arrays.shards, saved, is_selected, False)
            keys = saved.keys[is_selected]
            indices = arrays.shards["row_offset"][keys >> ROW_KEY_BITS] + (keys & ROW_MASK)
            arrays.versions[indices], is_restored[indices] = saved.versions[is_selected], True

        # A row has at most one entry with a committed version.
        map_in_threads(restore_entry, self._entries, get_core_count())
        return is_restored
