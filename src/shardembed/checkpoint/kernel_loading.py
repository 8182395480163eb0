"""Compiles or loads the kernels of commits and restores, so that no step waits for the compiler."""

import functools

import numpy as np

from shardembed.checkpoint.files import BLOCK_BYTES
from shardembed.checkpoint.format.chunk_kernels import ShardTarget, place_rows
from shardembed.checkpoint.format.chunks import decode_chunk, list_needed_positions
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.redundancy.stripes import decode_rows, encode_block
from shardembed.checkpoint.relocation.slot_assignment import SLOT, fill_slots
from shardembed.checkpoint.relocation.slot_loader import copy_rows_to_slots
from shardembed.checkpoint.relocation.slot_map import select_entries, write_sources
from shardembed.checkpoint.relocation.slot_permutation import load_permutation_kernels
from shardembed.checkpoint.restore_kernels import load_restore_kernels
from shardembed.checkpoint.snapshot.page_population import touch_pages
from shardembed.checkpoint.snapshot.slot_contents import freeze_slots
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.config.job import DataConfig, Job, TableConfig
from shardembed.config.tables import build_table_layouts
from shardembed.export.initialization.rounding import round_chunk
from shardembed.export_format.rows import RowChunk
from shardembed.jit.compilation import load_kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.digest import create_row_hasher, hash_rows
from shardembed.numerics.row_format import decode_block16_rows, store_block16_rows
from shardembed.numerics.seeding import hash_stored_rows
from shardembed.storage.plan import Shard
from shardembed.storage.row_keys import build_row_keys
from shardembed.storage.shards import LocalShard
from shardembed.system.cancellation import Cancellation


@functools.cache
def load_checkpoint_kernels() -> None:
    """Snapshot, encode, decode and warm-start one row."""
    table = TableConfig(name="table", num_embeddings=1, embedding_dim=LANE_COUNT)
    layout = build_table_layouts(Job(data=DataConfig(train=""), tables=(table,)), 1)[0]
    weights, state = np.zeros((1, LANE_COUNT), np.float32), np.zeros((1, 1), np.float32)
    local = LocalShard(Shard(0, 0, 1, 0, LANE_COUNT, 1), layout, weights, state)
    rows = np.zeros(1, np.int64)
    tracker = RowTracker([local], [], Cancellation())
    tracker.mark_rows(build_row_keys(0, rows))
    tracker.allocate_buffer(1, None)
    touch_pages(tracker.buffer, 0)
    tracker.begin_snapshot([])
    no_slots = np.zeros(0, np.int32)
    freeze_slots(no_slots, no_slots, no_slots, 0, tracker.row_hashes, tracker.row_hashes)
    no_sources = np.zeros(0, np.uint8)
    write_sources(no_slots, no_sources, no_sources)
    select_entries(no_slots, no_sources)
    stream = BlockStream(BLOCK_BYTES, lambda block: None)
    output = stream.get_free_space()
    for entry in tracker.sweep_snapshot(stream):
        target = ShardTarget(
            weights, state, tracker.versions[0], rows == 0, 1, 1, 0, 0, LANE_COUNT, 0, True
        )
        content = output[: entry.byte_count].data
        positions = list_needed_positions(entry, content, "", target, False, False)
        chunk = decode_chunk(layout, entry, content, "", positions)
        place_rows(chunk, target, 0)
        copy_rows_to_slots(chunk, tracker.arrays.shards, rows, rows.astype(np.int32))
    round_chunk(layout, RowChunk(0, 0, rows, weights, state), "")
    load_kernel(decode_block16_rows, weights, rows, weights)
    load_kernel(store_block16_rows, weights, weights, rows, 0, 0.0)
    local.reset_rows(rows)
    decode_rows(dict(enumerate(encode_block(output[:2], 2, 3)[:2])), 0, output[:2])
    no_versions, no_holders = np.zeros(0, np.uint16), np.zeros(0, np.int16)
    fill_slots(np.zeros((1, 2), np.int64), no_versions, no_holders, np.zeros(0, SLOT))
    load_permutation_kernels(tracker.arrays.shards)
    hash_rows(layout, 0, local.get_row_ids(rows), 0, weights, state)
    hasher = create_row_hasher(layout, 0, 0, LANE_COUNT)
    hash_stored_rows(local.describe_rows(), rows, hasher, tracker.row_hashes)
    load_restore_kernels()
