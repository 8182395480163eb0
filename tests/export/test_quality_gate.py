"""Which nights the gate withholds. `reference` shares the gate with clusters."""

import numpy as np
import pytest

from shardembed.errors import QualityGateError
from shardembed.export.gate.baseline import Baseline, RecordedEvaluation
from shardembed.export.gate.loss_statistics import get_label_loss
from shardembed.export.gate.quality_gate import find_gate_failure
from shardembed.export.inference.scoring import ScoringRequest, evaluate_files
from tests.support.jobs import create_job
from tests.support.nights import (
    CITY_TABLE,
    ITEM_TABLE,
    LOG_LOSS_GATE,
    MASKED_GATE,
    MODEL_SOURCE,
    JobSequence,
    declare_metrics,
)
from tests.support.simulated_nights import evaluate_simulated_models

FACTORY = {"factory": "nightly_model:Model"}
MASKED = {
    "export": MASKED_GATE,
    "data": {"label": ["label", "purchase"]},
    "model": FACTORY | {"loss": "nightly_model:compute_masked_loss", "raw_outputs": []},
}
REGRESSION = {
    "export": declare_metrics("rmse of seconds"),
    "data": {"label": "seconds"},
    "model": {"loss": "nightly_model:compute_squared_error", "raw_outputs": ["seconds"]},
}


def shuffle(values):
    return np.random.default_rng(0).permutation(values)


def invert(values):
    return 1 - values


def check_withheld(nights, message, *arguments, **options):
    digest = nights.read_published_digest()
    with pytest.raises(QualityGateError, match=message) as refusal:
        nights.run_night(*arguments, **options)
    assert nights.read_published_digest() == digest
    return refusal.value.summary


@pytest.mark.parametrize(
    ("sections", "corrupt", "message"),
    [
        ({}, {"label": invert}, "AUC of 0.1"),
        ({}, {"label": shuffle}, "input may be corrupt"),
        ({}, {"item": shuffle}, "input may be corrupt"),
        ({}, {"price": lambda values: 100 * values}, "input may be corrupt"),
        ({}, {"label": lambda values: values * (np.arange(len(values)) % 5 == 0)}, "a constant"),
        ({}, {"label": np.zeros_like}, "no label of the evaluation data has both classes"),
        (
            MASKED,
            {"purchase": np.zeros_like},
            r"label 'purchase\|label' of the warm start has no AUC",
        ),
        (MASKED, {"label": shuffle}, "input may be corrupt"),
        (REGRESSION, {"seconds": shuffle}, "input may be corrupt"),
        (REGRESSION, {"seconds": lambda values: values / 1000}, "input may be corrupt"),
        (REGRESSION, {"seconds": np.zeros_like}, "only one value"),
        ({"data": {"sample_weight": "city"}}, {"city": np.zeros_like}, "positive weight"),
    ],
)
def test_corrupt_log_with_a_corrupt_holdout_is_withheld(tmp_path, sections, corrupt, message):
    nights = JobSequence(tmp_path, **sections)
    nights.run_night(sample_count=12000)
    check_withheld(nights, message, corrupt)
    assert nights.run_night()["model_digest"] == nights.read_published_digest()


def test_intended_shift_is_published_on_request(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night()
    export = {"max_data_shift": "off", "max_label_rate_change": "off"}
    summary = nights.run_night({"label": invert}, export=export)
    assert summary["model_digest"] == nights.read_published_digest()


def test_inverted_labels_are_withheld_after_a_night_without_evaluation(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night(data={"eval": None})
    check_withheld(nights, "labels may be inverted", {"label": invert})


def test_metrics_on_training_files_are_no_evidence_of_a_shift(tmp_path):
    nights = JobSequence(tmp_path, data={"dense_features": []})
    options = {"sample_count": 40, "training": {"epochs": 100}}
    assert nights.run_night(data={"eval": "night-0-train.parquet"}, **options)["eval_auc"] > 0.9
    assert nights.run_night()["model_digest"] == nights.read_published_digest()


@pytest.mark.parametrize(
    "change",
    [
        {"tables": [ITEM_TABLE, CITY_TABLE]},
        {"data": {"dense_transform": "signed_log1p"}},
        {"data": {"dense_features": []}},
        {"data": {"label": ["label", "purchase"]}},
        {"warm_start": {"dense_tensors": "initialize"}},
    ],
    ids=["added table", "transform", "removed column", "added label", "new dense tensors"],
)
def test_baseline_is_the_export_as_it_serves(tmp_path, change):
    nights = JobSequence(tmp_path, model=FACTORY)
    nights.run_night()
    summary = check_withheld(nights, "rose from", {"label": shuffle}, False, **change)
    paths = [str(tmp_path / "night-1-eval.parquet")]
    served = evaluate_files(ScoringRequest(str(nights.output_directory), paths, has_labels=True))
    assert summary["warm_start_metrics"]["label"]["log_loss"] == served.log_loss


def test_good_night_with_an_added_table_is_published(tmp_path):
    nights = JobSequence(tmp_path, **MASKED)
    nights.run_night()
    summary = nights.run_night(tables=[ITEM_TABLE, CITY_TABLE], sample_count=12000)
    assert summary["model_digest"] == nights.read_published_digest()


def test_export_whose_code_is_gone_is_scored_by_its_graph(tmp_path):
    nights = JobSequence(tmp_path, model=FACTORY)
    nights.run_night()
    (tmp_path / "nightly_model.py").write_text(MODEL_SOURCE + "VERSION = 2")
    options = {"warm_start": {"dense_tensors": "initialize"}, "training": {"max_steps": 1}}
    summary = check_withheld(nights, "rose from", **options)
    paths = [str(tmp_path / "night-1-eval.parquet")]
    served = evaluate_files(ScoringRequest(str(nights.output_directory), paths, has_labels=True))
    assert summary["warm_start_metrics"]["label"]["log_loss"] == served.log_loss


def test_export_whose_code_is_gone_is_judged_by_its_own_metrics(tmp_path):
    nights = JobSequence(tmp_path, model=FACTORY | {"execution": "eager"})
    nights.run_night()
    (tmp_path / "nightly_model.py").write_text(MODEL_SOURCE + "VERSION = 2")
    check_withheld(nights, "cannot judge.*code is no longer.*input is intact", {"label": invert})
    options = {"warm_start": {"dense_tensors": "initialize"}, "training": {"max_steps": 1}}
    check_withheld(nights, "own evaluation", data={"eval": "night-0-eval.parquet"}, **options)
    assert nights.run_night()["model_digest"] == nights.read_published_digest()


def test_masked_task_is_judged_on_the_samples_of_its_mask(tmp_path):
    nights = JobSequence(tmp_path, **MASKED)
    for _ in range(8):
        assert nights.run_night()["model_digest"] == nights.read_published_digest()
    check_withheld(nights, r"log loss of label 'purchase\|label' rose", {"purchase": invert}, False)


def test_loss_that_works_only_in_training_is_not_evaluated(tmp_path):
    nights = JobSequence(
        tmp_path,
        model=FACTORY | {"loss": "nightly_model:compute_training_loss", "raw_outputs": []},
        export=LOG_LOSS_GATE,
    )
    nights.run_night()
    check_withheld(nights, "log loss of label 'label' rose", {"label": shuffle}, False)
    assert nights.run_night()["model_digest"] == nights.read_published_digest()


def test_run_says_when_no_gate_is_active(tmp_path, caplog):
    nights = JobSequence(tmp_path)
    input_limits = ("max_label_rate_change", "max_coverage_drop", "min_sample_ratio")
    for options, reason in (
        ({}, "no warm_start"),
        ({}, None),
        (
            {"data": {"eval": None}, "export": dict.fromkeys(input_limits, "off")},
            "without data.eval",
        ),
        ({"export": {"max_log_loss_increase": "off"}}, 'is "off"'),
    ):
        caplog.clear()
        nights.run_night(**options)
        assert ("No quality gate is active" in caplog.text) == (reason is not None)
        assert (reason or "") in caplog.text
    nights.run_night(data={"eval": None})
    assert "checks only the training input, because the job started without" in caplog.text


@pytest.mark.parametrize(
    ("sample_count", "mean_logit", "weight_sigma", "session_length"),
    [(400, -1, 0, 1), (3000, -5, 0, 1), (2000, -2, 1.5, 1), (4000, -1, 0, 100)],
)
def test_sampling_error_withholds_at_most_one_night_in_100(
    tmp_path, sample_count, mean_logit, weight_sigma, session_length
):
    job, rng, withheld_count = create_job(tmp_path), np.random.default_rng(0), 0
    for _ in range(200):
        own, old, new = evaluate_simulated_models(
            rng, sample_count, mean_logit, weight_sigma, session_length=session_length
        )
        baseline = Baseline(old, "", RecordedEvaluation(sample_count, own.labels))
        withheld_count += find_gate_failure(job, new, baseline, None) is not None
    assert withheld_count <= 2


@pytest.mark.parametrize("session_length", [1, 64])
def test_standard_error_is_the_spread_of_the_difference(session_length):
    rng, differences, errors = np.random.default_rng(0), [], []
    for _ in range(200):
        results = evaluate_simulated_models(rng, 6400, -1, 0, session_length=session_length)
        old, new = (get_label_loss(result, "label") for result in results[1:])
        differences.append(new.value - old.value)
        errors.append(new.compute_standard_error(old))
    assert np.mean(errors) == pytest.approx(np.std(differences), rel=0.2)


def test_small_regression_is_withheld_on_a_large_holdout(tmp_path):
    rng = np.random.default_rng(0)
    _, old, new = evaluate_simulated_models(rng, 50000, -1, 0, new_error=0.65)
    assert 1.03 < new.log_loss / old.log_loss < 1.06
    assert "rose from" in find_gate_failure(create_job(tmp_path), new, Baseline(old, ""), None)
