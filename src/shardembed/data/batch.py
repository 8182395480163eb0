"""Decoded samples."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from shardembed.config.job import Job
from shardembed.data.kernels.bags import (
    Bags,
    append_bags,
    gather_bags,
    remove_negative_ids,
    slice_bags,
)
from shardembed.errors import InvalidInputError

MAX_IDS_PER_BATCH = 2**31 - 1
NO_KEY = -1

Allocator = Callable[[DTypeLike, int], NDArray]


class SampleBatch(NamedTuple):
    """Consecutive samples. All arrays are C-contiguous.

    The bag of feature `f` (an index into `job.features`) and sample `s` is
    `ids[offsets[f * sample_count + s] : offsets[f * sample_count + s + 1]]`. IDs are valid row
    indices: hashing, truncation and the removal of nulls have been applied. Those of a dynamic
    table are keys, until they are replaced by rows and `remove_missing_rows` is called.

    `sequence_masks` has the same layout, with one bag per sample for each of
    `job.masked_feature_indices`. That bag has 1 for each element of the sequence that is an ID, and
    0 for each other element. None means that every element is an ID.
    """

    labels: NDArray[np.float32]  # [sample_count, label_count]
    sample_weights: NDArray[np.float32]  # [sample_count]
    dense: NDArray[np.float32]  # [sample_count, dense_feature_count]
    offsets: NDArray[np.int32]  # [feature_count * sample_count + 1], beginning with 0
    ids: NDArray[np.int64]
    id_weights: NDArray[np.float32]  # As long as `ids`, or empty if no feature has weights.
    sequence_masks: Bags | None = None
    # Which values of `dense` were null, if any. Only the host that has decoded them knows it.
    dense_nulls: NDArray[np.bool_] | None = None
    # The hash of each sample's `data.request_column`, or NO_KEY. None if each sample is a request.
    request_keys: NDArray[np.int64] | None = None
    # [sample_count, data.sequence_value_count], or None without groups. See `sequence_groups`.
    sequence_values: NDArray[np.float32] | None = None
    # Per `job.defaulted_feature_names`, whether a default supplied it. Local, like `dense_nulls`.
    is_defaulted: NDArray[np.bool_] | None = None

    @property
    def sample_count(self) -> int:
        return len(self.labels)

    @property
    def bags(self) -> Bags:
        return self.offsets, self.ids, self.id_weights


def count_batch_bytes(batch: SampleBatch) -> int:
    arrays = (*batch, *(batch.sequence_masks or ()))
    return sum(array.nbytes for array in arrays if isinstance(array, np.ndarray))


def create_empty_bags(bag_count: int) -> Bags:
    return np.zeros(bag_count + 1, np.int32), np.empty(0, np.int64), np.empty(0, np.float32)


def create_empty_batch(job: Job, sample_count: int = 0) -> SampleBatch:
    """Return samples without IDs, whose labels, weights and dense features are 0."""
    sequence_count = len(job.masked_feature_indices)
    value_count = job.data.sequence_value_count
    return SampleBatch(
        np.zeros((sample_count, len(job.data.label_names)), np.float32),
        np.zeros(sample_count, np.float32),
        np.zeros((sample_count, len(job.data.dense_features)), np.float32),
        *create_empty_bags(len(job.features) * sample_count),
        create_empty_bags(sequence_count * sample_count) if sequence_count else None,
        sequence_values=np.zeros((sample_count, value_count), np.float32) if value_count else None,
    )


def find_placeholders(batch: SampleBatch) -> NDArray[np.bool_]:
    """Return which samples `create_placeholder` has made: they have the weight -0.0 and no ID."""
    is_placeholder = np.signbit(batch.sample_weights)
    if is_placeholder.any():
        for offsets, _, _ in filter(None, (batch.bags, batch.sequence_masks)):
            is_placeholder &= ~np.diff(offsets).reshape(-1, batch.sample_count).any(axis=0)
    return is_placeholder


def get_request_keys(batch: SampleBatch) -> NDArray[np.int64]:
    keys = batch.request_keys
    return np.full(batch.sample_count, NO_KEY) if keys is None else keys


def find_request_starts(batch: SampleBatch) -> NDArray[np.bool_]:
    keys = get_request_keys(batch)
    return (keys == NO_KEY) | (np.diff(keys, prepend=NO_KEY) != 0)


def allocate_array(dtype: DTypeLike, length: int) -> NDArray:
    """Return an uninitialized array from Arrow's memory pool, which reuses mapped pages."""
    return np.frombuffer(pa.allocate_buffer(length * np.dtype(dtype).itemsize), dtype)


def allocate_bags(
    bag_count: int, id_count: int, has_id_weights: bool, allocate: Allocator = allocate_array
) -> Bags:
    """Return the uninitialized `offsets`, `ids` and `id_weights` of a batch."""
    if id_count > MAX_IDS_PER_BATCH:
        raise InvalidInputError(
            f"A batch has {id_count} IDs, more than the limit of {MAX_IDS_PER_BATCH}. "
            "Reduce training.batch_size or data.shuffle_buffer_size, or set max_length."
        )
    return (
        allocate(np.int32, bag_count + 1),
        allocate(np.int64, id_count),
        allocate(np.float32, id_count if has_id_weights else 0),
    )


def trim_masks(masks: Bags) -> Bags | None:
    """Return the `sequence_masks` that a kernel has written to a result of `allocate_bags`."""
    offsets, values, weights = masks
    return (offsets, values[: offsets[-1]], weights) if len(offsets) > 1 else None


def slice_batch(batch: SampleBatch, start: int, stop: int) -> SampleBatch:
    """Return samples `start` to `stop`, clipped to the batch. Per-sample arrays are views."""
    start, stop, _ = slice(start, max(start, stop)).indices(batch.sample_count)
    return SampleBatch(
        batch.labels[start:stop],
        batch.sample_weights[start:stop],
        batch.dense[start:stop],
        *slice_bags(*batch.bags, batch.sample_count, start, stop),
        batch.sequence_masks and slice_bags(*batch.sequence_masks, batch.sample_count, start, stop),
        None if batch.dense_nulls is None else batch.dense_nulls[start:stop],
        None if batch.request_keys is None else batch.request_keys[start:stop],
        None if batch.sequence_values is None else batch.sequence_values[start:stop],
        None if batch.is_defaulted is None else batch.is_defaulted[start:stop],
    )


def permute_batch(
    batch: SampleBatch, order: NDArray[np.int64], allocate: Allocator = allocate_array
) -> SampleBatch:
    """Return a batch whose sample `i` is sample `order[i]` of the non-empty `batch`.

    Each sample becomes a request of its own: equal keys identify one only while they are adjacent.
    """

    def permute_bags(bags: Bags) -> Bags:
        offsets, ids, id_weights = bags
        permuted = allocate_bags(len(offsets) - 1, len(ids), len(id_weights) > 0, allocate)
        gather_bags(*bags, order, *permuted)
        return permuted

    return SampleBatch(
        batch.labels[order],
        batch.sample_weights[order],
        batch.dense[order],
        *permute_bags(batch.bags),
        batch.sequence_masks and permute_bags(batch.sequence_masks),
        None if batch.dense_nulls is None else batch.dense_nulls[order],
        None,
        None if batch.sequence_values is None else batch.sequence_values[order],
        None if batch.is_defaulted is None else batch.is_defaulted[order],
    )


def copy_bags(batch: SampleBatch) -> SampleBatch:
    """Return a batch whose bags and masks may be overwritten."""
    masks = batch.sequence_masks
    return batch._replace(
        offsets=batch.offsets.copy(),
        ids=batch.ids.copy(),
        id_weights=batch.id_weights.copy(),
        sequence_masks=masks and (masks[0], masks[1].copy(), masks[2]),
    )


def remove_missing_rows(job: Job, batch: SampleBatch) -> SampleBatch:
    """Make each negative row index null. This overwrites the arrays of `batch`."""
    mask_offsets, masks, _ = batch.sequence_masks or create_empty_bags(0)
    masked_features = np.array(job.masked_feature_indices if len(masks) else (), np.int64)
    arguments = (batch.sample_count, masked_features, mask_offsets, masks)
    id_count = remove_negative_ids(batch.offsets, batch.ids, batch.id_weights, *arguments)
    return batch._replace(ids=batch.ids[:id_count], id_weights=batch.id_weights[:id_count])


def concatenate_bags(parts: Sequence[Bags], sample_counts: Sequence[int]) -> Bags:
    """`sample_counts` has the positive number of samples of each of `parts`."""
    sized_parts = list(zip(parts, sample_counts, strict=True))
    part_id_counts = [np.diff(offsets[::count]) for (offsets, _, _), count in sized_parts]
    id_counts = np.array(part_id_counts, np.int64).sum(axis=0)
    cursors = np.cumsum(id_counts) - id_counts
    offsets, ids, id_weights = allocate_bags(
        len(id_counts) * sum(sample_counts),
        int(id_counts.sum()),
        any(len(weights) for _, _, weights in parts),
    )
    sample_start = 0
    for part, sample_count in sized_parts:
        append_bags(*part, sample_start, cursors, offsets, ids, id_weights)
        sample_start += sample_count
    offsets[-1] = len(ids)
    return offsets, ids, id_weights


def concatenate_flags(
    parts: Sequence[NDArray[np.bool_] | None], sample_counts: Sequence[int]
) -> NDArray[np.bool_] | None:
    """None is False for each sample and column."""
    if (width := next((part.shape[1] for part in parts if part is not None), None)) is None:
        return None
    sized_parts = zip(parts, sample_counts, strict=True)
    return np.concatenate(
        [np.zeros((n, width), np.bool_) if x is None else x for x, n in sized_parts]
    )


def concatenate_batches(batches: Sequence[SampleBatch]) -> SampleBatch:
    """Return the samples of one or more batches of the same job, in order."""
    parts = [batch for batch in batches if batch.sample_count]
    if len(parts) <= 1:
        return (parts or batches)[0]
    sample_counts = [part.sample_count for part in parts]
    masks = [part.sequence_masks for part in parts if part.sequence_masks]
    sequence_values = [x.sequence_values for x in parts if x.sequence_values is not None]
    request_keys = None
    if any(part.request_keys is not None for part in parts):
        request_keys = np.concatenate(list(map(get_request_keys, parts)))
    return SampleBatch(
        np.concatenate([part.labels for part in parts]),
        np.concatenate([part.sample_weights for part in parts]),
        np.concatenate([part.dense for part in parts]),
        *concatenate_bags([part.bags for part in parts], sample_counts),
        concatenate_bags(masks, sample_counts) if masks else None,
        concatenate_flags([part.dense_nulls for part in parts], sample_counts),
        request_keys,
        np.concatenate(sequence_values) if sequence_values else None,
        concatenate_flags([part.is_defaulted for part in parts], sample_counts),
    )


def rebatch_samples(batches: Iterable[SampleBatch], batch_size: int) -> Iterator[SampleBatch]:
    """Yield the same samples in batches of `batch_size`. Only the last one may be smaller."""
    parts: list[SampleBatch] = []
    missing_count = batch_size

    def take_parts() -> SampleBatch:
        batch = concatenate_batches(parts)
        parts.clear()
        return batch

    for batch in batches:
        start = 0
        while start < batch.sample_count:
            count = min(missing_count, batch.sample_count - start)
            is_whole = count == batch.sample_count
            parts.append(batch if is_whole else slice_batch(batch, start, start + count))
            start, missing_count = start + count, missing_count - count
            if not missing_count:
                yield take_parts()
                missing_count = batch_size
    if parts:
        yield take_parts()
