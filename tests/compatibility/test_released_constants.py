"""A constant of an export without a graph is restored, or its change is refused.

The archive has the result of release 0.4.1 for `reference job.toml --output model`. Its model reads
caps from `settings.json`. Never regenerate it.
"""

import json
import tarfile
from pathlib import Path

import pytest

import shardembed
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference

REQUEST, RELEASED_SCORES = {"item": [1], "price": [2e12]}, [0.69000405]


@pytest.fixture(autouse=True)
def extract_archive(tmp_path):
    with tarfile.open(Path(__file__).with_name("constants-0.4.1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")


def predict_after_change(directory, name, value=1e11):
    (directory / "settings.json").write_text(json.dumps({name: value}))
    return shardembed.load_model(directory / "model", code_directory=directory).predict(REQUEST)


@pytest.mark.parametrize("name", ["none", "number", "tensor", "unread_key", "unread_field"])
def test_small_attribute_is_restored_and_unread_value_is_ignored(tmp_path, name):
    assert predict_after_change(tmp_path, name) == pytest.approx(RELEASED_SCORES)


@pytest.mark.parametrize(
    ("name", "path"),
    [
        ("large_tensor", "large_caps"),
        ("field", "config"),
        ("variable", "released_ranking:LIMITS"),
        ("array_variable", "released_ranking:CAPS"),
        ("class_variable", "released_ranking:Model.class_caps"),
    ],
)
def test_other_changed_constant_is_refused(tmp_path, name, path):
    with pytest.raises(InvalidJobError, match=f"constant {path!r}"):
        predict_after_change(tmp_path, name)


def test_warm_start_without_steps_adds_a_graph(tmp_path):
    job = load_job(tmp_path / "job.toml", ["warm_start.path=model", "training.max_steps=0"])
    run_reference(job, tmp_path / "traced")
    (tmp_path / "released_ranking.py").unlink()
    scores = shardembed.load_model(tmp_path / "traced").predict(REQUEST)
    assert scores == pytest.approx(RELEASED_SCORES)
