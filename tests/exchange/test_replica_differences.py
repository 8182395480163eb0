"""Differences from a replica reproduce every bit of the owner's rows."""

import numpy as np
import pytest

from shardembed.exchange.replica_differences import (
    get_decoded_size,
    get_difference_capacity,
    read_differences,
    write_differences,
)
from shardembed.exchange.replica_kernels import WIDTH_BITS
from shardembed.exchange.sums.lists import HEADER_BITS

WIDTHS = np.array([1, 3, 15, 16, 17, 100, 128])
STARTS = WIDTHS.cumsum() - WIDTHS
COPIES = STARTS << WIDTH_BITS | WIDTHS


def encode_rows(rows, replicas):
    message = np.empty(get_difference_capacity(COPIES), np.uint8)
    sources = 4 * STARTS << HEADER_BITS
    length = write_differences(rows.ctypes.data, sources, COPIES, replicas, message.ctypes.data)
    assert length <= len(message)
    return message[:length]


def get_size(message, replica_count):
    return get_decoded_size(message.ctypes.data, len(message), replica_count)


@pytest.mark.parametrize("bit_count", range(33))
def test_any_bits_are_reproduced(bit_count):
    """Random bits include NaN and denormals, and their differences wrap around."""
    rng, limit = np.random.default_rng(bit_count), 2**bit_count // 2
    previous = rng.integers(0, 2**32, WIDTHS.sum(), np.uint32)
    differences = rng.integers(-limit, max(limit, 1), len(previous))
    differences[::16], differences[5::16] = -limit, max(limit - 1, 0)
    rows, replicas = previous + differences.astype(np.uint32), previous.view(np.float32)
    message = encode_rows(rows, replicas)
    group_count = (-(-WIDTHS // 16)).sum()
    assert len(message) <= 8 + COPIES.nbytes + group_count * (1 + 2 * bit_count)
    decoded = np.empty(get_size(message, len(replicas)), np.uint8)
    change = read_differences(message.ctypes.data, replicas, decoded.ctypes.data)
    terms = (rows.astype(np.int64) - previous) * (2 * np.arange(len(rows)) + 1)
    assert change == terms.sum()
    assert decoded.tobytes() == np.int64(len(COPIES)).tobytes() + COPIES.tobytes() + rows.tobytes()


def test_invalid_messages_are_rejected():
    replicas = np.zeros(WIDTHS.sum(), np.float32)
    message = encode_rows(np.arange(len(replicas), dtype=np.uint32), replicas)
    assert get_size(message, len(replicas)) > 0
    assert get_size(message, len(replicas) - 1) == -1
    assert get_size(np.append(message, np.uint8(0)), len(replicas)) == -1
    assert {get_size(message[:length], len(replicas)) for length in range(len(message))} == {-1}
    repeated_row = np.array([2, 16, 16, 0], np.int64).view(np.uint8)[:26]
    assert (get_size(repeated_row, 32), get_size(repeated_row, 16)) == (152, -1)
    too_wide = np.array([1, 16, 34, *[0] * 9], np.int64).view(np.uint8)[: 17 + 68]
    assert get_size(too_wide, 16) == -1


def test_checksum_change_ignores_the_unused_lanes_of_a_group():
    """The message has the differences 1 to 16 for a row of 15 values."""
    replicas, rows = np.zeros(32, np.float32), np.arange(1, 17, dtype=np.uint32)
    copies, message, decoded = np.array([3 << WIDTH_BITS | 16]), *np.zeros((2, 256), np.uint8)
    write_differences(rows.ctypes.data, np.array([0]), copies, replicas, message.ctypes.data)
    message[8] = 15
    change = read_differences(message.ctypes.data, replicas, decoded.ctypes.data)
    assert change == sum((2 * (3 + column) + 1) * (1 + column) for column in range(15))
