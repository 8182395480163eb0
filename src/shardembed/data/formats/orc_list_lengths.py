"""The lengths of an ORC stripe's lists, before Arrow decodes their values.

The footer has only their sum, and a few consecutive rows can have most of it. See
journal/design/memory-budget.md.
"""

import zlib
from collections.abc import Callable, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.orc
from google.protobuf.message import DecodeError
from numpy.typing import NDArray

from shardembed.data.formats.orc_tail import ExtendedFile, OrcTail
from shardembed.outages import is_transient_error
from shardembed.system.linux import read_available_memory

# An element without a value still takes a byte, so the scan of large lists has smaller batches.
SCAN_BATCH_DIVISOR = 16


def count_preceding_values(array: pa.Array, indices: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the number of leaf values before each of `indices` in `array`."""
    if isinstance(array, pa.ListArray):  # Also a map.
        offsets = array.offsets.to_numpy()[indices].astype(np.int64)
        return count_preceding_values(array.values, offsets)
    if isinstance(array, pa.StructArray) and array.type.num_fields:
        fields = map(array.field, range(array.type.num_fields))
        return np.sum([count_preceding_values(field, indices) for field in fields], axis=0)
    return indices


def count_scan_rows(batch_size: int, file_bytes: float) -> int:
    """Return the batch size for scanning columns whose decoded values have `file_bytes`."""
    if file_bytes <= read_available_memory():
        return batch_size
    return max(1, batch_size // SCAN_BATCH_DIVISOR)


def scan_row_bytes(
    file: pa.NativeFile,
    tail: OrcTail,
    stripe: int,
    value_bytes: Mapping[str, float],
    row_count: int,
    scan_size: int,
    on_progress: Callable[[], None],
) -> NDArray[np.float64] | None:
    """Return the decoded size of the columns of `value_bytes` in the first rows of `stripe`.

    Return None if the stripe cannot be parsed. Arrow then reports any error when it reads it.
    """
    sizes = []
    try:
        suffix = tail.encode_without_values(file, stripe)
        reader = pyarrow.orc.ORCFile(pa.PythonFile(ExtendedFile(file, suffix), "r"))
        for batch in reader.iter_batches(scan_size, [0], list(value_bytes)):
            on_progress()
            row_bytes, indices = np.zeros(batch.num_rows), np.arange(batch.num_rows + 1)
            for name, column in zip(batch.schema.names, batch.columns, strict=True):
                value_counts = np.diff(count_preceding_values(column, indices))
                row_bytes += value_bytes.get(name, 0) * value_counts
            sizes.append(row_bytes)
            if len(sizes) * scan_size >= row_count:
                break
        return np.concatenate(sizes)
    except (OSError, ValueError, pa.ArrowException, zlib.error, DecodeError) as error:
        if is_transient_error(error):
            raise
        return None


def limit_batch_size(row_bytes: NDArray[np.float64], batch_size: int, max_bytes: float) -> int:
    """Halve `batch_size` until no batch of the rows exceeds `max_bytes`, or it is 1.

    No `batch_size` divides a row, so the longest one may share its batch with half of `max_bytes`.
    """
    max_bytes = max(max_bytes, row_bytes.max(initial=0) + max_bytes / 2)
    while batch_size > 1:
        if np.add.reduceat(row_bytes, np.arange(0, len(row_bytes), batch_size)).max() <= max_bytes:
            break
        batch_size //= 2
    return batch_size
