"""Listing and reading CSV and TSV files."""

import csv
import io
import json
import sys
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import xxhash
from numpy.typing import NDArray

from shardembed.config.job import DataConfig
from shardembed.config.suggestions import suggest_name
from shardembed.data.decoding.decode import RawRows, check_columns
from shardembed.data.decoding.nested import get_vector_name, select_source_names
from shardembed.data.decoding.partitions import select_path_constants
from shardembed.data.input_files.files import (
    TextBlock,
    create_changed_file_error,
    get_compression,
    get_file_format,
)
from shardembed.data.input_files.handles import InputHandle
from shardembed.data.kernels.records import (
    BACKSLASH_BEFORE_QUOTE,
    NO_LINE,
    RECORDS_IN_QUOTES,
    TEXT_AFTER_QUOTE,
    RecordScan,
    scan_records,
)
from shardembed.errors import InvalidInputError
from shardembed.faults import reach_fault_point

# Blocks are the extents of an uncompressed file, so this size is part of the shuffled order.
BLOCK_BYTES = 4 << 20
MAX_RECORD_BYTES = 32 << 20
COMPRESSED_BUFFER_BYTES = 4 << 20
COMMON_DELIMITERS = ",;\t|"
RARE_DELIMITERS = "\x01\x1f^~: "
UTF8_BYTE_ORDER_MARK = b"\xef\xbb\xbf"
QUOTE_PROBLEMS = {
    TEXT_AFTER_QUOTE: "continues after its closing quote",
    BACKSLASH_BEFORE_QUOTE: "seems to contain a quote that a backslash escapes",
    RECORDS_IN_QUOTES: "spans lines that look like separate rows",
}
QUOTE_REMEDIES = (
    "Set data.quoting = false if quotes are ordinary characters, or data.backslash_escapes = true "
    'if the file writes a quote in a value as \\".'
)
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

    def __init__(self, handle: InputHandle, data: DataConfig) -> None:
        self.handle = handle
        self.url = url = handle.url
        self.data = data
        self.path = handle.path
        self.compression = get_compression(url)
        self.delimiter = data.delimiter or ("\t" if get_file_format(data, url) == "tsv" else ",")

    def open_stream(self) -> pa.NativeFile:
        file = self.handle.open_file()
        if self.compression:  # Without a buffer, every 64 KiB would be one request to S3.
            return pa.input_stream(file, self.compression, COMPRESSED_BUFFER_BYTES)
        return file

    def scan(
        self,
        text: bytearray,
        max_record_count: int = sys.maxsize,
        is_erasing: bool = False,
        field_count: int = 0,
        delimiter: str = "",
        backslash_line: int = NO_LINE,
    ) -> RecordScan:
        dialect = (ord(delimiter or self.delimiter), self.data.quoting, self.data.backslash_escapes)
        array = np.frombuffer(text, np.uint8)
        return RecordScan(
            *scan_records(
                array, *dialect, field_count, max_record_count, is_erasing, backslash_line
            )
        )

    def check_quotes(self, scan: RecordScan, previous_blocks: Sequence[TextBlock]) -> None:
        if scan.quote_problem and self.data.check_quotes:
            line = 1 + sum(block.line_count for block in previous_blocks) + scan.problem_line
            raise InvalidInputError(
                f"{self.url}, line {line}: a quoted value {QUOTE_PROBLEMS[scan.quote_problem]}, "
                f"which can merge or split rows. {QUOTE_REMEDIES} If the value is intended, set "
                "data.check_quotes = false."
            )

    def check_delimiter(self, text: bytearray, scan: RecordScan) -> None:
        """Without names from a header, only the field counts of the first block show an error."""
        expected_count = len(self.data.column_names)
        if 2 * (scan.field_counts == expected_count).sum() >= len(scan.field_counts):
            return
        for delimiter in COMMON_DELIMITERS + RARE_DELIMITERS:
            counts = self.scan(text, field_count=expected_count, delimiter=delimiter).field_counts
            if (counts == expected_count).sum() > 0.9 * len(counts):
                raise InvalidInputError(
                    f"{self.url} does not have the {expected_count} fields of data.column_names "
                    f"with the delimiter {self.delimiter!r}. Set data.delimiter = "
                    f"{json.dumps(delimiter)}."
                )

    def read_column_names(self) -> list[str]:
        text = bytearray()
        with self.open_stream() as stream:
            extend_text(text, stream)
        text = text.removeprefix(UTF8_BYTE_ORDER_MARK)
        scan = self.scan(text, 1)
        return self.parse_header(text[: scan.byte_count]) if len(scan.record_lines) else []

    def find_constants(self, names: Collection[str], defaults: Mapping[str, Any]) -> dict[str, Any]:
        """Return the value of each of `names` that the file lacks, if it has a known one."""
        values = select_path_constants(self.path, names, defaults)
        stored_names = self.read_column_names() if values else []
        # The listings of 0.5.0 have the default of an element of a stored vector.
        return {
            name: value
            for name, value in values.items()
            if name not in stored_names
            and (name in defaults or get_vector_name(name) not in stored_names)
        }

    def select_missing_constants(self, values: dict[str, Any]) -> dict[str, Any]:
        """Return `values` without the elements of vectors that the file has."""
        has_elements = any(get_vector_name(name) != name for name in values)
        if not has_elements or not self.data.has_current_cell_rules:
            return values
        stored_names = self.read_column_names()
        return {name: x for name, x in values.items() if get_vector_name(name) not in stored_names}

    def read_first_block(self, column_names: list[str]) -> list[pa.RecordBatch]:
        """Return those of `column_names` that the file has, without a listing and its checks."""
        names = self.read_column_names()
        text = bytearray()
        with self.open_stream() as stream:
            extend_text(text, stream)
        text = text.removeprefix(UTF8_BYTE_ORDER_MARK)
        del text[: self.scan(text, 1).byte_count if self.data.has_header else 0]
        del text[self.scan(text).byte_count :]
        scan = self.scan(text, is_erasing=True, field_count=len(names))
        column_names = [name for name in column_names if name in names]
        if not column_names or not (scan.field_counts == len(names)).any():
            return []
        return [self.parse_block(text + b"\n", names, column_names, scan.field_counts)]

    def list_blocks(self, column_names: list[str]) -> list[TextBlock]:
        """Read the whole file once, and check that it has the columns `column_names`."""
        with self.open_stream() as stream:
            text = bytearray()
            is_at_end = extend_text(text, stream)
            header, field_count = self.take_header(text, column_names)
            blocks, backslash_line = [header], NO_LINE
            while True:
                self.handle.on_progress()
                scan = self.scan(text, field_count=field_count, backslash_line=backslash_line)
                backslash_line = scan.backslash_line
                if len(blocks) == 1 and self.data.column_names:
                    self.check_delimiter(text, scan)
                self.check_quotes(scan, blocks)
                if byte_count := scan.byte_count:
                    row_count = len(scan.record_lines)
                    checksum = xxhash.xxh3_64_intdigest(memoryview(text)[:byte_count])
                    blocks.append(TextBlock(byte_count, scan.line_count, row_count, checksum))
                    del text[:byte_count]
                if is_at_end or len(text) > MAX_RECORD_BYTES:
                    break
                is_at_end = extend_text(text, stream)
        if text:
            raise self.describe_open_record(1 + sum(block.line_count for block in blocks))
        return blocks

    def take_header(self, text: bytearray, column_names: list[str]) -> tuple[TextBlock, int]:
        """Remove the byte order mark and header from `text`. Return them and the field count."""
        for signatures, problem in UNSUPPORTED_SIGNATURES.items():
            if text.startswith(signatures):
                raise InvalidInputError(f"{self.url} {problem}.")
        byte_count = len(UTF8_BYTE_ORDER_MARK) if text.startswith(UTF8_BYTE_ORDER_MARK) else 0
        line_count, field_count = 0, len(self.data.column_names)
        self.check_column_names(column_names)
        if self.data.has_header:
            scan = self.scan(text[byte_count:], 1)
            byte_count, line_count = byte_count + scan.byte_count, scan.line_count
            if len(scan.record_lines):
                names = self.parse_header(text[:byte_count])
                self.check_header(names, column_names)
                self.check_quotes(scan, [])
                field_count = len(names)
            elif byte_count < len(text) or byte_count >= BLOCK_BYTES:
                raise self.describe_open_record(1 + line_count)
        checksum = xxhash.xxh3_64_intdigest(text[:byte_count])
        del text[:byte_count]
        return TextBlock(byte_count, line_count, 0, checksum), field_count

    def check_column_names(self, column_names: list[str]) -> None:
        """Only the path of a file shows which of the job's columns are partition columns."""
        names = self.data.column_names
        for name in select_source_names(column_names, names) if names else ():
            if name not in names:
                raise InvalidInputError(
                    f"The column {name!r} is not in data.column_names, and no directory of "
                    f"{self.url} supplies it. {suggest_name(name, names)}"
                )

    def describe_open_record(self, line: int) -> InvalidInputError:
        return InvalidInputError(
            f"{self.url}, line {line}: a quote is not closed, or the record is longer than "
            f"{MAX_RECORD_BYTES} bytes. {QUOTE_REMEDIES}"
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
            escapechar="\\" if self.data.backslash_escapes else None,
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
                    reach_fault_point("input.skip")
                    stream.read_buffer(block.byte_count)
                    self.handle.on_progress()
            else:
                stream.seek(index.byte_starts[first])
            for block_index in range(first, index.row_starts.searchsorted(stop)):
                text = self.read_block(stream, index.blocks[block_index])
                scan = self.scan(text, is_erasing=True, field_count=len(names))
                if len(scan.record_lines) != index.blocks[block_index].row_count:
                    raise InvalidInputError(
                        f"{self.url} was listed with another data.quoting or "
                        "data.backslash_escapes, which gives other rows."
                    )
                if len(scan.record_lines):
                    lines = scan.record_lines.astype(np.int64) + index.line_starts[block_index] + 1
                    batch = self.parse_block(text, names, column_names, scan.field_counts)
                    rows = RawRows(batch, self.url, int(index.row_starts[block_index]), lines)
                    first, last = max(0, start - rows.first_row), stop - rows.first_row
                    yield from self.split_malformed_rows(
                        rows.slice_rows(first, last), scan.field_counts[first:last], len(names)
                    )

    def split_malformed_rows(
        self, rows: RawRows, field_counts: NDArray[np.int32], expected_count: int
    ) -> Iterator[RawRows]:
        """Yield `rows` in parts, so that each row with another field count is a part of its own."""
        start = 0
        for index in np.flatnonzero(field_counts != expected_count).tolist():
            if start < index:
                yield rows.slice_rows(start, index)
            start = index + 1
            assert rows.line_numbers is not None
            yield rows.slice_rows(index, start)._replace(
                parse_error=f"{self.url}, line {rows.line_numbers[index]}: expected "
                f"{expected_count} fields delimited by {self.delimiter!r}, found "
                f"{field_counts[index]}."
            )
        if start < len(field_counts):
            yield rows.slice_rows(start, len(field_counts))

    def check_blocks(self, blocks: Sequence[TextBlock]) -> None:
        """Raise InvalidInputError unless the file consists of `blocks`."""
        with self.open_stream() as stream:
            for block in blocks:
                self.read_block(stream, block)
            if stream.read(1):
                raise create_changed_file_error(self.url)

    def read_block(self, stream: pa.NativeFile, block: TextBlock) -> bytearray:
        # The listing may have added a line feed to the last block. One more ends a trailing "\r".
        text = bytearray(stream.read(block.byte_count)).ljust(block.byte_count + 1, b"\n")
        if xxhash.xxh3_64_intdigest(memoryview(text)[:-1]) != block.checksum:
            raise create_changed_file_error(self.url)
        self.handle.on_progress()
        return text

    def parse_block(
        self,
        text: bytearray,
        names: list[str],
        column_names: list[str],
        field_counts: NDArray[np.int32],
    ) -> pa.RecordBatch:
        """Return one row per record. Those that the scan erased for their field count are null."""
        if text.startswith(UTF8_BYTE_ORDER_MARK):  # Arrow would remove it from this one value.
            text = bytearray(b"\n") + text
        table = arrow_csv.read_csv(
            pa.BufferReader(text),
            arrow_csv.ReadOptions(use_threads=False, block_size=len(text), column_names=names),
            arrow_csv.ParseOptions(
                delimiter=self.delimiter,
                quote_char='"' if self.data.quoting else False,
                escape_char="\\" if self.data.backslash_escapes else False,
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
        is_parsed = field_counts == len(names)
        if table.num_rows != is_parsed.sum():
            raise InvalidInputError(
                f"{self.url} has {table.num_rows} records in a block where {is_parsed.sum()} were "
                "listed. Check its quotes."
            )
        if not is_parsed.all():
            table = table.take(pa.array(is_parsed.cumsum() - 1, mask=~is_parsed))
        return table.combine_chunks().to_batches()[0]


def extend_text(text: bytearray, stream: pa.NativeFile) -> bool:
    """Append the next bytes of `stream`. At its end, complete the last line and return True."""
    more = stream.read(BLOCK_BYTES)
    text += more
    is_at_end = len(more) < BLOCK_BYTES
    if is_at_end and text and not text.endswith(b"\n"):
        text += b"\n"
    return is_at_end
