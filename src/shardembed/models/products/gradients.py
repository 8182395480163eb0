"""A weight gradient as the two operands of its product. Does not import torch."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class ProductGradient(NamedTuple):
    """The product `left @ right`, which has not been computed yet. Both have any strides."""

    left: NDArray[np.float32]  # [output, sample]
    right: NDArray[np.float32]  # [sample, input]
    precision: str = "float32"

    def compute_values(self) -> NDArray[np.float32]:
        return (self.left @ self.right).ravel()
