"""The row of a value depends neither on its notation nor on the other values of its column."""

import csv
import datetime
import enum
import itertools
import uuid
from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from shardembed.config.id_rules import adopt_unrecorded_settings, list_unrecorded_settings
from shardembed.config.job import Job
from shardembed.config.loader import build_job
from shardembed.config.stored_job import migrate_job
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.inference.requests import RequestDecoder
from shardembed.export.inference.row_ids import decode_row_ids
from tests.support.samples import list_bags, read_split

ROW_COUNT = 1_000_003
DATE, UUID = datetime.date(2024, 3, 1), uuid.UUID(int=2**127 + 5)
# Each value, and the integer or string that is its key according to the manual.
VALUES = [
    (Decimal("2.5"), "2.5"),
    (Decimal("1.250"), "1.250"),
    (Decimal("1E+2"), 100),
    (DATE, "2024-03-01"),
    (np.datetime64("2024-03-02"), "2024-03-02"),
    (UUID, str(UUID)),
    (-1, -1),
    (2**24 + 1, 2**24 + 1),
    (np.int64(-2), -2),
    (np.uint8(200), 200),
    (np.float32(3), 3),
    (-0.0, 0),
    (True, 1),
    ("red", "red"),
    (enum.Enum("Device", {"IOS": "ios"}, type=str).IOS, "ios"),
]


def compute_row(key):
    if isinstance(key, str):
        content, key = key.encode(), 0xCBF29CE484222325
        for byte in content:
            key = (key ^ byte) * 0x100000001B3 % 2**64
    key = (key + 0x9E3779B97F4A7C15) % 2**64
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    key = (key ^ key >> 27) * 0x94D049BB133111EB % 2**64
    return (key ^ key >> 31) % ROW_COUNT


def create_job(directory="/", name="item", **data):
    table = {"name": name, "num_embeddings": ROW_COUNT, "embedding_dim": 4, "hash": True}
    document = {"data": {"train": "a.csv", "shuffle": False, **data}, "tables": [table]}
    return build_job(document, str(directory))


def decode_bags(job, request):
    return list_bags(next(RequestDecoder(job).decode_request(request)))


class DataFrame:
    """What `predict` uses of a data frame of pandas, whose conversion to Arrow infers types."""

    def __init__(self, columns):
        self.items = columns.items

    def __arrow_c_stream__(self, requested_schema=None):
        return pa.table(dict(self.items())).__arrow_c_stream__()


@pytest.mark.parametrize("first", VALUES, ids=lambda pair: repr(pair[0]))
def test_row_does_not_depend_on_the_other_values(first):
    job, struct_job = create_job(), create_job(name="user.item")
    for pairs in itertools.product([first], VALUES):
        values, rows = [value for value, _ in pairs], [compute_row(key) for _, key in pairs]
        bags = [[row] for row in rows]
        assert decode_bags(job, {"item": [*values, None]}) == [*bags, []]
        assert decode_bags(job, DataFrame({"item": np.array(values, object)})) == bags
        assert decode_bags(job, {"item": [values, None]}) == [rows, []]
        assert decode_bags(job, {"item": [(value,) for value in values]}) == bags
        structs = [{"item": values[0]}, None, {}, {"item": values[1]}]
        assert decode_bags(struct_job, {"user": structs}) == [bags[0], [], [], bags[1]]
        assert decode_row_ids(job, job.tables[0], values, True)[0].tolist() == rows


@pytest.mark.parametrize("missing", [float("nan"), np.float64("nan"), np.float32("nan")])
@pytest.mark.parametrize("value", [b"None", b" a", b"\xff\x01", 2**60 + 1, DATE, "red", [b"true"]])
def test_nan_is_a_null_beside_any_value(value, missing):
    job, struct_job = create_job(), create_job(name="user.item")
    expected = decode_bags(job, pa.table({"item": [value, None]}))
    column = np.fromiter([value, missing], object)
    assert decode_bags(job, DataFrame({"item": column})) == expected
    assert decode_bags(struct_job, {"user": [{"item": value}, missing]}) == expected


def test_all_types_of_bytes_are_binary_together():
    job, values = create_job(), [b"None", np.bytes_(b"None"), bytearray(b"None")]
    assert decode_bags(job, {"item": values}) == [[compute_row("None")]] * 3


def test_unused_column_of_a_data_frame_is_not_converted():
    frame = DataFrame({"item": [7, 8], "note": [object(), "gift"]})
    assert decode_bags(create_job(), frame) == [[compute_row(7)], [compute_row(8)]]


def test_column_names_may_be_integers():
    decoder = RequestDecoder(create_job(dense_features=["{0..1}"]))
    (batch,) = decoder.decode_request({"item": [7], 0: [0.5], 1: [1.5], 2: [object()]})
    assert batch.dense.tolist() == [[0.5, 1.5]]
    with pytest.raises(InvalidInputError, match="2 columns named '0'"):
        next(decoder.decode_request({"item": [7], 0: [0.5], "0": [1.0], 1: [1.5]}))


@pytest.mark.parametrize("separator", [None, ","])
@pytest.mark.parametrize("value_type", [pa.string_view(), pa.binary_view()])
def test_dictionary_of_views_is_decoded(value_type, separator):
    indices = pa.array([1, None, 0], pa.uint32())
    column = pa.DictionaryArray.from_arrays(indices, pa.array(["a", "b"], value_type))
    job, rows = create_job(list_separator=separator), [compute_row("b"), compute_row("a")]
    assert decode_bags(job, pa.table({"item": column})) == [rows[:1], [], rows[1:]]
    lists = pa.LargeListArray.from_arrays([0, 3], column)
    assert decode_bags(job, pa.table({"item": lists})) == [rows]


def read_cells(directory, cells, is_earlier_release=False, **data):
    with open(directory / "a.csv", "w", newline="") as file:
        csv.writer(file).writerows([("label", "item"), *((1, cell) for cell in cells)])
    job = create_job(directory, **data)
    if is_earlier_release:
        record = {"job": msgspec.to_builtins(job)}
        record["job"]["data"].pop("id_notations", None)
        migrate_job(record)
        names = list_unrecorded_settings(msgspec.convert(record["job"], Job))
        job = adopt_unrecorded_settings(job, names)
    return list_bags(read_split(job))


@pytest.mark.parametrize("text", ["-0.0", "-0", "-0.000"])
def test_negative_zero_is_zero(tmp_path, text):
    others = [[compute_row("-0.50")], [compute_row("-00")]]
    assert read_cells(tmp_path, [text, "-0.50", "-00"]) == [[compute_row(0)], *others]
    assert decode_bags(create_job(), {"item": [text]}) == [[compute_row(0)]]
    assert read_cells(tmp_path, [text], is_earlier_release=True) == [[compute_row(text)]]


@pytest.mark.parametrize("text", ["0E-7", "0E-10", "0E-38", "-0E-18"])
def test_decimal_zero_with_an_exponent_is_zero(tmp_path, text):
    other_ids = ["0E-1", "0E-10A", "10E-10", "1E-10", "0E-123", "-"]
    expected = [[compute_row(key)] for key in (0, *other_ids)]
    assert read_cells(tmp_path, [text, *other_ids]) == expected
    assert read_cells(tmp_path, [text]) == expected[:1]
    assert decode_bags(create_job(), {"item": [text]}) == expected[:1]
    lists = [f"[{text}]", [Decimal(text)]]
    assert read_cells(tmp_path, lists, list_separator=",") == expected[:1] * 2
    assert read_cells(tmp_path, [text], is_earlier_release=True) == [[compute_row(text)]]


@pytest.mark.parametrize("container", [list, tuple])
def test_printed_list_of_python_objects_has_their_rows(tmp_path, container):
    values = [UUID, DATE, datetime.date(2024, 11, 30), Decimal("2.50"), "red", 7]
    rows = list(map(compute_row, [*map(str, values[:-1]), 7]))
    cells = [container(values), *(container([value]) for value in values)]
    assert read_cells(tmp_path, cells, list_separator=",") == [rows, *([row] for row in rows)]


@pytest.mark.parametrize(
    "cell", [[datetime.datetime(2024, 3, 1)], "[Timestamp('2024-03-01')]", "[ObjectId('5f')]"]
)
def test_printed_list_of_other_objects_is_refused(tmp_path, cell):
    with pytest.raises(InvalidInputError, match=r"row 0 .*is the source text of an object"):
        read_cells(tmp_path, [cell], list_separator=",")


def test_earlier_release_keeps_its_rules_for_printed_objects(tmp_path):
    bags = read_cells(tmp_path, [[UUID], "[Heat(1995)]"], True, list_separator=",")
    assert bags == [[compute_row(repr(UUID))], [compute_row("Heat(1995)")]]
    assert read_cells(tmp_path, ["[Heat(1995)]"], list_separator=",") == bags[1:]
    with pytest.raises(InvalidJobError, match="id_notations"):
        create_job(id_notations="unrecorded")


@pytest.mark.parametrize("separator", [",", None])
@pytest.mark.parametrize(
    "text", ["[ 1. nan  3.]", "[nan nan]", "[ True False]", "[1.e+00 2.e+04]", "[None 'a']"]
)
def test_printed_numpy_array_is_not_one_id(tmp_path, text, separator):
    with pytest.raises(InvalidInputError, match=r"row 0 .*data\.list_separator"):
        read_cells(tmp_path, [text], list_separator=separator)
    expected = [[compute_row(text.strip("[ ]") if separator else text)]]
    assert read_cells(tmp_path, [text], True, list_separator=separator) == expected


def test_printed_numpy_booleans_and_nan_have_their_rows(tmp_path):
    cells = ["[np.True_, np.False_]", "[True Lies, None 2 go]"]
    expected = [list(map(compute_row, keys)) for keys in ([1, 0], ["True Lies", "None 2 go"])]
    assert read_cells(tmp_path, cells, list_separator=",") == expected
    arrays = ["[ 1. nan  0.]", "[ True False]"]
    assert read_cells(tmp_path, arrays, list_separator=" ") == expected[:1] * 2
    expected[0] = [compute_row("np.True_"), compute_row("np.False_")]
    assert read_cells(tmp_path, cells, True, list_separator=",") == expected


@pytest.mark.parametrize("separator", [None, ","])
@pytest.mark.parametrize("value", [b"US  ", b"None", b"true", b"7.00", b"[1,2]", bytearray(b" a")])
def test_bytes_keep_their_row_beside_other_types(value, separator):
    job = create_job(list_separator=separator)
    for other in ("", "red", 7, 3.0, DATE):
        for cells in ([value, other], [[value], None, [other]]):
            expected = [decode_bags(job, {"item": [cell]})[0] for cell in cells]
            assert decode_bags(job, {"item": cells}) == expected


def test_bytes_and_strings_are_refused_only_if_both_need_their_type():
    job = create_job()
    assert decode_bags(job, {"item": [b"US", " US", "None"]}) == [[compute_row("US")]] * 2 + [[]]
    with pytest.raises(InvalidInputError, match="Give all values one type"):
        decode_bags(job, {"item": [b"US  ", "None"]})


@pytest.mark.parametrize("dtype", [np.int64, np.float32, str, bytes, object])
def test_masked_elements_are_null(dtype):
    mask = [[False, True], [False, False], [True, True]]
    ids = np.ma.array(np.array([[3, -1], [5, 8], [-1, -1]]).astype(dtype), mask=mask)
    job, expected = create_job(), [[compute_row(3)], [compute_row(5), compute_row(8)], []]
    for column in (ids, list(ids), list(map(list, ids))):
        assert decode_bags(job, {"item": column}) == expected
        assert decode_bags(job, {"item": column[2:]}) == [[]]
        assert decode_bags(job, {"item": [*column, ["3"]]}) == [*expected, expected[0]]
    assert decode_bags(job, {"item": list(ids[0])}) == [expected[0], []]
    assert decode_row_ids(job, job.tables[0], ids[1], True)[0].tolist() == expected[1]
    with pytest.raises(InvalidInputError, match="without nulls"):
        decode_row_ids(job, job.tables[0], ids[0], True)


@pytest.mark.parametrize("value", [np.int64(5), 5.0, "5"])
def test_sets_may_have_different_element_types(value):
    expected = [[compute_row(3)], [compute_row(5)], [], []]
    assert decode_bags(create_job(), {"item": [{3}, {value}, set(), None]}) == expected


class PolarsSeries:
    """Like a Polars series, it iterates over lists as series, and exports objects as addresses."""

    def __init__(self, values, dtype):
        self.values, self.dtype = values, dtype

    def __iter__(self):
        for value in self.values:
            yield PolarsSeries(value, "Int64") if isinstance(value, list) else value

    def __arrow_c_stream__(self, requested_schema=None):
        addresses = [id(value).to_bytes(8, "little") for value in self.values]
        values = addresses if self.dtype == "Object" else self.values
        return pa.chunked_array([values]).__arrow_c_stream__()


def test_polars_list_series_in_a_dictionary_is_decoded():
    request = {"item": PolarsSeries([[3, 5], None], "List(Int64)")}
    assert decode_bags(create_job(), request) == [[compute_row(3), compute_row(5)], []]


def test_object_column_of_a_polars_frame_has_the_rows_of_its_values():
    series = PolarsSeries([UUID, DATE, -1], "Object")

    class PolarsFrame:
        def __init__(self):
            self.schema = {"item": series.dtype}

        def to_dict(self):
            return {"item": series}

        def __arrow_c_stream__(self, requested_schema=None):
            return pa.table({"item": pa.chunked_array(series)}).__arrow_c_stream__()

    expected = [[compute_row(key)] for key in (str(UUID), str(DATE), -1)]
    assert decode_bags(create_job(), PolarsFrame()) == expected


class SparseSeries:
    """Like a sparse pandas series, it has an Arrow stream method that raises an error."""

    dtype = "Sparse[int64, 0]"

    def __iter__(self):
        return iter([3, 5])

    def __arrow_array__(self, type=None):
        raise pa.ArrowTypeError("Did not pass numpy.dtype object")

    def __arrow_c_stream__(self, requested_schema=None):
        return pa.chunked_array([pa.array(self)]).__arrow_c_stream__()


def test_sparse_series_is_decoded():
    expected = [[compute_row(3)], [compute_row(5)]]
    assert decode_bags(create_job(), {"item": SparseSeries()}) == expected
