"""Outputs that are not logits are served and evaluated without a sigmoid."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.models.description import describe_model
from shardembed.models.runner import DenseRunner
from shardembed.reference.preflight import run_checks
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job
from tests.support.stateful_models import create_model_job

LOSS_SOURCE = """
import functools
from torch import distributions
from torch.nn import functional

cross_entropy = functools.partial(functional.binary_cross_entropy_with_logits, reduction="none")

def compute_loss(outputs, labels):
    output, label = outputs["seconds"], labels["seconds"]
    return cross_entropy(outputs["click"], labels["click"]) + ({expression})
"""
RANKING_AND_LOG_NORMAL_SOURCE = """
from torch.distributions import LogNormal
from torch.nn.functional import logsigmoid

def compute_loss(outputs, labels):
    logits, is_click = outputs["click"], labels["click"] == 1
    loss = 1e-3 * logits**2 - LogNormal(outputs["seconds"], 1).log_prob(labels["seconds"])
    if is_click.any() and not is_click.all():
        loss = loss - logsigmoid(logits[is_click, None] - logits[~is_click]).mean()
    return loss
"""
DERIVED_OUTPUT_SOURCE = """
import torch

class Model(torch.nn.Linear):
    def __init__(self, spec):
        super().__init__(8, 1)

    def forward(self, dense, embeddings):
        logit = super().forward(embeddings["item"])[:, 0]
        return {"label": logit.sigmoid(), "logit": logit}

def compute_loss(outputs, labels):
    return torch.nn.BCEWithLogitsLoss(reduction="none")(outputs["logit"], labels["label"])
"""


def create_two_label_job(directory, expression, **model):
    model = {"name": "mlp", "hidden_sizes": [8], "loss": "task_loss:compute_loss", **model}
    job = create_job(directory, model=model, data={"label": ["click", "seconds"]})
    (directory / "task_loss.py").write_text(LOSS_SOURCE.format(expression=expression))
    return job


@pytest.mark.parametrize(
    ("expression", "is_raw"),
    [
        ("(output - label) ** 2", True),
        ("(output - label).abs()", True),
        ("(output - label.log1p()) ** 2", True),
        ("(output - (label - 30) / 5) ** 2", True),
        ("labels['click'] * (output - label) ** 2", True),
        ("(label > 0) * functional.huber_loss(output, label, reduction='none')", True),
        ("output.exp() - label * output", True),
        ("cross_entropy(output, label)", False),
        ("cross_entropy(output, 0.8 * label + 0.1)", False),
        ("labels['click'] * (1 + 50 * label) * cross_entropy(output, label)", False),
        ("(output.sigmoid() - label) ** 2", False),
        ("(output.sigmoid() - label) ** 2 * cross_entropy(output, label)", False),
        ("0", False),
        ("(label >= 2) * functional.huber_loss(output, label, reduction='none')", True),
        ("(output - label) ** 2 if (label > 300).any() else 0", True),
        ("(output - (label - 0.5) / 0.01) ** 2", True),
        ("(functional.softplus(output) - label) ** 2", True),
        ("(label >= 2) * (functional.softplus(output) - label).abs()", True),
        ("-label * output.clamp(1e-6, 1 - 1e-6).log()", True),
        ("cross_entropy(output.clamp(1e-6, 1 - 1e-6).logit(), label)", True),
        ("cross_entropy(output, (label >= 30).float())", False),
        ("cross_entropy(output, label / 5)", False),
        ("cross_entropy(output, 0.4 * label + 0.3)", False),
        ("cross_entropy(output, label) + 1e-3 * output**2", False),
        ("functional.softplus(output) - label * output", False),
        ("output.clamp(min=0) - label * output + (-output.abs()).exp().log1p()", False),
        ("-functional.logsigmoid((2 * label - 1) * output) + output**2", False),
        ("cross_entropy(output, label) + 0.1 * output**2", False),
        ("functional.soft_margin_loss(output, 2 * label - 1, reduction='none')", False),
        ("(1 + 2 ** ((1 - 2 * label) * output)).log()", False),
        ("(output - label) ** 2 + functional.softplus(output.roll(1) - output)", True),
        ("(output.sigmoid() - label) ** 2 + 0.5 * output**2", False),
        ("(output - label) ** 2 - functional.logsigmoid(output - output.roll(1))", True),
    ],
)
def test_output_type_is_inferred_from_the_loss(tmp_path, expression, is_raw):
    layout = describe_model(DenseRunner(create_two_label_job(tmp_path, expression))).layout
    assert layout.raw_labels == (("seconds",) if is_raw else ())


@pytest.mark.parametrize(
    "expression",
    [
        "functional.softplus(output) - (label >= 30) * output",
        "label * (-output).exp() + output",
        "functional.softplus(output) - label * output + 0.2 * output**2",
        "(output.tanh() - label) ** 2",
    ],
)
def test_unknown_output_type_is_refused(tmp_path, expression):
    with pytest.raises(InvalidJobError, match=r"'seconds' is a logit.*model\.raw_outputs"):
        describe_model(DenseRunner(create_two_label_job(tmp_path, expression)))
    job = create_two_label_job(tmp_path, expression, raw_outputs=[])
    assert describe_model(DenseRunner(job)).layout.raw_labels == ()


def test_output_derived_from_the_trained_one_is_refused(tmp_path):
    (tmp_path / "derived.py").write_text(DERIVED_OUTPUT_SOURCE)
    job = create_job(tmp_path, model={"factory": "derived:Model", "loss": "derived:compute_loss"})
    with pytest.raises(InvalidJobError, match=r"model\.raw_outputs"):
        describe_model(DenseRunner(job))


def test_setting_overrides_the_inference(tmp_path):
    job = create_two_label_job(tmp_path / "valid", "(output - label) ** 2", raw_outputs=["click"])
    assert describe_model(DenseRunner(job)).layout.raw_labels == ("click",)
    (check,) = (check for check in run_checks(job, None, False) if check.name == "outputs")
    assert check.result.startswith("click is a raw value, seconds is a logit")
    with pytest.raises(InvalidJobError, match=r"model\.raw_outputs.*'second'"):
        create_two_label_job(tmp_path / "misspelled", "0", raw_outputs=["second"])
    with pytest.raises(InvalidJobError, match=r"requires model\.loss"):
        create_job(tmp_path / "default_loss", model={"raw_outputs": ["label"]})


def test_export_without_a_code_record_is_served_raw(tmp_path):
    job = create_two_label_job(tmp_path, "(output - label) ** 2")
    assert write_sharded_export(tmp_path / "model", job).dense_layout.code is None
    assert shardembed.load_model(tmp_path / "model").raw_labels == ("seconds",)


def test_cluster_reference_and_commands_agree(tmp_path):
    job = create_two_label_job(tmp_path, "(output - label) ** 2")
    for path in tmp_path.glob("*/*.parquet"):
        table = pq.read_table(path)
        seconds = 30 + table["dense_0"].to_numpy()
        pq.write_table(table.drop_columns("seconds").append_column("seconds", [seconds]), path)
    metrics = shardembed.train(job, hosts=2, state_dir=tmp_path / "state")["eval_metrics"]
    assert metrics == run_reference(job, None)["eval_metrics"]
    model_path, scores_path = tmp_path / "model", tmp_path / "scores.parquet"
    run_command("export", tmp_path / "state", "--output", model_path)
    assert json.loads(run_command("evaluate", model_path, "--json").stdout)["labels"] == metrics

    samples = pq.read_table(tmp_path / "eval")
    clicks, seconds = shardembed.load_model(model_path).predict(samples).T
    errors = seconds - samples["seconds"].to_numpy()
    assert metrics["seconds"]["rmse"] == pytest.approx(np.sqrt(np.mean(errors**2)))
    assert metrics["seconds"]["mae"] == pytest.approx(np.abs(errors).mean())
    assert metrics["seconds"]["auc"] is None and metrics["seconds"]["log_loss"] is None
    assert set(metrics["click"]) == {"auc", "log_loss", "calibration", "normalized_entropy"}
    run_command("predict", model_path, tmp_path / "eval", "--output", scores_path)
    expected = {"click_probability": clicks.tolist(), "seconds_prediction": seconds.tolist()}
    assert pq.read_table(scores_path).to_pydict() == expected

    (tmp_path / "task_loss.py").write_text(LOSS_SOURCE.format(expression="0"))
    assert "has changed" in run_command("evaluate", model_path, expected_status=2).stderr


def test_loss_that_rejects_the_label_zero_trains(tmp_path):
    job = create_two_label_job(tmp_path, "-distributions.LogNormal(output, 1).log_prob(label)")
    for path in tmp_path.glob("*/*.parquet"):
        table = pq.read_table(path)
        seconds = 2 + np.tanh(table["dense_0"].to_numpy())
        pq.write_table(table.drop_columns("seconds").append_column("seconds", [seconds]), path)
    summary = shardembed.train(job, hosts=2, state_dir=tmp_path / "state")
    assert summary["model_digest"] == run_reference(job, tmp_path / "model")["model_digest"]
    assert shardembed.load_model(tmp_path / "model").raw_labels == ("seconds",)


def test_output_of_a_positive_label_is_never_inferred_as_a_logit(tmp_path):
    expression = "-distributions.InverseGamma(2.0, functional.softplus(output)).log_prob(label)"
    with pytest.raises(InvalidJobError, match=r"'seconds' is a logit.*model\.raw_outputs"):
        describe_model(DenseRunner(create_two_label_job(tmp_path, expression)))
    job = create_two_label_job(tmp_path, expression, raw_outputs=["seconds"])
    assert describe_model(DenseRunner(job)).layout.raw_labels == ("seconds",)


@pytest.mark.parametrize("mean", ["output", "output - output.mean()"])
def test_sample_mixing_is_detected_with_a_positive_label(tmp_path, mean):
    job = create_two_label_job(tmp_path, f"-distributions.LogNormal({mean}, 1).log_prob(label)")
    assert describe_model(DenseRunner(job)).mixes_samples == (mean != "output")


def test_factory_with_a_positive_label_is_exported_and_loaded(tmp_path):
    definitions = (
        "def compute_loss(outputs, labels):\n"
        "    return -torch.distributions.LogNormal(outputs['label'], 1).log_prob(labels['label'])"
    )
    model = {"loss": "stateful_ranking:compute_loss"}
    job = create_model_job(
        tmp_path, "self.scale = 2", "extra = self.scale", definitions, model=model
    )
    for path in tmp_path.glob("*/*.parquet"):
        table = pq.read_table(path)
        labels = 2 + np.tanh(table["dense_0"].to_numpy())
        pq.write_table(table.drop_columns("label").append_column("label", [labels]), path)
    run_reference(job, tmp_path / "model")
    model = shardembed.load_model(tmp_path / "model")
    assert model.raw_labels == ("label",)
    assert model.predict(pq.read_table(tmp_path / "eval")).max() > 1


@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="no fixed label is above 1")
def test_loss_that_rejects_all_labels_up_to_one_is_accepted(tmp_path):
    expression = "-distributions.Pareto(2.0, output.exp(), validate_args=True).log_prob(label)"
    describe_model(DenseRunner(create_two_label_job(tmp_path, expression, raw_outputs=["seconds"])))


def test_logit_beside_a_log_normal_head_is_never_raw(tmp_path):
    job = create_two_label_job(tmp_path, "0")
    (tmp_path / "task_loss.py").write_text(RANKING_AND_LOG_NORMAL_SOURCE)
    assert describe_model(DenseRunner(job)).layout.raw_labels == ("seconds",)


@pytest.mark.parametrize(
    "expression",
    [
        "(functional.softplus(output).clamp(max=labels['click']) - label).abs()",
        "functional.huber_loss(functional.softplus(output).min(labels['click']), label, 'none')",
    ],
)
def test_regression_capped_by_another_label_is_raw(tmp_path, expression):
    job = create_two_label_job(tmp_path, expression)
    assert describe_model(DenseRunner(job)).layout.raw_labels == ("seconds",)


def test_exponential_capped_by_another_label_is_refused(tmp_path):
    job = create_two_label_job(tmp_path, "(output.exp().minimum(labels['click']) - label) ** 2")
    with pytest.raises(InvalidJobError, match=r"'seconds' is a logit.*model\.raw_outputs"):
        describe_model(DenseRunner(job))
