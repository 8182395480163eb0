"""Decides whether an attempt at a step is accepted. Shared by the cluster and the reference."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.batch import SampleBatch
from shardembed.models.element_scales import has_raw_inputs, is_measurement_due
from shardembed.models.layout import DenseLayout
from shardembed.numerics.buffer_exponents import ScaleReports, has_invalid_sums
from shardembed.numerics.gradient_exponents import (
    INITIAL_EXPONENT,
    ExponentDecision,
    adapt_exponents,
)


class AttemptBounds(NamedTuple):
    """Maxima over the micro-batches of an attempt. None depends on the plan."""

    magnitudes: NDArray[np.float64]  # For each gradient exponent.
    max_mean_length: int  # Of the bags with mean pooling.
    max_input: float  # The largest magnitude of a dense feature, or 0 unless `can_need_scales`.
    # The entries of `ScaleReports`, or in an attempt that measures element scales, their words.
    scale_entries: NDArray[np.int64]


class AttemptDecision(NamedTuple):
    must_redo: bool
    exponents: tuple[int, ...]  # As in `ExponentDecision`.
    needs_scales: bool  # Whether the step is redone as in `element_scales`.


def list_mean_features(job: Job) -> NDArray[np.int64]:
    """Return the indices of the features with mean pooling whose rows are trained."""
    return np.flatnonzero(
        [
            each.pooling == "mean" and not job.tables[each.table_index].frozen
            for each in job.features
        ]
    )


def find_max_length(batch: SampleBatch, features: NDArray[np.int64]) -> int:
    if not len(features) or not batch.sample_count:
        return 0
    return int(np.diff(batch.offsets).reshape(-1, batch.sample_count)[features].max())


def find_max_input(batch: SampleBatch) -> float:
    return float(max(batch.dense.max(initial=0), -batch.dense.min(initial=0)))


def decide_attempt(
    layout: DenseLayout,
    exponents: Sequence[int],
    bounds: AttemptBounds,
    reports: ScaleReports,
    step: int,
    sample_count: int,
    micro_batch_size: int,
    is_redo: bool,
    exponent_limits: NDArray[np.int64],
    uses_scales: bool,
) -> AttemptDecision:
    """Also prepare `reports` for the next attempt, of this step or of the next."""
    micro_batch_count = -(-sample_count // micro_batch_size)
    decision = adapt_exponents(
        exponents,
        bounds.magnitudes,
        micro_batch_count,
        step,
        layout.tensor_names,
        sample_count,
        bounds.max_mean_length,
    )
    entries = bounds.scale_entries
    if len(entries) and not (is_redo or decision.must_redo):
        starts = [
            (tensor.row_start - layout.buffer_row_start) * DENSE_ROW_WIDTH
            for tensor in layout.tensors
        ]
        if has_invalid_sums(entries, starts, exponents[1:]):
            decision = ExponentDecision(True, tuple(exponents))
    mean_magnitudes = bounds.magnitudes[1:] * micro_batch_count / sample_count
    is_raw = not is_redo and has_raw_inputs(layout, bounds.max_input, mean_magnitudes)
    step_exponents = decision.exponents if decision.must_redo else tuple(exponents)
    needs_scales = is_raw and is_measurement_due(
        step_exponents, exponent_limits, step, bounds.max_input
    )
    if needs_scales:
        decision = ExponentDecision(True, step_exponents)
    elif uses_scales and not decision.must_redo:
        # A following step without raw inputs must not inherit the imprecise exponents.
        next_exponents = tuple(min(each, INITIAL_EXPONENT) for each in decision.exponents)
        decision = ExponentDecision(False, next_exponents)
    reports.set_merged(entries if decision.must_redo else entries[:0])
    return AttemptDecision(*decision, needs_scales)
