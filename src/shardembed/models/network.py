"""Builds the records of `models.kernels.network` for a job. Does not import torch."""

import functools
from collections.abc import Iterator
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.models.kernels.network import (
    BLOCK,
    BLOCK_ROWS,
    LAYER,
    MASK_BITS,
    NETWORK,
    PANEL,
    PANEL_WIDTH,
)
from shardembed.models.kernels.tiles import TILE_WIDTH
from shardembed.models.layout import count_rows
from shardembed.system.arena import round_up

# A micro-batch takes a whole tile of 64 samples, so many tiny ones would waste too much memory.
MIN_MICRO_BATCH_SIZE = 8
MAX_SMALL_BATCH_SIZE = 256
# A factored gradient has two more cache lines than a stored one, which narrow rows do not repay.
MIN_FACTORED_WIDTH = 64
MAX_FACTORED_GROUP_COUNT = 2**15

InputBlock = tuple[int, int, int]  # The last three fields of BLOCK.


def has_compiled_tasks(job: Job) -> bool:
    """Return whether a cluster keeps the activations of all of a step's micro-batches."""
    if (
        job.training.micro_batch_size < MIN_MICRO_BATCH_SIZE
        and job.training.batch_size > MAX_SMALL_BATCH_SIZE
    ):
        return False
    return job.model.has_own_kernels and job.model.loss is None


def has_factored_gradients(job: Job) -> bool:
    """Return whether a cluster's training uses `numerics.factored_gradients`."""
    return (
        job.model.name == "deepfm"
        and has_compiled_tasks(job)
        and job.features[0].embedding_dim >= MIN_FACTORED_WIDTH
        and job.model.group_count <= min(len(job.features) // 2, MAX_FACTORED_GROUP_COUNT)
        and not any(each.is_per_id or each.pooling == "mean" for each in job.features)
    )


def iterate_panels(widths: list[int], first_block: int) -> Iterator[tuple[int, int, int, int]]:
    """Yield the PANEL records of a layer. Only a block that is wider than a panel is split."""
    bounds, start = np.array([0, *accumulate(widths)]), 0
    while start < bounds[-1]:
        first, last = np.searchsorted(bounds, [start, start + PANEL_WIDTH], "right") - 1
        stop = int(bounds[last]) if last > first else start + PANEL_WIDTH
        yield start, stop - start, first_block + first, first_block + max(last, first + 1)
        start = stop


class Network:
    """`records` is one NETWORK record followed by its arrays. It may be copied to any address."""

    def __init__(self, job: Job) -> None:
        widths = [feature.embedding_dim for feature in job.features]
        output_widths = [*job.model.hidden_sizes, len(job.data.label_names)]
        self.group_count = 0 if job.model.name == "mlp" else job.model.group_count
        self.layers, self._header = np.zeros(len(output_widths), LAYER), np.zeros(1, NETWORK)
        self._blocks, self._panels = list[tuple[int, ...]](), list[tuple[int, ...]]()
        self.panel_row_counts: list[int] = []  # Of each layer.
        self.tile_bytes, self._max_width = 0, PANEL_WIDTH
        block_count = (self.group_count or len(widths)) + len(output_widths)
        self._reserve_bytes(block_count * BLOCK_ROWS.itemsize)
        dense_width, header, float_index = len(job.data.dense_features), self._header, 0
        inputs = [(width, -1, 4 * width) for width in widths]
        if self.group_count:
            inputs = [self._reserve_rows(widths[0], 4 * widths[0]) for _ in range(self.group_count)]
            header["totals"] = self._reserve_bytes(4 * widths[0] * MASK_BITS)
            header["squares"] = self._reserve_bytes(4 * LANE_COUNT * MASK_BITS)
        header["group_count"], header["dense_block"] = self.group_count, len(inputs)
        inputs.append(self._reserve_rows(dense_width, 4 * dense_width))
        for output_width in output_widths:
            layer = self._add_layer(inputs, output_width)
            for name, value_count in (("weight", layer["input_width"]), ("bias", 1)):
                layer[name] = float_index
                float_index += count_rows(value_count * output_width) * DENSE_ROW_WIDTH
            padded_bytes = 4 * round_up(output_width, TILE_WIDTH)
            # One more cache line keeps the rows from competing for the same cache sets.
            inputs = [self._reserve_rows(output_width, padded_bytes + CACHE_LINE_BYTES)]
            _, layer["outputs"], layer["row_bytes"] = inputs[0]
            layer["bias_gradient"] = self._reserve_bytes(padded_bytes)

    @property
    def retains_vectors(self) -> bool:
        """Whether the weight gradients need the vectors, so their gradients cannot replace them."""
        return not self.group_count

    @functools.cached_property
    def records(self) -> NDArray[np.int64]:
        header = self._header
        arrays = [header, self.layers, np.array(self._blocks, BLOCK), np.array(self._panels, PANEL)]
        sizes = (array.nbytes for array in arrays[:-1])
        header["layers"], header["blocks"], header["panels"] = accumulate(sizes)
        header["layer_count"], header["block_count"] = len(self.layers), len(self._blocks)
        header["tile_bytes"] = self.tile_bytes
        return np.concatenate([array.view(np.int64) for array in arrays])

    def count_activation_bytes(self, sample_count: int) -> int:
        return -(-sample_count // MASK_BITS) * self.tile_bytes

    def count_gradient_bytes(self, sample_count: int) -> int:
        """Return the size of `MicroBatch.gradients`, including the scratch memory.

        That has a panel, and a float32 row per sample or a float32 and a float64 row per output.
        """
        scratch_floats = PANEL_WIDTH * (MASK_BITS + max(sample_count, 3 * self._max_width))
        return self.count_activation_bytes(sample_count) + 4 * scratch_floats

    def _add_layer(self, inputs: list[InputBlock], output_width: int) -> Any:
        """Return the next LAYER record, with the fields that weight gradients need."""
        layer, widths = self.layers[len(self.panel_row_counts)], [block[0] for block in inputs]
        panels = list(iterate_panels(widths, len(self._blocks)))
        layer["input_width"], layer["output_width"] = sum(widths), output_width
        layer["block_start"], layer["panel_start"] = len(self._blocks), len(self._panels)
        starts = accumulate(widths, initial=0)
        self._blocks += [(start, *block) for start, block in zip(starts, inputs, strict=False)]
        self._panels += panels
        layer["block_stop"], layer["panel_stop"] = len(self._blocks), len(self._panels)
        padded_bytes = 4 * round_up(output_width, TILE_WIDTH)
        layer["transposed_gradients"] = self._reserve_bytes(padded_bytes * MASK_BITS)
        self.panel_row_counts.append(len(panels) * output_width)
        self._max_width = max(self._max_width, output_width, *widths)
        return layer

    def _reserve_bytes(self, byte_count: int) -> int:
        offset = self.tile_bytes
        self.tile_bytes += round_up(byte_count, CACHE_LINE_BYTES)
        return offset

    def _reserve_rows(self, width: int, row_bytes: int) -> InputBlock:
        return width, self._reserve_bytes(row_bytes * MASK_BITS), row_bytes
