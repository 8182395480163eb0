"""Gives block16 rows their seeded values, in one call without the GIL."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import BLOCK16_HEADER, TableLayout
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.numerics.codec import prefetch_range
from shardembed.numerics.row_format import Rows, store_block16_rows
from shardembed.numerics.rows import INITIALIZER_CODES, write_initial_rows


@kernel
def write_seeded_block16_rows(
    stored: Rows,
    rows: NDArray[np.int64],
    row_ids: NDArray[np.int64],
    scratch: Rows,
    initializer: tuple[int, int, int, float, float],
    header: int,
    quantization_step: float,
) -> None:
    """`initializer` has the arguments of `write_initial_rows` from `column_start`."""
    for start in range(0, len(rows), len(scratch)):
        stop = min(start + len(scratch), len(rows))
        for row in rows[start:stop]:  # Their cache misses overlap the generator.
            prefetch_range(simd.get_address(stored) + row * stored.strides[0], stored.strides[0])
        write_initial_rows(scratch[: stop - start], row_ids[start:stop], *initializer)
        store_block16_rows(scratch, stored, rows[start:stop], header, quantization_step)


def seed_block16_rows(
    layout: TableLayout,
    stored: Rows,
    rows: NDArray[np.int64],
    row_ids: NDArray[np.int64],
    column_start: int,
    scratch: Rows,
) -> None:
    """Set `stored[rows]` to the seeded values of `row_ids`. `scratch` has the shard's columns."""
    initializer = (
        column_start,
        layout.initializer_key,
        INITIALIZER_CODES[layout.initializer],
        layout.initializer_scale,
        layout.seeded_quantization_step,
    )
    step = layout.weight_quantization_step
    write_seeded_block16_rows(stored, rows, row_ids, scratch, initializer, BLOCK16_HEADER, step)
