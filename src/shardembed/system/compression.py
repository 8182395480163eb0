"""Zstandard frames, for large records that repeat file names and addresses."""

import pyarrow as pa

FRAME_MAGIC = b"\x28\xb5\x2f\xfd"


def compress_bytes(content: bytes | memoryview) -> bytes:
    return pa.compress(content, "zstd", asbytes=True)


def decompress_bytes(frame: bytes | memoryview) -> bytes:
    """Raise OSError if `frame` is invalid."""
    return pa.input_stream(pa.py_buffer(frame), compression="zstd").read()
