"""Control of Python's cyclic garbage collector."""

import contextlib
import gc
from collections.abc import Iterator

IMPORT_THRESHOLD = 100_000


@contextlib.contextmanager
def defer_garbage_collection() -> Iterator[None]:
    """Collect rarely. Imports create little garbage, and collections take a fifth of their time."""
    thresholds = gc.get_threshold()
    gc.set_threshold(IMPORT_THRESHOLD)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
