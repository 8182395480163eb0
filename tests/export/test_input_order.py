"""A warm start never applies dense weights to other features or labels."""

import pytest

from shardembed.cluster.common.resume import check_same_warm_start
from shardembed.config.tables import build_table_layouts
from shardembed.errors import InvalidJobError
from shardembed.export.initialization.warm_start import WarmStart
from shardembed.models.execution.runner import DenseRunner
from tests.support.exports import write_sharded_export
from tests.support.jobs import create_job

FACTORY_SOURCE = """
import torch

def create_model(spec):
    return torch.nn.Linear(spec.padded_width + spec.dense_feature_count, spec.label_count)
"""
MODELS = [
    *({"name": name} for name in ("mlp", "deepfm", "dlrm", "dcn_v2")),
    {"factory": "linear_model:create_model"},
]
COLUMNS = {
    "features": {"item": ["a", "b"], "user": ["c"], "context": ["c"]},
    "dense_features": ["x", "y", "z"],
    "label": ["click", "buy"],
}


def create_ordered_job(directory, model, changes, **sections):
    data = COLUMNS | changes
    tables = [
        {"name": name, "num_embeddings": 9, "embedding_dim": 2, "feature_names": feature_names}
        for name, feature_names in data.pop("features").items()
    ]
    job = create_job(directory, tables=tables, model=model, data=data, **sections)
    (directory / "linear_model.py").write_text(FACTORY_SOURCE)
    return job


def get_dense_actions(tmp_path, model, changes, dense_tensors="auto"):
    write_sharded_export(tmp_path / "model", create_ordered_job(tmp_path / "old", model, {}))
    settings = {"path": str(tmp_path / "model"), "dense_tensors": dense_tensors}
    job = create_ordered_job(tmp_path / "new", model, changes, warm_start=settings)
    layout = DenseRunner(job).layout
    entries = WarmStart(job, build_table_layouts(job, layout.row_count), layout).report.entries
    return {entry.action for entry in entries if entry.kind == "dense tensor"}


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"label": ["buy", "click"]}, "index 0 of data.label is 'buy', but 'click'"),
        ({"dense_features": ["x", "z", "y"]}, "index 1 of data.dense_features is 'z', but 'y'"),
        ({"dense_features": ["x", "y", "w"]}, "index 2 of data.dense_features"),
        ({"features": {"item": ["b", "a"], "user": ["c"], "context": ["c"]}}, "index 0 of the"),
        ({"features": {"item": ["a", "b"], "context": ["c"], "user": ["c"]}}, "index 2 of the"),
        ({"features": {"item": ["a", "b"], "user": ["c"], "city": ["d"]}}, "index 3 of the"),
    ],
)
def test_reordered_or_replaced_column_is_refused(tmp_path, model, changes, message):
    with pytest.raises(InvalidJobError, match=message):
        get_dense_actions(tmp_path, model, changes)


def test_resume_refuses_another_choice_of_dense_tensors(tmp_path):
    automatic, loaded, initialized = (
        create_job(tmp_path / mode, warm_start={"path": "model", "dense_tensors": mode})
        for mode in ("auto", "load", "initialize")
    )
    check_same_warm_start(automatic, None, loaded)
    with pytest.raises(InvalidJobError, match='dense_tensors is "initialize"'):
        check_same_warm_start(automatic, None, initialized)


def test_shifted_dense_features_are_refused(tmp_path):
    changes = {"features": COLUMNS["features"] | {"city": ["d"]}, "dense_features": ["x"]}
    with pytest.raises(InvalidJobError, match="2 input columns moved"):
        get_dense_actions(tmp_path, {"name": "mlp"}, changes)


@pytest.mark.parametrize(
    ("changes", "dense_tensors", "expected"),
    [
        ({"features": COLUMNS["features"] | {"city": ["d"]}}, "auto", {"loaded"}),
        ({"features": {"new": ["a", "b"], "user": ["c"], "context": ["c"]}}, "auto", {"loaded"}),
        ({"label": ["buy"]}, "auto", {"loaded", "initialized"}),
        ({"label": ["buy", "click"]}, "initialize", {"initialized"}),
        ({"label": ["click", "purchase"]}, "load", {"loaded"}),
    ],
)
def test_safe_changes_and_remedies_are_accepted(tmp_path, changes, dense_tensors, expected):
    assert get_dense_actions(tmp_path, {"name": "deepfm"}, changes, dense_tensors) == expected
