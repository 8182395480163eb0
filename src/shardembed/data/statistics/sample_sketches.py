"""A MinHash sketch of whole samples, which does not depend on their order or their files.

A selection hash of a few columns picks a register. The register keeps the lowest such hash, and the
sum of the fingerprints of all samples that have it. A fingerprint covers every column, so equal
sums mean the same samples, each as often. See journal/design/publication.md.
"""

from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.data.statistics.records import Proportion
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.rows import mix_bits

# One row for each register: the selection hash and the sum of fingerprints.
SampleSketch = NDArray[np.uint64]

SAMPLE_REGISTER_COUNT = 512
EMPTY_HASH = np.uint64(2**64 - 1)
NO_SUBSET_THRESHOLD = np.uint64(0)
# Of the sparse features, and of the dense ones.
MAX_SELECTION_COLUMN_COUNT = 16
# The part of a compressed register that orders it: the high half of its hash as a float32.
RANK_SHIFT = 16
NO_SEQUENCE_VALUES = np.empty((0, 0), np.float32)


class ColumnSalts(NamedTuple):
    """Hashes of the columns' names, so that their order in the job file does not matter."""

    labels: NDArray[np.uint64]
    dense: NDArray[np.uint64]
    features: NDArray[np.uint64]
    sequence_values: NDArray[np.uint64]
    # The indices of the columns in the selection hash.
    selected_dense: NDArray[np.int64]
    selected_features: NDArray[np.int64]
    # Every sample with a lower selection hash gets a fingerprint. See `sample_subsets`.
    subset_threshold: np.uint64 = NO_SUBSET_THRESHOLD


def build_column_salts(job: Job, subset_threshold: int = 0) -> ColumnSalts:
    value_names = []
    for group in job.data.sequences:
        indices = range(group.max_length)
        value_names += [group.name, *(f"{x}[{i}]" for i in indices for x in group.dense_features)]
    labels, dense, features, sequence_values = (
        np.array([xxhash.xxh3_64_intdigest(name.encode()) for name in names], np.uint64)
        for names in (
            job.data.label_names,
            job.data.dense_features,
            [feature.name for feature in job.features],
            value_names,
        )
    )
    dense_indices, feature_indices = (
        salts.argsort(kind="stable")[:MAX_SELECTION_COLUMN_COUNT] for salts in (dense, features)
    )
    return ColumnSalts(
        labels,
        dense,
        features,
        sequence_values,
        dense_indices,
        feature_indices,
        np.uint64(subset_threshold),
    )


def create_sample_sketch() -> SampleSketch:
    return np.tile(np.array([EMPTY_HASH, 0], np.uint64), (SAMPLE_REGISTER_COUNT, 1))


def decode_sample_sketch(content: bytes | memoryview) -> SampleSketch:
    return np.frombuffer(content, np.uint64).reshape(-1, 2).copy()


@inline_kernel
def hash_number(value: np.float32, salt: np.uint64) -> np.uint64:
    return mix_bits(salt + np.uint64(np.float32(value).view(np.uint32)))


@inline_kernel
def add_fingerprint(sketch: SampleSketch, selection: np.uint64, fingerprint: np.uint64) -> None:
    register = selection % np.uint64(SAMPLE_REGISTER_COUNT)
    if selection < sketch[register, 0]:
        sketch[register, 0], sketch[register, 1] = selection, fingerprint
    elif selection == sketch[register, 0]:
        sketch[register, 1] += fingerprint


@kernel
def merge_sample_registers(registers: SampleSketch, sketch: SampleSketch) -> None:
    for index in range(len(registers)):
        add_fingerprint(sketch, registers[index, 0], registers[index, 1])


@kernel
def compute_sample_registers(
    labels: NDArray[np.float32],
    weights: NDArray[np.float32],
    dense: NDArray[np.float32],
    sequence_values: NDArray[np.float32],
    offsets: NDArray[np.int32],
    keys: NDArray[np.int64],
    start: int,
    stop: int,
    salts: ColumnSalts,
    known_sketch: SampleSketch,
) -> SampleSketch:
    sample_count, selections = len(labels), np.zeros(stop - start, np.uint64)
    for feature in salts.selected_features:
        bounds = offsets[feature * sample_count + start : feature * sample_count + stop + 1]
        for index in range(len(selections)):
            if bounds[index + 1] > bounds[index]:
                key = np.uint64(keys[bounds[index + 1] - 1])
                selections[index] += mix_bits(salts.features[feature] + key)
    minima = known_sketch[:, 0].copy()
    for sample in range(start, stop):
        selection = selections[sample - start]
        for column in range(len(salts.labels)):
            selection += hash_number(labels[sample, column], salts.labels[column])
        for column in salts.selected_dense:
            selection += hash_number(dense[sample, column], salts.dense[column])
        selections[sample - start] = selection
        if not np.signbit(weights[sample]):  # Otherwise it is a placeholder.
            register = selection % np.uint64(SAMPLE_REGISTER_COUNT)
            minima[register] = min(minima[register], selection)
    registers, register_count = np.empty((stop - start, 2), np.uint64), 0
    for sample in range(start, stop):
        selection = selections[sample - start]
        is_lowest = selection == minima[selection % np.uint64(SAMPLE_REGISTER_COUNT)]
        if not (is_lowest or selection < salts.subset_threshold) or np.signbit(weights[sample]):
            continue
        fingerprint = hash_number(weights[sample], selection)
        for column in range(len(salts.dense)):
            fingerprint += hash_number(dense[sample, column], salts.dense[column])
        for column, salt in enumerate(salts.sequence_values):
            fingerprint += hash_number(sequence_values[sample, column], salt)
        for feature in range(len(salts.features)):
            bag, bag_hash = feature * sample_count + sample, salts.features[feature]
            for index in range(offsets[bag], offsets[bag + 1]):
                bag_hash = mix_bits(bag_hash + np.uint64(keys[index]))
            fingerprint += bag_hash
        registers[register_count, 0] = selection
        registers[register_count, 1] = mix_bits(fingerprint)
        register_count += 1
    return registers[:register_count].copy()


def sketch_samples(
    batch: SampleBatch, start: int, stop: int, salts: ColumnSalts, known_sketch: SampleSketch
) -> SampleSketch:
    """Return a register for each sample of `start` to `stop` that would change `known_sketch`.

    Those below `salts.subset_threshold` have one too. Another thread may lower `known_sketch`.
    """
    values = NO_SEQUENCE_VALUES if batch.sequence_values is None else batch.sequence_values
    arrays = (batch.labels, batch.sample_weights, batch.dense, values, batch.offsets, batch.ids)
    return compute_sample_registers(*arrays, start, stop, salts, known_sketch)


def encode_hashes(hashes: NDArray[np.uint64]) -> NDArray[np.uint32]:
    """Keep their order, and the same number of significant bits of each."""
    return hashes.astype(np.float32).view(np.uint32)


def compress_registers(hashes: NDArray[np.uint32], sums: NDArray[np.integer]) -> bytes:
    return (hashes >> RANK_SHIFT << RANK_SHIFT | sums.astype(np.uint16)).astype("<u4").tobytes()


def compress_sample_sketch(content: bytes) -> bytes:
    """Return 4 bytes for each register, which can be compared but no longer merged."""
    hashes, sums = decode_sample_sketch(content).T
    return compress_registers(encode_hashes(hashes), sums)


def estimate_repetition(compressed: bytes, other: bytes) -> Proportion:
    """Return how many of a uniform subset of the distinct samples occur equally often in both.

    The subset is of the input that has fewer distinct samples.
    """
    empty = compress_sample_sketch(create_sample_sketch().tobytes())
    first, second, empty_registers = (np.frombuffer(x, "<u4") for x in (compressed, other, empty))
    is_used = (first != empty_registers) | (second != empty_registers)
    first, second = first[is_used], second[is_used]
    first_ranks, second_ranks = first >> RANK_SHIFT, second >> RANK_SHIFT
    total = min(np.sum(first_ranks <= second_ranks), np.sum(second_ranks <= first_ranks))
    return Proportion(int(np.sum(first == second)), int(total))
