"""The size of a batch follows its decoded values, not its bytes in the file."""

import weakref

import numpy as np
import pyarrow as pa
import pyarrow.orc
import pyarrow.parquet as pq
import pytest

from shardembed.data.batch import concatenate_batches
from shardembed.data.decoding import transforms
from shardembed.data.decoding.decode import SampleDecoder
from shardembed.data.formats import list_lengths, orc_list_lengths, parquet
from shardembed.data.formats.orc import OrcSource
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.listing import list_dataset
from shardembed.data.reading.extents import InputReader
from shardembed.data.reading.invalid_rows import read_valid_batches
from shardembed.planner.statistics import collect_statistics
from tests.support.jobs import create_job
from tests.support.peak_memory import measure_peak_bytes

ROW_COUNT = 4096


def create_item_job(directory, columns, **options):
    columns = {"label": np.arange(ROW_COUNT) % 2} | columns
    defaults = {"dense_feature_count": 0, "eval_sample_count": 0, "row_group_size": ROW_COUNT}
    return create_job(directory, train_data=[columns], **defaults, **options)


@pytest.mark.parametrize("cell", [[7] * 500, ["category" * 5] * 100, "7," * 2000 + "7"])
def test_dictionary_encoded_cells_are_read_in_small_batches(tmp_path, monkeypatch, cell):
    monkeypatch.setattr(parquet, "MAX_BATCH_BYTES", 2**20)
    pq.write_table(pa.table({"item": [cell] * ROW_COUNT}), path := tmp_path / "items.parquet")
    assert path.stat().st_size < 2**16
    batches = [
        x.batch for x in parquet.ParquetSource(str(path)).read_rows([0], 5, ROW_COUNT, False)
    ]
    assert sum(batch.num_rows for batch in batches) == ROW_COUNT - 5
    assert 2**18 < max(batch.nbytes for batch in batches) < 1.1 * 2**20


def test_large_row_group_is_streamed_if_memory_is_low(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet, "read_available_memory", lambda: 2**26)
    ids = np.random.default_rng(0).integers(0, 2**62, 2**23)  # 64 MiB.
    table = pa.table({"item": pa.LargeListArray.from_arrays(np.arange(0, len(ids) + 1, 256), ids)})
    pq.write_table(table, path := tmp_path / "items.parquet", use_dictionary=False)
    initial_bytes = pa.total_allocated_bytes()
    for rows in parquet.ParquetSource(str(path)).read_rows([0], 0, len(table), False):
        assert pa.total_allocated_bytes() - initial_bytes < 2**25
        assert pa.Table.from_batches([rows.batch]) == table.slice(rows.first_row, len(rows.batch))
    assert rows.first_row + len(rows.batch) == len(table)


def write_uneven_lists(path, **options):
    """Write 1.2 million values in 40 consecutive rows of 20,000. Return each row's count."""
    lengths = np.random.default_rng(0).integers(0, 4, 20_000)
    lengths[12_345:12_385] = 30_000
    offsets = np.append(0, np.cumsum(lengths))
    lists = pa.LargeListArray.from_arrays(offsets, np.arange(offsets[-1]) % 100)
    nested = pa.LargeListArray.from_arrays(np.arange(len(lists) + 1), lists)
    table = pa.table({"row": np.arange(len(lists)), "item": lists, "nested": nested})
    pq.write_table(table, path, data_page_size=2**14, **options)
    return lengths


def read_batches(path, leaves, start=0, stop=20_000):
    return [x.batch for x in parquet.ParquetSource(str(path)).read_rows(leaves, start, stop, False)]


@pytest.mark.parametrize(
    "options",
    [
        *({"compression": name} for name in ("none", "snappy", "zstd", "gzip", "brotli", "lz4")),
        {"data_page_version": "2.0"},
        {"row_group_size": 6173},
        {"use_dictionary": False, "write_page_checksum": True},
    ],
    ids=str,
)
@pytest.mark.parametrize("block_count", [2**20, 2**13])
def test_consecutive_long_lists_are_read_in_small_batches(
    tmp_path, monkeypatch, options, block_count
):
    monkeypatch.setattr(parquet, "read_available_memory", lambda: 0)
    monkeypatch.setattr(list_lengths, "MAX_BLOCK_COUNT", block_count)
    write_uneven_lists(path := tmp_path / "items.parquet", **options)
    batches = read_batches(path, [0, 1, 2], 7000, 19_000)
    assert pa.Table.from_batches(batches) == pq.read_table(path)[7000:19_000]
    assert max(batch.nbytes for batch in batches) < 1.1 * parquet.MIN_BATCH_BYTES
    assert len(batches) < 40


def test_consecutive_long_orc_lists_are_read_in_small_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet, "read_available_memory", lambda: 0)
    write_uneven_lists(path := tmp_path / "items.parquet")
    pyarrow.orc.write_table(pq.read_table(path, columns=["item"]), path := tmp_path / "items.orc")
    batches = OrcSource(create_handle(str(path))).read_rows([0], 0, 20_000, False)
    assert max(rows.batch.nbytes for rows in batches) < 2 * parquet.MIN_BATCH_BYTES


@pytest.mark.parametrize(
    "options",
    [
        *({"compression": name} for name in ("uncompressed", "zlib", "snappy", "lz4", "zstd")),
        {"file_version": "0.11"},
        {"stripe_size": 1024, "batch_size": 617},
        {"dictionary_key_size_threshold": 1.0},
    ],
    ids=str,
)
def test_uneven_orc_lists_of_any_type_are_read_in_small_batches(tmp_path, monkeypatch, options):
    monkeypatch.setattr(parquet, "read_available_memory", lambda: 0)
    monkeypatch.setattr(orc_list_lengths, "read_available_memory", lambda: 0)
    monkeypatch.setattr(parquet, "MIN_BATCH_BYTES", 2**16)
    lengths = np.random.default_rng(0).integers(0, 3, 2000)
    lengths[1234:1274] = 500
    offsets, is_null = np.append(0, np.cumsum(lengths)), pa.array(lengths == 0)
    ids = pa.array(values := np.arange(offsets[-1]) % 100, mask=values == 7)
    events = pa.StructArray.from_arrays([ids, ids.cast("string")], ["id", "name"])
    lists = pa.ListArray.from_arrays(offsets, events, mask=is_null)
    columns = {
        "events": lists,
        "user": pa.StructArray.from_arrays([lists], ["events"], mask=is_null),
        "nested": pa.ListArray.from_arrays(np.arange(len(lists) + 1), lists),
        "map": pa.MapArray.from_arrays(offsets, values, ids),
    }
    # They make the stripe's footer compressible.
    table = pa.table(columns | {f"unused_{index}": [index] * len(lists) for index in range(30)})
    pyarrow.orc.write_table(table, path := tmp_path / "items.orc", **options)
    source = OrcSource(create_handle(str(path)))
    for index, name in enumerate(columns):
        rows = source.read_rows([2 * index, 2 * index + 1], 700, 1900, False)
        batches = [each.batch for each in rows]
        assert pa.Table.from_batches(batches)[name].equals(table[name][700:1900])
        assert max(batch.nbytes for batch in batches) < 2 * parquet.MIN_BATCH_BYTES
        assert len(batches) < 20


@pytest.mark.parametrize(("long_row_count", "max_batch_count"), [(1, 3), (4, 2000)])
def test_very_long_orc_lists_do_not_make_the_reader_hold_a_batch_per_row(
    tmp_path, monkeypatch, long_row_count, max_batch_count
):
    monkeypatch.setattr(parquet, "read_available_memory", lambda: 0)
    lengths = np.ones(2000, np.int64)
    lengths[1900 : 1900 + long_row_count] = 2**19  # 4 MiB each, which exceeds the limit of a batch.
    items = pa.ListArray.from_arrays(np.append(0, np.cumsum(lengths)), np.arange(lengths.sum()))
    table = pa.table({"item": items, "row": np.arange(2000)})
    pyarrow.orc.write_table(table, path := tmp_path / "items.orc")
    iterate_batches, references, live_counts = pyarrow.orc.ORCFile.iter_batches, [], []

    def track_batches(reader, size, stripes, names):
        for batch in iterate_batches(reader, size, stripes, names):
            if "row" in names:  # The scan reads only lists.
                references.append(weakref.ref(batch))
                live_counts.append(sum(each() is not None for each in references))
            yield batch

    monkeypatch.setattr(pyarrow.orc.ORCFile, "iter_batches", track_batches)
    rows = OrcSource(create_handle(str(path))).read_rows([0, 1], 0, 2000, False)
    assert pa.Table.from_batches([each.batch for each in rows]) == table
    assert len(references) <= max_batch_count
    assert max(live_counts) < 50  # Each takes about 1 KiB per column.


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_consecutive_long_orc_strings_are_read_in_small_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet, "read_available_memory", lambda: 0)
    cells = ["7"] * 20_000
    cells[12_345:12_385] = ["7" * 240_000] * 40
    pyarrow.orc.write_table(pa.table({"item": cells}), path := tmp_path / "items.orc")
    batches = OrcSource(create_handle(str(path))).read_rows([0], 0, 20_000, False)
    assert max(rows.batch.nbytes for rows in batches) < 2 * parquet.MIN_BATCH_BYTES


def test_scanner_counts_the_values_of_each_row(tmp_path):
    lengths = write_uneven_lists(path := tmp_path / "items.parquet", row_group_size=6173)
    sums = np.append(0, np.cumsum(2 * np.maximum(lengths, 1)))  # An empty list has one level.
    with pa.OSFile(str(path)) as file:
        scanner = list_lengths.ListScanner(file, pq.read_metadata(path), range(4), [1, 2])
        for start in range(0, 19_000, 97):
            expected = sums.searchsorted(sums[start] + 1000, "right") - 1 - start
            assert scanner.count_rows(start, 1000, 1000) == max(1, expected)


def test_corrupt_pages_are_left_to_arrow(tmp_path):
    write_uneven_lists(path := tmp_path / "items.parquet", compression="none")
    metadata, content = pq.read_metadata(path), np.fromfile(path, np.uint8)
    rng, start = np.random.default_rng(0), metadata.row_group(0).column(1).data_page_offset
    for _ in range(200):
        corrupt = content.copy()
        corrupt[start + rng.integers(0, 200, 3)] = rng.integers(0, 256, 3)
        scanner = list_lengths.ListScanner(pa.BufferReader(corrupt), metadata, range(1), [1])
        assert 1 <= scanner.count_rows(0, 20_000, 10**5) <= 20_000


def test_crosses_are_expanded_for_few_rows_at_once(tmp_path, monkeypatch):
    rng = np.random.default_rng(0)
    columns = {name: rng.integers(0, 1000, (ROW_COUNT, 20)).tolist() for name in "ab"}
    columns |= {"label": [0, 1, None, *[0] * (ROW_COUNT - 3)], "item": np.arange(ROW_COUNT) % 10}
    table = {"num_embeddings": 1000, "embedding_dim": 4}
    job = create_item_job(
        tmp_path,
        columns,
        tables=[table | {"name": "item"}, table | {"name": "ab", "hash": True, "max_length": 5}],
        data={"transforms": [{"name": "ab", "cross": ["a", "b"]}], "max_invalid_rows": 1},
    )
    listing = list_dataset(job, "train")
    valid_rows = pq.read_table(tmp_path / "train")[3:]

    def read_file():
        reader, reported = InputReader.create_for_listing(job, listing), []
        batches = read_valid_batches(
            reader, *listing.files, 0, ROW_COUNT, lambda row, _: reported.append(row)
        )
        return concatenate_batches(list(batches)).ids.tolist(), reported

    def decode_request():
        return SampleDecoder(job, True).decode_table(valid_rows).ids.tolist()

    for decode in (read_file, decode_request):
        monkeypatch.setattr(transforms, "MAX_PAIR_COUNT", 2**30)
        expected = decode()
        monkeypatch.setattr(transforms, "MAX_PAIR_COUNT", 2**14)
        result, peak_bytes = measure_peak_bytes(decode)
        assert result == expected
        assert peak_bytes < 8 * ROW_COUNT * 20 * 20  # Less than one array of all pairs.


@pytest.mark.parametrize("element", [7, "7"])
def test_truncated_batch_retains_no_discarded_ids(tmp_path, element):
    table = {"name": "item", "num_embeddings": 10, "embedding_dim": 4, "max_length": 2}
    job = create_item_job(tmp_path, {"item": [[element] * 500] * ROW_COUNT}, tables=[table])
    listing, previous_bytes = list_dataset(job, "train"), pa.total_allocated_bytes()
    batches = list(
        InputReader.create_for_listing(job, listing).read_batches(*listing.files, 0, ROW_COUNT)
    )
    assert sum(len(batch.ids) for batch in batches) == 2 * ROW_COUNT
    assert pa.total_allocated_bytes() - previous_bytes < 2**20  # All IDs have 16 MB.
    if element == "7":  # Arrow holds them before the truncation.
        assert collect_statistics(job, listing).decoded_element_rate == 500


@pytest.mark.parametrize("has_strings", [False, True])
def test_well_compressed_orc_stripe_is_decoded_in_parts(tmp_path, has_strings):
    row_count, length = 8192, 2000  # 125 MiB.
    if has_strings:
        items = pa.repeat("0" * 8 * length, row_count)
    else:
        ids = np.zeros(row_count * length, np.int64)
        items = pa.ListArray.from_arrays(np.arange(row_count + 1) * length, ids)
    table = pa.table({"item": items, "row": range(row_count)})
    pyarrow.orc.write_table(table, path := tmp_path / "items.orc", stripe_size=2**30)
    source = OrcSource(create_handle(str(path)))
    assert source.group_starts == [0, row_count]
    for start, stop in (0, row_count), (5000, 8000):
        row_numbers = []
        for rows in source.read_rows([0, 1], start, stop, False):
            assert rows.batch.get_total_buffer_size() < 1.1 * parquet.MAX_BATCH_BYTES
            row_numbers += rows.batch["row"].to_pylist()
        assert row_numbers == list(range(start, stop))
