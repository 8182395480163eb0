"""The files of an entry of `data.train` or `data.eval`, which is a pattern or a table."""

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, NamedTuple

from shardembed.config.job import Job
from shardembed.config.table_source import InputSource, TableSource
from shardembed.data.formats.columnar import ColumnarSource
from shardembed.data.formats.orc import OrcSource
from shardembed.data.formats.parquet import ParquetSource
from shardembed.data.input_files.files import (
    COLUMNAR_FORMATS,
    FileFormat,
    get_file_format,
    translate_read_errors,
)
from shardembed.data.input_files.handles import InputHandle
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.input_files.patterns import FoundFile, find_files, join_url, split_pattern
from shardembed.data.warehouse.tables import find_table_files, get_table_files

if TYPE_CHECKING:  # It needs one of the extras.
    from shardembed.data.warehouse.snapshot import TableFile


class FileLocation(NamedTuple):
    url: str
    format: FileFormat
    table_file: "TableFile | None" = None

    @property
    def is_columnar(self) -> bool:
        return self.format in COLUMNAR_FORMATS

    def open_columnar(self, handle: InputHandle, row_count: int | None = None) -> ColumnarSource:
        """`row_count` is that of the file in a listing."""
        if self.format == "orc":
            return OrcSource(handle)
        if self.table_file is None:
            return ParquetSource(handle.url, handle)
        from shardembed.data.warehouse.table_parquet import TableParquetSource

        return TableParquetSource(handle, self.table_file, row_count)

    def selects_no_rows(self, on_progress: Callable[[], None]) -> bool:
        """Return whether this is a table's file without a row that is current and matches."""
        if self.table_file is None:
            return False
        with translate_read_errors(self.url):
            source = self.open_columnar(create_handle(self.url, on_progress))
            return not source.get_extent_row_counts()


def find_source_files(
    job: Job, source: InputSource, on_progress: Callable[[], None]
) -> Iterable[FoundFile]:
    if isinstance(source, TableSource):
        return find_table_files(source, on_progress)
    return find_files(job, source, on_progress)


def locate_file(job: Job, source: InputSource, name: str) -> FileLocation:
    if isinstance(source, TableSource):
        table_file = get_table_files(source)[name]
        return FileLocation(table_file.url, "parquet", table_file)
    url = join_url(split_pattern(source, job.base_directory)[0], name)
    return FileLocation(url, get_file_format(job.data, url))
