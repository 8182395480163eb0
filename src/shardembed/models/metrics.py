"""Evaluation metrics in bounded memory. Does not import torch.

All sums are fixed-point integers, so the result does not depend on how the samples are divided
among accumulators, or on the order in which accumulators are merged.
"""

import zlib
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from shardembed.errors import NumericError

# AUC treats the logits in one bin as ties. A bin is 6e-5 wide at logit 0, and 2e-4 at logit 4.
BIN_COUNT = 2**17
BIN_LOGIT_SCALE = 4.0
FRACTION_SCALE = 2.0**32


class LabelMetrics(Struct, frozen=True):
    """A metric is None if it is undefined, such as the AUC of samples that are all negative."""

    auc: float | None
    log_loss: float | None
    # The sum of predicted probabilities divided by the sum of labels.
    calibration: float | None


class EvaluationResult(Struct, frozen=True):
    sample_count: int
    labels: dict[str, LabelMetrics]

    @property
    def auc(self) -> float | None:
        return next(iter(self.labels.values())).auc

    @property
    def log_loss(self) -> float | None:
        return next(iter(self.labels.values())).log_loss


class EncodedMetrics(Struct, array_like=True):
    sample_count: int
    index_deltas: bytes
    sums: bytes


class MetricAccumulator:
    """Weighted AUC, log loss and calibration for each label."""

    def __init__(self, label_names: Sequence[str]) -> None:
        self.label_names = tuple(label_names)
        self.sample_count = 0
        # Per label and bin: negative weight, positive weight, loss and predicted probability.
        # The last axis is the integer part and the fraction, in units of 1 / FRACTION_SCALE.
        self._sums = np.zeros((len(self.label_names) * BIN_COUNT, 4, 2), np.int64)

    def add(
        self,
        logits: NDArray[np.float32],
        labels: NDArray[np.float32],
        sample_weights: NDArray[np.float32],
    ) -> None:
        """Add samples. `logits` and `labels` have the shape [sample_count, label_count]."""
        shape = (len(sample_weights), len(self.label_names))
        scores = logits.astype(np.float64).reshape(shape)
        if not np.isfinite(scores).all():
            name = self.label_names[np.argwhere(~np.isfinite(scores))[0, 1]]
            raise NumericError(f"evaluation: a logit of label {name!r} is NaN or infinite")
        targets = labels.astype(np.float64).reshape(shape)
        softplus = np.logaddexp(0, scores)
        terms = np.stack(
            [1 - targets, targets, softplus - targets * scores, np.exp(scores - softplus)], axis=-1
        )
        fractions, integers = np.modf(terms * sample_weights[:, None, None])
        parts = np.stack([integers, np.rint(fractions * FRACTION_SCALE)], axis=-1)
        positions = (scores / (BIN_LOGIT_SCALE + np.abs(scores)) + 1) * (BIN_COUNT // 2)
        bins = np.minimum(positions.astype(np.int64), BIN_COUNT - 1)
        rows = bins + np.arange(shape[1]) * BIN_COUNT
        # One-dimensional indices select NumPy's fast path.
        indices = (rows[..., None] * 8 + np.arange(8)).reshape(-1)
        np.add.at(self._sums.reshape(-1), indices, parts.astype(np.int64).reshape(-1))
        self.sample_count += shape[0]

    def encode(self) -> bytes:
        """Return the state for `merge`. Only occupied bins take space."""
        indices = np.flatnonzero(self._sums.any(axis=(1, 2)))
        encoded = EncodedMetrics(
            self.sample_count,
            np.diff(indices, prepend=0).astype("<u4").tobytes(),
            np.moveaxis(self._sums[indices], 0, -1).astype("<i8").tobytes(),
        )
        return zlib.compress(msgspec.msgpack.encode(encoded), 1)

    def merge(self, encoded: bytes | memoryview) -> None:
        state = msgspec.msgpack.decode(zlib.decompress(encoded), type=EncodedMetrics)
        indices = np.frombuffer(state.index_deltas, "<u4").cumsum(dtype=np.int64)
        sums = np.frombuffer(state.sums, "<i8").reshape(4, 2, len(indices))
        self._sums[indices] += np.moveaxis(sums, -1, 0)
        self.sample_count += state.sample_count

    def get_result(self) -> EvaluationResult:
        sums = (self._sums[..., 0] + self._sums[..., 1] / FRACTION_SCALE).reshape(-1, BIN_COUNT, 4)
        metrics = map(compute_label_metrics, sums)
        return EvaluationResult(
            self.sample_count, dict(zip(self.label_names, metrics, strict=True))
        )


def compute_label_metrics(bin_sums: NDArray[np.float64]) -> LabelMetrics:
    negatives, positives = bin_sums[:, 0], bin_sums[:, 1]
    negative_sum, positive_sum, loss_sum, probability_sum = bin_sums.sum(axis=0).tolist()
    ordered_pair_sum = float((positives * (negatives.cumsum() - negatives / 2)).sum())
    return LabelMetrics(
        auc=divide_if_positive(ordered_pair_sum, negative_sum * positive_sum),
        log_loss=divide_if_positive(loss_sum, negative_sum + positive_sum),
        calibration=divide_if_positive(probability_sum, positive_sum),
    )


def divide_if_positive(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator > 0 else None
