"""The fast path for Parquet row groups whose ID columns are integers.

It skips Arrow's list arrays, which cost most of the time of reading
(journal/design/parquet-decoding.md). It reports no errors: it declines a row group, and Arrow then
reads it.
"""

import contextlib
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.data.batch import (
    SampleBatch,
    allocate_array,
    allocate_bags,
    slice_batch,
    trim_masks,
)
from shardembed.data.decoding.columns import is_list
from shardembed.data.decoding.decode import RawRows, SampleDecoder, check_schema, trim_bags
from shardembed.data.decoding.feature_subsets import merge_features, select_features
from shardembed.data.decoding.nested import select_leaves
from shardembed.data.decoding.transforms import CrossSizeError
from shardembed.data.formats.parquet import ParquetLayout, ParquetSource
from shardembed.data.kernels import parquet_pages
from shardembed.data.kernels.snappy import SLACK_BYTES
from shardembed.errors import InvalidInputError
from shardembed.outages import is_transient_error
from shardembed.system.linux import read_available_memory

VALUE_BYTES = {"INT32": 4, "INT64": 8}
MAX_DEFINITION_LEVEL = 3
# Arrow joins smaller row groups into one batch, and a small job need not compile the kernels.
MIN_ROW_COUNT = 4096
# A row group is decoded at once, into at most 12 bytes per level. Arrow streams larger ones.
MAX_LEVEL_COUNT = 12 << 20
MAX_CHUNK_BYTES = 64 << 20
# It also streams a row group unless the host has this much free memory per level: three times its
# chunks, its IDs and their encoding. Checking that for fewer levels would cost more than it saves.
AVAILABLE_LEVEL_BYTES = 3 * 20
MAX_UNCHECKED_LEVEL_COUNT = 1 << 20
# Column chunks that are at most this far apart are read together.
MAX_GAP_BYTES = 8 << 10
# The other path sends its requests to an object store in parallel.
MAX_REMOTE_READ_COUNT = 4


class ColumnPlan(NamedTuple):
    """The leaf columns that a job reads from files of one layout."""

    arrow_leaves: list[int]
    feature_leaves: list[int]
    columns: NDArray  # Of `parquet_pages.COLUMN_DTYPE`.
    features: NDArray  # Of `arrow_bags.FEATURE_DTYPE`.


def plan_columns(
    decoder: SampleDecoder, source: ParquetSource, arrow_names: list[str]
) -> ColumnPlan | None:
    """Return None unless all features are top-level integers or lists of them."""
    job, schema = decoder.job, source.get_schema()
    indices = [schema.get_field_index(feature.name) for feature in job.features]
    if not arrow_names or min(indices) < 0:
        return None
    paths = source.layout.column_paths
    leaves = {path[0]: index for index, path in enumerate(paths)}
    feature_leaves, columns = [leaves[feature.name] for feature in job.features], []
    masked_names = {job.features[index].name for index in job.masked_feature_indices}
    for index, column in zip(
        indices, map(source.parquet_schema.column, feature_leaves), strict=True
    ):
        data_type = schema.field(index).type
        is_integer = pa.types.is_integer(data_type.value_type if is_list(data_type) else data_type)
        levels = (column.max_definition_level, column.max_repetition_level)
        if not is_integer or levels[0] > MAX_DEFINITION_LEVEL:
            return None
        has_null_elements = is_list(data_type) and data_type.value_field.nullable
        declines_nulls = has_null_elements and schema.field(index).name in masked_names
        value_bytes = VALUE_BYTES[column.physical_type]
        columns.append((value_bytes, *levels, levels[0] - has_null_elements, declines_nulls))
    return ColumnPlan(
        select_leaves(arrow_names, paths),
        feature_leaves,
        np.array(columns, parquet_pages.COLUMN_DTYPE),
        decoder.describe_features(schema, indices),
    )


def read_chunk_table(source: ParquetSource) -> NDArray | None:
    """Return the location of each column chunk, by row group and leaf column."""
    metadata, footer = source.metadata, np.frombuffer(source.footer, np.uint8)
    chunks = np.empty((metadata.num_row_groups, metadata.num_columns), parquet_pages.CHUNK_DTYPE)
    return chunks if parquet_pages.read_chunk_table(footer, chunks) else None


def supports_chunks(chunks: NDArray, row_count: int, file_size: int) -> bool:
    values = chunks.view(np.int64)
    return bool(
        0 <= values.min() <= values.max() <= max(file_size, MAX_CHUNK_BYTES)
        and chunks["codec"].max() <= parquet_pages.SNAPPY
        and chunks["level_count"].min() >= row_count
        and chunks["level_count"].sum() <= MAX_LEVEL_COUNT
        and chunks["size"].sum() <= MAX_CHUNK_BYTES
        and chunks["uncompressed_size"].max() <= MAX_CHUNK_BYTES
        and (chunks["start"] + chunks["size"]).max() <= file_size
    )


def has_memory_for_levels(level_count: int) -> bool:
    is_small = level_count <= MAX_UNCHECKED_LEVEL_COUNT
    return is_small or AVAILABLE_LEVEL_BYTES * level_count <= read_available_memory()


def read_chunks(file: pa.NativeFile, chunks: NDArray, is_remote: bool) -> NDArray[np.uint8] | None:
    """Return the bytes of `chunks`, and make the `start` of each an index into them."""
    starts, stops = np.sort(chunks["start"]), np.sort(chunks["start"] + chunks["size"])
    is_gap = starts[1:] > stops[:-1] + MAX_GAP_BYTES
    starts, stops = starts[np.append(True, is_gap)], stops[np.append(is_gap, True)]
    if is_remote and len(starts) > MAX_REMOTE_READ_COUNT:
        return None
    positions = np.append(0, np.cumsum(stops - starts))
    content = allocate_array(np.uint8, positions[-1] + SLACK_BYTES)
    for index, start in enumerate(starts):
        file.seek(start)
        destination = content[positions[index] : positions[index + 1]]
        if file.readinto(destination) != len(destination):
            return None
    ranges = starts.searchsorted(chunks["start"], "right") - 1
    chunks["start"] += positions[ranges] - starts[ranges]
    return content


class PageDecoder:
    """One thread at a time may use it. Arrow reads numbers, transform inputs, sequence groups."""

    def __init__(self, decoder: SampleDecoder) -> None:
        self._decoder, job = decoder, decoder.job
        arrow_names = {each.name for each in job.data.transforms}
        # The page kernels do not return the lengths before truncation, which a group compares.
        arrow_names.update(name for group in job.data.sequences for name in group.features)
        self._is_stored = [feature.name not in arrow_names for feature in job.features]
        self._stored_decoder, self._arrow_decoder = (
            SampleDecoder(select_features(job, mask), decoder.has_labels, decoder.skips_unseen_ids)
            for mask in (self._is_stored, [not each for each in self._is_stored])
        )
        self._is_usable = any(self._is_stored) and not decoder.weighted_features
        self._layout: ParquetLayout | None = None
        self._plan: ColumnPlan | None = None
        # A declined row group may be read twice, so consecutive failures back off exponentially.
        self._failure_count = self._skip_count = 0

    def decode_rows(self, source: ParquetSource, start: int, stop: int) -> SampleBatch | None:
        """Do as `decode_row_group` for rows `start` to `stop`, which are in one row group."""
        group = source.find_groups(start, stop).start
        first, last = source.group_starts[group : group + 2]
        if (start, stop) == (first, last):
            return self.decode_row_group(source, group)
        if self._decoder.skips_unseen_ids:  # Their count would include the other rows.
            return None
        batch = self.decode_row_group(source, group)
        return batch and slice_batch(batch, start - first, stop - first)

    def decode_row_group(self, source: ParquetSource, group: int) -> SampleBatch | None:
        """Return the samples of row group `group`, or None if Arrow must read it."""
        row_count = source.group_starts[group + 1] - source.group_starts[group]
        if not MIN_ROW_COUNT <= row_count <= MAX_LEVEL_COUNT // len(self._decoder.job.features):
            return None
        if not self._is_usable:
            return None
        if self._skip_count:
            self._skip_count -= 1
            return None
        batch = None
        with contextlib.suppress(InvalidInputError):
            if self._layout != source.layout:
                self._layout, self._plan = source.layout, None
                self._plan = self._plan_layout(source)
            if self._plan:
                batch = self._decode_columns(source, self._plan, group, row_count)
        self._skip_count = 0 if batch else 2**self._failure_count - 1
        self._failure_count = 0 if batch else self._failure_count + 1
        return batch

    def _plan_layout(self, source: ParquetSource) -> ColumnPlan | None:
        decoder = self._decoder
        check_schema(decoder.job, source.get_schema(), source.url, decoder.has_labels)
        for subset_decoder in (self._stored_decoder, self._arrow_decoder):
            subset_decoder.defers_hashing = decoder.defers_hashing
        arrow_names = self._arrow_decoder.job.get_column_names(decoder.has_labels)
        return plan_columns(self._stored_decoder, source, arrow_names)

    def _decode_columns(
        self, source: ParquetSource, plan: ColumnPlan, group: int, row_count: int
    ) -> SampleBatch | None:
        if not source.chunk_tables:
            source.chunk_tables.append(read_chunk_table(source))
        if (chunk_table := source.chunk_tables[0]) is None:
            return None
        chunks, decoder = chunk_table[group, plan.feature_leaves], self._stored_decoder
        if not supports_chunks(chunks, row_count, source.size):
            return None
        arrow_level_count = int(chunk_table[group, plan.arrow_leaves]["level_count"].sum())
        level_count = int(chunks["level_count"].sum()) + arrow_level_count
        if arrow_level_count > MAX_LEVEL_COUNT or not has_memory_for_levels(level_count):
            return None
        with source.open_chunks(plan.arrow_leaves, [group]) as file:
            if (
                content := read_chunks(file, chunks, source.filesystem.type_name != "local")
            ) is None:
                return None
            reader = source.create_arrow_reader(file)
            try:
                table = reader.read_row_group(group, plan.arrow_leaves, use_threads=False)
            except (OSError, pa.ArrowException) as error:
                if is_transient_error(error):
                    raise
                return None  # `ParquetSource.read_rows` names the column.
        level_counts = chunks["level_count"]
        offsets, ids, no_weights = allocate_bags(len(chunks) * row_count, level_counts.sum(), False)
        mask_counts = level_counts[decoder.job.masked_feature_indices]
        masks = allocate_bags(len(mask_counts) * row_count, mask_counts.sum(), False)
        page_buffer = allocate_array(np.uint8, chunks["uncompressed_size"].max() + SLACK_BYTES)
        levels = allocate_array(np.uint8, 2 * (level_counts.max() + SLACK_BYTES))
        unseen_id_count = parquet_pages.decode_chunks(
            content,
            chunks,
            plan.columns,
            plan.features,
            page_buffer,
            levels,
            offsets,
            ids,
            *masks[:2],
        )
        if unseen_id_count < 0 or table.num_rows != row_count:
            return None
        rows = RawRows(source.rename_columns(table.combine_chunks().to_batches()[0]), source.url)
        self._arrow_decoder.unseen_id_count = 0
        try:
            arrow_batch = self._arrow_decoder.decode_bounded(rows)
        except CrossSizeError:
            return None
        self._decoder.unseen_id_count += unseen_id_count + self._arrow_decoder.unseen_id_count
        rates = (self._decoder.max_element_rate, self._arrow_decoder.max_element_rate)
        self._decoder.max_element_rate = max(rates)
        batch = arrow_batch._replace(
            offsets=offsets,
            ids=trim_bags((offsets, ids, no_weights))[1],
            sequence_masks=trim_masks(trim_bags(masks)),
        )
        if all(self._is_stored):
            return batch
        return merge_features(self._decoder.job, (arrow_batch, batch), self._is_stored)
