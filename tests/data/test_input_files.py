"""Which files a job reads, in which order, and which it refuses."""

import bz2
import gc
import gzip
import lzma
import os
import shutil

import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.config.loader import load_job
from shardembed.data.description import FileDescriber
from shardembed.data.listing import (
    build_listing,
    check_same_listing,
    find_entries,
    get_patterns,
    list_dataset,
    sort_listing,
)
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from shardembed.reference.preflight import run_checks
from shardembed.reference.trainer import run_reference
from tests.support.samples import convert_to_lists, read_split

JOB_TEXT = """
data = { train = "input", dense_features = ["price"] }
training = { batch_size = 4096 }
tables = [{ name = "item", num_embeddings = 1000, embedding_dim = 4 }]
"""
TABLE = pa.table({"label": [0, 1, 1], "price": [1.5] * 3, "item": [7] * 3})


def encode_table(table=TABLE, extension="parquet"):
    stream = pa.BufferOutputStream()
    if extension == "csv":
        arrow_csv.write_csv(table, stream)
    else:
        pq.write_table(table, stream, compression="none", use_dictionary=False)
    return stream.getvalue().to_pybytes()


PARQUET, CSV = encode_table(), encode_table(extension="csv")


def create_job(directory, files, *overrides):
    for name, content in files.items():
        path = directory / "input" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    (directory / "job.toml").write_text(JOB_TEXT)
    return load_job(directory / "job.toml", overrides)


def list_with_content_checksums(job):
    entries = find_entries(job, get_patterns(job, "train"))
    return build_listing(
        job, "train", FileDescriber(job, hashes_content=True).describe_files(entries)
    )


@pytest.mark.parametrize(
    "names",
    [
        ["day_2", "day_9.parquet", "day_10", "day_100"],
        ["y=2023/m=9/a", "y=2023/m=12/a", "y=2024/m=1/part-2", "y=2024/m=1/part-11"],
        ["a-1", "a.0", "a0", "a01", "a1", "a002", "a_0", "ab"],
    ],
)
def test_numbers_in_names_are_sorted_by_value(tmp_path, names):
    job = create_job(tmp_path, dict.fromkeys(names, PARQUET), "data.train=input/*")
    listing = list_dataset(job, "train")
    assert [file.name for file in listing.files] == names
    stored = sort_listing(listing, "lexicographic")
    assert [file.name for file in stored.files] == sorted(names)
    assert sort_listing(stored, "natural") == listing


@pytest.mark.parametrize("pattern", ["input", "input/**/*.parquet", "input/t/data/day=1/*"])
@pytest.mark.parametrize(
    ("log_file", "format_name"),
    [
        ("_delta_log/00000000000000000000.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/v2.metadata.json", "Iceberg"),
        ("metadata/00001-0b7c-4e1f.gz.metadata.json", "Iceberg"),
        ("snapshot/snapshot-1", "Paimon"),
        ("_spark_metadata/0", "Spark Structured Streaming"),
    ],
)
def test_table_with_a_transaction_log_is_refused(tmp_path, pattern, log_file, format_name):
    files = {"t/data/day=1/a.parquet": PARQUET, f"t/{log_file}": b"{}"}
    remedies = {"Delta Lake": 'format = "delta"', "Iceberg": 'format = "iceberg"'}
    remedy = remedies.get(format_name, "files by name")
    with pytest.raises(InvalidInputError, match=f"{format_name} table.*{remedy}"):
        list_dataset(create_job(tmp_path, files, f"data.train={pattern}"), "train")
    job = create_job(tmp_path, {}, "data.train=['input/t/data/day=1/a.parquet']")
    assert read_split(job).sample_count == 3


@pytest.mark.parametrize(
    ("link", "target", "pattern"),
    [
        ("latest", "input/t/day=1", "latest"),
        ("latest", "input/t/day=1", "latest/*.parquet"),
        ("days/1", "input/t/day=1", "days"),
        ("files/a.parquet", "input/t/day=1/a.parquet", "files"),
    ],
)
def test_symbolic_link_into_a_table_is_refused(tmp_path, link, target, pattern):
    files = {"t/day=1/a.parquet": PARQUET, "t/_delta_log/0.json": b"{}"}
    job = create_job(tmp_path, files, f"data.train={pattern}")
    (tmp_path / link).parent.mkdir(exist_ok=True)
    (tmp_path / link).symlink_to(tmp_path / target)
    with pytest.raises(InvalidInputError, match="Delta Lake table"):
        list_dataset(job, "train")
    shutil.rmtree(tmp_path / "input/t/_delta_log")
    assert read_split(job).sample_count == 3


@pytest.mark.parametrize("name", ["price", "item"])
def test_unreadable_page_names_its_column(tmp_path, name):
    group = pq.read_metadata(pa.BufferReader(PARQUET)).row_group(0)
    chunk = next(each for each in map(group.column, range(3)) if each.path_in_schema == name)
    start = chunk.data_page_offset
    content = PARQUET[:start] + b"\xff" * 8 + PARQUET[start + 8 :]
    with pytest.raises(InvalidInputError, match=f"a.parquet, column '{name}'"):
        read_split(create_job(tmp_path, {"a.parquet": content}))


def test_unsupported_type_names_its_column(tmp_path):
    table = pq.read_table(pa.BufferReader(PARQUET)).append_column("tags", [[[1]] * 3])
    table = table.append_column("extra (old)", pa.nulls(3, pa.map_("int64", "int64")))
    pq.write_table(table, stream := pa.BufferOutputStream(), store_schema=False)
    # Presto declared the keys of maps as optional.
    content = stream.getvalue().to_pybytes().replace(b"\x00\x18\x03key", b"\x02\x18\x03key")
    with pytest.raises(InvalidInputError, match=r"column 'extra \(old\)': Map keys"):
        list_dataset(create_job(tmp_path, {"a.parquet": content}), "train")


def test_directories_named_like_a_log_are_read(tmp_path):
    job = create_job(tmp_path, {"metadata/a": PARQUET, "snapshot/snapshot-1/a": PARQUET})
    assert read_split(job).sample_count == 6


@pytest.mark.parametrize("extension", ["parquet", "csv"])
@pytest.mark.parametrize(
    ("text", "value", "is_hashed"),
    [
        ("7", 7, "false"),
        ("07", 7, "false"),
        ("7", 7, "true"),
        ("10%3A00%2Fa", "10:00/a", "true"),
        ("__HIVE_DEFAULT_PARTITION__", None, "true"),
    ],
)
def test_partition_columns_equal_stored_columns(tmp_path, extension, text, value, is_hashed):
    table, override = TABLE.set_column(2, "item", [[value] * 3]), f"tables.item.hash={is_hashed}"
    expected = read_split(create_job(tmp_path / "stored", {"a": encode_table(table)}, override))
    files = {f"price=1.5/item={text}/a.{extension}": encode_table(table.select([0]), extension)}
    for pattern in ("input", "input/price=1.5/*/*"):
        job = create_job(tmp_path, files, override, f"data.train={pattern}")
        assert convert_to_lists(read_split(job)) == convert_to_lists(expected)


def test_stored_column_takes_precedence_over_a_partition_value(tmp_path):
    job = create_job(tmp_path, {"price=9/a.parquet": PARQUET, "price=9/b.csv": CSV})
    assert read_split(job).dense.tolist() == [[1.5]] * 6


def test_empty_and_sidecar_files_are_skipped(tmp_path):
    stored = list_dataset(create_job(tmp_path, {"000000_0": PARQUET}), "train")
    sidecars = ["schema.pbtxt", "README.md", "manifest", "dataset_info.json", "a.crc", "SUCCESS"]
    files = dict.fromkeys(["000001_0", "a.parquet", "a.csv", "a.csv.gz", "day_$folder$"], b"")
    job = create_job(tmp_path, files | dict.fromkeys(sidecars, b"text"))
    check_same_listing(stored, list_dataset(job, "train"))
    assert read_split(job).sample_count == 3
    with pytest.raises(InvalidInputError, match=r"a\.parquet is new"):
        check_same_listing(
            stored, list_dataset(create_job(tmp_path, {"a.parquet": PARQUET}), "train")
        )


@pytest.mark.parametrize("prefix", ["", "file://"])
def test_percent_signs_in_file_names_are_literal(tmp_path, prefix):
    files = {"time=10%3A00/a #1?.parquet": PARQUET, "100%/b%20.csv": CSV}
    job = create_job(tmp_path, files, f"data.train={prefix}{tmp_path}/input")
    assert read_split(job).sample_count == 6


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.csv.xz", lzma.compress(CSV), "unsupported compression.*XZ"),
        ("a.csv", lzma.compress(CSV), "compressed with XZ"),
        ("a.csv.snappy", b"\0\0\0\x10data", "unsupported compression.*Snappy"),
        ("a.tar.gz", gzip.compress(CSV), "archive format tar"),
        ("a.xlsx", b"PK\x03\x04data", "Excel"),
        ("a.csv", bz2.compress(CSV), r"compressed with bz2.*\.csv\.bz2"),
        ("a.csv.zst", gzip.compress(CSV), r"compressed with gzip.*\.csv\.gz"),
        ("a.parquet.gz", gzip.compress(PARQUET), "If it holds Parquet, decompress it"),
        ("a.avro", b"Obj\x01data", "Avro"),
        ("part-0.json", b'{"label": 1}', r"\*\.parquet"),
        ("a.parquet", b"", "files are empty"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unreadable_file_is_refused_with_its_cause(tmp_path, name, content, message):
    with pytest.raises(InvalidInputError, match=message):
        list_dataset(create_job(tmp_path, {name: content}), "train")


def test_parquet_file_with_the_name_of_a_sidecar_is_read(tmp_path):
    job = create_job(tmp_path, {"0.parquet": b"", "clicks.md": PARQUET, "part-0.ready": PARQUET})
    assert read_split(job).sample_count == 6


@pytest.mark.parametrize("pattern", ["input/t=1%3A0/*", "input/t=1%3A0", "input/t=1%3A0/a"])
def test_percent_signs_in_a_pattern(tmp_path, pattern):
    job = create_job(tmp_path / "job%3A1", {"t=1%3A0/a": PARQUET}, f"data.train={pattern}")
    assert read_split(job).sample_count == 3
    override = f"data.train=file://{tmp_path}/job%3A1/{pattern}"
    with pytest.raises(InvalidInputError, match="as %25"):
        read_split(create_job(tmp_path, {}, override))
    assert read_split(create_job(tmp_path, {}, override.replace("%", "%25"))).sample_count == 3


def test_parquet_file_may_be_named_after_its_codec(tmp_path):
    job = create_job(tmp_path, {"a.parquet.snappy": PARQUET, "b.parquet.gz": PARQUET})
    assert read_split(job).sample_count == 6


@pytest.mark.parametrize("has_unused_column", [False, True])
@pytest.mark.parametrize("changed_row", [2, 25_000, 49_999])
def test_one_changed_value_is_detected(tmp_path, has_unused_column, changed_row):
    labels = [index % 2 for index in range(50_000)]
    columns = {"item": labels, "price": labels, "unused": labels, "label": labels}
    if not has_unused_column:
        del columns["unused"]
    job = create_job(tmp_path, {"a": encode_table(pa.table(columns))})
    stored, status = list_with_content_checksums(job), (tmp_path / "input/a").stat()
    labels[changed_row] ^= 1
    create_job(tmp_path, {"a": encode_table(pa.table(columns))})
    os.utime(tmp_path / "input/a", ns=(status.st_atime_ns, status.st_mtime_ns))
    current = list_dataset(job, "train", known=stored)
    assert current.files[0].checksum == stored.files[0].checksum
    with pytest.raises(InvalidInputError, match="a has changed"):
        check_same_listing(stored, current)
    with pytest.raises(InvalidInputError, match="a has changed"):
        next(iterate_batches(job, stored, "train"))


def test_copy_of_a_file_is_accepted(tmp_path):
    stored = list_with_content_checksums(create_job(tmp_path / "original", {"a": PARQUET}))
    job = load_job(shutil.copytree(tmp_path / "original", tmp_path / "copy") / "job.toml")
    assert list_with_content_checksums(job).fingerprint == stored.fingerprint
    assert next(iterate_batches(job, stored, "train")).sample_count == 3


def test_footers_are_released_without_garbage_collection(tmp_path):
    def count_footers():
        return sum(type(item) is pq.FileMetaData for item in gc.get_objects())

    job = create_job(tmp_path, {str(index): PARQUET for index in range(20)})
    gc.disable()
    try:
        initial_count = count_footers()
        list_with_content_checksums(job)
        assert count_footers() <= initial_count
    finally:
        gc.enable()


def test_empty_files_are_counted(tmp_path):
    job = create_job(
        tmp_path, {"a.parquet": PARQUET, "b.parquet": b"", "c.csv": b"label,price,item\n"}
    )
    (check,) = (check for check in run_checks(job, None, False) if check.name == "empty files")
    assert check.is_warning and check.result.startswith("2 have no rows")
    assert run_reference(job, None)["empty_file_count"] == 2
    assert shardembed.train(job, state_dir=tmp_path / "state")["empty_file_count"] == 2
