"""Measures the memory that a call allocates."""

import tracemalloc


def measure_peak_bytes(function, *arguments):
    """Return the result, and the peak of Python's and NumPy's allocations. Arrow's are omitted."""
    tracemalloc.start()
    try:
        return function(*arguments), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
