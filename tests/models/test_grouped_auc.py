import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed import load_job, load_model
from shardembed.models.evaluation.grouped_auc import compute_group_aucs
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.jobs import write_job


def compare_all_pairs(keys, scores, labels, weights):
    """Return the AUC and the weight of each group that has both classes."""
    results = []
    for key in sorted(set(keys) - {None}):
        score, label, weight = (
            each[keys == key].astype(float) for each in (scores, labels, weights)
        )
        pairs = np.outer(weight * label, weight * (1 - label))
        if pairs.any():
            credits = (np.sign(score[:, None] - score) + 1) / 2
            results.append((np.average(credits, weights=pairs), weight.sum()))
    return np.transpose(results)


def test_group_aucs_with_ties_soft_labels_and_weights():
    rng = np.random.default_rng(0)
    keys = rng.zipf(1.3, 600)
    values = [rng.integers(0, 9, 600), rng.choice([0, 0, 0.25, 1], 600), rng.lognormal(0, 2, 600)]
    inputs = (keys, *np.float32(values))
    np.testing.assert_allclose(
        compute_group_aucs(*inputs)[:2], compare_all_pairs(*inputs), atol=1e-5
    )


def test_reference_and_evaluate_report_grouped_auc_and_normalized_entropy(tmp_path):
    path = write_job(tmp_path, eval_sample_count=300, evaluation={"group_column": "query"})
    result = run_command("validate", path, "--workers-per-host=5", expected_status=2)
    assert "evaluation.group_column" in result.stderr and "'query'" in result.stderr
    assert "only 8 steps" in result.stdout and "4 micro-batches for 5 workers" in result.stdout
    (eval_path,) = (tmp_path / "eval").iterdir()
    keys = np.random.default_rng(0).choice([None, "NA", *map("query {}".format, range(39))], 300)
    samples = pq.read_table(eval_path).append_column("query", pa.array(keys))
    pq.write_table(samples, eval_path, row_group_size=70)
    metrics = run_reference(load_job(path), tmp_path / "model")["eval_metrics"]
    scores, labels = load_model(tmp_path / "model").predict(samples), samples["label"].to_numpy()
    aucs, weights = compare_all_pairs(keys, scores, labels, np.ones(300))
    assert metrics["label"]["grouped_auc"] == pytest.approx(np.average(aucs, weights=weights))
    entropy = -sum(rate * np.log(rate) for rate in (labels.mean(), 1 - labels.mean()))
    expected = metrics["label"]["log_loss"] / entropy
    assert metrics["label"]["normalized_entropy"] == pytest.approx(expected)
    output = run_command("evaluate", tmp_path / "model", "--json").stdout
    assert json.loads(output)["labels"] == metrics
