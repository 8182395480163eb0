"""Each file that a pattern names is read once, or the job is refused with the file's name."""

import os
import shutil

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.cluster.common.resume import migrate_baseline
from shardembed.compatibility.listing_fingerprints import has_fingerprint
from shardembed.config.loader import load_job
from shardembed.data.dense_vectors import expand_dense_vectors
from shardembed.data.description import get_entry_key
from shardembed.data.listing import (
    check_same_listing,
    find_entries,
    list_dataset,
)
from shardembed.errors import InvalidInputError
from shardembed.export.gate.baseline import Baseline
from shardembed.filesystems.filesystem import resolve_filesystem
from tests.support.numbered_input import create_item_job, encode_items, write_files
from tests.support.samples import read_split


@pytest.fixture(autouse=True)
def write_days(tmp_path):
    write_files(tmp_path, {f"logs/day_{day}/a.parquet": encode_items([day]) for day in (1, 2, 3)})


def read_items(directory, train, **data):
    return read_split(create_item_job(directory, train, **data)).ids.tolist()


@pytest.mark.parametrize(
    ("link", "target", "train"),
    [
        ("logs/latest", "day_3", "logs"),
        ("logs/latest", "day_3", "logs/*/*.parquet"),
        ("logs/latest.parquet", "day_3/a.parquet", "logs/**/*.parquet"),
        ("latest", "logs/day_3", ["logs", "latest"]),
    ],
)
def test_file_with_two_names_is_refused(tmp_path, link, target, train):
    (tmp_path / link).symlink_to(target)
    with pytest.raises(InvalidInputError, match=r"day_3/a\.parquet is listed twice.*latest"):
        read_items(tmp_path, train)
    assert read_items(tmp_path, link) == [3]


def test_links_to_ancestors_add_no_rows(tmp_path):
    for link, target in {"logs/logs": ".", "logs/day_1/up": "..", "logs/day_2/up": ".."}.items():
        (tmp_path / link).symlink_to(target)
    assert read_items(tmp_path, "logs") == [1, 2, 3]


@pytest.mark.parametrize(
    ("link", "train"),
    [
        ("logs/day_4", "logs"),
        ("logs/day_4", "logs/day_*/a.parquet"),
        ("logs/day_4/a.parquet", "logs/day_*/a.parquet"),
        ("logs/day_4/a.parquet", "logs/**/*.parquet"),
    ],
)
@pytest.mark.parametrize("is_cycle", [False, True])
def test_broken_link_is_refused(tmp_path, link, train, is_cycle):
    (path := tmp_path / link).parent.mkdir(exist_ok=True)
    path.symlink_to(path if is_cycle else tmp_path / "volume/a.parquet")
    with pytest.raises(InvalidInputError, match=f"{link} is a symbolic link"):
        read_items(tmp_path, train)


def test_broken_link_that_no_pattern_matches_is_ignored(tmp_path):
    for link in ("logs/.lock", "logs/day_1/notes.txt"):
        (tmp_path / link).symlink_to("absent")
    assert read_items(tmp_path, "logs/*/*.parquet") == [1, 2, 3]


@pytest.mark.parametrize("name", ["job.log", "job.log.1", "notes.txt"])
def test_broken_link_to_a_log_is_not_taken_for_a_directory(tmp_path, name):
    (tmp_path / "logs/day_1" / name).symlink_to("absent")
    assert read_items(tmp_path, "logs/**/*.parquet") == [1, 2, 3]


@pytest.mark.parametrize("name", ["day_4", "2024.03.01", "example.com", "source=app.log"])
def test_broken_link_that_can_be_a_directory_is_refused(tmp_path, name):
    (tmp_path / "logs" / name).symlink_to("absent")
    with pytest.raises(InvalidInputError, match=f"{name} is a symbolic link"):
        read_items(tmp_path, "logs/**/*.parquet")


def test_file_name_that_is_not_utf8_is_refused_only_if_it_matches(tmp_path):
    (path := tmp_path / "logs" / os.fsdecode(b"caf\xe9.parquet")).write_bytes(encode_items([4]))
    with pytest.raises(InvalidInputError, match=r"caf.*is not valid UTF-8"):
        read_items(tmp_path, "logs")
    (tmp_path / "logs/day_4").mkdir()
    (tmp_path / "logs/day_4/a.parquet").symlink_to(path)
    assert read_items(tmp_path, "logs/*/*.parquet") == [1, 2, 3, 4]


def test_pipe_is_refused(tmp_path):
    os.mkfifo(tmp_path / "logs/day_4.parquet")
    with pytest.raises(InvalidInputError, match=r"day_4\.parquet is a pipe"):
        read_items(tmp_path, "logs")


def test_file_named_like_a_wildcard_hides_no_other(tmp_path):
    write_files(tmp_path, {"logs/*": b""})
    assert read_items(tmp_path, "logs") == read_items(tmp_path, "logs/*") == [1, 2, 3]


@pytest.mark.parametrize("train", ["logs/**.parquet", "logs/day**t"])
def test_double_asterisk_within_a_name_matches_any_depth(tmp_path, train):
    write_files(tmp_path, {"logs/day_4.parquet": encode_items([4]), "logs/day_3/a.txt.x": b"x"})
    assert read_items(tmp_path, train) == [1, 2, 3, 4]


def test_parent_of_a_link_is_that_of_its_target(tmp_path):
    write_files(tmp_path, {"a.parquet": encode_items([9]), "logs/a.parquet": encode_items([4])})
    (tmp_path / "current").symlink_to("logs/day_1")
    job = create_item_job(tmp_path / "current", "../a.parquet", "commit.url=../commits")
    assert read_split(job).ids.tolist() == [4]
    assert job.commit.url == str(tmp_path / "logs/commits")
    assert read_items(tmp_path, "current/../a.parquet") == [4]
    create_item_job(tmp_path / "logs", "a.parquet")
    assert read_split(load_job(tmp_path / "current/../job.toml")).ids.tolist() == [4]
    assert resolve_filesystem(tmp_path / "current/../model")[1] == str(tmp_path / "logs/model")


@pytest.mark.parametrize("name", ["clicks.md", "clicks.py", "part-0.ready", "day.info.json"])
@pytest.mark.parametrize("has_header", [True, False])
def test_text_samples_with_the_name_of_a_sidecar_are_read(tmp_path, name, has_header):
    header = b"label;item\n" * has_header
    sidecars = {"README.md": b"Clicks; by country\n", "schema.txt": b"label;item\n", "done": b"1\n"}
    write_files(
        tmp_path / "text", {"a.de": header + b"1;1\n", name: header + b"true;2\n", **sidecars}
    )
    column_names = None if has_header else ["label", "item"]
    assert read_items(tmp_path, "text", delimiter=";", column_names=column_names) == [1, 2]


@pytest.mark.parametrize("character", "\x0b\x0c\x1c\x1d\x1e\x85\u2028\u2029")
@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
def test_only_newlines_end_the_samples_of_a_file_named_like_a_sidecar(tmp_path, character, newline):
    rows = "".join(f"1,{item},{character.join('abcd')}{newline}" for item in (2, 3))
    write_files(tmp_path, {"text/a.csv": b"1,1,a\n", "text/b.ready": rows.encode()})
    assert read_items(tmp_path, "text", column_names=["label", "item", "note"]) == [1, 2, 3]


def test_text_samples_with_the_name_of_a_sidecar_are_refused_among_parquet_files(tmp_path):
    write_files(tmp_path, {"logs/day_4.csv.done": encode_items([4], "csv")})
    with pytest.raises(InvalidInputError, match=r"day_4\.csv\.done does not end with a Parquet"):
        read_items(tmp_path, "logs")


@pytest.mark.parametrize(
    "content", [b"item\tbigint\nlabel\tbigint\n", b"item,int\nday,date\nlabel,int", b"item\nlabel"]
)
def test_schema_with_one_column_per_line_is_skipped(tmp_path, content):
    write_files(tmp_path, {"logs/schema.txt": content})
    assert read_items(tmp_path, "logs") == [1, 2, 3]


def test_rows_without_labels_are_no_sidecar(tmp_path):
    write_files(tmp_path, {"text/requests.md": b"item,note\n7,gift\n"})
    (entry,) = find_entries(create_item_job(tmp_path, "text"), [str(tmp_path / "text")])
    assert entry.name == "text/requests.md"


@pytest.mark.parametrize(
    ("name", "content", "is_input"),
    [
        ("README.md", b"# Candidates\nWritten nightly, after retrieval.\nDo not edit.\n", False),
        ("day.done", b"20270109\t5000\n", False),
        ("b.ready", b"8\tgift\n9\tsale\n", True),
    ],
)
def test_sidecars_of_input_without_header_and_label(tmp_path, name, content, is_input):
    write_files(tmp_path, {"text/a.tsv": b"7\tgift\n", f"text/{name}": content})
    job = create_item_job(tmp_path, "text")
    data = msgspec.structs.replace(job.data, column_names=("item", "note"))
    entries = find_entries(msgspec.structs.replace(job, data=data), [str(tmp_path / "text")])
    assert (f"text/{name}" in [entry.name for entry in entries]) == is_input


def test_sidecar_with_numbers_that_are_no_labels_is_skipped(tmp_path):
    write_files(tmp_path, {"text/a.csv": b"1,7\n", "text/a.metadata": b"1024,8192\n"})
    assert read_items(tmp_path, "text", column_names=["label", "item"]) == [7]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("stats.json", b'{"means": [\n0.5,\n0.25,\n0.75,\n0.5\n]}'),
        ("query.sql", b"SELECT label, item\nFROM clicks\nGROUP BY\n1, 2\n"),
    ],
)
def test_sidecar_with_lines_of_numbers_is_skipped(tmp_path, name, content):
    write_files(tmp_path, {"text/a.csv": b"1,7\n", f"text/{name}": content})
    assert read_items(tmp_path, "text", column_names=["label", "item"]) == [7]


def test_transactional_hive_table_is_refused(tmp_path):
    names = ["base_0000002_v0000031", "delta_0000001_0000001_0000", "delta_0000003_0000003"]
    write_files(tmp_path, {f"t/{name}/000000_0": encode_items([1]) for name in names})
    with pytest.raises(InvalidInputError, match="transactional Hive table"):
        read_items(tmp_path, "t")
    assert read_items(tmp_path, [f"t/{names[0]}", f"t/{names[2]}"]) == [1, 1]
    write_files(tmp_path, {f"u/base_2024030{day}/a": encode_items([day]) for day in (1, 2)})
    assert read_items(tmp_path, "u") == [1, 2]


@pytest.mark.parametrize(
    "names",
    [
        ("base_0000001", "base_0000002"),
        ("base_1000001", "base_1000002"),
        ("base_2024001", "base_2024002"),
        ("base_2024001", "delta_2024002_2024002"),
        ("base_2024001", "base_2024002_v0000123"),
    ],
)
def test_hive_table_with_loaded_files_is_refused(tmp_path, names):
    """The files of `LOAD DATA ... OVERWRITE` can have any names."""
    write_files(tmp_path, {f"t/{name}/{name}.parquet": encode_items([7]) for name in names})
    with pytest.raises(InvalidInputError, match="transactional Hive table"):
        read_items(tmp_path, "t")


@pytest.mark.parametrize("prefix", ["base_000000", "base_202400"])
def test_plain_directories_may_have_the_names_of_write_ids(tmp_path, prefix):
    write_files(tmp_path, {f"t/{prefix}{n}/a.parquet": encode_items([n]) for n in (1, 2)})
    with pytest.raises(InvalidInputError, match='add `directory_format = "plain"`'):
        read_items(tmp_path, "t")
    assert read_items(tmp_path, "t", directory_format="plain") == [1, 2]
    write_files(tmp_path, {"t/_delta_log/0.json": b"{}"})
    with pytest.raises(InvalidInputError, match="Delta Lake"):
        read_items(tmp_path, "t", directory_format="plain")


@pytest.mark.parametrize("train", ["mount", "mount/*/*.parquet", "mou*"])
def test_listing_is_independent_of_the_name_of_its_directory(tmp_path, train):
    stored = list_dataset(create_item_job(tmp_path, "logs"), "train", hashes_content=True)
    shutil.move(tmp_path / "logs", tmp_path / "mount")
    job = create_item_job(tmp_path, train)
    current = list_dataset(job, "train", hashes_content=True)
    assert current.fingerprint == stored.fingerprint
    check_same_listing(msgspec.structs.replace(stored, fingerprint="earlier release"), current)
    write_files(tmp_path, {"mount/day_2/a.parquet": encode_items([4])})
    with pytest.raises(InvalidInputError, match=r"day_2/a\.parquet has changed\. "):
        check_same_listing(stored, list_dataset(job, "train"))
    (tmp_path / "mount/day_2").rename(tmp_path / "mount/day_0")
    with pytest.raises(InvalidInputError, match=r"day_2/a\.parquet is missing"):
        check_same_listing(stored, list_dataset(job, "train"))


def test_fingerprint_of_an_earlier_release_is_recognized(tmp_path):
    write_files(tmp_path, {"text/a.csv": b"label,item\n1,1\n", "text/b.csv": b"label,item\n1,2\n"})
    job, fingerprint = (
        create_item_job(tmp_path, "text"),
        "55db64a3735a7fb1b12ded3b243af69b",
    )  # Of 0.4.0.
    assert has_fingerprint(list_dataset(job, "train"), fingerprint)
    write_files(tmp_path, {"text/b.csv": b"label,item\n1,3\n"})
    assert not has_fingerprint(list_dataset(job, "train"), fingerprint)


def test_baseline_of_an_earlier_release_survives_a_renamed_directory(tmp_path):
    write_files(tmp_path, {"new/a.csv": b"label,item\n1,1\n", "new/b.csv": b"label,item\n1,2\n"})
    stored_job, job = (create_item_job(tmp_path, name) for name in ("text", "new"))
    baseline = Baseline(None, "55db64a3735a7fb1b12ded3b243af69b")  # Of 0.4.0.
    listing = list_dataset(job, "train")
    migrated = migrate_baseline(baseline, stored_job, listing)
    migrated.check_listing(job, listing.fingerprint)
    assert migrate_baseline(migrated, job, listing) == migrated
    write_files(tmp_path, {"new/b.csv": b"label,item\n1,3\n"})
    assert migrate_baseline(baseline, stored_job, list_dataset(job, "train")) == baseline


def test_files_in_other_directories_have_other_cache_keys(tmp_path):
    def get_key(pattern):
        job = create_item_job(tmp_path, pattern)
        (entry,) = find_entries(job, [job.data.train])
        return get_entry_key(entry._replace(change_time=0))

    for link in ("current", "item=1", "item=2"):
        (tmp_path / link).symlink_to("logs/day_1")
    assert get_key("logs/day_1/*") == get_key("current/*") != get_key("logs/day_2/*")
    assert get_key("item=1/*") != get_key("item=2/*")


def test_partition_column_of_text_without_a_header(tmp_path):
    write_files(tmp_path, {f"t/item={item}/000000_0": b"1\x010.5\n" for item in (3, 4)})
    data = {"delimiter": "\x01", "column_names": ["label", "price"], "dense_features": ["price"]}
    batch = read_split(create_item_job(tmp_path, "t", **data))
    assert (batch.ids.tolist(), batch.dense.tolist()) == ([3, 4], [[0.5], [0.5]])


def test_column_that_is_not_in_column_names_is_refused(tmp_path):
    write_files(tmp_path, {"a.csv": b"1,2\n"})
    job = create_item_job(tmp_path, "a.csv", column_names=["label", "items"])
    with pytest.raises(InvalidInputError, match=r"'item' is not in data\.column_names.*'items'\?"):
        list_dataset(job, "train")


def test_dense_vector_may_be_null_in_the_first_file(tmp_path):
    for name, vector in {"a.parquet": None, "b.parquet": [1.0, 2.0]}.items():
        pq.write_table(pa.table({"label": [1], "item": [1], "x": [vector]}), tmp_path / name)
    job = expand_dense_vectors(create_item_job(tmp_path, "*.parquet", dense_features=["x"]))
    assert read_split(job).dense.tolist() == [[0, 0], [1, 2]]
