"""Input files: their records in a listing, their formats, and read errors."""

import contextlib
import os
import posixpath
import re
from collections.abc import Iterator
from typing import Literal

import pyarrow as pa
from msgspec import Struct, field
from pyarrow import fs

from shardembed.config.job import DataConfig
from shardembed.errors import InvalidInputError, RecoverableError
from shardembed.outages import is_transient_error

FileFormat = Literal["parquet", "orc", "csv", "tsv"]

COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
COLUMNAR_FORMATS = ("parquet", "orc")
FORMATS_BY_EXTENSION: dict[str, FileFormat] = {
    ".parquet": "parquet",
    ".orc": "orc",
    ".csv": "csv",
    ".tsv": "tsv",
    ".tab": "tsv",
}
UNSUPPORTED_COMPRESSIONS = {
    ".7z": "7-Zip",
    ".br": "Brotli",
    ".deflate": "Deflate",
    ".lzma": "LZMA",
    ".lzo": "LZO",
    ".rar": "RAR",
    ".snappy": "Snappy",
    ".sz": "Snappy",
    ".tar": "tar",
    ".tgz": "tar",
    ".xz": "XZ",
    ".z": "LZW",
    ".zip": "ZIP",
}
COMPRESSION_SIGNATURES = {
    rb"\x1f\x8b": ".gz",
    rb"BZh\d1AY&SY": ".bz2",
    rb"\x28\xb5\x2f\xfd": ".zst",
    rb"\x04\x22\x4d\x18": ".lz4",
}
UNSUPPORTED_FORMAT_SIGNATURES = {
    rb"\xfd7zXZ": "is compressed with XZ, which is not supported. Decompress it",
    rb"PK\x03\x04": "is a compressed ZIP or Excel file. Extract it, or save it as CSV",
    rb"Obj\x01|ARROW1\x00": "is an Avro or Arrow IPC file. Convert it to Parquet",
    rb"ORC[^ -~]": 'is an ORC file. Name it *.orc, or set data.format = "orc"',
}
SIGNATURE_BYTES = 16


class InputUnavailableError(RecoverableError):
    """The storage that holds an input file does not respond."""


class TextBlock(Struct, frozen=True, array_like=True):
    """Complete records that follow the previous block in the decompressed file."""

    byte_count: int
    line_count: int
    row_count: int
    checksum: int


class InputFile(Struct, frozen=True, array_like=True, gc=False):
    """A file of a listing.

    An extent is a range of rows that can be decoded without decoding the rows before it.
    """

    pattern_index: int
    # Relative to the table, or to the directory before the pattern's first wildcard or last part.
    name: str
    size: int
    # Of the footer of a Parquet file, or of the blocks of a text file.
    checksum: int
    # Run-length encoded: (rows per extent, number of consecutive extents).
    extent_runs: tuple[tuple[int, int], ...] = field(name="segment_runs")
    # Block 0 is the header, which may be empty.
    text_blocks: tuple[TextBlock, ...] = ()
    # Of the Parquet column chunks that the job reads. None in a listing that is never committed,
    # and in commits of releases before 0.3.0.
    content_checksum: int | None = None
    # The job's columns that the file lacks: those of its partition, and those with a default.
    partition_values: tuple[tuple[str, str | None], ...] = ()
    # The result of `get_change_time`, or on S3 a hash of that time and the ETag. It may differ
    # between hosts, so it identifies no content: another value only causes the checksums to be
    # computed again.
    change_time: int = 0

    @property
    def row_count(self) -> int:
        return sum(row_count * repeat_count for row_count, repeat_count in self.extent_runs)


@contextlib.contextmanager
def translate_read_errors(url: str) -> Iterator[None]:
    try:
        yield
    except (OSError, UnicodeDecodeError, pa.ArrowException) as error:
        if is_transient_error(error):
            raise InputUnavailableError(f"Cannot reach {url}: {error}") from None
        raise InvalidInputError(f"Cannot read {url}: {error}") from None


def create_changed_file_error(url: str) -> InvalidInputError:
    return InvalidInputError(
        f"{url} has changed since the job started. Restore it, or use a new state directory."
    )


def get_compression(url: str) -> str | None:
    return COMPRESSIONS.get(posixpath.splitext(url)[1].lower())


def get_file_format(data: DataConfig, url: str) -> FileFormat:
    if data.format != "auto":
        return data.format
    stem = posixpath.splitext(url)[0] if get_compression(url) else url
    extension = posixpath.splitext(stem)[1].lower()
    is_text = data.delimiter or data.column_names
    return FORMATS_BY_EXTENSION.get(extension, "csv" if is_text else "parquet")


def get_change_time(filesystem: fs.FileSystem, info: fs.FileInfo) -> int:
    """Return a timestamp that every write to the file changes."""
    if isinstance(filesystem, fs.LocalFileSystem):  # `cp -p` and tar preserve only the mtime.
        return os.stat(info.path).st_ctime_ns
    # An object store may report milliseconds in a listing, but seconds for a single object.
    return (info.mtime_ns or 0) // 10**9


def check_compression(url: str) -> None:
    """Raise InvalidInputError if the extension is that of an unsupported compression or archive."""
    stem = posixpath.splitext(url)[0] if get_compression(url) else url
    if name := UNSUPPORTED_COMPRESSIONS.get(posixpath.splitext(stem)[1].lower()):
        raise InvalidInputError(
            f"{url} has the unsupported compression or archive format {name}. Extract it. Text may "
            f"be compressed as {', '.join(COMPRESSIONS)}."
        )


def check_signature(url: str, data: DataConfig, head: bytes) -> None:
    """Raise InvalidInputError if `head`, the first bytes of a file, show why it cannot be read."""
    if head.startswith(b"PAR1"):  # It may be named after its codec, as in a.parquet.snappy.
        return
    if head.startswith(b"ORC") and get_file_format(data, url) == "orc":
        return
    check_compression(url)
    for signature, problem in UNSUPPORTED_FORMAT_SIGNATURES.items():
        if re.match(signature, head):
            raise InvalidInputError(f"{url} {problem}.")
    is_text = get_file_format(data, url) not in COLUMNAR_FORMATS
    for signature, extension in COMPRESSION_SIGNATURES.items():
        if re.match(signature, head) and not (is_text and url.lower().endswith(extension)):
            raise InvalidInputError(
                f"{url} is compressed with {COMPRESSIONS[extension]}. If it holds Parquet, "
                f"decompress it. If it holds text, name it *.csv{extension} or *.tsv{extension}."
            )
