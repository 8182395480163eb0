"""Compiles or loads the kernels that decode input, so that no step waits for the compiler."""

import numpy as np

from shardembed.data.batch import allocate_bags
from shardembed.data.formats.page_decoder import MIN_ROW_COUNT
from shardembed.data.kernels import arrow_bags, parquet_pages, repetition_levels, transforms
from shardembed.data.kernels.bags import gather_bags, slice_bags
from shardembed.data.kernels.keys import hash_bags
from shardembed.data.listing import Listing
from shardembed.data.statistics.kernels import count_bags, sketch_bags, sum_labels
from shardembed.data.statistics.sample_sketches import (
    ColumnSalts,
    compute_sample_registers,
    create_sample_sketch,
    merge_sample_registers,
)
from shardembed.jit.compilation import load_kernel

FEATURES = np.zeros(1, arrow_bags.FEATURE_DTYPE)


def load_arrow_kernels() -> None:
    bags = allocate_bags(0, 0, False)
    load_kernel(arrow_bags.convert_bags, 0, FEATURES, 0, *bags, *bags[:2])
    load_kernel(arrow_bags.count_elements, 0, FEATURES, 0)


def load_level_kernels() -> None:
    content = np.frombuffer(b"", np.uint8)
    load_kernel(repetition_levels.read_page_header, content)
    load_kernel(repetition_levels.count_row_levels, content, 0, 0, 0, 0, np.empty(0, np.int64))


def load_transform_kernels() -> None:
    keys, values = np.empty(0, np.int64), np.empty(0, np.float32)
    load_kernel(transforms.write_combined_keys, keys, keys, keys)
    load_kernel(transforms.write_buckets, values, values, keys)


def load_page_kernels() -> None:
    content, chunks = np.empty(0, np.uint8), np.empty((1, 0), parquet_pages.CHUNK_DTYPE)
    columns, (offsets, ids, _) = np.empty(0, parquet_pages.COLUMN_DTYPE), allocate_bags(0, 0, False)
    arguments = (
        content,
        chunks[0],
        columns,
        FEATURES,
        content,
        content,
        offsets,
        ids,
        offsets,
        ids,
    )
    load_kernel(parquet_pages.decode_chunks, *arguments)
    load_kernel(parquet_pages.read_chunk_table, np.frombuffer(b"", np.uint8), chunks)


def load_statistics_kernels() -> None:
    offsets, ids, weights = allocate_bags(0, 0, False)
    load_kernel(sum_labels, np.empty((0, 0), np.float32), weights, np.empty((0, 0, 0), np.int64))
    load_kernel(count_bags, offsets, 0, 0, np.empty((0, 0), np.int64))
    load_kernel(sketch_bags, offsets, ids, 0, 0, np.empty((0, 0, 0), np.uint16), 0)
    matrix, salts, sketch = weights.reshape(0, 0), np.empty(0, np.uint64), create_sample_sketch()
    arguments = (matrix, weights, matrix, matrix, offsets, ids, 0, 0)
    column_salts = ColumnSalts(salts, salts, salts, salts, ids, ids)
    load_kernel(compute_sample_registers, *arguments, column_salts, sketch)
    load_kernel(merge_sample_registers, sketch, sketch)
    load_kernel(hash_bags, offsets, ids, 0, 0, ids)
    load_kernel(slice_bags, offsets, ids, weights, 0, 0, 0)
    load_kernel(gather_bags, offsets, ids, weights, ids, offsets, ids, weights)


def load_input_kernels() -> None:
    load_arrow_kernels()
    load_level_kernels()
    load_transform_kernels()
    load_statistics_kernels()


def load_listing_kernels(*listings: Listing) -> None:
    """Load those that only some inputs need."""
    files = (file for listing in listings for file in listing.files if not file.text_blocks)
    if any(run[0] >= MIN_ROW_COUNT for file in files for run in file.extent_runs):
        load_page_kernels()
