"""Which rows of a host have changed, and the copy-on-write snapshot of those rows."""

import copy
import itertools
import mmap
import threading
from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.errors import DigestMismatchError
from shardembed.checkpoint.files import ByteArray
from shardembed.checkpoint.format.chunks import (
    MAX_CHUNK_BYTES,
    MAX_CHUNK_SPAN,
    MAX_ENCODED_BYTES,
    ChunkEntry,
    build_entry,
)
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.snapshot.buffer_sizes import (
    divide_buffer,
    get_resident_bytes,
    get_shard_row_bytes,
)
from shardembed.checkpoint.snapshot.chunk_batches import (
    ChunkBatch,
    RowLists,
    SnapshotChunk,
    join_chunks,
    split_shard,
)
from shardembed.checkpoint.snapshot.dirty_rows import (
    POOL_DTYPE,
    SHARD_DTYPE,
    SnapshotArrays,
    mark_rows,
)
from shardembed.checkpoint.snapshot.page_population import populate_parts, split_arrays
from shardembed.checkpoint.snapshot.slot_contents import SlotContents, freeze_slots, map_slot_ranges
from shardembed.checkpoint.snapshot.sweep import (
    Sweep,
    collect_rows,
    encode_chunks,
    list_snapshot_rows,
)
from shardembed.config.tables import ROW_KEY_BITS
from shardembed.numerics.digest import DIGEST_MODULUS, create_row_hasher
from shardembed.storage.plan import Shard
from shardembed.storage.row_keys import RowKeys
from shardembed.storage.shards import LocalShard
from shardembed.storage.slots import NO_ROW, SlotChanges, SlotLayout
from shardembed.system.arena import round_up
from shardembed.system.cancellation import Cancellation
from shardembed.system.linux import libc
from shardembed.system.threads import map_bounded

SEEDED_VERSION = 0
NO_SNAPSHOT = -1
# Addresses for the larger buffer after the loss of a host, since new pages cost up to 3 s per GB.
BUFFER_RESERVE_FACTOR = 1.5


def shift_entries(entries: Iterable[ChunkEntry], offset: int) -> list[ChunkEntry]:
    return [entry._replace(offset=offset + entry.offset) for entry in entries]


def number_segments(names: Iterable[str]) -> dict[str, int]:
    """Return the version of each segment in a tracker that is restored from these."""
    return {name: version for version, name in enumerate(names, SEEDED_VERSION + 1)}


def release_pages(*arrays: NDArray) -> None:
    """Return the whole pages of `arrays` to the system. Their contents become undefined."""
    for array in arrays:
        start = round_up(array.ctypes.data, mmap.PAGESIZE)
        stop = (array.ctypes.data + array.nbytes) // mmap.PAGESIZE * mmap.PAGESIZE
        libc.madvise(start, max(0, stop - start), mmap.MADV_DONTNEED)


def list_row_offsets(row_counts: Sequence[int], slots: SlotLayout | None) -> list[int]:
    """Return each shard's start in the arrays of all rows, which begin with the local slots."""
    offsets, offset = (dict(slots.local_starts), slots.local_slot_count) if slots else ({}, 0)
    for index, row_count in enumerate(row_counts):
        if index not in offsets:
            offsets[index], offset = offset, offset + row_count
    return [offsets[index] for index in range(len(row_counts))]


class RowTracker:
    """The bookkeeping of one generation: 24 bytes per row. See `checkpoint.snapshot.dirty_rows`.

    Versions 1 and up are the restored segments. The next marks a slot of relocated rows that is
    empty, and each snapshot adds two: for its dirty rows, and for the rows that it has written.
    The latter stops meaning "changed" only when `confirm_snapshot` lists it in `segment_versions`.

    A host commits the relocated rows that it holds, whichever host has their shard.
    """

    def __init__(
        self,
        shards: Sequence[LocalShard],
        segment_names: Sequence[str],
        cancellation: Cancellation,
        slots: SlotLayout | None = None,
        relocation_pools: Sequence[LocalShard] = (),
    ) -> None:
        self.shards = list(shards)
        self.shard_indices = {local: index for index, local in enumerate(self.shards)}
        self.held_shards = shards = [*shards, *relocation_pools]
        self.slot_contents = SlotContents(slots) if slots else None
        self.segment_versions = number_segments(segment_names)
        self.empty_slot_version = 1 + len(segment_names)
        self.dirty_version = self.empty_slot_version + 1
        # The sum of `hashes`, which describe the rows as of the last sweep or restore.
        self.digest = 0
        self.has_corrupt_row = False
        self.swept_bytes = 0  # Of the rows of the latest snapshot, so far.
        row_counts = [local.shard.row_count for local in shards]
        row_offsets = list_row_offsets(row_counts, slots)
        ranges = [slice(start, start + n) for start, n in zip(row_offsets, row_counts, strict=True)]
        table = np.zeros(len(shards), SHARD_DTYPE)
        table["row_offset"] = row_offsets
        table["weight_address"] = [local.weights.ctypes.data for local in shards]
        table["weight_width"] = [local.weights.shape[1] for local in shards]
        table["state_address"] = [local.state.ctypes.data for local in shards]
        table["state_width"] = [local.state.shape[1] for local in shards]
        self.arrays = SnapshotArrays(
            shards=table,
            pools=np.zeros(0, POOL_DTYPE),
            free_slots=np.zeros(0, np.int32),
            versions=np.zeros(sum(row_counts), np.int32),
            slots=np.zeros(sum(row_counts), np.int32),
            is_pending=np.zeros(self.dirty_version + 1, np.bool_),
            live_bytes=np.zeros(self.dirty_version + 1, np.int64),
        )
        self.versions = [self.arrays.versions[rows] for rows in ranges]
        for versions in self.versions[len(self.shards) :]:
            versions.fill(self.empty_slot_version)
        hashes = np.zeros((2, sum(row_counts)), np.uint64)
        self.row_hashes, self._seeded_hashes = hashes
        self.hashes = [self.row_hashes[rows] for rows in ranges]
        self._shard_order = np.argsort(table["row_offset"])
        self._sorted_row_offsets = table["row_offset"][self._shard_order]
        self.buffer: ByteArray = np.empty(0, np.uint8)
        self._buffer_bytes = 0
        self._cancellation = cancellation
        self._lock, self._digest_lock = threading.Lock(), threading.Lock()
        self._snapshot_version = NO_SNAPSHOT
        self._sweep_count = 0
        self._is_update_waiting = False
        self._free_byte_count = 0  # Of the buffer, when it is empty.
        self._unpopulated_parts = split_arrays([self.arrays.versions, self.arrays.slots, hashes])

    def allocate_buffer(self, buffer_bytes: int, reusable: ByteArray | None) -> None:
        """Create the pools of copied rows, in the memory of `reusable` if that suffices."""
        self._buffer_bytes = buffer_bytes
        slot_counts = divide_buffer(self.held_shards, buffer_bytes)
        counts = list(slot_counts.values())
        offsets = np.cumsum([0, *(size * count for size, count in slot_counts.items())])
        storage = reusable.base if reusable is not None else None
        if not isinstance(storage, np.ndarray) or len(storage) < offsets[-1]:
            release_pages(self.buffer if reusable is None else reusable)
            storage = np.empty(int(BUFFER_RESERVE_FACTOR * offsets[-1]), np.uint8)
        self.buffer = storage[: offsets[-1]]
        release_pages(storage[offsets[-1] :])
        pools = np.zeros(len(counts), POOL_DTYPE)
        pools["address"] = self.buffer.ctypes.data + offsets[:-1]
        pools["stack_offset"] = np.cumsum([0, *counts])[:-1]
        pools["free_count"] = counts
        resident_counts = divide_buffer(self.held_shards, get_resident_bytes(buffer_bytes))
        for index, (row_bytes, count) in enumerate(resident_counts.items()):
            pool = self.buffer[offsets[index] : offsets[index + 1]]
            self._unpopulated_parts += split_arrays([pool[: count * row_bytes]])
            release_pages(pool[count * row_bytes :])
        pool_indices = {row_bytes: index for index, row_bytes in enumerate(slot_counts)}
        self.arrays.shards["pool_index"] = [
            pool_indices[get_shard_row_bytes(local)] for local in self.held_shards
        ]
        stacks = [np.arange(count, dtype=np.int32)[::-1] for count in (0, *counts)]
        self.arrays = self.arrays._replace(pools=pools, free_slots=np.concatenate(stacks))
        self._pool_row_bytes = np.array(list(slot_counts), np.int64)
        self._free_byte_count = self._count_free_bytes()

    def create_successor(
        self,
        cancellation: Cancellation,
        segment_names: Collection[str],
        undone_moves: Iterable[SlotChanges],
    ) -> "RowTracker":
        """Hand the arrays of this fenced tracker to one for the next generation, without a restore.

        `segment_names` are those of the head, and `undone_moves` begin with the latest.
        """
        tracker = copy.copy(self)  # Abandoned threads keep this object and its cancellation.
        tracker._cancellation, tracker._lock = cancellation, threading.Lock()
        tracker._abandon_snapshot(segment_names)
        for changes in undone_moves:
            filled_keys = tracker._list_keys(changes.filled_slots)
            for keys, version in (
                (filled_keys, tracker.empty_slot_version),
                (changes.vacated_keys, tracker.dirty_version),
            ):
                mark_rows(tracker.arrays, keys, ROW_KEY_BITS, version, NO_SNAPSHOT)
        return tracker

    def _abandon_snapshot(self, segment_names: Collection[str]) -> None:
        """Mark dirty each row that is neither seeded nor in one of `segment_names`."""
        if self._snapshot_version != NO_SNAPSHOT:
            self._snapshot_version = NO_SNAPSHOT
            self._unpopulated_parts.clear()
            self.arrays.slots.fill(0)
            self.allocate_buffer(self._buffer_bytes, self.buffer)
        self.segment_versions = {
            name: version
            for name, version in self.segment_versions.items()
            if name in segment_names
        }
        live_bytes = self.arrays.live_bytes
        is_unsaved = live_bytes != 0
        is_unsaved[[SEEDED_VERSION, self.empty_slot_version, self.dirty_version]] = False
        is_unsaved[list(self.segment_versions.values())] = False
        if is_unsaved.any():
            for start in range(0, len(self.arrays.versions), MAX_CHUNK_SPAN):
                versions = self.arrays.versions[start : start + MAX_CHUNK_SPAN]
                np.putmask(versions, is_unsaved[versions], self.dirty_version)
            live_bytes[self.dirty_version] += live_bytes[is_unsaved].sum()
            live_bytes[is_unsaved] = 0

    def _list_keys(self, indices: NDArray[np.int32]) -> NDArray[np.int64]:
        """Return the row key of each of `indices` of `versions`."""
        offsets = self._sorted_row_offsets
        ranks = np.searchsorted(offsets, indices, "right") - 1
        return self._shard_order[ranks] << ROW_KEY_BITS | indices - offsets[ranks]

    def release_snapshot_pages(self) -> None:
        """Free the arrays that a `RetainedState` does not need. The generation must be fenced."""
        self._unpopulated_parts.clear()
        release_pages(self.arrays.slots, self._seeded_hashes)
        if self.slot_contents:  # Not their pages: an unfenced thread may be encoding a slot map.
            self.slot_contents.snapshot_entries = np.empty(0, np.int32)

    def release_row_pages(self) -> None:
        """Free the other arrays. Exceptions and blocked threads may still refer to this tracker."""
        release_pages(self.arrays.versions, self.row_hashes)
        if self.slot_contents:
            self.slot_contents.entries = np.empty(0, np.int32)

    def populate_pages(self) -> None:
        """Take the page faults of the first snapshot ahead of it. The contents are unchanged."""
        populate_parts(self._unpopulated_parts, self._cancellation)

    def mark_rows(self, keys: RowKeys) -> None:
        """Mark rows dirty. Wait for the sweep while the buffer has no slot for a needed copy."""
        self._set_versions(keys, self.dirty_version)

    def record_moves(self, changes: SlotChanges) -> None:
        """Like `mark_rows`, allow the vacated slots to be overwritten."""
        assert self.slot_contents
        self._set_versions(changes.vacated_keys, self.empty_slot_version)
        with self._cancellation.access_rows():
            self.slot_contents.entries[changes.filled_slots] = changes.filled_entries

    def list_slot_entries(self) -> NDArray[np.int32] | None:
        """Return the entry of the row in each local slot, or NO_ROW. None without relocation."""
        if self.slot_contents is None:
            return None
        entries = self.slot_contents.entries
        is_empty = self.arrays.versions[: len(entries)] == self.empty_slot_version
        return np.where(is_empty, np.int32(NO_ROW), entries)

    def drop_foreign_rows(self) -> None:
        """Make a restore from this tracker reload each slot that does not hold its own row."""
        if self.slot_contents:
            is_foreign = self.slot_contents.find_foreign_rows()
            np.putmask(self.arrays.versions[: len(is_foreign)], is_foreign, self.empty_slot_version)

    def _set_versions(self, keys: NDArray[np.int64], version: int) -> None:
        while True:
            with self._cancellation.access_rows(), self._lock:
                count = mark_rows(self.arrays, keys, ROW_KEY_BITS, version, self._snapshot_version)
                sweep_count = self._sweep_count
            if count == len(keys):
                return
            keys, self._is_update_waiting = keys[count:], True
            self._cancellation.notify()
            self._cancellation.wait_until(lambda: self._sweep_count != sweep_count)  # noqa: B023

    def is_sweep_urgent(self) -> bool:
        """Return whether an update has waited for this snapshot, or its copies need new pages."""
        used_bytes = self._free_byte_count - self._count_free_bytes()
        return self._is_update_waiting or used_bytes > get_resident_bytes(self._buffer_bytes)

    def _count_free_bytes(self) -> int:
        return int(self.arrays.pools["free_count"] @ self._pool_row_bytes)

    def get_live_bytes(self) -> tuple[int, dict[str, int]]:
        """Return the size of the dirty rows, and of the current rows of each segment with any.

        Heartbeats call it without the lock, so it reads the versions before `live_bytes`, which
        only grows. The last element is that of `dirty_version`.
        """
        versions, live_bytes = self.segment_versions, self.arrays.live_bytes
        return int(live_bytes[-1]), {
            name: int(live_bytes[version])
            for name, version in versions.items()
            if live_bytes[version]
        }

    def begin_snapshot(self, retired_segments: Collection[str]) -> None:
        """Freeze the dirty rows and the current rows of `retired_segments`, without reading any."""
        with self._lock:
            self._snapshot_version, self._is_update_waiting = self.dirty_version, False
            self.dirty_version, self.swept_bytes = self.dirty_version + 2, 0
            is_pending = np.zeros(self.dirty_version + 1, np.bool_)
            is_pending[self._snapshot_version] = True
            is_pending[[self.segment_versions[name] for name in retired_segments]] = True
            live_bytes = np.append(self.arrays.live_bytes, [0, 0])
            self.arrays = self.arrays._replace(is_pending=is_pending, live_bytes=live_bytes)
        if contents := self.slot_contents:

            def freeze_range(part: slice) -> int:
                entries = contents.entries[part], contents.snapshot_entries[part]
                versions = self.arrays.versions[part], self.empty_slot_version
                hashes = self.row_hashes[part], self._seeded_hashes[part]
                return int(freeze_slots(*entries, *versions, *hashes))

            removed = sum(map_slot_ranges(freeze_range, len(contents.entries)))
            self.digest = (self.digest - removed) % DIGEST_MODULUS

    def sweep_snapshot(self, stream: BlockStream, helper_count: int = 0) -> Iterator[ChunkEntry]:
        """Append the snapshot's rows to `stream`, one batch at a time, and update `digest`.

        With `helper_count`, that many further threads encode the next batches.
        """
        batches = join_chunks(self._iterate_chunks())
        if not helper_count:
            collected = np.empty(MAX_CHUNK_BYTES, np.uint8)
            for batch in batches:
                is_clean, output = self._collect_batch(batch, collected), stream.get_free_space()
                entries, content = self._encode_batch(batch, is_clean, collected, output)
                entries = shift_entries(entries, stream.byte_count)
                stream.advance(len(content))
                yield from entries
            return
        buffers = [
            (np.empty(MAX_CHUNK_BYTES, np.uint8), np.empty(MAX_ENCODED_BYTES, np.uint8))
            for _ in range(2 * helper_count)
        ]
        # One thread collects, since several would form a convoy at the lock.
        tasks = (
            (batch, self._collect_batch(batch, collected), collected, output)
            for batch, (collected, output) in zip(batches, itertools.cycle(buffers))
        )
        with ThreadPoolExecutor(helper_count, "commit-encode") as executor:
            for entries, content in map_bounded(
                executor, lambda task: self._encode_batch(*task), tasks, len(buffers)
            ):
                entries = shift_entries(entries, stream.byte_count)
                stream.append(content)
                yield from entries

    def _iterate_chunks(self) -> Iterator[SnapshotChunk]:
        contents = self.slot_contents
        parts: list[tuple[Shard, RowLists]] = [
            (local.shard, self._iterate_snapshot_rows(offset, local.shard.row_count))
            for local, offset in zip(self.shards, self.arrays.shards["row_offset"], strict=False)
            if not contents or offset >= contents.layout.local_slot_count
        ]
        layouts = {local.shard.table_index: local.layout for local in self.shards}
        if contents:
            row_lists = self._iterate_snapshot_rows(0, contents.layout.local_slot_count)
            held_rows = contents.group_by_shard(local_slots for local_slots, _ in row_lists)
            parts += [(shard, [(rows, local_slots)]) for shard, rows, local_slots in held_rows]
            layouts = dict(enumerate(contents.layout.table_layouts))
        # A row of a small shard is the likeliest to be updated, and then to need a copy.
        for shard, lists in sorted(parts, key=lambda part: part[0].row_count):
            yield from split_shard(shard, layouts[shard.table_index], lists, MAX_CHUNK_SPAN)

    def end_snapshot(self) -> None:
        with self._lock:
            self._snapshot_version = NO_SNAPSHOT

    def confirm_snapshot(self, segment_name: str | None, kept_segments: Collection[str]) -> None:
        versions = {name: self.segment_versions[name] for name in kept_segments}
        if segment_name:
            versions[segment_name] = self.dirty_version - 1
        with self._lock:
            self.segment_versions = versions

    def _iterate_snapshot_rows(
        self, offset: int, row_count: int
    ) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64]]]:
        for start in range(0, row_count, MAX_CHUNK_SPAN):
            stop = min(start + MAX_CHUNK_SPAN, row_count)
            with self._lock:
                bounds = offset + start, offset + stop
                rows = list_snapshot_rows(self.arrays, *bounds, self.empty_slot_version)
            rows += start
            yield rows, rows + offset

    def _describe_sweep(self) -> Sweep:
        hashes = self.row_hashes, self._seeded_hashes
        return Sweep(self._snapshot_version, *hashes, self._shard_order, self._sorted_row_offsets)

    def _collect_batch(self, batch: ChunkBatch, collected: ByteArray) -> NDArray[np.bool_]:
        sweep, row_format = self._describe_sweep(), batch.chunks[0].row_format
        with self._cancellation.access_rows(), self._lock:
            is_clean = collect_rows(self.arrays, sweep, row_format, batch.indices, collected)
            self._sweep_count += 1
        self._cancellation.notify()
        return is_clean

    def _encode_batch(
        self,
        batch: ChunkBatch,
        is_clean: NDArray[np.bool_],
        collected: ByteArray,
        output: ByteArray,
    ) -> tuple[list[ChunkEntry], memoryview]:
        """Return the entries of the chunks, with offsets in `output`, and their bytes there."""
        chunks, records, rows, indices = batch
        shard, layout, row_format = chunks[0][:3]
        hasher = create_row_hasher(layout, shard.table_index, 0, shard.column_count)
        constants = self._describe_sweep(), row_format, records, hasher
        decoded = np.empty(shard.column_count, np.float32)
        with self._cancellation.access_rows():
            offsets, change, corrupt_row_ids = encode_chunks(
                *constants, rows, indices, collected, is_clean, decoded, output
            )
            with self._digest_lock:
                self.digest = (self.digest + int(change)) % DIGEST_MODULUS
                self.swept_bytes += len(rows) * layout.get_row_bytes(shard.column_count)
            for chunk, row_id in zip(chunks, corrupt_row_ids.tolist(), strict=True):
                if row_id >= 0:
                    self.has_corrupt_row = True
                    raise DigestMismatchError(
                        f"row {row_id} of table {chunk.layout.name} has changed in memory "
                        "without an update"
                    )
        content, ranges = output[: offsets[-1]].data, itertools.pairwise(offsets.tolist())
        return [
            build_entry(chunk.shard, chunk.rows, start, content[start:stop])
            for chunk, (start, stop) in zip(chunks, ranges, strict=True)
        ], content
