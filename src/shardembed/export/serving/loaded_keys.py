"""Lookups of keys in the dynamic tables of a serving export."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.numerics.key_directory.buckets import NO_ROW, WAY_COUNT, find_way, select_bucket

PREFETCH_KEY_COUNT = 16


@kernel
def find_loaded_rows(
    features: NDArray[np.int64], id_offsets: NDArray[np.int64], ids: NDArray[np.int64]
) -> None:
    """Replace keys by rows or NO_ROW.

    Each of `features` has a bucket count, 0 if static, and the addresses of `tags` and `keys`.
    """
    for feature in range(len(features)):
        bucket_count, tags, keys = features[feature]
        start, stop = id_offsets[feature], id_offsets[feature + (bucket_count > 0)]
        for index in range(start, stop):
            upcoming = ids[min(index + PREFETCH_KEY_COUNT, stop - 1)]
            address = tags + WAY_COUNT * select_bucket(upcoming, bucket_count)
            simd.prefetch(address)
            simd.prefetch(address + simd.CACHE_LINE_BYTES)
            first_row = WAY_COUNT * select_bucket(ids[index], bucket_count)
            way = find_way(tags + first_row, keys + 8 * first_row, 8, ids[index])
            ids[index] = NO_ROW if way < 0 else first_row + way
