import numpy as np
import pytest

from shardembed.config.tables import COLUMN_BLOCK_WIDTH
from shardembed.exchange.sums.lists import HEADER_BITS, SumList
from shardembed.exchange.sums.messages import Encoding, encode_sums, locate_vectors
from shardembed.exchange.sums.outputs import write_sums
from shardembed.numerics.codec import allocate_scratch
from shardembed.numerics.gradients import FeatureArrays
from shardembed.numerics.pooling import pool_rows

BIT_COUNTS = range(4, 24)
WIDTHS = [1, 8, 16, 17, 32, 48, 100, 128, 256]


def round_block(block, bit_count):
    """Return the finest quantization of `block` whose integers have `bit_count` bits, by trial."""
    exponent = np.frexp(abs(block).max())[1] - bit_count - 2
    while abs(integers := np.rint(np.ldexp(block, -exponent))).max() >= 2 ** (bit_count - 1):
        exponent += 1
    return np.ldexp(integers, exponent) + 0.0


def round_rows(rows, bit_count):
    rounded = rows.astype(np.float32).astype(np.float64)
    for row in rounded:
        for block in np.split(row, range(COLUMN_BLOCK_WIDTH, len(row), COLUMN_BLOCK_WIDTH)):
            block[:] = round_block(block, bit_count)
    return rounded


def draw_rows(width, bit_count):
    """Return quantized rows, with ties, zeros and maxima that round to a power of two."""
    rng = np.random.default_rng([width, bit_count])
    rows = rng.uniform(-1, 1, (24, width))
    rows[:6] = np.rint(rows[:6] * 2**bit_count) / 2**bit_count
    rows[6:9, -1] = 1 - np.array([0.5, 1, 2]) / 2**bit_count
    rows[9], rows[10, :COLUMN_BLOCK_WIDTH] = 0, 0
    rows[12:] *= 2.0 ** -rng.integers(0, 12, (12, 16)).repeat(16, axis=1)[:, :width]
    return (np.rint(rows * 2**31) / 2**31 + 0.0).astype(np.float32)


def build_sums(sources, bag_length, width):
    starts = np.arange(0, len(sources) + 1, bag_length, dtype=np.int32)
    widths = np.full(len(starts) - 1, width, np.int16)
    return SumList(starts, sources, widths, abs(width) * np.arange(len(starts)))


def exchange_rows(rows, encoding, owner_bag_length, reply_count):
    """Return the sums of `reply_count` replies of `owner_bag_length` rows, and the message size."""
    width, memory = rows.shape[1], np.concatenate([rows, *[np.zeros_like(rows)] * 3])
    scratch, references = allocate_scratch(width), np.empty(len(rows) // owner_bag_length, np.int64)
    addresses = memory.ctypes.data, scratch.ctypes.data
    sources = 4 * width * np.arange(len(rows)) << HEADER_BITS
    replies = build_sums(sources, owner_bag_length, -width if reply_count == 1 else width)
    message = (addresses[0] + rows.nbytes, memory.nbytes - rows.nbytes)
    byte_count = encode_sums(
        *addresses, replies, references, 0, len(references), *message, encoding
    )
    assert not memory.view(np.uint8).ravel()[rows.nbytes + byte_count :].any()
    widths = abs(replies.widths)
    assert locate_vectors(addresses[0], rows.nbytes, byte_count, widths, references, False)
    inputs = build_sums(~np.arange(len(references)), reply_count, width)
    output = np.empty((len(inputs.widths), width), np.float32)
    write_sums(
        *addresses, inputs, references, 0, len(output), output.ctypes.data, encoding.row_bit_count
    )
    return output, byte_count


def pool_in_one_process(rows, bag_length, bit_count):
    width, offsets = rows.shape[1], np.arange(0, len(rows) + 1, bag_length, dtype=np.int32)
    features = FeatureArrays(
        np.array([0]), np.array([width]), np.array([False]), row_bit_count=bit_count
    )
    addresses = rows.ctypes.data + 4 * width * np.arange(len(rows))
    output = np.empty((len(offsets) - 1, width), np.float32)
    pool_rows(addresses, offsets, len(output), features, output.ravel(), addresses.copy())
    return output


@pytest.mark.parametrize("width", WIDTHS)
def test_every_grouping_of_a_bag_equals_the_definition(width):
    for bit_count in BIT_COUNTS:
        rows = draw_rows(width, bit_count)
        for owner_bag_length, reply_count in ((1, 1), (6, 1), (1, 6), (3, 2)):
            bag_length = owner_bag_length * reply_count
            totals = round_rows(rows, bit_count).reshape(-1, bag_length, width).sum(axis=1)
            expected = round_rows(totals, bit_count).astype(np.float32).tobytes()
            assert pool_in_one_process(rows, bag_length, bit_count).tobytes() == expected
            for is_packed in (True, False):
                encoding = Encoding(is_packed, bit_count, bit_count)
                output, _ = exchange_rows(rows, encoding, owner_bag_length, reply_count)
                assert output.tobytes() == expected, (bit_count, owner_bag_length, reply_count)


@pytest.mark.parametrize("width", [32, 128, 256])
@pytest.mark.parametrize("bag_length", [1, 6])
def test_rows_and_finished_sums_take_exactly_the_bit_count(width, bag_length):
    for bit_count in BIT_COUNTS:
        encoding = Encoding(True, bit_count, bit_count)
        output, byte_count = exchange_rows(draw_rows(width, bit_count), encoding, bag_length, 1)
        assert byte_count == len(output) * (2 + width // 32 + width * bit_count // 8)


@pytest.mark.parametrize("width", [48, 128])
@pytest.mark.parametrize("addend_count", [1, 3])
def test_gradients_and_their_sums_are_lossless_in_the_fewest_bits(width, addend_count):
    for bit_count in BIT_COUNTS:
        limit = 2 ** (bit_count - 1) - 1
        integers = np.random.default_rng(0).integers(-limit, limit, (2 * addend_count, width))
        integers[:, 0] = -limit
        gradients = (integers * 2.0**-30).astype(np.float32)
        encoding = Encoding(True, min_bit_count=4)
        output, byte_count = exchange_rows(gradients, encoding, addend_count, 2)
        np.testing.assert_array_equal(output[0], np.float32(integers.sum(axis=0) * 2.0**-30))
        assert byte_count == 2 * (2 + width * ((addend_count * limit).bit_length() + 1) // 8)


@pytest.mark.parametrize("width", [5, 128, 144, 256])
def test_unrounded_bags_are_summed_in_input_order(width):
    rng = np.random.default_rng(width)
    rows = np.ldexp(rng.standard_normal((90, width)), rng.integers(-30, 30, (90, width)))
    rows, offsets = rows.astype(np.float32), np.array([0, 1, 1, 40, 90], np.int32)
    addresses = rows.ctypes.data + rows.strides[0] * np.arange(len(rows))
    features = FeatureArrays(np.array([0]), np.array([width]), np.array([False]))
    output = np.empty((3, width), np.float32)
    pool_rows(addresses, offsets, 4, features, output.ravel(), targets := addresses.copy())
    expected = [bag.cumsum(axis=0, dtype=np.float64)[-1] for bag in np.split(rows, [1, 40])]
    np.testing.assert_array_equal(output, np.float32(expected))
    assert np.array_equal(targets - output.ctypes.data, np.repeat([0, 4, 8], [1, 39, 50]) * width)
