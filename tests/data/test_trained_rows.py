"""Whether an ancestor has trained on a row follows from its snapshot and the table's field IDs."""

import pyarrow as pa
import pytest
from msgspec.structs import replace
from pyiceberg.catalog import load_catalog

from shardembed.data.listing import get_patterns, list_dataset
from shardembed.data.table_overlap import find_common_file, list_selections
from tests.support.warehouse import IcebergWriter, create_rows


@pytest.fixture
def select_rows(load_table_job):
    """Its result records a run, and returns the test of whether a later filter repeats a row."""

    def load_job(writer, condition):
        source = writer.source | ({"filter": condition} if condition else {})
        return load_table_job(source, features=("item",))

    def select_rows(writer, condition, **changes):
        job = load_job(writer, condition)
        selections = [
            replace(x, **changes) for x in list_selections(job, list_dataset(job, "train"))
        ]
        return lambda text: bool(
            find_common_file(get_patterns(load_job(writer, text), "train"), selections)
        )

    return select_rows


@pytest.mark.parametrize("condition", [None, "dt >= '2027-01-01' -- no upper bound"])
@pytest.mark.parametrize("is_expired", [False, True])
def test_rows_that_were_appended_later_are_new(create_writer, select_rows, condition, is_expired):
    writer = create_writer(())
    writer.append_rows(create_rows(1, 0))
    is_repeated = select_rows(writer, condition)
    for day in 2, 3, 4:
        writer.compact_files()
        if is_expired:
            writer.expire_snapshots()
        writer.append_rows(create_rows(day, 40 * day))
        writer.compact_files()
        assert not is_repeated(f"dt = '2027-01-0{day}'")
        assert is_repeated(f"dt IN ('2027-01-01', '2027-01-0{day}')") and is_repeated(None)


def test_filters_follow_their_columns_through_renames(create_writer, select_rows):
    writer = create_writer(())
    writer.append_rows(create_rows(1, 0))
    is_repeated = select_rows(writer, "user.age < 20 AND NOT (label IS NULL) -- the first half")
    for name, new_name in ("user.age", "years"), ("label", "x"), ("score", "label"), ("x", "score"):
        writer.rename_column(name, new_name)
    assert not is_repeated("user.years >= 20")
    assert is_repeated("user.years = 5")  # Its score, which is now called `label`, is null.


@pytest.mark.parametrize("changes", [{}, {"spec_ids": None, "column_ids": None}], ids=["", "0.5.0"])
def test_dropped_partition_field_of_version_1_hides_no_row(
    tmp_path, monkeypatch, select_rows, changes
):
    rows = pa.concat_tables(create_rows(day, 40 * day) for day in (1, 2, 3))
    writer = IcebergWriter(tmp_path / "table", rows.schema, (), tmp_path / "db", monkeypatch)
    catalog = load_catalog(writer.source["catalog"])
    catalog.drop_table("ads.clicks")
    writer.table = catalog.create_table(
        "ads.clicks", rows.schema, properties={"format-version": "1"}
    )
    writer.table.update_spec().add_identity("dt").commit()
    writer.append_rows(rows)
    is_repeated = select_rows(writer, "dt <= '2027-01-02'", **changes)
    writer.table.update_spec().remove_field("dt").commit()
    writer.compact_files()
    assert is_repeated("dt >= '2027-01-02'") and not is_repeated("dt >= '2027-01-03'")
