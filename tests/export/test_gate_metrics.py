"""`export.gate_metrics`: its validation, its values and their sampling errors."""

import re
import types

import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed.config.job import GateMetric
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.export.gate.loss_statistics import get_metric_loss
from shardembed.export.inference.model import load_model
from shardembed.export.inference.scoring import ScoringRequest, evaluate_files
from shardembed.models.evaluation.metrics import MetricAccumulator
from shardembed.reference.trainer import run_reference
from tests.export.test_gate_comparability import TOWERS, check_published, create_nights
from tests.export.test_quality_gate import MASKED, REGRESSION, check_withheld, shuffle
from tests.models.test_grouped_auc import compare_all_pairs
from tests.models.test_metrics import compute_rank_auc
from tests.support.nights import AUC_GATE, CITY_TABLE, ITEM_TABLE, JobSequence, declare_metrics

METRIC_SOURCE = """
import torch

def compute_error(outputs, labels):
    return (outputs["purchase"].sigmoid_() - labels["purchase"]).abs() / labels["label"]

def draw_value(outputs, labels):
    return torch.rand_like(outputs["label"])

def compute_mean(outputs, labels):
    return outputs["label"].mean()

def get_penalty(outputs, labels):
    return outputs["penalty"]

def compute_logarithm(outputs, labels):
    return (4 - outputs["label"]).log()
"""
ALL_METRICS = {
    "evaluation": {"group_column": "city"},
    "export": declare_metrics(
        "auc of label",
        "log_loss of purchase|label",
        "grouped_auc of purchase|label",
        "nightly_metrics:compute_error|label",
        "nightly_metrics:draw_value",
    ),
}


@pytest.fixture
def nights(tmp_path):
    (tmp_path / "nightly_metrics.py").write_text(METRIC_SOURCE)
    return JobSequence(tmp_path)


def check_refused_before_training(job_path, message):
    with pytest.raises(InvalidJobError, match=message):
        run_reference(load_job(job_path), on_step=lambda _: pytest.fail("A step was trained."))


def test_refusal_of_a_custom_loss_has_the_line_to_add(nights):
    nights.sections = REGRESSION | {"data": {"label": ["label", "seconds"]}, "export": {}}
    load_job(nights.write_job())
    job_path = nights.write_job()
    with pytest.raises(InvalidJobError, match=r"requires export\.gate_metrics") as refusal:
        load_job(job_path)
    job = load_job(job_path, ["export." + re.search("`(.*)`", str(refusal.value))[1]])
    assert [each.name for each in job.export.gate_metrics] == [
        "log_loss of label",
        "rmse of seconds",
    ]
    load_job(job_path, ["export.max_log_loss_increase=off"])
    load_job(nights.write_job(data={"eval": None}))


@pytest.mark.parametrize(
    ("entry", "message"),
    [
        ({"label": "label"}, "either label and metric, or function"),
        ({"label": "label", "function": "a:b"}, "either label and metric, or function"),
        ({"label": "click", "metric": "auc"}, "'click' is not in data.label"),
        ({"label": "label", "metric": "auc", "mask": "city"}, "'city' is not in data.label"),
        ({"label": "label", "metric": "ndcg"}, "ndcg"),
        ({"label": "label", "metrics": "auc"}, "metrics"),
        ({"label": "label", "metric": "rmse"}, "it is a logit"),
        ({"label": "label", "metric": "grouped_auc"}, "group_column = "),
        ({"function": "nightly_metrics"}, "must have the form"),
        ({"function": "nightly_metrics:missing"}, "no attribute 'missing'"),
        ({"function": "nightly_metrics:compute_mean"}, r"compute_mean has shape \[\]"),
        ({"function": "nightly_metrics:get_penalty"}, r"KeyError.*nightly_metrics\.py, line"),
    ],
)
def test_invalid_entry_is_refused(nights, entry, message):
    check_refused_before_training(nights.write_job(export={"gate_metrics": [entry]}), message)


@pytest.mark.parametrize("tables", [[ITEM_TABLE], [ITEM_TABLE, CITY_TABLE]])
def test_masked_metrics_and_functions_equal_their_definitions(nights, tables):
    nights.sections = MASKED | ALL_METRICS
    nights.run_night()
    old_model = load_model(nights.output_directory)
    summary = nights.run_night(tables=tables, sample_count=12000)
    table = pq.read_table(nights.directory / "night-1-eval.parquet")
    clicks = table.filter(table["label"].to_numpy() == 1)
    labels, cities = clicks["purchase"].to_numpy() == 1, clicks["city"].to_numpy()
    for prefix, model in (("warm_start", old_model), ("eval", load_model(nights.output_directory))):
        scores, metrics = (
            model.predict(clicks)[:, 1],
            summary[f"{prefix}_metrics"]["purchase|label"],
        )
        aucs, weights = compare_all_pairs(cities, scores, labels, np.ones(len(labels)))
        expected = {
            "auc": compute_rank_auc(scores, labels),
            "log_loss": -np.log(np.where(labels, scores, 1 - scores)).mean(),
            "calibration": scores.sum() / labels.sum(),
            "grouped_auc": np.average(aucs, weights=weights),
        }
        assert {name: metrics[name] for name in expected} == pytest.approx(expected, rel=1e-4)
        error = summary[f"{prefix}_functions"]["nightly_metrics:compute_error|label"]
        assert error == pytest.approx(np.abs(scores - labels).mean(), rel=1e-5)
    name = "nightly_metrics:draw_value"
    assert summary["eval_functions"][name] == summary["warm_start_functions"][name]
    result = evaluate_files(ScoringRequest(str(nights.output_directory), (), has_labels=True))
    assert result.labels["purchase|label"].grouped_auc == metrics["grouped_auc"]


def test_metric_that_is_undefined_for_the_warm_start_is_refused(nights):
    nights.run_night()
    job_path = nights.write_job({"label": np.zeros_like}, export=AUC_GATE)
    check_refused_before_training(job_path, "auc of label is undefined for the warm start")
    export = declare_metrics("nightly_metrics:get_penalty")
    job_path = nights.write_job(model={"factory": "nightly_model:Model"}, export=export)
    check_refused_before_training(job_path, "get_penalty is undefined for the warm start")


def test_function_that_is_not_finite_for_the_model_withholds_it(nights):
    nights.run_night(sample_count=500)
    export = declare_metrics("nightly_metrics:compute_logarithm")
    check_withheld(nights, "undefined for the model", {"label": np.ones_like}, False, export=export)


@pytest.mark.parametrize("metric", ["rmse", "mae"])
def test_regression_is_judged_by_its_declared_metric(nights, metric):
    nights.sections = REGRESSION | {"export": declare_metrics(f"{metric} of seconds")}
    nights.run_night()
    check_withheld(nights, f"{metric.upper()} of label 'seconds' rose", {"seconds": shuffle}, False)
    check_published(nights)


def test_function_is_compared_with_its_record_if_the_export_cannot_be_scored(tmp_path):
    nights = create_nights(tmp_path, **TOWERS)
    nights.run_night(sample_count=12000)
    table = pq.read_table(path := tmp_path / "night-0-eval.parquet")
    pq.write_table(table.drop_columns("price"), path)
    nights.sections |= {"data": {"eval": path.name, "dense_features": []}}
    tables = [ITEM_TABLE, CITY_TABLE | {"name": "town", "feature_names": ["city"]}]
    options = {"training": {"max_steps": 0}, "export": {"max_data_shift": "off"}}
    check_withheld(nights, "compute_loss is .* own evaluation", tables=tables, **options)
    check_published(nights)


@pytest.mark.parametrize("session_length", [1, 64])
def test_standard_error_of_the_auc_is_the_spread_of_the_difference(session_length):
    rng, differences, errors = np.random.default_rng(0), [], []
    metric, count = GateMetric(label="label", metric="auc"), 6400
    for _ in range(100):
        logits, *noises = rng.standard_normal((3, count // session_length, 1)).repeat(
            session_length, 1
        )
        labels = np.float32(rng.random((count, 1)) < 1 / (1 + np.exp(1 - logits)))
        batch = types.SimpleNamespace(labels=labels, sample_weights=np.ones(count, np.float32))
        losses = []
        for noise in noises:
            metrics = MetricAccumulator(["label"], (), [metric])
            metrics.add_outputs(np.float32(logits + 0.4 * noise), batch, np.arange(count))
            losses.append(get_metric_loss(metrics.get_result(), metric))
        differences.append(losses[1].value - losses[0].value)
        errors.append(losses[1].compute_standard_error(losses[0]))
    assert np.mean(errors) == pytest.approx(np.std(differences), rel=0.2)
