"""Rows that are stored as differences from their seeded values keep every bit."""

import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.format.chunks import decode_chunk
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.config.tables import build_table_layouts
from shardembed.storage.plan import Shard
from shardembed.storage.shards import LocalShard
from shardembed.system.cancellation import Cancellation
from tests.checkpoint.test_formats import mutate_bytes
from tests.support.checkpoints import build_job

ROW_COUNT = 5003


def create_shard(weight_dtype, width, initializer="uniform"):
    """Return seeded rows of a shard whose positions and columns do not begin at 0."""
    job = build_job(((ROW_COUNT + 100, 32 + width),), weight_dtype=weight_dtype)
    job = replace(job, tables=(replace(job.tables[0], initializer=initializer),))
    layout = build_table_layouts(job, 1)[0]
    weights = np.zeros((ROW_COUNT, layout.get_weight_words(width)), np.float32)
    shard = Shard(0, 100, ROW_COUNT + 100, 32, 32 + width, 1009)
    local = LocalShard(shard, layout, weights, np.zeros((ROW_COUNT, 1), np.float32))
    local.initialize_range(0, ROW_COUNT)
    return local


def add_noise(local, rows, max_units, rng):
    units = rng.integers(-max_units, max_units + 1, (len(rows), local.shard.column_count))
    values = local.read_weights(rows) + units * local.layout.seeded_quantization_step
    local.write_weights(rows, values.astype(np.float32))


def sweep_rows(local, rows):
    tracker, blocks = RowTracker([local], [], Cancellation()), []
    tracker.allocate_buffer(1, None)
    tracker.mark_rows(rows)
    tracker.begin_snapshot([])
    stream = BlockStream(2**23, blocks.append)
    (entry,) = tracker.sweep_snapshot(stream)
    stream.finish()
    return entry, *blocks


@pytest.mark.parametrize("initializer", ["uniform", "normal", "constant"])
@pytest.mark.parametrize("width", [16, 17, 40, 128])
@pytest.mark.parametrize("weight_dtype", ["float32", "block16"])
def test_rows_of_any_distance_keep_every_bit(weight_dtype, width, initializer):
    rng, local = np.random.default_rng(width), create_shard(weight_dtype, width, initializer)
    rows = np.flatnonzero(rng.random(ROW_COUNT) < 0.5)
    add_noise(local, rows, 2 ** rng.integers(0, 34, (len(rows), 1)) - 1, rng)
    values = local.read_weights(rows[:8])
    values[0], values[1, :16], values[2, -1] = 0, values[1, :16] * 2, 2.0**20
    if weight_dtype == "float32":
        values[3:, 1] = -0.0, 1e-40, 1e-12, np.inf, np.nan
    local.write_weights(rows[:8], values)
    entry, content = sweep_rows(local, rows)
    for selected in rows, rows[1::3]:
        positions = None if selected is rows else selected + 100
        decoded = decode_chunk(local.layout, entry, content, "file", positions)
        assert decoded.positions.tolist() == (selected + 100).tolist()
        assert decoded.weights.tobytes() == local.read_weights(selected).tobytes()


@pytest.mark.parametrize(
    ("weight_dtype", "max_units", "weight_bytes"),
    [
        ("block16", 2**11 - 1, 4 + 12 * 16),
        ("float32", 2**19 - 1, 4 + 20 * 16),
        ("block16", 2**20, 1 + 260),
    ],
)
def test_size_of_a_row(weight_dtype, max_units, weight_bytes):
    local, rows = create_shard(weight_dtype, 128), np.arange(0, ROW_COUNT, 20)
    add_noise(local, rows, max_units, np.random.default_rng(0))
    entry, _ = sweep_rows(local, rows)
    # One byte of position, and four of optimizer state.
    assert entry.byte_count / len(rows) == pytest.approx(5 + weight_bytes, abs=1)


@pytest.mark.parametrize("stride", [1, 200])
def test_mutated_chunks_are_refused_or_stay_in_bounds(stride):
    rng, local, rows = np.random.default_rng(0), create_shard("block16", 40), np.arange(20) * stride
    add_noise(local, rows, 2 ** rng.integers(0, 20, (len(rows), 1)), rng)
    entry, content = sweep_rows(local, rows)
    decoded_count = 0
    for _ in range(3000):
        with contextlib.suppress(CorruptFileError):
            decoded = decode_chunk(local.layout, entry, mutate_bytes(content, rng), "file")
            assert (np.diff(decoded.positions) > 0).all()
            assert 100 <= decoded.positions[0] <= decoded.positions[-1] < entry.region.position_stop
            decoded_count += 1
    assert 0 < decoded_count < 2500
