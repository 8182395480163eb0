"""The lengths and numbers of `[[data.sequences]]`, as `SampleBatch.sequence_values` holds them.

A row has, for each group in turn, its length and a [max_length, dense feature count] matrix. A null
is NaN, and the padding is 0. See journal/design/sequence-groups.md.
"""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.config.job import SequenceGroup
from shardembed.data.decoding import columns
from shardembed.data.decoding.columns import InvalidValueError
from shardembed.data.kernels.keys import apply_signed_log1p


def split_sequence_values(
    groups: Sequence[SequenceGroup], values: NDArray[np.float32]
) -> Iterator[tuple[NDArray[np.float32], NDArray[np.float32]]]:
    """Yield views of each group's numbers [samples, max_length, dense features] and lengths."""
    start = 0
    for group in groups:
        shape = (len(values), group.max_length, len(group.dense_features))
        yield values[:, start + 1 : start + group.value_count].reshape(shape), values[:, start]
        start += group.value_count


def count_non_null_lists(groups: Sequence[SequenceGroup], values: NDArray[np.float32]) -> list[int]:
    """Return, for each dense feature of `groups`, how many samples have a non-null number."""
    counts = []
    for numbers, lengths in split_sequence_values(groups, values):
        null_counts = np.isnan(numbers).sum(axis=1)
        counts += (null_counts < lengths[:, None]).sum(axis=0).tolist()
    return counts


def get_common_lengths(lengths: Mapping[str, NDArray[np.int64]]) -> NDArray[np.int64]:
    """Raise InvalidValueError for the first row in which the columns' `lengths` differ."""
    matrix = np.stack(list(lengths.values()))
    if len(mismatches := np.flatnonzero((matrix != matrix[0]).any(axis=0))):
        index = int(mismatches[0])
        counts = ", ".join(f"{name!r} has {each[index]}" for name, each in lengths.items())
        raise InvalidValueError(index, f"its columns need equal element counts, but {counts}")
    return matrix[0]


def copy_last_numbers(
    lists: pa.Array, lengths: NDArray[np.int64], target: NDArray[np.float32], applies_log1p: bool
) -> None:
    """Copy the last elements of each of `lists` to the beginning of its row of `target`."""
    if not columns.is_any_list(lists.type):
        lists = pa.LargeListArray.from_arrays(np.append(0, lengths.cumsum()), lists.drop_null())
    if not columns.is_native_number(lists.type.value_type):
        lists = columns.convert_elements(lists, columns.convert_numbers)
    elements, max_length = lists.flatten(), target.shape[1]
    kept_lengths = np.minimum(lengths, max_length)
    sources = np.repeat((lengths - kept_lengths).cumsum(), kept_lengths)
    sources += np.arange(len(sources))
    with np.errstate(over="ignore"):
        numbers = elements.to_numpy(zero_copy_only=False)[sources].astype(np.float32, copy=False)
    if len(invalid := np.flatnonzero(np.isinf(numbers))):
        value = columns.format_element(elements, sources[invalid[0]])
        index = int(kept_lengths.cumsum().searchsorted(invalid[0], "right"))
        raise InvalidValueError(index, f"{value} is not a finite float32 number")
    if applies_log1p:
        is_null = np.isnan(numbers)
        numbers[is_null] = 0
        apply_signed_log1p(numbers)
        numbers[is_null] = np.nan
    target[np.arange(max_length) < kept_lengths[:, None]] = numbers
