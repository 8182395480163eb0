"""Round trips of the encodings, and seeded fuzzing of their parsers."""

import collections
import contextlib

import numpy as np
import pytest

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import BLOCK_BYTES, PieceWriter, verify_file
from shardembed.checkpoint.format.chunk_kernels import ChunkRows
from shardembed.checkpoint.format.chunks import (
    ChunkEntry,
    decode_chunk,
    decode_index,
    encode_index,
    select_entries,
)
from shardembed.checkpoint.format.records import (
    MAX_PLAIN_MANIFEST_BYTES,
    CommitHead,
    Manifest,
    decode_record,
    encode_record,
)
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.redundancy.remote import FILE_METHOD, FileRequest
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.config.tables import build_table_layouts
from shardembed.errors import ShardembedError
from shardembed.numerics.digest import hash_rows
from shardembed.numerics.rows import initialize_rows
from shardembed.storage.plan import Shard
from shardembed.storage.shards import LocalShard
from shardembed.system.cancellation import Cancellation
from shardembed.system.compression import FRAME_MAGIC
from tests.support.checkpoints import CheckpointCluster, build_job, check_commit
from tests.support.peak_memory import measure_peak_bytes


def mutate_bytes(content, rng):
    mutated = bytearray(content)
    for _ in range(rng.integers(1, 4)):
        start = int(rng.integers(len(mutated) + 1))
        size = int(rng.integers(1, 5))
        replaced_count = size if rng.random() < 0.8 else int(rng.integers(40))
        mutated[start : start + replaced_count] = rng.bytes(size)
    return memoryview(bytes(mutated))


def encode_chunk(layout, rows):
    arrays = [np.zeros((layout.row_count, array.shape[1]), np.float32) for array in rows[1:]]
    local = LocalShard(Shard(0, 0, layout.row_count, 0, layout.width, 1), layout, *arrays)
    local.weights[rows.positions], local.state[rows.positions] = rows[1:]
    tracker, blocks = RowTracker([local], [], Cancellation()), []
    tracker.allocate_buffer(1, None)
    tracker.mark_rows(rows.positions)
    tracker.begin_snapshot([])
    stream = BlockStream(2**23, blocks.append)
    (entry,) = tracker.sweep_snapshot(stream)
    stream.finish()
    return entry, *blocks


def draw_chunk(width, density, rng, optimizer="adam"):
    layouts = build_table_layouts(build_job(((2000, width),), optimizer), 1)
    positions = np.flatnonzero(rng.random(300 if density > 0.1 else 2000) < density)
    bit_counts = rng.integers(1, 39, (len(positions), 1))
    units = rng.integers(-(2**bit_counts), 2**bit_counts, (len(positions), width))
    weights = (units * layouts[0].weight_quantization_step).astype(np.float32)
    weights[0, 0], weights[1, -1], weights[2] = -0.0, 1e-30, 0.0
    state = rng.random((len(positions), layouts[0].get_state_width(width)), np.float32)
    rows = ChunkRows(positions, weights, state)
    return layouts, rows, *encode_chunk(layouts[0], rows)


@pytest.mark.parametrize("width", [1, 3, 16, 40, 128])
@pytest.mark.parametrize("density", [0.01, 0.9])
def test_chunk_round_trip_keeps_every_bit(width, density):
    layouts, rows, entry, content = draw_chunk(width, density, np.random.default_rng(width))
    decoded = decode_chunk(layouts[0], entry, content, "file")
    assert [array.tobytes() for array in decoded] == [array.tobytes() for array in rows]


@pytest.mark.parametrize("width", [3, 40])
@pytest.mark.parametrize("density", [0.01, 0.9])
def test_mutated_chunks_and_indices_are_refused_or_stay_in_bounds(width, density):
    rng = np.random.default_rng(0)
    layouts, _, entry, content = draw_chunk(width, density, rng, "sgd")
    refusal_count = 0
    for index in range(2000):
        try:
            chunk, entries = mutate_bytes(content, rng), [entry]
            if index % 2:
                mutated = mutate_bytes(encode_index(entries), rng)
                chunk, entries = (
                    content,
                    decode_index(mutated, "file", len(content), layouts),
                )
            for item in entries:
                rows = decode_chunk(layouts[item.region.table_index], item, chunk, "file")
                assert item.region.position_start <= rows.positions[0] <= rows.positions[-1] < 2000
                assert rows.weights.shape == (len(rows.positions), item.region.column_count)
        except CorruptFileError:
            refusal_count += 1
    assert refusal_count > 500


def test_mutated_records_raise_only_corrupt_file_error(cluster):
    cluster.begin_generation(range(3))
    cluster.train(2)
    rng = np.random.default_rng(0)
    for record, record_type in [
        (cluster.head, CommitHead),
        (cluster.coordinator.manifest, Manifest),
    ]:
        content = encode_record(record)
        assert decode_record(content, record_type, "file") == record
        for _ in range(3000):
            with contextlib.suppress(CorruptFileError):
                decode_record(mutate_bytes(content, rng), record_type, "file")


def test_invalid_file_requests_are_refused_without_harm(cluster):
    cluster.begin_generation(range(2))
    cluster.train()
    host, rng = cluster.members[0], np.random.default_rng(0)
    name = cluster.list_files("*-h0-*.full")[0].name

    def send_request(request):
        return host.client.call(host.server.address, FILE_METHOD, bytes(request), b"data")

    for request in [
        FileRequest("read", "../events.jsonl", 0, 1),
        FileRequest("read", name, 0, 2**40),
        FileRequest("append", name.replace("-g1-", "-g0-")),
        FileRequest("append", name, 5),
    ]:
        with pytest.raises(ShardembedError):
            send_request(encode_record(request))
    assert b"exists" in send_request(encode_record(FileRequest("finish", name)))[0]
    send_request(encode_record(FileRequest("discard", name)))
    for _ in range(500):
        with contextlib.suppress(ShardembedError):
            send_request(mutate_bytes(encode_record(FileRequest("read", name, 1, 99)), rng))
    cluster.begin_generation(range(2), is_full=True)
    assert not cluster.needs_commit


@pytest.mark.parametrize("size", [0, 1, BLOCK_BYTES - 24, BLOCK_BYTES, 2 * BLOCK_BYTES + 5])
def test_trailer_detects_changed_contents_and_names(tmp_path, size):
    directory, payload = CommitDirectory(tmp_path), np.random.default_rng(size).bytes(size)
    writer = PieceWriter(directory, "a")
    writer.append(payload[:7])
    writer.append(payload[7:])
    writer.finish()
    blocks, content = [], (tmp_path / "a").read_bytes()
    verify_file(directory, "a", len(content), blocks.append)
    assert b"".join(blocks) == payload
    for name, changed in [("b", content), ("a", content[:-1]), ("a", b"x" + content)]:
        (tmp_path / name).write_bytes(changed)
        with pytest.raises(CorruptFileError):
            verify_file(directory, name, len(changed), blocks.append)


@pytest.mark.parametrize("optimizer", ["sgd", "adagrad", "rowwise_adagrad", "adam"])
def test_digest_depends_on_every_value_and_on_its_position(optimizer):
    layout = build_table_layouts(build_job(((10, 70),), optimizer), 1)[0]
    value_count = 70 + layout.get_state_width(70)
    row_ids, values = np.full(value_count, 3), np.zeros((value_count, value_count), np.float32)
    weights = np.empty((value_count, 70), np.float32)
    initialize_rows(layout, row_ids, 0, weights)
    values[:, :70] = weights

    def hash_values(table_index, ids):
        return hash_rows(layout, table_index, ids, 0, values[:, :70], values[:, 70:]).tolist()

    assert set(hash_values(0, row_ids)) == {0}
    values.view(np.uint32)[np.diag_indices(value_count)] ^= 1
    hashes = hash_values(0, row_ids) + hash_values(1, row_ids) + hash_values(0, row_ids + 1)
    assert len(set(hashes) - {0}) == 3 * value_count


def test_large_manifest_is_compressed_and_restores(tmp_path):
    with CheckpointCluster(tmp_path) as cluster:
        cluster.cluster_state = bytes(2 * MAX_PLAIN_MANIFEST_BYTES)
        cluster.begin_generation(range(3))
        cluster.train()
        assert cluster.head.manifest.byte_count < MAX_PLAIN_MANIFEST_BYTES / 10
        check_commit([tmp_path], cluster.head)
        cluster.begin_generation(range(2), spares=[2])
        assert cluster.coordinator.manifest.cluster_state == cluster.cluster_state
    with pytest.raises(CorruptFileError, match="not a valid record"):
        decode_record(FRAME_MAGIC + bytes(range(64)), Manifest, "manifest")


def test_index_entries_are_selected_in_linear_memory():
    rng = np.random.default_rng(0)

    def draw_shards(table_count):
        bounds = zip(rng.integers(0, table_count, 20_000), rng.integers(0, 9, 20_000), strict=True)
        return [
            Shard(int(t), int(s), int(s) + 2, 0, 4, int(rng.choice([1, 1, 3]))) for t, s in bounds
        ]

    regions, shards = draw_shards(11_000), draw_shards(10_000)
    content = encode_index(
        [ChunkEntry(region, 1, index, 1, 0) for index, region in enumerate(regions)]
    )
    fields = np.frombuffer(content, "<u8").reshape(len(regions), -1)
    selected, peak_bytes = measure_peak_bytes(select_entries, fields, shards)
    assert peak_bytes < 2**25
    by_table = collections.defaultdict(list)
    for shard in shards:
        by_table[shard.table_index].append(shard)
    assert selected[:, -3].tolist() == [
        index
        for index, region in enumerate(regions)
        if any(
            own.row_multiplier != region.row_multiplier
            or abs(own.position_start - region.position_start) < 2
            for own in by_table[region.table_index]
        )
    ]
