"""Keeps the placeholders of skipped rows from the user's code.

See journal/design/invalid-rows.md.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch, find_placeholders, find_request_starts


def count_empty_micro_batches(batch: SampleBatch, micro_batch_size: int) -> int:
    """Count those that have only placeholders. The mean of the buffers' changes omits them."""
    if not (is_placeholder := find_placeholders(batch)).any():
        return 0
    starts = np.arange(0, batch.sample_count, micro_batch_size)
    return int(np.logical_and.reduceat(is_placeholder, starts).sum())


def remove_samples(batch: SampleBatch, is_removed: NDArray[np.bool_]) -> SampleBatch:
    """The removed samples have no IDs, so the vectors of `batch` are also those of the result."""
    is_kept = ~is_removed
    masks, sequence_values = batch.sequence_masks, batch.sequence_values

    def select_offsets(offsets: NDArray[np.int32]) -> NDArray[np.int32]:
        return np.append(offsets[:-1].reshape(-1, batch.sample_count)[:, is_kept], offsets[-1:])

    if (keys := batch.request_keys) is not None:  # Two requests with one key may become adjacent.
        keys = find_request_starts(batch).cumsum()[is_kept]
    return batch._replace(
        labels=batch.labels[is_kept],
        sample_weights=batch.sample_weights[is_kept],
        dense=batch.dense[is_kept],
        request_keys=keys,
        sequence_values=None if sequence_values is None else sequence_values[is_kept],
        offsets=select_offsets(batch.offsets),
        sequence_masks=masks and (select_offsets(masks[0]), *masks[1:]),
    )


def predict_without_placeholders(
    batch: SampleBatch, predict: Callable[[SampleBatch], NDArray[np.float32]]
) -> NDArray[np.float32]:
    """Return the outputs of `predict`, and zeros for the placeholders."""
    if not (is_placeholder := find_placeholders(batch)).any():
        return predict(batch)
    valid_outputs = predict(remove_samples(batch, is_placeholder))
    outputs = np.zeros((batch.sample_count, valid_outputs.shape[1]), np.float32)
    outputs[~is_placeholder] = valid_outputs
    return outputs
