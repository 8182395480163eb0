"""Scoring and serving compute the function that was trained, or refuse the model."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from shardembed import load_model, train
from shardembed.errors import InvalidJobError
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import run_reference
from tests.support.jobs import create_job, draw_samples

MODEL_SOURCE = """
import os
import torch
from torch import nn

def read_scale():
    return float(os.environ["TEST_SCALE"])

class Model(nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.head = nn.Linear(8, 1)
        {setup}

    def compute_logits(self, vectors, mask):
        return self.head({pooling})

    def forward(self, dense, embeddings):
        return self.compute_logits(*embeddings.get_sequence("history"))
"""
ENCODER = (
    "self.encoder = nn.TransformerEncoder("
    "nn.TransformerEncoderLayer(8, 2, 16, dropout=0.0, batch_first=True), 2)"
)
HISTORIES = [[1, 2, 3, 4, 5, 6, 7], [8], [9, 10]]


def train_model(directory, pooling, setup="pass", max_length=None):
    name = f"model_{directory.name}"
    (directory / f"{name}.py").write_text(MODEL_SOURCE.format(setup=setup, pooling=pooling))
    table = {"name": "history", "num_embeddings": 20, "embedding_dim": 8, "pooling": "none"}
    table |= {"initializer_scale": 1.0, "max_length": max_length}
    samples = {"label": [0, 1, 1] * 4, "history": HISTORIES * 4}
    options = {"dense_feature_count": 0, "eval_sample_count": 0, "train_data": [samples]}
    job = create_job(directory, tables=[table], model={"factory": f"{name}:Model"}, **options)
    run_reference(job, directory / "model")
    return job


def compute_training_scores(directory, histories, max_length=None):
    model = load_model(directory / "model", code_directory=directory)
    length = max_length or max(map(len, histories))
    mask = torch.arange(length) < torch.tensor(list(map(len, histories)))[:, None]
    vectors = torch.zeros(len(histories), length, 8)
    vectors[mask] = torch.tensor(model.read_rows("history", np.concatenate(histories)))
    return model.dense_module.train().compute_logits(vectors, mask).sigmoid()[:, 0].detach()


@pytest.mark.parametrize(
    ("setup", "pooling"),
    [
        (ENCODER, "self.encoder(vectors, src_key_padding_mask=~mask)[:, 0]"),
        ("self.p = nn.Parameter(torch.rand(50, 8))", "(vectors * self.p[: mask.shape[1]]).sum(1)"),
        ("pass", "vectors.sum(1) if mask.shape[0] > 5 else 2 * vectors.sum(1) - vectors.sum(1)"),
    ],
    ids=["padding_mask", "positions", "sample_count_branch"],
)
def test_scores_equal_those_of_training_mode(tmp_path, setup, pooling):
    train_model(tmp_path, pooling, setup)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    models = load_model(tmp_path / "model"), ServingModel(tmp_path / "serving")
    for histories in (HISTORIES, [[3]]):
        expected = compute_training_scores(tmp_path, histories)
        for model in models:
            np.testing.assert_allclose(model.predict({"history": histories}), expected, atol=1e-5)
    assert torch.backends.mha.get_fastpath_enabled()


@pytest.mark.parametrize("max_length", [None, 7])
@pytest.mark.parametrize(
    "pooling",
    [
        "self.encoder(vectors, src_key_padding_mask=~mask).mean(1)",
        "self.encoder.layers[0](vectors, src_key_padding_mask=mask * 2.0).mean(1)",
    ],
    ids=["padding_mask", "float_mask"],
)
def test_padded_positions_have_the_values_of_training_mode(tmp_path, pooling, max_length):
    train_model(tmp_path, pooling, ENCODER, max_length)
    models = [load_model(tmp_path / "model")]
    if max_length:
        write_serving_export(tmp_path / "model", tmp_path / "serving")
        models.append(ServingModel(tmp_path / "serving"))
    else:  # The mean depends on the longest sequence of a request.
        with pytest.raises(InvalidJobError, match="max_length"):
            write_serving_export(tmp_path / "model", tmp_path / "serving")
    for histories in (HISTORIES, [[3]]):
        expected = compute_training_scores(tmp_path, histories, max_length)
        for model in models:
            np.testing.assert_allclose(model.predict({"history": histories}), expected, atol=1e-5)
    assert torch.backends.mha.get_fastpath_enabled()


@pytest.mark.parametrize(
    "pooling",
    [
        "vectors[:, :5].sum(1)",
        "vectors[:, :300].sum(1)",
        "vectors.sum(1) if mask.shape[1] < 100 else vectors.mean(1)",
        "vectors.sum(1) if mask.shape[1] > 1 else -vectors.sum(1)",
        "sum(vectors.unbind(1))",
    ],
    ids=["slice", "long_slice", "branch", "single_id_branch", "loop"],
)
def test_dependence_on_the_sequence_length_needs_max_length(tmp_path, pooling):
    with pytest.raises(InvalidJobError, match=r"feature 'history'.*Set max_length"):
        train_model(tmp_path, pooling)  # A loop has no graph either.
        write_serving_export(tmp_path / "model", tmp_path / "serving")
    assert not (tmp_path / "serving").exists()
    job = train_model(tmp_path, pooling, max_length=7)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    samples = draw_samples(job, 20, np.random.default_rng(0), max_bag_length=9)
    expected = load_model(tmp_path / "model").predict(samples)
    scores = ServingModel(tmp_path / "serving").predict(samples)
    np.testing.assert_allclose(scores, expected, atol=1e-5)


@pytest.mark.parametrize(
    ("setup", "factor"),
    [
        ("self.register_buffer('s', torch.tensor(read_scale()), persistent=False)", "self.s"),
        ("self.register_buffer('s', torch.tensor(read_scale()))", "self.s"),
        ("self.s = torch.full([int(read_scale())], 0.1)", "self.s.sum()"),
        ("self.s = read_scale()", "self.s"),
        ("self.s = torch.ones(10**5); self.s[-1] = read_scale()", "self.s[0]"),
        ("self.s = {'a': [torch.tensor(read_scale())]}", "self.s['a'][0]"),
        ("pass", "read_scale()"),
    ],
    ids=["buffer", "persistent", "shape", "number", "large", "container", "function"],
)
def test_changed_constant_keeps_its_trained_value(tmp_path, monkeypatch, setup, factor):
    monkeypatch.setenv("TEST_SCALE", "2")
    train_model(tmp_path, f"vectors.mean(1) / {factor}", setup)
    expected = load_model(tmp_path / "model").predict({"history": HISTORIES})
    monkeypatch.setenv("TEST_SCALE", "3")
    model = load_model(tmp_path / "model")
    np.testing.assert_array_equal(model.predict({"history": HISTORIES}), expected)


def test_resume_with_a_changed_constant_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("TEST_SCALE", "2")
    job = train_model(
        tmp_path, "vectors.mean(1) * self.s[0]", "self.s = torch.tensor([1, read_scale()])"
    )
    train(job, state_dir=tmp_path / "state")
    job = replace(job, training=replace(job.training, epochs=2))
    monkeypatch.setenv("TEST_SCALE", "3")
    with pytest.raises(InvalidJobError, match=r"constant tensor .* self\.s"):
        train(job, state_dir=tmp_path / "state")
