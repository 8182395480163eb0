"""The extents of a listing, and the decoding of their rows."""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.table_source import InputSource
from shardembed.data.batch import SampleBatch
from shardembed.data.decoding.decode import RawRows, SampleDecoder, decode_in_parts
from shardembed.data.decoding.group_decoder import GroupDecoder
from shardembed.data.decoding.partitions import append_constant_columns, format_constants
from shardembed.data.formats.columnar import ColumnarSource, FooterCache, LeafSelector
from shardembed.data.formats.int96_timestamps import ExactUnitSelector
from shardembed.data.formats.page_decoder import PageDecoder
from shardembed.data.formats.parquet import ParquetSource
from shardembed.data.formats.text import BlockIndex, TextSource
from shardembed.data.input_files.files import InputFile, translate_read_errors
from shardembed.data.input_files.handles import InputHandle
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.input_files.read_errors import FileKey, attach_file_key
from shardembed.data.listing import Listing, get_patterns
from shardembed.data.reading.verification import Rows, check_version, read_unchanged_rows
from shardembed.data.sources import FileLocation, locate_file
from shardembed.errors import InvalidInputError


class Extents(NamedTuple):
    """The non-empty extents of a listing in file order, clipped to its range of rows."""

    file_indices: NDArray[np.int64]
    row_starts: NDArray[np.int64]  # Within the file
    row_counts: NDArray[np.int64]


def build_extents(listing: Listing) -> Extents:
    runs = [(index, *run) for index, file in enumerate(listing.files) for run in file.extent_runs]
    columns = np.array(runs, np.int64).reshape(-1, 3).T
    file_indices, row_counts = np.repeat(columns[:2], columns[2], axis=1)
    starts = np.cumsum(row_counts) - row_counts
    file_starts = starts[np.searchsorted(file_indices, file_indices)]
    stops = np.minimum(starts + row_counts, listing.row_stop)
    starts = np.maximum(starts, listing.row_start)
    is_used = starts < stops
    return Extents(
        file_indices[is_used], (starts - file_starts)[is_used], (stops - starts)[is_used]
    )


class InputReader:
    """Decodes ranges of rows of listed files. One thread at a time may use it."""

    def __init__(
        self,
        job: Job,
        patterns: Sequence[InputSource],
        has_labels: bool = True,
        extra_columns: Sequence[str] = (),
        skips_unseen_ids: bool = False,
    ) -> None:
        self.job = job
        self.patterns = patterns
        self.extra_columns = extra_columns
        self.decoder = SampleDecoder(job, has_labels, skips_unseen_ids)
        self.column_names = list(dict.fromkeys([*job.get_column_names(has_labels), *extra_columns]))
        self.footers = FooterCache(self.column_names, job.data.has_current_cell_rules)
        self.extra_leaf_selector = LeafSelector(list(extra_columns), includes_parents=True)
        self.page_decoder = PageDecoder(self.decoder)
        # With it, a row whose value of `evaluation.group_column` is invalid is an invalid row.
        self.group_decoder: GroupDecoder | None = None
        self.unit_selector: ExactUnitSelector | None = None  # Applies to `extra_columns` alone.
        self.uses_threads = False
        # Called after each read, also of rows that are skipped. It may raise to cancel.
        self.on_progress: Callable[[], None] = lambda: None
        self.block_indices: dict[str, BlockIndex] = {}

    @classmethod
    def create_for_listing(cls, job: Job, listing: Listing) -> "InputReader":
        # With data.eval_fraction, the evaluation rows are the end of the training files.
        is_evaluation = listing.source_key == "eval" or listing.row_start > 0
        group_column = job.evaluation.group_column if is_evaluation else None
        patterns = get_patterns(job, listing.source_key)
        reader = cls(job, patterns, True, [group_column] if group_column else (), is_evaluation)
        reader.group_decoder = GroupDecoder(job) if group_column else None
        return reader

    def decode_rows(self, rows: RawRows) -> SampleBatch:
        """It may raise CrossSizeError, like `SampleDecoder.decode_bounded`."""
        if self.group_decoder:
            try:
                self.group_decoder.decode_keys(rows)
            except InvalidInputError as error:
                raise InvalidInputError(f"evaluation.group_column: {error}") from error
        return self.decoder.decode_bounded(rows)

    def read_batches(
        self,
        file: InputFile,
        start: int,
        stop: int,
        decode: Callable[[RawRows], SampleBatch] | None = None,
    ) -> Iterator[SampleBatch]:
        """Yield rows `start` to `stop` of `file` in non-empty batches of bounded size.

        `decode` replaces `decode_rows` for the rows that the page decoder declines.
        """
        unconfirmed_id_count = 0

        def decode_pages(handle: InputHandle) -> Iterator[SampleBatch]:
            nonlocal start, unconfirmed_id_count
            # The unseen IDs of a batch that is read again must count once.
            self.decoder.unseen_id_count -= unconfirmed_id_count
            unconfirmed_id_count = 0
            source = self.footers.open_file(handle, file, location.open_columnar)[0]
            if not isinstance(source, ParquetSource) or source.selected_rows is not None:
                return
            while start < stop and not self.may_have_invalid_groups(source):
                end = min(stop, source.group_starts[source.find_groups(start, stop).start + 1])
                previous_id_count = self.decoder.unseen_id_count
                # The suspended generator must not keep the batch alive.
                batches = [*filter(None, [self.page_decoder.decode_rows(source, start, end)])]
                if not batches:
                    return
                self.on_progress()
                unconfirmed_id_count = self.decoder.unseen_id_count - previous_id_count
                yield batches.pop()
                start, unconfirmed_id_count = end, 0

        location = locate_file(self.job, self.patterns[file.pattern_index], file.name)
        if location.format == "parquet":
            yield from self.read_listed_file(location, file, decode_pages, (start, stop))
        if start < stop:
            for rows in self.read_raw_rows(file, start, stop):
                yield from decode_in_parts(decode or self.decode_rows, rows)

    def read_listed_file(
        self,
        location: FileLocation,
        file: InputFile,
        read: Callable[[InputHandle], Iterator[Rows]],
        row_range: tuple[int, int],
    ) -> Iterator[Rows]:
        source_key = "train" if self.patterns == get_patterns(self.job, "train") else "eval"
        file_key = FileKey(source_key, file.pattern_index, file.name)

        def open_handle() -> InputHandle:
            nonlocal file_key
            handle = create_handle(location.url, self.on_progress)
            check_version(self.job, self.decoder.has_labels, location, handle, file)
            file_key = file_key._replace(row_range=row_range)  # Only decoding shows a later error.
            return handle

        with attach_file_key(lambda: file_key), translate_read_errors(location.url):
            yield from read_unchanged_rows(open_handle, read)

    def may_have_invalid_groups(self, source: ParquetSource) -> bool:
        if self.group_decoder is None:
            return False
        index = (schema := source.get_schema()).get_field_index(self.group_decoder.column_name)
        return index < 0 or not pa.types.is_integer(schema.field(index).type)

    def get_partition_values(
        self, file: InputFile, source: ColumnarSource | TextSource
    ) -> dict[str, str | pa.Scalar | None]:
        """The listing has only the columns of the job that made it, which may be another one."""
        values = dict(file.partition_values)
        names = [name for name in self.column_names if name not in values]
        constants = source.find_constants(names, self.job.data.column_defaults)
        return {**values, **dict(format_constants(constants))}

    def read_raw_rows(
        self, file: InputFile, start: int, stop: int, needs_job_columns: bool = True
    ) -> Iterator[RawRows]:
        """Like `read_batches`, but not decoded, and with `extra_columns`."""
        location = locate_file(self.job, self.patterns[file.pattern_index], file.name)
        data = self.job.data
        # The kept columns of a table have its values, whichever rules the model's inputs have.
        has_current_rules = data.has_current_cell_rules or bool(
            location.table_file and not needs_job_columns
        )

        def read_rows(handle: InputHandle) -> Iterator[RawRows]:
            nonlocal start
            if location.is_columnar:
                source, leaves = self.footers.open_file(handle, file, location.open_columnar)
                partition_values = self.get_partition_values(file, source)
                if has_current_rules:
                    names = source.list_null_fields(partition_values, data.column_defaults)
                    partition_values |= dict.fromkeys(names)
                source.widens_decimals = has_current_rules
                if not needs_job_columns:  # A batch needs a stored column for its row count.
                    leaves = self.extra_leaf_selector.select_leaves(source) or leaves
                    partition_values |= source.find_typed_constants(self.extra_columns, data)
                    if self.unit_selector and type(source) is ParquetSource:
                        source = self.unit_selector.apply_unit(source, leaves)
                rows = source.read_rows(leaves, start, stop, self.uses_threads)
            else:
                if (url := location.url) not in self.block_indices:
                    self.block_indices[url] = BlockIndex(file.text_blocks)
                text = TextSource(handle, data)
                partition_values = text.select_missing_constants(
                    self.get_partition_values(file, text)
                )
                names = [name for name in self.column_names if name not in partition_values]
                rows = text.read_rows(self.block_indices[url], names, start, stop)
            for raw_rows in rows:
                batch = append_constant_columns(raw_rows.batch, partition_values, has_current_rules)
                yield raw_rows._replace(batch=batch)
                start += raw_rows.batch.num_rows

        return self.read_listed_file(location, file, read_rows, (start, stop))
