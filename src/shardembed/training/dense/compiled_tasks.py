"""The task kernels of `mlp` and `deepfm`: a whole micro-batch, and a range of dense gradients."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.data.kernels.bags import Bags, slice_bags
from shardembed.engine.kernels.state import INSTANCE, TASK_FINISHED, WORKER
from shardembed.engine.kernels.tasks import get_engine, locate_argument, locate_settings
from shardembed.exchange.requester import MicroBatchInput
from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.sums.outputs import write_sums
from shardembed.exchange.task_arguments import get_group_range, view_array, view_sums
from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, view_element, view_record
from shardembed.models.kernels.deepfm import VISIT, add_group_vectors, start_group_sums
from shardembed.models.kernels.gradients import compute_cross_entropy
from shardembed.models.kernels.interaction import apply_pooling_weights, index_vectors
from shardembed.models.kernels.network import (
    NETWORK,
    MicroBatch,
    count_tiles,
    get_block,
    get_layer,
    get_network,
    set_inputs,
)
from shardembed.models.kernels.passes import backpropagate_logits, compute_logits
from shardembed.models.kernels.weight_gradients import add_weight_gradients, count_panel_rows
from shardembed.numerics.dense_sums import Accumulator, add_dense_values
from shardembed.numerics.gradients import FeatureArrays, round_vector_gradients
from shardembed.numerics.progress import round_loss
from shardembed.system.addresses import Address

# In both records, arrays and buffers are arena offsets.
MODEL_SETTINGS = define_record(
    "argument",
    "round_index",
    "weight_task_count",
    "worker_count",
    "micro_batch_size",
    "network",
    "parameters",
    "vectors",  # The engine's vectors, and then their gradients.
    "retained_vectors",  # For `mlp`, the model's vectors at the same float indices.
    "activations",
    "gradients",  # `gradient_bytes` for each worker.
    "gradient_bytes",
    *Accumulator._fields,
    "is_non_finite",
    "loss_sums",
    "feature_count",
    *FeatureArrays._fields,
    "has_pooling_weights",
    "is_weighted",
    "is_mean",
    "is_sequence",
)
STEP_SAMPLES = define_record(
    *("sample_count", "labels", "sample_weights", "dense", "offsets"),
    *("id_weights", "id_weight_count", "round_starts", "micro_batches"),
    *(*SumList._fields, "references"),  # The input slices.
    "model_vectors",
)
MICRO_BATCH_INPUT = define_record(*MicroBatchInput._fields)

round_loss_sum = inline_kernel(round_loss)


@inline_kernel
def get_settings(instance: int) -> Record:
    return view_record(locate_settings(instance), MODEL_SETTINGS)


@inline_kernel
def get_samples(instance: int) -> Record:
    return view_record(locate_argument(instance, get_settings(instance).argument), STEP_SAMPLES)


@inline_kernel
def locate_micro_batch(worker: Record, index: int) -> MicroBatch:
    settings, samples = get_settings(worker.instance), get_samples(worker.instance)
    base = get_engine(worker.instance).base
    size, network = settings.micro_batch_size, view_record(base + settings.network, NETWORK)
    return MicroBatch(
        base + settings.network,
        base + settings.parameters,
        base + settings.activations + index * count_tiles(size) * network.tile_bytes,
        base + settings.gradients + worker.index * settings.gradient_bytes,
        min(size, samples.sample_count - index * size),
    )


@inline_kernel
def report_non_finite(instance: int, index: int) -> None:
    """Set the flag `index` of `check_finite_gradients`."""
    view_array(instance, get_settings(instance).is_non_finite, np.bool_)[index] = True


@inline_kernel
def get_accumulator(base: Address, settings: Record) -> Accumulator:
    arrays = (base + settings.terms, base + settings.spill_counts, base + settings.is_spilled)
    return Accumulator(*arrays, settings.max_term_count, settings.value_count)


@inline_kernel
def view_features(base: Address, settings: Record) -> FeatureArrays:
    count = settings.feature_count
    return FeatureArrays(
        view_memory(base + settings.table_indices, count, np.int64),
        view_memory(base + settings.widths, count, np.int64),
        view_memory(base + settings.is_per_id, count, np.bool_),
        settings.gradient_bit_count,
        settings.row_bit_count,
    )


@inline_kernel
def slice_offsets(instance: int, first_sample: int, batch: MicroBatch) -> Bags:
    settings, samples = get_settings(instance), get_samples(instance)
    base = get_engine(instance).base
    return slice_bags(
        view_memory(
            base + samples.offsets, settings.feature_count * samples.sample_count + 1, np.int32
        ),
        view_memory(base, 0, np.int64),  # The model reads no IDs.
        view_memory(base + samples.id_weights, samples.id_weight_count, np.float32),
        samples.sample_count,
        first_sample,
        first_sample + batch.sample_count,
    )


@inline_kernel
def compute_loss(worker: Record, batch: MicroBatch, first_sample: int) -> NDArray[np.float32]:
    """Run the forward pass, store each micro-batch's loss, and return the logits' gradients."""
    settings, samples = get_settings(worker.instance), get_samples(worker.instance)
    base = get_engine(worker.instance).base
    shape = (batch.sample_count, get_layer(batch, get_network(batch).layer_count - 1).output_width)
    labels = view_memory(base + samples.labels + 4 * first_sample * shape[1], shape, np.float32)
    weights = view_memory(base + samples.sample_weights + 4 * first_sample, shape[0], np.float32)
    logits = np.empty(shape, np.float32)
    compute_logits(batch, logits)
    loss_sums = view_array(worker.instance, settings.loss_sums, np.float64)
    for start in range(0, batch.sample_count, settings.micro_batch_size):
        part = logits[start : start + settings.micro_batch_size]
        loss_sum = compute_cross_entropy(part, labels[start:], weights[start:], part)
        index = (first_sample + start) // settings.micro_batch_size
        loss_sums[index] = round_loss_sum(loss_sum)
    return logits


@kernel
def count_micro_batches(instance: int) -> int:
    settings, samples = get_settings(instance), get_samples(instance)
    start, stop = get_group_range(instance, samples.round_starts, settings.round_index, 1)
    return stop - start


@kernel
def train_micro_batch(worker_address: Address) -> int:
    """Do as `compute_gradients` after pooling, but leave the dense gradients to the next kernel."""
    worker = view_record(worker_address, WORKER)
    instance, base = worker.instance, get_engine(worker.instance).base
    settings, samples = get_settings(instance), get_samples(instance)
    index = view_array(instance, samples.round_starts, np.int64)[settings.round_index] + worker.task
    part = view_element(base + samples.micro_batches, index, MICRO_BATCH_INPUT)
    batch, features = locate_micro_batch(worker, index), view_features(base, settings)
    network, first_sample = get_network(batch), index * settings.micro_batch_size
    offsets, _, id_weights = slice_offsets(instance, first_sample, batch)
    is_sequence = view_array(instance, settings.is_sequence, np.bool_)
    vector_starts, value_starts, sample_indices = index_vectors(
        offsets, batch.sample_count, features.widths, is_sequence
    )
    weighting = (
        offsets,
        id_weights,
        batch.sample_count,
        features.widths,
        view_array(instance, settings.is_weighted, np.bool_),
        view_array(instance, settings.is_mean, np.bool_),
        is_sequence,
    )
    has_weights = settings.has_pooling_weights != 0
    vectors = view_array(instance, settings.vectors + 4 * part.float_start, np.float32)
    values = gradients = np.empty(value_starts[-1], np.float32) if has_weights else vectors
    visits: NDArray[Any] = view_memory(base, 0, VISIT)
    if network.group_count:
        visits = start_group_sums(batch, vector_starts, sample_indices)
    else:
        values = view_array(instance, settings.retained_vectors + 4 * part.float_start, np.float32)
    value_address, gradient_address = simd.get_address(values), simd.get_address(gradients)
    dense = base + samples.dense + 4 * first_sample * get_block(batch, network.dense_block).width
    set_inputs(batch, dense, value_address, gradient_address, vector_starts, sample_indices)
    write_sums(
        base,
        worker.scratch,
        view_sums(instance, samples),
        view_array(instance, samples.references, np.int64),
        part.input_slice_start,
        part.input_slice_stop,
        simd.get_address(vectors if has_weights else values) - 4 * part.float_start,
        features.row_bit_count,
    )
    if has_weights:
        apply_pooling_weights(vectors, values, *weighting, not has_weights)
    add_group_vectors(batch, value_address, visits)
    logit_gradients = compute_loss(worker, batch, first_sample)
    is_rounded = backpropagate_logits(
        batch,
        batch.sample_count,
        logit_gradients,
        value_address,
        gradient_address,
        visits,
        0 if has_weights else features.gradient_bit_count,
    )
    if has_weights:
        apply_pooling_weights(vectors, gradients, *weighting, has_weights)
    if not (is_rounded or round_vector_gradients(vectors, offsets, batch.sample_count, features)):
        report_non_finite(instance, 0)
    return TASK_FINISHED


@kernel
def count_dense_gradient_tasks(instance: int) -> int:
    settings, samples = get_settings(instance), get_samples(instance)
    return settings.weight_task_count if samples.sample_count else 0


@kernel
def sum_dense_gradients(worker_address: Address) -> int:
    """Overwrite a range of the host's sums with the gradients of all its micro-batches."""
    worker = view_record(worker_address, WORKER)
    instance, task_count = worker.instance, view_record(worker.instance, INSTANCE).task_count
    settings, samples = get_settings(instance), get_samples(instance)
    batch = locate_micro_batch(worker, 0)
    full_count, remainder = divmod(samples.sample_count, batch.sample_count)
    tile_count = full_count * count_tiles(batch.sample_count) + count_tiles(remainder)
    sums, row_count = get_accumulator(get_engine(instance).base, settings), 0
    for index in range(get_network(batch).layer_count):
        row_count += count_panel_rows(get_layer(batch, index))
    start, stop = row_count * worker.task // task_count, row_count * (worker.task + 1) // task_count
    for index in range(get_network(batch).layer_count):
        layer, weight, bias = get_layer(batch, index), 2 * index + 1, 2 * index + 2
        target = (sums, layer.weight, tile_count > 0)
        if not add_weight_gradients(batch, tile_count, index, start, stop, *target):
            report_non_finite(instance, weight)
        start, stop = start - count_panel_rows(layer), stop - count_panel_rows(layer)
        if worker.task < task_count - 1:
            continue
        view_memory(sums.terms + 8 * layer.bias, layer.output_width, np.float64).fill(0)
        for micro_batch in range(full_count + (remainder > 0)):
            address = locate_micro_batch(worker, micro_batch).activations + layer.bias_gradient
            gradient = view_memory(address, layer.output_width, np.float32)
            if not add_dense_values(gradient, sums, layer.bias):
                report_non_finite(instance, bias)
    return TASK_FINISHED
