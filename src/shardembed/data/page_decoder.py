"""The fast path for Parquet row groups whose ID columns are integers.

It skips Arrow's list arrays, which cost most of the time of reading (journal/parquet-decoding.md).
It only ever declines a row group: Arrow then reads it, and reports what is wrong with it.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import allocate_array, allocate_bags
from shardembed.data.columns import get_element_type
from shardembed.kernels import parquet_pages
from shardembed.kernels.bags import Bags
from shardembed.kernels.snappy import SLACK_BYTES

VALUE_BYTES = {"INT32": 4, "INT64": 8}
# Types whose Parquet value, sign-extended, is the Arrow value modulo 2**64.
SUPPORTED_TYPES = (
    pa.int8(),
    pa.int16(),
    pa.int32(),
    pa.int64(),
    pa.uint8(),
    pa.uint16(),
    pa.uint64(),
)
MAX_DEFINITION_LEVEL = 3
# A row group is decoded at once, so larger ones are left to Arrow, which streams them.
MAX_LEVEL_COUNT = 16 << 20
MAX_CHUNK_BYTES = 128 << 20
# Column chunks that are at most this far apart are read together.
MAX_GAP_BYTES = 64 << 10


def describe_columns(job: Job, schema: pq.ParquetSchema, leaves: list[int]) -> NDArray | None:
    """Return the kernel's description of each feature, or None if one of them is unsupported."""
    arrow_schema = schema.to_arrow_schema()
    descriptors = []
    for feature, leaf in zip(job.features, leaves, strict=True):
        column, table = schema.column(leaf), job.tables[feature.table_index]
        if (
            feature.max_length
            or feature.weight_column
            or get_element_type(arrow_schema.field(feature.name).type) not in SUPPORTED_TYPES
            or column.max_definition_level > MAX_DEFINITION_LEVEL
        ):
            return None
        descriptors.append(
            (
                VALUE_BYTES[column.physical_type],
                column.max_definition_level,
                column.max_repetition_level,
                table.hash,
                table.num_embeddings,
            )
        )
    return np.array(descriptors, parquet_pages.COLUMN_DTYPE)


def read_chunk_table(footer: bytes, metadata: pq.FileMetaData) -> NDArray | None:
    """Return the location of each column chunk by row group and leaf column."""
    chunks = np.empty((metadata.num_row_groups, metadata.num_columns), parquet_pages.CHUNK_DTYPE)
    is_valid = parquet_pages.read_chunk_table(np.frombuffer(footer, np.uint8), chunks)
    return chunks if is_valid else None


def is_supported(chunks: NDArray, sample_count: int, file_size: int) -> bool:
    values = chunks.view(np.int64)
    return bool(
        0 <= values.min() <= values.max() <= max(file_size, MAX_CHUNK_BYTES)
        and chunks["codec"].max() <= parquet_pages.SNAPPY
        and chunks["level_count"].min() >= sample_count
        and chunks["level_count"].sum() <= MAX_LEVEL_COUNT
        and chunks["size"].sum() <= MAX_CHUNK_BYTES
        and chunks["uncompressed_size"].max() <= MAX_CHUNK_BYTES
        and (chunks["start"] + chunks["size"]).max() <= file_size
    )


def read_chunks(file: pa.NativeFile, chunks: NDArray) -> NDArray[np.uint8]:
    """Return the bytes of `chunks`, and make the `start` of each an index into them."""
    starts = np.sort(chunks["start"])
    stops = np.sort(chunks["start"] + chunks["size"])
    is_gap = starts[1:] > stops[:-1] + MAX_GAP_BYTES
    starts, stops = starts[np.append(True, is_gap)], stops[np.append(is_gap, True)]
    positions = np.append(0, np.cumsum(stops - starts))
    content = allocate_array(positions[-1] + SLACK_BYTES, np.uint8)
    for index, start in enumerate(starts):
        file.seek(start)
        destination = content[positions[index] : positions[index + 1]]
        if file.readinto(destination) != len(destination):
            raise OSError("The file is shorter than its footer states.")
    ranges = starts.searchsorted(chunks["start"], "right") - 1
    chunks["start"] += positions[ranges] - starts[ranges]
    return content


def decode_row_group(
    file: pa.NativeFile, chunks: NDArray, columns: NDArray, sample_count: int
) -> Bags | None:
    """Return the bags in `chunks`, one per feature, or None if Arrow must read them.

    `chunks` is modified.
    """
    if not is_supported(chunks, sample_count, file.size()):
        return None
    content = read_chunks(file, chunks)
    level_counts = chunks["level_count"]
    offsets, ids, id_weights = allocate_bags(len(columns) * sample_count, level_counts.sum(), False)
    page_buffer = allocate_array(chunks["uncompressed_size"].max() + SLACK_BYTES, np.uint8)
    levels = allocate_array(2 * (level_counts.max() + SLACK_BYTES), np.uint8)
    pages = np.zeros(1, parquet_pages.PAGE_DTYPE)
    if not parquet_pages.decode_chunks(
        content, chunks, columns, page_buffer, pages, levels, offsets, ids
    ):
        return None
    return offsets, ids[: offsets[-1]], id_weights
