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
MIN_POSITIVE_LABEL = 0.01
MAX_POSITIVE_LABEL_COUNT = 2
SUPPORT_ERROR_TEXT = "within the support"  # In the ValueError of `Distribution.log_prob`.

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
    """Round [sample_count, label_count] `draws` to 0 or MIN_POSITIVE_LABEL, and 1."""
    is_positive = [name in spec.positive_label_names for name in spec.label_names]
    return np.maximum(np.rint(draws), np.float32(MIN_POSITIVE_LABEL) * np.array(is_positive))


def copy_synthetic_settings(source: ModelSpec, target: ModelSpec) -> None:
    target.length_pattern = source.length_pattern
    target.positive_label_names = source.positive_label_names


def call_with_accepted_lengths(spec: ModelSpec, function: Callable[[], Result]) -> Result:
    """Call `function` with each `spec.length_pattern` in turn until the model raises no exception.

    The input may pair the IDs of two sequences, or always fill them. If `torch.distributions`
    rejects a value, the calls are repeated with the smallest sets of `spec.positive_label_names`.
    """
    errors: list[BaseException] = []
    counts = range(MAX_POSITIVE_LABEL_COUNT + 1)
    subsets = (each for count in counts for each in itertools.combinations(spec.label_names, count))
    for spec.positive_label_names in subsets:
        for spec.length_pattern in get_args(LengthPattern):
            try:
                return function()
            except InvalidJobError as error:
                if error.__cause__ is None:  # It is a refusal, and no exception of the model.
                    raise
                errors.append(error)
            except SystemExit as error:
                errors.append(error)
        if not any(SUPPORT_ERROR_TEXT in str(error) for error in errors):
            break
    raise errors[0]
