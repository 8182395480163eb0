"""The compressed chunks of ORC's metadata. See https://orc.apache.org/specification/ORCv1/."""

import zlib

import pyarrow as pa

NONE, ZLIB, SNAPPY, LZO, LZ4, ZSTD = range(6)
# It has twice the length of the chunk, plus 1 if that is stored without compression.
HEADER_BYTES = 3


def encode_chunks(content: bytes, compression: int, block_size: int) -> bytes:
    """Return `content` as uncompressed chunks of a file with `compression`."""
    if compression == NONE:
        return content
    chunks = (content[start : start + block_size] for start in range(0, len(content), block_size))
    return b"".join((2 * len(x) + 1).to_bytes(HEADER_BYTES, "little") + x for x in chunks)


def decode_chunks(content: bytes, compression: int, block_size: int) -> bytes:
    if compression == NONE:
        return content
    chunks, stop = [], 0
    while stop < len(content):
        start = stop + HEADER_BYTES
        length, is_original = divmod(int.from_bytes(content[stop:start], "little"), 2)
        chunk, stop = content[start : start + length], start + length
        chunks.append(chunk if is_original else decompress_chunk(chunk, compression, block_size))
    return b"".join(chunks)


def decompress_chunk(chunk: bytes, compression: int, block_size: int) -> bytes:
    """Raise ValueError for LZO, which Arrow does not expose."""
    if compression == ZLIB:
        return zlib.decompressobj(-zlib.MAX_WBITS).decompress(chunk, block_size)
    if compression == ZSTD:
        return bytes(pa.CompressedInputStream(pa.BufferReader(chunk), "zstd").read(block_size))
    if compression == SNAPPY:
        codec, byte_count = "snappy", read_snappy_size(chunk)
    elif compression == LZ4:
        codec, byte_count = "lz4_raw", compute_lz4_size(chunk)
    else:
        raise ValueError(f"ORC compression {compression} is not supported.")
    return bytes(pa.decompress(chunk, min(byte_count, block_size), codec))


def read_snappy_size(chunk: bytes) -> int:
    """A block begins with its decompressed size, as a varint."""
    byte_count = 0
    for index, byte in enumerate(chunk[:5]):
        byte_count |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            break
    return byte_count


def compute_lz4_size(chunk: bytes) -> int:
    """Add the lengths of a block's literals and matches, since Arrow does not return their sum."""
    byte_count = position = 0

    def read_length(length: int) -> int:
        nonlocal position
        is_continued = length == 15
        while is_continued and position < len(chunk):
            length, is_continued = length + chunk[position], chunk[position] == 255
            position += 1
        return length

    while position < len(chunk):
        token, position = chunk[position], position + 1
        literal_length = read_length(token >> 4)
        position += literal_length + 2  # With the offset of the match, which the last one lacks.
        match_length = 4 + read_length(token & 15) if position <= len(chunk) else 0
        byte_count += literal_length + match_length
    return byte_count
