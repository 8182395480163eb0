"""Where the model input of each micro-batch lies, and its parts of the requester's lists.

An input slice is the part of a model input vector that lies in one column block.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import MAX_POOLED_BAG_LENGTH
from shardembed.exchange.request_lists import Lookups
from shardembed.exchange.routing_kernels import Routes
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.gradients import FeatureArrays

# The columns of `InputLayout.starts`. A run's addends are the gradients of its vectors.
FLOATS, INPUT_SLICES, SOURCES, RUNS, ADDENDS, VECTORS = range(6)


class InputLayout(NamedTuple):
    """Each array has one row per micro-batch."""

    micro_batch_size: int
    vector_buffer: int  # An arena offset. The gradient of each vector replaces the vector.
    rounds: NDArray[np.int64]
    workers: NDArray[np.int64]
    # With a last row of totals. FLOATS are aligned, and one unused input slice ends each range.
    starts: NDArray[np.int64]
    # [micro-batch, feature], from the micro-batch's first float. A last column has their count.
    float_starts: NDArray[np.int64]
    # The later fields are 0 unless gradients are factored. A micro-batch's floats then begin with
    # its samples' factors, and only the vectors of several IDs follow.
    group_count: int
    factor_bytes: int  # Per sample.
    # [micro-batch, feature], from the micro-batch's first MODEL_VECTOR. They are in group order.
    vector_starts: NDArray[np.int64]


@inline_kernel
def count_bags(offsets: Any, start: int, stop: int, min_length: int) -> np.int32:
    count = np.int32(0)
    for bag in range(start, stop):
        count = np.int32(count + (np.int32(offsets[bag + 1] - offsets[bag]) >= min_length))
    return count


@inline_kernel
def count_runs(offsets: Any, is_repeat: Any, start: int, stop: int) -> tuple[int, int, int]:
    """Return the numbers of runs with repeats, of those repeats, and of their lookups."""
    run_count = repeat_count = lookup_count = 0
    for bag in range(start + 1, stop):
        run_count += is_repeat[bag] > is_repeat[bag - 1]
        repeat_count += is_repeat[bag]
        lookup_count += is_repeat[bag] * (offsets[bag + 1] - offsets[bag])
    return run_count, repeat_count, lookup_count


@kernel
def lay_out_inputs(
    routes: Routes, features: FeatureArrays, lookups: Lookups, layout: InputLayout
) -> int:
    """Fill in the zeroed starts of `layout`. Return the most lookups that a table deduplicates."""
    offsets, is_repeat = view_unsigned(lookups.offsets), view_unsigned(lookups.is_repeat)
    sample_count, size, counts = lookups.sample_count, layout.micro_batch_size, layout.starts[1:]
    float_starts, largest_lookup_count = layout.float_starts, 0
    float_starts[:, 0] = size * layout.factor_bytes >> 2
    for table_index in range(len(routes.tables)):
        table = routes.tables[table_index]
        block_count, has_gradient = table.column_block_count, lookups.is_training > table.is_frozen
        is_deduplicated = not table.is_pooled or table.replica >= 0
        for feature in range(table.feature_start, table.feature_stop):
            is_per_id, has_runs = features.is_per_id[feature], lookups.has_runs[feature]
            is_deduplicated |= is_per_id
            for micro_batch in range(len(counts)):
                start = feature * sample_count + micro_batch * size
                stop = min(start + size, (feature + 1) * sample_count)
                lookup_count = np.int64(offsets[stop] - offsets[start])
                for bag in range(start, stop if lookup_count > MAX_POOLED_BAG_LENGTH else start):
                    is_deduplicated |= offsets[bag + 1] - offsets[bag] > MAX_POOLED_BAG_LENGTH
                vector_count = lookup_count if is_per_id else count_bags(offsets, start, stop, 1)
                layout.vector_starts[micro_batch, feature] = vector_count * (layout.group_count > 0)
                if layout.group_count and block_count == 1:
                    has_long_bags = lookup_count > vector_count
                    vector_count = count_bags(offsets, start, stop, 2) if has_long_bags else 0
                if has_runs:
                    run_count, repeat_count, skipped = count_runs(offsets, is_repeat, start, stop)
                    lookup_count -= skipped
                    if has_gradient:
                        counts[micro_batch, RUNS] += run_count * block_count
                        counts[micro_batch, ADDENDS] += (run_count + repeat_count) * block_count
                float_start = float_starts[micro_batch, feature]
                float_starts[micro_batch, feature + 1] = float_start + vector_count * table.width
                counts[micro_batch, INPUT_SLICES] += vector_count * block_count
                counts[micro_batch, SOURCES] += lookup_count * block_count
        if is_deduplicated:
            first, last = table.feature_start * sample_count, table.feature_stop * sample_count
            largest_lookup_count = max(largest_lookup_count, offsets[last] - offsets[first])
    for micro_batch in range(len(counts)):
        counts[micro_batch, FLOATS] = (float_starts[micro_batch, -1] + LANE_COUNT - 1) & -LANE_COUNT
        counts[micro_batch, INPUT_SLICES] += 1
        for group in range(layout.group_count):
            for feature in range(group, len(features.widths), layout.group_count):
                vector_count = layout.vector_starts[micro_batch, feature]
                layout.vector_starts[micro_batch, feature] = counts[micro_batch, VECTORS]
                counts[micro_batch, VECTORS] += vector_count
        for column in range(counts.shape[1]):
            counts[micro_batch, column] += layout.starts[micro_batch, column]
    return largest_lookup_count
