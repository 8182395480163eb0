"""The sizes, bag lengths and labels of fixed micro-batches, for models that accept only some."""

import itertools
from collections.abc import Callable
from typing import TypeVar, get_args

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.decoding.sequence_groups import split_sequence_values
from shardembed.errors import InvalidJobError
from shardembed.models.execution.skipped_samples import find_placeholders
from shardembed.models.layout import LengthPattern
from shardembed.models.specification import ModelSpec
from shardembed.outages import retry_during_outage

FULL_BAG_LENGTH = 2
TRAINING_LABEL_COUNT = 256
LABEL_READ_TIMEOUT_SECONDS = 600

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


def create_sequence_values(
    spec: ModelSpec, lengths: NDArray, draws: NDArray[np.float32]
) -> NDArray[np.float32] | None:
    """Turn [sample_count, spec.sequence_value_count] `draws` into `sequence_values`, in place.

    A group is as long as the longest of its features in [feature_count, sample_count] `lengths`.
    """
    views = split_sequence_values(spec.sequence_groups, draws)
    for group, (numbers, group_lengths) in zip(spec.sequence_groups, views, strict=True):
        longest = lengths[spec.list_group_features(group) or [0]].max(axis=0)
        is_full = spec.length_pattern == "full" and not group.features
        group_lengths[:] = group.max_length if is_full else np.minimum(longest, group.max_length)
        numbers[np.arange(group.max_length) >= group_lengths[:, None]] = 0
    return draws if spec.sequence_groups else None


def create_labels(spec: ModelSpec, draws: NDArray[np.float32]) -> NDArray[np.float32]:
    """Map [sample_count, label_count] `draws` to rows of `spec.training_labels`, or to 0 and 1."""
    if (labels := spec.training_labels) is None:
        return np.rint(draws)
    return labels.take((draws[:, 0] * len(labels)).astype(np.int64), axis=0, mode="clip")


def read_training_labels(job: Job) -> NDArray[np.float32]:
    """Return the labels of some training samples, which are the same on every host."""
    # Workers otherwise import no reader.
    from shardembed.data.listing import list_dataset
    from shardembed.data.reading.sampling import read_sample_batches

    batches = retry_during_outage(
        lambda: read_sample_batches(job, list_dataset(job, "train"), TRAINING_LABEL_COUNT),
        LABEL_READ_TIMEOUT_SECONDS,
        lambda _: None,
    )
    return np.concatenate([batch.labels[~find_placeholders(batch)] for batch in batches])


def copy_synthetic_settings(source: ModelSpec, target: ModelSpec) -> None:
    target.length_pattern = source.length_pattern
    target.requires_full_micro_batches = source.requires_full_micro_batches
    target.training_labels = source.training_labels


def is_model_exception(error: InvalidJobError | SystemExit) -> bool:
    """Return whether the user's code raised `error`, and no check of the model."""
    return isinstance(error, SystemExit) or error.__cause__ is not None


def call_with_accepted_lengths(spec: ModelSpec, function: Callable[[], Result]) -> Result:
    """Call `function` with each `spec.length_pattern` in turn until the model raises no exception.

    The input may pair the IDs of two sequences, or always fill them. The calls are then repeated
    with full micro-batches, since the job may have no others.
    """
    errors: list[BaseException] = []
    candidates = itertools.product((False, True), get_args(LengthPattern))
    for spec.requires_full_micro_batches, spec.length_pattern in candidates:
        try:
            return function()
        except (InvalidJobError, SystemExit) as error:
            if not is_model_exception(error):
                raise
            errors.append(error)
    raise errors[0]


def call_with_accepted_inputs(job: Job, spec: ModelSpec, function: Callable[[], Result]) -> Result:
    """Do as `call_with_accepted_lengths`, with training labels if `model.loss` rejects 0 or 1."""
    try:
        return call_with_accepted_lengths(spec, function)
    except (InvalidJobError, SystemExit) as error:
        reads_labels = job.model.loss or any(each.function for each in job.export.gate_metrics)
        if not reads_labels or not is_model_exception(error):
            raise
        if not len(labels := read_training_labels(job)):
            raise
    spec.training_labels = labels
    return call_with_accepted_lengths(spec, function)
