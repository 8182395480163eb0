"""The layout of a file's stripes.

A file is cut into rows of `data_stripe_count` units. Data stripe i has unit i of each row. The last
row has smaller, zero-padded units.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from shardembed.checkpoint.files import BLOCK_BYTES, TRAILER, ByteArray
from shardembed.checkpoint.format.records import StoredFile
from shardembed.checkpoint.redundancy.erasure_code import (
    decode_xor_stripes,
    list_decoding_terms,
    list_encoding_terms,
)
from shardembed.checkpoint.redundancy.stripe_kernels import NO_STRIPE, decode_columns, encode_rows
from shardembed.jit.simd import WIDE_LANE_COUNT
from shardembed.system.buffers import acquire_buffer

# Larger than a chunk, so that only manifests and indices are read in several calls.
MAX_TRANSFER_BYTES = 4 * BLOCK_BYTES
# By `StoredFile.code`. Decoding reads whole rows, so small units add little to a chunk's bytes.
UNIT_BYTES = {"cauchy": 2**12, "xor": 2**20}


class StripeRange(NamedTuple):
    """The data stripes with a part of a range of the file, and the offsets that span the parts."""

    piece_indices: list[int]
    start: int
    stop: int


def get_piece_size(file: StoredFile, piece_index: int) -> int:
    divisor = max(1, file.data_stripe_count) if piece_index else 1
    return -(-file.byte_count // divisor) + TRAILER.size


def list_piece_sizes(file: StoredFile) -> list[int]:
    return [get_piece_size(file, 0), *[get_piece_size(file, 1)] * (len(file.pieces) - 1)]


def encode_block(block: ByteArray, data_stripe_count: int, stripe_count: int) -> list[ByteArray]:
    """Return each stripe's part of consecutive rows. Only a file's last row may be short."""
    if data_stripe_count == 1:
        return [block] * stripe_count
    stripe_bytes = -(-len(block) // data_stripe_count)
    parts = list(acquire_buffer(stripe_count * stripe_bytes).reshape(stripe_count, stripe_bytes))
    encode_parts(block, data_stripe_count, parts)
    return parts


def encode_parts(block: ByteArray, data_stripe_count: int, parts: Sequence[ByteArray]) -> None:
    """Like `encode_block`, into the beginning of each of `parts`."""
    unit_bytes, stripe_bytes = UNIT_BYTES["cauchy"], -(-len(block) // data_stripe_count)
    if (part_bytes := min(map(len, parts))) < stripe_bytes:
        raise ValueError(f"a part has {part_bytes} bytes for a stripe of {stripe_bytes} bytes")
    targets = np.array([part.ctypes.data for part in parts], np.int64)
    row_count = len(block) // (data_stripe_count * unit_bytes)
    split, code = (
        row_count * unit_bytes,
        (data_stripe_count, list_encoding_terms(data_stripe_count, len(parts))),
    )
    encode_rows(block.ctypes.data, row_count, unit_bytes, *code, targets)
    if len(last_row := block[data_stripe_count * split :]):
        last_row = np.pad(last_row, (0, -len(last_row) % data_stripe_count))
        encode_rows(last_row.ctypes.data, 1, stripe_bytes - split, *code, targets + split)


def locate_range(file: StoredFile, offset: int, byte_count: int) -> StripeRange:
    count, full_unit_bytes = file.data_stripe_count, UNIT_BYTES[file.code]

    def count_preceding_bytes(file_offset: int) -> list[int]:
        row, row_offset = divmod(file_offset, count * full_unit_bytes)
        remaining_bytes = file.byte_count - file_offset + row_offset
        unit_bytes = min(full_unit_bytes, -(-remaining_bytes // count))
        parts = (min(unit_bytes, max(0, row_offset - index * unit_bytes)) for index in range(count))
        return [row * full_unit_bytes + part for part in parts]

    starts, stops = count_preceding_bytes(offset), count_preceding_bytes(offset + byte_count)
    indices = [index for index in range(count) if starts[index] < stops[index]] or [0]
    start, stop = min(starts[index] for index in indices), max(stops[index] for index in indices)
    return StripeRange([1 + index for index in indices], start, max(start, stop))


def decode_rows(stripes: Mapping[int, ByteArray], start: int, content: ByteArray) -> None:
    """Fill the rows in `content` from as many `stripes` as have data, by their index from 0.

    They begin at the column `start` of those rows. Other columns remain undefined.
    """
    indices, unit_bytes = tuple(sorted(stripes)), UNIT_BYTES["cauchy"]
    parts, count = [np.ascontiguousarray(stripes[index]) for index in indices], len(indices)
    stop, column_count = start + len(parts[0]), len(content) // count
    if stop > column_count or any(len(part) != stop - start for part in parts):
        raise ValueError(f"stripes of {list(map(len, parts))} bytes for {len(content)} bytes")
    sources = np.array([part.ctypes.data - start for part in parts], np.int64)
    source_indices = [indices.index(i) if i in stripes else NO_STRIPE for i in range(count)]
    code = np.array(source_indices), list_decoding_terms(indices)
    scratch, target = np.empty(count * WIDE_LANE_COUNT, np.uint8), content.ctypes.data
    split = column_count - column_count % unit_bytes
    decode_columns(sources, *code, start, min(stop, split), unit_bytes, target, scratch)
    if stop > split:
        last_row = max(0, start - split), stop - split, column_count - split, target + count * split
        decode_columns(sources + split, *code, *last_row, scratch)


def locate_rows(file: StoredFile, start: int, stop: int) -> range:
    """Extend the offsets from `start` to `stop` in each stripe to whole rows."""
    unit_bytes, stripe_bytes = UNIT_BYTES[file.code], -(-file.byte_count // file.data_stripe_count)
    return range(start - start % unit_bytes, min(stop + -stop % unit_bytes, stripe_bytes))


def assemble_range(
    file: StoredFile,
    offset: int,
    byte_count: int,
    parts: Mapping[int, ByteArray],
    buffer: ByteArray | None = None,
) -> ByteArray:
    """Return a range of `file`. `parts` has its `locate_range` of enough stripes, by piece.

    The result is in `buffer`, which has the size of the range's whole rows.
    """
    count, unit_bytes = file.data_stripe_count, UNIT_BYTES[file.code]
    if count == 1:
        return next(iter(parts.values()))
    piece_indices, start, stop = locate_range(file, offset, byte_count)
    rows_start, column_count = (columns := locate_rows(file, start, stop)).start, len(columns)
    content = acquire_buffer(count * column_count) if buffer is None else buffer
    stripes = {piece_index - 1: part for piece_index, part in parts.items()}
    if file.code == "cauchy" and len(stripes) == count:
        decode_rows(stripes, start - rows_start, content)
        return content[offset - count * rows_start :][:byte_count]
    data_stripes = acquire_buffer(len(content)).reshape(count, -1)
    output = data_stripes[:, start - rows_start : stop - rows_start]
    if parts.keys() >= set(piece_indices):
        for index in piece_indices:
            output[index - 1] = parts[index]
    else:
        decode_xor_stripes(stripes, output)
    split = data_stripes.shape[1] // unit_bytes * unit_bytes
    rows = content[: count * split].reshape(-1, count, unit_bytes)
    rows[:] = data_stripes[:, :split].reshape(count, -1, unit_bytes).swapaxes(0, 1)
    content[count * split :] = data_stripes[:, split:].ravel()
    return content[offset - count * rows_start :][:byte_count]
