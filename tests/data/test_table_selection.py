"""The rows that a job selects from a table equal those of a full scan with the same filter."""

import datetime
import json
import operator
import random
from decimal import Decimal

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake.transaction import AddAction
from pyiceberg.transforms import MonthTransform
from pyiceberg.types import LongType, StructType

from shardembed.config.id_rules import adopt_unrecorded_settings
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from tests.support.warehouse import create_rows, read_row_numbers

START = datetime.datetime(2027, 1, 1)
COLUMNS = {
    "count": (pa.int64(), [-(2**53) - 1, -1, 0, 7, 2**53, 2**53 + 1]),
    "ratio": (pa.float64(), [-0.0, 0.0, 0.1, 0.5, 1e300]),
    "discount": (
        pa.decimal128(38, 18),
        [*map(Decimal, ["0", "0.07", "0.55", "1.1", "4.35", "1.100000000000000001"])],
    ),
    "site": (pa.string(), ["", "a", "a b", "o'k", "é", "z" * 80, "z" * 80 + "a"]),
    "day": (pa.date32(), [datetime.date(1969, 12, 31), datetime.date(2027, 1, 8)]),
    "time": (
        pa.timestamp("us"),
        [START + datetime.timedelta(microseconds=each) for each in (0, 1, 999, 1001, 10**12)],
    ),
    "is_new": (pa.bool_(), [False, True]),
}
USER_TYPE = pa.struct([pa.field("id", pa.int64(), nullable=False)])
COMPARISONS = {"=": operator.eq, "!=": operator.ne, "<": operator.lt, ">=": operator.ge}
COMPARISONS |= {"<=": operator.le, ">": operator.gt}


def format_literal(value):
    if isinstance(value, str | datetime.date):
        return "'{}'".format(str(value).replace("'", "''"))
    return str(value)


def draw_filter(generator, values_by_name, depth=2):
    """Return its text, and a function of a row with SQL's three values: 0, 0.5 for null, and 1."""
    kind = generator.choice(["term", "term", "AND", "OR", "NOT"]) if depth else "term"
    if kind != "term":
        (text, left), (other, right) = (
            draw_filter(generator, values_by_name, depth - 1) for _ in range(2)
        )
        if kind == "NOT":
            return f"NOT ({text})", lambda row: 1 - left(row)
        combine = min if kind == "AND" else max
        return f"({text}) {kind} ({other})", lambda row: combine(left(row), right(row))
    name = generator.choice(list(values_by_name))
    values = generator.sample(values_by_name[name], 2)
    symbol = generator.choice([*COMPARISONS, "IN", "IS NULL", "IS NULL"])
    if symbol == "IS NULL":
        return f"{name} IS NULL", lambda row: row[name] is None
    literals = ", ".join(map(format_literal, values))
    text = f"IN ({literals})" if symbol == "IN" else f"{symbol} {format_literal(values[0])}"

    def evaluate_row(row):
        if row[name] is None:
            return 0.5
        return row[name] in values if symbol == "IN" else COMPARISONS[symbol](row[name], values[0])

    return f"{name} {text}", evaluate_row


def draw_rows(generator, first_row):
    """A file has few distinct values, so that its bounds exclude many literals."""
    columns = {"row": range(first_row, first_row + 4), "label": [0] * 4}
    for name, (data_type, values) in COLUMNS.items():
        columns[name] = pa.array(
            generator.choices(generator.sample([*values, None], 2), k=4), data_type
        )
    users = generator.choices([None, {"id": generator.randrange(3)}], k=4)
    return pa.table(columns | {"user": pa.array(users, USER_TYPE)})


def read_selected_rows(job):
    try:
        return sorted(read_row_numbers(job))
    except InvalidInputError as error:
        assert "has no train samples" in str(error)
        return []


@pytest.mark.parametrize("partition_name", [None, "site", "discount", "day"])
def test_random_filters_select_the_rows_of_a_full_scan(
    create_writer, load_table_job, partition_name
):
    generator = random.Random(str(partition_name))
    commits = [draw_rows(generator, 4 * index) for index in range(5)]
    writer = create_writer([partition_name] if partition_name else [], rows=commits[0])
    for rows in commits[:4]:
        writer.append_rows(rows)
    writer.rename_column("count", "total")
    writer.add_integer_column("count")
    new_rows = commits[4].rename_columns({"count": "total"})
    writer.append_rows(new_rows.append_column("count", [[1, 2, None, 2]]))
    is_delta = writer.source["format"] == "delta"
    rows = (pa.table(writer.load_table().scan()) if is_delta else writer.read_rows()).to_pylist()
    assert len(rows) == 20
    for row in rows:
        row["user.id"] = row["user"] and row["user"]["id"]
        if is_delta and partition_name == "site":
            row["site"] = row["site"] or None  # As Delta's protocol says.
    values_by_name = {name: values for name, (_, values) in COLUMNS.items()}
    values_by_name |= {"total": COLUMNS["count"][1], "count": [1, 2], "user.id": [0, 1, 2]}
    for _ in range(60):
        text, evaluate_row = draw_filter(generator, values_by_name, generator.randrange(3))
        expected = sorted(row["row"] for row in rows if evaluate_row(row) == 1)
        job = load_table_job(writer.source | {"filter": text}, ["row"])
        assert read_selected_rows(job) == expected, text


@pytest.mark.parametrize("create_writer", ["delta"], indirect=True)
def test_long_filter_reads_the_log_once(create_writer, load_table_job, monkeypatch):
    writer = create_writer(())
    for index in range(3):
        writer.append_rows(create_rows(1, 100 * index, 2))
    predicates, file_uris = [], deltalake.DeltaTable.file_uris

    def record_predicate(table, file_pruning_predicate):
        predicates.append(file_pruning_predicate)
        return file_uris(table, file_pruning_predicate=file_pruning_predicate)

    monkeypatch.setattr(deltalake.DeltaTable, "file_uris", record_predicate)
    for text, expected in (
        ("({}) AND row > 0".format(" OR ".join(f"row = {x}" for x in range(101))), [1, 100]),
        (" AND ".join(f"(row > {x} OR row < 0)" for x in range(101)), [101, 200, 201]),
    ):
        predicates.clear()
        assert read_row_numbers(load_table_job(writer.source | {"filter": text})) == expected
        assert len(list(filter(None, predicates))) == 1


def test_entries_may_share_a_file_from_which_only_one_selects_rows(create_writer, load_table_job):
    commits = [create_rows(1, 0, 2), create_rows(1, 2, 2)]
    commits = [rows.append_column("ratio", [[x + 0.0] * 2]) for x, rows in enumerate(commits)]
    writer = create_writer(rows=commits[0])
    for rows in commits:
        writer.append_rows(rows)
    sources = [writer.source | {"filter": text} for text in ("ratio > 0.5", "ratio < 0.5")]
    assert read_row_numbers(load_table_job(sources)) == [2, 3, 0, 1]
    with pytest.raises(InvalidInputError, match="listed twice"):
        list_dataset(load_table_job([*sources, writer.source | {"filter": "row = 3"}]), "train")


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_first_and_last_date_filter_a_month_partition(create_writer, load_table_job):
    writer = create_writer(rows=(rows := create_rows(1, 0, 2)))
    writer.table.update_spec().remove_field("dt").commit()
    writer.table.update_spec().add_field("dt", MonthTransform(), "month").commit()
    writer.append_rows(rows)
    for text in "dt > '9999-12-31'", "dt < '0001-01-01'":
        source = writer.source | {"filter": f"{text} OR row = 1"}
        assert read_row_numbers(load_table_job(source)) == [1]


def test_filter_reads_int96_timestamps_of_any_year(load_table_job, tmp_path):
    times = [datetime.datetime(year, 12, 31, tzinfo=datetime.UTC) for year in (1, 2026, 9999)]
    rows = pa.table({"row": range(3), "label": [0] * 3, "expires_at": times})
    table = deltalake.DeltaTable.create(tmp_path / "clicks", rows.schema)
    path = tmp_path / "clicks/0.parquet"
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    action = AddAction(path.name, path.stat().st_size, {}, 0, True, json.dumps({"numRecords": 3}))
    table.create_write_transaction([action], "append", rows.schema)
    source = {"format": "delta", "url": "clicks", "filter": "expires_at > '2027-01-08T00:00:00Z'"}
    assert read_row_numbers(load_table_job(source, ["row"])) == [2]


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
@pytest.mark.parametrize("default_kind", ["none", "initial", "job"])
def test_added_field_has_one_value_in_each_struct(
    create_writer, load_table_job, check_digest, default_kind
):
    def create_events(**fields):
        histories = [None, [], [{"item": 1} | fields, None, {"item": 2} | fields]]
        users = [{"age": 3} | fields, None, {"age": None} | fields]
        return pa.table({"row": range(3), "label": [0, 1, 0], "history": histories, "user": users})

    writer = create_writer((), rows=create_events())
    writer.append_rows(create_events())
    value = None if default_kind == "none" else 7
    with writer.table.update_schema() as update:
        for parent in ("history", "user"):
            default = value if default_kind == "initial" else None
            update.add_column((parent, "kind"), LongType(), default_value=default)
    names = ["history.kind", "user.kind"]
    options = {"transforms": [{"name": name, "default": 5} for name in names]}
    defaults = dict.fromkeys(names, value) if default_kind == "job" else {}
    expected_rows = create_events(kind=value)
    check_digest(writer.source, expected_rows, features=names, column_defaults=defaults, **options)
    job = load_table_job(writer.source, names, column_defaults=defaults, **options)
    (batch,) = iterate_batches(job, list_dataset(job, "train"), "train")
    assert batch.offsets.tolist() == [0, 1, 2, 5, 6, 7, 8]
    old_job = adopt_unrecorded_settings(job, ("cell_rules",))
    (batch,) = iterate_batches(old_job, list_dataset(job, "train"), "train")
    assert batch.offsets.tolist() == list(range(7))  # Release 0.5.0 has one value in each row.
    job = load_table_job(writer.source | {"filter": "user.kind = 7"}, names)
    assert read_selected_rows(job) == ([0, 2] if default_kind == "initial" else [])


@pytest.mark.parametrize("create_writer", ["iceberg"], indirect=True)
def test_initial_default_in_an_added_struct_follows_the_cell_rules(create_writer, load_table_job):
    rows = create_rows(1, 0, 3)
    writer = create_writer((), rows=rows)
    writer.append_rows(rows)
    with writer.table.update_schema() as update:
        update.add_column("shop", StructType())
    with writer.table.update_schema() as update:
        update.add_column(("shop", "kind"), LongType(), default_value=7)
    job = load_table_job(writer.source, ["shop.kind"])
    listing = list_dataset(job, "train")
    assert listing.files[0].partition_values == (("shop.kind", "7"),)  # As 0.5.0 has stored it.
    for names, id_count in (((), 0), (("cell_rules",), 3)):
        (batch,) = iterate_batches(adopt_unrecorded_settings(job, names), listing, "train")
        assert len(batch.ids) == id_count
    assert read_selected_rows(load_table_job(writer.source | {"filter": "shop.kind = 7"})) == []


@pytest.mark.parametrize("create_writer", ["delta"], indirect=True)
def test_widened_decimal_is_one_id_in_all_files(create_writer, check_digest):
    def create_prices(data_type):
        prices = pa.array([Decimal("2.5")], data_type)
        offers = pa.ListArray.from_arrays([0, 1], pa.StructArray.from_arrays([prices], ["price"]))
        return pa.table({"row": [0], "label": [1], "price": prices, "offers": offers})

    old_rows, new_rows = create_prices(pa.decimal128(6, 2)), create_prices(pa.decimal128(8, 4))
    writer = create_writer((), rows=old_rows)
    writer.append_rows(old_rows)
    writer.replace_type("decimal(6,2)", "decimal(8,4)")
    writer.append_rows(new_rows)
    check_digest(
        writer.source, pa.concat_tables([new_rows] * 2), features=["price", "offers.price"]
    )
