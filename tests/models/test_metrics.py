import msgspec
import numpy as np
import pytest

from shardembed.errors import NumericError
from shardembed.models.evaluation import label_accumulator
from shardembed.models.evaluation.evaluation_result import LabelMetrics
from shardembed.models.evaluation.metrics import MetricAccumulator

LABELS = ["click", "purchase"]


def draw_predictions(count, center=0.0, spread=2.0):
    rng = np.random.default_rng(0)
    scores = rng.standard_normal((count, 2))
    labels = rng.random((count, 2)) < 1 / (1 + np.exp(-2 * scores))
    arrays = (center + spread * scores, labels, rng.uniform(0.01, 30, count))
    return [array.astype(np.float32) for array in arrays]


@pytest.mark.parametrize(
    ("center", "spread"), [(0, 2), (-4, 0.01), (0, 30), (0, 1e-5), (0, 1e-30), (100, 1e-4)]
)
def test_metrics_equal_their_definitions(center, spread):
    logits, labels, weights = draw_predictions(2000, center, spread)
    accumulator = MetricAccumulator(LABELS)
    accumulator.add(logits, labels, weights)
    result = accumulator.get_result()
    assert (result.sample_count, result.auc) == (2000, result.labels["click"].auc)
    for name, scores, targets in zip(LABELS, logits.T.astype(float), labels.T, strict=True):
        pair_weights = np.outer(weights * targets, weights * (1 - targets))
        auc = np.average(np.sign(scores[:, None] - scores) / 2 + 0.5, weights=pair_weights)
        losses = np.logaddexp(0, np.where(targets, -scores, scores))
        calibration = weights @ (1 / (1 + np.exp(-scores))) / (weights @ targets)
        metrics = result.labels[name]
        assert metrics.auc == pytest.approx(auc, abs=1e-6)
        assert metrics.log_loss == pytest.approx(np.average(losses, weights=weights))
        assert metrics.calibration == pytest.approx(calibration)


@pytest.mark.parametrize(
    "transform",
    [
        lambda scores: 1 / (1 + np.exp(9 - scores)),
        lambda scores: 1 / (1 + np.exp(20 - scores)),
        lambda scores: 1 / (1 + np.exp(-9 - scores)),
        lambda scores: 0.5 + scores / 100,
        lambda scores: scores * 1e-6,
        lambda scores: scores,
        lambda scores: np.exp(scores + 12),
        lambda scores: scores.clip(0, 1),
    ],
)
def test_auc_of_raw_outputs_equals_its_definition_at_any_scale(transform):
    scores, labels, weights = draw_predictions(2000, spread=1)
    outputs = transform(scores.astype(float)).astype(np.float32)
    accumulator = MetricAccumulator(LABELS, LABELS[:1])
    accumulator.add(outputs, labels, weights)
    values, targets = outputs[:, 0].astype(float), labels[:, 0]
    pair_weights = np.outer(weights * targets, weights * (1 - targets))
    auc = np.average(np.sign(values[:, None] - values) / 2 + 0.5, weights=pair_weights)
    assert accumulator.get_result().auc == pytest.approx(auc, abs=1e-6)


@pytest.mark.parametrize("max_bin_count", [2**18, 1000, 16])
def test_result_is_independent_of_partition_and_order(monkeypatch, max_bin_count):
    monkeypatch.setattr(label_accumulator, "MAX_BIN_COUNT", max_bin_count)
    arrays = draw_predictions(5000)
    whole, merged = MetricAccumulator(LABELS), MetricAccumulator(LABELS)
    whole.add(*arrays)
    for indices in np.split(np.random.default_rng(1).permutation(5000), [0, 1, 700, 3000]):
        part = MetricAccumulator(LABELS)
        part.add(*(array[indices] for array in arrays))
        merged.merge(part.encode())
    assert merged.get_result() == whole.get_result()


def compute_rank_auc(scores, labels):
    negatives, positives = np.sort(scores[~labels]), scores[labels]
    ranks = negatives.searchsorted(positives, "left") + negatives.searchsorted(positives, "right")
    return ranks.mean() / 2 / len(negatives)


@pytest.mark.parametrize(
    ("offset", "scale", "has_cluster"),
    [(0, 1, False), (0, 1e-20, False), (-7, 0.1, False), (1e6, 1e5, False), (0, 1, True)],
)
def test_auc_of_more_scores_than_bins_is_precise_or_has_a_bound(offset, scale, has_cluster):
    rng, count = np.random.default_rng(0), 600_000
    labels = rng.random(count) < 0.3
    scores = np.float32(offset + scale * (rng.standard_normal(count) + labels))
    if has_cluster:
        scores[: count // 4] = 5 + 1e-6 * scores[: count // 4]
    accumulator = MetricAccumulator(["click"])
    accumulator.add(scores, np.float32(labels), np.ones(count, np.float32))
    metrics = accumulator.get_result().labels["click"]
    assert (metrics.max_auc_error is not None) == has_cluster
    assert abs(metrics.auc - compute_rank_auc(scores, labels)) <= (metrics.max_auc_error or 1e-7)


def test_undefined_metrics_are_none():
    accumulator = MetricAccumulator(["click"])
    assert accumulator.get_result().labels == {"click": LabelMetrics(None, None, None)}
    accumulator.add(np.zeros((1, 1), np.float32), np.zeros((1, 1), np.float32), np.ones(1))
    assert accumulator.get_result().auc is None
    assert accumulator.get_result().log_loss == pytest.approx(np.log(2))


def test_non_finite_logit_names_the_label():
    logits, labels, weights = draw_predictions(3)
    logits[2, 1] = np.nan
    with pytest.raises(NumericError, match="'purchase'"):
        MetricAccumulator(LABELS).add(logits, labels, weights)


@pytest.mark.parametrize("scale", [1e-35, 1e-9, 1e19, 1e37])
def test_metrics_are_independent_of_the_scale_of_the_weights(scale):
    logits, labels, weights = draw_predictions(2000)
    expected, actual = (MetricAccumulator(LABELS, raw_labels=["purchase"]) for _ in range(2))
    expected.add(logits, labels, weights)
    actual.add(logits, labels, weights * np.float32(scale))
    for name, metrics in msgspec.to_builtins(actual.get_result().labels).items():
        assert metrics == pytest.approx(msgspec.to_builtins(expected.get_result().labels[name]))


def test_regression_metrics_cover_the_range_of_float32():
    accumulator, largest = MetricAccumulator(["value"], ["value"]), np.float32([3.4e38])
    accumulator.add(-largest, largest, largest)
    metrics = accumulator.get_result().labels["value"]
    assert (metrics.rmse, metrics.mae, metrics.calibration) == pytest.approx((6.8e38, 6.8e38, -1))
