"""Seeded values, against their definition in Python's integers and floats."""

import math

import numpy as np
import pytest

from shardembed.config.job import DataConfig, Job, TableConfig
from shardembed.config.tables import build_table_layouts
from shardembed.numerics.rows import initialize_rows

MASK = 2**64 - 1


def mix_integer(value):
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def compute_value(layout, row_id, column):
    row_key = mix_integer(mix_integer(row_id) ^ layout.initializer_key)
    step = layout.seeded_quantization_step
    units = layout.initializer_scale / step

    def draw_value(counter):
        bits = mix_integer(row_key + counter * 0x9E3779B97F4A7C15 & MASK) >> 32
        return (bits - (bits >> 31 << 32) + 0.5) / 2**31

    if layout.initializer == "constant":
        return round(units) * step
    if layout.initializer == "uniform":
        return math.trunc(draw_value(column) * units) * step
    return math.trunc(sum(draw_value(16 * column + term) for term in range(12)) / 2 * units) * step


@pytest.mark.parametrize("initializer", ["uniform", "normal", "constant"])
@pytest.mark.parametrize("weight_dtype", ["float32", "block16"])
def test_seeded_values_equal_their_definition(initializer, weight_dtype):
    row_ids = np.array([0, 1, 2**31, 2**39 + 5])
    for scale in (0.0, 1e-12, 0.01, 1.999999, 1e30):
        table = TableConfig(
            name="item",
            num_embeddings=2**40,
            embedding_dim=256,
            initializer=initializer,
            initializer_scale=scale,
            weight_dtype=weight_dtype,
        )
        layout = build_table_layouts(Job(data=DataConfig(train=""), tables=(table,)), 1)[0]
        for column_start, width in ((0, 1), (0, 16), (32, 37), (128, 128)):
            actual = np.full((len(row_ids) + 1, width), 7, np.float32)
            initialize_rows(layout, row_ids, column_start, actual)
            columns = range(column_start, column_start + width)
            expected = [[compute_value(layout, int(i), j) for j in columns] for i in row_ids]
            assert actual.tobytes() == np.float32([*expected, [7] * width]).tobytes()
