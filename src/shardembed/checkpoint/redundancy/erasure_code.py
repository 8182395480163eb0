"""The Reed-Solomon code of the parity stripes: ISA-L's Cauchy matrix in GF(2^8).

The code is bytewise, so any range of the stripes is encoded and decoded by itself.
See docs/commit-format.md.
"""

import functools
from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.files import ByteArray

POLYNOMIAL = 0x11D


@functools.cache
def build_field_tables() -> tuple[ByteArray, ByteArray]:
    """Return the product of each pair of bytes, and the inverse of each byte."""
    products, shifted = np.zeros((256, 256), np.int64), np.arange(256)
    for bit in range(8):
        products ^= np.outer(np.arange(256) >> bit & 1, shifted)
        shifted = shifted << 1 ^ POLYNOMIAL * (shifted >> 7)
    return products.astype(np.uint8), (products == 1).argmax(axis=1).astype(np.uint8)


def build_matrix(data_stripe_count: int, stripe_indices: Iterable[int]) -> ByteArray:
    """Return the coefficients of the data stripes in each of `stripe_indices`, counted from 0."""
    inverses, columns = build_field_tables()[1], np.arange(data_stripe_count)
    rows = [
        columns == i if i < data_stripe_count else inverses[i ^ columns] for i in stripe_indices
    ]
    return np.array(rows, np.uint8).reshape(-1, data_stripe_count)


def invert_matrix(matrix: ByteArray) -> ByteArray:
    """Apply Gauss-Jordan elimination. Any square choice of the code's rows is invertible."""
    (products, inverses), size = build_field_tables(), len(matrix)
    rows = np.hstack([matrix, np.eye(size, dtype=np.uint8)])
    for column in range(size):
        pivot_index = column + np.flatnonzero(rows[column:, column])[0]
        pivot = products[inverses[rows[pivot_index, column]], rows[pivot_index]]
        rows[pivot_index] = rows[column]
        rows ^= products[rows[:, column, None], pivot]
        rows[column] = pivot
    return rows[:, size:]


def list_terms(matrix: ByteArray) -> NDArray[np.int64]:
    """Return for each row and each bit, highest first, a count and that many column indices.

    They are those of the coefficients that have that bit.
    """
    terms = []
    for row in matrix.tolist():
        for bit in reversed(range(8)):
            indices = [index for index, coefficient in enumerate(row) if coefficient >> bit & 1]
            terms += [len(indices), *indices]
    return np.array(terms, np.int64)


@functools.cache
def list_encoding_terms(data_stripe_count: int, stripe_count: int) -> NDArray[np.int64]:
    """Return the terms of the parity stripes."""
    return list_terms(build_matrix(data_stripe_count, range(data_stripe_count, stripe_count)))


@functools.lru_cache(1024)
def list_decoding_terms(stripe_indices: tuple[int, ...]) -> NDArray[np.int64]:
    """Return the terms that give each data stripe that is not among `stripe_indices` from them."""
    count = len(stripe_indices)
    inverse = invert_matrix(build_matrix(count, stripe_indices))
    return list_terms(inverse[[index not in stripe_indices for index in range(count)]])


def decode_xor_stripes(stripes: Mapping[int, ByteArray], data_stripes: ByteArray) -> None:
    """Fill the rows of `data_stripes`, for the one parity stripe of the commit formats 1 and 2."""
    missing_stripe = functools.reduce(np.bitwise_xor, stripes.values())
    for index, output in enumerate(data_stripes):
        output[:] = stripes.get(index, missing_stripe)
