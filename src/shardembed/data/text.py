"""Listing and reading CSV and TSV files."""

import csv
import io
import json
import re
import sys
from collections.abc import Callable, Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import xxhash
from numpy.typing import NDArray

from shardembed.config.job import DataConfig
from shardembed.data.columns import format_value
from shardembed.data.decode import RawRows, check_columns
from shardembed.data.files import (
    TextBlock,
    create_changed_file_error,
    get_compression,
    get_file_format,
)
from shardembed.data.filesystem import resolve_filesystem
from shardembed.data.nested import select_source_names
from shardembed.errors import InvalidInputError
from shardembed.kernels.records import scan_records

# Blocks are the segments of an uncompressed file, so this size is part of the shuffled order.
BLOCK_BYTES = 4 << 20
MAX_RECORD_BYTES = 32 << 20
COMMON_DELIMITERS = ",;\t|"
UTF8_BYTE_ORDER_MARK = b"\xef\xbb\xbf"
FIELD_COUNT_ERROR_PATTERN = re.compile(r"Row #(\d+): Expected \d+ columns, got (\d+): (.*)")
UNSUPPORTED_SIGNATURES = {
    (b"\xff\xfe", b"\xfe\xff"): "is UTF-16 text. Save it as UTF-8",
    (b"PAR1\x15",): 'is a Parquet file. Set data.format = "parquet"',
}


class BlockIndex:
    """The first byte, line and row of each block of a file."""

    def __init__(self, blocks: Sequence[TextBlock]) -> None:
        self.blocks = blocks
        sizes = np.array(
            [(block.byte_count, block.line_count, block.row_count) for block in blocks]
        )
        self.byte_starts, self.line_starts, self.row_starts = (
            sizes.cumsum(axis=0) - sizes
        ).T.copy()


class TextSource:
    """A delimited text file, read in blocks of complete records."""

    def __init__(self, url: str, data: DataConfig) -> None:
        self.url = url
        self.data = data
        self.filesystem, self.path = resolve_filesystem(url)
        self.compression = get_compression(url)
        self.delimiter = data.delimiter or ("\t" if get_file_format(data, url) == "tsv" else ",")

    def open_stream(self) -> pa.NativeFile:
        if self.compression:
            return self.filesystem.open_input_stream(self.path, compression=self.compression)
        return self.filesystem.open_input_file(self.path)

    def scan(
        self, text: bytearray, max_record_count: int = sys.maxsize, is_erasing: bool = False
    ) -> tuple[NDArray[np.int32], int, int]:
        delimiter, array = ord(self.delimiter), np.frombuffer(text, np.uint8)
        return scan_records(array, delimiter, self.data.quoting, max_record_count, is_erasing)

    def read_column_names(self) -> list[str]:
        text = bytearray()
        with self.open_stream() as stream:
            extend_text(text, stream)
        text = text.removeprefix(UTF8_BYTE_ORDER_MARK)
        record_lines, header_bytes, _ = self.scan(text, 1)
        return self.parse_header(text[:header_bytes]) if len(record_lines) else []

    def list_blocks(
        self, column_names: list[str], on_progress: Callable[[], None]
    ) -> list[TextBlock]:
        """Read the whole file once, and check that it has the columns `column_names`."""
        with self.open_stream() as stream:
            text = bytearray()
            is_at_end = extend_text(text, stream)
            header = self.take_header(text, column_names)
            blocks = [header]
            while True:
                on_progress()
                record_lines, byte_count, line_count = self.scan(text)
                if byte_count:
                    checksum = xxhash.xxh3_64_intdigest(memoryview(text)[:byte_count])
                    blocks.append(TextBlock(byte_count, line_count, len(record_lines), checksum))
                    del text[:byte_count]
                if is_at_end or len(text) > MAX_RECORD_BYTES:
                    break
                is_at_end = extend_text(text, stream)
        if text:
            raise self.describe_open_record(1 + sum(block.line_count for block in blocks))
        return blocks

    def take_header(self, text: bytearray, column_names: list[str]) -> TextBlock:
        """Remove the byte order mark and the header from the beginning of the file's `text`."""
        for signatures, problem in UNSUPPORTED_SIGNATURES.items():
            if text.startswith(signatures):
                raise InvalidInputError(f"{self.url} {problem}.")
        byte_count = len(UTF8_BYTE_ORDER_MARK) if text.startswith(UTF8_BYTE_ORDER_MARK) else 0
        line_count = 0
        if self.data.has_header:
            record_lines, header_bytes, line_count = self.scan(text[byte_count:], 1)
            byte_count += header_bytes
            if len(record_lines):
                self.check_header(self.parse_header(text[:byte_count]), column_names)
            elif byte_count < len(text) or byte_count >= BLOCK_BYTES:
                raise self.describe_open_record(1 + line_count)
        checksum = xxhash.xxh3_64_intdigest(text[:byte_count])
        del text[:byte_count]
        return TextBlock(byte_count, line_count, 0, checksum)

    def describe_open_record(self, line: int) -> InvalidInputError:
        return InvalidInputError(
            f"{self.url}, line {line}: a quote is not closed, or the record is longer than "
            f"{MAX_RECORD_BYTES} bytes. Set data.quoting = false if quotes are ordinary characters."
        )

    def parse_header(self, text: bytearray) -> list[str]:
        if self.data.column_names:
            return list(self.data.column_names)
        text = text.removeprefix(UTF8_BYTE_ORDER_MARK)
        self.scan(text, is_erasing=True)
        records = csv.reader(
            io.StringIO(text.decode(errors="replace").lstrip("\n"), newline=""),
            delimiter=self.delimiter,
            quoting=csv.QUOTE_MINIMAL if self.data.quoting else csv.QUOTE_NONE,
        )
        try:
            return [name.strip() for name in next(records)]
        except csv.Error as error:
            raise InvalidInputError(f"{self.url} has an invalid header: {error}.") from None

    def check_header(self, names: list[str], column_names: list[str]) -> None:
        try:
            check_columns(select_source_names(column_names, names), names, self.url)
        except InvalidInputError as error:
            required = {name.lower() for name in column_names}
            if required & {name.lower() for name in names}:
                raise
            hint = "If there is a header, remove lines above it. Otherwise set data.column_names."
            for delimiter in COMMON_DELIMITERS:
                if required & {name.strip('" ').lower() for name in names[0].split(delimiter)}:
                    hint = f"For this header, set data.delimiter = {json.dumps(delimiter)}."
            raise InvalidInputError(f"{error} {hint}") from None

    def read_rows(
        self, index: BlockIndex, column_names: list[str], start: int, stop: int
    ) -> Iterator[RawRows]:
        """Yield rows `start` to `stop` as strings, parsing only the blocks that contain them."""
        first = int(index.row_starts.searchsorted(start, "right")) - 1
        with self.open_stream() as stream:
            names = self.parse_header(self.read_block(stream, index.blocks[0]))
            column_names = select_source_names(column_names, names)
            if self.compression:
                for block in index.blocks[1:first]:
                    stream.read_buffer(block.byte_count)
            else:
                stream.seek(index.byte_starts[first])
            for block_index in range(first, index.row_starts.searchsorted(stop)):
                text = self.read_block(stream, index.blocks[block_index])
                record_lines = self.scan(text, is_erasing=True)[0]
                if len(record_lines):
                    lines = record_lines.astype(np.int64) + index.line_starts[block_index] + 1
                    batch = self.parse_block(text, names, column_names, lines)
                    row = int(index.row_starts[block_index])
                    rows = slice(max(0, start - row), stop - row)
                    yield RawRows(batch[rows], self.url, max(row, start), lines[rows])

    def read_block(self, stream: pa.NativeFile, block: TextBlock) -> bytearray:
        # The listing may have added a line feed to the last block. One more ends a trailing "\r".
        text = bytearray(stream.read(block.byte_count)).ljust(block.byte_count + 1, b"\n")
        if xxhash.xxh3_64_intdigest(memoryview(text)[:-1]) != block.checksum:
            raise create_changed_file_error(self.url)
        return text

    def parse_block(
        self, text: bytearray, names: list[str], column_names: list[str], lines: NDArray[np.int64]
    ) -> pa.RecordBatch:
        try:
            table = arrow_csv.read_csv(
                pa.BufferReader(text),
                arrow_csv.ReadOptions(use_threads=False, block_size=len(text), column_names=names),
                arrow_csv.ParseOptions(
                    delimiter=self.delimiter,
                    quote_char='"' if self.data.quoting else False,
                    newlines_in_values=True,
                ),
                arrow_csv.ConvertOptions(
                    include_columns=column_names,
                    # No type inference: it would read the ID 623049e6 as a float.
                    column_types=dict.fromkeys(column_names, pa.binary()),
                    null_values=[""],
                    strings_can_be_null=True,
                ),
            )
        except pa.ArrowInvalid as error:
            if not (match := FIELD_COUNT_ERROR_PATTERN.search(str(error))):
                raise
            raise InvalidInputError(
                f"{self.url}, line {lines[int(match[1]) - 1]}: expected {len(names)} fields "
                f"delimited by {self.delimiter!r}, found {match[2]}: {format_value(match[3])}."
            ) from None
        if table.num_rows != len(lines):
            raise InvalidInputError(
                f"{self.url} has {table.num_rows} records from line {lines[0]} on, where "
                f"{len(lines)} were listed. Check its quotes, or set data.quoting = false."
            )
        return table.combine_chunks().to_batches()[0]


def extend_text(text: bytearray, stream: pa.NativeFile) -> bool:
    """Append the next bytes of `stream`. At its end, complete the last line and return True."""
    more = stream.read(BLOCK_BYTES)
    text += more
    is_at_end = len(more) < BLOCK_BYTES
    if is_at_end and text and not text.endswith(b"\n"):
        text += b"\n"
    return is_at_end
