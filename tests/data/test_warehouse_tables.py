import decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.manifest import DataFileContent
from pyiceberg.transforms import DayTransform, MonthTransform

from shardembed.config.loader import load_job
from shardembed.config.table_source import TableSource
from shardembed.data.formats.page_decoder import MIN_ROW_COUNT
from shardembed.data.listing import list_dataset
from shardembed.data.overlap import check_held_out
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.extents import InputReader, build_extents
from shardembed.data.warehouse.tables import pin_snapshots, pin_source, read_table_files
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.lineage.repeated_files import find_repeated_file, identify_files
from tests.support.jobs import write_job_file
from tests.support.s3 import start_s3
from tests.support.warehouse import create_rows, read_row_numbers


def test_order_is_by_partition_and_then_by_commit(create_writer, check_digest):
    writer = create_writer()
    commits = [create_rows(10, 120), create_rows(2, 0), create_rows(9, 80), create_rows(2, 40)]
    for rows in commits:
        writer.append_rows(rows)
    check_digest(writer.source, pa.concat_tables(commits).sort_by("row"))


def test_partition_values_need_no_path(create_writer, check_digest):
    rows = create_rows(1, 0, 4).append_column("site", [["a b/%2F", "x=y", "é", None]])
    writer = create_writer(["site"], rows=rows)
    writer.append_rows(rows)
    check_digest(writer.source, rows, features=["site"])


def test_filters_select_the_rows_of_sql(create_writer, load_table_job):
    writer = create_writer()
    for day in (1, 2, 3):
        writer.append_rows(create_rows(day, 40 * (day - 1)))
    scores = {row: row % 7 for row in range(120) if row % 5}
    expected_rows = {
        "dt >= '2027-01-02'": range(40, 120),
        "dt = '2027-01-01' or row between 100 and 102": [*range(40), 100, 101, 102],
        "score != 3": [row for row in scores if scores[row] != 3],
        "not (score in (1, 2) or row < 50)": [
            row for row in scores if scores[row] not in (1, 2) and row >= 50
        ],
        "score is null and dt < '2027-01-02'": range(0, 40, 5),
        "score is not null and row > -1": scores,
        "user.country = 'DE'": range(1, 120, 3),
        "time >= '2027-01-03T00:01:55'": range(115, 120),
    }
    for condition, expected in expected_rows.items():
        job = load_table_job(writer.source | {"filter": condition})
        assert read_row_numbers(job) == list(expected), condition


def test_pruning_keeps_each_file_with_a_matching_row(create_writer, load_table_job):
    columns = {
        "site": ["a", "o'k", None],
        "ratio": pa.array([0.7, 0.1, float("nan")], pa.float32()),
        "price": pa.array(map(decimal.Decimal, ["1.50", "3.00", "4.25"]), pa.decimal128(6, 2)),
    }
    rows = pa.table(create_rows(1, 0, 3).to_pydict() | columns)
    writer = create_writer(["site"], rows=rows)
    writer.append_rows(rows)
    for condition, expected in {
        "ratio >= 0.7": [0],
        "not ratio < 1e5": [2],
        "price in (1.5, 3)": [0, 1],
        "row not between 1 and 1": [0, 2],
        "time >= '2027-01-01' and time < '2027-01-01 00:00:02'": [0, 1],
        "site > 'a' or row = 2": [1, 2],
        "not (site = 'o''k' or site is null)": [0],
    }.items():
        job = load_table_job(writer.source | {"filter": condition})
        assert read_row_numbers(job) == expected, condition


def test_filter_skips_the_files_of_other_partitions(create_writer):
    writer = create_writer()
    for day in (1, 2, 3):
        writer.append_rows(create_rows(day, 0))
    condition = "not (dt in ('2027-01-01', '2027-01-03') or user.age < 0)"
    assert len(read_table_files(pin_source(TableSource(**writer.source, filter=condition)))) == 1


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_earlier_partition_spec_comes_first(create_writer, load_table_job):
    writer = create_writer(())
    writer.table.update_spec().add_field("time", MonthTransform()).commit()
    writer.append_rows(create_rows(1, 0))
    writer.table.update_spec().remove_field("time_month").add_field("time", DayTransform()).commit()
    writer.append_rows(create_rows(2, 40))
    assert read_row_numbers(load_table_job(writer.source)) == list(range(80))


def test_error_counts_the_rows_that_a_filter_excludes(create_writer, load_table_job):
    writer = create_writer()
    writer.append_rows(create_rows(1, 0))
    job = load_table_job(writer.source | {"filter": "row in (1, 7, 30)"}, sample_weight="score")
    with pytest.raises(InvalidInputError, match="row 30, column 'score'"):
        read_row_numbers(job)


def test_invalid_filters_name_their_cause(create_writer, load_table_job):
    writer = create_writer()
    writer.append_rows(create_rows(1, 0))
    for condition, message in {
        "scor = 1": "no column 'scor'. Did you mean 'score'",
        "dt = 'today'": "'today' is not a value of column 'dt'",
        "row + 1 = 2": r"row \+ 1 is not a column",
        "row = score": "score is not a number",
        "user.country < 10": "holds strings, which are compared as text: write '10'",
        "time < '2027-01-02T00:00:00Z'": "write a time without an offset",
        "row = = 1": "not a SQL condition",
        "row > 40": "where row > 40 has no train samples",
    }.items():
        with pytest.raises((InvalidJobError, InvalidInputError), match=message):
            list_dataset(load_table_job(writer.source | {"filter": condition}), "train")


@pytest.mark.parametrize("row_count", [40, MIN_ROW_COUNT])
def test_columns_are_found_after_renames_and_additions(create_writer, load_table_job, row_count):
    writer, rows = create_writer(), create_rows(1, 0, row_count)
    writer.append_rows(rows)
    for name, new_name in [("row", "x"), ("score", "row"), ("x", "score"), ("user.age", "years")]:
        writer.rename_column(name, new_name)
    writer.rename_column("item", "items")
    writer.add_integer_column("item")
    job = load_table_job(writer.source, ["items"], dense_features=["score", "user.years"])
    listing = list_dataset(job, "train")
    (batch,) = InputReader.create_for_listing(job, listing).read_batches(
        *listing.files, 0, row_count
    )
    assert batch.dense.tolist() == [[row, row] for row in range(row_count)]
    assert np.diff(batch.offsets).tolist() == [row % 3 for row in range(row_count)]
    job = load_table_job(writer.source | {"filter": "item is null and score < 9"}, ["item"])
    assert read_row_numbers(job) == [row % 7 if row % 5 else 0 for row in range(9)]
    assert not any(
        len(batch.ids) for batch in iterate_batches(job, list_dataset(job, "train"), "train")
    )


def test_default_replaces_the_nulls_of_an_added_column(create_writer, check_digest):
    writer, rows = create_writer(), create_rows(1, 0)
    writer.append_rows(rows)
    writer.add_integer_column("brand")
    new_rows = create_rows(2, 40).append_column("brand", [[None, 3] * 20])
    writer.append_rows(new_rows)
    expected_rows = pa.concat_tables([rows.append_column("brand", [[7] * 40]), new_rows])
    check_digest(writer.source, expected_rows, features=["brand"], column_defaults={"brand": 7})


def test_deleted_rows_are_not_trained(create_writer, load_table_job, check_digest):
    writer = create_writer()
    writer.append_rows(create_rows(1, 0))
    writer.append_rows(create_rows(2, 40))
    earlier_job = load_table_job(writer.source)
    writer.delete_first_file_rows([0, 5, 6, 39])
    expected = [row for row in range(80) if row not in (0, 5, 6, 39)]
    assert sorted(writer.read_rows()["row"].to_pylist()) == expected
    check_digest(writer.source, writer.read_rows().sort_by("row"))
    assert read_row_numbers(load_table_job(writer.source | {"filter": "row > 5"})) == expected[4:]
    assert read_row_numbers(earlier_job) == list(range(80))


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_any_range_of_a_filtered_file_is_read(create_writer, load_table_job):
    writer = create_writer(())
    writer.table.update_spec().add_field("time", DayTransform()).commit()
    writer.table.transaction().set_properties(
        {"write.parquet.row-group-limit": 1500}
    ).commit_transaction()
    writer.append_rows(create_rows(1, 0, 15_000))
    job = load_table_job(writer.source | {"filter": "score = 2 and (row < 2000 or row > 11000)"})
    expected = [r for r in range(15_000) if r % 5 and r % 7 == 2 and not 2000 <= r <= 11_000]
    listing = list_dataset(job, "train")
    assert len(build_extents(listing).row_counts) == 3
    reader = InputReader.create_for_listing(job, listing)
    for start, stop in np.sort(np.random.default_rng(0).choice(len(expected), (30, 2), False)):
        batches = reader.read_batches(*listing.files, start, stop)
        assert [row for batch in batches for row in batch.dense.ravel()] == expected[start:stop]


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_equality_deletes_are_refused_by_name(create_writer, load_table_job):
    writer = create_writer()
    writer.append_rows(create_rows(1, 0))
    writer.delete_first_file_rows([1], DataFileContent.EQUALITY_DELETES)
    with pytest.raises(InvalidInputError, match="equality deletes"):
        list_dataset(load_table_job(writer.source), "train")


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_imported_files_are_read_from_a_metadata_file(create_writer, check_digest, tmp_path):
    writer, rows = create_writer(()), create_rows(1, 0)
    pq.write_table(rows, tmp_path / "imported.parquet")
    writer.table.add_files([str(tmp_path / "imported.parquet")])
    writer.rename_column("item", "items")
    source = {"format": "iceberg", "url": writer.table.metadata_location}
    check_digest(source, rows.rename_columns({"item": "items"}), features=["items"])


def test_snapshot_outlasts_changes_until_it_expires(create_writer, load_table_job):
    writer = create_writer()
    writer.append_rows(create_rows(1, 0))
    job = load_table_job(writer.source | {"filter": "row >= 0"})
    writer.append_rows(create_rows(1, 40))
    writer.compact_files()
    writer.rename_column("row", "number")
    read_table_files.cache_clear()
    assert read_row_numbers(job) == list(range(40))
    writer.expire_snapshots()
    read_table_files.cache_clear()
    with pytest.raises(InvalidInputError, match=r"expir.*start a new run"):
        list_dataset(job, "train")


@pytest.mark.parametrize("partition_names", [(), ("dt",)])
def test_compaction_does_not_hide_repeated_rows(create_writer, load_table_job, partition_names):
    def identify_night(condition):
        job = load_table_job(writer.source | {"filter": condition})
        listing = list_dataset(job, "train", hashes_content=True)
        return job, listing, identify_files(job, listing)

    writer = create_writer(partition_names)
    for index, day in enumerate((1, 2, 2)):
        writer.append_rows(create_rows(day, 40 * index))
    first_night = identify_night("dt <= '2027-01-02'")[2]
    writer.append_rows(create_rows(3, 120))
    writer.compact_files()
    assert find_repeated_file(*identify_night("dt >= '2027-01-02'"), [first_night])
    assert find_repeated_file(*identify_night("row >= 119"), [first_night])
    assert find_repeated_file(*identify_night("row >= 120"), [first_night]) is None


def test_filters_of_both_splits_must_not_overlap(create_writer, load_table_job):
    def check_filters(train, evaluation):
        job = load_table_job(
            writer.source | {"filter": train}, eval=writer.source | {"filter": evaluation}
        )
        check_held_out(job, list_dataset(job, "train"), list_dataset(job, "eval"))

    writer = create_writer()
    writer.append_rows(create_rows(1, 0))
    check_filters("row < 30", "row >= 30")
    with pytest.raises(InvalidJobError, match="filters of both"):
        check_filters("row <= 30", "row >= 30")


def test_table_on_s3(create_writer, check_digest, tmp_path):
    with start_s3(tmp_path / "s3") as bucket_url:
        writer = create_writer(url=f"{bucket_url}/warehouse")
        commits = [create_rows(1, 0), create_rows(2, 40)]
        for rows in commits:
            writer.append_rows(rows)
        check_digest(writer.source | {"filter": "row > 9"}, pa.concat_tables(commits)[10:])


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ({"format": "delta"}, "data.train must set url"),
        ({"format": "delta", "url": "t", "snapshot_id": 1}, "snapshot_id does not apply"),
        ({"format": "iceberg", "url": "t", "table": "a.b"}, "or else catalog and table"),
        ({"format": "delta", "url": "t", "filte": "x"}, "Did you mean 'filter'"),
        ({"format": "hudi", "url": "t"}, "Invalid choice"),
        ({"format": "delta", "url": "missing"}, "missing is not a Delta table"),
        ({"format": "iceberg", "url": "v1.metadata.json"}, r"Cannot read .*v1.metadata.json"),
        ({"format": "iceberg", "catalog": "unknown", "table": "a.b"}, "Iceberg table a.b"),
    ],
)
def test_invalid_sources_are_refused(tmp_path, source, message):
    tables = [{"name": "item", "num_embeddings": 5, "embedding_dim": 4}]
    path = write_job_file(tmp_path / "job.toml", {"data": {"train": source}, "tables": tables})
    with pytest.raises((InvalidJobError, InvalidInputError), match=message):
        pin_snapshots(load_job(path))


def test_path_ranges_expand_and_each_must_match(load_table_job, tmp_path):
    for index, day in enumerate(["01-30", "01-31", "02-01"]):
        (directory := tmp_path / f"dt=2027-{day}").mkdir()
        pq.write_table(create_rows(1, 40 * index), directory / "part.parquet")
    assert read_row_numbers(load_table_job("dt=2027-01-{30..31}")) == list(range(80))
    assert read_row_numbers(load_table_job("dt={2027-01-31..2027-02-01}")) == list(range(40, 120))
    with pytest.raises(InvalidInputError, match=r"No input file matches .*dt=2027-02-02"):
        list_dataset(load_table_job("dt=2027-02-{01..02}"), "train")


def test_defaults_fill_the_columns_that_a_file_lacks(check_digest, tmp_path):
    rows = create_rows(1, 0).select(["row", "label"])
    values = {"brand": "acme", "price": 0.1, "is_new": True, "shop": ""}
    filled_rows = rows.from_pylist([row | values for row in rows.to_pylist()])
    other_rows = rows.from_pylist(
        [
            row | {"brand": None, "price": 2.0, "is_new": False, "shop": "x"}
            for row in rows.to_pylist()
        ],
        filled_rows.schema,
    )
    (tmp_path / "logs").mkdir()
    pq.write_table(rows, tmp_path / "logs/1.parquet")
    (tmp_path / "logs/2.csv").write_text(
        "row,label\n" + "".join(f"{row},{row % 2}\n" for row in range(40))
    )
    pq.write_table(other_rows, tmp_path / "logs/3.parquet")
    check_digest(
        "logs",
        pa.concat_tables([filled_rows, filled_rows, other_rows]),
        features=["brand", "is_new", "shop"],
        dense_features=["price", "is_new"],
        column_defaults=values,
    )
