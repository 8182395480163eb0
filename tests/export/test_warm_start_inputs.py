"""A warm start keeps the weights of each input and tied tensor, or is refused."""

import numpy as np
import pytest

from shardembed.errors import InvalidJobError
from shardembed.export.inference.model import load_model
from shardembed.reference.trainer import run_reference
from tests.support.exports import write_sharded_export
from tests.support.jobs import create_job

TIED_SOURCE = """
from torch import nn

class Model(nn.Module):
    def __init__(self, spec, names, is_tied):
        super().__init__()
        for name in names:
            setattr(self, name, nn.Linear(spec.padded_width, 3))
        if is_tied:
            self.click.weight = self.purchase.weight

    def forward(self, dense, embeddings):
        return (self.click(embeddings.get_padded()) * self.purchase(embeddings.get_padded())).sum(1)
"""
OLD_FEATURES, OLD_DENSE = {"user": ["u"], "item": ["a", "b"]}, ["x", "price"]


def create_named_job(directory, model, features, dense_features, **sections):
    tables = [
        {"name": name, "num_embeddings": 9, "embedding_dim": 2, "feature_names": feature_names}
        for name, feature_names in features.items()
    ]
    data, training = {"dense_features": dense_features}, {"max_steps": 0}
    sections |= {"tables": tables, "model": model, "data": data, "training": training}
    return create_job(directory, eval_sample_count=0, **sections)


def run_warm_start(directory, models, features, dense_features, mode="auto", is_trained=False):
    """Return the export and the model of step 0."""
    old_job = create_named_job(directory / "old", models[0], OLD_FEATURES, OLD_DENSE)
    settings = {"path": str(directory / "model"), "dense_tensors": mode}
    job = create_named_job(
        directory / "new", models[-1], features, dense_features, warm_start=settings
    )
    for name in ("old", "new"):
        (directory / name / "tied_model.py").write_text(TIED_SOURCE)
    if is_trained:  # Only such an export records the code of a factory.
        run_reference(old_job, directory / "model")
    else:
        write_sharded_export(directory / "model", old_job)
    run_reference(job, directory / "warm")
    return load_model(directory / "model"), load_model(directory / "warm")


def check_same_scores(old, new, renames):
    rng = np.random.default_rng(0)
    columns = {name: rng.integers(0, 9, 50) for name in "uab"}
    columns |= {name: rng.normal(size=50) for name in (*OLD_DENSE, "age")}
    renamed = {renames.get(name, name): values for name, values in columns.items()}
    expected = old.predict(columns)
    actual = new.predict(renamed | {"c": [None] * 50})
    assert expected.std() > 0
    np.testing.assert_allclose(actual, expected, rtol=1e-3, atol=1e-6)


@pytest.mark.parametrize("name", ["mlp", "deepfm", "dlrm", "dcn_v2"])
@pytest.mark.parametrize("dense_features", [["x", "usd", "age"], ["age", "x", "usd"]])
def test_renamed_dense_feature_beside_a_new_one(tmp_path, name, dense_features):
    arguments = ([{"name": name}], OLD_FEATURES, dense_features)
    with pytest.raises(InvalidJobError, match="'usd' replaces 'price'"):
        run_warm_start(tmp_path / "auto", *arguments)
    check_same_scores(*run_warm_start(tmp_path / "load", *arguments, "load"), {"price": "usd"})


@pytest.mark.parametrize("name", ["mlp", "dlrm", "dcn_v2"])
def test_renamed_sparse_feature_beside_a_new_one(tmp_path, name):
    arguments = ([{"name": name}], {"user": ["v"], "item": ["a", "b", "c"]}, OLD_DENSE)
    with pytest.raises(InvalidJobError, match="'v' replaces 'u'"):
        run_warm_start(tmp_path / "auto", *arguments)
    check_same_scores(*run_warm_start(tmp_path / "load", *arguments, "load"), {"u": "v"})


def test_inserted_dense_feature_is_no_replacement(tmp_path):
    models = run_warm_start(tmp_path, [{"name": "mlp"}], OLD_FEATURES, ["age", "price", "x"])
    check_same_scores(*models, {})


def test_inserted_table_does_not_reset_the_first_layer(tmp_path):
    features = {"user": ["u"], "city": ["c"], "item": ["a", "b"]}
    arguments = ([{"name": "deepfm", "group_count": 2}], features, [*OLD_DENSE, "age"])
    with pytest.raises(InvalidJobError, match="moved to another group"):
        run_warm_start(tmp_path / "auto", *arguments)
    models = run_warm_start(tmp_path / "load", *arguments, "load")
    old, new = (model.dense_module.state_dict()["mlp.0.weight"] for model in models)
    np.testing.assert_array_equal(new[:, :-1], old)


@pytest.mark.parametrize(
    ("names", "is_tied"), [(["click", "purchase"], False), (["purchase", "click"], True)]
)
def test_tied_parameter_is_loaded_under_each_name(tmp_path, names, is_tied):
    models = [
        {"factory": "tied_model:Model", "kwargs": {"names": each, "is_tied": flag}}
        for each, flag in ((["click", "purchase"], True), (names, is_tied))
    ]
    old, new = (
        model.dense_module.state_dict()
        for model in run_warm_start(tmp_path, models, OLD_FEATURES, OLD_DENSE, is_trained=True)
    )
    assert old.keys() == new.keys()
    for name in old:
        np.testing.assert_array_equal(new[name], old[name])
