"""An export is scored by its graph, or without one only by the code that trained it."""

import shutil
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.export.serving.serving_model import ServingModel
from shardembed.models.user_modules import user_code
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.jobs import create_job
from tests.support.stateful_models import create_model_job

SOURCES = {
    "served_model.py": """
import importlib
import torch
from served_settings import SCALE

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.head = importlib.import_module("served_head").Head(spec.padded_width, 1)

    def forward(self, dense, embeddings):
        from served_layers.activation import apply_activation
        return SCALE * apply_activation(self.head(embeddings.get_padded()))
""",
    "served_head.py": "import torch\nclass Head(torch.nn.Linear): pass\n",
    "served_settings.py": "SCALE = 1\n",
    "served_layers/__init__.py": "",
    "served_layers/offset.py": "OFFSET = 0.5\n",
    "served_layers/activation.py": (
        "from .offset import OFFSET\ndef apply_activation(inputs): return inputs.tanh() + OFFSET\n"
    ),
}


def train_model(directory, sources=SOURCES, execution="eager"):
    job = create_job(
        directory,
        model={"factory": "served_model:Model", "execution": execution},
        training={"max_steps": 0},
    )
    (directory / "served_layers").mkdir()
    for name, source in sources.items():
        (directory / name).write_text(source)
    run_reference(job, directory / "model")


def predict_evaluation_rows(directory, **options):
    model = shardembed.load_model(directory / "model", **options)
    return model.predict(pq.read_table(directory / "eval"))


@pytest.mark.parametrize("name", SOURCES)
def test_edited_file_is_refused_before_it_is_imported(tmp_path, name):
    train_model(tmp_path)
    (tmp_path / name).write_text(SOURCES[name] + "raise SystemExit\n")
    with pytest.raises(InvalidJobError, match=f"{name} has changed"):
        predict_evaluation_rows(tmp_path)
    assert shardembed.load_model(tmp_path / "model").read_rows("user", [1]).shape == (1, 8)


def test_traced_model_scores_and_is_served_without_its_code(tmp_path):
    train_model(tmp_path / "eager")
    expected = predict_evaluation_rows(tmp_path / "eager")
    train_model(tmp_path, execution="auto")
    for name in SOURCES:
        (tmp_path / name).write_text("raise SystemExit(9)\n")
    np.testing.assert_array_equal(predict_evaluation_rows(tmp_path), expected)
    run_command(
        "predict", tmp_path / "model", tmp_path / "eval", "--output", tmp_path / "a.parquet"
    )
    np.testing.assert_array_equal(pq.read_table(tmp_path / "a.parquet")[0], expected)
    run_command("export-serving", tmp_path / "model", "--output", tmp_path / "serving")
    scores = ServingModel(tmp_path / "serving").predict(pq.read_table(tmp_path / "eval"))
    np.testing.assert_allclose(scores, expected, atol=1e-6)


def test_moved_and_reformatted_code_is_accepted(tmp_path):
    search_path = list(sys.path)
    train_model(tmp_path / "job")
    expected = predict_evaluation_rows(tmp_path / "job")
    moved = tmp_path / "moved"
    shutil.move(tmp_path / "job", moved)
    with pytest.raises(InvalidJobError, match="--code-directory"):
        predict_evaluation_rows(moved)
    (moved / "served_settings.py").write_bytes(b"# A comment.\r\nSCALE = (1)\r\n")
    np.testing.assert_array_equal(predict_evaluation_rows(moved, code_directory=moved), expected)
    assert sys.path == search_path


def test_exports_with_equal_module_names_get_their_own_code(tmp_path):
    expected = {}
    for scale in (1, 3):
        directory = tmp_path / str(scale)
        train_model(directory, SOURCES | {"served_settings.py": f"SCALE = {scale}\n"})
        expected[directory] = predict_evaluation_rows(directory)
    assert not np.allclose(*expected.values())
    for directory, predictions in expected.items():
        np.testing.assert_array_equal(predict_evaluation_rows(directory), predictions)


def test_loaded_models_keep_the_modules_that_their_forward_passes_import(tmp_path):
    models, expected = [], []
    for offset in (0, 3):
        directory = tmp_path / str(offset)
        train_model(directory, SOURCES | {"served_layers/offset.py": f"OFFSET = {offset}\n"})
        rows = pq.read_table(directory / "eval")
        models.append(shardembed.load_model(directory / "model"))
        expected.append(models[-1].predict(rows))
    assert not np.allclose(*expected)
    for model, predictions in 2 * list(zip(models, expected, strict=True)):
        np.testing.assert_array_equal(model.predict(rows), predictions)


def test_module_that_the_caller_imported_before_an_edit_is_not_used(tmp_path, monkeypatch):
    job = create_model_job(
        tmp_path, "", "if len(dense) > 300: extra = 1", model={"execution": "eager"}
    )
    run_reference(job, tmp_path / "model")
    # As in a process that has imported an earlier version, and no model.
    monkeypatch.delitem(user_code.imported_sources, "stateful_ranking")
    outdated = sys.modules["stateful_ranking"]
    model_class = type(shardembed.load_model(tmp_path / "model").dense_module)
    assert model_class is not outdated.Model
