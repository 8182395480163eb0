"""Evaluation metrics in bounded memory. Does not import torch.

All sums are fixed-point integers, so the result does not depend on how the samples are divided
among accumulators, or on the order in which accumulators are merged, or on the weights' scale.
"""

import zlib
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec import UNSET, Struct, UnsetType
from numpy.typing import NDArray

from shardembed.config.job import GateMetric, get_masked_name
from shardembed.data.batch import SampleBatch
from shardembed.errors import NumericError, PeerError
from shardembed.models.evaluation.evaluation_result import EvaluationResult, LossSums
from shardembed.models.evaluation.label_accumulator import LabelAccumulator
from shardembed.models.evaluation.partitions import PartitionedMean, find_partitions
from shardembed.models.evaluation.score_histogram import HistogramState


class EncodedMetrics(Struct, array_like=True):
    sample_count: int
    unseen_id_count: int
    sums: list[bytes]
    histograms: list[HistogramState]


class MetricAccumulator:
    """Weighted metrics for each label. Outputs are logits, except those of `raw_labels`."""

    def __init__(
        self,
        label_names: Sequence[str],
        raw_labels: Sequence[str] = (),
        gate_metrics: Sequence[GateMetric] = (),
    ) -> None:
        """One of `gate_metrics` is undefined if `label_names` lacks its label or its mask."""
        self.label_names = tuple(label_names)
        self.sample_count = 0
        self.unseen_id_count = 0
        self._gate_metrics = [each for each in gate_metrics if each.label in label_names]
        keys: list[tuple[str, str | None]] = [(name, None) for name in label_names]
        keys += [(str(each.label), each.mask) for each in self._gate_metrics]
        self.labels = {
            (label, mask): LabelAccumulator(
                label in raw_labels,
                [each.metric for each in gate_metrics if (each.label, each.mask) == (label, mask)],
            )
            for label, mask in dict.fromkeys(keys)
        }
        self._functions = [(each, PartitionedMean()) for each in gate_metrics if each.function]
        self._sums = [sums for each in self.labels.values() for sums in each.sums]
        self._sums += [mean.state for _, mean in self._functions]
        self._histograms = [item for each in self.labels.values() for item in each.histograms]

    def apply_mask(
        self, mask: str | None, labels: NDArray[np.float32], sample_weights: NDArray[np.float32]
    ) -> NDArray[np.float64]:
        """Return `sample_weights`, with 0 where the label `mask` is 0."""
        weights = sample_weights.astype(np.float64)
        if mask is None:
            return weights
        return weights * labels[:, [name == mask for name in self.label_names]].any(axis=1)

    def add(
        self,
        logits: NDArray[np.float32],
        labels: NDArray[np.float32],
        sample_weights: NDArray[np.float32],
        partitions: NDArray[np.int64] | None = None,
    ) -> None:
        """`logits` and `labels` are [sample_count, label_count]."""
        shape = (len(sample_weights), len(self.label_names))
        logits, labels = logits.reshape(shape), labels.reshape(shape)
        if not np.isfinite(logits).all():
            name = self.label_names[np.argwhere(~np.isfinite(logits))[0, 1]]
            raise NumericError(f"evaluation: a logit of label {name!r} is NaN or infinite")
        for (label, mask), accumulator in self.labels.items():
            index = self.label_names.index(label)
            weights = self.apply_mask(mask, labels, sample_weights)
            accumulator.add_samples(logits[:, index], labels[:, index], weights, partitions)
        self.sample_count += shape[0]

    def add_outputs(
        self, outputs: NDArray[np.float32], batch: SampleBatch, positions: NDArray[np.int64]
    ) -> None:
        """Like `add` for the result of `predict_with_metrics`, but also collect the `LossSums`.

        `positions` has the index of each sample in the evaluation data.
        """
        label_count, partitions = len(self.label_names), find_partitions(positions)
        self.add(outputs[:, :label_count], batch.labels, batch.sample_weights, partitions)
        for (metric, mean), values in zip(self._functions, outputs.T[label_count:], strict=True):
            weights = self.apply_mask(metric.mask, batch.labels, batch.sample_weights)
            mean.add_values(partitions, values, weights)

    def encode(self) -> bytes:
        """Return the state for `merge`. Only occupied bins take space."""
        encoded = EncodedMetrics(
            self.sample_count,
            self.unseen_id_count,
            [sums.encode_state() for sums in self._sums],
            [histogram.encode_state() for histogram in self._histograms],
        )
        return zlib.compress(msgspec.msgpack.encode(encoded), 1)

    def merge(self, encoded: bytes | memoryview) -> None:
        try:
            state = msgspec.msgpack.decode(zlib.decompress(encoded), type=EncodedMetrics)
            for sums, content in zip(self._sums, state.sums, strict=True):
                sums.merge_state(content)
            for histogram, histogram_state in zip(self._histograms, state.histograms, strict=True):
                histogram.merge_state(histogram_state)
        except (zlib.error, msgspec.DecodeError, ValueError, IndexError) as error:
            raise PeerError(f"another process sent invalid metrics: {error}") from error
        self.sample_count += state.sample_count
        self.unseen_id_count += state.unseen_id_count

    def get_result(self) -> EvaluationResult:
        function_sums = {metric.name: mean.get_sums() for metric, mean in self._functions}
        return EvaluationResult(
            self.sample_count,
            {get_masked_name(*key): each.get_metrics() for key, each in self.labels.items()},
            self.unseen_id_count,
            self._get_loss_sums(),
            {name: sums.mean if sums else None for name, sums in function_sums.items()} or UNSET,
        )

    def _get_loss_sums(self) -> LossSums | UnsetType:
        entries = {get_masked_name(*key): x.losses.get_sums() for key, x in self.labels.items()}
        entries |= {metric.name: mean.get_sums() for metric, mean in self._functions}
        for metric in self._gate_metrics:
            accumulator = self.labels[str(metric.label), metric.mask]
            entries[metric.name] = accumulator.get_partition_sums(metric.metric)
        declared = {name: sums for name, sums in entries.items() if sums}
        if not (first := declared.get(self.label_names[0])):
            return UNSET
        labels = {name: declared.pop(name).sums for name in self.label_names}
        return LossSums(first.weights, labels, first.squared_weight, declared)
