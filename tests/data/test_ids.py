"""One value selects one row, in whichever type, notation or file format it is stored."""

import datetime
import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import build_job
from shardembed.data.decoding.decode import SampleDecoder, decode_table
from shardembed.errors import InvalidInputError, InvalidJobError
from tests.support.samples import list_bags, read_split

UUIDS = [uuid.UUID(int=3**80), uuid.UUID(int=7)]


def create_job(directory="/", train="a", separator=None, na_is_null=False, **table_settings):
    table = {"name": "item", "num_embeddings": 2**40, "embedding_dim": 4, "hash": True}
    data = {"train": train, "list_separator": separator, "na_is_null": na_is_null}
    return build_job({"data": data, "tables": [table | table_settings]}, str(directory))


def decode_bags(values, **settings):
    table = pa.table({"item": values})
    return list_bags(decode_table(create_job(**settings), table, has_labels=False))


@pytest.mark.parametrize("is_hashed", [False, True])
@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["7.000000", "0.00", "100.0", " 7 ", "7\u00a0"], [7, 0, 100, 7, 7]),
        (["7.000000000000000000e+00", "1.2345678E7", "1.20e+02", "3E+0"], [7, 12345678, 120, 3]),
        (["True", "false", "TRUE"], [True, False, True]),
        (["3", "", " ", "\\N", "NULL", "N/A", "nan", "None", "<NA>"], [3, *[None] * 8]),
        ([["3", "", "null"], ["4.00"]], [[3], [4]]),
        (np.float32([2**24 - 1]), [2**24 - 1]),
        (pa.array([b"7", b""]), [7, None]),
    ],
)
def test_notations_of_integers_and_nulls(values, expected, is_hashed):
    assert decode_bags(values, hash=is_hashed) == decode_bags(expected, hash=is_hashed)


@pytest.mark.parametrize(
    ("typed", "texts"),
    [
        (pa.array([True, None, False]), ["True", "\\N", "false"]),
        (pa.array([None, *(value.bytes for value in UUIDS)], pa.uuid()), ["", *map(str, UUIDS)]),
        (pa.array([datetime.date(2024, 3, 1), None]), ["2024-03-01", "NaT"]),
        (pa.array([datetime.date(2024, 3, 1)], pa.date64()), ["2024-03-01"]),
        (pa.array([Decimal("2.50"), Decimal("3.00"), None]), ["2.50", "3", "NULL"]),
        (pa.array([2**64 - 1, 0, 70], pa.decimal128(38, 18)), [str(2**64 - 1), "0", "70"]),
        (pa.array([2.0**53 - 1, -120.0]), [str(2**53 - 1), "-1.200e+02"]),
        (pa.array(["", " a ", "None"]), ["", " a ", "None"]),
    ],
)
@pytest.mark.parametrize("stores_schema", [False, True])
def test_parquet_and_csv_select_the_same_rows(tmp_path, typed, texts, stores_schema):
    labels = {"label": [1] * len(texts)}
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table(labels | {"item": typed}), path, store_schema=stores_schema)
    pyarrow.csv.write_csv(pa.table(labels | {"item": texts}), tmp_path / "a.csv")
    expected = decode_bags(texts)
    assert any(expected)
    assert decode_bags(typed[1:]) == expected[1:]
    for name in ("a.parquet", "a.csv"):
        assert list_bags(read_split(create_job(tmp_path, name))) == expected


@pytest.mark.parametrize("is_hashed", [False, True])
@pytest.mark.parametrize(
    "values",
    [
        np.float64([1, 2**53]),
        np.float64([1, -(2**62)]),
        np.float32([1, 2**24]),
        np.float16([1, 2**11]),
        [[1.0], [2.0, 2.0**60]],
        ["1", "4.611686018427388e+18"],
        ["1", "4.611686018427387904e+18"],
        ["1", "4611686018427387904.0"],
        ["1", "-4611686018427387904.000000"],
        ["1", "1.23457E+11"],
        ["1", "1.234e18"],
        ["1", "1E+11"],
    ],
)
def test_possibly_rounded_float_is_refused(values, is_hashed):
    with pytest.raises(InvalidInputError, match=r"row 1, feature 'item'.*may be a rounded ID"):
        decode_bags(values, hash=is_hashed)


def test_similar_strings_stay_distinct_ids():
    texts = ["7", "007", "7.0.0", "7.", "1.1", "1.10", "1000", "1e3", "1.55e+01", "15", "1", "t"]
    texts += ["truer", "na", "[deleted]", "(not set)", "(0, 10]", "[0-10]", f"{{{UUIDS[0]}}}"]
    assert len({row for (row,) in decode_bags(texts)}) == len(texts)


@pytest.mark.parametrize("is_verbatim", [False, True])
def test_row_does_not_depend_on_other_values(is_verbatim):
    """A null marker in a column selects the Arrow conversion instead of the in-place kernel."""
    rng = np.random.default_rng(0)
    tokens = [*"017-. \u00a0\u3000éN", "NA", "null", "True", ".00", "e0", "\\", "<NA>"]
    for _ in range(300):
        text = "".join(rng.choice(tokens, rng.integers(4)))
        results = []
        for values in ([text], [text, ""]):
            try:
                results.append(decode_bags(values, verbatim_ids=is_verbatim)[0])
            except InvalidInputError as error:
                results.append(str(error))
        assert results[0] == results[1], text


def test_na_is_an_id_of_a_hashed_table():
    assert decode_bags(["NA", " NA", "NULL"]) == decode_bags([b"NA", b"NA", None])
    assert decode_bags(["NA|7"], separator="|") == decode_bags([[b"NA", b"7"]])
    for settings in ({"hash": False}, {"na_is_null": True}, {"padding_idx": "NA"}):
        assert decode_bags(["NA"], **settings) == [[]]


@pytest.mark.parametrize(
    ("separator", "texts", "expected"),
    [
        (
            None,
            [" a", "NA", "True", "7.0", "7.00", None],
            [b" a", b"NA", b"True", b"7", b"7.00", None],
        ),
        (",", ["['a', 'b']", " a ,", "(1)"], [[b"'a'", b"'b'"], [b"a"], [b"(1)"]]),
    ],
)
def test_unrecorded_rules_are_those_of_release_0_2(separator, texts, expected):
    settings = {"verbatim_ids": "unrecorded"}
    assert decode_bags(texts, separator=separator, **settings) == decode_bags(expected)
    assert len(decode_bags([""], separator=separator, **settings)[0]) == (separator is None)


def test_verbatim_ids_are_not_interpreted():
    texts = ["NA", "None", "true", "True", "1", "1.00", "1E+11", "[1, 2]"]
    assert len({row for (row,) in decode_bags(texts, verbatim_ids=True)}) == len(texts)
    assert decode_bags([text.encode() for text in texts]) == decode_bags(texts, verbatim_ids=True)


@pytest.mark.parametrize(
    ("text", "separator", "expected"),
    [
        ("[3, 5]", ",", [3, 5]),
        ("[3]", ",", [3]),
        ("{3,NULL,5}", ",", [3, 5]),
        ("(3, 5)", ",", [3, 5]),
        ("(3,)", ",", [3]),
        ("[ 3 15\n  7]", " ", [3, 15, 7]),
        ("[3. 5.]", " ", [3, 5]),
        ("[3.0, 5.0]", ",", [3, 5]),
        ("array([3, 5], dtype=int32)", ",", [3, 5]),
        ("tensor([3, 5])", ",", [3, 5]),
        ("[np.int64(3), np.int64(5)]", ",", [3, 5]),
        ("WrappedArray(3, 5)", ",", [3, 5]),
        ("ARRAY[3,5]", ",", [3, 5]),
        ('c("red", "blue")', ",", ["red", "blue"]),
        ("""['red', "men's", None]""", ",", ["red", "men's"]),
        ("[u'blue', np.str_('red')]", ",", ["blue", "red"]),
        ("['red' 'blue']", " ", ["red", "blue"]),
        ('{red,"dark blue"}', ",", ["red", "dark blue"]),
        ("[red, dark blue]", ",", ["red", "dark blue"]),
        ("[]", ",", []),
        ("{}", ",", []),
        ("set()", ",", []),
    ],
)
def test_printed_list_is_split_or_refused(text, separator, expected):
    bags = decode_bags([None, "9", text], separator=separator)
    assert bags == [[], *decode_bags([9]), *decode_bags([expected])]
    for is_hashed in (False, True):
        with pytest.raises(InvalidInputError, match=r"row 1, .*is a list.*data\.list_separator"):
            decode_bags(["9", text], hash=is_hashed)


@pytest.mark.parametrize(
    ("text", "separator", "message"),
    [
        (str(np.arange(2000)), " ", "truncated"),
        ("[1, 2, ... 5 more fields]", ",", "truncated"),
        ("[1, 2, 3, 4, 5, 6...", ",", "truncated"),
        ("[1 2 3]", ",", "another separator"),
        ("[1, 2]", " ", "another separator"),
        ("[red, blue]", "|", "another separator"),
        ("['red' 'blue']", ",", "another separator"),
        ("['a,b', 'c']", ",", "quoted list element"),
        ('["caf\\u00e9"]', ",", "escape"),
        ("[[1, 2], [3]]", ",", "nested list"),
    ],
)
def test_ambiguous_list_is_refused(text, separator, message):
    with pytest.raises(InvalidInputError, match=f"row 2, feature 'item'.*{message}"):
        decode_bags([f"1{separator}2", None, text], separator=separator)


def test_brackets_and_quotes_outside_a_printed_list_are_part_of_the_id():
    bags = [["[new] lamp"], ["'80s", "rock [live]"], ["(not set)"], ["wait ..."]]
    texts = [*map("|".join, bags), "['a'|'b']"]
    assert decode_bags(texts, separator="|") == decode_bags([*bags, ["a", "b"]])


@pytest.mark.parametrize(
    ("value", "remedy"),
    [
        ("3|5", "list_separator"),
        ("3 5", "list_separator"),
        ("red;blue", "list_separator"),
        ("1,234", "thousands"),
        ("2.5", "whole numbers"),
        ("+7", "plus sign"),
        ("?", "missing ID"),
        ("-1", "padding_idx = -1"),
        (-1, "padding_idx = -1"),
    ],
)
def test_hash_is_not_advised_where_it_would_misread(value, remedy):
    with pytest.raises(InvalidInputError, match=remedy) as error:
        decode_bags([value], hash=False)
    assert "hash" not in str(error.value)


@pytest.mark.parametrize(
    ("padding", "is_hashed"), [(0, False), (-1, False), (2**40, False), (-1, True), ("<pad>", True)]
)
def test_padding_is_no_lookup(padding, is_hashed):
    first, second = map(type(padding), (5, 6))
    padded = [[first, padding, second, padding], [padding], None]
    settings = {"hash": is_hashed, "padding_idx": padding, "max_length": 2}
    assert decode_bags(padded, **settings) == decode_bags([[5, 6], [], []], hash=is_hashed)
    assert decode_bags([padding, first], **settings) == decode_bags([None, 5], hash=is_hashed)


@pytest.mark.parametrize("padding", ["<pad>", 2**64])
def test_invalid_padding_is_refused(padding):
    with pytest.raises(InvalidJobError, match=r"tables\.item\.padding_idx"):
        decode_bags([1], hash=False, padding_idx=padding)


@pytest.mark.parametrize("max_length", [None, 2])
@pytest.mark.parametrize("is_scalar", [False, True])
def test_padding_and_unseen_ids_decode_like_nulls(max_length, is_scalar):
    rng = np.random.default_rng(0)
    ids, is_null = rng.integers(-2, 8, 900), rng.random(900) < 0.2
    is_unseen = ((ids < 0) | (ids >= 5)) & ~is_null
    offsets = np.int32([0, *np.sort(rng.integers(900, size=200)), 900])

    def create_table(mask):
        arrays = [pa.array(ids, mask=mask), pa.array(np.arange(900.0))]
        if not is_scalar:
            arrays = [pa.ListArray.from_arrays(offsets, array) for array in arrays]
        return pa.table(arrays, ["item", "weight"])

    features = {"item": {"weight_column": "weight", "max_length": max_length}}
    settings = {"hash": False, "num_embeddings": 5, "features": features}
    decoder = SampleDecoder(create_job(padding_idx=0, **settings), False, skips_unseen_ids=True)
    actual = decoder.decode_table(create_table(is_null))
    clean_table = create_table(is_null | is_unseen | (ids == 0))
    expected = decode_table(create_job(**settings), clean_table, has_labels=False)
    for field in ("ids", "id_weights"):
        assert list_bags(actual, 0, field) == list_bags(expected, 0, field)
    assert decoder.unseen_id_count == is_unseen.sum()
