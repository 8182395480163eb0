"""A row decodes alike from every file format and request form, alone and beside other rows.

Plain Python computes the expected keys from the manual's rules.
"""

import bisect
import csv
import datetime
import functools
import itertools
import math
import random

import numpy as np
import pyarrow as pa
import pyarrow.orc
import pyarrow.parquet as pq
import pytest

from shardembed.data.dense_vectors import load_expanded_job
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from shardembed.export.inference.requests import RequestDecoder
from tests.support.jobs import write_job_file

ROW_COUNT, MAX_LENGTH = 24, 4
SCALAR_VALUES = {"country": ["DE", "NA", "7"], "is_new": [True, False], "price": [0.5, 2.0]}
NUMBER_NAMES = {"price", "events.price", "ages"}
# A cross of one of these with scalars can be in the sequence group.
GROUP_NAMES = {"events.item", "events.price", "ages"}


def draw_row(generator):
    def draw_value(values):
        return generator.choice([*values, None])

    length = generator.choice([0, 0, 1, 1, 3])
    events = [
        {"item": draw_value([3, 2**60]), "price": draw_value([0.5, 2.0])} for _ in range(length)
    ]
    ages = [draw_value([0.25, 4.0]) for _ in events]
    tags = [draw_value(["a", "b", "7"]) for _ in range(generator.choice([0, 1, 2]))]
    return {name: draw_value(values) for name, values in SCALAR_VALUES.items()} | {
        "tags": tags or draw_value([[]]),
        "user": draw_value([{"topics": each} for each in (None, [], ["4"], ["x", None, "5"])]),
        "events": events or draw_value([[]]),
        "ages": draw_value([ages]) if ages in ([], [None]) else ages,
        "label": 0,
    }


def flatten_row(row):
    row, events = dict(row), row["events"]
    del row["events"]
    row["user.topics"] = (row.pop("user") or {}).get("topics")
    return row | {f"events.{x}": events and [each[x] for each in events] for x in ("item", "price")}


def draw_transforms(generator, has_lists):
    """Return them, and the results that can be in the sequence group."""
    sources = {
        name: [name]
        for name in [*SCALAR_VALUES, *["tags", "user.topics", *sorted(GROUP_NAMES)] * has_lists]
    }
    transforms = []
    for index in range(6):
        name, input_name = f"t{index}", generator.choice(list(sources))
        id_names = [each for each in sources if each not in NUMBER_NAMES]
        if input_name in NUMBER_NAMES:
            steps = {"input": input_name, "boundaries": [1]} | generator.choice(
                [{}, {"default": 3}]
            )
        elif generator.random() < 0.4:
            steps = {"input": input_name, "default": generator.choice(["other", 5])}
        else:
            steps = {"cross": generator.sample(id_names, 2)}
        inputs = [x for each in steps.get("cross", [input_name]) for x in sources[each]]
        if sum(each not in SCALAR_VALUES for each in inputs) < 4:
            sources[name] = inputs
            transforms.append({"name": name} | steps)
    if has_lists:  # Only a default after a cross with a longer list shows what a null cell is.
        sources["pairs"] = sources["filled"] = generator.sample(["tags", "user.topics"], 2)
        transforms.append({"name": "pairs", "cross": sources["pairs"]})
        transforms.append({"name": "filled", "input": "pairs", "default": 5})
    lists = {
        x["name"]: [y for y in sources[x["name"]] if y not in SCALAR_VALUES] for x in transforms
    }
    return transforms, [x for x in lists if len(lists[x]) == 1 and lists[x][0] in GROUP_NAMES]


def compute_key(value):
    if value is None or not isinstance(value, str) or value.isdigit():
        return None if value is None else int(value)
    step = lambda key, byte: (key ^ byte) * 0x100000001B3 % 2**64  # noqa: E731
    return functools.reduce(step, value.encode(), 0xCBF29CE484222325)


def cross_keys(left, right):
    if left is None or right is None:
        return None
    key = (left + 0x9E3779B97F4A7C15) % 2**64
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    key = (key ^ key >> 27) * 0x94D049BB133111EB % 2**64
    return ((key ^ key >> 31) + right) % 2**64


def compute_expected_row(job, row):
    """Return the keys of each feature. Those of a sequence have None for each null element."""
    row, transforms = flatten_row(row), job.data.transforms
    group_names = {name for group in job.data.sequences for name in group.features}
    if group_names and row["ages"] is None:
        row["ages"] = [None] * len(row["events.item"] or ())
    cells = {x: [y] if x in SCALAR_VALUES else y or [] for x, y in row.items() if x != "label"}
    cells = {x: y if x in NUMBER_NAMES else list(map(compute_key, y)) for x, y in cells.items()}
    aligned_names = set(group_names)
    for transform in reversed(transforms):
        aligned_names.update(transform.input_names if transform.name in aligned_names else ())
    for transform in transforms:
        values, default = cells[transform.input_names[0]], transform.default
        if transform.cross:
            values = [cross_keys(*x) for x in itertools.product(values, cells[transform.cross[1]])]
        if default is not None:
            values = values or ([] if transform.name in aligned_names else [None])
            values = [compute_key(default) if each is None else each for each in values]
        if transform.boundaries:
            values = [None if x is None else bisect.bisect(transform.boundaries, x) for x in values]
        cells[transform.name] = values
    return {
        x.name: [key for key in cells[x.name] if key is not None or x.name in group_names]
        for x in job.features
    }


def list_decoded_rows(job, batches):
    rows = []
    for batch in batches:
        bags = iter(np.split(batch.ids.view(np.uint64), batch.offsets[1:-1]))
        mask_offsets, masks = batch.sequence_masks[:2] if batch.sequence_masks else ([], [])
        masks = iter(np.split(masks, mask_offsets[1:-1]))
        rows += (batch_rows := [{} for _ in range(batch.sample_count)])
        for feature, row in itertools.product(job.features, batch_rows):
            keys = next(bags).tolist()
            mask = (
                next(masks) if job.has_mask(feature) and batch.sequence_masks else [1] * len(keys)
            )
            row[feature.name] = [keys.pop(0) if is_id else None for is_id in mask]
    return rows


def format_cell(value, marker, has_brackets):
    if not isinstance(value, list):
        return marker if value is None else str(value)
    text = "|".join(format_cell(each, marker, has_brackets) for each in value)
    return f"[{text or 'null' * len(value)}]" if has_brackets or value == [None] else text


def write_files(directory, rows):
    table = pa.Table.from_pylist(rows)
    pq.write_table(table, directory / "rows.parquet")
    pyarrow.orc.write_table(table, directory / "rows.orc")
    names = ["rows.parquet", "rows.orc"]
    for index, style in enumerate([("", False), ("NULL", False), ("nan", True), ("\\N", True)]):
        cells = [{x: format_cell(y, *style) for x, y in flatten_row(row).items()} for row in rows]
        with open(directory / f"{index}.csv", "w") as file:
            csv.writer(file).writerows([cells[0].keys(), *(each.values() for each in cells)])
        pq.write_table(pa.Table.from_pylist(cells), directory / f"{index}.parquet")
        names += [f"{index}.csv", f"{index}.parquet"]
    return names


def write_inferred_files(directory, rows):
    """Write one file per row, after files whose types do not show the lists. Return all rows."""
    directory.mkdir()
    null_row = dict.fromkeys(rows[0]) | {"label": 0}
    nans = {name: [math.nan] for name in flatten_row(null_row)} | {"label": [0]}
    pq.write_table(pa.table(nans)[:0], directory / "a.parquet")
    (directory / "b.csv").write_text(",".join(nans) + "\n")
    for index in range(9):
        pq.write_table(pa.table(nans), directory / f"c{index}.parquet")
    for index, row in enumerate(rows):
        pq.write_table(pa.Table.from_pylist([row]), directory / f"d{index:02}.parquet")
    return [null_row] * 9 + rows


def convert_like_pandas(value):
    if isinstance(value, dict):
        return {key: convert_like_pandas(each) for key, each in value.items()}
    if isinstance(value, list):
        return list(map(convert_like_pandas, value)) or np.array([])
    return math.nan if value is None else value


def convert_like_json(value):
    if isinstance(value, dict):
        return {key: each for key, each in value.items() if each is not None}
    return list(map(convert_like_json, value)) if isinstance(value, list) else value


def replace_cells(value, old, new):
    if isinstance(value, dict):
        return {key: replace_cells(each, old, new) for key, each in value.items()}
    return new if value == old else value


def create_requests(rows, has_separator):
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    yield columns
    yield pa.table(columns)
    for convert in (convert_like_pandas, convert_like_json):
        yield {name: list(map(convert, values)) for name, values in columns.items()}
    users = [row["user"] and replace_cells(row["user"], None, "NULL") for row in rows]
    yield columns | {"user": users}
    if has_separator:
        yield columns | {"user": [replace_cells(row["user"], [], "[]") for row in rows]}
    rows = list(map(flatten_row, rows))
    yield {name: [row[name] for row in rows] for name in rows[0]}
    for marker in ("", "NULL"):  # As `fillna` writes them, also between lists.
        yield {
            name: [marker if row[name] is None else row[name] for row in rows] for name in rows[0]
        }
    if has_separator:
        yield {name: [replace_cells(row[name], [], "[]") for row in rows] for name in rows[0]}
        yield {name: [format_cell(row[name], "None", False) for row in rows] for name in rows[0]}


def load_cell_job(directory, data, features):
    document = {
        "data": data,
        "model": {"factory": "unused:Model"},
        "tables": [{"name": features, "num_embeddings": 64, "embedding_dim": 4, "dynamic": True}],
    }
    return load_expanded_job(write_job_file(directory / "job.toml", document))


def read_batches(job):
    return iterate_batches(job, list_dataset(job, "train"), "train")


@pytest.mark.parametrize("seed", range(12))
def test_random_rows_decode_alike_in_every_form(tmp_path, seed):
    generator, has_lists = random.Random(seed), seed % 4 > 0
    rows = [draw_row(generator) for _ in range(ROW_COUNT)]
    transforms, group_names = draw_transforms(generator, has_lists)
    data, features = {"transforms": transforms}, [each["name"] for each in transforms]
    if seed % 4 > 1:
        features.append("events.item")
        group = {"features": ["events.item", *group_names], "dense_features": ["ages"]}
        data["sequences"] = [group | {"name": "history", "max_length": MAX_LENGTH}]
    job_rows = write_inferred_files(tmp_path / "parts", rows)
    job = load_cell_job(tmp_path, data | {"train": "parts"}, features)
    expected = [compute_expected_row(job, row) for row in job_rows]
    assert list_decoded_rows(job, read_batches(job)) == expected
    for name in write_files(tmp_path, rows):
        options = {"list_separator": "|"} if has_lists and name[0].isdigit() else {}
        job = load_cell_job(tmp_path, data | options | {"train": name}, features)
        expected = [compute_expected_row(job, row) for row in rows]
        assert list_decoded_rows(job, read_batches(job)) == expected, name
        if name not in ("rows.parquet", "0.csv"):
            continue
        decoder = RequestDecoder(job)
        subsets = [[index] for index in range(ROW_COUNT)]
        for indices in [*subsets, *(generator.sample(range(ROW_COUNT), x) for x in (2, 2, 3, 20))]:
            for request in create_requests([rows[index] for index in indices], bool(options)):
                decoded = list_decoded_rows(job, decoder.decode_request(request))
                assert decoded == [expected[index] for index in indices], request


def test_missing_vectors_and_fields_are_valid_alone_and_in_a_batch(tmp_path):
    complete_row = {"x": [1.0, 2.0], "user": {"age": 3.0, "geo": {"city": 4}, "y": [5.0]}}
    pq.write_table(pa.Table.from_pylist([complete_row | {"label": 0}]), tmp_path / "rows.parquet")
    data = {"train": "rows.parquet", "dense_features": ["x", "user.age", "user.y"]}
    decoder = RequestDecoder(load_cell_job(tmp_path, data, ["user.geo.city"]))
    for row in ({"x": math.nan, "user": math.nan}, {"x": np.array([]), "user": {"other": 1}}):
        for rows in ([row], [row, complete_row]):
            (batch,) = decoder.decode_request({name: [each[name] for each in rows] for name in row})
            assert (batch.dense[0].tolist(), batch.offsets[1]) == ([0] * 4, 0)
    with pytest.raises(InvalidInputError, match=r"user\.age"):
        list(decoder.decode_request({"x": [None], "user": [{"age": object()}]}))


@pytest.mark.parametrize("defaults", [{"x[0]": 7, "x[1]": 7}, {"x": 7}])
def test_defaults_fill_only_the_vectors_that_a_file_lacks(tmp_path, defaults):
    (directory := tmp_path / "logs").mkdir()
    (directory / "1.csv").write_text("item,label\n1,0\n")
    (directory / "2.csv").write_text('item,label,x\n1,0,"[1, 2]"\n')
    pq.write_table(pa.table({"item": [1], "label": [0]}), directory / "3.parquet")
    pq.write_table(pa.table({"item": [1], "label": [0], "x": [[3, 4]]}), directory / "4.parquet")
    data = {"train": "logs", "dense_features": ["x[{0..1}]"], "column_defaults": defaults}
    (batch,) = read_batches(load_cell_job(tmp_path, data, ["item"]))
    assert batch.dense.tolist() == [[7, 7], [1, 2], [7, 7], [3, 4]]


def test_list_columns_come_from_the_first_files_that_show_them(tmp_path):
    (directory := tmp_path / "site=a").mkdir()
    row = {"item": 1, "tags": None, "words": "a", "label": 0}
    pq.write_table(pa.Table.from_pylist([row]), directory / "1.parquet")
    pq.write_table(pa.Table.from_pylist([row | {"tags": [1]}]), directory / "2.parquet")
    (directory / "3.csv").write_bytes(
        b'\xef\xbb\xbfitem,tags,words,label\n1\n1,,\xff,0\n1,,"a|b",0'
    )
    transforms = [{"name": "crossed", "cross": ["item", "site", "tags", "words"]}]
    data = {"train": "site=a", "list_separator": "|", "transforms": transforms}
    assert load_cell_job(tmp_path, data, ["crossed"]).data.list_columns == ("tags", "words")


@pytest.mark.parametrize("seed", range(4))
def test_default_of_a_field_fills_each_struct_whatever_type_a_file_has(tmp_path, seed):
    generator, struct = random.Random(seed), {"age": 1, "geo": None}
    structs = [None, struct, struct | {"geo": {"country": 2}}]
    rows = [
        {
            "user": generator.choice(structs),
            "events": generator.choice([None, [], [None], generator.choices(structs, k=2)]),
            "label": 0,
        }
        for _ in range(ROW_COUNT)
    ]
    (directory := tmp_path / "parts").mkdir()
    for index, row in enumerate(rows):
        pq.write_table(pa.Table.from_pylist([row]), directory / f"{index:02}.parquet")
    pq.write_table(pa.Table.from_pylist(rows), directory / "99.parquet")
    names = ["user.tier", "user.geo.city", "events.tier", "events.geo.city"]
    data = {"train": "parts", "column_defaults": dict.fromkeys([*names, "events.price"], 5)}
    job = load_cell_job(tmp_path, data | {"dense_features": ["events.price[{0..1}]"]}, names)
    expected = [{} for _ in rows]
    for row, keys in zip(rows, expected, strict=True):
        for name, cells in (("user", [row["user"]]), ("events", row["events"] or [])):
            keys[f"{name}.tier"] = [5 for cell in cells if cell]
            keys[f"{name}.geo.city"] = [5 for cell in cells if cell and cell["geo"]]
    batches = list(read_batches(job))
    assert list_decoded_rows(job, batches) == 2 * expected
    dense = np.concatenate([batch.dense for batch in batches]).tolist()
    assert dense == 2 * [[5 if row["events"] else 0] * 2 for row in rows]


@pytest.mark.parametrize("features", [["user.tier"], ["user.tier", "user.geo.city"]])
def test_default_of_a_field_reads_no_unused_orc_timestamp(tmp_path, features):
    user = {"valid_to": datetime.datetime(9999, 12, 31), "geo": {"city": 1}}
    pyarrow.orc.write_table(pa.table({"user": [user, None], "label": [0, 1]}), tmp_path / "0.orc")
    job = load_cell_job(tmp_path, {"train": "0.orc", "column_defaults": {"user.tier": 5}}, features)
    assert [row["user.tier"] for row in list_decoded_rows(job, read_batches(job))] == [[5], []]


def test_default_of_a_field_reads_no_unused_timestamp_of_an_orc_map(tmp_path):
    map_type = pa.map_(pa.string(), pa.timestamp("us"))
    user_type = pa.struct({"valid_to": map_type, "geo": pa.struct({"city": pa.int64()})})
    user = {"valid_to": [("plan", datetime.datetime(9999, 12, 31))], "geo": {"city": 1}}
    table = pa.table({"user": pa.array([user, None], user_type), "label": [0, 1]})
    pyarrow.orc.write_table(table, tmp_path / "0.orc")
    data = {"train": "0.orc", "column_defaults": {"user.tier": 5}}
    job = load_cell_job(tmp_path, data, ["user.tier"])
    assert [row["user.tier"] for row in list_decoded_rows(job, read_batches(job))] == [[5], []]


@pytest.mark.parametrize("compression", ["uncompressed", "zlib", "snappy", "zstd"])
def test_default_of_a_field_fills_an_orc_struct_with_only_timestamps(tmp_path, compression):
    time = datetime.datetime(9999, 12, 31)
    users = [{"from": time, "to": time.replace(tzinfo=datetime.UTC)}, None, {"from": None}]
    events = [[], [users[0], None, users[2]], None]
    columns = {"tags": [[1]] * 3, "user": users, "events": events, "label": [0, 1, 0]}
    table = pa.table(columns | {f"{'unused' * 99}{index}": [0] * 3 for index in range(120)})
    pyarrow.orc.write_table(table, tmp_path / "0.orc", compression=compression)  # 2 footer chunks
    defaults = {"user.tier": 5, "events.tier": 6}
    job = load_cell_job(tmp_path, {"train": "0.orc", "column_defaults": defaults}, list(defaults))
    rows = list_decoded_rows(job, read_batches(job))
    assert [row["user.tier"] for row in rows] == [[5], [], [5]]
    assert [row["events.tier"] for row in rows] == [[], [6, 6], []]


@pytest.mark.parametrize("suffix", ["parquet", "orc"])
def test_default_fills_a_dotted_column_beside_a_number_that_is_often_nan(tmp_path, suffix):
    table = pa.table({"price": [math.nan] * 9000 + [1.5], "label": [0] * 9001})
    (pq if suffix == "parquet" else pyarrow.orc).write_table(table, tmp_path / f"0.{suffix}")
    data = {"train": f"0.{suffix}", "column_defaults": {"price.tier": 5}}
    job = load_cell_job(tmp_path, data, ["price.tier"])
    assert [row["price.tier"] for row in list_decoded_rows(job, read_batches(job))] == [[5]] * 9001


@pytest.mark.parametrize("null_value", [None, math.nan, pa.scalar(None, pa.float64())])
def test_default_of_a_field_does_not_fill_a_file_without_structs(tmp_path, null_value):
    (directory := tmp_path / "parts").mkdir()
    for index, user in enumerate([{"age": 1}, null_value]):
        pq.write_table(pa.table({"user": [user], "label": [0]}), directory / f"{index}.parquet")
    data = {"train": "parts", "column_defaults": {"user.tier": 5}}
    job = load_cell_job(tmp_path, data, ["user.tier"])
    assert [row["user.tier"] for row in list_decoded_rows(job, read_batches(job))] == [[5], []]


def test_brackets_are_empty_in_a_group_and_in_a_column_of_scalars(tmp_path):
    (tmp_path / "0.csv").write_text("item,history,dwell,label\n1,2,3,0\n")
    group = {"name": "g", "features": ["history"], "dense_features": ["dwell"], "max_length": 2}
    transforms = [
        {"name": "crossed", "cross": ["item", "history"]},
        {"name": "filled", "input": "crossed", "default": 9},
    ]
    data = {"train": "0.csv", "list_separator": "|", "sequences": [group], "transforms": transforms}
    job = load_cell_job(tmp_path, data, ["history", "filled"])
    decoder, other_row = RequestDecoder(job), {"item": [1], "history": [2], "dwell": [3]}

    def decode_first_row(rows):
        request = {name: [row[name] for row in rows] for name in other_row}
        return list_decoded_rows(job, decoder.decode_request(request))[0]

    for other_rows in ([], [other_row]):
        with pytest.raises(InvalidInputError, match="equal element counts"):
            decode_first_row([other_row | {"history": "[]"}, *other_rows])
        row = {"item": "[]", "history": [2, 2], "dwell": [3, 3]}
        assert decode_first_row([row, *other_rows])["filled"] == [9]


def test_misspelled_field_is_refused_alone_and_in_a_batch(tmp_path):
    user = {"age": 1, "item_id": 2, "slot_1": 3, "geo": {"city": 4}}
    row = {"user": user, "events": [{"brand": 5}]}
    pq.write_table(pa.Table.from_pylist([row | {"label": 0}]), tmp_path / "0.parquet")
    features = ["user.age", "user.item_id", "user.slot_1", "user.geo.city", "events.brand"]
    decoder = RequestDecoder(load_cell_job(tmp_path, {"train": "0.parquet"}, features))

    def decode_rows(rows):
        return list(decoder.decode_request({name: [each[name] for each in rows] for name in row}))

    for other_rows in ([], [row]):
        for cells, message in (
            ({"user": {"aeg": 1}}, "'user'.* no field 'age'.* unused field 'aeg'"),
            ({"user": {"itemId": 1}}, "no field 'item_id'.* unused field 'itemId'"),
            ({"user": {"geo": {"cty": 1}}}, "'user.geo'.* no field 'city'"),
            ({"events": [{"brand": 1}, {"brannd": 1}]}, "'events'.* no field 'brand'"),
        ):
            with pytest.raises(InvalidInputError, match=message):
                decode_rows([row | cells, *other_rows])
        for valid_user in ({"page": 1, "slot_2": 2, "item_ip": 3}, {"age": None, "Age": 1}):
            (batch,) = decode_rows([row | {"user": valid_user}, *other_rows])
            assert batch.offsets[1] == 0
