"""The samples of a large input whose selection hash is below a threshold.

An input that is over 25 times smaller shares too few registers with its sketch, but that input's
registers can be looked up here. All hosts together send each entry about once, whereas each would
send its own minimum for every further register. See journal/design/publication.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.data.statistics.records import Proportion
from shardembed.data.statistics.sample_sketches import (
    RANK_SHIFT,
    SAMPLE_REGISTER_COUNT,
    SampleSketch,
    compress_registers,
    encode_hashes,
)

# One row for each selection hash, sorted: `encode_hashes` of it, and the sum of the fingerprints.
SampleSubset = NDArray[np.uint32]

MAX_SUBSET_SIZE = 2**14  # The expected one. Each entry adds 8 bytes to every manifest.
MIN_SAMPLING_INTERVAL = 32


def choose_subset_threshold(row_count: int) -> int:
    """Return 0 if the subset would be no larger than the sketch."""
    if row_count <= MIN_SAMPLING_INTERVAL * SAMPLE_REGISTER_COUNT:
        return 0
    return min(2**64 // MIN_SAMPLING_INTERVAL, 2**64 * MAX_SUBSET_SIZE // row_count)


def select_subset(registers: SampleSketch, threshold: np.uint64) -> SampleSubset:
    """`registers` is a result of `sketch_samples`. The entries are not yet merged."""
    hashes, fingerprints = registers[registers[:, 0] < threshold].T
    return np.stack([encode_hashes(hashes), fingerprints.astype(np.uint32)], axis=1)


def decode_subset(content: bytes) -> SampleSubset:
    return np.frombuffer(content, "<u4").reshape(-1, 2)


def merge_subsets(subsets: Sequence[SampleSubset]) -> SampleSubset:
    entries = np.concatenate([decode_subset(b""), *subsets])
    hashes, indices = np.unique(entries[:, 0], return_inverse=True)
    sums = np.zeros_like(hashes)
    np.add.at(sums, indices, entries[:, 1])
    return np.stack([hashes, sums], axis=1)


def compress_subset(content: bytes) -> bytes:
    """Return 4 bytes for each entry, in the form of `compress_sample_sketch`."""
    return compress_registers(*decode_subset(content).T)


def estimate_subset_repetition(sketch: bytes, subset: bytes, threshold: int) -> Proportion:
    """Return how many of a uniform part of the distinct samples of `sketch` are in `subset`.

    Both are compressed. A sample counts only if it occurs equally often in both inputs.
    """
    registers = np.frombuffer(sketch, "<u4")
    max_rank = encode_hashes(np.array([threshold], np.uint64)) >> RANK_SHIFT
    sampled = registers[registers >> RANK_SHIFT < max_rank]
    return Proportion(int(np.isin(sampled, np.frombuffer(subset, "<u4")).sum()), len(sampled))
