import decimal
import math

import numpy as np
import pyarrow as pa
import pytest

from shardembed.config.job import MAX_BAG_LENGTH
from shardembed.config.loader import build_job
from shardembed.data.batch import concatenate_batches, slice_batch
from shardembed.data.decoding.decode import decode_table
from shardembed.errors import InvalidInputError
from tests.support.samples import convert_to_lists, list_bags

INTEGER_TYPES = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
# Also in docs/data.md, for num_embeddings = 1000000.
HASH_VECTORS = {
    7: 374487,
    "7": 374487,
    "7.0": 374487,
    "007": 467876,
    -1: 443936,
    "true": 822465,
    "623049e6": 574738,
    "żółć": 935603,
}


def decode(columns, data=None, has_labels=True, **table_settings):
    table = {"name": "item", "num_embeddings": 10, "embedding_dim": 4} | table_settings
    job = build_job({"data": {"train": "a", **(data or {})}, "tables": [table]}, "/")
    labels = {"label": [1] * len(columns["item"])} if has_labels else {}
    return decode_table(job, pa.table(labels | columns), "a.parquet", 100, has_labels)


def compute_specified_row(key, row_count):
    """The specification in docs/data.md, in Python integers."""
    mask = 2**64 - 1
    text = str(key).removesuffix(".0")
    is_digits = text.isascii() and text.removeprefix("-").isdigit()
    if is_digits and str(int(text)) == text and -(2**63) <= int(text) <= mask:
        value = int(text)
    else:
        value = 0xCBF29CE484222325
        for byte in key.encode():
            value = (value ^ byte) * 0x100000001B3 & mask
    value = (value + 0x9E3779B97F4A7C15) & mask
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & mask
    value = (value ^ value >> 27) * 0x94D049BB133111EB & mask
    return (value ^ value >> 31) % row_count


@pytest.mark.parametrize("type_name", [*INTEGER_TYPES, "float32", "string", "large_string"])
@pytest.mark.parametrize("list_type", [pa.list_, pa.large_list])
def test_nulls_are_ignored_in_every_type(type_name, list_type):
    value_type = pa.type_for_alias(type_name)
    bags = pa.array([[9], [], [1], None, [None, 2], [3, None, 3]]).cast(list_type(value_type))
    assert list_bags(decode({"item": bags[1:]})) == [[], [1], [], [2], [3, 3]]
    scalars = pa.array([9, None, 0, 4, None]).cast(value_type)
    assert list_bags(decode({"item": scalars[1:]})) == [[], [0], [4], []]


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (pa.array([3, None, 3]).dictionary_encode(), [[3], [], [3]]),
        (pa.array(["3", None]).dictionary_encode(), [[3], []]),
        (pa.array(["3", None], pa.string_view()), [[3], []]),
        (pa.array([[1, 2], None, [3, 4]], pa.list_(pa.int32(), 2)), [[1, 2], [], [3, 4]]),
        (pa.array([None, None]), [[], []]),
        (pa.array([[], None, [None]]), [[], [], []]),
        (pa.array([True, False]), [[1], [0]]),
        (pa.array([2.0, math.nan]), [[2], []]),
        (pa.array([decimal.Decimal(4)]), [[4]]),
        (pa.array(["007", "3.0"]), [[7], [3]]),
        (pa.chunked_array([[[1]], [], [[2, 3], []]]), [[1], [2, 3], []]),
        (pa.ListArray.from_arrays([0, 2, 3], [99, 99, 1], mask=pa.array([True, False])), [[], [1]]),
        (pa.array([], pa.int64()), []),
    ],
)
def test_other_column_types(values, expected):
    assert list_bags(decode({"item": values})) == expected


@pytest.mark.parametrize(
    ("value", "type_name"),
    [(10, "int64"), (-1, "int8"), (2**63 - 1, "int64"), (-(2**63), "int64"), (2**64 - 1, "uint64")],
)
def test_id_out_of_range_names_file_row_feature_and_value(value, type_name):
    bags = pa.array([[1, 2], None, [], [None, 3, value]], pa.list_(pa.type_for_alias(type_name)))
    with pytest.raises(InvalidInputError, match=f"a.parquet, row 103, feature 'item': ID {value} "):
        decode({"item": bags})


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"item": ["1", "ab"]}, "row 101, feature 'item': 'ab' is not an integer.*hash = true"),
        ({"item": [[1.0], [], [2.5]]}, "row 102, feature 'item': 2.5 is not an integer"),
        ({"item": [[[1]]]}, "column 'item' has type list<item: list"),
        ({"item": [{"a": 1}]}, "column 'item' has type struct"),
        ({"item": [1, 2], "label": [0, None]}, "row 101, column 'label': null"),
        ({"item": [1, 2], "label": [1, -1]}, "row 101, column 'label': -1 is not a label"),
        ({"item": [1], "label": [[1]]}, "column 'label' has type list"),
        ({"item": [1, 2], "price": [None, math.inf]}, "row 101, column 'price': inf"),
        ({"item": [1], "price": [1e300]}, r"row 100, column 'price': 1e\+300"),
        ({"item": [1, 2], "price": ["1", "1,5"]}, "row 101, column 'price': '1,5'"),
        ({"item": [1], "weight": [-2.0]}, "row 100, column 'weight': -2.0"),
        ({"item": [[], [0] * (MAX_BAG_LENGTH + 1)]}, "row 101.*1048577 IDs.*max_length"),
    ],
)
def test_invalid_value(columns, message):
    ones = [1] * len(columns["item"])
    data = {"dense_features": ["price"], "sample_weight": "weight"}
    with pytest.raises(InvalidInputError, match=message):
        decode({"price": ones, "weight": ones} | columns, data)


def test_missing_column_suggests_the_nearest():
    with pytest.raises(InvalidInputError, match=r"a.parquet has no column 'price'.*'Price'"):
        decode({"item": [1], "Price": [1]}, {"dense_features": ["price"]})


def test_labels_weights_and_dense_features():
    columns = {"item": [1, 2], "a": [True, False], "b": [0.25, 1], "w": [2, 0], "x": [None, -3]}
    data = {"label": ["b", "a"], "sample_weight": "w", "dense_features": ["x", "w"]}
    batch = decode(columns, data)
    assert batch.labels.tolist() == [[0.25, 1], [1, 0]]
    assert batch.sample_weights.tolist() == [2, 0]
    assert batch.dense.tolist() == [[0, 2], [-3, 0]]


def test_prediction_input_needs_no_label_or_weight():
    batch = decode({"item": [1]}, {"sample_weight": "w"}, has_labels=False)
    assert (batch.labels.tolist(), batch.sample_weights.tolist()) == ([[0]], [1])


def test_signed_log1p_is_correctly_rounded():
    rng = np.random.default_rng(0)
    values = np.float32([0, *(rng.choice([-1, 1], 9999) * 10 ** rng.uniform(-38, 38, 9999))])
    data = {"dense_features": ["x"], "dense_transform": "signed_log1p"}
    batch = decode({"item": [0] * len(values), "x": values}, data)
    expected = np.float32(np.sign(values) * np.log1p(np.abs(np.float64(values))))
    assert np.array_equal(batch.dense[:, 0], expected)


@pytest.mark.parametrize(("key", "row"), HASH_VECTORS.items())
def test_hash_vectors(key, row):
    assert list_bags(decode({"item": [key]}, hash=True, num_embeddings=1000000)) == [[row]]


def test_hash_follows_its_specification():
    integers = [0, 7, -7, 10, 2**63 - 1, -(2**63), 2**63, 2**64 - 1]
    others = [
        2**64,
        -(2**63) - 1,
        "-00",
        "00",
        "0.0",
        ".0",
        "-",
        "+7",
        "7 7",
        "7.01",
        "7.5",
        "日本",
    ]
    texts = [*map(str, [*integers, *others])]
    expected = [[compute_specified_row(text, 2**40)] for text in texts]
    settings = {"hash": True, "num_embeddings": 2**40}
    assert list_bags(decode({"item": texts}, **settings)) == expected
    assert list_bags(decode({"item": ["-0"]}, **settings)) == expected[:1]
    assert list_bags(decode({"item": integers[:6]}, **settings)) == expected[:6]
    assert list_bags(decode({"item": np.uint64(integers[6:])}, **settings)) == expected[6:8]
    assert list_bags(decode({"item": np.int8([0, 7, -7])}, **settings)) == expected[:3]


def test_max_length_keeps_the_last_ids_with_their_weights():
    columns = {
        "item": [[1, 2, None, 3], None, [4], [0] * 20000],
        "other": [5, 6, None, 7],
        "w": [[0.5, 1.5, None, 2.5], None, [3.5], [2] * 20000],
    }
    features = {"item": {"max_length": 2, "weight_column": "w"}}
    batch = decode(columns, feature_names=["other", "item"], features=features)
    assert list_bags(batch, 1) == [[2, 3], [], [4], [0, 0]]
    assert list_bags(batch, 1, "id_weights") == [[1.5, 2.5], [], [3.5], [2, 2]]
    assert list_bags(batch, 0, "id_weights") == [[1], [1], [], [1]]


def test_scalar_ids_have_scalar_weights():
    columns = {"item": [None, 1, None, 2], "w": [9, 2, None, 3]}
    batch = decode(columns, features={"item": {"weight_column": "w"}})
    assert list_bags(batch, 0, "id_weights") == [[], [2], [], [3]]


@pytest.mark.parametrize(
    ("weights", "message"), [([1.0], "1 weights for 2 IDs"), ([1.0, None], "null is not a finite")]
)
def test_invalid_id_weights(weights, message):
    columns = {"item": [[1], [2, 3]], "w": [[1.0], weights]}
    with pytest.raises(InvalidInputError, match=f"row 101, column 'w': {message}"):
        decode(columns, features={"item": {"weight_column": "w"}})


def test_slices_concatenate_to_the_whole():
    columns = {"item": [[1], [], [2, 3], [4]], "other": [5, None, 6, 7], "w": [1, 2, 3, 4]}
    features = {"other": {"weight_column": "w"}}
    batch = decode(columns, feature_names=["item", "other"], features=features)
    parts = [slice_batch(batch, *bounds) for bounds in [(0, 0), (0, 1), (1, 2), (2, 9)]]
    assert list_bags(parts[3], 1) == [[6], [7]]
    assert convert_to_lists(concatenate_batches(parts)) == convert_to_lists(batch)
