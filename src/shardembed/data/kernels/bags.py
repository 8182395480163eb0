"""Selection and concatenation of bags in the feature-major layout of `SampleBatch`."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.codec import prefetch_range

Bags = tuple[NDArray[np.int32], NDArray[np.int64], NDArray[np.float32]]


@inline_kernel
def copy_values(source: NDArray, destination: NDArray) -> None:
    """Copy `source` to the beginning of `destination`, without Numba's overlap and shape checks."""
    for index in range(len(source)):
        destination[index] = source[index]


@kernel
def slice_bags(
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    id_weights: NDArray[np.float32],
    sample_count: int,
    start: int,
    stop: int,
) -> Bags:
    """Return the bags of samples `start` to `stop`."""
    feature_count = (len(offsets) - 1) // sample_count if sample_count else 0
    count = stop - start
    id_count = 0
    for feature in range(feature_count):
        base = feature * sample_count
        prefetch_range(simd.get_address(offsets) + 4 * (base + start), 4 * count)
        simd.prefetch(simd.get_address(ids) + 8 * offsets[base + start])
        id_count += offsets[base + stop] - offsets[base + start]
    new_offsets = np.empty(feature_count * count + 1, np.int32)
    new_ids = np.empty(id_count, np.int64)
    new_weights = np.empty(id_count if len(id_weights) else 0, np.float32)
    cursor = 0
    for feature in range(feature_count):
        source = offsets[feature * sample_count + start :]
        destination = new_offsets[feature * count :]
        first, last = source[0], source[count]
        shift = np.int32(cursor - first)
        for sample in range(count):
            destination[sample] = source[sample] + shift
        copy_values(ids[first:last], new_ids[cursor:])
        if len(id_weights):
            copy_values(id_weights[first:last], new_weights[cursor:])
        cursor += last - first
    new_offsets[-1] = cursor
    return new_offsets, new_ids, new_weights


@kernel
def gather_bags(
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    id_weights: NDArray[np.float32],
    order: NDArray[np.int64],
    new_offsets: NDArray[np.int32],
    new_ids: NDArray[np.int64],
    new_weights: NDArray[np.float32],
) -> None:
    """Write the bags of sample `order[i]` as sample `i`. `order` is a permutation."""
    sample_count = len(order)
    cursor = 0
    for base in range(0, len(offsets) - 1, sample_count):
        for sample in range(sample_count):
            new_offsets[base + sample] = cursor
            bag = np.uint64(base + order[sample])
            first, length = offsets[bag], offsets[bag + np.uint64(1)] - offsets[bag]
            # A branch between 0 and 1 IDs would be mispredicted, so one ID is always copied. After
            # an empty bag, the next one overwrites it.
            if max(first, cursor) < len(ids):
                new_ids[np.uint64(cursor)] = ids[np.uint64(first)]
            for index in range(1, length):
                new_ids[np.uint64(cursor + index)] = ids[np.uint64(first + index)]
            for index in range(length if len(id_weights) else 0):
                new_weights[cursor + index] = id_weights[first + index]
            cursor += length
    new_offsets[-1] = cursor


@kernel
def append_bags(
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    id_weights: NDArray[np.float32],
    sample_start: int,
    cursors: NDArray[np.int64],
    new_offsets: NDArray[np.int32],
    new_ids: NDArray[np.int64],
    new_weights: NDArray[np.float32],
) -> None:
    """Write all bags from `sample_start` on, with the IDs of feature `f` at `cursors[f]`."""
    count = (len(offsets) - 1) // len(cursors)
    total_count = (len(new_offsets) - 1) // len(cursors)
    for feature in range(len(cursors)):
        source = offsets[feature * count :]
        destination = new_offsets[feature * total_count + sample_start :]
        first, last, cursor = source[0], source[count], cursors[feature]
        shift = np.int32(cursor - first)
        for sample in range(count):
            destination[sample] = source[sample] + shift
        copy_values(ids[first:last], new_ids[cursor:])
        if len(id_weights):
            copy_values(id_weights[first:last], new_weights[cursor:])
        cursors[feature] += last - first


@kernel
def remove_negative_ids(
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    id_weights: NDArray[np.float32],
    sample_count: int,
    masked_features: NDArray[np.int64],
    mask_offsets: NDArray[np.int32],
    masks: NDArray[np.int64],
) -> int:
    """Compact the bags in place, clear the masks of removed IDs, and return the new ID count."""
    for sequence, feature in enumerate(masked_features):
        index, first_bag = offsets[feature * sample_count], sequence * sample_count
        for element in range(mask_offsets[first_bag], mask_offsets[first_bag + sample_count]):
            if masks[element]:
                masks[element] = ids[index] >= 0
                index += 1
    removed_count, start = 0, np.int32(0)
    for first_bag in range(0, len(offsets) - 1, max(sample_count, 1)):
        stops = offsets[first_bag + 1 : first_bag + 1 + sample_count]
        stop, sign_bits = stops[-1], 0
        feature_ids, feature_weights = ids[start:stop], id_weights[start:stop]
        for index in range(len(feature_ids)):
            sign_bits |= feature_ids[index]
        if sign_bits < 0:
            # The kept IDs before each index, which turn a bag's old end into its new one.
            cursors, cursor = np.empty(stop - start + 1, np.int32), start - removed_count
            for index in range(len(feature_ids)):
                cursors[index], row = cursor, feature_ids[index]
                ids[np.uint64(cursor)] = row
                if len(id_weights):
                    id_weights[cursor] = feature_weights[index]
                cursor += row >= 0
            cursors[-1], removed_count = cursor, stop - cursor
            for sample in range(len(stops)):
                stops[sample] = cursors[np.uint64(stops[sample] - start)]
        elif removed_count:
            copy_values(feature_ids, ids[start - removed_count :])
            copy_values(feature_weights, id_weights[start - removed_count :])
            for sample in range(len(stops)):
                stops[sample] -= np.int32(removed_count)
        start = stop
    return len(ids) - removed_count
