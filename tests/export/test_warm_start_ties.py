"""A warm start loads the values that the export's forward pass read, or is refused."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from shardembed.errors import InvalidJobError
from shardembed.export.inference.model import load_model
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.model_identity import hash_definition
from shardembed.models.preflight import description
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job

LAYERS = "self.first, self.second = nn.Linear(2, 2), nn.Linear(2, 2)"
REVERSED_LAYERS = "self.second, self.first = nn.Linear(2, 2), nn.Linear(2, 2)"
TIE = "self.first.weight = self.second.weight"
USE_LAYERS = "extra = self.second(self.first(dense)).sum(1)"
LATE_TIE = (LAYERS, f"{TIE}\n{USE_LAYERS}")
CONSTRUCTOR_TIE = (f"{LAYERS}\n{TIE}", USE_LAYERS)


def train_and_predict(directory, statements, **job_options):
    job = create_model_job(directory, *statements, job_options=job_options)
    run_reference(job, directory / "model")
    columns = pq.read_table(directory / "eval").to_pydict()
    return load_model(directory / "model").predict(columns)


def predict_after_warm_start(directory, statements, mode="auto"):
    warm_start = {"path": str(directory / "old/model"), "dense_tensors": mode}
    options = {"warm_start": warm_start, "training": {"max_steps": 0}}
    return train_and_predict(directory / mode, statements, **options)


def train_as_release(directory, statements, **job_options):
    """Write an export with two probes and without late ties, like one of release 0.4.0."""
    describe_code = description.describe_code

    def describe_without_ties(runner, graphs):
        layout = describe_code(runner, None)
        constants = layout.code.constants
        constants = replace(constants, probe_logits=constants.probe_logits[:2])
        return replace(layout, late_ties=(), code=replace(layout.code, constants=constants))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(description, "describe_code", describe_without_ties)
        return train_and_predict(directory / "old", statements, **job_options)


@pytest.fixture
def release_scores(tmp_path):
    return train_as_release(tmp_path, LATE_TIE)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(LATE_TIE, id="unchanged"),
        pytest.param(CONSTRUCTOR_TIE, id="moved"),
        pytest.param((LAYERS, USE_LAYERS), id="removed"),
        pytest.param(
            (LAYERS, f"self.second.weight = self.first.weight\n{USE_LAYERS}"), id="reversed"
        ),
    ],
)
def test_tie_of_the_forward_pass_keeps_its_trained_values(tmp_path, statements):
    expected = train_and_predict(tmp_path / "old", LATE_TIE)
    np.testing.assert_allclose(predict_after_warm_start(tmp_path, statements), expected, atol=1e-6)


def test_recorded_tie_does_not_change_the_identity_of_a_model(tmp_path):
    train_and_predict(tmp_path, LATE_TIE)
    index = ExportDirectory(tmp_path / "model").read_index()
    assert index.dense_layout.late_ties == (("first.weight", "second.weight"),)
    layouts = (index.dense_layout, replace(index.dense_layout, late_ties=()))
    assert len({hash_definition(index.job, layout) for layout in layouts}) == 1


def test_new_tie_of_different_values_needs_a_choice(tmp_path, release_scores):
    with pytest.raises(InvalidJobError, match=r"ties 'first\.weight' and 'second\.weight'"):
        predict_after_warm_start(tmp_path, CONSTRUCTOR_TIE)
    scores = predict_after_warm_start(tmp_path, (f"{REVERSED_LAYERS}\n{TIE}", USE_LAYERS), "load")
    np.testing.assert_allclose(scores, release_scores, atol=1e-6)


def test_new_tie_of_equal_values_is_loaded(tmp_path):
    buffers = "for name in 'ab': self.register_buffer(name, torch.full([1], 2.0))"
    forward = "extra = self.a * self.b"
    expected = train_and_predict(tmp_path / "old", (buffers, forward))
    scores = predict_after_warm_start(tmp_path, (f"{buffers}\nself.b = self.a", forward))
    np.testing.assert_allclose(scores, expected, atol=1e-6)


@pytest.mark.parametrize("tie", ["", "self.second.weight = self.first.weight\n"])
def test_unrecorded_tie_must_be_recorded_before_it_ends(tmp_path, release_scores, tie):
    statements = (LAYERS, tie + USE_LAYERS)
    with pytest.raises(InvalidJobError, match="tied parameters"):
        predict_after_warm_start(tmp_path, statements)
    predict_after_warm_start(tmp_path, LATE_TIE)
    (tmp_path / "next").mkdir()
    (tmp_path / "auto").rename(tmp_path / "next/old")
    scores = predict_after_warm_start(tmp_path / "next", statements)
    np.testing.assert_allclose(scores, release_scores, atol=1e-6)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(LATE_TIE, id="kept tie"),
        pytest.param((LAYERS, "extra = self.second(dense).sum(1)"), id="unused layer"),
        pytest.param((LAYERS, USE_LAYERS), id="no tie"),
    ],
)
def test_other_changes_of_a_model_without_recorded_ties_need_a_setting(tmp_path, statements):
    expected = train_as_release(tmp_path, statements)
    changed = (statements[0], f"{statements[1]} + 0.01")
    with pytest.raises(InvalidJobError, match=r'warm_start\.dense_tensors = "load"'):
        predict_after_warm_start(tmp_path, changed)
    scores = predict_after_warm_start(tmp_path, changed, "load")
    np.testing.assert_allclose(scores, 1 / (1 + (1 / expected - 1) / np.exp(0.01)), atol=1e-5)


def test_unrecorded_tie_of_a_job_with_sgd_cannot_be_removed(tmp_path):
    train_as_release(tmp_path, LATE_TIE, optimizer={"dense": {"name": "sgd", "lr": 0.01}})
    with pytest.raises(InvalidJobError, match="tied parameters"):
        predict_after_warm_start(tmp_path, (LAYERS, USE_LAYERS))
