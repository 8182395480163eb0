"""Rounds loaded weights to multiples of a table's quantization step, so that sums are exact."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout
from shardembed.errors import InvalidJobError
from shardembed.export.rows import RowChunk, Rows
from shardembed.jit.compilation import kernel
from shardembed.numerics.rows import initialize_rows


@kernel
def round_loaded_rows(
    weights: Rows, state: Rows, seeded: Rows, quantization_step: float, limit: float
) -> NDArray[np.int8]:
    """Round `weights` in place. Return per row: 0 if seeded, 1 if changed, -1 if out of range."""
    result = np.empty(len(weights), np.int8)
    inverse_quantization_step = 1.0 / quantization_step
    for index in range(len(weights)):
        row, seeded_row, state_row = weights[index], seeded[index], state[index]
        is_changed, is_valid = False, True
        for column in range(len(row)):
            value = np.float32(
                np.rint(row[column] * inverse_quantization_step) * quantization_step + 0.0
            )
            is_valid &= abs(float(value)) < limit
            is_changed |= value != seeded_row[column]
            row[column] = value
        for column in range(len(state_row)):
            is_changed |= state_row[column] != 0
        result[index] = is_changed if is_valid else -1
    return result


def round_chunk(layout: TableLayout, chunk: RowChunk, source: str) -> NDArray[np.bool_]:
    """Round the weights in place. Return whether each row differs from its seeded value."""
    seeded = np.empty_like(chunk.weights)
    initialize_rows(layout, chunk.row_ids, chunk.column_start, seeded)
    flags = round_loaded_rows(
        chunk.weights, chunk.state, seeded, layout.weight_quantization_step, layout.weight_limit
    )
    if flags[index := flags.argmin()] < 0:
        raise InvalidJobError(
            f"{source}: row {chunk.row_ids[index]} of table {layout.name!r} has the magnitude "
            f"{np.abs(chunk.weights[index]).max():g}, but weights must be finite and below "
            f"{layout.weight_limit:g}, a limit that is proportional to initializer_scale"
        )
    return flags > 0
