"""The quantization step of each element of a module buffer.

One buffer can hold the variances of a rate and of a timestamp, so its tensor's quantization step
can exceed the changes of its small elements. Such an element gets a finer one, which follows its
stored value. All hosts have that value, so this needs no communication.

The stored value is no guide if it is zero or far below the change. A micro-batch then reports the
scale of its change, and if the first attempt was inexact or coarse, the step is redone with the
largest reported scale. Neither depends on the plan. See journal/arithmetic.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.numerics.gradient_exponents import MAX_BOUND_BITS, MIN_EXPONENT, TARGET_BOUND_BITS

# A scale is the binary exponent of a magnitude. The tensor's quantization step is used for every
# element of which it keeps this many bits.
MIN_ELEMENT_BITS = 22
FINE_ELEMENT_BITS = 26
# A report is `2 * (scale + SCALE_OFFSET) + is_inexact`, or 0. Reports are merged by their maximum.
SCALE_OFFSET = 256
REPORT_LIMIT = 1024


class ScaleReports(NamedTuple):
    """The last axis has one report per value of the dense table's buffer rows."""

    # The merged reports of the first attempt while a step is redone, and otherwise zeros.
    merged: NDArray[np.int16]
    pending: NDArray[np.int16]  # [worker, value], of the running attempt.

    @classmethod
    def create_zeros(cls, value_count: int, worker_count: int = 1) -> "ScaleReports":
        return cls(np.zeros(value_count, np.int16), np.zeros((worker_count, value_count), np.int16))

    def select_values(self, worker_index: int, start: int) -> "ScaleReports":
        """Return a view of one worker's reports from the value `start` on."""
        return ScaleReports(self.merged[start:], self.pending[worker_index, start:])

    def take_pending(self) -> NDArray[np.int64]:
        """Remove the pending reports, and return each as `index * REPORT_LIMIT + report`."""
        reports = self.pending.max(axis=0)
        indices = np.flatnonzero(reports)
        self.pending[:, indices] = 0
        return indices * REPORT_LIMIT + reports[indices]

    def set_merged(self, entries: NDArray[np.int64]) -> None:
        """Replace `merged` by `entries`, a result of `merge_entries`."""
        self.merged.fill(0)
        self.merged[entries // REPORT_LIMIT] = entries % REPORT_LIMIT


def merge_entries(parts: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
    """Keep the largest report of each index among results of `take_pending`."""
    if not parts:
        return np.empty(0, np.int64)
    entries = np.sort(np.concatenate(parts))
    return entries[np.diff(entries // REPORT_LIMIT, append=-1) != 0]


def compute_scales(values: NDArray[np.float32], min_magnitude: float) -> NDArray[np.int32]:
    scales = np.frexp(np.maximum(np.abs(values), min_magnitude))[1]
    return np.maximum(scales, MIN_EXPONENT + FINE_ELEMENT_BITS)


def decode_scales(reports: NDArray[np.integer]) -> NDArray[np.integer]:
    return reports // 2 - SCALE_OFFSET


def round_buffer_changes(
    changes: NDArray[np.float32],
    stored_values: NDArray[np.float32],
    min_magnitude: float,
    tensor_exponent: int,
    micro_batch_count: int,
    reports: ScaleReports,
) -> NDArray[np.float32]:
    """Return the finite `changes` of one buffer, each rounded to its element's quantization step.

    Elements below `min_magnitude` need only the absolute precision of an element of that size.
    `reports` is a result of `select_values` for this buffer.
    """
    indices, count_bits = np.flatnonzero(changes), (micro_batch_count - 1).bit_length()
    values, stored = changes[indices], stored_values[indices]
    scales, stored_scales = (compute_scales(each, min_magnitude) for each in (values, stored))
    is_fine = (stored != 0) & (tensor_exponent > stored_scales - MIN_ELEMENT_BITS)
    fine_exponents = stored_scales - FINE_ELEMENT_BITS
    exponents = np.where(is_fine, fine_exponents, tensor_exponent)
    # This condition omits `tensor_exponent`, which can change between the attempts.
    is_reported = (stored == 0) | (scales + count_bits > fine_exponents + MAX_BOUND_BITS)
    own_reports = np.where(is_reported, 2 * (scales + SCALE_OFFSET) + is_fine, 0)
    reports.pending[indices] = np.maximum(reports.pending[indices], own_reports)
    if (merged := reports.merged[indices]).any():
        merged_scales = decode_scales(merged)
        redo_exponents = np.where(
            tensor_exponent > merged_scales - MIN_ELEMENT_BITS,
            np.maximum(merged_scales + count_bits - TARGET_BOUND_BITS, MIN_EXPONENT),
            tensor_exponent,
        )
        exponents = np.where(merged > 0, redo_exponents, exponents)
    rounded = np.zeros_like(changes)
    rounded[indices] = round_to_exponents(values, exponents)
    return rounded


def round_to_exponents(
    values: NDArray[np.float32], exponents: NDArray[np.integer]
) -> NDArray[np.float32]:
    units = np.rint(np.ldexp(values.astype(np.float64), -exponents))
    with np.errstate(over="ignore"):  # The update refuses an infinite result.
        return np.ldexp(units, exponents).astype(np.float32)


def has_invalid_sums(
    entries: NDArray[np.int64], tensor_starts: Sequence[int], tensor_exponents: Sequence[int]
) -> bool:
    """Return whether the first attempt's sum of any reported element was inexact or coarse.

    `tensor_starts` has the index of each dense tensor's first value, relative to the buffer rows.
    """
    indices, reports = np.divmod(entries, REPORT_LIMIT)
    tensors = np.searchsorted(tensor_starts, indices, "right") - 1
    is_coarse = np.take(tensor_exponents, tensors) > decode_scales(reports) - MIN_ELEMENT_BITS
    return bool((is_coarse | (reports % 2 == 1)).any())
