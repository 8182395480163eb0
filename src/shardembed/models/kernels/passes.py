"""The forward and backward passes of `mlp` and `deepfm`, from and to their blocks."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.models.kernels.backward import backpropagate_layers
from shardembed.models.kernels.deepfm import add_interactions, compute_vector_gradients
from shardembed.models.kernels.forward import run_layers
from shardembed.models.kernels.network import MicroBatch, get_layer, get_network, get_row_offset
from shardembed.models.kernels.pairwise_sum import sum_pairwise


@inline_kernel
def view_last_outputs(batch: MicroBatch, memory: int, sample: int) -> NDArray[np.float32]:
    layer = get_layer(batch, get_network(batch).layer_count - 1)
    offset = layer.outputs + get_row_offset(get_network(batch).tile_bytes, layer.row_bytes, sample)
    return view_memory(memory + offset, layer.output_width, np.float32)


@kernel
def compute_logits(batch: MicroBatch, logits: NDArray[np.float32]) -> None:
    """Call this after `set_inputs` and, for `deepfm`, `add_group_vectors`."""
    run_layers(batch)
    for sample in range(batch.sample_count):
        outputs = view_last_outputs(batch, batch.activations, sample)
        for label in range(len(outputs)):
            logits[sample, label] = outputs[label]
    if get_network(batch).group_count:
        add_interactions(batch, logits)


@kernel
def backpropagate_logits(
    batch: MicroBatch,
    micro_batch_size: int,
    logit_gradients: NDArray[np.float32],
    values: int,
    gradients: int,
    visits: NDArray[Any],
    bit_count: int,
) -> bool:
    """Write the gradients of the vectors. Return True if they are finite and rounded already."""
    interaction_gradients = np.empty(batch.sample_count, np.float32)
    for sample in range(batch.sample_count):
        output_gradients = view_last_outputs(batch, batch.gradients, sample)
        for label in range(len(output_gradients)):
            output_gradients[label] = logit_gradients[sample, label]
        interaction_gradients[sample] = sum_pairwise(output_gradients)
    backpropagate_layers(batch, micro_batch_size)
    if not get_network(batch).group_count:
        return False
    rest = (interaction_gradients, gradients, bit_count)
    return compute_vector_gradients(batch, values, visits, *rest)
