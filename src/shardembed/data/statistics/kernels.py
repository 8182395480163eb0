"""Counts that do not depend on how the samples are divided among calls."""

import numpy as np
from numpy.typing import NDArray

from shardembed.data.kernels.keys import mix_key
from shardembed.data.statistics.sketches import HASH_BIT_COUNT, MANTISSA_BIT_COUNT
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel

SUMS_PER_LABEL = 5
EXPONENT_COUNT = 256
MAX_FLOAT32 = float(np.finfo(np.float32).max)
# A sum of significands at the index `e` has the unit `2 ** (e - EXPONENT_BIAS)`.
EXPONENT_BIAS = 150
REGISTER_BIT_COUNT = 16
BLOCK_KEY_COUNT = 1024


@inline_kernel
def add_exactly(value: float, significand_sums: NDArray[np.int64]) -> None:
    """Round the non-negative `value` to float32, and add it to the sum for its exponent."""
    bits = np.float32(min(abs(value), MAX_FLOAT32)).view(np.int32)
    exponent = int(bits) >> 23
    significand_sums[max(exponent, 1)] += bits & 0x7FFFFF | min(exponent, 1) << 23


@kernel
def sum_labels(
    labels: NDArray[np.float32], weights: NDArray[np.float32], sums: NDArray[np.int64]
) -> None:
    """Add to `sums`, [label_count, SUMS_PER_LABEL, EXPONENT_COUNT], for `LabelStatistics.sums`."""
    for label in range(labels.shape[1]):
        for sample in range(len(labels)):
            weight = np.float64(weights[sample])
            product = weight * max(np.float64(labels[sample, label]), np.float64(0))
            add_exactly(weight, sums[label, 0])
            add_exactly(product, sums[label, 1])
            add_exactly(weight * weight, sums[label, 2])
            add_exactly(weight * product, sums[label, 3])
            add_exactly(product * product, sums[label, 4])


@kernel
def count_bags(
    offsets: NDArray[np.int32], start: int, stop: int, counts: NDArray[np.int64]
) -> None:
    """Write each feature's number of non-empty bags and of IDs to its row of `counts`."""
    sample_count = (len(offsets) - 1) // len(counts)
    for feature in range(len(counts)):
        bounds = offsets[feature * sample_count + start : feature * sample_count + stop + 1]
        bag_count = np.int32(0)
        for sample in range(len(bounds) - 1):
            bag_count = np.int32(bag_count + (bounds[sample + 1] != bounds[sample]))
        counts[feature, 0], counts[feature, 1] = bag_count, bounds[-1] - bounds[0]


@inline_kernel
def compute_updates(
    keys: NDArray[np.int64], register_count: int, updates: NDArray[np.uint32]
) -> None:
    """Write the update of each key. This loop accesses no register, so that it vectorizes."""
    for index in range(len(keys)):
        key_hash = mix_key(keys[index])
        bits = np.float64(np.int64(key_hash >> np.uint64(64 - HASH_BIT_COUNT)) | 1).view(np.int64)
        value = (bits >> 52 - MANTISSA_BIT_COUNT) - (1023 << MANTISSA_BIT_COUNT)
        updates[index] = (np.int64(key_hash) & register_count - 1) << REGISTER_BIT_COUNT | value


@inline_kernel
def lowers_sketch(updates: NDArray[np.uint32], sketch: NDArray[np.uint16], address: int) -> bool:
    """Also prefetch as many keys from `address` on."""
    differences = 0
    for index in range(len(updates)):
        simd.prefetch(address + 8 * index)
        register = sketch[updates[index] >> np.uint32(REGISTER_BIT_COUNT)]
        differences |= int(np.int64(np.uint16(updates[index])) - np.int64(register))
    return differences < 0


@kernel
def sketch_bags(
    offsets: NDArray[np.int32],
    keys: NDArray[np.int64],
    start: int,
    stop: int,
    sketches: NDArray[np.uint16],
    half: int,
) -> NDArray[np.int64]:
    """Return the registers of `sketches[half]` that samples `start` to `stop` would lower.

    An update is `flat_index << REGISTER_BIT_COUNT | value`. Another thread may lower `sketches`.
    """
    _, feature_count, register_count = sketches.shape
    sample_count = (len(offsets) - 1) // feature_count
    updates = np.empty(min(feature_count * register_count, len(keys)), np.int64)
    previous, current = np.empty(register_count, np.uint16), np.empty(register_count, np.uint16)
    block, update_count = np.empty(BLOCK_KEY_COUNT, np.uint32), 0
    for feature in range(feature_count):
        sketch, first_bag = sketches[half, feature], feature * sample_count
        for register in range(register_count):
            previous[register] = sketch[register]
        for register in range(register_count):
            current[register] = previous[register]
        feature_keys = keys[offsets[first_bag + start] : offsets[first_bag + stop]]
        for block_start in range(0, len(feature_keys), BLOCK_KEY_COUNT):
            block_keys = feature_keys[block_start : block_start + BLOCK_KEY_COUNT]
            compute_updates(block_keys, register_count, block)
            next_address = simd.get_address(block_keys) + block_keys.nbytes
            if lowers_sketch(block[: len(block_keys)], current, next_address):
                for update in block[: len(block_keys)]:
                    target = update >> np.uint32(REGISTER_BIT_COUNT)
                    current[target] = min(current[target], np.uint16(update))
        for register in range(register_count):
            if current[register] < previous[register]:
                index = (half * feature_count + feature) * register_count + register
                updates[update_count] = index << REGISTER_BIT_COUNT | np.int64(current[register])
                update_count += 1
    return updates[:update_count].copy()
