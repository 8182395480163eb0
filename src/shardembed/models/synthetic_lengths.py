"""The bag lengths and labels of the fixed micro-batches, for models that accept only some."""

import itertools
from collections.abc import Callable
from typing import TypeVar, get_args

import numpy as np
from numpy.typing import NDArray

from shardembed.errors import InvalidJobError
from shardembed.models.layout import LengthPattern
from shardembed.models.specification import ModelSpec

FULL_BAG_LENGTH = 2

Result = TypeVar("Result")


def apply_length_pattern(spec: ModelSpec, lengths: NDArray) -> NDArray[np.int64]:
    """Adapt [feature_count, sample_count] `lengths` to the pattern and the limits of `spec`."""
    if spec.length_pattern == "aligned":
        lengths = np.broadcast_to(lengths[0], lengths.shape)
    elif spec.length_pattern == "full":
        full = [(each.pooling == "none" and each.max_length) or 0 for each in spec.features]
        lengths = np.broadcast_to(np.c_[[each or FULL_BAG_LENGTH for each in full]], lengths.shape)
    limits = np.c_[[feature.max_length or np.inf for feature in spec.features]]
    return np.minimum(lengths, limits).astype(np.int64)


def create_labels(spec: ModelSpec, draws: NDArray[np.float32]) -> NDArray[np.float32]:
    """Round `draws` to 0 and 1, or to 0.25 and 0.75 if `spec.has_smoothed_labels`."""
    labels = np.rint(draws)
    return (labels / 2 + 0.25).astype(np.float32) if spec.has_smoothed_labels else labels


def copy_synthetic_settings(source: ModelSpec, target: ModelSpec) -> None:
    target.length_pattern = source.length_pattern
    target.has_smoothed_labels = source.has_smoothed_labels


def call_with_accepted_lengths(spec: ModelSpec, function: Callable[[], Result]) -> Result:
    """Call `function` with each `spec.length_pattern` in turn until the model raises no exception.

    The input may pair the IDs of two sequences, or always fill them. Smoothed labels are tried
    last: a log-normal likelihood, for example, rejects the label 0.
    """
    errors: list[BaseException] = []
    settings = itertools.product((False, True), get_args(LengthPattern))
    for spec.has_smoothed_labels, spec.length_pattern in settings:
        try:
            return function()
        except InvalidJobError as error:
            if error.__cause__ is None:  # It is a refusal, and no exception of the model.
                raise
            errors.append(error)
        except SystemExit as error:
            errors.append(error)
    raise errors[0]
