import json
import queue
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed import load_job, load_model
from shardembed.errors import RecoverableError
from shardembed.models.evaluation import grouped_auc
from shardembed.models.evaluation.grouped_auc import GroupedScores, compute_group_aucs
from shardembed.models.evaluation.metrics import MetricAccumulator
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.jobs import write_job
from tests.support.peak_memory import measure_peak_bytes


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


class KeyReader:
    def __init__(self, keys, row_counts):
        self.extents = SimpleNamespace(row_counts=np.array(row_counts))
        self._keys = np.split(keys, np.cumsum(row_counts)[:-1])

    def iterate_keys(self, extent):
        return np.array_split(self._keys[extent], 8)


def compute_grouped_aucs(directory, samples, row_counts, host_count):
    """Return the results of two consecutive evaluations, with one thread per host."""
    keys, scores, labels, weights = samples
    queues = [[queue.SimpleQueue() for _ in range(host_count)] for _ in range(host_count)]

    def evaluate_share(host):
        def exchange_values(values):
            for receiver, value in enumerate(values):
                queues[receiver][host].put(value)
            return [each.get(timeout=60) for each in queues[host]]

        reader, results = KeyReader(keys, row_counts), []
        groups = GroupedScores(reader, 1, host, host_count, exchange_values, str(directory))
        for _ in range(2):
            metrics = MetricAccumulator(["label"])
            for start in range(host * 700, len(keys), host_count * 700):
                rows = np.arange(start, min(start + 700, len(keys)))
                groups.add_scores(rows, scores[rows, None], labels[rows, None], weights[rows])
            groups.flush_scores(metrics)
            results.append(metrics.encode())
        return results

    aucs = []
    with ThreadPoolExecutor(host_count) as executor:
        for shares in zip(*executor.map(evaluate_share, range(host_count)), strict=True):
            metrics = MetricAccumulator(["label"])
            for share in shares:
                metrics.merge(share)
            aucs.append(1 - metrics.labels["label", None].group_errors.get_sums().mean)
    return aucs


def draw_grouped_samples(count, group_count):
    """A third of the samples are in one group."""
    rng = np.random.default_rng(0)
    keys = rng.integers(1, group_count, count) * (rng.random(count) < 2 / 3) << 20
    labels = rng.choice([0, 0, 0.25, 1], count)
    scores = (rng.integers(0, 50, count) + 10 * labels).round()
    return keys, *np.float32([scores, labels, rng.lognormal(0, 1, count)])


def test_scores_in_temporary_files_give_the_same_auc_on_any_number_of_hosts(tmp_path, monkeypatch):
    monkeypatch.setattr(grouped_auc, "MAX_RECORD_BYTES", 28 * 300)
    samples = draw_grouped_samples(6000, 400)
    aucs, weights = compare_all_pairs(*samples)
    results = {
        auc
        for host_count in (1, 2, 5)
        for auc in compute_grouped_aucs(tmp_path, samples, [1000, 10, 4000, 990], host_count)
    }
    assert list(results) == [pytest.approx(np.average(aucs, weights=weights), abs=1e-7)]
    assert not list(tmp_path.iterdir())
    with pytest.raises(RecoverableError, match=r"temporary file in .*missing"):
        compute_grouped_aucs(tmp_path / "missing", samples, [6000], 1)


def test_memory_of_the_grouped_auc_does_not_grow_with_the_samples(tmp_path):
    samples = draw_grouped_samples(3 * 10**6, 10**5)
    _, peak_bytes = measure_peak_bytes(compute_grouped_aucs, tmp_path, samples, [10**5] * 30, 1)
    assert peak_bytes < 160 * 2**20  # The planned size. All records alone have 80 MiB.
