"""Finds the bags that repeat the previous one, as the user's do in the samples of one request.

A run is a bag and its repeats. It ends with its micro-batch. See journal/design/repeated-bags.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.unsigned_views import view_unsigned

# A feature is searched only if these first samples of a batch gain from their runs.
PROBED_SAMPLE_COUNT = 64
# Summing the gradients of a run costs as much as this many lookups.
RUN_COST = 2


@inline_kernel
def mark_feature_repeats(
    offsets: Any, ids: Any, first_bag: int, bag_count: int, micro_batch_size: int, is_repeat: Any
) -> int:
    """Set `is_repeat` for a range of bags. Return the lookups that this saves, less its cost."""
    saved_count = 0
    for micro_batch_start in range(first_bag, first_bag + bag_count, micro_batch_size):
        previous_length, was_repeat = 0, False
        micro_batch_stop = min(micro_batch_start + micro_batch_size, first_bag + bag_count)
        for bag in range(micro_batch_start, micro_batch_stop):
            start = np.int64(offsets[bag])
            length = offsets[bag + 1] - start
            is_equal = (length == previous_length) & (length > 0)
            if is_equal and ids[start] == ids[start - length]:
                difference = 0
                for index in range(start + 1, start + length):
                    difference |= ids[index] ^ ids[index - length]
                is_equal = difference == 0
                saved_count += is_equal * (length - RUN_COST * (not was_repeat))
            else:
                is_equal = False
            is_repeat[bag], was_repeat, previous_length = is_equal, is_equal, length
    return saved_count


@kernel
def mark_repeated_bags(
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    sample_count: int,
    micro_batch_size: int,
    is_per_id: NDArray[np.bool_],
    is_repeat: NDArray[np.bool_],
) -> NDArray[np.bool_]:
    """Return which features gain from their runs. `is_repeat` is defined for the bags of those."""
    has_runs = np.zeros(len(is_per_id), np.bool_)
    bags, output = (view_unsigned(offsets), view_unsigned(ids)), view_unsigned(is_repeat)
    for feature in range(len(is_per_id)):
        has_runs[feature] = not is_per_id[feature]
        for bag_count in (min(PROBED_SAMPLE_COUNT, sample_count), sample_count):
            if has_runs[feature]:
                bag_range = (feature * sample_count, bag_count, micro_batch_size)
                has_runs[feature] = mark_feature_repeats(*bags, *bag_range, output) > 0
    return has_runs
