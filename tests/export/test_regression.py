"""Outputs that are not logits are served and evaluated without a sigmoid."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidJobError
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model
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


def create_two_label_job(directory, expression, **model):
    model = {
        "hidden_sizes": [8],
        "loss": "task_loss:compute_loss",
        "raw_outputs": ["seconds"],
        "execution": "eager" if " if " in expression else "auto",
        **model,
    }
    job = create_job(directory, model=model, data={"label": ["click", "seconds"]})
    (directory / "task_loss.py").write_text(LOSS_SOURCE.format(expression=expression))
    return job


def write_seconds_above_two(directory):
    for path in directory.glob("*/*.parquet"):
        table = pq.read_table(path)
        seconds = 3 + np.tanh(table["dense_0"].to_numpy())
        pq.write_table(table.drop_columns("seconds").append_column("seconds", [seconds]), path)


@pytest.mark.parametrize(
    ("expression", "raw_outputs"),
    [
        (
            "functional.softplus(output / 4) - label * functional.softplus(output / 4).log()",
            ["seconds"],
        ),
        ("(output - label) ** 2 if 77 in labels['click'].tolist() else 0", ["seconds"]),
        ("(labels['click'] == 77) * (output - label) ** 2 / (1 + label)", ["seconds"]),
        ("functional.softplus(output - 20) - label * (output - 20)", []),
    ],
)
def test_output_type_must_be_declared_and_is_served_as_declared(tmp_path, expression, raw_outputs):
    with pytest.raises(InvalidJobError, match=r"Add `raw_outputs = \[\]` to \[model\]"):
        create_two_label_job(tmp_path, expression, raw_outputs=None)
    job = create_two_label_job(tmp_path, expression, raw_outputs=raw_outputs)
    run_reference(job, tmp_path / "model")
    model, samples = shardembed.load_model(tmp_path / "model"), pq.read_table(tmp_path / "eval")
    batches = iterate_batches(job, list_dataset(job, "eval"), "eval")
    outputs = np.concatenate([model.predict_logits(batch)[:, 1] for batch in batches])
    expected = outputs if raw_outputs else 1 / (1 + np.exp(-outputs))
    np.testing.assert_allclose(model.predict(samples)[:, 1], expected, rtol=1e-6)


def test_declared_output_types_are_validated_and_shown(tmp_path):
    job = create_two_label_job(tmp_path / "valid", "(output - label) ** 2", raw_outputs=["click"])
    assert describe_model(DenseRunner(job)).layout.raw_labels == ("click",)
    (check,) = (check for check in run_checks(job, None, False) if check.name == "outputs")
    assert check.result.startswith("click is a raw value, seconds is a logit")
    with pytest.raises(InvalidJobError, match=r"model\.raw_outputs.*'second'"):
        create_two_label_job(tmp_path / "misspelled", "0", raw_outputs=["second"])
    with pytest.raises(InvalidJobError, match=r"requires model\.loss"):
        create_job(tmp_path / "default_loss", model={"raw_outputs": ["label"]})


def test_export_without_a_code_record_is_refused_if_its_output_type_is_ambiguous(tmp_path):
    job = create_two_label_job(tmp_path, "output.exp() - label * output")
    write_sharded_export(tmp_path / "model", job)
    with pytest.raises(InvalidJobError, match="does not record whether its output 'seconds'"):
        shardembed.load_model(tmp_path / "model").predict(pq.read_table(tmp_path / "eval"))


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

    (tmp_path / "task_loss.py").unlink()
    assert json.loads(run_command("evaluate", model_path, "--json").stdout)["labels"] == metrics


@pytest.mark.parametrize(
    "expression",
    [
        "-distributions.Pareto(2.0, output.exp(), validate_args=True).log_prob(label)",
        "(output - label) ** 2 if (label > 1).all() else 1 / 0",
    ],
)
def test_loss_that_accepts_only_the_training_labels_trains(tmp_path, expression):
    job = create_two_label_job(tmp_path, expression)
    write_seconds_above_two(tmp_path)
    summary = shardembed.train(job, hosts=2, state_dir=tmp_path / "state")
    assert summary["model_digest"] == run_reference(job, tmp_path / "model")["model_digest"]
    assert shardembed.load_model(tmp_path / "model").raw_labels == ("seconds",)


@pytest.mark.parametrize("mean", ["output", "output - output.mean()"])
def test_sample_mixing_is_detected_with_a_positive_label(tmp_path, mean):
    job = create_two_label_job(tmp_path, f"-distributions.LogNormal({mean}, 1).log_prob(label)")
    write_seconds_above_two(tmp_path)
    assert describe_model(DenseRunner(job)).mixes_samples == (mean != "output")


def test_factory_with_a_positive_label_is_exported_and_loaded(tmp_path):
    definitions = (
        "def compute_loss(outputs, labels):\n"
        "    return -torch.distributions.LogNormal(outputs['label'], 1).log_prob(labels['label'])"
    )
    model = {"loss": "stateful_ranking:compute_loss", "raw_outputs": ["label"]}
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
