import shutil

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.data.listing import Listing, check_same_listing, list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from tests.support.jobs import create_job, write_job
from tests.support.samples import convert_to_lists, read_split


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("logs", ["a.parquet", "day=1/b.parquet", "day=1/hour=2/c.parquet"]),
        ("logs/*", ["a.parquet", "day=1/b.parquet", "day=1/hour=2/c.parquet"]),
        ("logs/*.parquet", ["a.parquet"]),
        ("logs/day=?/*.parquet", ["day=1/b.parquet"]),
        ("logs/**/[ac].parquet", ["a.parquet", "day=1/hour=2/c.parquet"]),
        ("['logs/day=1/b.parquet', 'logs/a.parquet']", ["day=1/b.parquet", "a.parquet"]),
    ],
)
def test_patterns(tmp_path, pattern, expected):
    directory = tmp_path / "job [1]"
    path = write_job(directory)
    (directory / "logs/day=1/hour=2").mkdir(parents=True)
    for name in ("a.parquet", "day=1/b.parquet", "day=1/hour=2/c.parquet"):
        shutil.copy(directory / "eval/part-00000.parquet", directory / "logs" / name)
    for name in ("_SUCCESS", "._a.parquet", "day=1/.b.parquet.crc"):
        (directory / "logs" / name).touch()
    job = load_job(path, [f"data.train={pattern}"])
    files = list_dataset(job, "train").files
    assert [file.name[-9:] for file in files] == [name[-9:] for name in expected]
    assert read_split(job).sample_count == 50 * len(expected)


def test_listing_is_valid_under_another_mount_path(tmp_path):
    job = create_job(tmp_path / "a")
    listing, expected = list_dataset(job, "train"), read_split(job)
    received = msgspec.msgpack.decode(msgspec.msgpack.encode(listing), type=Listing)
    moved_job = load_job((tmp_path / "a").rename(tmp_path / "b") / "job.toml")
    assert list_dataset(moved_job, "train") == received
    assert next(iterate_batches(moved_job, received, "train")).dense[0, 0] == expected.dense[0, 0]


def test_changed_files_are_named(tmp_path):
    job = create_job(tmp_path)
    stored = list_dataset(job, "train")
    write_job(tmp_path, data_seed=1, sample_counts=[150])
    with pytest.raises(InvalidInputError, match=r"part-00000\.parquet has changed"):
        next(iterate_batches(job, stored, "train"))
    with pytest.raises(InvalidInputError, match=r"part-00000\.parquet has changed"):
        check_same_listing(stored, list_dataset(job, "train"))
    (tmp_path / "train/part-00001.parquet").rename(tmp_path / "train/z.parquet")
    with pytest.raises(InvalidInputError, match=r"part-00001\.parquet is missing, and 2 more"):
        check_same_listing(stored, list_dataset(job, "train"))


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("data.train=absent/*.parquet", "No input file matches .*absent"),
        ("data.train=['train', 'train/*1.parquet']", "00001.parquet is listed twice"),
        ("data.train=job.toml", "does not end with a Parquet footer"),
        ("data.train=empty.parquet", "no train samples"),
        ("data.label=click", "00000.parquet has no column 'click'"),
        ("data.format=csv", "is a Parquet file"),
    ],
)
def test_invalid_input_is_refused_before_training(tmp_path, override, message):
    path = write_job(tmp_path)
    pq.write_table(pa.table({}), tmp_path / "empty.parquet")
    with pytest.raises(InvalidInputError, match=message):
        list_dataset(load_job(path, [override]), "train")


def test_files_may_differ_in_column_order_and_types(tmp_path):
    job = create_job(tmp_path)
    expected = read_split(job)
    path = tmp_path / "train/part-00001.parquet"
    table = pq.read_table(path)
    columns = {"unused.label": [{"item": 1, "x": [2]}] * len(table)}
    columns |= {name: table[name] for name in reversed(table.column_names)}
    columns["tag"] = table["tag"].cast(pa.large_list(pa.uint8()))
    columns["label"] = table["label"].cast(pa.bool_())
    pq.write_table(pa.table(columns), path, compression="zstd", data_page_version="2.0")
    assert convert_to_lists(read_split(job)) == convert_to_lists(expected)


@pytest.mark.parametrize("column_name", ["unused", "item"])
def test_only_used_columns_are_read_and_their_checksums_are_verified(tmp_path, column_name):
    job = create_job(tmp_path, sample_counts=[300])
    path = tmp_path / "train/part-00000.parquet"
    table = pq.read_table(path).append_column("unused", pa.array(range(300)))
    pq.write_table(table, path, write_page_checksum=True, compression="none", use_dictionary=False)
    column = pq.read_metadata(path).row_group(0).column(table.column_names.index(column_name))
    content = bytearray(path.read_bytes())
    content[column.data_page_offset + column.total_compressed_size - 8] ^= 1
    path.write_bytes(content)
    if column_name == "unused":
        assert read_split(job).sample_count == 300
    else:
        with pytest.raises(InvalidInputError, match=r"00000\.parquet.*checksum"):
            read_split(job)


def test_corrupt_file_gives_valid_samples_or_an_input_error(tmp_path):
    job = create_job(tmp_path, sample_counts=[100])
    path = tmp_path / "train/part-00000.parquet"
    original = np.fromfile(path, np.uint8)
    rng = np.random.default_rng(0)
    error_count = 0
    for _ in range(300):
        content = original.copy()
        content[rng.integers(0, len(content), 2)] = rng.integers(0, 256, 2)
        content.tofile(path)
        try:
            batch = read_split(job)
        except InvalidInputError:
            error_count += 1
            continue
        assert np.all(np.diff(batch.offsets) >= 0) and batch.offsets[-1] == len(batch.ids)
        assert np.all((batch.ids >= 0) & (batch.ids < 200))
    assert error_count > 0
