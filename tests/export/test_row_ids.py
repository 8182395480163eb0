"""The decoding of the `ids` of `read_rows`."""

import math

import numpy as np
import pytest

from shardembed import load_model
from shardembed.errors import InvalidInputError
from tests.support.exports import write_sharded_export
from tests.support.jobs import create_job
from tests.support.nights import ITEM_TABLE


def test_nan_selects_no_row_beside_any_number(tmp_path):
    values = write_sharded_export(tmp_path / "model", create_job(tmp_path, tables=[ITEM_TABLE]))
    model, expected = load_model(tmp_path / "model"), [values.weights[0][1], np.zeros(8)]
    for ids in ([1, math.nan], [1.0, math.nan], np.array([1, np.float32("nan")], object)):
        np.testing.assert_array_equal(model.read_rows("item", ids), expected)
    with pytest.raises(InvalidInputError, match="1 nulls"):
        model.read_rows("item", [1, math.nan, None])


def test_transform_named_ids_does_not_apply(tmp_path):
    data = {"transforms": [{"name": "ids", "boundaries": [100]}]}
    job = create_job(tmp_path, tables=[ITEM_TABLE | {"feature_names": ["ids"]}], data=data)
    values = write_sharded_export(tmp_path / "model", job)
    rows = load_model(tmp_path / "model").read_rows("item", [1])
    np.testing.assert_array_equal(rows, values.weights[0][1:2])
