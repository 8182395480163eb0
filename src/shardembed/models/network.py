"""Builds the records of `models.kernels.network` for a job. Does not import torch."""

from collections.abc import Iterator
from itertools import accumulate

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
        dense_width, header = len(job.data.dense_features), np.zeros(1, NETWORK)
        self.group_count = 0 if job.model.name == "mlp" else job.model.group_count
        block_count = (self.group_count or len(widths)) + len(output_widths)
        self._max_depth = max(PANEL_WIDTH, dense_width, *widths, *output_widths) + LANE_COUNT
        self.tile_bytes = 0
        self._reserve_bytes(block_count * BLOCK_ROWS.itemsize)
        inputs = [(width, -1, 4 * width) for width in widths]
        if self.group_count:
            inputs = [self._reserve_rows(widths[0], 4 * widths[0]) for _ in range(self.group_count)]
            header["totals"] = self._reserve_bytes(4 * widths[0] * MASK_BITS)
            header["squares"] = self._reserve_bytes(4 * LANE_COUNT * MASK_BITS)
        inputs.append(self._reserve_rows(dense_width, 4 * dense_width))
        header["dense_block"] = len(inputs) - 1
        self.layers = np.zeros(len(output_widths), LAYER)
        blocks, panels, float_index = list[tuple[int, ...]](), list[tuple[int, ...]](), 0
        for layer, output_width in zip(self.layers, output_widths, strict=True):
            widths = [width for width, _, _ in inputs]
            layer["input_width"], layer["output_width"] = sum(widths), output_width
            for name, value_count in (("weight", sum(widths)), ("bias", 1)):
                layer[name] = float_index
                float_index += count_rows(value_count * output_width) * DENSE_ROW_WIDTH
            layer["block_start"], layer["panel_start"] = len(blocks), len(panels)
            panels += iterate_panels(widths, len(blocks))
            starts = accumulate(widths, initial=0)
            blocks += [(start, *rows) for start, rows in zip(starts, inputs, strict=False)]
            layer["block_stop"], layer["panel_stop"] = len(blocks), len(panels)
            padded_bytes = 4 * round_up(output_width, TILE_WIDTH)
            # One more cache line keeps the rows from competing for the same cache sets.
            inputs = [self._reserve_rows(output_width, padded_bytes + CACHE_LINE_BYTES)]
            _, layer["outputs"], layer["row_bytes"] = inputs[0]
            layer["transposed_gradients"] = self._reserve_bytes(padded_bytes * MASK_BITS)
            layer["bias_gradient"] = self._reserve_bytes(padded_bytes)
        arrays = [header, self.layers, np.array(blocks, BLOCK), np.array(panels, PANEL)]
        sizes = (array.nbytes for array in arrays[:-1])
        header["layers"], header["blocks"], header["panels"] = accumulate(sizes)
        header["layer_count"], header["block_count"] = len(self.layers), block_count
        header["group_count"], header["tile_bytes"] = self.group_count, self.tile_bytes
        self.records: NDArray[np.int64] = np.concatenate([each.view(np.int64) for each in arrays])
        panel_counts = self.layers["panel_stop"] - self.layers["panel_start"]
        self.panel_row_count = int(panel_counts @ self.layers["output_width"])

    @property
    def retains_vectors(self) -> bool:
        """Whether the weight gradients need the vectors, so their gradients cannot replace them."""
        return not self.group_count

    def count_activation_bytes(self, sample_count: int) -> int:
        return -(-sample_count // MASK_BITS) * self.tile_bytes

    def count_gradient_bytes(self, sample_count: int) -> int:
        """Return the size of `MicroBatch.gradients`, including the scratch memory."""
        scratch_floats = PANEL_WIDTH * (MASK_BITS + max(sample_count, 3 * self._max_depth))
        return self.count_activation_bytes(sample_count) + 4 * scratch_floats

    def _reserve_bytes(self, byte_count: int) -> int:
        offset = self.tile_bytes
        self.tile_bytes += round_up(byte_count, CACHE_LINE_BYTES)
        return offset

    def _reserve_rows(self, width: int, row_bytes: int) -> tuple[int, int, int]:
        return width, self._reserve_bytes(row_bytes * MASK_BITS), row_bytes
