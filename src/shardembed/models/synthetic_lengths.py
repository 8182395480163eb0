"""The bag lengths of the fixed micro-batches, for models that accept only some combinations."""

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


def call_with_accepted_lengths(spec: ModelSpec, function: Callable[[], Result]) -> Result:
    """Call `function` with each `spec.length_pattern` in turn until the model raises no exception.

    The input may pair the IDs of two sequences, or always fill them.
    """
    errors: list[BaseException] = []
    for spec.length_pattern in get_args(LengthPattern):
        try:
            return function()
        except InvalidJobError as error:
            if error.__cause__ is None:  # It is a refusal, and no exception of the model.
                raise
            errors.append(error)
        except SystemExit as error:
            errors.append(error)
    raise errors[0]
