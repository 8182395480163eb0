"""Conversion of all ID columns of an Arrow record batch in one call.

The kernels read the `ArrowArray` structs of the Arrow C data interface, so that no Python code
runs per column: https://arrow.apache.org/docs/format/CDataInterface.html
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import MAX_BAG_LENGTH
from shardembed.data.kernels.id_strings import INTEGER, TEXT, is_normalized, parse_id
from shardembed.data.kernels.keys import hash_key
from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel, kernel

# Byte offsets in `struct ArrowArray`.
NULL_COUNT_FIELD, OFFSET_FIELD, BUFFERS_FIELD, CHILDREN_FIELD = 8, 16, 40, 48

# An integer format is its width in bytes, negative if signed. 8 also stands for int64.
FEATURE_DTYPE = np.dtype(
    [
        ("column_index", np.int64),
        ("list_offset_format", np.int64),  # 0 for a scalar column
        ("value_format", np.int64),  # Of the string offsets if `is_string`
        ("is_string", np.int64),
        ("is_verbatim", np.int64),
        ("needs_conversion", np.int64),  # Set by `convert_bags`
        ("is_hashed", np.int64),  # Also set for a dynamic table, with `defers_hashing`
        ("has_weights", np.int64),
        ("has_padding", np.int64),
        ("padding_key", np.int64),
        ("skips_unseen_ids", np.int64),  # Whether an ID outside the table means no lookup
        ("row_count", np.int64),
        ("max_length", np.int64),  # 0 for no truncation
        ("has_mask", np.int64),  # Whether it is one of `Job.masked_feature_indices`
        ("checks_padding", np.int64),  # Whether trailing padding must not displace an ID
        ("defers_hashing", np.int64),  # Whether the caller finds the rows of the keys
    ]
)

SUCCESS, OUT_OF_RANGE, BAG_TOO_LONG, NEEDS_CONVERSION, DISPLACED_BY_PADDING = range(5)


@inline_kernel
def get_child(array: int, index: int) -> int:
    return load_word(load_word(array + CHILDREN_FIELD) + 8 * index)


@inline_kernel
def get_buffer(array: int, index: int) -> int:
    return load_word(load_word(array + BUFFERS_FIELD) + 8 * index)


@inline_kernel
def get_validity(array: int) -> int:
    """Return the address of the validity bitmap, or 0 if there is no null."""
    return get_buffer(array, 0) if load_word(array + NULL_COUNT_FIELD) else 0


@inline_kernel
def read_bit(bitmap: int, index: int) -> int:
    return (view_memory(bitmap + (index >> 3), 1, np.uint8)[0] >> (index & 7)) & 1


@inline_kernel
def copy_as_int64(source: NDArray, output: NDArray[np.int64]) -> None:
    for index in range(len(output)):
        output[index] = source[index]


@kernel
def read_integers(
    array: int, integer_format: int, start: int | np.int64, output: NDArray[np.int64]
) -> None:
    """Fill `output` from element `start` of buffer 1: the values or the offsets of `array`."""
    address = get_buffer(array, 1) + abs(integer_format) * (
        load_word(array + OFFSET_FIELD) + int(start)
    )
    length = len(output)
    if integer_format == -4:
        copy_as_int64(view_memory(address, length, np.int32), output)
    elif integer_format == 4:
        copy_as_int64(view_memory(address, length, np.uint32), output)
    elif integer_format == -2:
        copy_as_int64(view_memory(address, length, np.int16), output)
    elif integer_format == 2:
        copy_as_int64(view_memory(address, length, np.uint16), output)
    elif integer_format == -1:
        copy_as_int64(view_memory(address, length, np.int8), output)
    elif integer_format == 1:
        copy_as_int64(view_memory(address, length, np.uint8), output)
    else:
        copy_as_int64(view_memory(address, length, np.int64), output)


@kernel
def count_elements(batch: int, features: NDArray, sample_count: int) -> int:
    """Return the number of elements of all features, nulls included."""
    total = 0
    for feature in features:
        column, offset_format = get_child(batch, feature.column_index), feature.list_offset_format
        if offset_format:
            bounds = np.empty(2, np.int64)
            read_integers(column, offset_format, np.int64(0), bounds[:1])
            read_integers(column, offset_format, sample_count, bounds[1:])
            total += bounds[1] - bounds[0]
        else:
            total += sample_count
    return total


@inline_kernel
def read_string_keys(array: int, feature: np.record, start: int, keys: NDArray[np.int64]) -> bool:
    """Write the key of each string. Return False if one needs `ids.convert_ids` instead."""
    bounds = np.empty(len(keys) + 1, np.int64)
    read_integers(array, feature.value_format, start, bounds)
    characters, validity = get_buffer(array, 2), get_validity(array)
    first_bit = load_word(array + OFFSET_FIELD) + start
    max_kind = TEXT if feature.is_hashed else INTEGER
    for index in range(len(keys)):
        text = view_memory(characters + bounds[index], bounds[index + 1] - bounds[index], np.uint8)
        kind, keys[index] = parse_id(text, feature.is_hashed == 0, feature.is_verbatim != 0)
        is_exceptional = kind > max_kind or not is_normalized(text)
        if is_exceptional and (not validity or read_bit(validity, first_bit + index)):
            return False
    return True


@inline_kernel
def is_padding(feature: np.record, key: np.int64) -> bool:
    return (feature.has_padding != 0) & (key == feature.padding_key)


@inline_kernel
def is_skipped(feature: np.record, key: np.int64) -> bool:
    is_unseen = (feature.skips_unseen_ids != 0) & ((key < 0) | (key >= feature.row_count))
    return is_padding(feature, key) | is_unseen


@inline_kernel
def count_skipped_keys(feature: np.record, keys: NDArray[np.int64]) -> int:
    """Return an upper bound, because the keys of null elements are arbitrary."""
    count = 0
    for index in range(len(keys) if feature.has_padding or feature.skips_unseen_ids else 0):
        count += is_skipped(feature, keys[index])
    return count


@inline_kernel
def filter_scalars(array: int, keys: NDArray[np.int64], bounds: NDArray[np.int64]) -> None:
    """Remove the nulls of a scalar column without a branch, which would be mispredicted."""
    validity, offset = get_validity(array), load_word(array + OFFSET_FIELD)
    count = 0
    for sample in range(len(keys)):
        keys[count] = keys[sample]
        count += read_bit(validity, offset + sample)
        bounds[sample + 1] = count


@inline_kernel
def filter_lists(
    column: int,
    values: int,
    feature: np.record,
    keys: NDArray[np.int64],
    bounds: NDArray[np.int64],
    element_indices: NDArray[np.float32],
) -> int:
    """Remove nulls, skipped IDs and all but the last `max_length` other IDs, in place.

    Return the number of unseen IDs that were skipped. For a scalar column, `values` is `column`.
    """
    max_length, unseen_count = feature.max_length, 0
    list_validity, list_offset = get_validity(column), load_word(column + OFFSET_FIELD)
    validity, offset = get_validity(values), load_word(values + OFFSET_FIELD)
    first = stop = bounds[0]
    bounds[0] = count = 0
    for sample in range(len(bounds) - 1):
        start, stop = stop, bounds[sample + 1]
        if not list_validity or read_bit(list_validity, list_offset + sample):
            kept_start, kept_count = start, 0
            if max_length:
                kept_start = stop
                while kept_start > start and kept_count < max_length:
                    kept_start -= 1
                    if not is_skipped(feature, keys[kept_start - first]):
                        kept_count += read_bit(validity, offset + kept_start) if validity else 1
            for element in range(start if feature.skips_unseen_ids else kept_start, stop):
                if not validity or read_bit(validity, offset + element):
                    key = keys[element - first]
                    if is_skipped(feature, key):
                        unseen_count += not is_padding(feature, key)
                    elif element >= kept_start:
                        keys[count] = key
                        if len(element_indices):
                            element_indices[count] = element - start
                        count += 1
        bounds[sample + 1] = count
    return unseen_count


@kernel
def filter_sequences(
    column: int,
    values: int,
    feature: np.record,
    keys: NDArray[np.int64],
    bounds: NDArray[np.int64],
    element_indices: NDArray[np.float32],
    mask_stops: NDArray[np.int32],
    masks: NDArray[np.int64],
) -> tuple[int, int, int]:
    """Do as `filter_lists`, but keep the IDs among the last `max_length` elements of any kind.

    Write the mask of those elements from `masks[mask_stops[0]]` on. Return the status, sample and
    value, as `convert_bags` does.
    """
    list_validity, list_offset = get_validity(column), load_word(column + OFFSET_FIELD)
    validity, offset = get_validity(values), load_word(values + OFFSET_FIELD)
    first = stop = bounds[0]
    bounds[0] = count = unseen_count = 0
    mask_count = np.int64(mask_stops[0])
    for sample in range(len(bounds) - 1):
        start, stop = stop, bounds[sample + 1]
        if not list_validity or read_bit(list_validity, list_offset + sample):
            kept_start = max(start, stop - feature.max_length) if feature.max_length else start
            if stop - kept_start > MAX_BAG_LENGTH:
                return BAG_TOO_LONG, sample, stop - kept_start
            has_truncated_id = ends_with_padding = False
            for element in range(start, stop):
                key = keys[element - first]
                is_valid = validity == 0 or read_bit(validity, offset + element) != 0
                is_id = is_valid and not is_skipped(feature, key)
                ends_with_padding = is_valid and is_padding(feature, key)
                unseen_count += is_valid and not is_id and not ends_with_padding
                if element < kept_start:
                    has_truncated_id |= is_id
                    continue
                masks[mask_count] = is_id
                mask_count += 1
                if is_id:
                    keys[count] = key
                    if len(element_indices):
                        element_indices[count] = element - start
                    count += 1
            if has_truncated_id and ends_with_padding and feature.checks_padding:
                return DISPLACED_BY_PADDING, sample, stop - start
        bounds[sample + 1], mask_stops[sample + 1] = count, mask_count
    return SUCCESS, 0, unseen_count


@inline_kernel
def count_null_list_elements(column: int, bounds: NDArray[np.int64]) -> int:
    """Arrow allows a null list to span elements. The Parquet reader never produces one."""
    validity, offset = get_validity(column), load_word(column + OFFSET_FIELD)
    count = 0
    for sample in range(len(bounds) - 1 if validity else 0):
        count += (bounds[sample + 1] - bounds[sample]) * (1 - read_bit(validity, offset + sample))
    return count


@inline_kernel
def find_max_length(bounds: NDArray) -> int:
    longest = 0
    for sample in range(len(bounds) - 1):
        longest = max(longest, bounds[sample + 1] - bounds[sample])
    return longest


@inline_kernel
def find_invalid_key(keys: NDArray[np.int64], row_count: int) -> int:
    """Return the index of the first key outside `[0, row_count)`, or -1."""
    sign_bits = 0
    for index in range(len(keys)):
        sign_bits |= keys[index] | (row_count - 1 - keys[index])
    for index in range(len(keys) if sign_bits < 0 else 0):
        if not 0 <= keys[index] < row_count:
            return index
    return -1


@kernel
def convert_bags(
    batch: int,
    features: NDArray,
    sample_count: int,
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    id_weights: NDArray[np.float32],
    mask_offsets: NDArray[np.int32],
    masks: NDArray[np.int64],
) -> tuple[int, int, int, int]:
    """Fill the arrays of a SampleBatch. Return the status, feature index, sample and value.

    With the status SUCCESS, the value is the number of unseen IDs that were skipped.
    For a feature with weights, `id_weights` receives each ID's index within its input list.
    """
    bounds = np.empty(sample_count + 1, np.int64)
    mask_offsets[0] = cursor = unseen_count = 0
    status = SUCCESS
    for feature_index in range(len(features)):
        feature = features[feature_index]
        column = values = get_child(batch, feature.column_index)
        if feature.list_offset_format:
            read_integers(column, feature.list_offset_format, np.int64(0), bounds)
            values = get_child(column, 0)
        else:
            for sample in range(len(bounds)):
                bounds[sample] = sample
        keys = ids[cursor : cursor + bounds[sample_count] - bounds[0]]
        if not feature.is_string:
            read_integers(values, feature.value_format, bounds[0], keys)
        elif len(keys) and not read_string_keys(values, feature, bounds[0], keys):
            feature.needs_conversion, status = 1, NEEDS_CONVERSION
            continue
        weights = id_weights[cursor : cursor + len(keys)]
        weights[:] = 0.0 if feature.has_weights else 1.0
        longest = find_max_length(bounds)
        has_skipped_keys = count_skipped_keys(feature, keys) > 0
        element_indices = weights[: len(weights) * feature.has_weights]
        if feature.has_mask:
            sequence_status, sample, value = filter_sequences(
                column, values, feature, keys, bounds, element_indices, mask_offsets, masks
            )
            if sequence_status != SUCCESS:
                return sequence_status, feature_index, sample, value
            unseen_count += value
            mask_offsets, longest = mask_offsets[sample_count:], 0
        elif not feature.list_offset_format and not has_skipped_keys:
            if get_validity(column):
                filter_scalars(column, keys, bounds)
        elif (
            has_skipped_keys
            or feature.has_weights
            or get_validity(values)
            or 0 < feature.max_length < longest
            or count_null_list_elements(column, bounds)
        ):
            unseen_count += filter_lists(column, values, feature, keys, bounds, element_indices)
            longest = find_max_length(bounds)
        first = bounds[0]
        for sample in range(sample_count if longest > MAX_BAG_LENGTH else 0):
            if bounds[sample + 1] - bounds[sample] == longest:
                return BAG_TOO_LONG, feature_index, sample, longest
        rows = keys[: bounds[sample_count] - first]
        if feature.is_hashed and not feature.defers_hashing:
            for index in range(len(rows)):
                rows[index] = hash_key(rows[index], feature.row_count)
        invalid_index = -1 if feature.is_hashed else find_invalid_key(rows, feature.row_count)
        if invalid_index >= 0:
            bag, value = 0, rows[invalid_index]
            while bounds[bag + 1] - first <= invalid_index:
                bag += 1
            return OUT_OF_RANGE, feature_index, bag, value
        feature_offsets = offsets[feature_index * sample_count :]
        for sample in range(len(bounds)):
            feature_offsets[sample] = bounds[sample] + (cursor - first)
        cursor += len(rows)
    return status, 0, 0, unseen_count
