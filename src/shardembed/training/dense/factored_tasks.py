"""The task kernel of a `deepfm` whose gradients are factored.

It reads each vector with one source where that source lies, and stores only the other vectors.

See journal/design/factored-gradients.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.kernels.state import TASK_FINISHED, WORKER
from shardembed.engine.kernels.tasks import get_engine
from shardembed.exchange.sums.factored import (
    MODEL_VECTOR,
    MODEL_VECTOR_BYTES,
    expand_any_gradient,
    get_group,
    read_value,
)
from shardembed.exchange.sums.lists import HEADER_BITS
from shardembed.exchange.sums.outputs import write_sums
from shardembed.exchange.sums.sources import (
    PAGE_WALK_COUNT,
    SOURCE_PREFETCH_DISTANCE,
    prefetch_reference,
)
from shardembed.exchange.task_arguments import view_array, view_sums
from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import select_value
from shardembed.jit.records import view_element, view_record
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.models.kernels.deepfm import (
    VISIT,
    add_group_vector,
    clear_group_sums,
    locate_group_rows,
    locate_sample_rows,
)
from shardembed.models.kernels.network import (
    MicroBatch,
    get_block,
    get_network,
    set_inputs,
)
from shardembed.models.kernels.pairwise_sum import sum_pairwise
from shardembed.models.kernels.passes import backpropagate_logits
from shardembed.numerics.codec import get_magnitude_bits
from shardembed.numerics.factored_gradients import (
    MAX_SAFE_FACTOR,
    SAMPLE_FACTORS,
    count_factor_bytes,
    locate_group_gradient,
    locate_total,
)
from shardembed.numerics.gradients import FeatureArrays
from shardembed.system.addresses import Address
from shardembed.training.dense.compiled_tasks import (
    MICRO_BATCH_INPUT,
    compute_loss,
    get_samples,
    get_settings,
    locate_micro_batch,
    report_non_finite,
    view_features,
)

get_factor_bytes = inline_kernel(count_factor_bytes)


@inline_kernel
def resolve_values(vectors: Address, count: int, references: NDArray[np.int64]) -> None:
    replies = view_unsigned(references)
    for index in range(count):  # Branch-free: whether a value is a reply is unpredictable.
        vector = view_element(vectors, index, MODEL_VECTOR)
        reply = replies[max(~vector.value, 0)]
        vector.value = select_value(vector.value < 0, reply, vector.value)


@inline_kernel
def add_values(
    width: int,
    base: Address,
    batch: MicroBatch,
    vectors: Address,
    count: int,
    factors: int,
    row_bit_count: int,
    buffer: int,
) -> None:
    """Do as `add_group_vectors`. `factors` is the arena offset of the first sample's."""
    rows = locate_group_rows(batch, batch.activations)
    line_count = np.uint32(get_factor_bytes(width, get_network(batch).group_count) >> 6)
    for index in range(count):
        if index % PAGE_WALK_COUNT == 0:
            for ahead in range(index + PAGE_WALK_COUNT, min(index + 2 * PAGE_WALK_COUNT, count)):
                value = view_element(vectors, ahead, MODEL_VECTOR).value
                simd.prefetch(base + (value >> HEADER_BITS))
        ahead = min(index + SOURCE_PREFETCH_DISTANCE, count - 1)
        prefetch_reference(base, view_element(vectors, ahead, MODEL_VECTOR).value, width)
        vector = view_element(vectors, index, MODEL_VECTOR)
        sample = np.uint32((vector.factors >> HEADER_BITS) - factors >> 6) // line_count
        value = read_value(base, vector, width, row_bit_count, buffer)
        add_group_vector(rows, width, value, np.int64(sample), get_group(vector))


@inline_kernel
def copy_factor(source: Address, target: Address, width: int, largest: simd.Vector) -> simd.Vector:
    """Return the lane-wise maximum of `largest` and the bits of the copied magnitudes."""
    for column in range(0, width, LANE_COUNT):
        values = simd.load_prefix(source + 4 * column, np.float32, width - column)
        simd.store(target + 4 * column, values)
        largest = simd.maximum(get_magnitude_bits(values), largest)
    return largest


@inline_kernel
def store_factors(
    batch: MicroBatch, logit_gradients: NDArray[np.float32], features: FeatureArrays, output: int
) -> bool:
    """Write the factors of each sample. Return False if one of their gradients may overflow."""
    rows, lanes = locate_group_rows(batch, batch.gradients), simd.get_narrow_lanes()
    width, group_count, largest = get_block(batch, 0).width, get_network(batch).group_count, lanes
    for sample in range(batch.sample_count):
        factors = view_record(output, SAMPLE_FACTORS)
        factors.interaction_gradient = sum_pairwise(logit_gradients[sample])
        factors.gradient_bit_count = features.gradient_bit_count
        factors.row_bit_count = features.row_bit_count
        _, total, squares = locate_sample_rows(rows, width, sample, 0)
        for values in simd.load(squares, np.float32), simd.load_prefix(output, np.float32, 1):
            largest = simd.maximum(get_magnitude_bits(values), largest)
        largest = copy_factor(total, locate_total(output), width, largest)
        for group in range(group_count):
            source = locate_sample_rows(rows, width, sample, group)[0]
            largest = copy_factor(
                source, locate_group_gradient(output, group, width), width, largest
            )
        output += get_factor_bytes(width, group_count)
    return simd.reduce_maximum(largest) < simd.reinterpret(np.float32(MAX_SAFE_FACTOR), np.int32)


@kernel
def train_factored_micro_batch(worker_address: Address) -> int:
    """Do as `train_micro_batch` without pooling weights."""
    worker = view_record(worker_address, WORKER)
    instance, base, scratch = worker.instance, get_engine(worker.instance).base, worker.scratch
    settings, samples = get_settings(instance), get_samples(instance)
    index = view_array(instance, samples.round_starts, np.int64)[settings.round_index] + worker.task
    part = view_element(base + samples.micro_batches, index, MICRO_BATCH_INPUT)
    batch, features = locate_micro_batch(worker, index), view_features(base, settings)
    first_sample, width = index * settings.micro_batch_size, get_block(batch, 0).width
    dense_width = get_block(batch, get_network(batch).dense_block).width
    no_vectors = view_memory(base, 0, np.int64), view_memory(base, 0, np.int32)
    set_inputs(
        batch, base + samples.dense + 4 * first_sample * dense_width, base, base, *no_vectors
    )
    sums, references = (
        view_sums(instance, samples),
        view_array(instance, samples.references, np.int64),
    )
    slices = (sums, references, part.input_slice_start, part.input_slice_stop)
    write_sums(base, scratch, *slices, base + settings.vectors, features.row_bit_count)
    vectors = base + samples.model_vectors + MODEL_VECTOR_BYTES * part.vector_start
    count, factors = part.vector_stop - part.vector_start, settings.vectors + 4 * part.float_start
    resolve_values(vectors, count, references)
    clear_group_sums(batch)
    values = (base, batch, vectors, count, factors, features.row_bit_count, scratch)
    if width == WIDE_LANE_COUNT:
        add_values(WIDE_LANE_COUNT, *values)
    else:
        add_values(width, *values)
    logit_gradients = compute_loss(worker, batch, first_sample)
    no_visits, bit_count = view_memory(base, 0, VISIT), features.gradient_bit_count
    backpropagate_logits(
        batch, batch.sample_count, logit_gradients, base, base, no_visits, bit_count
    )
    is_safe, is_finite = store_factors(batch, logit_gradients, features, base + factors), True
    for position in range(count):
        address = vectors + MODEL_VECTOR_BYTES * position
        vector = view_record(address, MODEL_VECTOR)
        if vector.factors & 1:
            target = base + (vector.value >> HEADER_BITS)
            is_finite &= expand_any_gradient(base, address, width, target)
        elif not is_safe:
            is_finite &= expand_any_gradient(base, address, width, scratch)
    if not is_finite:
        report_non_finite(instance, 0)
    return TASK_FINISHED
