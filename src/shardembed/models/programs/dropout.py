"""Draws the masks of PyTorch's dropout from its generator's state, with vector instructions.

PyTorch takes two words of a Mersenne Twister for each element, one at a time.
"""

import math
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.jit.compilation import inline_kernel, kernel

WORD_COUNT, LAG = 624, 397
# Indices into `torch.get_rng_state()` as 32-bit values. Each word of the state takes two.
LEFT_COUNT_INDEX, POSITION_INDEX, STATE_INDEX = 2, 4, 6


@inline_kernel
def twist_word(word: np.uint32, next_word: np.uint32) -> np.uint32:
    mixed = np.uint32((word & np.uint32(0x80000000)) | (next_word & np.uint32(0x7FFFFFFF)))
    return np.uint32(
        np.uint32(mixed >> 1) ^ (np.uint32(0x9908B0DF) if next_word & 1 else np.uint32(0))
    )


@inline_kernel
def temper_word(word: np.uint32) -> np.uint32:
    word = np.uint32(word ^ np.uint32(word >> 11))
    word = np.uint32(word ^ (np.uint32(word << 7) & np.uint32(0x9D2C5680)))
    word = np.uint32(word ^ (np.uint32(word << 15) & np.uint32(0xEFC60000)))
    return np.uint32(word ^ np.uint32(word >> 18))


@kernel
def fill_mask(state: NDArray[np.uint32], mask: NDArray[np.bool_], threshold: int) -> None:
    """An element is true if the lower 53 bits of its two words are below `threshold`."""
    # The generator's state, followed by the next one.
    words, tempered = np.empty(2 * WORD_COUNT, np.uint32), np.empty(2 * WORD_COUNT, np.uint32)
    for index in range(WORD_COUNT):
        words[index] = state[STATE_INDEX + 2 * index]
    position, start = WORD_COUNT + 1 - np.int64(state[LEFT_COUNT_INDEX]), 0
    while start < len(mask):
        for index in range(WORD_COUNT):
            words[WORD_COUNT + index] = words[LAG + index] ^ twist_word(
                words[index], words[index + 1]
            )
        count, unused = min(WORD_COUNT // 2, len(mask) - start), words[position:]
        for index in range(2 * count):
            tempered[index] = temper_word(unused[index])
        pairs, target = tempered.view(np.uint64), mask[start:]
        for index in range(count):
            value = (pairs[index] >> np.uint64(32)) | (pairs[index] << np.uint64(32))
            target[index] = (value & np.uint64(2**53 - 1)) < np.uint64(threshold)
        position, start = position + 2 * count, start + count
        if position > WORD_COUNT:
            position -= WORD_COUNT
            for index in range(WORD_COUNT):
                words[index] = words[WORD_COUNT + index]
    for index in range(WORD_COUNT):
        state[STATE_INDEX + 2 * index] = words[index]
    state[LEFT_COUNT_INDEX], state[POSITION_INDEX] = WORD_COUNT + 1 - position, position


def draw_mask(shape: Sequence[int], probability: float, previous: object = None) -> Tensor:
    """Do as `torch.empty(shape, dtype=torch.bool).bernoulli_(probability)`."""
    state, mask = torch.get_rng_state(), torch.empty(shape, dtype=torch.bool)
    fill_mask(
        state.numpy().view(np.uint32), mask.numpy().reshape(-1), math.ceil(probability * 2**53)
    )
    torch.set_rng_state(state)
    return mask
