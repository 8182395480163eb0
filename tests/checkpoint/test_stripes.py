"""The stored bytes of stripes, compared with docs/commit-format.md, and their decoding."""

import functools
import itertools
import math
import random

import numpy as np
import pytest

from shardembed.checkpoint.format.records import Piece, StoredFile
from shardembed.checkpoint.redundancy.stripes import assemble_range, encode_block, locate_range


@functools.cache
def build_product_table():
    """Multiplication in GF(2^8), modulo the polynomial 0x11D."""
    products, shifted = np.zeros((256, 256), int), np.arange(256)
    for bit in range(8):
        products ^= np.outer(np.arange(256) >> bit & 1, shifted)
        shifted = (shifted << 1) ^ (shifted >> 7) * 0x11D
    return products.astype(np.uint8)


def encode_as_documented(content, data_stripe_count, parity_count, code):
    row_bytes = data_stripe_count * (2**20 if code == "xor" else 2**12)
    padded = np.frombuffer(content + bytes(-len(content) % data_stripe_count), np.uint8)
    rows = np.split(padded, range(row_bytes, len(padded), row_bytes))
    data_stripes = list(np.hstack([row.reshape(data_stripe_count, -1) for row in rows]))
    if code == "xor":
        return [*data_stripes, np.bitwise_xor.reduce(data_stripes)]
    products = build_product_table()
    inverses = (products == 1).argmax(axis=1)
    return data_stripes + [
        np.bitwise_xor.reduce([products[inverses[i ^ j], x] for j, x in enumerate(data_stripes)])
        for i in range(data_stripe_count, data_stripe_count + parity_count)
    ]


def build_file(content, data_stripe_count, parity_count, code):
    pieces = (Piece("", ""),) * (1 + data_stripe_count + parity_count)
    return StoredFile(len(content), 0, data_stripe_count, pieces, code)


@pytest.mark.parametrize(("data_stripe_count", "parity_count"), [(2, 1), (3, 1), (8, 3), (16, 7)])
@pytest.mark.parametrize(("row_count", "tail_bytes"), [(0, 1), (1, -1), (2, 0), (19, 777)])
def test_stripes_have_the_documented_bytes(data_stripe_count, parity_count, row_count, tail_bytes):
    content = random.Random(0).randbytes(row_count * data_stripe_count * 2**12 + tail_bytes)
    block = np.frombuffer(content, np.uint8)
    stripes = encode_block(block, data_stripe_count, data_stripe_count + parity_count)
    expected = encode_as_documented(content, data_stripe_count, parity_count, "cauchy")
    assert np.array_equal(stripes, expected)


# ISA-L's Vandermonde matrix fails for some patterns of 10 + 5.
@pytest.mark.parametrize(("data_stripe_count", "parity_count"), [(2, 1), (3, 6), (8, 3), (10, 5)])
def test_every_erasure_pattern_is_decoded(data_stripe_count, parity_count):
    content = random.Random(0).randbytes(997)
    arguments = content, data_stripe_count, parity_count, "cauchy"
    file, stripes = build_file(*arguments), encode_as_documented(*arguments)
    for parts in itertools.combinations(enumerate(stripes, 1), data_stripe_count):
        assert assemble_range(file, 0, len(content), dict(parts)).tobytes() == content


@pytest.mark.parametrize(
    ("data_stripe_count", "parity_count", "code", "byte_count"),
    [
        (2, 1, "cauchy", 2**15),
        (3, 1, "cauchy", 6 * 2**12 - 1),
        (16, 7, "cauchy", 5),
        (16, 7, "cauchy", 1_200_007),
        (2, 1, "xor", 2**22 + 12_345),
        (8, 1, "xor", 100_003),
    ],
)
def test_any_range_is_read_from_its_stripes_or_from_any_others(
    data_stripe_count, parity_count, code, byte_count
):
    rng = random.Random(0)
    content = rng.randbytes(byte_count)
    arguments = content, data_stripe_count, parity_count, code
    file, stripes = build_file(*arguments), encode_as_documented(*arguments)
    for _ in range(60):
        count = math.ceil(byte_count ** rng.random())
        offset = rng.choice([0, byte_count - count, rng.randint(0, byte_count - count)])
        own_indices, start, stop = locate_range(file, offset, count)
        for indices in (own_indices, rng.sample(range(1, len(file.pieces)), data_stripe_count)):
            parts = {index: stripes[index - 1][start:stop] for index in indices}
            actual = assemble_range(file, offset, count, parts).tobytes()
            assert actual == content[offset : offset + count]
