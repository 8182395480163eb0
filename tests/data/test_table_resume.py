"""A resumed job reads the same rows of a table, in the same order and with the same columns."""

import os

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.config.snapshot_pins import get_snapshot_pins
from shardembed.data.listing import check_same_listing, list_dataset
from shardembed.data.warehouse.tables import pin_snapshots, read_table_files
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.lineage.renamed_run import check_renamed_run
from shardembed.export_format.provenance import Provenance
from tests.support.nights import JobSequence
from tests.support.warehouse import create_rows, create_table, read_row_numbers


@pytest.mark.parametrize("is_reordered", [False, True])
def test_conversion_to_a_table_must_keep_the_file_order(load_table_job, tmp_path, is_reordered):
    (directory := tmp_path / "clicks").mkdir()
    for index, name in enumerate(["a.parquet", "b.parquet"]):
        pq.write_table(pa.table({"row": [index], "label": [0]}), directory / name)
        os.utime(directory / name, (0, 1e9 + (-index if is_reordered else index)))
    stored = list_dataset(load_table_job("clicks", ["row"]), "train")
    deltalake.convert_to_deltalake(directory)
    current = list_dataset(load_table_job({"format": "delta", "url": "clicks"}, ["row"]), "train")
    if is_reordered:
        with pytest.raises(InvalidInputError, match=r"b.parquet now precedes a.parquet"):
            check_same_listing(stored, current)
    else:
        check_same_listing(stored, current)


@pytest.mark.parametrize("versioned_index", [0, 1])
def test_each_entry_keeps_its_own_snapshot(
    create_writer, load_table_job, tmp_path, versioned_index
):
    writer = create_writer()
    writer.append_rows(create_rows(1, 0))
    first = load_table_job(writer.source).data.train
    pin = {"version": first.version} if first.version else {"snapshot_id": first.snapshot_id}
    writer.append_rows(create_rows(2, 40))
    sources = [writer.source | {"filter": "dt = '2027-01-02'"}]
    sources.insert(versioned_index, writer.source | pin)
    pins = get_snapshot_pins(load_table_job(sources))
    writer.append_rows(create_rows(2, 80))
    job = pin_snapshots(load_job(tmp_path / "job.toml"), pins)
    assert sorted(read_row_numbers(job)) == list(range(80))


def test_single_pin_of_release_0_5_0_applies_to_all_entries(
    create_writer, load_table_job, tmp_path
):
    writer = create_writer()
    writer.append_rows(pa.concat_tables([create_rows(1, 0), create_rows(2, 40)]))
    sources = [writer.source | {"filter": f"dt = '2027-01-0{day}'"} for day in (1, 2)]
    source = load_table_job(sources).data.train[-1]
    writer.append_rows(create_rows(1, 80))
    pins = {f"train/{source.table_id}": source.get_pin()}
    assert read_row_numbers(pin_snapshots(load_job(tmp_path / "job.toml"), pins)) == list(range(80))


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_renames_do_not_change_the_columns_of_imported_files(
    create_writer, load_table_job, tmp_path
):
    writer = create_writer(())
    pq.write_table(create_rows(1, 0), tmp_path / "imported.parquet")
    writer.table.add_files([str(tmp_path / "imported.parquet")])
    writer.rename_column("user.age", "years")
    job = load_table_job(writer.source, ["item"], dense_features=["row", "user.years"])
    stored = list_dataset(job, "train")
    for name, new_name in [("row", "x"), ("score", "row"), ("x", "score"), ("item", "items")]:
        writer.rename_column(name, new_name)
    writer.add_integer_column("item")
    writer.rename_column("user.country", "age")
    read_table_files.cache_clear()
    check_same_listing(stored, list_dataset(job, "train"))
    assert read_row_numbers(job) == [row for row in range(40) for _ in range(2)]


@pytest.mark.parametrize("table_format", ["delta", "iceberg"])
def test_new_run_name_requires_the_rows_of_the_commit(tmp_path, monkeypatch, table_format):
    rows = create_rows(1, 0)
    writer = create_table(table_format, tmp_path / "t", rows.schema, ["dt"], tmp_path, monkeypatch)
    writer.append_rows(rows)
    source = writer.source | {"filter": "dt = '2027-01-01'"}
    path = JobSequence(tmp_path).write_job(data={"train": source, "eval": None})
    unpinned_job = load_job(path, ["training.run_name=corrected"])
    job, stored = pin_snapshots(unpinned_job), Provenance("", None, 0, run_name="day")
    writer.append_rows(create_rows(2, 40))
    check_renamed_run(job, unpinned_job, stored)  # Only another day has changed.
    writer.delete_first_file_rows([3])
    with pytest.raises(InvalidJobError, match="new --job-id"):
        check_renamed_run(job, unpinned_job, stored)
    check_renamed_run(job, job, stored)  # The job file names the snapshot.
    check_renamed_run(job, unpinned_job, replace(stored, run_name="corrected"))
    check_renamed_run(job, unpinned_job, replace(stored, run_name=None))
    with pytest.raises(InvalidJobError, match="new --job-id"):
        check_renamed_run(job, unpinned_job, replace(stored, run_name=None, end_reason="completed"))
