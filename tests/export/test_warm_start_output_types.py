"""A warm start does not silently change whether an output is served with a sigmoid."""

import pytest

from shardembed.errors import InvalidJobError
from shardembed.export.inference.model import load_model
from tests.export.test_gate_comparability import check_published
from tests.support.nights import AUC_GATE, JobSequence, declare_metrics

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
    return JobSequence(
        tmp_path, export=AUC_GATE, model={"loss": "typed_losses:compute_loss", "raw_outputs": []}
    )


@pytest.mark.parametrize("raw_outputs", [[], ["label"]])
def test_warm_start_has_the_declared_output_type(nights, raw_outputs):
    nights.run_night(model={"raw_outputs": []})
    check_published(nights, model={"raw_outputs": raw_outputs})
    assert list(load_model(nights.output_directory).raw_labels) == raw_outputs


def test_regression_output_that_becomes_a_logit_is_refused(nights):
    nights.sections |= {
        "model": {"loss": "typed_losses:compute_two_losses", "raw_outputs": []},
        "data": {"label": ["label", "seconds"]},
    }
    nights.run_night(model={"raw_outputs": []})
    check_published(nights, model={"raw_outputs": ["seconds"]})
    for metric, message in (("rmse", "it is a logit"), ("log_loss", "is undefined for the warm")):
        with pytest.raises(InvalidJobError, match=message):
            nights.run_night(export=declare_metrics(f"{metric} of seconds"))
