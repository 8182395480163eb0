"""Moving averages of counters."""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray


class RateAverage:
    """The exponential moving average of the rates at which some counters rise."""

    def __init__(self, time_constant_seconds: float, counters: ArrayLike) -> None:
        self._time_constant_seconds = time_constant_seconds
        self._counters = np.array(counters, np.float64)
        self._increases, self._seconds = np.zeros_like(self._counters), 0.0

    def update_rates(self, counters: ArrayLike, elapsed_seconds: float) -> NDArray[np.float64]:
        previous, self._counters = self._counters, np.array(counters, np.float64)
        decay = math.exp(-elapsed_seconds / self._time_constant_seconds)
        self._increases = decay * self._increases + np.maximum(self._counters - previous, 0)
        self._seconds = decay * self._seconds + elapsed_seconds
        return self._increases / self._seconds
