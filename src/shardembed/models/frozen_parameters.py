"""The frozen parameters that are too large to hash in each micro-batch.

A write to one through NumPy is found before the next commit, evaluation result or export: a cluster
compares its replicas with their owners, and the reference compares `hash_large_parameters`.
"""

import itertools
import math

import numpy as np
import xxhash
from numpy.typing import NDArray

from shardembed.models.layout import DenseLayout, DenseTensor

# Of all frozen parameters. Two hashes of this size take less time than a small model's passes.
MAX_HASHED_BYTES = 2**18


def list_large_parameters(layout: DenseLayout) -> list[DenseTensor]:
    """Return the frozen views of the dense table, without the smallest up to `MAX_HASHED_BYTES`."""
    frozen = [
        tensor
        for tensor in layout.tensors
        if tensor.row_start >= layout.constant_row_start
        if tensor.dtype == "float32" and not tensor.is_stored_as_words
    ]
    frozen.sort(key=lambda tensor: math.prod(tensor.shape))
    totals = itertools.accumulate(4 * math.prod(tensor.shape) for tensor in frozen)
    return [each for each, total in zip(frozen, totals, strict=True) if total > MAX_HASHED_BYTES]


def hash_large_parameters(layout: DenseLayout, values: NDArray[np.float32]) -> dict[str, int]:
    """Return by name the hash of each of `list_large_parameters` in the dense table `values`."""
    return {
        tensor.name: xxhash.xxh3_64_intdigest(tensor.get_stored_values(values).data)
        for tensor in list_large_parameters(layout)
    }
