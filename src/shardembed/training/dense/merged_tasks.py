"""The task kernel of a large `mlp`, whose micro-batches share each pass over the weights.

Only the loss and the parameter gradients depend on the boundaries of micro-batches.
"""

import numpy as np

from shardembed.engine.kernels.state import INSTANCE, TASK_FINISHED, WORKER
from shardembed.engine.kernels.tasks import get_engine
from shardembed.exchange.sums.outputs import write_sums
from shardembed.exchange.task_arguments import get_group_range, view_array, view_sums
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import view_element, view_record
from shardembed.models.kernels.deepfm import VISIT
from shardembed.models.kernels.interaction import index_vectors
from shardembed.models.kernels.network import (
    MicroBatch,
    get_block,
    get_network,
    set_inputs,
    slice_samples,
)
from shardembed.models.kernels.passes import backpropagate_logits
from shardembed.numerics.gradients import round_vector_gradients
from shardembed.system.addresses import Address
from shardembed.training.dense.compiled_tasks import (
    MICRO_BATCH_INPUT,
    compute_loss,
    count_micro_batches,
    get_samples,
    get_settings,
    locate_micro_batch,
    report_non_finite,
    slice_offsets,
    view_features,
)
from shardembed.training.dense.merged_groups import count_merged_groups

count_groups = inline_kernel(count_merged_groups)


@kernel
def count_merged_tasks(instance: int) -> int:
    return count_groups(count_micro_batches(instance), get_settings(instance).worker_count)


@kernel
def train_merged_micro_batches(worker_address: Address) -> int:
    """Do as `train_micro_batch` for consecutive micro-batches without pooling weights."""
    worker = view_record(worker_address, WORKER)
    instance, base = worker.instance, get_engine(worker.instance).base
    settings, samples = get_settings(instance), get_samples(instance)
    first, last = get_group_range(instance, samples.round_starts, settings.round_index, 1)
    task_count, size = view_record(instance, INSTANCE).task_count, settings.micro_batch_size
    start = first + (last - first) * worker.task // task_count
    stop = first + (last - first) * (worker.task + 1) // task_count
    sample_count = min(stop * size, samples.sample_count) - start * size
    network, parameters, activations, scratch, _ = locate_micro_batch(worker, start)
    merged = MicroBatch(network, parameters, activations, scratch, sample_count)
    features, sums = view_features(base, settings), view_sums(instance, samples)
    references = view_array(instance, samples.references, np.int64)
    dense_width = get_block(merged, get_network(merged).dense_block).width
    values, gradients = base + settings.retained_vectors, base + settings.vectors
    for index in range(start, stop):
        part = view_element(base + samples.micro_batches, index, MICRO_BATCH_INPUT)
        batch, offset = slice_samples(merged, (index - start) * size, size), 4 * part.float_start
        offsets = slice_offsets(instance, index * size, batch)[0]
        vector_starts, _, sample_indices = index_vectors(
            offsets, batch.sample_count, features.widths, features.is_per_id
        )
        dense = base + samples.dense + 4 * index * size * dense_width
        set_inputs(batch, dense, values + offset, gradients + offset, vector_starts, sample_indices)
        slices = (sums, references, part.input_slice_start, part.input_slice_stop)
        write_sums(base, worker.scratch, *slices, values, features.row_bit_count)
    logit_gradients = compute_loss(worker, merged, start * size)
    no_visits, bit_count = view_array(instance, 0, VISIT)[:0], features.gradient_bit_count
    backpropagate_logits(merged, size, logit_gradients, values, gradients, no_visits, bit_count)
    for index in range(start, stop):
        part = view_element(base + samples.micro_batches, index, MICRO_BATCH_INPUT)
        batch = locate_micro_batch(worker, index)
        vectors = view_array(instance, settings.vectors + 4 * part.float_start, np.float32)
        offsets = slice_offsets(instance, index * size, batch)[0]
        if not round_vector_gradients(vectors, offsets, batch.sample_count, features):
            report_non_finite(instance, 0)
    return TASK_FINISHED
