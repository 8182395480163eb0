"""The gradient of the default loss."""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel

# The sigmoid of a logit beyond this limit rounds to 0 or 1 in float32.
LOGIT_LIMIT = 128.0
SQUARING_COUNT = 10
SERIES_TERM_COUNT = 10


@inline_kernel
def compute_exponential(value: float) -> float:
    """Return `exp(value)` within 1e-12, for `abs(value) <= LOGIT_LIMIT`. No libm affects it."""
    reduced, result = value * 2.0**-SQUARING_COUNT, 1.0
    for term in range(SERIES_TERM_COUNT, 0, -1):
        result = 1.0 + result * (reduced * (1.0 / term))
    for _ in range(SQUARING_COUNT):
        result *= result
    return result


@kernel
def compute_cross_entropy(
    logits: NDArray[np.float32],
    labels: NDArray[np.float32],
    sample_weights: NDArray[np.float32],
    gradients: NDArray[np.float32],
) -> float:
    """Return the weighted sum of binary cross-entropies, and write its gradient for `logits`."""
    total = 0.0
    for sample in range(logits.shape[0]):
        weight = np.float64(sample_weights[sample])
        for column in range(logits.shape[1]):
            logit, label = np.float64(logits[sample, column]), np.float64(labels[sample, column])
            odds = compute_exponential(-min(abs(logit), LOGIT_LIMIT))
            probability = (1.0 if logit >= 0 else odds) / (1.0 + odds)
            gradient = weight * (probability - label)
            gradients[sample, column] = gradient if math.isfinite(logit) else np.nan
            total += weight * (max(logit, 0.0) - logit * label + math.log1p(odds))
    return total
