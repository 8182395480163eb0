"""The free memory of Arrow's allocator."""

import pyarrow

from shardembed.system.linux import read_available_memory

# Below this free memory, the allocator must not keep the pages of large batches for their reuse.
MIN_AVAILABLE_BYTES = 2**30


def release_arrow_memory() -> None:
    # mimalloc ignores the request in a thread that has not allocated from it.
    pyarrow.allocate_buffer(1)
    pyarrow.default_memory_pool().release_unused()


def release_arrow_memory_if_low() -> None:
    if read_available_memory() < MIN_AVAILABLE_BYTES:
        release_arrow_memory()
