"""A warm start does not silently change whether an output is served with a sigmoid."""

import re

import pytest

from shardembed.errors import InvalidJobError
from shardembed.export.model import load_model
from tests.export.test_gate_comparability import check_published
from tests.export.test_quality_gate import check_withheld
from tests.support.nights import Nights

LOSS_SOURCE = """
from torch.nn import functional as F

def compute_loss(outputs, labels):
    return F.relu(1 - outputs["label"] * (2 * labels["label"] - 1))

def compute_two_losses(outputs, labels):
    loss = F.binary_cross_entropy_with_logits(outputs["label"], labels["label"], reduction="none")
    return loss + (outputs["seconds"] - labels["seconds"]) ** 2
"""


@pytest.fixture
def nights(tmp_path):
    (tmp_path / "typed_losses.py").write_text(LOSS_SOURCE)
    return Nights(tmp_path, model={"loss": "typed_losses:compute_loss"})


@pytest.mark.parametrize("raw_outputs", [[], ["label"]])
def test_other_inferred_type_of_the_same_loss_is_refused(nights, raw_outputs):
    nights.run_night(model={"raw_outputs": []})
    with pytest.raises(InvalidJobError, match=re.escape("Set model.raw_outputs = [] to keep")):
        nights.run_night()
    check_published(nights, model={"raw_outputs": raw_outputs})
    assert list(load_model(nights.output_directory).raw_labels) == raw_outputs


def test_edited_loss_may_change_the_type(nights):
    nights.run_night()
    source = LOSS_SOURCE.replace("F.relu(1 - ", "-F.logsigmoid(")
    (nights.directory / "typed_losses.py").write_text(source)
    check_published(nights, export={"max_log_loss_increase": "off"})
    assert load_model(nights.output_directory).raw_labels == ()


def test_regression_output_that_becomes_a_logit_is_withheld(nights):
    nights.sections = {
        "model": {"loss": "typed_losses:compute_two_losses"},
        "data": {"label": ["label", "seconds"]},
    }
    nights.run_night(model={"raw_outputs": []})
    check_published(nights, model={"raw_outputs": ["seconds"]})
    check_withheld(nights, "label 'seconds' is a logit", model={"raw_outputs": []})


@pytest.mark.parametrize("has_loss_values", [True, False])
def test_edit_outside_the_loss_does_not_change_the_type(nights, monkeypatch, has_loss_values):
    with monkeypatch.context() as patch:
        if not has_loss_values:  # As in an export of release 0.4.0.
            patch.setattr("shardembed.models.loss_probe.record_values", lambda *_: b"")
        nights.run_night(model={"raw_outputs": []})
    (nights.directory / "typed_losses.py").write_text(LOSS_SOURCE + "class Model: pass\n")
    with pytest.raises(InvalidJobError, match=re.escape("Set model.raw_outputs = [] to keep")):
        nights.run_night(export={"max_log_loss_increase": "off"})
    check_published(nights, model={"raw_outputs": []})


def test_loss_with_other_values_may_replace_an_explicit_type(nights):
    nights.run_night(model={"raw_outputs": ["label"]})
    source = LOSS_SOURCE.replace("F.relu(1 - ", "-F.logsigmoid(")
    (nights.directory / "typed_losses.py").write_text(source)
    check_published(nights, export={"max_log_loss_increase": "off"})
    assert load_model(nights.output_directory).raw_labels == ()


def test_other_loss_setting_may_replace_an_explicit_type_without_loss_values(nights, monkeypatch):
    monkeypatch.setattr("shardembed.models.loss_probe.record_values", lambda *_: b"")
    nights.run_night(model={"raw_outputs": ["label"]})
    source = LOSS_SOURCE.replace("F.relu(1 - ", "-F.logsigmoid(")
    (nights.directory / "logistic_losses.py").write_text(source)
    model = {"loss": "logistic_losses:compute_loss"}
    check_published(nights, model=model, export={"max_log_loss_increase": "off"})
    assert load_model(nights.output_directory).raw_labels == ()
