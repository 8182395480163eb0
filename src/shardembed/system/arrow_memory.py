"""The free memory of Arrow's allocator."""

import pyarrow


def release_arrow_memory() -> None:
    # mimalloc ignores the request in a thread that has not allocated from it.
    pyarrow.allocate_buffer(1)
    pyarrow.default_memory_pool().release_unused()
