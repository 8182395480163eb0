"""A fault handler that frees a buffer before a restore, and reports whether the pool keeps it."""

from shardembed.system import buffers

# No transfer of a small job has this size.
BUFFER_BYTES = 30 * 2**20


def handle_fault(name, command=None, **context):
    if name != "cluster.command":
        return
    if command == "Restore":
        buffers.acquire_buffer(BUFFER_BYTES)
    elif command == "Train" and BUFFER_BYTES in map(len, list(buffers.free_buffers)):
        raise SystemError("the free buffer has outlived the restore")
