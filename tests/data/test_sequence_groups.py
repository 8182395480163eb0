"""Decoding and validation of `[[data.sequences]]`. The expected values are NumPy's."""

from types import SimpleNamespace

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.orc
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.data.batch import concatenate_batches, find_placeholders
from shardembed.data.decoding.decode import SampleDecoder, decode_table
from shardembed.data.decoding.sequence_groups import split_sequence_values
from shardembed.data.dense_vectors import load_expanded_job
from shardembed.data.formats.page_decoder import MIN_ROW_COUNT, PageDecoder
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.gate.input_baselines import add_export_baselines
from shardembed.export.gate.input_checks import find_input_change
from shardembed.export.inference.requests import RequestDecoder
from shardembed.models.execution.skipped_samples import remove_samples
from shardembed.reference.input_validation import decode_all_rows
from tests.support.jobs import write_job_file
from tests.support.sequence_groups import (
    FIELDS,
    ID_NAMES,
    MAX_LENGTH,
    NUMBER_NAMES,
    create_group_job,
    draw_rows,
    list_field,
    pad_field,
    write_group_job,
)

NAMES = (*ID_NAMES, *NUMBER_NAMES)


def build_parallel_table(rows, convert=lambda values: values):
    columns = {name: [convert(list_field(row, name)) for row in rows] for name in NAMES}
    return pa.table(columns | {x: [row[x] for row in rows] for x in ("user", "label")})


def format_list(values):
    return "|".join("null" if x is None else repr(x) for x in values)


def read_samples(job):
    return concatenate_batches(list(iterate_batches(job, list_dataset(job, "train"), "train")))


def check_numbers(job, batch, rows, convert=lambda values: values):
    ((numbers, lengths),) = split_sequence_values(job.data.sequences, batch.sequence_values)
    assert lengths.tolist() == [min(len(row["history"] or ()), MAX_LENGTH) for row in rows]
    expected = np.stack([pad_field(rows, name) for name in NUMBER_NAMES], 2).astype(np.float32)
    is_element = np.arange(MAX_LENGTH) < lengths[:, None]
    np.testing.assert_allclose(numbers[is_element], convert(expected[is_element]), 1e-6, 0)
    assert not numbers[~is_element].any()


@pytest.mark.parametrize("kind", ["structs", "lists", "orc", "delta", "csv", "printed"])
def test_each_format_has_the_same_samples(tmp_path, kind):
    rows = draw_rows(200)
    table, path = pa.Table.from_pylist(rows), tmp_path / "x.parquet"
    data = {}
    if kind in ("structs", "lists"):
        pq.write_table(table if kind == "structs" else build_parallel_table(rows), path)
    elif kind == "orc":
        pa.orc.write_table(table, path := tmp_path / "x.orc")
    elif kind == "delta":
        deltalake.write_deltalake(tmp_path / "table", table)
        data["train"] = {"format": "delta", "url": "table"}
    else:
        convert, data["list_separator"] = (format_list, "|") if kind == "csv" else (str, ",")
        pa.csv.write_csv(build_parallel_table(rows, convert), path := tmp_path / "x.csv")
    job = load_expanded_job(write_group_job(tmp_path, **{"train": path.name} | data))
    batch = read_samples(job)
    check_numbers(job, batch, rows)
    ids = np.concatenate([pad_field(rows, name).ravel() for name in ID_NAMES[::-1]])
    assert batch.ids[: -len(rows)].tolist() == ids[~np.isnan(ids)].tolist()


def write_text_samples(path, rows, separator, null_element, null_list):
    def format_cell(values):
        texts = [null_element if x is None else repr(x) for x in values]
        return separator.join(texts) if values else null_list

    pa.csv.write_csv(table := build_parallel_table(rows, format_cell), path)
    return table


@pytest.mark.parametrize("has_transforms", [False, True])
@pytest.mark.parametrize(
    ("separator", "null_element", "null_list"),
    [("|", "\\N", "\\N"), ("|", "", ""), ("\t", "", "NULL"), (" ", "nan", ""), (",", "", "[]")],
)
def test_null_cell_has_the_length_of_its_group(
    tmp_path, separator, null_element, null_list, has_transforms
):
    # Without brackets, text has no notation for one element whose fields are all null.
    rows = [x for x in draw_rows(600) if x["history"] != [dict.fromkeys(FIELDS)]]
    rows.append(rows[0] | {"history": [dict.fromkeys(FIELDS)] * 2})
    assert any(len(x["history"] or ()) == 1 and None in x["history"][0].values() for x in rows)
    table = write_text_samples(tmp_path / "x.csv", rows, separator, null_element, null_list)
    transforms = [{"name": name, "default": 3} for name in NAMES[1:3] if has_transforms]
    job = create_group_job(tmp_path, train="x.csv", list_separator=separator, transforms=transforms)
    expected = decode_table(job, pa.Table.from_pylist(rows))
    default = 3 if has_transforms else np.nan
    check_numbers(job, expected, rows, lambda x: np.where(np.isnan(x), [default, np.nan], x))
    batch = read_samples(job)
    np.testing.assert_equal(batch.sequence_values, expected.sequence_values)
    np.testing.assert_equal(
        (batch.bags, batch.sequence_masks[:2]), (expected.bags, expected[6][:2])
    )
    decoder = RequestDecoder(job)
    for index, row in enumerate(table.to_pylist()[:200]):
        (batch,) = decoder.decode_request({name: [cell or None] for name, cell in row.items()})
        np.testing.assert_equal(batch.sequence_values[0], expected.sequence_values[index])


@pytest.mark.parametrize(
    ("table", "cells", "length", "id_count"),
    [
        ({}, ("NA", "\\N"), 0, 0),
        ({}, ("[null]", "\\N"), 1, 0),
        ({}, (None, 2.5), 1, 0),
        ({}, (7, None), 1, 1),
        ({"hash": True}, ("NA", "\\N"), 1, 1),
        ({"hash": True, "verbatim_ids": True}, ("None", "None"), 1, 1),
        ({"hash": True, "verbatim_ids": True}, ("", "2.5"), 1, 0),
    ],
)
def test_null_cell_follows_the_rules_of_its_table(tmp_path, table, cells, length, id_count):
    path = write_table_job(tmp_path, [GROUP], data={"list_separator": "|"})
    job = load_job(path, [f"tables.a.{key}=true" for key in table])
    (batch,) = RequestDecoder(job).decode_request({"item": cells[:1], "price": cells[1:]})
    assert (batch.sequence_values[0, 0], len(batch.ids)) == (length, id_count)


@pytest.mark.parametrize("cells", [("1|2", "\\N"), ("1", "[]")])
def test_null_cell_beside_other_lengths_is_invalid(tmp_path, cells):
    job = load_job(write_table_job(tmp_path, [GROUP], data={"list_separator": "|"}))
    with pytest.raises(InvalidInputError, match=r"'item' has [12], 'price' has 0"):
        list(RequestDecoder(job).decode_request({"item": cells[:1], "price": cells[1:]}))


def test_cross_of_a_null_cell_is_empty(tmp_path):
    data = {"list_separator": "|", "transforms": [{"name": "item", "cross": ["item", "user"]}]}
    job = load_job(write_table_job(tmp_path, [GROUP], data=data), ["tables.a.hash=true"])
    request = {"item": ["\\N", "1|2"], "price": ["\\N", "3|4"], "user": ["5", "6"]}
    (batch,) = RequestDecoder(job).decode_request(request)
    assert batch.sequence_values.tolist() == [[0, 0, 0], [2, 3, 4]]


def test_statistics_cover_the_numbers(tmp_path):
    def compute_statistics(rows):
        pq.write_table(build_parallel_table(rows), tmp_path / "x.parquet", row_group_size=70)
        job = create_group_job(tmp_path, train="x.parquet")
        return decode_all_rows(job, list_dataset(job, "train"), SkippedRows())[1]

    rows = draw_rows(200)
    statistics = compute_statistics(rows)
    assert {x.name: x.non_null_count for x in statistics.features if x.table is None} == {
        name: (~np.isnan(pad_field(rows, name))).any(axis=1).sum() for name in NUMBER_NAMES
    }
    assert compute_statistics(rows[::-1]).sample_sketch == statistics.sample_sketch
    for row in rows:
        row["history"] = [each | {"price": None} for each in row["history"] or ()]
    changed = compute_statistics(rows)
    assert changed.sample_sketch != statistics.sample_sketch
    job = create_group_job(tmp_path, overrides=["export.max_coverage_drop=0.5"])
    index = SimpleNamespace(job=job, provenance=SimpleNamespace(input_statistics=statistics))
    assert find_input_change(job.export, add_export_baselines(job, statistics, index)) is None
    finding = find_input_change(job.export, add_export_baselines(job, changed, index))
    assert "non-null share of dense feature 'history.price' fell" in finding


def test_names_may_have_ranges(tmp_path):
    job = load_job(write_table_job(tmp_path, [GROUP | {"dense_features": ["x{0..2}"]}]))
    assert job.data.dense_sequence_names == ["x0", "x1", "x2"]


def test_page_decoder_reads_the_other_features(tmp_path, monkeypatch):
    rows, results, decode = draw_rows(MIN_ROW_COUNT), [], PageDecoder.decode_row_group
    monkeypatch.setattr(
        PageDecoder, "decode_row_group", lambda *x: results.append(decode(*x)) or results[-1]
    )
    pq.write_table(table := build_parallel_table(rows), tmp_path / "x.parquet")
    job = create_group_job(tmp_path, train="x.parquet")
    batch = read_samples(job)
    assert results and all(results)
    check_numbers(job, batch, rows)
    np.testing.assert_equal(batch[:7], decode_table(job, table)[:7])


def test_transforms_keep_the_lengths(tmp_path):
    transforms = [{"name": name, "default": 3} for name in NAMES]
    transforms[2:] = [each | {"mean": 1, "std": 2} for each in transforms[2:]]
    job, rows = create_group_job(tmp_path, transforms=transforms), draw_rows(99)
    batch = decode_table(job, pa.Table.from_pylist(rows))
    check_numbers(job, batch, rows, lambda x: (np.nan_to_num(x, nan=3) - 1) / 2)
    assert np.diff(batch.offsets)[: len(rows)].tolist() == batch.sequence_values[:, 0].tolist()


@pytest.mark.parametrize("history", [None, []])
def test_default_adds_no_element_to_an_untyped_request(tmp_path, history):
    job = create_group_job(tmp_path, transforms=[{"name": name, "default": 3} for name in NAMES])
    (batch,) = RequestDecoder(job).decode_request({"user": [1], "history": [history]})
    assert not batch.sequence_values.any()
    assert batch.ids.tolist() == [1]


def test_dense_transform_applies(tmp_path):
    job, rows = create_group_job(tmp_path, dense_transform="signed_log1p"), draw_rows(99)
    batch = decode_table(job, pa.Table.from_pylist(rows))
    check_numbers(job, batch, rows, lambda x: np.sign(x) * np.log1p(abs(x)))


@pytest.mark.parametrize(
    ("name", "cell", "message"),
    [
        (
            "history.category",
            [1] * 6,
            "row 1, sequence 'history': its columns need equal element counts, but 'history.item' "
            "has 7, 'history.category' has 6, 'history.dwell' has 7, 'history.price' has 7",
        ),
        ("history.price", None, "row 1, sequence 'history': .* 'history.price' has 0"),
        ("history.price", [1e39] * 7, r"row 1, column 'history.price': 1e\+39 is not a finite"),
        ("history.dwell", ["1"] * 6 + ["x"], "row 1, column 'history.dwell': 'x' is not a number"),
        ("history.dwell", [[1]] * 7, "'history.dwell' has type .* a number or a list of numbers"),
    ],
)
def test_invalid_rows_are_named(tmp_path, name, cell, message):
    columns = {each: [[], [1] * 7] for each in NAMES} | {"user": [1, 2], "label": [0, 1]}
    with pytest.raises(InvalidInputError, match=message):
        decode_table(create_group_job(tmp_path), pa.table(columns | {name: [[], cell]}))


def test_row_with_different_lengths_can_be_skipped(tmp_path):
    rows = draw_rows(20)
    columns = build_parallel_table(rows).to_pydict()
    columns["history.dwell"][7].append(1.0)
    pq.write_table(pa.table(columns), tmp_path / "x.parquet")
    job = create_group_job(tmp_path, train="x.parquet", max_invalid_rows=1)
    batch = read_samples(job)
    check_numbers(job, remove_samples(batch, find_placeholders(batch)), rows[:7] + rows[8:])


def write_table_job(directory, groups, overrides=None, **sections):
    table = {"num_embeddings": 9, "embedding_dim": 4, "feature_names": ["item"]}
    document = {
        "data": {"train": "x", "sequences": groups} | sections.pop("data", {}),
        "model": {"factory": "model:Model"},
        "tables": [table | {"name": "a", "features": overrides and {"item": overrides}}],
    }
    document["tables"] += [table | each for each in sections.pop("tables", ())]
    return write_job_file(directory / "job.toml", document | sections)


GROUP = {"name": "history", "max_length": 2, "features": ["item"], "dense_features": ["price"]}


def test_two_groups_scalars_and_a_pooled_copy(tmp_path):
    groups = [GROUP, {"name": "gaps", "max_length": 3, "dense_features": ["gap"]}]
    pooled_table = {"name": "b", "features": {"item": {"pooling": "mean"}}}
    job = load_job(write_table_job(tmp_path, groups, tables=[pooled_table]))
    assert [(x.pooling, x.max_length) for x in job.features] == [("none", 2), ("mean", None)]
    table = pa.table({"item": [[1, 2, 3], []], "price": [[4, 5, 6], []], "gap": [None, 0.5]})
    batch = SampleDecoder(job, has_labels=False).decode_table(table)
    assert batch.sequence_values.tolist() == [[2, 5, 6, 0, 0, 0, 0], [0, 0, 0, 1, 0.5, 0, 0]]
    assert batch.ids.tolist() == [2, 3, 1, 2, 3]


@pytest.mark.parametrize(
    ("groups", "options", "message"),
    [
        ([GROUP, GROUP], {}, "the name 'history' 2 times"),
        ([GROUP, GROUP | {"name": "x"}], {}, "the feature 'item' 2 times"),
        ([GROUP | {"max_length": None}], {}, "max_length"),
        ([GROUP | {"max_length": 20_000}], {}, "above the limit of 16384"),
        ([GROUP | {"features": ["items"]}], {}, "'items', which is in no table's .* 'item'"),
        ([GROUP | {"features": [], "dense_features": []}], {}, "both empty"),
        ([GROUP | {"dense_features": ["label"]}], {}, "both a label and a feature"),
        ([GROUP], {"overrides": {"pooling": "sum"}}, "Remove features.item.pooling"),
        ([GROUP], {"overrides": {"max_length": 3}}, "Remove features.item.max_length"),
        ([GROUP], {"model": {"name": "mlp"}}, "Set model.factory"),
        ([GROUP], {"data": {"sequence_nulls": "drop"}}, "would misalign"),
    ],
)
def test_invalid_settings_are_refused(tmp_path, groups, options, message):
    with pytest.raises(InvalidJobError, match=message):
        load_job(write_table_job(tmp_path, groups, **options))
