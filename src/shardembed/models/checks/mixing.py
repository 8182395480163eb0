"""Detects a model that mixes samples, as batch normalization and in-batch negatives do.

Two micro-batches with different distributions are run, then swap their second halves and are run
again. Unless the model mixes samples, the summed results are equal up to rounding. Each sample
keeps its position, and so its dropout mask. See journal/design/sample-mixing.md.
"""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules.batchnorm import _BatchNorm

from shardembed.data.batch import SampleBatch
from shardembed.models.checks.determinism import SyntheticInput, draw_values
from shardembed.models.checks.synthetic_lengths import (
    apply_length_pattern,
    create_labels,
    create_sequence_values,
)
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.specification import ModelSpec
from shardembed.models.vectors import index_engine_vectors

MAX_SAMPLE_COUNT = 16
BAG_LENGTH = 2
# Shapes that depend on the data, as in a mixture of experts, change the rounding by about 1e-7.
RELATIVE_TOLERANCE = 1e-4
NONZERO_PARAMETER_SCALE = 0.1


class SummedResults(NamedTuple):
    # The loss, the parameter gradients, each buffer's change, and each group's vector gradients.
    arrays: list[NDArray[np.float32]]
    generator_states: set[bytes]


def create_grouped_input(
    spec: ModelSpec, groups: NDArray[np.int64], has_bags: NDArray[np.bool_]
) -> tuple[SyntheticInput, NDArray[np.int64]]:
    """Return samples whose values depend only on their position and their group, 0 or 1.

    Also return the group of each vector value.
    """
    count = len(groups)

    def draw_columns(column_count: int, key: int) -> NDArray[np.float32]:
        """Values are in (0, 2/3) for group 0 and in (1/3, 1) for group 1."""
        draws = draw_values(2 * count * column_count, key).reshape(2, count, column_count)
        return ((2 * draws[groups, np.arange(count)] + groups[:, None]) / 3).astype(np.float32)

    lengths = (
        apply_length_pattern(spec, np.full((len(spec.features), 1), BAG_LENGTH)) * has_bags
    ).ravel()
    batch = SampleBatch(
        labels=create_labels(spec, draw_columns(spec.label_count, 1)),
        sample_weights=np.ones(count, np.float32),
        dense=draw_columns(spec.dense_feature_count, 2),
        offsets=np.cumsum(np.append(0, lengths), dtype=np.int32),
        ids=np.zeros(lengths.sum(), np.int64),
        id_weights=draw_columns(len(spec.features), 3).T.ravel().repeat(lengths),
        sequence_values=create_sequence_values(
            spec, lengths.reshape(-1, count), draw_columns(spec.sequence_value_count, 5)
        ),
    )
    index = index_engine_vectors(spec, batch)
    widths = spec.columns.widths.repeat(np.diff(index.vector_starts))
    value_samples = index.sample_indices.repeat(widths)
    columns = draw_columns(len(value_samples) // has_bags.sum(), 4) - np.float32(0.5)
    vectors = np.empty(len(value_samples), np.float32)
    vectors[np.argsort(value_samples, kind="stable")] = columns[has_bags].ravel()
    return SyntheticInput(batch, vectors), groups[value_samples]


def sum_results(
    runner: DenseRunner, groups: NDArray[np.int64], has_empty_bags: bool
) -> SummedResults:
    """Run the micro-batch of `groups` and its complement."""
    layout = runner.layout
    loss_sum, sums = np.zeros(1, np.float32), np.zeros_like(runner.get_initial_values())
    vector_gradients, value_groups, generator_states = [], [], set()
    for sample_groups in (groups, 1 - groups):
        is_empty = has_empty_bags & (sample_groups == 1) & (np.arange(len(groups)) % 4 > 0)
        inputs, input_groups = create_grouped_input(runner.spec, sample_groups, ~is_empty)
        result = runner.train_micro_batch(*inputs, 0, 0)
        loss_sum += result.loss_sum
        for tensor, gradient in zip(layout.tensors, result.dense_gradients, strict=False):
            values = compute_gradient_values(gradient)
            tensor.get_stored_values(sums)[: len(values)] += values
        vector_gradients.append(result.vector_gradients.copy())
        value_groups.append(input_groups)
        generator_states.add(torch.get_rng_state().numpy().tobytes())
    arrays = [loss_sum, sums[: layout.buffer_row_start]]
    arrays += [
        tensor.get_stored_values(sums)
        for tensor in layout.tensors
        if layout.buffer_row_start <= tensor.row_start < layout.constant_row_start
    ]
    # Sorting removes the dependence on which micro-batch a sample was in.
    gradients, gradient_groups = np.concatenate(vector_gradients), np.concatenate(value_groups)
    arrays += [np.sort(gradients[gradient_groups == group]) for group in (0, 1)]
    return SummedResults(arrays, generator_states)


def exceeds_rounding_error(first: NDArray[np.float32], second: NDArray[np.float32]) -> bool:
    difference = np.abs(first - second).max(initial=0)
    return bool(difference > RELATIVE_TOLERANCE * np.abs(first).max(initial=0))


def bind_nonzero_values(runner: DenseRunner) -> None:
    """A gate or output layer that is initialized to zero would hide the layers before it."""
    values = runner.get_initial_values()
    for key, tensor in enumerate(runner.layout.tensors):
        stored = tensor.get_stored_values(values)
        if tensor.row_start < runner.layout.buffer_row_start and not stored.any():
            stored[:] = NONZERO_PARAMETER_SCALE * draw_values(len(stored), key)
    runner.bind_values(values)


def detect_sample_mixing(runner: DenseRunner) -> bool:
    """Return whether a step's result depends on which samples share a micro-batch.

    This binds `runner` to a temporary dense table.
    """
    job = runner.job
    sample_count = runner.spec.get_synthetic_sample_count(MAX_SAMPLE_COUNT)
    if sample_count == 1 or not (job.model.factory or job.model.loss):
        return False
    bind_nonzero_values(runner)
    halves = 2 * np.arange(sample_count) // sample_count
    with np.errstate(all="ignore"):
        for has_empty_bags in (False,) if runner.spec.length_pattern == "full" else (False, True):
            separate = sum_results(runner, np.zeros_like(halves), has_empty_bags)
            swapped = sum_results(runner, halves, has_empty_bags)
            # Dropout on `get_bags` draws other masks when the number of bags changes.
            if has_empty_bags and len(separate.generator_states) > 1:
                continue
            if any(map(exceeds_rounding_error, separate.arrays, swapped.arrays)):
                return True
    # A layer can be in a branch that these samples do not reach.
    return any(
        isinstance(layer, _BatchNorm) and layer.training for layer in runner.module.modules()
    )


def should_interleave_predictions(runner: DenseRunner) -> bool:
    """Return whether an output in evaluation mode depends on the other samples of its micro-batch.

    This binds `runner` to a temporary dense table, and runs no backward pass.
    """
    job = runner.job
    sample_count = runner.spec.get_synthetic_sample_count(MAX_SAMPLE_COUNT)
    if (
        sample_count == 1
        or not job.model.factory
        or job.training.micro_batch_order == "consecutive"
    ):
        return False
    halves = 2 * np.arange(sample_count) // sample_count
    bind_nonzero_values(runner)
    outputs = []
    for groups in (np.zeros_like(halves), halves):
        inputs, _ = create_grouped_input(runner.spec, groups, np.ones(sample_count, np.bool_))
        outputs.append(runner.predict_logits(*inputs)[halves == 0])
    return exceeds_rounding_error(*outputs)
