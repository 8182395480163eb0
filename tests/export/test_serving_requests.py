"""A serving export and a loaded model give the same scores and errors for any request."""

import datetime
import decimal
import uuid

import numpy as np
import pyarrow as pa
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from shardembed import load_model
from shardembed.errors import InvalidInputError
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from tests.support.exports import write_sharded_export
from tests.support.jobs import create_job

TEXTS = ["", " 7 ", "007", "7.0", "1.5e3", "7.0e+00", "NA", "null", "True", "é", "a|b", "[1|2]"]
TEXTS += ["(2 pack) lamp", "['a', 'b']", "pad", str(2**64)]
SCALARS = [
    st.integers(-3, 40),
    st.integers(-(2**63), 2**64),
    st.sampled_from([0.0, 7.0, 0.5, 2.0**53, float("nan"), float("inf"), 1e39]),
    st.sampled_from([np.float32(3), np.float32(3e9)]),
    st.booleans(),
    st.sampled_from(TEXTS),
    st.sampled_from(TEXTS).map(str.encode),
    st.sampled_from([datetime.date(2024, 3, 1), uuid.UUID(int=7), decimal.Decimal("2.50")]),
]
CELLS = [*SCALARS, st.one_of(SCALARS)]
CELLS += [st.lists(st.none() | cells, max_size=3) for cells in CELLS]
VALID_REQUEST = {
    "hashed": ["a", "b"],
    "verbatim": ["a", "b"],
    "plain": [1, 2],
    "weighted": [1, 2],
    "weight": [0.5, 2.0],
    "price": [1.0, -2.0],
    "x": [[1.0, 2.0], [3.0, 4.0]],
    "user": [{"age": 1.0}, {"age": 2.0}],
}


@pytest.fixture(scope="module", params=[None, "|"])
def models(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("requests")
    options = {
        "hashed": {"hash": True, "padding_idx": "pad", "max_length": 2},
        "verbatim": {"hash": True, "verbatim_ids": True, "padding_idx": -1, "pooling": "mean"},
        "plain": {"padding_idx": 0},
        "weighted": {"hash": True, "features": {"weighted": {"weight_column": "weight"}}},
    }
    tables = [
        {"name": name, "num_embeddings": 31, "embedding_dim": 4, **table}
        for name, table in options.items()
    ]
    data = {
        "list_separator": request.param,
        "dense_features": ["price", "x[0]", "x[1]", "user.age"],
        "dense_transform": "signed_log1p",
    }
    write_sharded_export(directory / "model", create_job(directory, tables=tables, data=data))
    write_serving_export(directory / "model", directory / "serving")
    return load_model(directory / "model"), ServingModel(directory / "serving")


@settings(max_examples=600, deadline=None, derandomize=True, database=None)
@given(
    st.dictionaries(
        st.sampled_from(list(VALID_REQUEST)),
        st.one_of(st.lists(st.none() | cells, min_size=2, max_size=2) for cells in CELLS),
        min_size=1,
        max_size=2,
    )
)
def test_scores_and_errors_equal_those_of_predict(models, changes):
    model, served = models
    request = VALID_REQUEST | changes
    try:
        expected = model.predict(request)
    except InvalidInputError as error:
        with pytest.raises(ValueError) as raised:
            served.predict(request)
        assert str(raised.value) == str(error)
    else:
        np.testing.assert_allclose(served.predict(request), expected, atol=1e-5)


@pytest.mark.parametrize(
    ("name", "values", "clean_values"),
    [
        ("hashed", [7, "a"], ["7", "a"]),
        ("hashed", [b"a", " null "], ["a", None]),
        ("hashed", ["a", float("nan")], ["a", None]),
        ("hashed", [2**64 - 1, None], [-1, None]),
        ("hashed", ["a", ["b", 3]], [["a"], ["b", "3"]]),
        ("hashed", [torch.tensor([1, 2]), torch.tensor(3)], [[1, 2], [3]]),
        ("plain", torch.tensor([[1, 2], [3, 0]]), [[1, 2], [3]]),
        ("plain", np.ma.array([1, 2], mask=[False, True]), [1, None]),
        ("price", torch.tensor([1.0, 2.0]), [1.0, 2.0]),
        ("price", [True, "2.5"], [1.0, 2.5]),
        ("x", np.array([[1, 2], [3, 4]], np.float32), [[1, 2], [3, 4]]),
        ("x", [[], None], [[0, 0], [0, 0]]),
        ("user", [None, None], [{"age": 0}, {"age": 0}]),
        ("unused", [object()], [0, 0]),
    ],
)
def test_python_values_score_like_a_clean_table(models, name, values, clean_values):
    expected = models[0].predict(pa.table(VALID_REQUEST | {name: clean_values}))
    for model in models:
        scores = model.predict(VALID_REQUEST | {name: values})
        np.testing.assert_allclose(scores, expected, atol=1e-5)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"hashed": "ab"}, "'hashed': expected a sequence"),
        ({"hashed": ["a"]}, "different lengths"),
        ({"hashed": np.array([3e9, 1], np.float32)}, "may be a rounded ID"),
        ({"hashed": [np.float32(3e9), "a"]}, "Give all values one type"),
        ({"x": [[1, 2, 3], [1, 2]]}, "does not have the 2 elements"),
    ],
)
def test_invalid_request_names_its_cause(models, changes, message):
    with pytest.raises(ValueError, match=message):
        models[1].predict(VALID_REQUEST | changes)
