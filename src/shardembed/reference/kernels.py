"""Kernels of the single-process reference: a row index and exact gradient sums."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.codec import FLOAT32_HEADER, prefetch_range
from shardembed.numerics.expansions import (
    add_to_expansion,
    allocate_terms,
    is_exact_sum,
    round_expansion,
)
from shardembed.numerics.pooling import PREFETCH_DISTANCE, load_widened
from shardembed.numerics.rows import mix_bits

EMPTY = -1


@inline_kernel
def get_bucket(row_id: int, bucket_count: int) -> np.int64:
    return np.int64(mix_bits(np.uint64(row_id)) >> np.uint64(1)) & (bucket_count - 1)


@kernel
def assign_slots(
    buckets: NDArray[np.int64],
    slot_row_ids: NDArray[np.int64],
    slot_count: int,
    row_ids: NDArray[np.int64],
    slots: NDArray[np.int64],
) -> int:
    """Write the slot of each of `row_ids` to `slots`, and return the new `slot_count`.

    `buckets` is an open-addressing hash table of (row ID, slot) whose length is a power of two.
    A new row gets the next slot. `buckets` and `slot_row_ids` must have room for all new rows.
    """
    for index in range(len(row_ids)):
        upcoming = row_ids[min(index + PREFETCH_DISTANCE, len(row_ids) - 1)]
        simd.prefetch(simd.get_address(buckets) + 16 * get_bucket(upcoming, len(buckets)))
        row_id = row_ids[index]
        bucket = get_bucket(row_id, len(buckets))
        while buckets[bucket, 0] != row_id and buckets[bucket, 0] != EMPTY:
            bucket = (bucket + 1) & (len(buckets) - 1)
        if buckets[bucket, 0] == EMPTY:
            buckets[bucket, 0], buckets[bucket, 1] = row_id, slot_count
            slot_row_ids[slot_count] = row_id
            slot_count += 1
        slots[index] = buckets[bucket, 1]
    return slot_count


@inline_kernel
def replace_inexact_sums(
    slots: NDArray[np.int64],
    gradient_addresses: NDArray[np.int64],
    sum_indices: NDArray[np.int32],
    sums: NDArray[np.float64],
    is_exact: NDArray[np.bool_],
) -> None:
    """Compute each row of `sums` that is not `is_exact` again, as an expansion."""
    # The lookups of each such sum form a linked list.
    last_lookups, previous_lookups = np.full(len(is_exact), EMPTY), np.empty_like(slots)
    for lookup in range(len(slots)):
        index = sum_indices[slots[lookup]]
        if not is_exact[index]:
            previous_lookups[lookup], last_lookups[index] = last_lookups[index], lookup
    width, header = sums.shape[1], int(np.int64(FLOAT32_HEADER))
    terms = allocate_terms(width)
    for index in range(len(is_exact)):
        lookup, term_count = last_lookups[index], int(np.int64(0))
        while lookup != EMPTY:
            address, lookup = gradient_addresses[lookup], previous_lookups[lookup]
            term_count = add_to_expansion(terms, term_count, address, header, width)
        if term_count:
            round_expansion(terms, term_count, simd.get_address(sums[index]), width)


@kernel
def sum_gradients_by_slot(
    slots: NDArray[np.int64],
    gradient_addresses: NDArray[np.int64],
    sum_indices: NDArray[np.int32],
    sums: NDArray[np.float64],
) -> NDArray[np.int64]:
    """Return the distinct `slots`, and write the sum of the gradients of each to a row of `sums`.

    `sum_indices` has one entry per slot, which is EMPTY before and after the call.
    """
    distinct_slots = np.empty(len(slots), np.int64)
    count, width, is_exact = 0, sums.shape[1], np.ones(len(sums), np.bool_)
    for lookup in range(len(slots)):
        upcoming = min(lookup + PREFETCH_DISTANCE, len(slots) - 1)
        prefetch_range(gradient_addresses[upcoming], 4 * width)
        simd.prefetch(simd.get_address(sum_indices) + 4 * slots[upcoming])
        slot = slots[lookup]
        is_first = sum_indices[slot] == EMPTY
        if is_first:
            sum_indices[slot], distinct_slots[count] = count, slot
            count += 1
        output = simd.get_address(sums) + 8 * width * sum_indices[slot]
        for column in range(0, width, LANE_COUNT):
            total = load_widened(gradient_addresses[lookup], column, width)
            if not is_first:
                previous = simd.load_prefix(output + 8 * column, np.float64, width - column)
                values, total = total, previous + total
                if not is_exact_sum(previous, values, total):
                    is_exact[sum_indices[slot]] = False
            simd.store_prefix(output + 8 * column, total, width - column)
    if not is_exact.all():
        replace_inexact_sums(slots, gradient_addresses, sum_indices, sums, is_exact[:count])
    for index in range(count):
        sum_indices[distinct_slots[index]] = EMPTY
    return distinct_slots[:count]
