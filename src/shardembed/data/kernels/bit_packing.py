"""The bit-packed form in which consecutive samples wait in memory and cross between hosts.

Each feature has 3 bytes with its shortest bag length, at most MAX_SHORTEST_LENGTH, and the bit
width of the differences from it, these differences, its IDs at the bit width of its table, and its
float32 weights if it has any. Each section begins at a byte boundary.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.data.kernels.bags import copy_values
from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import get_address, load, load_scalar, store, store_prefix
from shardembed.system.addresses import Address

FEATURE_HEADER_BYTES = 3
MAX_SHORTEST_LENGTH = 2**16 - 1
MAX_LENGTH_WIDTH = 31
# Of the keys of a dynamic table, which may have any value.
KEY_WIDTH = 64
# Sections are read and written in 8-byte words, which may extend past their end.
PADDING_BYTES = 8
# Row `b` has the running counts of the set bits of the byte `b`. The last row is padding.
BIT_PREFIX_SUMS = (np.arange(257)[:, None] >> np.arange(8) & 1).cumsum(axis=1, dtype=np.int32)


@inline_kernel
def count_bytes(count: int, width: int) -> int:
    return (count * width + 7) >> 3


@inline_kernel
def pack_values(values: NDArray[np.int64], width: int, address: Address) -> int:
    """Write `values` at `width` bits each, and return the address after them."""
    if width == KEY_WIDTH:
        copy_values(values.view(np.uint8), view_memory(address, 8 * len(values), np.uint8))
        return address + 8 * len(values)
    word = bit_count = 0
    cursor = address
    for index in range(len(values) if width else 0):
        word |= values[index] << bit_count
        bit_count += width
        store(cursor, word)
        cursor += bit_count >> 3
        word >>= bit_count & 56
        bit_count &= 7
    return address + count_bytes(len(values), width)


@inline_kernel
def unpack_value(address: Address, index: int, width: int) -> int:
    bit = index * width
    return (load_word(address + (bit >> 3)) >> (bit & 7)) & ((1 << width) - 1)


@inline_kernel
def pack_lengths(bounds: NDArray[np.int32], shortest: int, width: int, address: Address) -> int:
    count = len(bounds) - 1
    # Most features have 0 or 1 ID per sample. LLVM vectorizes this loop, unlike the general one.
    block_count = count >> 6 if width == 1 else 0
    for block in range(block_count):
        block_address = get_address(bounds) + 256 * block
        word = 0
        for bit in range(64):
            first = load_scalar(block_address + 4 * bit, np.int32)
            word |= (load_scalar(block_address + 4 * bit + 4, np.int32) - first - shortest) << bit
        store(address + 8 * block, word)
    word = bit_count = 0
    cursor = address + 8 * block_count
    for index in range(64 * block_count, count if width else 0):
        word |= (np.int64(bounds[index + 1]) - bounds[index] - shortest) << bit_count
        bit_count += width
        store(cursor, word)
        cursor += bit_count >> 3
        word >>= bit_count & 56
        bit_count &= 7
    return address + count_bytes(count, width)


@inline_kernel
def write_bit_stops(bits: int, cursor: int, address: Address) -> int:
    """Write the end offsets of 8 bags whose lengths are the bits of a byte. Return the last."""
    sums = get_address(BIT_PREFIX_SUMS) + 32 * bits
    store_prefix(address, load(sums, np.int32) + np.int32(cursor), 8)
    return cursor + load_scalar(sums + 28, np.int32)


@inline_kernel
def unpack_lengths(
    address: Address, shortest: int, width: int, cursor: int, stops: NDArray[np.int32]
) -> tuple[int, int]:
    """Write each bag's end offset, counting from `cursor`. Return the last, and the most IDs."""
    block_count, first = len(stops) >> 3 if width == 1 and shortest == 0 else 0, cursor
    for block in range(block_count):
        bits = load_word(address + block) & 255
        cursor = write_bit_stops(bits, cursor, get_address(stops) + 32 * block)
    longest = min(1, cursor - first)
    for index in range(8 * block_count, len(stops)):
        length = shortest + unpack_value(address, index, width)
        cursor, longest = cursor + length, max(longest, length)
        stops[index] = cursor
    return cursor, longest


@kernel
def measure_bags(
    offsets: NDArray[np.int32],
    id_widths: NDArray[np.int64],
    has_weights: NDArray[np.bool_],
    start: int,
    stop: int,
) -> tuple[NDArray[np.int64], int, int]:
    """Return the feature headers, padded byte count and ID count of samples `start` to `stop`."""
    feature_count = len(id_widths)
    sample_count = (len(offsets) - 1) // feature_count
    headers = np.empty(feature_count, np.int64)
    byte_count = feature_count * FEATURE_HEADER_BYTES + PADDING_BYTES
    id_count = 0
    for feature in range(feature_count):
        bounds = offsets[feature * sample_count + start : feature * sample_count + stop + 1]
        shortest, longest = np.int32(MAX_SHORTEST_LENGTH), np.int32(0)
        for index in range(len(bounds) - 1):
            length = np.int32(bounds[index + 1] - bounds[index])
            shortest, longest = min(shortest, length), max(longest, length)
        width = 0
        while (longest - shortest) >> width:
            width += 1
        headers[feature] = np.int64(shortest) << 8 | width
        count = bounds[-1] - bounds[0]
        byte_count += count_bytes(stop - start, width) + count_bytes(count, id_widths[feature])
        byte_count += 4 * count * has_weights[feature]
        id_count += count
    return headers, byte_count, id_count


@kernel
def pack_bags(
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    id_weights: NDArray[np.float32],
    id_widths: NDArray[np.int64],
    has_weights: NDArray[np.bool_],
    start: int,
    stop: int,
    headers: NDArray[np.int64],
    output: NDArray[np.uint8],
) -> None:
    """Write samples `start` to `stop`, with the results of `measure_bags`."""
    sample_count = (len(offsets) - 1) // len(headers)
    address = get_address(output)
    for feature in range(len(headers)):
        bounds = offsets[feature * sample_count + start : feature * sample_count + stop + 1]
        header = headers[feature]
        store(address, header)
        address = pack_lengths(bounds, header >> 8, header & 255, address + FEATURE_HEADER_BYTES)
        address = pack_values(ids[bounds[0] : bounds[-1]], id_widths[feature], address)
        if has_weights[feature]:
            weights = id_weights[bounds[0] : bounds[-1]].view(np.uint8)
            copy_values(weights, view_memory(address, len(weights), np.uint8))
            address += len(weights)
    output[address - get_address(output) :] = 0


@kernel
def unpack_bags(
    addresses: NDArray[np.int64],
    end_addresses: NDArray[np.int64],
    sample_counts: NDArray[np.int64],
    id_widths: NDArray[np.int64],
    has_weights: NDArray[np.bool_],
    row_counts: NDArray[np.int64],
    max_lengths: NDArray[np.int64],
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    id_weights: NDArray[np.float32],
) -> bool:
    """Concatenate the sample ranges whose first features are at `addresses`, which are advanced.

    Return whether they end before `end_addresses`, fill `ids` exactly, and respect each feature's
    element of `row_counts` and `max_lengths`.
    """
    offsets[0] = bag = cursor = 0
    for feature in range(len(id_widths)):
        id_width = id_widths[feature]
        for sample_range in range(len(addresses)):
            address, sample_count = addresses[sample_range], sample_counts[sample_range]
            end = end_addresses[sample_range] - PADDING_BYTES
            if address > end:
                return False
            header = load_word(address)
            shortest, width = (header >> 8) & MAX_SHORTEST_LENGTH, header & 255
            address += FEATURE_HEADER_BYTES
            if width > MAX_LENGTH_WIDTH or address + count_bytes(sample_count, width) > end:
                return False
            stops = offsets[bag + 1 : bag + 1 + sample_count]
            stop, longest = unpack_lengths(address, shortest, width, cursor, stops)
            address += count_bytes(sample_count, width)
            byte_count = count_bytes(stop - cursor, id_width + 32 * has_weights[feature])
            if longest > max_lengths[feature] or stop > len(ids) or address + byte_count > end:
                return False
            output, largest_id = ids[cursor:stop], 0
            if id_width == KEY_WIDTH:
                copy_values(view_memory(address, 8 * len(output), np.uint8), output.view(np.uint8))
            else:
                for index in range(len(output)):
                    output[index] = row_id = unpack_value(address, index, id_width)
                    largest_id = max(largest_id, row_id)
            if largest_id >= row_counts[feature]:
                return False
            address += count_bytes(len(output), id_width)
            if has_weights[feature]:
                weights = id_weights[cursor:stop].view(np.uint8)
                copy_values(view_memory(address, len(weights), np.uint8), weights)
                address += len(weights)
            elif len(id_weights):
                id_weights[cursor:stop] = 1.0
            addresses[sample_range] = address
            bag += sample_count
            cursor = stop
    return cursor == len(ids)
