"""Small array algorithms that the index kernels share."""

from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import Lowering, intrinsic
from shardembed.jit.unsigned_views import view_unsigned

MAX_DIGIT_BITS = 11


@intrinsic
def select_value(typing_context: Any, condition: Any, if_true: Any, if_false: Any) -> Lowering:
    """Choose between two integers without a branch."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        result = builder.select(*arguments)
        result.set_metadata("unpredictable", builder.module.add_metadata([]))
        return result

    return types.int64(types.boolean, types.int64, types.int64), generate


@inline_kernel
def find_interval(values: NDArray[np.int64], start: int, stop: int, value: int) -> int:
    """Return the last index in `[start, stop)` of sorted `values` not above `value`, or `start`."""
    count = stop - start
    while count > 1:
        half = count >> 1
        start = select_value(values[start + half] <= value, start + half, start)
        count -= half
    return start


@inline_kernel
def convert_counts_to_starts(counts: NDArray[Any]) -> int:
    """Replace `counts` by its exclusive prefix sums, and return the total."""
    total = 0
    for index in range(len(counts)):
        count = counts[index]
        counts[index] = total
        total += count
    return total


@inline_kernel
def increment_count(counts: Any, index: int) -> int:
    count = counts[index]
    counts[index] = count + 1
    return count


@inline_kernel
def count_digits(
    source: NDArray[np.int64],
    shift: int,
    mask: int,
    count_array: NDArray[np.uint32],
    target: NDArray[np.int64],
    is_scattering: bool,
) -> None:
    """Count each value's digit. If `is_scattering`, write the value at its digit's old count.

    Four values are loaded before any is stored, so that no load waits for the address of a store.
    """
    values, counts, output = (
        view_unsigned(source),
        view_unsigned(count_array),
        view_unsigned(target),
    )
    for index in range(0, len(source) - 3, 4):
        group = values[index], values[index + 1], values[index + 2], values[index + 3]
        first = increment_count(counts, group[0] >> shift & mask)
        second = increment_count(counts, group[1] >> shift & mask)
        third = increment_count(counts, group[2] >> shift & mask)
        fourth = increment_count(counts, group[3] >> shift & mask)
        if is_scattering:
            output[first], output[second], output[third], output[fourth] = group
    for index in range(len(source) & -4, len(source)):
        position = increment_count(counts, values[index] >> shift & mask)
        if is_scattering:
            output[position] = values[index]


@kernel
def sort_by_bits(
    values: NDArray[np.int64], shift: int, limit: int, scratch: NDArray[np.int64]
) -> None:
    """Sort `values` by `value >> shift`, which is below `limit`, with a stable radix sort."""
    bit_count, max_digit_bits = 1, 4
    while (limit - 1) >> bit_count:
        bit_count += 1
    while max_digit_bits < MAX_DIGIT_BITS and len(values) >> max_digit_bits:
        max_digit_bits += 1
    pass_count = -(-bit_count // max_digit_bits)
    digit_bits = -(-bit_count // pass_count)
    counts, mask = np.empty(1 << digit_bits, np.uint32), (1 << digit_bits) - 1
    source, target = values, scratch[: len(values)]
    for _ in range(pass_count):
        counts.fill(0)
        count_digits(source, shift, mask, counts, target, False)
        convert_counts_to_starts(counts)
        count_digits(source, shift, mask, counts, target, True)
        source, target, shift = target, source, shift + digit_bits
    for index in range(len(values) if pass_count & 1 else 0):
        values[index] = source[index]


@inline_kernel
def get_hash_mask(key_count: int) -> int:
    """Return one less than the size of a hash table that `key_count` keys fill at most half."""
    size = 16
    while size < 2 * key_count:
        size *= 2
    return size - 1


@inline_kernel
def find_hash_slot(slots: NDArray[np.int64], mask: int, key: int, first_value: int) -> int:
    """Return the index in `slots` of the (key, value) pair with `key`, or of a free pair.

    Values only increase, and a pair with a value below `first_value` is free, so one table serves
    many sets of keys without being cleared.
    """
    slot = (key * 0x1E3779B97F4A7C15 >> 32) & mask
    while select_value(slots[2 * slot + 1] >= first_value, slots[2 * slot] ^ key, 0):
        slot = (slot + 1) & mask
    return 2 * slot


@inline_kernel
def find_or_insert(slots: Any, mask: int, key: int, first_value: int, new_value: int) -> int:
    """Return the value of `key`, which becomes `new_value` if it has none from `first_value` on."""
    slot = find_hash_slot(slots, mask, key, first_value)
    value = select_value(slots[slot + 1] < first_value, new_value, slots[slot + 1])
    slots[slot], slots[slot + 1] = key, value
    return value
