"""Evaluation metrics in bounded memory. Does not import torch.

All sums are fixed-point integers, so the result does not depend on how the samples are divided
among accumulators, or on the order in which accumulators are merged, or on the weights' scale.
"""

import math
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.errors import NumericError, PeerError
from shardembed.models.evaluation_result import (
    LOSS_COLUMN_COUNT,
    RUN_LENGTHS,
    EvaluationResult,
    LabelMetrics,
    LossSums,
)
from shardembed.models.exact_sums import ExactSums

# AUC treats the logits in one bin as ties. A bin is 6e-5 wide at logit 0, and 2e-4 at logit 4.
BIN_COUNT = 2**17
BIN_LOGIT_SCALE = 4.0
# Run `i` is in partition `i % PARTITION_COUNT`. A prime is unlikely to be a period of the input.
PARTITION_COUNT = 61
# The weight, the squared weight, the loss columns, and the weights of the samples that lack them.
SHARED_COLUMN_COUNT = 2 + 2 * LOSS_COLUMN_COUNT
# Of the mean squared label. A smaller variance is rounding error.
MIN_RELATIVE_VARIANCE = 1e-12


class EncodedMetrics(Struct, array_like=True):
    sample_count: int
    unseen_id_count: int
    histograms: bytes
    totals: bytes
    groups: bytes
    partitions: bytes


class LabelTotals(NamedTuple):
    """Weighted sums over all samples."""

    weight: float
    loss: float  # Cross-entropy, or the squared error of a raw output.
    prediction: float
    absolute_error: float
    out_of_range_weight: float  # Of the labels outside [0, 1], for which AUC is undefined.
    label: float
    squared_label: float


class MetricAccumulator:
    """Weighted metrics for each label. Outputs are logits, except those of `raw_labels`."""

    def __init__(self, label_names: Sequence[str], raw_labels: Sequence[str] = ()) -> None:
        self.label_names = tuple(label_names)
        self.sample_count = 0
        self.unseen_id_count = 0
        self._is_raw = np.array([name in raw_labels for name in label_names])
        # Per label and bin: the negative weight and the positive weight.
        self._histograms = ExactSums(len(label_names) * BIN_COUNT * 2)
        self._totals = ExactSums(len(LabelTotals._fields) * len(label_names))
        # Per label: the groups' weights times their AUCs, and their weights.
        self._groups = ExactSums(2 * len(label_names))
        # Per partition: the shared columns, and the loss of each label.
        column_count = SHARED_COLUMN_COUNT + len(label_names)
        self._partitions = ExactSums(len(RUN_LENGTHS) * PARTITION_COUNT * column_count)

    def add(
        self,
        logits: NDArray[np.float32],
        labels: NDArray[np.float32],
        sample_weights: NDArray[np.float32],
    ) -> NDArray[np.float64]:
        """Add samples, and return their losses. All matrices are [sample_count, label_count]."""
        shape = (len(sample_weights), len(self.label_names))
        scores = logits.astype(np.float64).reshape(shape)
        if not np.isfinite(scores).all():
            name = self.label_names[np.argwhere(~np.isfinite(scores))[0, 1]]
            raise NumericError(f"evaluation: a logit of label {name!r} is NaN or infinite")
        targets = labels.astype(np.float64).reshape(shape)
        softplus = np.logaddexp(0, scores)
        predictions = np.where(self._is_raw, scores, np.exp(scores - softplus))
        errors = np.abs(predictions - targets)
        losses = np.where(self._is_raw, errors**2, softplus - targets * scores)
        is_out_of_range = np.abs(targets - 0.5) > 0.5
        terms = np.stack(
            [np.ones(shape), losses, predictions, errors, is_out_of_range, targets, targets**2]
        )
        weights = sample_weights[:, None]
        total_indices = np.arange(len(terms) * shape[1]).reshape(len(terms), 1, -1)
        self._totals.add_values(total_indices, terms * weights)
        positions = compress_logits(scores)
        positions[:, self._is_raw] = compress_raw_outputs(scores[:, self._is_raw])
        bins = np.minimum((positions * BIN_COUNT).astype(np.int64), BIN_COUNT - 1)
        indices = 2 * (bins + np.arange(shape[1]) * BIN_COUNT)
        self._histograms.add_values(
            np.stack([indices, indices + 1]), np.stack([1 - targets, targets]) * weights
        )
        self.sample_count += shape[0]
        return losses

    def add_outputs(
        self, outputs: NDArray[np.float32], batch: SampleBatch, positions: NDArray[np.int64]
    ) -> None:
        """Like `add` for the result of `predict_with_loss`, but also collect the `LossSums`.

        `positions` has the index of each sample in the evaluation data.
        """
        label_count, weights = len(self.label_names), batch.sample_weights
        losses = self.add(outputs[:, :label_count], batch.labels, weights)
        custom = outputs[:, label_count:]
        if not custom.shape[1]:
            custom = np.full((len(weights), LOSS_COLUMN_COUNT), np.nan, np.float32)
        is_finite = np.isfinite(custom)
        shared = (np.ones(len(weights)), weights, np.where(is_finite, custom, 0), ~is_finite)
        terms = np.column_stack([*shared, losses]).astype(np.float64) * weights[:, None]
        for division, run_length in enumerate(RUN_LENGTHS):
            partitions = division * PARTITION_COUNT + positions // run_length % PARTITION_COUNT
            indices = partitions[:, None] * terms.shape[1] + np.arange(terms.shape[1])
            self._partitions.add_values(indices, terms)

    def add_groups(
        self, label_index: int, aucs: NDArray[np.float64], weights: NDArray[np.float64]
    ) -> None:
        indices = 2 * label_index + np.arange(2)[:, None]
        self._groups.add_values(indices, np.stack([weights * aucs, weights]))

    def encode(self) -> bytes:
        """Return the state for `merge`. Only occupied bins take space."""
        encoded = EncodedMetrics(
            self.sample_count,
            self.unseen_id_count,
            self._histograms.encode_state(),
            self._totals.encode_state(),
            self._groups.encode_state(),
            self._partitions.encode_state(),
        )
        return zlib.compress(msgspec.msgpack.encode(encoded), 1)

    def merge(self, encoded: bytes | memoryview) -> None:
        try:
            state = msgspec.msgpack.decode(zlib.decompress(encoded), type=EncodedMetrics)
            self._histograms.merge_state(state.histograms)
            self._totals.merge_state(state.totals)
            self._groups.merge_state(state.groups)
            self._partitions.merge_state(state.partitions)
        except (zlib.error, msgspec.DecodeError, ValueError, IndexError) as error:
            raise PeerError(f"another process sent invalid metrics: {error}") from error
        self.sample_count += state.sample_count
        self.unseen_id_count += state.unseen_id_count

    def get_result(self) -> EvaluationResult:
        histograms = self._histograms.get_sums().reshape(-1, BIN_COUNT, 2)
        totals = self._totals.get_sums().reshape(-1, len(self.label_names)).T.tolist()
        groups = self._groups.get_sums().reshape(-1, 2).tolist()
        metrics = map(
            compute_label_metrics, histograms, map(LabelTotals._make, totals), groups, self._is_raw
        )
        return EvaluationResult(
            self.sample_count,
            dict(zip(self.label_names, metrics, strict=True)),
            self.unseen_id_count,
            self._get_loss_sums(),
        )

    def _get_loss_sums(self) -> LossSums | UnsetType:
        columns = (
            self._partitions.get_sums().reshape(len(RUN_LENGTHS) * PARTITION_COUNT, -1).T.tolist()
        )
        weights, squared_weights, custom, unpenalized, reference, *remaining = map(tuple, columns)
        missing_weights, missing_unpenalized_weights, missing_reference_weights, *losses = remaining
        if not any(weights):
            return UNSET
        labels = dict(zip(self.label_names, losses, strict=True))
        return LossSums(
            weights,
            labels,
            () if any(missing_weights) else custom,
            sum(squared_weights[:PARTITION_COUNT]),
            () if any(missing_unpenalized_weights) else unpenalized,
            () if any(missing_reference_weights) else reference,
        )


def compress_logits(logits: NDArray[np.float64]) -> NDArray[np.float64]:
    """Map logits to [0, 1] in their order."""
    return (logits / (BIN_LOGIT_SCALE + np.abs(logits)) + 1) / 2


def compress_raw_outputs(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Map values to [0, 1] in their order, with a resolution that follows the distance to 0 or 1.

    The middle half is for probabilities, which are compressed by their logits.
    """
    is_inside = (values > 0) & (values < 1)
    with np.errstate(divide="ignore", invalid="ignore"):
        ratios = np.where(is_inside, values / (1 - values), np.maximum(-values, values - 1))
    # A piecewise linear logarithm. Unlike `np.log`, it has the same bits on every CPU.
    fractions, exponents = np.frexp(np.maximum(ratios, np.finfo(np.float64).tiny))
    positions = compress_logits((exponents + 2 * fractions - 2) / 2)
    outside = np.where(values <= 0, (1 - positions) / 4, (3 + positions) / 4)
    return np.where(is_inside, (1 + 2 * positions) / 4, outside)


def compute_label_metrics(
    histogram: NDArray[np.float64], totals: LabelTotals, group_sums: list[float], is_raw: bool
) -> LabelMetrics:
    negatives, positives = histogram.T
    negative_sum, label_sum = histogram.sum(axis=0).tolist()
    ordered_pair_sum = float((positives * (negatives.cumsum() - negatives / 2)).sum())
    pair_sum = 0 if totals.out_of_range_weight else negative_sum * label_sum
    auc = divide_if_positive(ordered_pair_sum, pair_sum)
    calibration = divide_if_positive(totals.prediction, label_sum)
    loss = divide_if_positive(totals.loss, totals.weight)
    grouped_auc = None if auc is None else divide_if_positive(*group_sums)
    metrics = LabelMetrics(auc, loss, calibration, grouped_auc=grouped_auc)
    if is_raw and loss is not None:
        mean_absolute_error = totals.absolute_error / totals.weight
        metrics = replace(metrics, log_loss=None, rmse=loss**0.5, mae=mean_absolute_error)
        deviation_sum = totals.squared_label - totals.label**2 / totals.weight
        is_constant = deviation_sum <= MIN_RELATIVE_VARIANCE * totals.squared_label
        return replace(metrics, r_squared=None if is_constant else 1 - totals.loss / deviation_sum)
    if auc is None:
        return metrics
    entropy = -sum(each * math.log(each / totals.weight) for each in (negative_sum, label_sum))
    return replace(metrics, normalized_entropy=totals.loss / entropy)


def divide_if_positive(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator > 0 else None
