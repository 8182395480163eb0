"""The checksum of a table's rows, by which an update identifies its base."""

from collections.abc import Iterable, Mapping

import numpy as np
import xxhash
from numpy.typing import NDArray

# Bounds the memory of each thread. It is part of the format: a base has the same ranges of rows.
FILE_VALUE_COUNT = 2**22


def list_file_ranges(row_count: int, width: int) -> list[tuple[int, int]]:
    size = FILE_VALUE_COUNT // width
    return [(start, min(start + size, row_count)) for start in range(0, row_count, size)]


def hash_tensors(tensors: Mapping[str, NDArray]) -> bytes:
    checksum = xxhash.xxh3_64()
    for name in sorted(tensors):
        checksum.update(tensors[name].ravel().view(np.uint8).data)
    return checksum.digest()


def combine_digests(digests: Iterable[bytes]) -> str:
    """`digests` has the result of `hash_tensors` for each range of `list_file_ranges`."""
    return xxhash.xxh3_64_hexdigest(b"".join(digests))


def hash_table(tensors: Mapping[str, NDArray]) -> str:
    return combine_digests(
        hash_tensors({name: values[start:stop] for name, values in tensors.items()})
        for start, stop in list_file_ranges(*tensors["weights"].shape)
    )
