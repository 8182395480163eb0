"""A job or an index reads back as it was written, or is neither trained nor published."""

import math

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from shardembed import load_model
from shardembed.config.job import Job
from shardembed.config.loader import load_job
from shardembed.config.transforms import Transform
from shardembed.config.validation import check_round_trip
from shardembed.errors import InvalidJobError
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.export_format.index import ExportError
from shardembed.models.checks.array_summaries import describe_array
from shardembed.reference.trainer import run_reference
from tests.support.exports import write_sharded_export
from tests.support.jobs import create_job, write_job

TRANSFORMS = 'data.transforms=[{{name="days", default={}, boundaries=[1, 7]}}]'
FLOAT64_MAX = np.finfo(np.float64).max


def write_days_job(directory):
    days = np.arange(64.0) % 10
    columns = {"days": pa.array(days, mask=days == 9), "label": days > 6}
    tables = [{"name": "days", "num_embeddings": 10, "embedding_dim": 4}]
    options = {"dense_feature_count": 0, "eval_sample_count": 0}
    return write_job(directory, tables=tables, train_data=[columns], **options)


@pytest.mark.parametrize(("default", "equivalent"), [("inf", 100), ("-inf", -100)])
def test_infinite_transform_default_and_nan_column_default_are_kept(tmp_path, default, equivalent):
    path, digests = write_days_job(tmp_path), []
    for days, price in [(equivalent, 0), (default, "nan")]:
        overrides = [TRANSFORMS.format(days), f"data.column_defaults.price={price}"]
        job = load_job(path, [*overrides, 'data.dense_features=["price"]'])
        launched = msgspec.json.decode(msgspec.json.encode(job), type=Job)  # As by `train`.
        digests.append(run_reference(launched, tmp_path / str(days))["model_digest"])
    assert digests[0] == digests[1]
    write_serving_export(tmp_path / default, tmp_path / "serving")
    for model in (load_model(tmp_path / default), ServingModel(tmp_path / "serving")):
        scores = model.predict({"days": [None, equivalent, 3], "price": [0, 0, 0]}).tolist()
        assert scores[0] == pytest.approx(scores[1], abs=1e-6)
        assert scores[0] != pytest.approx(scores[2], abs=1e-6)


def test_text_that_json_cannot_encode_is_refused(tmp_path):
    with pytest.raises(InvalidJobError, match="cannot be stored as JSON"):
        load_job(write_days_job(tmp_path), ["data.column_defaults.brand=\udcff"])


def test_nan_is_no_transform_default(tmp_path):
    with pytest.raises(InvalidJobError, match="default must be a number other than NaN"):
        load_job(write_days_job(tmp_path), [TRANSFORMS.format("nan")])


@pytest.mark.parametrize(
    ("changes", "setting"),
    [
        ({"column_defaults": {"price": math.nan}}, "column_defaults"),
        ({"transforms": (Transform(name="dense_0", default=math.inf),)}, "transforms.0.default"),
    ],
)
def test_job_that_json_changes_is_neither_valid_nor_published(tmp_path, changes, setting):
    write_sharded_export(tmp_path / "model", job := create_job(tmp_path))
    content = (tmp_path / "model" / "model.json").read_bytes()
    job = replace(job, data=replace(job.data, **changes))
    with pytest.raises(ExportError, match=setting):
        write_sharded_export(tmp_path / "model", job, seed=1)
    assert (tmp_path / "model" / "model.json").read_bytes() == content
    load_model(tmp_path / "model")
    with pytest.raises(InvalidJobError, match=setting):
        check_round_trip(job)


@pytest.mark.parametrize(
    "values", [[0.01, 0.1, 0.5, FLOAT64_MAX], [-FLOAT64_MAX, FLOAT64_MAX], [5e-324, 5e-324, 1.0]]
)
def test_summary_of_extreme_constants_is_finite(values):
    constant = describe_array(np.array(values))
    assert np.isfinite(constant.summary).all()
    assert constant.is_equivalent(constant)
    assert not constant.is_equivalent(describe_array(-np.array(values)))
