"""Finds the masks that a model stores in buffers, so that the compiler can skip masked padding."""

import math

import numpy as np
import torch
from torch import Tensor

from shardembed.models.execution.runner import DenseRunner

MIN_MASK_SIZE = 8


def find_causal_masks(runner: DenseRunner) -> dict[int, Tensor]:
    """Return the initial values of the untrained tensors that are triangular masks, by index.

    The program has them as constants, and rejects a micro-batch if the dense table has others.
    """
    masks, values = {}, runner.get_initial_values()
    for index, entry in enumerate(runner.layout.tensors):
        size = entry.shape[-1] if entry.shape else 0
        is_square = entry.shape[-2:] == (size, size) and math.prod(entry.shape) == size**2
        if (
            is_square
            and size >= MIN_MASK_SIZE
            and entry.row_start >= runner.layout.buffer_row_start
        ):
            mask = entry.read(values)
            lower, upper = mask.flat[size], mask.flat[1]
            triangles = (np.where(np.tri(size, k=x), lower, upper) for x in (0, -1))
            if lower != upper and any((mask == each).all() for each in triangles):
                masks[index] = torch.from_numpy(mask)
    return masks
