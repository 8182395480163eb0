"""Divides a snapshot's rows into chunks, and joins small chunks for one call of each kernel.

With relocation, a host has a few hundred rows of each of thousands of ranges, and each call must
regain the GIL. See journal/design/commit-bytes.md.
"""

import bisect
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.chunks import MAX_CHUNK_BYTES, choose_difference_unit, is_packed
from shardembed.checkpoint.snapshot.sweep import CHUNK_DTYPE, RowFormat
from shardembed.config.tables import TableLayout
from shardembed.numerics.rows import INITIALIZER_CODES
from shardembed.storage.plan import Shard

MAX_BATCH_CHUNK_COUNT = 256

# Increasing rows of one shard, and the index of each in `SnapshotArrays.versions`.
RowLists = Iterable[tuple[NDArray[np.integer], NDArray[np.integer]]]


class SnapshotChunk(NamedTuple):
    """Increasing `rows` of `shard`, at `indices` of `SnapshotArrays.versions`."""

    shard: Shard
    layout: TableLayout
    row_format: RowFormat
    constants: tuple[int | float, ...]  # The fields of CHUNK_DTYPE after the first.
    rows: NDArray[np.integer]
    indices: NDArray[np.integer]  # Of the same type.


class ChunkBatch(NamedTuple):
    """Chunks with one row format and at most MAX_CHUNK_BYTES. The arrays concatenate theirs."""

    chunks: list[SnapshotChunk]
    records: NDArray[np.void]
    rows: NDArray[np.int64]
    indices: NDArray[np.int64]


def split_shard(
    shard: Shard, layout: TableLayout, row_lists: RowLists, max_span: int
) -> Iterator[SnapshotChunk]:
    width = shard.column_count
    row_format = RowFormat(
        column_count=width,
        is_packed=is_packed(layout, width),
        weight_header=layout.get_weight_header(width),
        weight_words=layout.get_weight_words(width),
        state_words=layout.get_state_width(width),
        is_state_row_wise=layout.optimizer.name == "rowwise_adagrad",
    )
    constants = (
        *(shard.table_index, shard.column_start, shard.position_start),
        *(pow(shard.row_multiplier, -1, layout.row_count), layout.row_count),
        *choose_difference_unit(layout, width),
        *(layout.initializer_key, INITIALIZER_CODES[layout.initializer]),
        *(layout.initializer_scale, layout.seeded_quantization_step),
    )
    max_row_count = MAX_CHUNK_BYTES // layout.get_row_bytes(width)
    for rows, indices in row_lists:
        while len(rows):
            # Unlike `searchsorted`, this keeps the GIL.
            count = bisect.bisect_left(
                rows, int(rows[0]) + max_span, hi=min(len(rows), max_row_count)
            )
            yield SnapshotChunk(shard, layout, row_format, constants, rows[:count], indices[:count])
            rows, indices = rows[count:], indices[count:]


def build_batch(chunks: list[SnapshotChunk]) -> ChunkBatch:
    records = np.array([(len(chunk.rows), *chunk.constants) for chunk in chunks], CHUNK_DTYPE)
    rows = join_arrays([chunk.rows for chunk in chunks])
    return ChunkBatch(chunks, records, rows, join_arrays([chunk.indices for chunk in chunks]))


def join_arrays(arrays: list[NDArray[np.integer]]) -> NDArray[np.int64]:
    """`np.concatenate` would release the GIL for each of `arrays`."""
    joined = np.frombuffer(bytearray().join(each.data for each in arrays), arrays[0].dtype)
    return joined.astype(np.int64, copy=False)


def join_chunks(chunks: Iterable[SnapshotChunk]) -> Iterator[ChunkBatch]:
    pending: list[SnapshotChunk] = []
    pending_bytes = 0
    for chunk in chunks:
        byte_count = len(chunk.rows) * chunk.layout.get_row_bytes(chunk.shard.column_count)
        if pending and (
            chunk.row_format != pending[0].row_format
            or chunk.rows.dtype != pending[0].rows.dtype
            or pending_bytes + byte_count > MAX_CHUNK_BYTES
            or len(pending) == MAX_BATCH_CHUNK_COUNT
        ):
            yield build_batch(pending)
            pending, pending_bytes = [], 0
        pending.append(chunk)
        pending_bytes += byte_count
    if pending:
        yield build_batch(pending)
