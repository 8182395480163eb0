"""Divides a micro-batch into the groups of a subgraph. They depend only on its samples."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel, load_kernel
from shardembed.models.programs.records import MIN_TOKEN_COUNT, Subgraph

Indices = NDArray[np.int64]
# The calls and the packing of the weights cost a group as much as this many tokens.

GROUP_COST = 32
# A sequence is compared with this many distinct ones before it.
MAX_COMPARISON_COUNT = 64


@inline_kernel
def are_equal(first: NDArray[np.generic], second: NDArray[np.generic]) -> bool:
    difference_count = 0
    for index in range(len(first)):
        difference_count += first[index] != second[index]
    return difference_count == 0


@kernel
def find_equal_samples(
    offsets: NDArray[np.int32],
    ids: Indices,
    id_weights: NDArray[np.float32],
    features: Indices,
    lengths: Indices,
) -> Indices:
    """Return, for each sample, the first one with its length and its bags of `features`."""
    sources, distinct, distinct_count = np.arange(len(lengths)), np.empty_like(lengths), 0
    for sample in range(len(lengths)):
        for other in distinct[max(0, distinct_count - MAX_COMPARISON_COUNT) : distinct_count]:
            is_equal = lengths[sample] == lengths[other]
            for index in range(len(features) * is_equal):
                bounds = offsets[features[index] * len(lengths) :]
                first, second = (
                    slice(bounds[sample], bounds[sample + 1]),
                    slice(bounds[other], bounds[other + 1]),
                )
                is_equal = is_equal and len(ids[first]) == len(ids[second])
                is_equal = is_equal and are_equal(ids[first], ids[second])
                is_equal = is_equal and are_equal(id_weights[first], id_weights[second])
            if is_equal:
                sources[sample] = other
                break
        if sources[sample] == sample:
            distinct[distinct_count] = sample
            distinct_count += 1
    return sources


@kernel
def separate_samples(rows: NDArray[np.uint8], sources: Indices) -> None:
    """Make each sample its own source whose `rows[:, sample]` differ from those of its source."""
    for sample, source in enumerate(sources):
        for index in range(len(rows) * (source != sample)):
            if not are_equal(rows[index, sample], rows[index, source]):
                sources[sample] = sample
                break


@kernel
def find_group_stops(lengths: Indices, max_token_count: int, group_cost: int) -> Indices:
    """Return where the group ends that begins at each index. `lengths` are in descending order."""
    costs, stops = np.zeros(len(lengths) + 1, np.int64), np.empty_like(lengths)
    for start in range(len(lengths) - 1, -1, -1):
        costs[start] = 2**62
        for count in range(
            1, min(len(lengths) - start, max(1, max_token_count // lengths[start])) + 1
        ):
            # The square of the token count makes groups of one length equally large.
            token_count = count * lengths[start]
            cost = ((group_cost + token_count) << 16) + token_count**2 // max_token_count
            if cost + costs[start + count] < costs[start]:
                costs[start], stops[start] = cost + costs[start + count], start + count
    return stops


@kernel
def sum_repetitions(rows: NDArray[np.floating], sources: Indices) -> NDArray[np.floating]:
    """Return `rows`, with each `rows[:, sample]` added to that of its source."""
    sums = rows.copy()
    for index in range(len(rows)):
        for sample, source in enumerate(sources):
            for column in range(rows.shape[2] * (source != sample)):
                sums[index, source, column] += rows[index, sample, column]
    return sums


def form_groups(
    samples: Indices, lengths: Indices, subgraph: Subgraph
) -> tuple[Indices, list[tuple[int, int]]]:
    """Return `samples` in the order of the groups, and each group's sample count and length."""
    lengths = np.maximum(lengths[samples], MIN_TOKEN_COUNT)
    lengths = np.minimum(lengths + -lengths % subgraph.length_step, subgraph.max_length)
    order = np.argsort(-lengths, kind="stable")
    stops = find_group_stops(lengths[order], subgraph.max_token_count, GROUP_COST).tolist()
    sizes, start = [], 0
    while start < len(samples):
        sizes.append((stops[start] - start, int(lengths[order[start]])))
        start = stops[start]
    return samples[order], sizes


def load_grouping_kernels() -> None:
    indices, weights = np.empty(0, np.int64), np.empty(0, np.float32)
    load_kernel(find_equal_samples, np.empty(0, np.int32), indices, weights, indices, indices)
    load_kernel(separate_samples, np.empty((0, 0, 0), np.uint8), indices)
    load_kernel(sum_repetitions, np.empty((0, 0, 0), np.float32), indices)
    load_kernel(find_group_stops, indices, 0, 0)
